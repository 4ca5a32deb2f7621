package org.zinnia.tierlog.mempool.flow;

/**
 * Limits a lane's pace once its relays have queues, so that those stay short. A late order is no
 * such sign, since a fault delays it just as much. This is a proportional-integral controller of
 * the relays' queue delay. See journal/relay-congestion.md.
 */
final class CongestionLimit {
  /** The queue delay to aim at, in round trips. A short queue keeps the relays busy. */
  private static final double TARGET_ROUND_TRIPS = 0.25;

  /** The time in which a longer queue is drained. It covers the delay of the reports. */
  private static final int DRAIN_ROUND_TRIPS = 4;

  /** The measured rate lags a rising one, so the estimate may exceed it by this factor. */
  private static final double RATE_MARGIN = 1.15;

  private static final double MAX_REDUCTION = 0.5;

  /** After this many drain times without any queue, the congestion has ended. */
  private static final int RECOVERY_DRAIN_TIMES = 3;

  /** The estimate then grows this many times as fast, and doubles in six round trips. */
  private static final int RECOVERY_GAIN = 8;

  private final double targetMs;
  private final int drainMs;

  /** The rate of the proposals in about the last {@link #drainMs}. */
  private double proposedPerMs;

  /** The estimate of what the relays can carry. */
  private double capacityPerMs = Double.POSITIVE_INFINITY;

  private double costPerMs = Double.POSITIVE_INFINITY;
  private long emptyQueueMs;

  CongestionLimit(int roundTripMs) {
    this.targetMs = TARGET_ROUND_TRIPS * roundTripMs;
    this.drainMs = DRAIN_ROUND_TRIPS * roundTripMs;
  }

  double getCostPerMs() {
    return costPerMs;
  }

  /**
   * Reports a proposal of {@code cost}, {@code elapsedMs} after the previous one.
   *
   * @param minPerMs bounds the harm of relays and receivers that feign a queue
   */
  void onProposed(long cost, long elapsedMs, int queueDelayMs, double minPerMs) {
    double step = Math.min(1, (double) elapsedMs / drainMs);
    proposedPerMs += step * ((double) cost / Math.max(1, elapsedMs) - proposedPerMs);
    double correction = Math.max(-MAX_REDUCTION, (targetMs - queueDelayMs) / drainMs);
    if (correction < 0) {
      capacityPerMs = Math.min(capacityPerMs, RATE_MARGIN * proposedPerMs / (1 + correction));
    }
    emptyQueueMs = queueDelayMs > 0 ? 0 : emptyQueueMs + elapsedMs;
    double gain = emptyQueueMs > (long) RECOVERY_DRAIN_TIMES * drainMs ? RECOVERY_GAIN : 1;
    capacityPerMs = Math.max(minPerMs, capacityPerMs * (1 + gain * step * correction));
    costPerMs = Math.max(minPerMs, capacityPerMs * (1 + correction));
  }
}
