package org.zinnia.tierlog.core.lane;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * A lane's congestion control. The window is what the lane orders in a target delay, and the leader
 * paces its batches so that the unordered backlog approaches it. By Little's law a lane that is
 * held back then has that delay, whatever the cluster's capacity is, and the excess waits in the
 * leader's fair queue instead of in front of every member.
 *
 * <p>Every replica computes the window from the committed log, so all can tell a congested lane
 * from a faulty one. The alternatives are in journal/overload.md.
 */
public final class LaneWindow {
  private static final double MIN_WEIGHT = 256 << 10;

  /** The first windows assume this rate of all lanes together, and less of slow machines. */
  private static final double INITIAL_WEIGHT_PER_MS = 24_000;

  private static final int FULL_SPEED_INTERVAL_MS = 50;

  /** The first target is at most this many timeouts of tier 2, whose leader is suspected at two. */
  private static final double TARGET_TIMEOUTS = 1.5;

  /**
   * Until it is first reduced, a full window grows by at least this factor in each flight that is
   * on time. A delay near the target may be the network's.
   */
  private static final double MIN_GROWTH = 1.25;

  /** The time constant of the rate's moving average, in target delays. */
  private static final double RATE_SMOOTHING = 0.3;

  /** Late batches reduce the window to what is ordered in this share of the target delay. */
  private static final double DRAIN_FACTOR = 0.9;

  /** Below this share of the target delay there is no queue, and the initial window returns. */
  private static final double UNLOADED_FACTOR = 0.6;

  /** A raised target is this multiple of the delay, which lets the window grow. */
  private static final double RAISED_TARGET_FACTOR = 1.5;

  private static final double DRAINED_FACTOR = 0.75;
  private static final int MAX_TARGET_FACTOR = 3;

  /** A batch holds what the lane orders in this many intervals, or the minimum limit. */
  private static final int MAX_BATCH_INTERVALS = 3;

  private static final int MIN_BATCH_LIMIT = 256 << 10;

  private static final int MIN_TOTAL_BATCH_LIMIT = 1 << 20;

  /** An overload lasts for this many target delays after the last sign of it. */
  private static final int OVERLOAD_TARGETS = 3;

  private final Parameters parameters;
  private final List<LaneWindow> allWindows;
  private final double baseTargetMs;
  private final double initialWeight;
  private final int minBatchLimit;

  /** The unordered batches that have bundles, by height. */
  private final NavigableMap<Long, Flight> flights = new TreeMap<>();

  private double weight;

  /** The window when a batch was last on time. */
  private double timelyWeight;

  private double targetDelayMs;
  private double orderedWeightPerMs;
  private long congestedUntilMs = Long.MIN_VALUE;
  private long overloadedUntilMs = Long.MIN_VALUE;
  private long lastBlockMs;

  /** How long the last ordered batch waited, and when it was ordered. */
  private long delayMs;

  private long orderedMs;

  /** The end of the first stall since a batch was last on time. Older batches are not judged. */
  private long stallEndMs = Long.MIN_VALUE;

  private @Nullable Plateau plateau;

  /** When a batch arrived, and the unordered weight up to and including it at that time. */
  private record Flight(long heldMs, long backlogWeight) {}

  /** A run of late batches with about one delay, and the mean lane's highest rate in it. */
  private record Plateau(long startMs, long delayMs, double meanWeightPerMs) {}

  private LaneWindow(Parameters parameters, int laneCount, List<LaneWindow> allWindows) {
    this.parameters = parameters;
    this.allWindows = allWindows;
    this.initialWeight =
        INITIAL_WEIGHT_PER_MS
            * parameters.resendTimeoutMs()
            / laneCount
            * FULL_SPEED_INTERVAL_MS
            / Math.max(parameters.laneIntervalMs(), FULL_SPEED_INTERVAL_MS);
    // With few lanes, each has to carry more from its first batch on.
    this.minBatchLimit = Math.max(MIN_BATCH_LIMIT, MIN_TOTAL_BATCH_LIMIT / laneCount);
    this.weight = initialWeight;
    this.timelyWeight = initialWeight;
    this.baseTargetMs =
        Math.min(parameters.resendTimeoutMs(), TARGET_TIMEOUTS * parameters.blockTimeoutMs());
    this.targetDelayMs = baseTargetMs;
  }

  /** Returns the windows of one epoch's lanes, which share the cluster's capacity. */
  public static List<LaneWindow> createAll(Parameters parameters, int laneCount) {
    List<LaneWindow> windows = new ArrayList<>();
    while (windows.size() < laneCount) {
      windows.add(new LaneWindow(parameters, laneCount, windows));
    }
    return List.copyOf(windows);
  }

  /** Continues with an equal share of the previous epoch's windows and rates. */
  public void inheritShare(List<LaneWindow> previousWindows, long nowMs) {
    double totalWeight = 0;
    for (LaneWindow previous : previousWindows) {
      totalWeight += previous.weight;
      orderedWeightPerMs += previous.getRecentWeightPerMs(nowMs) / allWindows.size();
      delayMs += previous.getDelayMs(nowMs) / previousWindows.size();
    }
    weight =
        Math.max(
            initialWeight, Math.min(totalWeight / allWindows.size(), parameters.laneWindowBytes()));
    timelyWeight = weight;
    orderedMs = nowMs;
  }

  /**
   * Returns the ordered rate, or 0 if the lane has ordered nothing for longer than a leader change
   * takes.
   */
  double getRecentWeightPerMs(long nowMs) {
    return nowMs - orderedMs > 2L * parameters.laneTimeoutMs() ? 0 : orderedWeightPerMs;
  }

  long getWeight() {
    return (long) weight;
  }

  /**
   * Returns the rate at which the leader may propose: one window in each delay while {@code
   * backlogWeight} equals the window, twice that with no backlog, and none at twice the window. A
   * delay below half the target counts as that half, which keeps batches small.
   */
  double getPacingWeightPerMs(long backlogWeight) {
    double pacingDelayMs = Math.clamp((double) delayMs, targetDelayMs / 2, targetDelayMs);
    return backlogWeight >= parameters.laneWindowBytes()
        ? 0
        : Math.max(0, 2 * weight - backlogWeight) / pacingDelayMs;
  }

  /** Returns how large a batch may be without delaying what follows it on each connection. */
  double getMaxBatchWeight() {
    return Math.max(
        minBatchLimit, MAX_BATCH_INTERVALS * parameters.laneIntervalMs() * orderedWeightPerMs);
  }

  /** Reports a batch with bundles, which is {@code backlogWeight} above the ordered tip. */
  void onHeld(long height, long backlogWeight, long nowMs) {
    flights.putIfAbsent(height, new Flight(nowMs, backlogWeight));
    updateCongestion(backlogWeight, nowMs);
  }

  /**
   * Returns whether the lane has recently been near its window, so that bundles may be waiting in
   * the leader's queue.
   */
  boolean isCongested(long nowMs) {
    return nowMs < congestedUntilMs;
  }

  /** Returns how long the last ordered batch waited, or 0 if nothing has been ordered recently. */
  long getDelayMs(long nowMs) {
    return nowMs - orderedMs > Math.max(delayMs, parameters.resendTimeoutMs()) ? 0 : delayMs;
  }

  /**
   * Returns whether the lane is overloaded and its queue has not drained, as it does after an
   * outage.
   */
  boolean isLate(long nowMs) {
    return isOverloaded(nowMs) && delayMs > DRAINED_FACTOR * targetDelayMs;
  }

  /** Returns whether late batches have recently reduced the window. */
  boolean isOverloaded(long nowMs) {
    return nowMs < overloadedUntilMs;
  }

  /**
   * Reports a leader change in either tier. One is no overload, and its backlog needs the window.
   */
  void onStallEnded(long nowMs) {
    if (stallEndMs == Long.MIN_VALUE) {
      stallEndMs = nowMs;
    }
  }

  /** Reports a committed block, which has ordered the lane up to {@code height}. */
  void onBlock(long height, long nowMs) {
    if (nowMs - lastBlockMs > parameters.blockTimeoutMs()) {
      onStallEnded(nowMs);
    }
    lastBlockMs = nowMs;
    Map.Entry<Long, Flight> newest = flights.floorEntry(height);
    if (newest == null) {
      return;
    }
    Flight flight = newest.getValue();
    long elapsedMs = nowMs - orderedMs;
    flights.headMap(height, true).clear();
    // A replica that had to pull the batch has seen only the end of its delay.
    delayMs = Math.max(parameters.blockIntervalMs(), nowMs - flight.heldMs());
    orderedMs = nowMs;
    if (delayMs <= targetDelayMs) {
      updateRate(flight, elapsedMs);
      onTimelyBatch(elapsedMs);
    } else if (flight.heldMs() >= stallEndMs) {
      updateRate(flight, elapsedMs);
      onLateBatch(flight);
    }
  }

  private void updateRate(Flight flight, long elapsedMs) {
    double sample = (double) flight.backlogWeight() / delayMs;
    orderedWeightPerMs +=
        (sample - orderedWeightPerMs) * Math.min(1, elapsedMs / (RATE_SMOOTHING * targetDelayMs));
  }

  private void onTimelyBatch(long elapsedMs) {
    plateau = null;
    if (stallEndMs != Long.MIN_VALUE) {
      // The late batches were probably a fault's. If they were not, the window halves each time.
      weight = Math.max(weight, timelyWeight / 2);
      overloadedUntilMs = Long.MIN_VALUE;
      stallEndMs = Long.MIN_VALUE;
    }
    targetDelayMs = Math.clamp(RAISED_TARGET_FACTOR * delayMs, baseTargetMs, targetDelayMs);
    double growth = overloadedUntilMs == Long.MIN_VALUE ? MIN_GROWTH : 1;
    weight = Math.max(weight, computeWeight(Math.max(targetDelayMs, growth * delayMs)));
    if (delayMs < UNLOADED_FACTOR * targetDelayMs && !isOverloaded(orderedMs)) {
      double factor = Math.pow(targetDelayMs / delayMs, (double) elapsedMs / delayMs);
      weight = Math.max(weight, Math.min(weight * factor, initialWeight));
    }
    timelyWeight = weight;
  }

  /**
   * The first target covers the slowest quorum of the declared network. Slow disks or lost packets
   * can exceed it without any queue. That shows as a delay that stays the same while the reduced
   * windows cost a quarter of the throughput, and the target then rises above it.
   */
  private void onLateBatch(Flight flight) {
    if (plateau != null && flight.backlogWeight() > MIN_WEIGHT) {
      reduceWindow(orderedMs);
    }
    double meanWeightPerMs = computeMeanWeightPerMs();
    if (plateau == null || Math.abs(delayMs - plateau.delayMs()) > plateau.delayMs() / 7) {
      plateau = new Plateau(orderedMs, delayMs, meanWeightPerMs);
    } else if (meanWeightPerMs > plateau.meanWeightPerMs()) {
      plateau = new Plateau(plateau.startMs(), plateau.delayMs(), meanWeightPerMs);
    } else if (flight.heldMs() > plateau.startMs() + targetDelayMs / 2
        && meanWeightPerMs < 0.75 * plateau.meanWeightPerMs()) {
      targetDelayMs =
          Math.min(
              RAISED_TARGET_FACTOR * delayMs, MAX_TARGET_FACTOR * parameters.resendTimeoutMs());
      // The reductions were a mistake.
      weight =
          Math.clamp(
              targetDelayMs * plateau.meanWeightPerMs(),
              weight,
              Math.max(weight, parameters.laneWindowBytes()));
      plateau = null;
      overloadedUntilMs = Long.MIN_VALUE;
    }
  }

  private void reduceWindow(long nowMs) {
    overloadedUntilMs = nowMs + (long) (OVERLOAD_TARGETS * targetDelayMs);
    weight = Math.min(weight, Math.max(MIN_WEIGHT, computeWeight(DRAIN_FACTOR * targetDelayMs)));
    if (!flights.isEmpty()) {
      updateCongestion(flights.lastEntry().getValue().backlogWeight(), nowMs);
    }
  }

  /** No lane is held below the mean of all lanes, so lanes with one bottleneck converge. */
  private double computeWeight(double flightMs) {
    return Math.min(
        flightMs * Math.max(orderedWeightPerMs, computeMeanWeightPerMs()),
        parameters.laneWindowBytes());
  }

  private double computeMeanWeightPerMs() {
    double totalWeightPerMs = 0;
    for (LaneWindow window : allWindows) {
      totalWeightPerMs += window.getDelayMs(orderedMs) > 0 ? window.orderedWeightPerMs : 0;
    }
    return totalWeightPerMs / allWindows.size();
  }

  private void updateCongestion(long backlogWeight, long nowMs) {
    if (backlogWeight >= weight * 3 / 4) {
      congestedUntilMs = nowMs + (long) (1.5 * targetDelayMs);
    }
  }
}
