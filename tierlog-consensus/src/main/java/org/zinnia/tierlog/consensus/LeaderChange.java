package org.zinnia.tierlog.consensus;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage.Keepalive;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.EngineMessage.Resignation;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewConflict;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;

/**
 * Judges the leader, ends its round with timeout votes, and decides when this validator claims the
 * next one. It signs nothing binding, so safety does not depend on it.
 */
final class LeaderChange {
  private final EngineConfig config;
  private final EngineHost host;
  private final StepClock clock;
  private final Peers peers;
  private final SafetyRules safety;
  private final HighestCertificates certificates;
  private final Recovery recovery;
  private final NoncePool nonces;
  private final PlanFollower plans;
  private final Pacemaker pacemaker;
  private final ViewTimer timer;
  private final PauseDetector pauseDetector;
  private final Candidacy candidacy;
  private final LeaderTransfer transfer;
  private final LeaderChangeHistory history;
  private final Deadline nextKeepalive;

  /**
   * Whether this incarnation has voted before, so that a leader that is down is not just starting.
   */
  private final boolean followsEarlierEpoch;

  private LeaderStepDown stepDown;
  private boolean wasLate;
  private boolean wasPaused;

  LeaderChange(
      EngineContext context,
      Recovery recovery,
      NoncePool nonces,
      PlanFollower plans,
      RecoveryStage stage) {
    this.config = context.config();
    this.host = context.host();
    this.clock = context.clock();
    this.peers = context.peers();
    this.safety = context.safety();
    this.certificates = context.certificates();
    this.recovery = recovery;
    this.nonces = nonces;
    this.plans = plans;
    this.nextKeepalive = new Deadline(clock);
    this.timer = new ViewTimer(config, clock);
    // Validators pass a boundary within about two round trips of each other.
    timer.deferFirstCommit(2L * config.roundTripMs());
    timer.deferFirstMessage(config.roundTripMs());
    this.pacemaker = new Pacemaker(config, safety, peers, clock, timer::onNewRound);
    this.pauseDetector = new PauseDetector(config.baseTimeoutMs(), clock);
    this.candidacy = new Candidacy(config, pacemaker, recovery, clock);
    this.transfer = new LeaderTransfer(config, safety, peers, clock);
    this.history = new LeaderChangeHistory(config.baseTimeoutMs(), clock);
    this.followsEarlierEpoch = !stage.isStarting();
    this.stepDown = new LeaderStepDown(config, peers, clock, getView());
    if (stage.isStarting() && !certificates.isFirstViewUnused()) {
      timer.onRestart();
    }
  }

  long getRound() {
    return pacemaker.getRound();
  }

  boolean isRecentlyDeposed() {
    return history.isRecentlyDeposed();
  }

  /** Reports that this validator has left {@code previous} for its current view. */
  void onNewView(View previous) {
    View view = getView();
    if (view.round() > previous.round() && !transfer.hasVoted()) {
      history.onNewRound();
    }
    pacemaker.enterRound(view.round());
    stepDown = new LeaderStepDown(config, peers, clock, view);
    timer.onNewView();
    transfer.onNewView(view);
  }

  /** Reports any message of the current leader. */
  void onLeaderMessage() {
    timer.onLeaderMessage();
  }

  /** Reports a message of the current leader that every validator gets. */
  void onLeaderBroadcast() {
    nextKeepalive.restart(config.getKeepaliveIntervalMs());
  }

  /** Reports a commit of {@code view}, its first certificate, or that it has nothing to commit. */
  boolean recordProgress(View view) {
    boolean isCurrent = view.round() == getRound();
    if (isCurrent) {
      timer.onProgress(certificates.getCommittedHeight());
      pacemaker.onProgress();
    }
    return isCurrent;
  }

  void onNewCommit(QuorumCertificate certificate, boolean isLeading) {
    if (isLeading) {
      history.onLedCommit();
    }
    transfer.onCommit(certificate);
  }

  /** A vote leaves after its sync, by which time its view may have ended or its commit arrived. */
  void onVoteSent(VoteStatement vote) {
    if (vote.view().equals(getView())
        && vote.proposal().height() > certificates.getCommittedHeight()) {
      timer.onVote(vote.proposal().height());
    }
  }

  void onConnectionLost(int member) {
    if (member == getLeader()) {
      timer.onConnectionLost();
    }
  }

  void onKeepalive(int sender, Keepalive keepalive) {
    if (sender == getLeader() && keepalive.view().equals(getView())) {
      timer.onKeepalive(keepalive.isLate());
    }
  }

  void onReport(int sender) {
    pacemaker.onAnswer(sender);
  }

  void onConflict(ViewConflict conflict) {
    stepDown.onConflict(conflict);
  }

  void onResignation(int sender, Resignation resignation) {
    stepDown.onResignation(sender, resignation, getRound());
  }

  /** Answers {@code sender}, which still acts as the leader of a view below the current one. */
  void onLowerLeader(int sender, View view) {
    sendReport(sender);
    stepDown.onLowerLeader(sender, view);
  }

  void sendReport(int member) {
    peers.send(member, new Report(certificates.getProgress()));
  }

  /** Collects a vote whose progress the engine has already followed. */
  void onTimeoutVote(int sender, TimeoutVote vote) {
    TimeoutCertificate certificate = collectTimeoutVote(sender, vote);
    if (certificate != null) {
      // All validators assemble the certificate of a term change, and few may claim its round.
      if (vote.round() == getRound()) {
        candidacy.onAssembled(certificate);
      }
      enterRound(certificate);
    }
    sendReport(sender);
  }

  /** Verifies and follows a certificate, if it opens a later round. */
  void observeTimeoutVotes(int sender, TimeoutCertificate certificate) {
    if (certificate.getNextRound() > getRound()
        && certificates.isUsable(new View(certificate.getNextRound(), 0))
        && peers.verify(sender, certificate)) {
      enterRound(certificate);
    }
  }

  /** Starts a poll, and returns the view that this validator is to claim now, or null. */
  @Nullable View pollClaim() {
    wasPaused = pauseDetector.pollRecentPause();
    TimeoutCertificate timeoutVotes = safety.getState().timeoutVotes();
    return !recovery.mayLead() || wasPaused || host.isDiskHung() || timeoutVotes == null
        ? null
        : candidacy.findDueView(timeoutVotes, getView(), certificates.getHighest().getView());
  }

  /** Ends a poll. {@code hasLeaderRole} is whether this process can act as its view's leader. */
  void poll(boolean hasLeaderRole) {
    boolean canLead = hasLeaderRole && !host.isDiskHung();
    stepDown.poll(getRound(), canLead);
    if (canLead && getLeader() == config.self()) {
      pollKeepalive();
    }
    TimeoutCause cause = pollTimeout();
    if (!wasPaused && recovery.maySendTimeoutVote()) {
      if (pacemaker.poll(cause != null, certificates::getProgress) && cause != null) {
        host.onTimeoutVoteSent(getRound(), cause);
      }
      if (cause == null && recovery.isRecovered()) {
        transfer.poll(certificates::getProgress);
      }
    }
  }

  /** Only the leader can tell for how long its proposals have been queueing on its own link. */
  private void pollKeepalive() {
    boolean isLate =
        timer.isCertificateLate(certificates.getHighest().getProposal().height())
            && !host.isSustainingLoad();
    if (nextKeepalive.hasExpired() || isLate != wasLate) {
      wasLate = isLate;
      nextKeepalive.restart(config.getKeepaliveIntervalMs());
      peers.broadcast(new Keepalive(config.validators().getEngine(), getView(), isLate));
    }
  }

  /** Returns why this validator has given up on the current round, or null if it has not. */
  private @Nullable TimeoutCause pollTimeout() {
    if (!followsEarlierEpoch && recovery.isStarting()) {
      // Validators that have started together cannot vote yet, and a first leader may start later.
      if (recovery.getStage() != RecoveryStage.NONCE_COMMITTED) {
        timer.deferFirstCommit(0);
      }
      if (certificates.isFirstViewUnused()) {
        timer.deferFirstMessage(0);
      }
    }
    boolean isWorkOverdue = nonces.pollWatch(getLeader()) || host.isLeaderCensoring();
    boolean isLate = timer.pollLateness(isWorkOverdue, host.getMedianSyncMs());
    boolean isSilent = timer.pollSilence();
    if ((isSilent || host.hasMisbehaved(getLeader())) && getView().round() == getRound()) {
      return isSilent ? TimeoutCause.SILENCE : TimeoutCause.MISBEHAVIOR;
    }
    if (isLate && (isWorkOverdue || !host.isBodyArriving())) {
      return isWorkOverdue ? TimeoutCause.OVERDUE_WORK : TimeoutCause.LATE_COMMIT;
    }
    return stepDown.hasLeaderResigned(getRound()) ? TimeoutCause.RESIGNATION : null;
  }

  private @Nullable TimeoutCertificate collectTimeoutVote(int sender, TimeoutVote vote) {
    if (vote.round() <= getRound()) {
      return pacemaker.onTimeoutVote(sender, vote);
    }
    TermChange termChange = plans.findTermChangeAbove(getRound());
    if (termChange != null) {
      return termChange.onTimeoutVote(sender, vote);
    }
    // Votes that were buffered during a pause rest on this validator's earlier signatures.
    return recovery.isRecovered() && !pauseDetector.pollRecentPause()
        ? transfer.onTimeoutVote(sender, vote)
        : null;
  }

  private void enterRound(TimeoutCertificate certificate) {
    if (certificates.isUsable(new View(certificate.getNextRound(), 0))) {
      safety.storeTimeoutVotes(certificate);
      pacemaker.enterRound(certificate.getNextRound());
    }
  }

  private View getView() {
    return safety.getState().view();
  }

  private int getLeader() {
    return config.validators().getLeader(getView());
  }
}
