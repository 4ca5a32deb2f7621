package org.zinnia.tierlog.lab.network;

/** A token bucket that all connections of a replica share for one direction. Thread-safe. */
final class BandwidthLimiter {
  /** Covers a late timer, which would otherwise leave the link idle. */
  private static final long BURST_NS = 4_000_000;

  private static final long SAMPLE_INTERVAL_NS = 5_000_000_000L;
  private static final double THROTTLED_SHARE = 0.1;
  private static final double MIN_THROTTLED_BYTES_PER_S = 1000;

  private record Sample(long timeNs, long totalBytes) {}

  private final double configuredBytesPerS;
  private double bytesPerS;
  private boolean isThrottled;
  private long busyUntilNs;
  private long totalBytes;
  private Sample olderSample;
  private Sample newerSample;

  /** Creates a limiter, which never delays anything if {@code bytesPerS} is infinite. */
  BandwidthLimiter(double bytesPerS, long nowNs) {
    this.configuredBytesPerS = bytesPerS;
    this.bytesPerS = bytesPerS;
    this.busyUntilNs = nowNs - BURST_NS;
    this.olderSample = new Sample(nowNs, 0);
    this.newerSample = olderSample;
  }

  /** Returns how much one connection sends in its turn: a millisecond's worth, or one packet. */
  synchronized int getSliceBytes() {
    return (int) Math.max(PathModel.PACKET_BYTES, bytesPerS / 1000);
  }

  /** Queues {@code byteCount} bytes behind all earlier ones, and returns when they may pass. */
  synchronized long reserveBytes(int byteCount, long nowNs) {
    if (nowNs - newerSample.timeNs() > SAMPLE_INTERVAL_NS) {
      olderSample = newerSample;
      newerSample = new Sample(nowNs, totalBytes);
    }
    totalBytes += byteCount;
    busyUntilNs = Math.max(busyUntilNs, nowNs - BURST_NS) + (long) (byteCount * 1e9 / bytesPerS);
    return busyUntilNs;
  }

  /**
   * Caps the rate at a tenth of its mean over the last 5 to 10 s, or lifts that cap. It cancels all
   * reservations, which their holders must then make again.
   */
  synchronized void setThrottled(boolean shouldThrottle, long nowNs) {
    if (shouldThrottle && !isThrottled) {
      double meanBytesPerS =
          (totalBytes - olderSample.totalBytes()) * 1e9 / Math.max(1, nowNs - olderSample.timeNs());
      bytesPerS = Math.max(MIN_THROTTLED_BYTES_PER_S, THROTTLED_SHARE * meanBytesPerS);
    } else if (!shouldThrottle) {
      bytesPerS = configuredBytesPerS;
    }
    isThrottled = shouldThrottle;
    busyUntilNs = Math.min(busyUntilNs, nowNs);
  }
}
