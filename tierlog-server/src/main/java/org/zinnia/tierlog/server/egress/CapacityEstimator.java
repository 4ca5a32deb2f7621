package org.zinnia.tierlog.server.egress;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates the upload's capacity from queue delay, wherever the bottleneck is. The estimate rises
 * while it limits the sender, and falls when most peers report a delay. Each change waits for
 * probes that show the effect of the last one. Not thread-safe.
 */
final class CapacityEstimator {
  private static final long TARGET_DELAY_NS = 12_000_000;
  private static final double MIN_BYTES_PER_S = 125_000;
  private static final double INITIAL_BYTES_PER_S = 2_000_000;
  private static final double MAX_BYTES_PER_S = 1e10;
  private static final long INTERVAL_NS = 100_000_000;

  /** An estimate of which less is used in an interval does not limit the sender. */
  private static final double MIN_LIMITING_UTILIZATION = 0.95;

  /** After a decrease, each increase is this much larger than the one before. */
  private static final double INCREASE_GROWTH = 1.2;

  private static final double MIN_INCREASE = 0.01;
  private static final double MAX_INCREASE = 0.25;
  private static final double MAX_DECREASE = 0.5;

  /** A delay is assumed to have built up in this time, which gives the error of the estimate. */
  private static final double BUILD_UP_NS = 800e6;

  private static final long SAMPLE_LIFETIME_NS = 1_000_000_000;

  /** Above any round trip on Earth. */
  private static final long FEEDBACK_TIMEOUT_NS = 400_000_000;

  /** A replica that has sent no probe for this long has no peer traffic to protect. */
  private static final long PROBE_ABSENCE_NS = 10_000_000_000L;

  private record Sample(long sentNs, long receivedNs, long delayNs) {}

  // The latest sample of each peer. A fair queue delays only large transfers, so they count apart.
  private final Map<Integer, Sample> smallSamples = new HashMap<>();
  private final Map<Integer, Sample> largeSamples = new HashMap<>();

  private double bytesPerS = INITIAL_BYTES_PER_S;
  private double increase = MAX_INCREASE;
  private double intervalBytes;
  private long intervalStartNs;
  private boolean hasFoundQueue;
  private long changedNs;
  private long decreasedNs;
  private long probeSentNs;
  private boolean isAwaitingSample;
  private long awaitingSinceNs;

  CapacityEstimator(long nowNs) {
    this.intervalStartNs = nowNs;
    this.changedNs = nowNs;
    this.decreasedNs = nowNs;
    this.probeSentNs = nowNs - PROBE_ABSENCE_NS;
  }

  double getBytesPerS() {
    return bytesPerS;
  }

  /** Returns whether all answers are overdue, as when the link has suddenly become much slower. */
  boolean isFeedbackOverdue(long nowNs) {
    return isAwaitingSample
        && nowNs - awaitingSinceNs > FEEDBACK_TIMEOUT_NS
        && nowNs - probeSentNs < PROBE_ABSENCE_NS;
  }

  void onProbeSent(long nowNs) {
    awaitingSinceNs = isAwaitingSample ? awaitingSinceNs : nowNs;
    isAwaitingSample = true;
    probeSentNs = nowNs;
  }

  /** Reports bytes that have left the modelled queue. */
  void onTransmitted(double byteCount, long nowNs) {
    intervalBytes += byteCount;
    if (nowNs - intervalStartNs >= INTERVAL_NS) {
      if (intervalBytes >= MIN_LIMITING_UTILIZATION * bytesPerS * (nowNs - intervalStartNs) / 1e9) {
        increaseIfSafe(nowNs);
      }
      intervalStartNs = nowNs;
      intervalBytes = 0;
    }
  }

  private void increaseIfSafe(long nowNs) {
    removeExpiredSamples(nowNs);
    boolean isSafe =
        (smallSamples.isEmpty() && largeSamples.isEmpty())
            ? nowNs - probeSentNs >= PROBE_ABSENCE_NS
            : showsNoQueue(smallSamples) && showsNoQueue(largeSamples);
    if (isSafe) {
      changedNs = nowNs;
      double factor = canDouble() ? 2 : 1 + increase;
      bytesPerS = Math.min(bytesPerS * factor, MAX_BYTES_PER_S);
      increase = Math.min(increase * INCREASE_GROWTH, MAX_INCREASE);
    }
  }

  /**
   * Takes the part of a probe's queue delay that the estimate does not explain. The median decides,
   * so a minority of slow or lying peers has no effect.
   *
   * @return the length in nanoseconds of a newly found queue, or 0
   */
  long onDelaySample(int peer, boolean isLarge, long sentNs, long delayNs, long nowNs) {
    Map<Integer, Sample> samples = isLarge ? largeSamples : smallSamples;
    isAwaitingSample = false;
    samples.put(peer, new Sample(sentNs, nowNs, delayNs));
    removeExpiredSamples(nowNs);

    long[] delaysNs =
        samples.values().stream()
            .mapToLong(sample -> sample.sentNs() - decreasedNs > 0 ? sample.delayNs() : 0)
            .sorted()
            .toArray();
    long medianNs = delaysNs[(delaysNs.length - 1) / 2];
    if (medianNs <= TARGET_DELAY_NS) {
      return 0;
    }
    double decrease = Math.min(medianNs / (BUILD_UP_NS + medianNs), MAX_DECREASE);
    bytesPerS = Math.max(bytesPerS * (1 - decrease), MIN_BYTES_PER_S);
    increase = Math.max(MIN_INCREASE, decrease / 8);
    changedNs = nowNs;
    decreasedNs = nowNs;
    hasFoundQueue = true;
    return medianNs;
  }

  /** Holds until the first queue, if there are no batches or they arrive far ahead of the model. */
  private boolean canDouble() {
    long earlyCount =
        largeSamples.values().stream().filter(sample -> sample.delayNs() < -INTERVAL_NS).count();
    return !hasFoundQueue && 2 * earlyCount >= largeSamples.size();
  }

  private boolean showsNoQueue(Map<Integer, Sample> samples) {
    long punctualCount =
        samples.values().stream()
            .filter(
                sample -> sample.sentNs() - changedNs > 0 && sample.delayNs() <= TARGET_DELAY_NS)
            .count();
    return 2 * punctualCount >= samples.size();
  }

  private void removeExpiredSamples(long nowNs) {
    for (Map<Integer, Sample> samples : List.of(smallSamples, largeSamples)) {
      samples.values().removeIf(sample -> nowNs - sample.receivedNs() > SAMPLE_LIFETIME_NS);
    }
  }
}
