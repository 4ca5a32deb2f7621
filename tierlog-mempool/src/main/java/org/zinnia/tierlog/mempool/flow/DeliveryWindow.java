package org.zinnia.tierlog.mempool.flow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.DoubleSupplier;

/**
 * Bounds the batches that a leader has in one stage, such as awaiting votes. The window is the
 * stage's delivery rate times a horizon. By Little's law a full window then delays a batch by that
 * horizon, whether the bottleneck is a link, a disk or a CPU.
 *
 * <p>The rate rises with any faster sample, and falls only while batches are late. The horizon
 * grows only with the delay of a batch that had the stage to itself, so a queue never enlarges the
 * window that caused it.
 */
final class DeliveryWindow {
  /** The time constant of a falling rate, in horizons. */
  private static final int SMOOTHING_HORIZONS = 2;

  /** One late sample has at most this weight, so a stall costs little. */
  private static final double MAX_SAMPLE_WEIGHT = 0.2;

  /** The horizon is at least this multiple of the minimum delay, which leaves room to grow. */
  private static final double MIN_DELAY_FACTOR = 1.4;

  /** While delays are within this multiple of the minimum, there is no queue yet. */
  private static final double NO_QUEUE_DELAY_FACTOR = 1.2;

  /** The horizon is then this multiple, so that the rate doubles in each round. */
  private static final double GROWTH_DELAY_FACTOR = 2.25;

  private static final int MAX_HORIZON_FACTOR = 6;

  /** The minimum delay is measured after this many horizons without a timely batch. */
  private static final int MAX_LATE_HORIZONS = 3;

  /** The least horizon at the current pace. */
  private final DoubleSupplier pacedHorizonMs;

  private final int minHorizonMs;
  private final int maxUnmeasuredHorizonMs;

  /** A sample over less time would measure a burst, not a rate. */
  private final int minSampleMs;

  private final Deque<Flight> flights = new ArrayDeque<>();
  private double horizonMs;
  private double costPerMs;
  private long inFlightCost;
  private long deliveredCost;
  private long deliveredMs;
 

  private State state = State.OPEN;

  /** The minimum delay since a batch had the stage to itself, or 0 if none has. */
  private long measuredDelayMs;

  // The minimum delays of two successive periods. A period does not end during a backlog.
  private long previousMinDelayMs = Long.MAX_VALUE;
  private long currentMinDelayMs = Long.MAX_VALUE;
  private long periodEndMs = Long.MIN_VALUE;

  /** The first late delivery since the last timely one, and the rate before it. */
  private long lateSinceMs = Long.MAX_VALUE;

  private double timelyCostPerMs;

  private enum State {
    OPEN,
    /** The window is closed until the stage is empty. */
    DRAINING,
    /** The next delivery is of a batch that entered the empty stage. */
    MEASURING
  }

  /** A batch, with the values of deliveredCost and deliveredMs when it was sent. */
  private record Flight(long height, long cost, long sentMs, long startCost, long startMs) {}

  DeliveryWindow(
      DoubleSupplier pacedHorizonMs,
      int minHorizonMs,
      int maxUnmeasuredHorizonMs,
      int minSampleMs,
      double initialCostPerMs) {
    this.pacedHorizonMs = pacedHorizonMs;
    this.minSampleMs = minSampleMs;
    this.maxUnmeasuredHorizonMs = maxUnmeasuredHorizonMs;
    this.minHorizonMs = minHorizonMs;
    this.horizonMs = minHorizonMs;
    this.costPerMs = initialCostPerMs;
    this.timelyCostPerMs = initialCostPerMs;
  }

  double getCostPerMs() {
    return costPerMs;
  }

  

 long getInFlightCost() {
    return inFlightCost;
  }

  /** Returns the window for a rate of at least {@code minCostPerMs}. */
  long getWindow(double minCostPerMs) {
    return (long) (Math.max(costPerMs, minCostPerMs) * getHorizonMs());
  }

  /** Declares that the next batch has the stage to itself. */
  void startMeasuring() {
    state = State.MEASURING;
  }

  /** Returns whether the minimum delay takes so much of the horizon that little is left to grow. */
  boolean isDelayBound() {
    long minDelayMs = Math.min(previousMinDelayMs, currentMinDelayMs);
    return minDelayMs != Long.MAX_VALUE && MIN_DELAY_FACTOR * minDelayMs > horizonMs;
  }

  /** Returns the rate of deliveries since the oldest batch in the stage was sent. */
  double measureCurrentRate(long nowMs) {
    Flight oldest = flights.peekFirst();
    return oldest == null
        ? 0
        : (double) (deliveredCost - oldest.startCost()) / Math.max(1, nowMs - oldest.sentMs());
  }

  boolean isDraining() {
    return state == State.DRAINING;
  }

  void onSent(long height, long cost, long nowMs) {
    deliveredMs = flights.isEmpty() ? nowMs : deliveredMs;
    flights.add(new Flight(height, cost, nowMs, deliveredCost, deliveredMs));
    inFlightCost += cost;
  }

  /**
   * Reports that the batches up to {@code height} have left the stage, and returns the delay of the oldest.
   *
   * @param minCostPerMs the rate does not fall below this
   * @param isBacklogged whether the leader has more bundles than it may propose
   */
  long onDelivered(long height, double minCostPerMs, boolean isBacklogged, long nowMs) {
    Flight oldest = flights.peekFirst();
    if (oldest == null || oldest.height() > height) {
 return 0;
}
    Flight newest = oldest;
    while (!flights.isEmpty() && flights.getFirst().height() <= height) {
      newest = flights.removeFirst();
      inFlightCost -= newest.cost();
      deliveredCost += newest.cost();
    }
    long delayMs = nowMs - oldest.sentMs();
    
 recordDelay(delayMs, isBacklogged, nowMs);

    double sampleMs = Math.max((double) (nowMs - newest.startMs()), minSampleMs);
    double sample = (deliveredCost - newest.startCost()) / sampleMs;
    boolean isLate = Math.min((double) delayMs, sampleMs) > getHorizonMs();
    if (isLate) {
      double weight = (nowMs - deliveredMs) / (SMOOTHING_HORIZONS * horizonMs);
      costPerMs += Math.min(weight, MAX_SAMPLE_WEIGHT) * (sample - costPerMs);
    }
    costPerMs = Math.max(costPerMs, Math.max(sample, minCostPerMs));
    deliveredMs = nowMs;
    updateState(isLate, isBacklogged, nowMs);
 return delayMs;
}

  /**
   * If halving the window has not made batches timely, the cause may be a slow disk or network and
   * no queue. The window would then shrink for ever, so the leader measures the minimum delay.
   */
  private void updateState(boolean isLate, boolean isBacklogged, long nowMs) {
    if (!isLate || state == State.MEASURING) {
      state = State.OPEN;
      lateSinceMs = Long.MAX_VALUE;
      timelyCostPerMs = costPerMs;
      return;
    }
    lateSinceMs = Math.min(lateSinceMs, nowMs);
    if (isDraining()
        || (isBacklogged
            && nowMs - lateSinceMs > MAX_LATE_HORIZONS * horizonMs
            && costPerMs <= Math.max(timelyCostPerMs / 2, LoadMeter.MIN_COST_PER_MS))) {
      state = flights.isEmpty() ? State.MEASURING : State.DRAINING;
    }
  }

  private double getHorizonMs() {
    return Math.max(horizonMs, pacedHorizonMs.getAsDouble());
  }

  private void recordDelay(long delayMs, boolean isBacklogged, long nowMs) {
    measuredDelayMs = state == State.MEASURING ? delayMs : Math.min(measuredDelayMs, delayMs);
    if (isBacklogged) {
      periodEndMs = nowMs + minHorizonMs;
    } else if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + minHorizonMs;
      previousMinDelayMs = currentMinDelayMs;
      currentMinDelayMs = delayMs;
    }
    currentMinDelayMs = Math.min(currentMinDelayMs, delayMs);
    long minDelayMs = Math.min(previousMinDelayMs, currentMinDelayMs);
    boolean hasQueue = delayMs > NO_QUEUE_DELAY_FACTOR * Math.max(minDelayMs, measuredDelayMs);
    double factor = hasQueue ? MIN_DELAY_FACTOR : GROWTH_DELAY_FACTOR;
    double observedMs = Math.min(factor * minDelayMs, maxUnmeasuredHorizonMs);
    horizonMs =
        Math.clamp(
            Math.max(observedMs, factor * measuredDelayMs),
            minHorizonMs,
            MAX_HORIZON_FACTOR * minHorizonMs);
  }
}
