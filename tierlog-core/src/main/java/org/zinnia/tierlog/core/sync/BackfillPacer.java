package org.zinnia.tierlog.core.sync;

import java.util.OptionalInt;
import java.util.function.Supplier;
import org.zinnia.tierlog.core.flow.TokenBucket;

/**
 * The rate of backfill, which follows the machine's spare CPU time. Without a measurement of that,
 * the rate stays at its minimum.
 */
final class BackfillPacer {
  private static final int PERIOD_MS = 500;
  private static final int IDLE_CPU_PERCENT = 65;
  private static final int BUSY_CPU_PERCENT = 80;

  private static final int MAX_SPEEDUP = 16;

  private final long minBytesPerSecond;
  private final Supplier<OptionalInt> cpuMeter;
  private final TokenBucket budget = TokenBucket.createPerSecond();
  private long bytesPerSecond;
  private long nextUpdateMs = Long.MIN_VALUE;

  BackfillPacer(long minBytesPerSecond, Supplier<OptionalInt> cpuMeter) {
    this.minBytesPerSecond = minBytesPerSecond;
    this.cpuMeter = cpuMeter;
    this.bytesPerSecond = minBytesPerSecond;
  }

  void chargeBytes(long byteCount, long nowMs) {
    if (nowMs >= nextUpdateMs) {
      nextUpdateMs = nowMs + PERIOD_MS;
      cpuMeter.get().ifPresent(this::updateRate);
    }
    budget.chargeCost(byteCount, bytesPerSecond, nowMs);
  }

  /** Returns the time from which the next request may be sent. */
  long getAvailableAtMs() {
    return budget.getAvailableAtMs();
  }

  private void updateRate(int cpuPercent) {
    if (cpuPercent >= BUSY_CPU_PERCENT) {
      bytesPerSecond = Math.max(bytesPerSecond / 2, minBytesPerSecond);
    } else if (cpuPercent < IDLE_CPU_PERCENT) {
      bytesPerSecond = Math.min(bytesPerSecond * 5 / 4, minBytesPerSecond * MAX_SPEEDUP);
    }
  }
}
