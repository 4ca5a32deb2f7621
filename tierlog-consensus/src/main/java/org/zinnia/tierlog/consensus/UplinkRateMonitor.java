package org.zinnia.tierlog.consensus;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tells a lane's leader that the throughput of its own link has collapsed. The first vote of any
 * other validator shows that a batch was delivered. An overload delays that vote too, but does not
 * lower the rate of deliveries.
 */
final class UplinkRateMonitor {
  /** The link is slow below the earlier rate divided by this. */
  private static final int SLOW_RATE_DIVISOR = 3;

  /** The time constant of the earlier rate, in base timeouts. */
  private static final int RATE_TIMEOUTS = 2;

  private final EngineConfig config;
  private final StepClock clock;

  /** The batches that only this leader has voted for, oldest first. */
  private final Deque<UndeliveredBatch> undelivered = new ArrayDeque<>();

  private long deliveredHeight;
  private long deliveredBytes;
  private long deliveredMs;
  private double bytesPerMs;
  private long lastPollMs;
  private boolean isUplinkSlow;

  /** Its time starts at the leader's own vote, so that slow disks do not count. */
  private record UndeliveredBatch(
      long height, int byteCount, long startMs, long startBytes, double startBytesPerMs) {}

  UplinkRateMonitor(EngineConfig config, StepClock clock) {
    this.config = config;
    this.clock = clock;
  }

  /** Reports a vote, which may be unverified, for an uncertified batch of {@code byteCount}. */
  void onVote(int member, long height, int byteCount) {
    if (height <= deliveredHeight) {
      return;
    }
    if (member == config.self()) {
      if (undelivered.isEmpty() || undelivered.getLast().height() < height) {
        undelivered.add(
            new UndeliveredBatch(
                height, byteCount, clock.getNowMs(), deliveredBytes, computeBytesPerMs()));
      }
      return;
    }
    undelivered.removeIf(batch -> batch.height() <= height);
    bytesPerMs = computeBytesPerMs() + byteCount / getTimeConstantMs();
    deliveredHeight = height;
    deliveredBytes += byteCount;
    deliveredMs = clock.getNowMs();
  }

  /** Discards the earlier rate, since something other than batches occupies the link. */
  void resetRate() {
    bytesPerMs = 0;
    undelivered.clear();
  }

  void poll() {
    long nowMs = clock.getNowMs();
    // While this process was not scheduled, it could neither send batches nor receive votes.
    if (nowMs - lastPollMs > config.getKeepaliveIntervalMs() * 5L / 4) {
      undelivered.clear();
    }
    lastPollMs = nowMs;
    UndeliveredBatch oldest = undelivered.peekFirst();
    if (oldest != null && clock.isDue(oldest.startMs() + config.getSilenceTimeoutMs())) {
      long maxSentBytes = deliveredBytes - oldest.startBytes() + oldest.byteCount();
      isUplinkSlow |=
          SLOW_RATE_DIVISOR * maxSentBytes < oldest.startBytesPerMs() * (nowMs - oldest.startMs());
    }
  }

  /** Returns whether the link has been slow for a silence timeout, at some time in this view. */
  boolean isUplinkSlow() {
    return isUplinkSlow;
  }

  private double computeBytesPerMs() {
    return bytesPerMs * StrictMath.exp((deliveredMs - clock.getNowMs()) / getTimeConstantMs());
  }

  private double getTimeConstantMs() {
    return (double) RATE_TIMEOUTS * config.baseTimeoutMs();
  }
}
