package org.zinnia.tierlog.core.flow;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The rate at which batches are known to complete. A window of this rate times a target delay has
 * that delay when it is full, by Little's law, whether the bottleneck is CPU, disk or bandwidth.
 *
 * <p>The rate rises to each higher sample at once. It falls slowly, and only while batches are late
 * or the sender has a queue, so a fault or an idle period leaves the rate that the backlog will
 * need. See journal/flow-control.md.
 */
final class DeliveryRate {
  /** The time constant of the decrease, in target delays. It outlasts a change of leader. */
  private static final int DECAY_TARGET_DELAYS = 3;

  /** A sample of less than this share of the target delay would measure a burst, not a rate. */
  private static final double MIN_SAMPLE_SHARE = 0.25;

  /**
   * One sample counts for at most this share of the target delay, so a short stall costs little.
   */
  private static final double MAX_STEP_SHARE = 0.4;

  private static final double MIN_COST_PER_MS = 250;

  private final double headroom;

  /** For each batch in flight that has bundles, by height: the progress when it was sent. */
  private final NavigableMap<Long, Progress> flights = new TreeMap<>();

  private Progress progress;
  private double costPerMs;

  /** The time of an acknowledgement, and the total that had been acknowledged by then. */
  private record Progress(long timeMs, long cost) {}

  /** Creates a rate that assumes {@code headroom} times what a sender without a queue achieves. */
  DeliveryRate(double initialCostPerMs, double headroom, long nowMs) {
    this.headroom = headroom;
    this.progress = new Progress(nowMs, 0);
    setCostPerMs(initialCostPerMs);
  }

  double getCostPerMs() {
    return costPerMs;
  }

  void setCostPerMs(double rate) {
    costPerMs = Math.max(rate, MIN_COST_PER_MS);
  }

  /** Reports a new batch, which replaces those of another branch from its height on. */
  void onSent(long height, boolean hasBundles) {
    flights.tailMap(height, true).clear();
    if (hasBundles) {
      flights.put(height, progress);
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
    if (gapShare > DECAY_TARGET_DELAYS) {
      // An outage says nothing about the capacity.
      flights.clear();
    }
    if (flights.isEmpty()) {
      return;
    }

    Progress start =
        Objects.requireNonNullElse(flights.floorEntry(height), flights.firstEntry()).getValue();
    flights.headMap(height, true).clear();
    double delayMs = (double) (nowMs - start.timeMs());
    double sample =
        (progress.cost() - start.cost()) / Math.max(delayMs, MIN_SAMPLE_SHARE * targetDelayMs);
    if (isSaturated || delayMs > targetDelayMs) {
      double step = Math.min(gapShare, MAX_STEP_SHARE) / DECAY_TARGET_DELAYS;
      setCostPerMs(Math.max(sample, costPerMs + step * (sample - costPerMs)));
    } else {
      setCostPerMs(Math.max(costPerMs, headroom * sample));
    }
  }
}
