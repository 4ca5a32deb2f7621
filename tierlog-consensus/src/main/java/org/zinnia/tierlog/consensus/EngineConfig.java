package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * What distinguishes one engine instance from another.
 *
 * @param self this replica's member id
 */
public record EngineConfig(
    ValidatorSet validators, int self, Signer signer, int proposalIntervalMs, Timing timing) {
  /** How far a proposal may be above its {@code justify}. */
  public static final int PIPELINE_DEPTH = 6;

  // A long interval means that replicas share cores, so it is shortened by a constant.
  private static final int MAX_LANE_INTERVAL_REDUCTION_MS = 25;
  private static final int MAX_BLOCK_INTERVAL_REDUCTION_MS = 70;

  private static final int CONTINENTAL_ROUND_TRIP_MS = 160;

  /** A hub serves about this many members, and so divides the leader's fan-out time. */
  private static final int HUB_FAN_OUT_DIVISOR = 16;

  private static final int MAX_RETRANSMISSION_EXPONENT = 2;

  /** Returns whether the leader is too slow to address every validator in each interval. */
  public boolean usesHubs() {
    return isTopLayer() && getFanOutMs() > proposalIntervalMs / 2;
  }

  /**
   * Returns true for a lane, whose leader sends heartbeats when it has no work. Tier 2's leader
   * proposes empty blocks instead.
   */
  boolean mayIdle() {
    return !isTopLayer();
  }

  /**
   * Returns whether proposals may overlap. A packed lane's round is late only when the machine is
   * short of CPU, and each further batch would add its fixed cost on every replica.
   */
  boolean pipelinesProposals() {
    return isTopLayer() || !Parameters.isPackedInterval(proposalIntervalMs);
  }

  int baseTimeoutMs() {
    return isTopLayer() ? timing.blockTimeoutMs() : timing.laneTimeoutMs();
  }

  /** Returns a new leader's time for its first commit. It first addresses every validator. */
  int getFirstTimeoutMs() {
    return baseTimeoutMs() + 2 * getFanOutMs();
  }

  /**
   * Returns for how long a roll call waits for the validators outside its quorum. It covers two
   * round trips: one for a late validator's report, and one for the call that passes it on.
   */
  int getRollCallGraceMs() {
    return baseTimeoutMs() / 2 + getFanOutMs();
  }

  /** Returns for how long a leader may send nothing before it draws timeout votes. */
  int getSilenceTimeoutMs() {
    return (baseTimeoutMs() + getFanOutMs()) / 2;
  }

  /**
   * Returns that timeout once the leader has been heard: a keepalive interval, and a round trip for
   * the retransmission of a lost packet.
   */
  int getKeepaliveTimeoutMs() {
    return getKeepaliveIntervalMs() + Math.ceilDiv(getSilenceTimeoutMs(), 2);
  }

  /** Returns half of the silence timeout, without the part that is due to a long distance. */
  int getKeepaliveIntervalMs() {
    // The round trip of replicas that share cores stands for their scheduling delays.
    int distanceMs =
        Parameters.isPackedInterval(proposalIntervalMs)
            ? 0
            : Math.max(0, roundTripMs() - CONTINENTAL_ROUND_TRIP_MS);
    return getSilenceTimeoutMs() / 2 - distanceMs;
  }

  int roundTripMs() {
    return timing.roundTripMs();
  }

  /** Returns the time between the proposals of a leader that is short of CPU. */
  int getMaxProposalIntervalMs() {
    return proposalIntervalMs + Math.min(proposalIntervalMs / 2, roundTripMs() / 3);
  }

  /** Returns the time between the proposals of a leader without a queue. */
  int getMinProposalIntervalMs() {
    if (!isTopLayer()) {
      return Math.max(
          Math.ceilDiv(proposalIntervalMs, 3), proposalIntervalMs - MAX_LANE_INTERVAL_REDUCTION_MS);
    }
    int fanOutMs = usesHubs() ? getFanOutMs() / HUB_FAN_OUT_DIVISOR : getFanOutMs();
    // The interval of a very large membership is sized for a leader without hubs.
    int maxReductionMs = MAX_BLOCK_INTERVAL_REDUCTION_MS + (usesHubs() ? 2 * fanOutMs : 0);
    int reducedMs =
        Math.max(Math.ceilDiv(proposalIntervalMs, 3), proposalIntervalMs - maxReductionMs);
    return Math.min(proposalIntervalMs, reducedMs + fanOutMs / 2);
  }

  /**
   * Returns how long the leader waits for a vote before it repeats a proposal that it has repeated
   * {@code retransmissionCount} times. A repeat bypasses the hubs, and so delays the votes too.
   */
  long computeRetransmissionMs(int retransmissionCount) {
    return usesHubs()
        ? (long) timing.hubTimeoutMs() << Math.min(retransmissionCount, MAX_RETRANSMISSION_EXPONENT)
        : baseTimeoutMs() / 2;
  }

  boolean isTopLayer() {
    return validators.getEngine().isTopLayer();
  }

  int getFanOutMs() {
    return Parameters.computeFanOutMs(validators.getSize());
  }
}
