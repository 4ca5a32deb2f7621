package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Decides when a restarted validator may sign again; docs/recovery.md has the argument.
 *
 * <p>With a trusted disk it resumes once it has caught up with its witnesses. With any other, it
 * waits for the commit of a fresh nonce, which is newer than anything that an earlier incarnation
 * signed. If the engine cannot commit without it, it signs what is {@linkplain Endorsements
 * endorsed}, or {@linkplain #assumeCertificate assumes} that a certificate is the highest.
 */
final class Recovery {
  private final EngineConfig config;
  private final EngineHost host;
  private final Peers peers;
  private final SafetyRules safety;
  private final StepClock clock;
  private final Witnesses witnesses;
  private final Endorsements endorsements;
  private final Deadline stallDeadline;
  private final Deadline nextRequest;
  private final Deadline nextEscalation;
  private Nonce nonce;
  private RecoveryStage stage;
  private final Deadline startPeriod;
  private long resumedMs;
  private boolean needsEndorsements;

  /** The first round in which an assumed certificate lets this validator sign. */
  private long firstAssumedRound;

  /** Starts a recovery at the {@code stage} that this incarnation reached in the previous epoch. */
  Recovery(
      EngineConfig config,
      EngineHost host,
      Peers peers,
      SafetyRules safety,
      StepClock clock,
      Nonce nonce,
      RecoveryStage stage) {
    this.config = config;
    this.host = host;
    this.peers = peers;
    this.safety = safety;
    this.nonce = nonce;
    this.clock = clock;
    this.stage = stage;
    this.firstAssumedRound = config.validators().getFirstView().round() + 1;
    this.stallDeadline = new Deadline(clock);
    this.nextRequest = new Deadline(clock);
    this.nextEscalation = new Deadline(clock);
    this.witnesses = new Witnesses(config, host, clock);
    this.endorsements = new Endorsements(config, peers, clock);
    this.startPeriod = new Deadline(clock);
    startPeriod.restart(getTimeoutMs(config));
    stallDeadline.restart(getTimeoutMs(config));
    nextEscalation.restart(2 * getTimeoutMs(config));
  }

  /** Returns how long an engine must go without a commit to count as stalled. */
  static long getTimeoutMs(EngineConfig config) {
    return 2L * config.baseTimeoutMs();
  }

  /** Returns whether the safety state covers everything that this validator has signed. */
  boolean isRecovered() {
    return !host.isDiskCheckPending()
        && (isNonceCommitted()
            || (stage == RecoveryStage.RESUMED_FROM_DISK && host.isDiskTrusted()));
  }

  /**
   * Returns false while no new round could get this validator's vote. Its complaints would only let
   * rounds fail, and their timeout grow, without a quorum of voters.
   */
  boolean mayComplain() {
    return !isLaneAwaitingDiskCheck()
        && (host.isDiskTrusted() || needsEndorsements || isCertificateAssumed());
  }

  boolean mayLead() {
    return !isLaneAwaitingDiskCheck()
        && (isRecovered() || (isCertificateAssumed() && getRound() >= firstAssumedRound));
  }

  /**
   * Returns whether the safety rules may be asked to sign {@code statement}, of the current view.
   */
  boolean maySign(Statement statement) {
    if (isLaneAwaitingDiskCheck()) {
      return false;
    }
    return isRecovered()
        || (isCertificateAssumed() && safety.getState().view().round() >= firstAssumedRound)
        || endorsements.isEndorsed(statement);
  }

  /** Returns whether validators that were started together with this one may still be starting. */
  boolean isStarting() {
    return !startPeriod.hasExpired();
  }

  Nonce getNonce() {
    return nonce;
  }

  RecoveryStage getStage() {
    return stage;
  }

  /**
   * Returns when this validator resumed from its disk, or 0. Candidates that resume together wait
   * from then.
   */
  long getResumedMs() {
    return resumedMs;
  }

  /**
   * Returns whether another disk may be the member's latest, which would take any signature from
   * here for its own rollback. Only tier 2 may need a signature to complete the check.
   */
  private boolean isLaneAwaitingDiskCheck() {
    return !config.validators().getEngine().isTopLayer() && host.isDiskCheckPending();
  }

  private boolean isCertificateAssumed() {
    return stage == RecoveryStage.CERTIFICATE_ASSUMED;
  }

  private boolean isNonceCommitted() {
    return stage == RecoveryStage.NONCE_COMMITTED;
  }

  void onQuery(int sender, EngineMessage.RecoveryQuery query, Progress progress) {
    peers.send(
        sender, new EngineMessage.RecoveryAnswer(query.nonce(), progress, host.isDiskTrusted()));
    if (query.needsEndorsements()) {
      endorsements.onRequest(sender, query.nonce());
    }
    // The sender has started later than this validator, and may have missed its query.
    if (!isRecovered() && !witnesses.hasAnswered(sender)) {
      peers.send(sender, createQuery());
    }
  }

  void onAnswer(int sender, EngineMessage.RecoveryAnswer answer) {
    if (answer.nonce().equals(nonce)) {
      witnesses.onAnswer(sender, answer.isDiskTrusted());
    }
  }

  void onEndorsement(int sender, EngineMessage.Endorsement endorsement) {
    if (endorsement.nonce().equals(nonce)) {
      endorsements.addEndorsement(sender, endorsement.statementDigest());
    }
  }

  /**
   * Returns what to run when the signature of {@code statement} that is being made is released. A
   * signature that was itself endorsed or assumed endorses nothing.
   */
  Runnable prepareEndorsement(Statement statement) {
    return isRecovered() ? () -> endorsements.endorseStatement(statement) : () -> {};
  }

  /**
   * Locks on {@code certificate} in place of the lost safety state, and signs from the next round
   * on. That is safe only if no certificate ranks higher. The disk stays untrusted until the nonce
   * commits.
   */
  void assumeCertificate(QuorumCertificate certificate) {
    if (!host.isDiskTrusted() && !isCertificateAssumed() && !isNonceCommitted()) {
      stage = RecoveryStage.CERTIFICATE_ASSUMED;
      safety.raiseTo(certificate);
      firstAssumedRound = getRound() + 1;
    }
  }

  /** Lets an assumed certificate cover only the views that follow a change to {@code term}. */
  void restrictAssumption(long term) {
    firstAssumedRound = Math.max(firstAssumedRound, View.createFirst(term).round() + 1);
  }

  boolean isStalled() {
    return stallDeadline.hasExpired();
  }

  /** Signs nothing more until it has recovered again, by {@code nextNonce}. */
  void restart(Nonce nextNonce) {
    nonce = nextNonce;
    stage = RecoveryStage.WAITING;
    witnesses.clearAnswers();
    nextRequest.expire();
    clock.requestPoll();
  }

  void onViewChange() {
    nextRequest.expire();
    nextEscalation.restart(2 * getTimeoutMs(config));
  }

  void onNewCommit() {
    stallDeadline.restart(getTimeoutMs(config));
  }

  /**
   * Looks in a verified certificate for a signature of this validator that its disk does not show.
   * A disk that is untrusted in this tier is expected to lack some.
   */
  void checkForRollback(Certificate certificate) {
    EngineState state = safety.getState();
    boolean isUnknown =
        switch (certificate) {
          case QuorumCertificate votes -> votes.getRank().isAbove(state.lastVoted().getRank());
          case ViewCertificate answers -> answers.statement().view().isAbove(state.view());
          default -> false;
        };
    if (isUnknown
        && host.isDiskTrusted()
        && !isNonceCommitted()
        && config.validators().hasSigned(config.self(), certificate)) {
      host.onDiskRollback();
    }
  }

  /** Examines a committed proposal; {@code commit} commits it or a descendant. */
  void onCommitted(Proposal proposal, QuorumCertificate commit) {
    // A corrupted committee could commit a forged certificate in its lane.
    if (proposal.getEngine().isTopLayer()) {
      checkForRollback(proposal.getJustify());
    }
    if (!isNonceCommitted() && proposal.getNonces().contains(nonce)) {
      safety.raiseTo(commit);
      stage = RecoveryStage.NONCE_COMMITTED;
      host.onNonceCommitted();
    }
  }

  /** Advances the recovery. {@code isCaughtUp} is whether the highest known commit is held. */
  void poll(int leader, QuorumCertificate highest, boolean isCaughtUp) {
    if (isNonceCommitted()) {
      return;
    }
    boolean isStalled = isStalled();
    requestNonce(leader, !isStalled && isCaughtUp);
    if (host.isDiskTrusted()) {
      pollTrustedDisk(isStalled, isCaughtUp);
    } else {
      pollUntrustedDisk(highest, isStalled, isCaughtUp);
    }
  }

  /** Asks the leader, and all others too if the engine keeps committing without the nonce. */
  private void requestNonce(int leader, boolean isFollowingCommits) {
    EngineMessage request =
        new EngineMessage.NonceRequest(config.validators().getEngine(), nonce, false);
    if (nextRequest.restartIfExpired(config.baseTimeoutMs())) {
      peers.send(leader, request);
    }
    if (!isFollowingCommits) {
      nextEscalation.restart(2 * getTimeoutMs(config));
    } else if (nextEscalation.restartIfExpired(2 * getTimeoutMs(config))) {
      peers.multicast(member -> member != leader, request);
    }
  }

  private void pollTrustedDisk(boolean isStalled, boolean isCaughtUp) {
    if (stage != RecoveryStage.WAITING) {
      return;
    }
    if (!witnesses.hasQuorum()) {
      witnesses.pollQuery(createQuery(), isStalled, member -> !witnesses.hasAnswered(member));
    } else if (isCaughtUp) {
      stage = RecoveryStage.RESUMED_FROM_DISK;
      resumedMs = clock.getNowMs();
    }
  }

  private void pollUntrustedDisk(QuorumCertificate highest, boolean isStalled, boolean isCaughtUp) {
    needsEndorsements |= isStalled && endorsements.canCompleteQuorum();
    witnesses.pollQuery(
        createQuery(),
        isStalled,
        member -> isStalled || needsEndorsements || !witnesses.hasAnswered(member));
    // Only a lane gets here with tier 2's disk trusted. A wrong assumption cannot fork the log
    // there.
    if (isStalled
        && isCaughtUp
        && host.isTopLayerDiskTrusted()
        && witnesses.canReplaceLostQuorum()
        && !isCertificateAssumed()) {
      assumeCertificate(highest);
      // The witnesses' complaints may have opened the next round to an earlier incarnation.
      firstAssumedRound++;
    }
  }

  private EngineMessage.RecoveryQuery createQuery() {
    return new EngineMessage.RecoveryQuery(
        config.validators().getEngine(), nonce, needsEndorsements);
  }

  private long getRound() {
    EngineState state = safety.getState();
    return Math.max(
        state.view().round(), state.complaints() == null ? 0 : state.complaints().getNextRound());
  }
}
