package org.zinnia.tierlog.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;

/**
 * Decides when a restarted validator may sign again. An old disk looks healthy, so every start
 * draws a nonce and then signs nothing binding until one of two things has happened:
 *
 * <ul>
 *   <li>The nonce has committed. That commit is newer than anything that an earlier incarnation
 *       signed, and the safety state is raised to it, whatever the disk held.
 *   <li>The engine is stalled without this validator, enough witnesses have said how far they are,
 *       and nothing shows that the disk is old. The validator then trusts its disk.
 * </ul>
 */
final class Recovery {
  private final EngineConfig config;
  private final EngineHost host;
  private final Peers peers;
  private final SafetyRules safety;
  private final StepClock clock;
  private final Nonce nonce;
  private final Set<Integer> answeredWitnesses = new HashSet<>();
  private final Deadline stallDeadline;
  private final Deadline nextQuery;
  private final Deadline nextRequest;
  private final Deadline nextEscalation;
  private int witnessReach;
  private RecoveryStage stage;
  private long resumedMs;
  private long lastCommitMs;
  private long stallTimeoutMs;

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
    this.stallDeadline = new Deadline(clock);
    this.nextQuery = new Deadline(clock);
    this.nextRequest = new Deadline(clock);
    this.nextEscalation = new Deadline(clock);
    this.witnessReach = config.witnessQuorum() * 3 / 2;
    this.lastCommitMs = clock.getNowMs();
    this.stallTimeoutMs = getTimeoutMs(config);
    answeredWitnesses.add(config.self());
    stallDeadline.restart(stallTimeoutMs);
    nextEscalation.restart(2 * getTimeoutMs(config));
  }

  /** Returns how long an engine must go without a commit to count as stalled. */
  static long getTimeoutMs(EngineConfig config) {
    return 2L * config.baseTimeoutMs();
  }

  boolean maySign() {
    return isNonceCommitted() || (stage == RecoveryStage.RESUMED_FROM_DISK && host.isDiskTrusted());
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

  private boolean isNonceCommitted() {
    return stage == RecoveryStage.NONCE_COMMITTED;
  }

  void onAnswer(int sender, Nonce answeredNonce) {
    if (answeredNonce.equals(nonce)) {
      answeredWitnesses.add(sender);
    }
  }

  void onViewChange() {
    nextRequest.expire();
    nextEscalation.restart(2 * getTimeoutMs(config));
  }

  /**
   * Postpones the stall by at least one timeout from now. Only commits that follow each other
   * within a timeout restore the second one: a stalled engine can still commit its pipeline once,
   * with the votes of validators that have failed since.
   */
  void onNewCommit() {
    long intervalMs = clock.getNowMs() - lastCommitMs;
    lastCommitMs = clock.getNowMs();
    stallTimeoutMs =
        intervalMs > config.baseTimeoutMs()
            ? config.baseTimeoutMs()
            : Math.min(stallTimeoutMs + intervalMs, getTimeoutMs(config));
    stallDeadline.restart(stallTimeoutMs);
  }

  /**
   * Looks in a verified certificate for a signature of this validator that its disk does not show.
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
        && !isNonceCommitted()
        && config.validators().hasSigned(config.self(), certificate)) {
      host.onDiskRollback();
    }
  }

  /** Examines a committed proposal; {@code commit} commits it or a descendant. */
  void onCommitted(Proposal proposal, QuorumCertificate commit) {
    if (!isNonceCommitted() && proposal.getNonces().contains(nonce)) {
      safety.raiseTo(commit);
      stage = RecoveryStage.NONCE_COMMITTED;
      host.onNonceCommitted();
    }
  }

  /** Advances the recovery. {@code isCaughtUp} is whether the highest known commit is held. */
  void poll(int leader, boolean isCaughtUp) {
    if (isNonceCommitted()) {
      return;
    }
    EngineId engine = config.validators().getEngine();
    EngineMessage request = new EngineMessage.NonceRequest(engine, nonce, false);
    if (nextRequest.restartIfExpired(config.baseTimeoutMs())) {
      peers.send(leader, request);
    }
    boolean isStalled = stallDeadline.hasExpired();
    if (isStalled || !isCaughtUp) {
      nextEscalation.restart(2 * getTimeoutMs(config));
    } else if (nextEscalation.restartIfExpired(2 * getTimeoutMs(config))) {
      peers.multicast(member -> member != leader, request);
    }
    if (stage != RecoveryStage.WAITING) {
      return;
    }
    if (answeredWitnesses.size() < config.witnessQuorum()) {
      queryWitnesses(engine, isStalled);
    } else if (isStalled && isCaughtUp) {
      stage = RecoveryStage.RESUMED_FROM_DISK;
      resumedMs = clock.getNowMs();
    }
  }

  /**
   * Asks the first witnesses, and more of them for as long as the engine is stalled and too few
   * answer.
   */
  private void queryWitnesses(EngineId engine, boolean isStalled) {
    if (!nextQuery.restartIfExpired(config.baseTimeoutMs() / 2)) {
      return;
    }
    List<Integer> witnesses = config.witnesses();
    witnessReach =
        Math.min(witnesses.size(), witnessReach + (isStalled ? config.witnessQuorum() / 2 : 0));
    host.multicast(
        witnesses.subList(0, witnessReach).stream()
            .filter(member -> !answeredWitnesses.contains(member))
            .toList(),
        new EngineMessage.RecoveryQuery(engine, nonce));
  }
}
