package org.zinnia.tierlog.consensus;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.RollCallCertificate;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;

/**
 * Asks aggregators for a roll call that is newer than a starting validator's nonce, and decides
 * when it has heard enough. Their answers also tell the validator how far the engine is.
 */
final class RollCallRequester {
  private final EngineConfig config;
  private final Peers peers;
  private final StepClock clock;
  private final EngineMessage.RecoveryQuery query;
  private final Deadline nextSweep;
  private final Deadline grace;

  /** The aggregators that have the query, or have been sent it since they called the roll. */
  private final BitSet informedAggregators = new BitSet();

  private @Nullable CandidateSweep sweep;
  private long sweepRound;

  /** A verified roll call of a quorum, or of all validators if there is one. */
  private @Nullable RollCallCertificate certificate;

  RollCallRequester(EngineConfig config, Peers peers, StepClock clock, Nonce nonce) {
    this.config = config;
    this.peers = peers;
    this.clock = clock;
    this.query =
        new EngineMessage.RecoveryQuery(
            config.validators().getEngine(), nonce, /* needsRollCall= */ true);
    this.nextSweep = new Deadline(clock);
    this.grace = new Deadline(clock);
  }

  void onAnswer(int aggregator) {
    informedAggregators.set(aggregator);
    if (sweep != null) {
      sweep.onAnswer(aggregator);
    }
  }

  /** An aggregator that has started later than this validator has missed its query. */
  void onRollCall(int aggregator) {
    if (!informedAggregators.get(aggregator)) {
      informedAggregators.set(aggregator);
      peers.send(aggregator, query);
    }
  }

  void onResult(int sender, EngineMessage.RollCallResult result) {
    RollCallCertificate received = result.certificate();
    boolean isNew = certificate == null || (isUnanimous(received) && !isUnanimous(certificate));
    if (isNew && result.coversNonce(query.nonce()) && peers.verify(sender, received)) {
      certificate = received;
      grace.restart(config.getRollCallGraceMs());
    }
  }

  /** The engine may be running again, and would then commit the nonce. */
  void onNewCommit() {
    if (certificate != null) {
      grace.restart(config.getRollCallGraceMs());
    }
  }

  /**
   * Returns whether a quorum knew of nothing above {@code highest}, and the other validators have
   * confirmed that or have had the time to object.
   */
  boolean isComplete(QuorumCertificate highest) {
    if (certificate == null) {
      return false;
    }
    Rank confirmed = certificate.statement().highest().getRank();
    return !confirmed.isAbove(highest.getRank())
        && ((isUnanimous(certificate) && confirmed.equals(highest.getRank()))
            || grace.hasExpired());
  }

  /** Returns whether all validators knew of no certificate since the cluster's genesis. */
  boolean confirmsEmptyLog() {
    return certificate != null
        && isUnanimous(certificate)
        && config.validators().getEngine().epoch() == 0
        && certificate.statement().highest().proposal().height() == 0;
  }

  /** Each sweep starts afresh, since the repeated passes of one would address more aggregators. */
  void poll(long round) {
    if (sweep == null
        || sweepRound != round
        || (nextSweep.hasExpired() && sweep.isPassComplete())) {
      sweep = new CandidateSweep(config, peers, clock, round + 1);
      sweepRound = round;
      nextSweep.restart(config.baseTimeoutMs());
    }
    sweep.poll(() -> query);
  }

  private boolean isUnanimous(RollCallCertificate rollCall) {
    return rollCall.signature().signers().cardinality() == config.validators().getSize();
  }
}
