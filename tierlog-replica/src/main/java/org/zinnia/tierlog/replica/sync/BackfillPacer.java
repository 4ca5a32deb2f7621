package org.zinnia.tierlog.replica.sync;

import java.util.function.IntSupplier;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.TokenBucket;

/**
 * The rate of backfill. It yields to live traffic, and exceeds its base rate only while the machine
 * is known to have spare CPU time.
 */
final class BackfillPacer {
  private static final int PERIOD_MS = 500;
  private static final int IDLE_QUEUE_DELAY_US = StepClock.BUSY_QUEUE_DELAY_US / 4;
  private static final int BUSY_QUEUE_DELAY_US = StepClock.BUSY_QUEUE_DELAY_US * 3 / 4;
  private static final int MAX_SPEEDUP = 16;

  /** Backfill must end even in a cluster that is always overloaded. */
  private static final int MAX_SLOWDOWN = 8;

  private final long baseBytesPerSecond;
  private final IntSupplier queueDelayUs;
  private final TokenBucket budget = TokenBucket.createPerSecond();
  private long bytesPerSecond;
  private long nextUpdateMs = Long.MIN_VALUE;

  BackfillPacer(long baseBytesPerSecond, IntSupplier queueDelayUs) {
    this.baseBytesPerSecond = baseBytesPerSecond;
    this.queueDelayUs = queueDelayUs;
    this.bytesPerSecond = baseBytesPerSecond;
  }

  /** Makes room for live traffic, which a replica both receives and relays. */
  void onCongestion(long logBytesPerSecond) {
    bytesPerSecond =
        Math.max(
            Math.ceilDiv(baseBytesPerSecond, MAX_SLOWDOWN),
            baseBytesPerSecond - 2 * logBytesPerSecond);
  }

  void chargeBytes(long byteCount, long nowMs) {
    budget.chargeCost(byteCount, bytesPerSecond, nowMs);
  }

  /** Returns the time from which the next request may be sent. */
  long getAvailableAtMs() {
    return budget.getAvailableAtMs();
  }

  /** Changes the rate if a period has passed. */
  void updateRate(long nowMs) {
    if (nowMs < nextUpdateMs) {
      return;
    }
    nextUpdateMs = nowMs + PERIOD_MS;
    int delayUs = queueDelayUs.getAsInt();
    long limit = bytesPerSecond;
    if (delayUs < IDLE_QUEUE_DELAY_US) {
      limit = baseBytesPerSecond * MAX_SPEEDUP;
    } else if (delayUs >= BUSY_QUEUE_DELAY_US) {
      limit = bytesPerSecond / 2;
    }
    // Other programs add to the queue delay, so it never pushes the rate below its base.
    bytesPerSecond =
        Math.min(Math.ceilDiv(bytesPerSecond * 5, 4), Math.max(limit, baseBytesPerSecond));
  }
}
