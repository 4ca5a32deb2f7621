package org.zinnia.tierlog.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.Heartbeat;
import org.zinnia.tierlog.consensus.message.EngineMessage.Keepalive;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.EngineMessage.Resignation;
import org.zinnia.tierlog.consensus.message.EngineMessage.RestartMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.RoundStart;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewConflict;
import org.zinnia.tierlog.consensus.message.EngineMessage.Vote;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * One validator of one lane, or of tier 2, for one epoch. It verifies certificates, follows them to
 * the highest view, and routes messages to its parts: the {@link Voter} and {@link Proposer} of the
 * view, {@link LeaderChange}, {@link RestartProtocol} and {@link PlanFollower}.
 *
 * <p>The host owns the {@link Chain}. It adds the proposals that {@link #acceptProposal} accepts,
 * fetches {@link #getMissingProposal}, reports each committed proposal in order, and polls after
 * every change.
 */
public final class Engine {
  private final EngineConfig config;
  private final ValidatorSet validators;
  private final Chain chain;
  private final EngineHost host;
  private final StepClock clock;
  private final Peers peers;
  private final SafetyRules safety;
  private final HighestCertificates certificates;
  private final Recovery recovery;
  private final NoncePool nonces;
  private final RestartProtocol restart;
  private final PlanFollower plans;
  private final LeaderChange leaderChange;

  /** Limits the signatures and syncs that a candidate can cause by repeating its claim. */
  private final Deadline nextRepeatedAnswer;

  private Voter voter;
  private @Nullable ViewClaim claim;
  private @Nullable Proposer proposer;

  /**
   * Creates a validator from its stored state.
   *
   * @param stage what this incarnation reached in tier 2 of the previous epoch
   */
  public Engine(
      EngineConfig config,
      Chain chain,
      EngineHost host,
      StepClock clock,
      EngineState state,
      RecoveryStage stage) {
    this.config = config;
    this.validators = config.validators();
    this.chain = chain;
    this.host = host;
    this.clock = clock;
    this.nextRepeatedAnswer = new Deadline(clock);
    this.peers = new Peers(config, host, clock);
    this.safety = new SafetyRules(config, chain, host, state);
    this.certificates = new HighestCertificates(validators, safety);
    EngineContext context =
        new EngineContext(config, chain, host, clock, peers, safety, certificates);
    this.recovery = new Recovery(config, host, peers, safety, clock, stage);
    this.nonces = new NoncePool(config, peers, clock);
    this.restart = new RestartProtocol(context, recovery, nonces, stage);
    this.plans = new PlanFollower(context, recovery);
    this.leaderChange = new LeaderChange(context, recovery, nonces, plans, stage);
    this.voter = createVoter(state.view());
    // The lock may be the only copy of a commit certificate after a restart of all validators.
    QuorumCertificate lock = state.lock();
    peers.send(config.self(), new Report(new Progress(lock, lock.isCommit() ? lock : null, null)));
  }

  public EngineConfig getConfig() {
    return config;
  }

  public View getView() {
    return safety.getState().view();
  }

  /** Returns the term of the current round, which may have no view yet. */
  public long getTerm() {
    return new View(leaderChange.getRound(), 0).getTerm();
  }

  public int getLeader() {
    return voter.getLeader();
  }

  /** Returns whether this validator has recovered, and so votes and may lead. */
  public boolean isActive() {
    return recovery.isRecovered();
  }

  /** Returns whether {@code member} is a validator that has not proved to be faulty. */
  public boolean isAccepted(int member) {
    return peers.isAccepted(member);
  }

  /** Returns whether a quorum has recently found this validator too slow as its leader. */
  public boolean isRecentlyDeposed() {
    return leaderChange.isRecentlyDeposed();
  }

  public RecoveryStage getRecoveryStage() {
    return recovery.getStage();
  }

  public QuorumCertificate getHighestCertificate() {
    return certificates.getHighest();
  }

  public @Nullable QuorumCertificate getHighestCommit() {
    return certificates.getHighestCommit();
  }

  /** Returns a proposal that the engine needs the host to hold, or null. */
  public @Nullable ProposalRef getMissingProposal() {
    QuorumCertificate highestCommit = getHighestCommit();
    ProposalRef needed =
        proposer != null ? proposer.getTip() : getHighestCertificate().getProposal();
    if (highestCommit != null && !chain.hasReached(highestCommit.getCommitted())) {
      return highestCommit.getCommitted();
    }
    ProposalRef pending = voter.getNewestPending();
    if (pending != null) {
      needed = pending;
    }
    return chain.hasReached(needed) ? null : needed;
  }

  /**
   * Lists the peers that hold the proposal from which a view change starts, and were alive when it
   * began. Outside a view change the list is empty.
   */
  public List<Integer> listLiveHolders() {
    TimeoutCertificate timeoutVotes = safety.getState().timeoutVotes();
    if (timeoutVotes == null
        || timeoutVotes.getNextRound() <= getHighestCertificate().getView().round()
        || voter.getNewestPending() != null) {
      return List.of();
    }
    return validators.getMembers().stream()
        .filter(member -> validators.hasSigned(member, getHighestCertificate()))
        .filter(member -> validators.hasSigned(member, timeoutVotes))
        .toList();
  }

  /** Handles any message but a proposal. */
  public void onMessage(int sender, EngineMessage message) {
    if (!peers.isAccepted(sender)) {
      return;
    }
    if (message instanceof Report) {
      leaderChange.onReport(sender);
    }
    if (message instanceof EngineMessage.WithProgress carrier) {
      onProgress(sender, carrier.progress());
    }
    switch (message) {
      case Propose _ -> throw new IllegalArgumentException("a proposal goes to acceptProposal");
      case Vote vote -> onVote(sender, vote, false);
      case Heartbeat heartbeat -> onHeartbeat(sender, heartbeat);
      case NewView newView -> onNewView(sender, newView);
      case ViewAnswer answer -> onViewAnswer(sender, answer);
      case Keepalive keepalive -> leaderChange.onKeepalive(sender, keepalive);
      case TimeoutVote timeoutVote -> leaderChange.onTimeoutVote(sender, timeoutVote);
      case RoundStart _ -> leaderChange.sendReport(sender);
      case Report _ -> {}
      case ViewConflict conflict -> leaderChange.onConflict(conflict);
      case Resignation resignation -> leaderChange.onResignation(sender, resignation);
      case RestartMessage other -> restart.onMessage(sender, other, leaderChange.getRound());
    }
  }

  /** Returns whether {@code proposal} carries the nonce of this validator's recovery. */
  public boolean hasOwnNonce(Proposal proposal) {
    return proposal.getNonces().contains(recovery.getNonce());
  }

  public RecoveryReport createRecoveryReport() {
    return new RecoveryReport(
        host.getProcessNonce(),
        host.isDiskTrusted(),
        getHighestCertificate(),
        chain.hasReached(getHighestCertificate().getProposal()));
  }

  /**
   * Follows a verified plan of this epoch or an earlier one, whose term has not begun. It replaces
   * the lost safety state only if it names this incarnation.
   */
  public void onRecoveryPlan(RecoveryPlan plan) {
    plans.onPlan(plan, this::onVerifiedCertificate);
  }

  /** Reports that the previous epoch has ended in a view of the plan's term, after its delay. */
  public void skipTermDelay() {
    plans.skipTermDelay();
  }

  /**
   * Returns whether the recovery plan that this validator follows has given up {@code certificate}.
   */
  public boolean isGivenUp(QuorumCertificate certificate) {
    return plans.isGivenUp(certificate);
  }

  /** Handles a vote that another replica attributes to {@code member}. */
  public void onForwardedVote(int member, Vote vote) {
    if (peers.isAccepted(member)) {
      onVote(member, vote, true);
    }
  }

  /**
   * Returns whether a proposal or a heartbeat of {@code author} would advance this validator if it
   * were valid. It verifies nothing, so a host asks it before checking a forwarded message.
   */
  public boolean isNew(int author, EngineMessage message) {
    return peers.isAccepted(author)
        && switch (message) {
          case Propose(Proposal proposal, _) when proposal.getView().equals(getView()) ->
              author == getLeader() && voter.isNew(proposal);
          case Propose(Proposal proposal, _) ->
              proposal.getView().isAbove(getView()) && certificates.isUsable(proposal.getView());
          case Heartbeat(QuorumCertificate certificate) ->
              certificate.isAbove(getHighestCertificate()) || certificates.isNewCommit(certificate);
 default -> false;
        };
  }

  /**
   * Returns whether this is a new proposal of the current leader, which the host must add to the
   * chain.
   */
  public boolean acceptProposal(int sender, Propose message) {
    Proposal proposal = message.proposal();
    QuorumCertificate justify = proposal.getJustify();
    long depth = proposal.getHeight() - justify.getProposal().height();
    if (!peers.isAccepted(sender)) {
      return false;
    }
    if (getView().isAbove(proposal.getView())) {
      leaderChange.onLowerLeader(sender, proposal.getView());
      return false;
    }
    if (depth < 1 || depth > EngineConfig.PIPELINE_DEPTH || !SafetyRules.isAnchored(message)) {
      peers.markFaulty(sender, "wrong justify in " + proposal);
      return false;
    }
    if (!isNew(sender, message)) {
      if (proposal.getView().equals(getView()) && sender == getLeader()) {
        noteLeaderAlive();
        voter.repeatVote(proposal.getRef());
      }
      return false;
    }
    ViewCertificate viewCertificate = message.viewCertificate();
    if (!config.isTopLayer() && !justify.isAbove(safety.getState().lock())) {
      // It cannot become the lock, and nothing else trusts the signature in a batch's header.
      justify = peers.selectVerifiedEquivalent(justify);
    }
    if (isGivenUp(justify)
        || !peers.verify(sender, justify)
        || (viewCertificate != null && !peers.verify(sender, viewCertificate))) {
      return false;
    }
    onVerifiedCertificate(justify);
    if (viewCertificate != null) {
      recovery.checkForRollback(viewCertificate);
      enterView(proposal.getView());
    }
    if (!proposal.getView().equals(getView()) || sender != getLeader()) {
      return false;
    }
    noteLeaderAlive();
    if (config.usesHubs()) {
      // Blocks do not queue behind batches, and a keepalive would address every validator.
      leaderChange.onLeaderBroadcast();
    }
    nonces.onProposed(proposal);
    voter.addProposal(message);
    return true;
  }

  /**
   * Sends a timeout vote at once about a leader whose connection has failed, as it does when its
   * process ends. If the leader is alive, its next commit restarts the timer.
   */
  public void onConnectionLost(int member) {
    leaderChange.onConnectionLost(member);
  }

  /**
   * Verifies a certificate that the host received, unless the engine knows it, and then follows it.
   */
  public boolean verifyCertificate(int sender, QuorumCertificate certificate) {
    boolean isValid =
        peers.isAccepted(sender)
            && certificates.isUsable(certificate.getView())
            && !isGivenUp(certificate)
            && peers.verify(sender, certificate);
    if (isValid) {
      onVerifiedCertificate(certificate);
    }
    return isValid;
  }

  /** Follows a certificate of this engine that is known to be valid. */
  public void onVerifiedCertificate(QuorumCertificate certificate) {
    if (!certificates.isUsable(certificate.getView()) || isGivenUp(certificate)) {
      return;
    }
    peers.addVerified(certificate);
    // The check may raise the stored view, so the roles must have entered that view before it.
    enterView(certificate.getView());
    recovery.checkForRollback(certificate);
    if (certificate.isAbove(getHighestCertificate())) {
      if (certificate.getView().round() > getHighestCertificate().getView().round()) {
        recordProgress(certificate.getView());
      }
      certificates.setHighest(certificate);
      plans.onKeptCertificate(certificate);
      clock.requestPoll();
    }
    if (certificates.isNewCommit(certificate)) {
      certificates.setHighestCommit(certificate);
      recordProgress(certificate.getView());
      leaderChange.onNewCommit(certificate, proposer != null);
      restart.onNewCommit();
      host.onCommit(certificate);
      clock.requestPoll();
    }
  }

  /**
   * Reports the next committed proposal. The engine has already seen a certificate that covers it.
   */
  public void onCommitted(Proposal proposal) {
    restart.onCommitted(proposal);
  }

  /** Does everything that the current state and time allow. */
  public void poll() {
    for (EngineMessage message = peers.takeLoopback();
        message != null;
        message = peers.takeLoopback()) {
      if (message instanceof Propose propose) {
        acceptProposal(config.self(), propose);
      } else {
        onMessage(config.self(), message);
      }
    }
    restart.poll(getLeader());
    plans.poll(leaderChange.getRound());
    voter.poll(certificates::getProgress, getHighestCertificate());
    pollLeadership();
    leaderChange.poll(
        proposer != null
            ? !proposer.isUplinkSlow()
            : claim != null || certificates.isFirstViewUnused());
    checkInvariants();
  }

  private void checkInvariants() {
    View view = getView();
    Checks.checkState(view.round() <= leaderChange.getRound(), "view %s is above the round", view);
    Checks.checkState(
        getLeader() == validators.getLeader(view), "the voter does not follow view %s", view);
    Checks.checkState(
        proposer == null || claim == null, "view %s is both claimed and established", view);
    Checks.checkState(
        (proposer == null && claim == null) || getLeader() == config.self(),
        "this validator acts as the leader of another's view %s",
        view);
  }

  private void recordProgress(View view) {
    // A certificate of a block that a hub has withheld shows that the leader is alive.
    if (leaderChange.recordProgress(view)
        && config.usesHubs()
        && !voter.hasAccepted(getHighestCertificate().getProposal().height())) {
      leaderChange.onLeaderMessage();
    }
  }

  private Voter createVoter(View view) {
    return new Voter(
        chain, host, peers, safety, recovery, leaderChange::onVoteSent, validators.getLeader(view));
  }

  private void pollLeadership() {
    View dueView = leaderChange.pollClaim();
    if (!recovery.mayLead()) {
      return;
    }
    if (proposer == null && getLeader() == config.self() && certificates.isFirstViewUnused()) {
      proposer =
          new Proposer(config, chain, host, peers, nonces, clock, getHighestCertificate(), null);
    }
    TimeoutCertificate timeoutVotes = safety.getState().timeoutVotes();
    if (dueView != null && timeoutVotes != null) {
      enterView(dueView);
      claim = new ViewClaim(config, peers, clock, dueView, timeoutVotes);
    }
    if (claim != null) {
      claim.poll(getHighestCertificate());
    }
    if (proposer != null) {
      proposer.poll();
    }
  }

  private void onVote(int member, Vote vote, boolean isForwarded) {
    QuorumCertificate certificate =
        proposer == null ? null : proposer.onVote(member, vote, isForwarded);
    if (certificate != null) {
      onVerifiedCertificate(certificate);
    }
  }

  private void onHeartbeat(int sender, Heartbeat heartbeat) {
    observeCertificate(sender, heartbeat.highest());
    if (getView().isAbove(heartbeat.highest().getView())) {
      leaderChange.onLowerLeader(sender, heartbeat.highest().getView());
    } else if (sender == getLeader()) {
      voter.onAnnouncement(heartbeat.highest().getProposal().height());
      leaderChange.onLeaderBroadcast();
      noteLeaderAlive();
    }
    // A collector's certificate may have other signers than the leader's.
    if (heartbeat.highest().statement().equals(getHighestCertificate().statement())
        && getHighestCertificate().getProposal().height() > certificates.getCommittedHeight()) {
      voter.sendCommitVote(getHighestCertificate());
    }
  }

  private void noteLeaderAlive() {
    leaderChange.onLeaderMessage();
    QuorumCertificate highestCommit = getHighestCommit();
    boolean hasCommitInView = highestCommit != null && highestCommit.getView().equals(getView());
    if (config.mayIdle() && hasCommitInView && voter.isIdle(certificates.getCommittedHeight())) {
      recordProgress(getView());
    }
  }

  private void onNewView(int sender, NewView newView) {
    leaderChange.observeTimeoutVotes(sender, newView.timeoutVotes());
    View view = newView.getView();
    if (getView().isAbove(view)) {
      leaderChange.onLowerLeader(sender, view);
    } else if (view.round() != leaderChange.getRound()) {
      leaderChange.sendReport(sender);
    } else if (validators.getLeader(view) == sender) {
      QuorumCertificate base = newView.highest();
      if (view.equals(getView()) && !voter.isNew(base)) {
        leaderChange.onLeaderMessage();
        if (nextRepeatedAnswer.restartIfExpired(config.roundTripMs())) {
          voter.repeatAnswer();
        }
      } else if ((isLockedAbove(base) || verifyCertificate(sender, base))
          && !getView().isAbove(view)) {
        enterView(view);
        plans.onClaim(view);
        leaderChange.onLeaderMessage();
        voter.onNewView(base);
      }
    }
  }

  private boolean isLockedAbove(QuorumCertificate base) {
    QuorumCertificate lock = safety.getState().lock();
    return lock.isAbove(base) && !isGivenUp(lock);
  }

  private void onViewAnswer(int sender, ViewAnswer answer) {
    ViewClaim.Result result = claim == null ? null : claim.onAnswer(sender, answer);
    if (result != null) {
      claim = null;
      peers.addVerified(result.certificate());
      proposer =
          new Proposer(
              config, chain, host, peers, nonces, clock, result.base(), result.certificate());
    }
  }

  private void onProgress(int sender, Progress progress) {
    if (progress.commit() != null) {
      observeCertificate(sender, progress.commit());
    }
    observeCertificate(sender, progress.highest());
    if (progress.timeoutVotes() != null) {
      leaderChange.observeTimeoutVotes(sender, progress.timeoutVotes());
    }
  }

  /** Spends a pairing on a certificate only if it would change something. */
  private void observeCertificate(int sender, QuorumCertificate certificate) {
    if (certificate.isAbove(getHighestCertificate()) || certificates.isNewCommit(certificate)) {
      verifyCertificate(sender, certificate);
    }
  }

  private void enterView(View view) {
    if (view.isAbove(getView()) && certificates.isUsable(view)) {
      View previous = getView();
      safety.enterView(view);
      voter = createVoter(view);
      claim = null;
      proposer = null;
      restart.onNewView();
      leaderChange.onNewView(previous);
      clock.requestPoll();
    }
  }
}
