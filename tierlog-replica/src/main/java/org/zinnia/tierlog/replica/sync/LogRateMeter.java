package org.zinnia.tierlog.replica.sync;

/** How many bytes the log orders in a second. */
final class LogRateMeter {
  private static final int PERIOD_MS = 1000;

  private long bytesPerSecond;
  private long periodStartMs;
  private long periodBytes;

  LogRateMeter(long nowMs) {
    this.periodStartMs = nowMs;
  }

  /** The estimate falls slowly, so that it outlasts a short stall. */
  void onOrdered(long byteCount, long nowMs) {
    periodBytes += byteCount;
    if (nowMs - periodStartMs >= PERIOD_MS) {
      bytesPerSecond =
          Math.max(periodBytes * 1000 / (nowMs - periodStartMs), bytesPerSecond * 7 / 8);
      periodStartMs = nowMs;
      periodBytes = 0;
    }
  }

  long getBytesPerSecond() {
    return bytesPerSecond;
  }
}
