package org.zinnia.tierlog.replica.sync;

/**
 * How fast a replica serves all lagging peers together. A third of the cluster may return at once,
 * and must get only what live traffic leaves over.
 */
final class ServingRate {
  private static final int PERIOD_MS = 1000;
  private static final int BUSY_DIVISOR = 4;

  private final long idleBytesPerSecond;
  private long logBytesPerSecond;
  private long periodStartMs;
  private long periodBytes;
  private boolean isBusy;

  ServingRate(long idleBytesPerSecond, long nowMs) {
    this.idleBytesPerSecond = idleBytesPerSecond;
    this.periodStartMs = nowMs;
  }

  /** The estimate falls slowly, so that a log which serving has slowed down frees no budget. */
  void onOrdered(long byteCount, long nowMs) {
    periodBytes += byteCount;
    if (nowMs - periodStartMs >= PERIOD_MS) {
      logBytesPerSecond =
          Math.max(periodBytes * 1000 / (nowMs - periodStartMs), logBytesPerSecond * 7 / 8);
      periodStartMs = nowMs;
      periodBytes = 0;
    }
  }

  long getLogBytesPerSecond() {
    return logBytesPerSecond;
  }

  void setBusy(boolean isBusy) {
    this.isBusy = isBusy;
  }

  /**
   * A replica receives the log and relays about as much. Two thirds can always supply the rest at
   * twice the log's rate, so that catching up takes as long as the outage.
   */
  long getBytesPerSecond() {
    long spare = Math.max(idleBytesPerSecond - 2 * logBytesPerSecond, logBytesPerSecond);
    return Math.ceilDiv(Math.min(spare, idleBytesPerSecond), isBusy ? BUSY_DIVISOR : 1);
  }
}
