package org.zinnia.tierlog.protocol.cluster;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;

/**
 * Every timeout that follows from the {@link Parameters}. A cheap remedy must have time to work
 * before a costlier one starts, and the constructor checks that order.
 *
 * @param roundTripMs a bound on a request and its answer
 * @param laneTimeoutMs how long a lane may take to commit before its validators send timeout votes
 * @param hubTimeoutMs how long tier 2's leader waits for a vote or a status before it asks directly
 * @param idleBlockIntervalMs the time between the empty blocks of an idle log
 * @param proposalTimeoutMs how long a replica waits for a block before it bypasses its hub
 * @param blockTimeoutMs how long tier 2 may go without a commit before replicas send timeout votes
 * @param orderReminderMs how long a committed batch stays unordered before the leader is told of it
 * @param orderDeadlineMs the least time that it stays unordered before replicas send timeout votes
 * @param laneIntervalMs the time between a lane's batches
 * @param repairDelayMs how long a replica waits for the relay before it fetches a missing batch
 * @param requestTimeoutMs how long it waits for an answer before it asks another peer
 * @param targetDelayMs a bound on the time from a bundle's acceptance to its order without faults
 */
public record Timing(
    int roundTripMs,
    int laneTimeoutMs,
    int hubTimeoutMs,
    int idleBlockIntervalMs,
    int proposalTimeoutMs,
    int blockTimeoutMs,
    int orderReminderMs,
    int orderDeadlineMs,
    int laneIntervalMs,
    int repairDelayMs,
    int requestTimeoutMs,
    int targetDelayMs) {
  /** The lowest rate at which a bundle reaches a quorum, with all its hops and copies. */
  private static final int MIN_TRANSFER_BYTES_PER_MS = 16;

  /** The rate at which a lane leader sends a large bundle's chunks between its batches. */
  private static final int CHUNKING_BYTES_PER_MS = 2000;

  public Timing {
    // A commit takes two round trips, and one lost message or missing batch as many again.
    Checks.checkRange("roundTripMs", roundTripMs, 1, Math.min(laneTimeoutMs, blockTimeoutMs) / 4);
    Checks.checkRange("hubTimeoutMs", hubTimeoutMs, roundTripMs, blockTimeoutMs - 2L * roundTripMs);
    Checks.checkRange(
        "proposalTimeoutMs",
        proposalTimeoutMs,
        idleBlockIntervalMs + 1L,
        blockTimeoutMs - (long) roundTripMs);
    Checks.checkRange("blockTimeoutMs", blockTimeoutMs, orderReminderMs, orderDeadlineMs);
    // The leader needs a round trip to fetch what it is reminded of, and two to commit it.
    Checks.checkRange(
        "orderReminderMs", orderReminderMs, hubTimeoutMs, orderDeadlineMs - 3L * roundTripMs);
  }

  /** Returns the time from a batch's proposal to its certificate when the vote window is full. */
  public int voteWindowMs() {
    return roundTripMs * 7 / 4 + laneIntervalMs / 2;
  }

  /** Returns the time from a batch's proposal to its order when the order window is full. */
  public int orderWindowMs() {
    return targetDelayMs;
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
    return 4 * targetDelayMs;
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
        orderDeadlineMs, blockTimeoutMs + 2 * Parameters.computeFanOutMs(validatorCount));
  }

  /** Returns for how long a better-placed validator must have voted before it takes the lead. */
  public long computeTransferDelayMs() {
    return 12L * blockTimeoutMs;
  }

  /** Derives the timeouts. All valid {@code parameters} give a valid order. */
  public static Timing derive(Parameters parameters) {
    int roundTripMs = parameters.roundTripMs();
    int blockTimeoutMs = parameters.blockTimeoutMs();
    int laneIntervalMs = parameters.laneIntervalMs();

    return new Timing(
        roundTripMs,
        parameters.laneTimeoutMs(),
        /* hubTimeoutMs= */ roundTripMs + parameters.blockIntervalMs() / 2,
        /* idleBlockIntervalMs= */ Math.min(blockTimeoutMs / 2, ParameterLimits.MAX_INTERVAL_MS),
        /* proposalTimeoutMs= */ blockTimeoutMs * 3 / 4,
        blockTimeoutMs,
        /* orderReminderMs= */ blockTimeoutMs,
        /* orderDeadlineMs= */ blockTimeoutMs
            + 2 * roundTripMs
            + Math.max(roundTripMs, parameters.blockIntervalMs()),
        laneIntervalMs,
        /* repairDelayMs= */ roundTripMs / 2 + laneIntervalMs,
        /* requestTimeoutMs= */ 2 * roundTripMs,
        /* targetDelayMs= */ 4 * roundTripMs
            + 2 * laneIntervalMs
            + 2 * parameters.blockIntervalMs());
  }
}
