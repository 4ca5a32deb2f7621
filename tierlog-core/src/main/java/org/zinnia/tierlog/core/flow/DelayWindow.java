package org.zinnia.tierlog.core.flow;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A limit on the batches in flight: what has been seen to be acknowledged within a target delay. By
 * Little's law a full window has that delay, whether the bottleneck is CPU, disk or bandwidth.
 *
 * <p>The window rises to each higher sample at once. It falls slowly, and only while batches are
 * late or the sender has a queue, so a fault or an idle period leaves the rate that the backlog
 * will need. See journal/flow-control.md.
 */
final class DelayWindow {

  /** The time constant of the decrease, in target delays. It outlasts a change of leader. */
  private static final int DECAY_TARGET_DELAYS = 3;

  /** A sample of less than this share of the target delay would measure a burst, not a rate. */
  private static final double MIN_SAMPLE_SHARE = 0.25;

  /**
   * One sample counts for at most this share of the target delay, so a short stall costs little.
   */
  private static final double MAX_STEP_SHARE = 0.4;

  private final int minCost;
  private final int maxCost;

  /** The batches in flight that have bundles, by height. */
  private final NavigableMap<Long, Progress> arrivals = new TreeMap<>();

  private Progress progress;
  private double cost;

  /** The time of an acknowledgement, and the total that had been acknowledged by then. */
  private record Progress(long timeMs, long acknowledgedCost) {}

  DelayWindow(int minCost, int maxCost, long nowMs) {
    this.minCost = minCost;

    this.maxCost = maxCost;
    this.progress = new Progress(nowMs, 0);
    this.cost = minCost;
  }

  long getCost() {
    return (long) cost;
  }

  void setCost(double newCost) {
    cost = Math.clamp(newCost, minCost, maxCost);
  }

  /** Reports a new batch, which replaces those of another branch from its height on. */
  void onSent(long height, boolean hasBundles) {
    arrivals.tailMap(height, true).clear();
    if (hasBundles) {
      arrivals.put(height, progress);
    }
  }

  /**
   * Reports that batches of {@code acknowledgedCost}, which may be 0, have completed up to {@code
   * height}.
   *
   * @param isSaturated whether the sender has more to send, so that the sample measures the
   *     capacity
   */
  void onAcknowledged(
      long height, long acknowledgedCost, int targetDelayMs, boolean isSaturated, long nowMs) {
    long gapMs = nowMs - progress.timeMs();
    if (gapMs > (long) DECAY_TARGET_DELAYS * targetDelayMs) {
      // An outage says nothing about the capacity.
      arrivals.clear();
    }
    progress = new Progress(nowMs, progress.acknowledgedCost() + acknowledgedCost);
    if (arrivals.isEmpty()) {
      return;
    }

    Progress start =
        Objects.requireNonNullElse(arrivals.floorEntry(height), arrivals.firstEntry()).getValue();
    arrivals.headMap(height, true).clear();
    double delayShare = (double) (nowMs - start.timeMs()) / targetDelayMs;
    double sample =
        (progress.acknowledgedCost() - start.acknowledgedCost())
            / Math.max(delayShare, MIN_SAMPLE_SHARE);
    if (sample > cost) {
      setCost(sample);
    } else if (delayShare > 1 || isSaturated) {
      double gapShare = Math.min((double) gapMs / targetDelayMs, MAX_STEP_SHARE);
      setCost(cost + (sample - cost) * gapShare / DECAY_TARGET_DELAYS);
    }
  }
}
