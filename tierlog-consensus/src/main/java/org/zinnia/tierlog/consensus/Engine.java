package org.zinnia.tierlog.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.Heartbeat;
import org.zinnia.tierlog.consensus.message.EngineMessage.Keepalive;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.NonceRequest;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryQuery;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.EngineMessage.Resignation;
import org.zinnia.tierlog.consensus.message.EngineMessage.RollCall;
import org.zinnia.tierlog.consensus.message.EngineMessage.RollCallAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.RollCallResult;
import org.zinnia.tierlog.consensus.message.EngineMessage.RoundStart;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewConflict;
import org.zinnia.tierlog.consensus.message.EngineMessage.Vote;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * One validator of one lane, or of tier 2, for one epoch. It verifies certificates, follows them to
 * the highest view, and routes messages to its roles.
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
  private final Pacemaker pacemaker;
  private final ViewTimer timer;
  private final PauseDetector pauseDetector;
  private final Recovery recovery;
  private final RollCallAggregator rollCallAggregator;
  private final RollCallResponder rollCallResponder;
  private final NoncePool nonces;
  private final Candidacy candidacy;
  private final LeaderTransfer transfer;
  private final LeaderChangeHistory deposition;

  /**
   * Whether this incarnation has voted before, so that a leader that is down is not just starting.
   */
  private final boolean followsEarlierEpoch;

  /** Limits the signatures and syncs that a candidate can cause by repeating its claim. */
  private final Deadline nextRepeatedAnswer;

  private final Deadline nextKeepalive;

  private boolean wasLate;
  private QuorumCertificate highest;
  private @Nullable QuorumCertificate highestCommit;
  private Voter voter;
  private LeaderStepDown stepDown;
  private @Nullable ViewClaim claim;
  private @Nullable Proposer proposer;
  private @Nullable TermChange termChange;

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
    this.nextKeepalive = new Deadline(clock);
    this.timer = new ViewTimer(config, clock);
    // Validators pass a boundary within about two round trips of each other.
    timer.deferFirstCommit(2L * config.roundTripMs());
    timer.deferFirstMessage(config.roundTripMs());
    this.pacemaker = new Pacemaker(config, safety, peers, clock, timer::onNewRound);
    this.pauseDetector = new PauseDetector(config.baseTimeoutMs(), clock);
    this.recovery = new Recovery(config, host, peers, safety, clock, stage);
    this.rollCallAggregator = new RollCallAggregator(config, peers, clock);
    this.rollCallResponder = new RollCallResponder(config, peers, safety, clock);
    if (stage == RecoveryStage.NONCE_COMMITTED) {
      // The previous epoch's boundary has just committed.
      rollCallResponder.onFreshCommit();
    }
    this.nonces = new NoncePool(config, peers, clock);
    this.candidacy = new Candidacy(config, pacemaker, recovery, clock);
    this.transfer = new LeaderTransfer(config, safety, peers, clock);
    this.deposition = new LeaderChangeHistory(config.baseTimeoutMs(), clock);
    this.followsEarlierEpoch = !stage.isStarting();
    this.highest = state.lock();
    this.voter = createVoter(state.view());
    this.stepDown = new LeaderStepDown(config, peers, clock, state.view());
    if (stage.isStarting() && !isFirstViewUnused()) {
      timer.onRestart();
    }
    // The lock may be the only copy of a commit certificate after a restart of all validators.
    peers.send(
        config.self(),
        new Report(new Progress(highest, highest.isCommit() ? highest : null, null)));
  }

  public EngineConfig getConfig() {
    return config;
  }

  public View getView() {
    return safety.getState().view();
  }

  /** Returns the term of the current round, which may have no view yet. */
  public long getTerm() {
    return new View(pacemaker.getRound(), 0).getTerm();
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
    return deposition.isRecentlyDeposed();
  }

  public RecoveryStage getRecoveryStage() {
    return recovery.getStage();
  }

  public QuorumCertificate getHighestCertificate() {
    return highest;
  }

  public @Nullable QuorumCertificate getHighestCommit() {
    return highestCommit;
  }

  /** Returns a proposal that the engine needs the host to hold, or null. */
  public @Nullable ProposalRef getMissingProposal() {
    ProposalRef needed = proposer != null ? proposer.getTip() : highest.getProposal();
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
        || timeoutVotes.getNextRound() <= highest.getView().round()
        || voter.getNewestPending() != null) {
      return List.of();
    }
    return validators.getMembers().stream()
        .filter(member -> validators.hasSigned(member, highest))
        .filter(member -> validators.hasSigned(member, timeoutVotes))
        .toList();
  }

  /** Handles any message but a proposal. */
  public void onMessage(int sender, EngineMessage message) {
    if (!peers.isAccepted(sender)) {
      return;
    }
    switch (message) {
      case Propose _ -> throw new IllegalArgumentException("a proposal goes to acceptProposal");
      case Vote vote -> onVote(sender, vote, false);
      case Heartbeat heartbeat -> onHeartbeat(sender, heartbeat);
      case Keepalive keepalive -> onKeepalive(sender, keepalive);
      case TimeoutVote timeoutVote -> onTimeoutVote(sender, timeoutVote);
      case RoundStart start -> {
        onProgress(sender, start.progress());
        peers.send(sender, new Report(getProgress()));
      }
      case Report report -> {
        pacemaker.onAnswer(sender);
        onProgress(sender, report.progress());
      }
      case NewView newView -> onNewView(sender, newView);
      case ViewAnswer answer -> onViewAnswer(sender, answer);
      case ViewConflict conflict -> stepDown.onConflict(conflict);
      case Resignation resignation ->
          stepDown.onResignation(sender, resignation, pacemaker.getRound());
      case EngineMessage.LostQuorumVote vote -> recovery.onLostQuorumVote(sender, vote);
      case NonceRequest request -> nonces.onRequest(sender, request);
      case RecoveryQuery query -> onRecoveryQuery(sender, query);
      case RollCall call -> onRollCall(sender, call);
      case RollCallAnswer answer -> rollCallAggregator.onAnswer(sender, answer);
      case RollCallResult result -> {
        onProgress(sender, result.progress());
        recovery.onRollCallResult(sender, result);
      }
      case RecoveryAnswer answer -> {
        onProgress(sender, answer.progress());
        recovery.onAnswer(sender, answer);
      }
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
        highest,
        chain.hasReached(highest.getProposal()));
  }

  /**
   * Follows a verified plan of this epoch or an earlier one, whose term has not begun. It replaces
   * the lost safety state only if it names this incarnation.
   */
  public void onRecoveryPlan(RecoveryPlan plan) {
    if (termChange == null || termChange.getRound() < View.createFirst(plan.term()).round()) {
      termChange = new TermChange(config, safety, peers, clock, plan);
    }
    if (isGivenUp(highest)) {
      highest = plan.certificate();
    }
    termChange.onKeptCertificate(highest);
    if (highestCommit != null && isGivenUp(highestCommit)) {
      highestCommit = null;
    }
    if (plan.containsNonce(host.getProcessNonce()) && validators.contains(config.self())) {
      if (plan.engine().equals(validators.getEngine())) {
        onVerifiedCertificate(plan.certificate());
      }
      // That includes the next epoch if the plan's block ends its own.
      if (validators.getGenesisCertificate().getProposal().height() <= plan.getHeight()) {
        recovery.assumeCertificate(highest);
      }
    }
    recovery.restrictAssumption(plan.term());
  }

  /** Reports that the previous epoch has ended in a view of the plan's term, after its delay. */
  public void skipTermDelay() {
    if (termChange != null) {
      termChange.skipDelay();
    }
  }

  /**
   * Returns whether the recovery plan that this validator follows has given up {@code certificate}.
   */
  public boolean isGivenUp(QuorumCertificate certificate) {
    return termChange != null && termChange.isGivenUp(certificate);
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
              proposal.getView().isAbove(getView()) && isUsable(proposal.getView());
          case Heartbeat(QuorumCertificate certificate) -> certificate.isAbove(highest);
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
      answerLowerLeader(sender, proposal.getView());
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
    if (config.usesCommitVotes() && !justify.isAbove(safety.getState().lock())) {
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
      nextKeepalive.restart(config.getKeepaliveIntervalMs());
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
    if (member == getLeader()) {
      timer.onConnectionLost();
    }
  }

  /**
   * Verifies a certificate that the host received, unless the engine knows it, and then follows it.
   */
  public boolean verifyCertificate(int sender, QuorumCertificate certificate) {
    boolean isValid =
        peers.isAccepted(sender)
            && isUsable(certificate.getView())
            && !isGivenUp(certificate)
            && peers.verify(sender, certificate);
    if (isValid) {
      onVerifiedCertificate(certificate);
    }
    return isValid;
  }

  /** Follows a certificate of this engine that is known to be valid. */
  public void onVerifiedCertificate(QuorumCertificate certificate) {
    if (!isUsable(certificate.getView()) || isGivenUp(certificate)) {
      return;
    }
    peers.addVerified(certificate);
    // The check may raise the stored view, so the roles must have entered that view before it.
    enterView(certificate.getView());
    recovery.checkForRollback(certificate);
    if (certificate.isAbove(highest)) {
      if (certificate.getView().round() > highest.getView().round()) {
        recordProgress(certificate.getView());
      }
      highest = certificate;
      if (termChange != null) {
        termChange.onKeptCertificate(certificate);
      }
      clock.requestPoll();
    }
    if (isNewCommit(certificate)) {
      highestCommit = certificate;
      if (proposer != null) {
        deposition.onLedCommit();
      }
      recordProgress(certificate.getView());
      transfer.onCommit(certificate);
      recovery.onNewCommit();
      if (recovery.getStage() == RecoveryStage.NONCE_COMMITTED) {
        rollCallResponder.onFreshCommit();
      }
      host.onCommit(certificate);
      clock.requestPoll();
    }
  }

  /**
   * Reports the next committed proposal. The engine has already seen a certificate that covers it.
   */
  public void onCommitted(Proposal proposal) {
    nonces.onCommitted(proposal);
    rollCallAggregator.onCommitted(proposal);
    if (highestCommit != null && getCommittedHeight() >= proposal.getHeight()) {
      recovery.onCommitted(proposal, highestCommit);
    }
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
    recovery.poll(
        getLeader(),
        this::getProgress,
        highestCommit == null || chain.hasReached(highestCommit.getCommitted()));
    rollCallAggregator.poll(rollCallResponder::isStalled, this::getProgress);
    rollCallResponder.poll(this::getProgress);
    if (termChange != null
        && termChange.getRound() >= pacemaker.getRound()
        && recovery.isStalled()) {
      termChange.poll(getProgress());
    }
    voter.poll(this::getProgress, highest);
    boolean wasPaused = pauseDetector.pollRecentPause();
    if (recovery.mayLead()) {
      pollLeadership(!wasPaused && !host.isDiskHung());
    }
    boolean canLead =
        (proposer != null ? !proposer.isUplinkSlow() : claim != null || isFirstViewUnused())
            && !host.isDiskHung();
    stepDown.poll(pacemaker.getRound(), canLead);
    if (canLead && getLeader() == config.self()) {
      pollKeepalive();
    }
    TimeoutCause timeoutCause = pollTimeout();
    if (!wasPaused && recovery.maySendTimeoutVote()) {
      if (pacemaker.poll(timeoutCause != null, this::getProgress) && timeoutCause != null) {
        host.onTimeoutVoteSent(pacemaker.getRound(), timeoutCause);
      }
      if (timeoutCause == null && recovery.isRecovered()) {
        transfer.poll(this::getProgress);
      }
    }
    checkInvariants();
  }

  /** Only the leader can tell for how long its proposals have been queueing on its own link. */
  private void pollKeepalive() {
    boolean isLate =
        timer.isCertificateLate(highest.getProposal().height()) && !host.isSustainingLoad();
    if (nextKeepalive.hasExpired() || isLate != wasLate) {
      wasLate = isLate;
      nextKeepalive.restart(config.getKeepaliveIntervalMs());
      peers.broadcast(new Keepalive(validators.getEngine(), getView(), isLate));
    }
  }

  /** Returns why this validator has given up on the current round, or null if it has not. */
  private @Nullable TimeoutCause pollTimeout() {
    if (!followsEarlierEpoch && recovery.isStarting()) {
      // Validators that have started together cannot vote yet, and a first leader may start later.
      if (recovery.getStage() != RecoveryStage.NONCE_COMMITTED) {
        timer.deferFirstCommit(0);
      }
      if (isFirstViewUnused()) {
        timer.deferFirstMessage(0);
      }
    }
    boolean isWorkOverdue = nonces.pollWatch(getLeader()) || host.isLeaderCensoring();
    boolean isLate = timer.pollLateness(isWorkOverdue, host.getMedianSyncMs());
    boolean isSilent = timer.pollSilence();
    if ((isSilent || host.hasMisbehaved(getLeader()))
        && getView().round() == pacemaker.getRound()) {
      return isSilent ? TimeoutCause.SILENCE : TimeoutCause.MISBEHAVIOR;
    }
    if (isLate && (isWorkOverdue || !host.isBodyArriving())) {
      return isWorkOverdue ? TimeoutCause.OVERDUE_WORK : TimeoutCause.LATE_COMMIT;
    }
    return stepDown.hasLeaderResigned(pacemaker.getRound()) ? TimeoutCause.RESIGNATION : null;
  }

  private void checkInvariants() {
    View view = getView();
    Checks.checkState(view.round() <= pacemaker.getRound(), "view %s is above the round", view);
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
    if (view.round() == pacemaker.getRound()) {
      timer.onProgress(getCommittedHeight());
      pacemaker.onProgress();
      // A certificate of a block that a hub has withheld shows that the leader is alive.
      if (config.usesHubs() && !voter.hasAccepted(highest.getProposal().height())) {
        timer.onLeaderMessage();
      }
    }
  }

  private Voter createVoter(View view) {
    return new Voter(
        chain, host, peers, safety, recovery, this::timeCommit, validators.getLeader(view));
  }

  /** A vote leaves after its sync, by which time its view may have ended or its commit arrived. */
  private void timeCommit(VoteStatement vote) {
    if (vote.view().equals(getView()) && vote.proposal().height() > getCommittedHeight()) {
      timer.onVote(vote.proposal().height());
    }
  }

  private void pollLeadership(boolean mayClaim) {
    if (proposer == null && getLeader() == config.self() && isFirstViewUnused()) {
      proposer = new Proposer(config, chain, host, peers, nonces, clock, highest, null);
    }
    if (mayClaim) {
      tryClaimView();
    }
    if (claim != null) {
      claim.poll(highest);
    }
    if (proposer != null) {
      proposer.poll();
    }
  }

  private boolean isFirstViewUnused() {
    QuorumCertificate genesis = validators.getGenesisCertificate();
    return getView().equals(genesis.getView())
        && highest.equals(genesis)
        && safety.getState().lastVoted().equals(genesis.statement());
  }

  private void tryClaimView() {
    TimeoutCertificate timeoutVotes = safety.getState().timeoutVotes();
    if (timeoutVotes == null) {
      return;
    }
    View view = candidacy.findDueView(timeoutVotes, getView(), highest.getView());
    if (view != null) {
      enterView(view);
      claim = new ViewClaim(config, peers, clock, view, timeoutVotes);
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
      answerLowerLeader(sender, heartbeat.highest().getView());
    } else if (sender == getLeader()) {
      voter.onAnnouncement(heartbeat.highest().getProposal().height());
      nextKeepalive.restart(config.getKeepaliveIntervalMs());
      noteLeaderAlive();
    }
    // A collector's certificate may have other signers than the leader's.
    if (config.usesCommitVotes()
        && heartbeat.highest().statement().equals(highest.statement())
        && highest.getProposal().height() > getCommittedHeight()) {
      voter.sendCommitVote(highest);
    }
  }

  private void onKeepalive(int sender, Keepalive keepalive) {
    if (sender == getLeader() && keepalive.view().equals(getView())) {
      timer.onKeepalive(keepalive.isLate());
    }
  }

  private void answerLowerLeader(int sender, View view) {
    peers.send(sender, new Report(getProgress()));
    stepDown.onLowerLeader(sender, view);
  }

  private void noteLeaderAlive() {
    timer.onLeaderMessage();
    boolean hasCommitInView = highestCommit != null && highestCommit.getView().equals(getView());
    if (config.mayIdle() && hasCommitInView && voter.isIdle(getCommittedHeight())) {
      recordProgress(getView());
    }
  }

  private void onRecoveryQuery(int sender, RecoveryQuery query) {
    peers.send(sender, new RecoveryAnswer(query.nonce(), getProgress(), host.isDiskTrusted()));
    if (query.needsRollCall()
        && rollCallResponder.isAggregator(config.self(), pacemaker.getRound())) {
      rollCallAggregator.onRequest(sender, query.nonce());
    }
  }

  private void onRollCall(int sender, RollCall call) {
    onProgress(sender, call.progress());
    if (rollCallResponder.isAggregator(sender, pacemaker.getRound())) {
      if (!mayHaveLostWholeLog()) {
        rollCallResponder.onRollCall(sender, call.getStatement());
      }
      recovery.onRollCall(sender);
    } else {
      peers.send(sender, new Report(getProgress()));
    }
  }

  /** Its answer to a roll call would tell formatted disks that the cluster has never run. */
  private boolean mayHaveLostWholeLog() {
    return recovery.getStage() == RecoveryStage.STALE
        && validators.getEngine().isTopLayer()
        && highest.getProposal().height() == 0;
  }

  private void onTimeoutVote(int sender, TimeoutVote timeoutVote) {
    onProgress(sender, timeoutVote.progress());
    TimeoutCertificate certificate = collectTimeoutVote(sender, timeoutVote);
    if (certificate != null) {
      // All validators assemble the certificate of a term change, and few may claim its round.
      if (timeoutVote.round() == pacemaker.getRound()) {
        candidacy.onAssembled(certificate);
      }
      enterRound(certificate);
    }
    peers.send(sender, new Report(getProgress()));
  }

  private @Nullable TimeoutCertificate collectTimeoutVote(int sender, TimeoutVote vote) {
    if (vote.round() <= pacemaker.getRound()) {
      return pacemaker.onTimeoutVote(sender, vote);
    }
    if (termChange != null && termChange.getRound() > pacemaker.getRound()) {
      return termChange.onTimeoutVote(sender, vote);
    }
    // Votes that were buffered during a pause rest on this validator's earlier signatures.
    return recovery.isRecovered() && !pauseDetector.pollRecentPause()
        ? transfer.onTimeoutVote(sender, vote)
        : null;
  }

  private void onNewView(int sender, NewView newView) {
    observeTimeoutVotes(sender, newView.timeoutVotes());
    View view = newView.getView();
    if (getView().isAbove(view)) {
      answerLowerLeader(sender, view);
    } else if (view.round() != pacemaker.getRound()) {
      peers.send(sender, new Report(getProgress()));
    } else if (validators.getLeader(view) == sender) {
      QuorumCertificate base = newView.highest();
      if (view.equals(getView()) && !voter.isNew(base)) {
        timer.onLeaderMessage();
        if (nextRepeatedAnswer.restartIfExpired(config.roundTripMs())) {
          voter.repeatAnswer();
        }
      } else if ((isLockedAbove(base) || verifyCertificate(sender, base))
          && !getView().isAbove(view)) {
        enterView(view);
        if (termChange != null
            && view.round() > termChange.getRound()
            && isGivenUp(safety.getState().lock())) {
          safety.replaceLock(termChange.getBase());
        }
        timer.onLeaderMessage();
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
      observeTimeoutVotes(sender, progress.timeoutVotes());
    }
  }

  /** Spends a pairing on a certificate only if it would change something. */
  private void observeCertificate(int sender, QuorumCertificate certificate) {
    if (certificate.isAbove(highest) || isNewCommit(certificate)) {
      verifyCertificate(sender, certificate);
    }
  }

  private void observeTimeoutVotes(int sender, TimeoutCertificate certificate) {
    if (certificate.getNextRound() > pacemaker.getRound()
        && isUsable(new View(certificate.getNextRound(), 0))
        && peers.verify(sender, certificate)) {
      enterRound(certificate);
    }
  }

  private void enterRound(TimeoutCertificate certificate) {
    if (isUsable(new View(certificate.getNextRound(), 0))) {
      safety.storeTimeoutVotes(certificate);
      pacemaker.enterRound(certificate.getNextRound());
    }
  }

  private void enterView(View view) {
    if (view.isAbove(getView()) && isUsable(view)) {
      if (view.round() > getView().round() && !transfer.hasVoted()) {
        deposition.onNewRound();
      }
      safety.enterView(view);
      pacemaker.enterRound(view.round());
      voter = createVoter(view);
      stepDown = new LeaderStepDown(config, peers, clock, view);
      claim = null;
      proposer = null;
      recovery.onViewChange();
      nonces.onViewChange();
      timer.onNewView();
      transfer.onNewView(view);
      clock.requestPoll();
    }
  }

  /**
   * Returns whether the view has a leader and a next round. A corrupted committee can certify one
   * that has not, and that must not stop its correct members, which also vote in tier 2. A correct
   * replica that has not learned of a recovery plan may send a view of an earlier term.
   */
  private boolean isUsable(View view) {
    return !validators.isDiscarded(view)
        && view.round() < Limits.MAX_COUNTER
        && view.candidate() < validators.getCandidateCount();
  }

  private boolean isNewCommit(QuorumCertificate certificate) {
    return certificate.isCommit() && certificate.getCommitted().height() > getCommittedHeight();
  }

  private long getCommittedHeight() {
    return highestCommit == null ? 0 : highestCommit.getCommitted().height();
  }

  private Progress getProgress() {
    return new Progress(highest, highestCommit, safety.getState().timeoutVotes());
  }
}
