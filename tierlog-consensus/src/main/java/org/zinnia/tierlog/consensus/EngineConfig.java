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
  private static final int MAX_BLOCK_INTERVAL_REDUCTION_MS = 60;

  /** Returns whether the leader is too slow to address every validator in each interval. */
  public boolean usesHubs() {
    return isTopLayer() && getFanOutMs() > proposalIntervalMs / 2;
  }

  /** Returns whether a leader with spare capacity is faster without its hubs. */
  public boolean areHubsOptional() {
    return getFanOutMs() <= proposalIntervalMs;
  }

  /**
   * Returns true for a lane, whose leader sends heartbeats when it has no work. Tier 2's leader
   * always commits, and announces each commit at once.
   */
  boolean mayIdle() {
    return !isTopLayer();
  }

  /** Returns true for a lane, whose next proposal may be too large to wait for. */
  boolean usesCommitVotes() {
    return !isTopLayer();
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

  /** Leaves a round trip of the silence timeout for the retransmission of a lost packet. */
  int getKeepaliveIntervalMs() {
    return getSilenceTimeoutMs() / 2;
  }

  int roundTripMs() {
    return timing.roundTripMs();
  }

  /** Further proposals would only delay the late certificate of a leader that needs hubs. */
  int getMaxUncertifiedCount() {
    return usesHubs() ? 1 : PIPELINE_DEPTH;
  }

  /** Returns the time between the proposals of a leader that is short of CPU. */
  int getMaxProposalIntervalMs() {
    return proposalIntervalMs + Math.min(proposalIntervalMs / 2, roundTripMs() / 3);
  }

  /** Returns the shortest time between the proposals of a leader with spare capacity. */
  int getMinProposalIntervalMs() {
    int reductionMs =
        isTopLayer() ? MAX_BLOCK_INTERVAL_REDUCTION_MS : MAX_LANE_INTERVAL_REDUCTION_MS;
    return Math.max(proposalIntervalMs / 3, proposalIntervalMs - reductionMs);
  }

  /**
   * Returns how much of the pipeline early proposals may fill. A block that left before its
   * parent's certificate could not commit that parent.
   */
  int getMaxEarlyUncertifiedCount() {
    return isTopLayer() ? 1 : PIPELINE_DEPTH - 2;
  }

  /**
   * Returns for how long after a proposal its certificate is worth an empty proposal. Packed
   * replicas are bound by their total work, and not by the leader's.
   */
  int getEarlyCommitMs() {
    return proposalIntervalMs * 2 / 3
        - (Parameters.isPackedInterval(proposalIntervalMs) ? 0 : getFanOutMs() / 2);
  }

  /** Returns how long the leader waits for a vote before it repeats the proposal. */
  int getRetransmissionMs() {
    return usesHubs() ? timing.hubTimeoutMs() : baseTimeoutMs() / 2;
  }

  private boolean isTopLayer() {
    return validators.getEngine().isTopLayer();
  }

  int getFanOutMs() {
    return Parameters.computeFanOutMs(validators.getSize());
  }
}
