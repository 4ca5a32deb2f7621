package org.zinnia.tierlog.consensus;

import java.util.function.Supplier;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The state machine that decides whether a validator may sign; docs/reference/recovery.md has the
 * proof.
 *
 * <pre>
 * From                  Upon                                          To
 * any but FENCED        the commit of its nonce                       NONCE_COMMITTED
 * WAITING               a roll call of a stalled quorum, and a grace  RESUMED_FROM_DISK
 * a trusted disk's      evidence that the disk is old                 STALE
 * STALE                 a recovery plan, or a lane's lost quorum      CERTIFICATE_ASSUMED
 * any                   evidence of a later process                   FENCED
 * </pre>
 *
 * <p>A disk that has only been formatted resumes by a roll call only if all validators have
 * answered that the log is empty. In a lane, a validator also signs only while it has recovered in
 * tier 2.
 */
final class Recovery {
  private final EngineConfig config;
  private final RecoveryHost host;
  private final Peers peers;
  private final SafetyRules safety;
  private final StepClock clock;
  private final Deadline startPeriod;
  private final Deadline stallDeadline;
  private final Deadline nextRequest;
  private final Deadline nextEscalation;
  private final LostQuorumReporter lostQuorumReporter;
  private RecoveryStage stage;
  private Nonce nonce;

  /**
   * Whether a stale lane drew it before tier 2 had recovered, so that it fences no earlier process.
   */
  private boolean isNonceEarly;

  private RollCallRequester rollCall;
  private LostQuorumDetector lostQuorum;
  private long resumedMs = Long.MIN_VALUE;

  /** The first round in which an assumed certificate lets this validator sign. */
  private long firstAssumedRound;

  /** Starts at {@code stage}, or at the one to which the host's knowledge of the disk leads. */
  Recovery(
      EngineConfig config,
      RecoveryHost host,
      Peers peers,
      SafetyRules safety,
      StepClock clock,
      RecoveryStage stage) {
    this.config = config;
    this.host = host;
    this.peers = peers;
    this.safety = safety;
    this.clock = clock;
    this.stage = stage;
    this.firstAssumedRound = config.validators().getFirstView().round() + 1;
    this.startPeriod = new Deadline(clock);
    this.stallDeadline = new Deadline(clock);
    this.nextRequest = new Deadline(clock);
    this.nextEscalation = new Deadline(clock);
    this.lostQuorumReporter = new LostQuorumReporter(config, host, peers, safety, clock);

    startPeriod.restart(getTimeoutMs(config));
    stallDeadline.restart(getTimeoutMs(config));
    nextEscalation.restart(2 * getTimeoutMs(config));
    renewNonce();
    host.onStageChange(stage);
    followHost();
  }

  /** Returns how long an engine must go without a commit to count as stalled. */
  static long getTimeoutMs(EngineConfig config) {
    return 2L * config.baseTimeoutMs();
  }

  RecoveryStage getStage() {
    followHost();
    return stage;
  }

  Nonce getNonce() {
    return nonce;
  }

  boolean isRecovered() {
    return getStage().isRecovered() && !isAwaitingTopLayer();
  }

  /** Returns whether the safety rules may be asked for a signature in the current view. */
  boolean maySign() {
    return maySignIn(safety.getState().view().round());
  }

  boolean mayLead() {
    return maySignIn(getRound());
  }

  /**
   * Returns false while no new round could get this validator's vote. Its timeout votes would only
   * let rounds fail, and their timeout grow, without a quorum of voters.
   */
  boolean maySendTimeoutVote() {
    return (getStage().isDiskTrusted() && !host.isDiskUnconfirmed())
        || stage == RecoveryStage.CERTIFICATE_ASSUMED;
  }

  /** Returns whether validators that were started together with this one may still be starting. */
  boolean isStarting() {
    return !startPeriod.hasExpired();
  }

  boolean isStalled() {
    return stallDeadline.hasExpired();
  }

  /** Returns when it resumed from its disk. Candidates that resume together wait from then. */
  long getResumedMs() {
    return resumedMs;
  }

  void onAnswer(int sender, EngineMessage.RecoveryAnswer answer) {
    if (answer.nonce().equals(nonce)) {
      rollCall.onAnswer(sender);
      lostQuorum.onAnswer(sender, answer.isDiskTrusted());
    }
  }

  void onLostQuorumVote(int sender, EngineMessage.LostQuorumVote vote) {
    lostQuorumReporter.onVote(sender, vote);
  }

  void onRollCall(int aggregator) {
    if (getStage() == RecoveryStage.WAITING && !host.hasUncheckedBlocks()) {
      rollCall.onRollCall(aggregator);
    }
  }

  /** Takes a result whose progress the engine has already followed. */
  void onRollCallResult(int sender, EngineMessage.RollCallResult result) {
    if (getStage() == RecoveryStage.WAITING) {
      rollCall.onResult(sender, result);
    }
  }

  void onViewChange() {
    nextRequest.expire();
    nextEscalation.restart(2 * getTimeoutMs(config));
  }

  void onNewCommit() {
    stallDeadline.restart(getTimeoutMs(config));
    rollCall.onNewCommit();
  }

  /**
   * Locks on {@code certificate} in place of the lost safety state, and signs from the next round
   * on. That is safe only if no certificate ranks higher. The disk stays untrusted until the nonce
   * commits.
   */
  void assumeCertificate(QuorumCertificate certificate) {
    if (getStage() == RecoveryStage.STALE) {
      safety.raiseTo(certificate);
      firstAssumedRound = getRound() + 1;
      changeStage(RecoveryStage.CERTIFICATE_ASSUMED);
    }
  }

  /** Lets an assumed certificate cover only the views that follow a change to {@code term}. */
  void restrictAssumption(long term) {
    firstAssumedRound = Math.max(firstAssumedRound, View.createFirst(term).round() + 1);
  }

  /** Looks in a verified certificate for a signature of this member that its disk does not show. */
  void checkForRollback(Certificate certificate) {
    if (!claimsUnknownSignature(certificate)) {
      return;
    }

    boolean wasDiskTrusted = host.isDiskTrusted();
    host.onUnknownSignature();
    if (wasDiskTrusted && certificate instanceof QuorumCertificate votes) {
      // A corrupted committee must not be able to use the same evidence after each recovery.
      safety.raiseTo(votes);
    }
    followHost();
  }

  private boolean claimsUnknownSignature(Certificate certificate) {
    EngineState state = safety.getState();
    boolean isUnknown =
        switch (certificate) {
          case QuorumCertificate votes -> votes.getRank().isAbove(state.lastVoted().getRank());
          case ViewCertificate answers -> answers.statement().view().isAbove(state.view());
          default -> false;
        };
    return isUnknown && config.validators().hasSigned(config.self(), certificate);
  }

  /** Examines a committed proposal; {@code commit} commits it or a descendant. */
  void onCommitted(Proposal proposal, QuorumCertificate commit) {
    // A corrupted committee could commit a forged certificate in its lane. Earlier releases
    // could commit an invalid one in a block.
    if (isTopLayer()
        && claimsUnknownSignature(proposal.getJustify())
        && config.validators().verifyCertificate(proposal.getJustify())) {
      checkForRollback(proposal.getJustify());
    }
    if (host.namesOtherProcess(proposal)) {
      return;
    }
    for (Nonce committed : proposal.getNonces()) {
      if (!isAwaitingNonce()) {
        return;
      }
      if (committed.equals(nonce) && !isNonceEarly) {
        safety.raiseTo(commit);
        changeStage(RecoveryStage.NONCE_COMMITTED);
      } else if (host.recordRivalNonce(proposal, committed)) {
        // Its process may now sign, and only a nonce that is drawn from here on fences it.
        renewNonce();
      }
    }
  }

  /** Advances the recovery. {@code isCaughtUp} is whether the highest known commit is held. */
  void poll(int leader, Supplier<Progress> progress, boolean isCaughtUp) {
    // The nonce would fence a later process whose start is in the unchecked blocks.
    if (!isAwaitingNonce() || host.hasUncheckedBlocks()) {
      return;
    }
    if (isNonceEarly && !isAwaitingTopLayer()) {
      renewNonce();
    }
    if (!isNonceEarly) {
      requestNonce(leader, !isStalled() && isCaughtUp);
    }
    if (stage == RecoveryStage.RESUMED_FROM_DISK) {
      return;
    }

    QuorumCertificate highest = progress.get().highest();
    rollCall.poll(getRound());
    if (stage == RecoveryStage.WAITING
        && rollCall.isComplete(highest)
        && isCaughtUp
        && (!host.isDiskUnconfirmed() || rollCall.confirmsEmptyLog())) {
      safety.raiseTo(highest);
      resumedMs = clock.getNowMs();
      changeStage(RecoveryStage.RESUMED_FROM_DISK);
    } else if (stage == RecoveryStage.STALE && !isTopLayer() && isStalled()) {
      lostQuorum.poll();
      // A wrong assumption in a lane cannot fork the log.
      if (lostQuorum.canReplaceQuorum() && isCaughtUp && !isAwaitingTopLayer()) {
        assumeCertificate(highest);
        // The others' timeout votes may have opened the next round to an earlier process.
        firstAssumedRound++;
      }
    }
    // Until tier 2 has recovered, a recovery plan may yet end the epoch.
    if (!stage.isDiskTrusted()
        && host.canReportLostQuorum()
        && isStalled()
        && !isAwaitingTopLayer()) {
      lostQuorum.poll();
      if (lostQuorum.isQuorumLost()) {
        lostQuorumReporter.pollVote();
      }
    }
  }

  /** Takes over what the host has learned from a block, or from the other tier's engine. */
  private void followHost() {
    if (host.isFenced() && stage != RecoveryStage.FENCED) {
      changeStage(RecoveryStage.FENCED);
    } else if (!host.isDiskTrusted() && stage.isDiskTrusted()) {
      changeStage(RecoveryStage.STALE);
      renewNonce();
    }
  }

  private void changeStage(RecoveryStage next) {
    Checks.checkState(
        stage.canChangeTo(next), "recovery stage %s cannot change to %s", stage, next);
    stage = next;
    host.onStageChange(next);
    Checks.checkState(
        host.isFenced() || host.isDiskTrusted() == next.isDiskTrusted(),
        "the recovery marker contradicts stage %s",
        next);
    clock.requestPoll();
  }

  private void renewNonce() {
    nonce = host.drawNonce();
    isNonceEarly = stage == RecoveryStage.STALE && isAwaitingTopLayer();
    rollCall = new RollCallRequester(config, peers, clock, nonce);
    lostQuorum = new LostQuorumDetector(config, peers, clock, nonce);
    nextRequest.expire();
  }

  /**
   * Asks the leader, and escalates through the {@link NoncePool} if commits keep omitting the
   * nonce.
   */
  private void requestNonce(int leader, boolean isFollowingCommits) {
    EngineMessage request =
        new EngineMessage.NonceRequest(config.validators().getEngine(), nonce, false);
    if (nextRequest.restartIfExpired(config.baseTimeoutMs())) {
      peers.send(leader, request);
    }
    if (!isFollowingCommits) {
      nextEscalation.restart(2 * getTimeoutMs(config));
    } else if (nextEscalation.restartIfExpired(2 * getTimeoutMs(config))) {
      peers.send(config.self(), request);
    }
  }

  private boolean maySignIn(long round) {
    return (getStage().isRecovered()
            || (stage == RecoveryStage.CERTIFICATE_ASSUMED && round >= firstAssumedRound))
        && !isAwaitingTopLayer()
        && host.maySignInTerm(new View(round, 0).getTerm());
  }

  private boolean isAwaitingNonce() {
    return getStage().canChangeTo(RecoveryStage.NONCE_COMMITTED);
  }

  /** Only tier 2 fences the member's earlier process. */
  private boolean isAwaitingTopLayer() {
    return !isTopLayer() && !host.isTopLayerRecovered();
  }

  private boolean isTopLayer() {
    return config.validators().getEngine().isTopLayer();
  }

  private long getRound() {
    EngineState state = safety.getState();
    return Math.max(
        state.view().round(),
        state.timeoutVotes() == null ? 0 : state.timeoutVotes().getNextRound());
  }
}
