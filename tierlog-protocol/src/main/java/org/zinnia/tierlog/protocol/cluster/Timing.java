package org.zinnia.tierlog.protocol.cluster;

import org.zinnia.tierlog.protocol.Checks;

/**
 * Every timeout that follows from the {@link Parameters}. A cheap remedy must have time to work
 * before a costlier one starts, and the constructor checks that order.
 *
 * @param roundTripMs a bound on a request and its answer
 * @param laneTimeoutMs how long a lane may take to commit before its validators complain
 * @param hubTimeoutMs how long tier 2's leader waits for a vote or a status before it asks directly
 * @param idleBlockIntervalMs the time between the empty blocks of an idle log
 * @param proposalTimeoutMs how long a replica waits for a block before it bypasses its hub
 * @param blockTimeoutMs how long tier 2 may go without a commit before replicas complain
 * @param orderReminderMs how long a committed batch stays unordered before the leader is told of it
 * @param orderDeadlineMs how long it stays unordered before replicas complain
 */
public record Timing(
    int roundTripMs,
    int laneTimeoutMs,
    int hubTimeoutMs,
    int idleBlockIntervalMs,
    int proposalTimeoutMs,
    int blockTimeoutMs,
    int orderReminderMs,
    int orderDeadlineMs) {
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

  /** Derives the timeouts. All valid {@code parameters} give a valid order. */
  public static Timing derive(Parameters parameters) {
    int roundTripMs = parameters.roundTripMs();
    int blockTimeoutMs = parameters.blockTimeoutMs();
    return new Timing(
        roundTripMs,
        parameters.laneTimeoutMs(),
        /* hubTimeoutMs= */ roundTripMs + parameters.blockIntervalMs() / 2,
        /* idleBlockIntervalMs= */ blockTimeoutMs / 2,
        /* proposalTimeoutMs= */ blockTimeoutMs * 3 / 4,
        blockTimeoutMs,
        /* orderReminderMs= */ blockTimeoutMs,
        /* orderDeadlineMs= */ blockTimeoutMs + 3 * roundTripMs);
  }
}
