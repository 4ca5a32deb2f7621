package org.zinnia.tierlog.lab.cluster;

/**
 * The monotonic time of a lab replica. Where many JVMs start on few cores, the last listens long
 * after the timeouts of the first have expired, and their retries would starve it. In such a start
 * this clock is suspended until all listen. It then runs at a sixteenth of real time, and doubles
 * its speed with each of the first commits. See journal/packed-machine.md.
 */
public final class StartupClock {
  /** The system property that makes a replica's clock start slowly. */
  public static final String SLOW_START_PROPERTY = "tierlog.lab.slowStart";

  /** A slow clock runs at full speed after this many commits. */
  static final int SLOW_COMMIT_COUNT = 4;

  private boolean isSuspended;
  private volatile int slowdown;
  private long lastReadMs;

  // The real time and this clock's time at the last change of speed.
  private long realOriginMs;
  private long originMs;

  public StartupClock(boolean startsSlowly) {
    this.isSuspended = startsSlowly;
    this.slowdown = startsSlowly ? 1 << SLOW_COMMIT_COUNT : 1;
  }

  /** Returns this clock's time at {@code realMs}, which never decreases. */
  public long readTimeMs(long realMs) {
    lastReadMs = realMs;
    if (isSuspended) {
      realOriginMs = realMs;
    }
    return originMs + (realMs - realOriginMs) / slowdown;
  }

  /** Returns the real time at which this clock reaches {@code deadlineMs} at its current speed. */
  public long convertDeadlineMs(long deadlineMs) {
    return deadlineMs == Long.MAX_VALUE
        ? deadlineMs
        : realOriginMs + (deadlineMs - originMs) * slowdown;
  }

  /** The only method that any thread may call. */
  public boolean isSlow() {
    return slowdown > 1;
  }

  public boolean isSuspended() {
    return isSuspended;
  }

  /** Lets the clock advance from the time of its last reading on. */
  public void resumeClock() {
    isSuspended = false;
  }

  public void onCommitted() {
    originMs = readTimeMs(lastReadMs);
    realOriginMs = lastReadMs;
    slowdown = Math.ceilDiv(slowdown, 2);
  }
}
