package org.zinnia.tierlog.mempool.flow;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The rate at which batches are known to complete. A window of this rate times a target delay has
 * that delay when it is full, by Little's law, whether the bottleneck is CPU, disk or bandwidth.
 *
 * <p>While the sender has a queue or batches are late, the rate follows the measured one, but stays
 * above a multiple of the earlier load: a fault delays batches just as congestion does. Otherwise
 * it never falls, so a fault or an idle period leaves the rate that the backlog will need. See
 * journal/flow-control.md.
 */
final class DeliveryRate {
  /** The time constant of the averages, in target delays. It outlasts a change of leader. */
  private static final int SMOOTHING_TARGET_DELAYS = 2;

  /** A sample of less than this share of the target delay would measure a burst, not a rate. */
  private static final double MIN_SAMPLE_SHARE = 0.25;

  /**
   * One sample counts for at most this share of the target delay, so a short stall costs little.
   */
  private static final double MAX_STEP_SHARE = 0.4;

  /**
   * The load before a fault is remembered for this many time constants, unless batches are very
   * late.
   */
  private static final int LOAD_MEMORY_FACTOR = 32;

  private static final double MIN_COST_PER_MS = 250;

  private final double headroom;

  /** The batches in flight that have bundles, by height. */
  private final NavigableMap<Long, Flight> flights = new TreeMap<>();

  private Progress progress;

  /** The mean rate while there was no queue. */
  private double loadPerMs;

  private double costPerMs;

  /** The same estimate without the initial assumption. */
  private double measuredPerMs = MIN_COST_PER_MS;

  private double punctualShare = 1;

  /** Whether no batch has completed since none was in flight. */
  private boolean isFilling;

  /** The time of an acknowledgement, and the total that had been acknowledged by then. */
  private record Progress(long timeMs, long cost) {}

  /**
   * A batch in flight.
   *
   * @param spanMs the time over which it and the batches in flight before it were sent
   * @param isOwn whether this replica sent it. A receiver that lags sees bursts, and not the rate.
   * @param isFilling whether it filled an empty pipeline. Its sample then counts only what was
   *     sent.
   */
  private record Flight(Progress start, long spanMs, boolean isOwn, boolean isFilling) {}

  /** Creates a rate that assumes {@code headroom} times what a sender without a queue achieves. */
  DeliveryRate(double initialCostPerMs, double headroom, long nowMs) {
    this.headroom = headroom;
    this.progress = new Progress(nowMs, 0);
    setCostPerMs(initialCostPerMs);
  }

  double getCostPerMs() {
    return costPerMs;
  }

  double getMeasuredPerMs() {
    return measuredPerMs;
  }

  /** Returns the share of the recent batches that completed within the target delay. */
  double getPunctualShare() {
    return punctualShare;
  }

  boolean hasFlights() {
    return !flights.isEmpty();
  }

  void setCostPerMs(double rate) {
    costPerMs = Math.max(rate, MIN_COST_PER_MS);
  }

  void setMeasuredPerMs(double rate) {
    measuredPerMs = Math.max(rate, MIN_COST_PER_MS);
  }

  /** Continues as if {@code load} had been measured without a queue. */
  void restoreLoad(double load) {
    loadPerMs = load;
    setCostPerMs(Math.max(costPerMs, headroom * load));
    setMeasuredPerMs(Math.max(measuredPerMs, headroom * load));
  }

  /** Reports a new batch, which replaces those of another branch from its height on. */
  void onSent(long height, boolean hasBundles, boolean isOwn) {
    flights.tailMap(height, true).clear();
    if (hasBundles) {
      isFilling |= flights.isEmpty();
      Progress oldest = flights.isEmpty() ? progress : flights.firstEntry().getValue().start();
      flights.put(
          height, new Flight(progress, progress.timeMs() - oldest.timeMs(), isOwn, isFilling));
    }
  }

  /**
   * Reports that batches of {@code cost}, which may be 0, have completed up to {@code height}.
   *
   * @param isSaturated whether the sender has more to send, so that the sample is the capacity
   */
  void onAcknowledged(long height, long cost, int targetDelayMs, boolean isSaturated, long nowMs) {
    double gapShare = (double) (nowMs - progress.timeMs()) / targetDelayMs;
    progress = new Progress(nowMs, progress.cost() + cost);
    if (gapShare > SMOOTHING_TARGET_DELAYS) {
      // An outage says nothing about the capacity.
      flights.clear();
    }
    if (flights.isEmpty()) {
      return;
    }

    Flight flight =
        Objects.requireNonNullElse(flights.floorEntry(height), flights.firstEntry()).getValue();
    isFilling &= height < flights.firstKey();
    flights.headMap(height, true).clear();
    Progress start = flight.start();
    double delayMs = (double) (nowMs - start.timeMs());
    double sampleMs =
        Math.max(Math.max(delayMs, (double) flight.spanMs()), MIN_SAMPLE_SHARE * targetDelayMs);
    double sample = (progress.cost() - start.cost()) / sampleMs;
    double step = Math.min(gapShare, MAX_STEP_SHARE) / SMOOTHING_TARGET_DELAYS;
    punctualShare += step * ((delayMs > targetDelayMs ? 0 : 1) - punctualShare);
    boolean isLate = delayMs > targetDelayMs;
    // Neither a stall nor a pipeline that fills in time measures the capacity.
    boolean isCapacitySample = sample > 0 && (isLate || !flight.isFilling());
    if (!isSaturated && !isLate) {
      loadPerMs += step * (sample - loadPerMs);
    } else if (isCapacitySample) {
      costPerMs += step * (sample - costPerMs);
      measuredPerMs += step * (sample - measuredPerMs);
      loadPerMs -= loadPerMs * step / (delayMs > headroom * targetDelayMs ? 1 : LOAD_MEMORY_FACTOR);
    }
    double minPerMs = Math.max(headroom * loadPerMs, flight.isOwn() ? sample : 0);
    setCostPerMs(Math.max(costPerMs, minPerMs));
    setMeasuredPerMs(Math.max(measuredPerMs, minPerMs));
  }
}
