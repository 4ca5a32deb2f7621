package org.zinnia.tierlog.protocol.cluster;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;

/**
 * Every interval and timeout that follows from the {@link Parameters} and the <em>pace</em>. A
 * cheap remedy must have time to work before a costlier one starts, and the constructor checks that
 * order.
 *
 * @param roundTripMs a bound on a request and its answer
 * @param laneIntervalMs the time between a lane's batches
 * @param blockIntervalMs the time between tier 2's blocks
 * @param laneTimeoutMs how long a lane may take to commit before its validators send timeout votes
 * @param blockTimeoutMs how long tier 2 may go without a commit before replicas send timeout votes
 */
public record Timing(
    int roundTripMs,
    int laneIntervalMs,
    int blockIntervalMs,
    int laneTimeoutMs,
    int blockTimeoutMs) {
  /** A commit takes two round trips, and one lost message or missing batch as many again. */
  private static final int TIMEOUT_ROUND_TRIPS = 4;

  /** The lowest rate at which a bundle reaches a quorum, with all its hops and copies. */
  private static final int MIN_TRANSFER_BYTES_PER_MS = 16;

  /** The rate at which a lane leader sends a large bundle's chunks between its batches. */
  private static final int CHUNKING_BYTES_PER_MS = 2000;

  public Timing {
    int minTimeoutMs = Math.min(laneTimeoutMs - laneIntervalMs, blockTimeoutMs - blockIntervalMs);
    Checks.checkRange("roundTripMs", roundTripMs, 1, minTimeoutMs / TIMEOUT_ROUND_TRIPS);
  }

  /** Returns the times of {@code parameters} at a pace of 0. */
  public static Timing derive(Parameters parameters) {
    return new Timing(
        parameters.roundTripMs(),
        parameters.laneIntervalMs(),
        parameters.blockIntervalMs(),
        parameters.laneTimeoutMs(),
        parameters.blockTimeoutMs());
  }

  /** Adds {@code paceMs} to the round trip and to both intervals, which widens every timeout. */
  public Timing withPace(int paceMs) {
    int addedTimeoutMs = (TIMEOUT_ROUND_TRIPS + 1) * paceMs;
    return paceMs == 0
        ? this
        : new Timing(
            roundTripMs + paceMs,
            laneIntervalMs + paceMs,
            blockIntervalMs + paceMs,
            laneTimeoutMs + addedTimeoutMs,
            blockTimeoutMs + addedTimeoutMs);
  }

  /** Returns how long tier 2's leader waits for a vote or a status before it asks directly. */
  public int hubTimeoutMs() {
    return roundTripMs + blockIntervalMs / 2;
  }

  /** Returns the time between the empty blocks of an idle log. */
  public int idleBlockIntervalMs() {
    return Math.min(blockTimeoutMs / 2, ParameterLimits.MAX_INTERVAL_MS);
  }

  /** Returns how long a replica waits for a block before it bypasses its hub. */
  public int proposalTimeoutMs() {
    return blockTimeoutMs * 3 / 4;
  }

  /** Returns how long a committed batch stays unordered before the leader is told of it. */
  public int orderReminderMs() {
    return blockTimeoutMs;
  }

  /**
   * Returns the least time that it stays unordered before replicas send timeout votes. The leader
   * needs a round trip to fetch what it is reminded of, and two to commit it.
   */
  public int orderDeadlineMs() {
    return orderReminderMs() + 2 * roundTripMs + Math.max(roundTripMs, blockIntervalMs);
  }

  /** Returns how long a replica waits for the relay before it fetches a missing batch. */
  public int repairDelayMs() {
    return roundTripMs / 2 + laneIntervalMs;
  }

  /** Returns how long a replica waits for an answer before it asks another peer. */
  public int requestTimeoutMs() {
    return 2 * roundTripMs;
  }

  /** Returns a bound on the time from a bundle's acceptance to its order without faults. */
  public int targetDelayMs() {
    return 4 * roundTripMs + 2 * laneIntervalMs + 2 * blockIntervalMs;
  }

  /** Returns the time from a batch's proposal to its certificate when the vote window is full. */
  public int voteWindowMs() {
    return roundTripMs * 7 / 4 + laneIntervalMs / 2;
  }

  /** Returns the time from a batch's proposal to its order when the order window is full. */
  public int orderWindowMs() {
    return targetDelayMs();
  }

  /** Returns the time from a bundle's sending to its batch when its member's credit is in use. */
  public int creditWindowMs() {
    return orderWindowMs() * 3 / 4;
  }

  /** Returns the least time for which an entry replica waits for a batch with its bundle. */
  public int minHedgeDelayMs() {
    return 2 * (roundTripMs + laneIntervalMs);
  }

  /** Returns for how long a lane leader's grant of credit is valid. */
  public int grantLifetimeMs() {
    return 4 * targetDelayMs();
  }

  /** Returns the limit of a timeout that grows because {@code byteCount} may be in transit. */
  public static int computeMaxTransferMs(int byteCount) {
    return byteCount / MIN_TRANSFER_BYTES_PER_MS;
  }

  /** Returns for how long a correct leader may send a bundle's chunks before it proposes it. */
  public static int computeChunkingMs(int bundleBytes) {
    return bundleBytes > Limits.MAX_UNCHUNKED_BUNDLE_BYTES
        ? bundleBytes / CHUNKING_BYTES_PER_MS
        : 0;
  }

  /**
   * Returns the order deadline for {@code validatorCount} validators. To unblock a batch, the
   * leader addresses all of them twice: with its certificate, and with the block.
   */
  public int computeOrderDeadlineMs(int validatorCount) {
    return Math.max(
        orderDeadlineMs(), blockTimeoutMs + 2 * Parameters.computeFanOutMs(validatorCount));
  }

  /** Returns for how long a better-placed validator must have voted before it takes the lead. */
  public long computeTransferDelayMs() {
    return 12L * blockTimeoutMs;
  }
}
