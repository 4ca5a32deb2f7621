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
  private final LeaderLimits limits;
  private final Chain chain;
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
  private final SchedulingMonitor scheduling;
  private final LeaderMonitor monitor;
  private final Candidacy candidacy;
  private final LeaderTransfer transfer;
  private final LeaderChangeHistory history;
  private final KeepaliveSender keepalives;

  /**
   * Whether this incarnation has voted before, so that a leader that is down is not just starting.
   */
  private final boolean followsEarlierEpoch;

  private LeaderStepDown stepDown;

  /** Why this validator had given up on the current round at the last poll, if it had. */
  private @Nullable TimeoutCause timeoutCause;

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
    this.chain = context.chain();
    this.limits = new LeaderLimits(config, clock);
    this.keepalives = new KeepaliveSender(limits, peers);
    this.scheduling = new SchedulingMonitor(limits);
    this.monitor = new LeaderMonitor(limits, scheduling);
    this.timer = new ViewTimer(limits);
    // Validators pass a boundary within about two round trips of each other.
    timer.deferFirstCommit(2L * limits.getRoundTripMs());
    monitor.deferFirstMessage(2L * limits.getRoundTripMs());
    this.pacemaker = new Pacemaker(limits, safety, peers, this::onNewRound);
    this.candidacy = new Candidacy(limits, pacemaker, recovery);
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
    monitor.onNewView();
    candidacy.onNewView();
    transfer.onNewView(view);
  }

  /** Reports any message of the current leader. */
  void onLeaderMessage() {
    monitor.onLeaderMessage();
  }

  /** Reports a message of the current leader that every validator gets. */
  void onLeaderBroadcast() {
    keepalives.onBroadcast();
  }

  /** Reports a commit of {@code view}, its first certificate, or that it has nothing to commit. */
  boolean recordProgress(View view) {
    boolean isCurrent = view.round() == getRound();
    if (isCurrent) {
      timer.onProgress(certificates.getCommittedHeight());
      monitor.onProgress();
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

  void onVoteReceived(int member, VoteStatement vote) {
    if (member != config.self() && vote.view().equals(getView())) {
      timer.onPeerVote(vote.proposal().height());
    }
  }

  void onConnectionLost(int member) {
    if (member == getLeader()) {
      monitor.onConnectionLost();
    }
  }

  void onKeepalive(int sender, Keepalive keepalive) {
    if (sender == getLeader() && keepalive.view().equals(getView())) {
      monitor.onKeepalive(keepalive);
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
    scheduling.poll();
    candidacy.onTimeoutVote(sender, vote.lagMs());
    TermChange termChange = plans.findTermChangeAbove(getRound());
    if (vote.round() <= getRound()) {
      pacemaker.onTimeoutVote(sender, vote);
      tryEndRound();
    } else if (termChange != null) {
      enterRound(termChange.onTimeoutVote(sender, vote));
    } else if (recovery.isRecovered() && !scheduling.isResumingFromPause() && !isSlow()) {
      // Votes that were buffered during a pause rest on this validator's earlier signatures.
      enterRound(transfer.onTimeoutVote(sender, vote));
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
    scheduling.poll();
    TimeoutCertificate timeoutVotes = safety.getState().timeoutVotes();
    return !recovery.mayLead()
            || scheduling.isResumingFromPause()
            || host.isDiskHung()
            || timeoutVotes == null
        ? null
        : candidacy.findDueView(
            timeoutVotes, getView(), certificates.getHighest().getView(), getCandidateLagMs());
  }

  /** Ends a poll. {@code hasLeaderRole} is whether this process can act as its view's leader. */
  void poll(boolean hasLeaderRole) {
    boolean canLead = hasLeaderRole && !host.isDiskHung();
    stepDown.poll(getRound(), canLead);
    if (canLead && getLeader() == config.self()) {
      // Only the leader can tell for how long its proposals have been queueing on its own link.
      boolean isLate = timer.isDeliveryLate() && !host.isSustainingLoad();
      keepalives.poll(getView(), scheduling.getLagMs(), isLate);
      monitor.onLeaderMessage();
    }
    TimeoutCause cause = pollTimeout();
    timeoutCause = cause;
    if (!scheduling.isResumingFromPause() && recovery.maySendTimeoutVote()) {
      int lagMs = getCandidateLagMs();
      if (pacemaker.poll(cause != null, lagMs, certificates::getProgress) && cause != null) {
        host.onTimeoutVoteSent(getRound(), cause);
      }
      if (cause == null && recovery.isRecovered()) {
        transfer.poll(lagMs, certificates::getProgress);
      }
    }
    if (cause != null) {
      tryEndRound();
    }
  }

  private void onNewRound() {
    timeoutCause = null;
    timer.onNewRound();
  }

  /** Returns this validator's lag, or the maximum while it has yet to catch up. */
  private int getCandidateLagMs() {
    QuorumCertificate commit = certificates.getHighestCommit();
    return scheduling.isResumingFromStall()
            || (commit != null && !chain.hasReached(commit.getCommitted()))
        ? Integer.MAX_VALUE
        : scheduling.getLagMs();
  }

  private boolean isSlow() {
    return candidacy.isSlow(getCandidateLagMs());
  }

  /** Returns why this validator has given up on the current round, or null if it has not. */
  private @Nullable TimeoutCause pollTimeout() {
    if (!followsEarlierEpoch && recovery.isStarting()) {
      // Validators that have started together cannot vote yet, and a first leader may start later.
      if (recovery.getStage() != RecoveryStage.NONCE_COMMITTED) {
        timer.deferFirstCommit(0);
      }
      if (certificates.isFirstViewUnused()) {
        monitor.deferFirstMessage(limits.getRoundTripMs());
      }
    }
    boolean isWorkOverdue = nonces.pollWatch(getLeader()) || host.isLeaderCensoring();
    boolean isLate = timer.pollLateness(isWorkOverdue, host.getMedianSyncMs());
    boolean isSilent = monitor.pollSilence(timer.getSilenceFactor());
    if (getView().round() == getRound()) {
      if (isSilent || host.hasMisbehaved(getLeader())) {
        return isSilent ? TimeoutCause.SILENCE : TimeoutCause.MISBEHAVIOR;
      }
      if (monitor.isLeaderSlow() && timer.getSilenceFactor() == 1) {
        return TimeoutCause.SLOW_HOST;
      }
    }
    if (stepDown.hasLeaderResigned(getRound())) {
      return TimeoutCause.RESIGNATION;
    }
    if (isLate && (isWorkOverdue || !host.isBodyArriving())) {
      return isWorkOverdue ? TimeoutCause.OVERDUE_WORK : TimeoutCause.LATE_COMMIT;
    }
    return null;
  }

  /**
   * Ends the round if enough validators have voted for that. A majority is enough only if this one
   * finds the leader itself at fault too, so a transfer and an overload need a quorum.
   */
  private void tryEndRound() {
    if (timeoutCause == null && isSlow()) {
      // The votes may be for a transfer to this validator.
      return;
    }
    boolean isLeaderAtFault = timeoutCause != null && !timeoutCause.isDeadline();
    TimeoutCertificate certificate =
        pacemaker.assembleCertificate(isLeaderAtFault ? certificates.getHighestCommit() : null);
    if (certificate != null) {
      candidacy.onAssembled(certificate);
      enterRound(certificate);
      clock.requestPoll();
    }
  }

  private void enterRound(@Nullable TimeoutCertificate certificate) {
    if (certificate != null && certificates.isUsable(new View(certificate.getNextRound(), 0))) {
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
