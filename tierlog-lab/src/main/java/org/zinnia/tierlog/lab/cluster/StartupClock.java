package org.zinnia.tierlog.lab.cluster;

/**
 * The monotonic time of a lab replica. Where many JVMs start on few cores, the last listens long
 * after the timeouts of the first have expired, and their retries would starve it. In such a start
 * this clock is suspended until all listen. It then runs at a sixteenth of real time, and doubles
 * its speed with each of the first commits. After a fault it also does so on a timeout, since a
 * leader may be faulty. See journal/packed-machine.md and journal/packed-lab-restart.md.
 */
public final class StartupClock {
  /** The system property that makes a replica's clock start slowly. */
  public static final String SLOW_START_PROPERTY = "tierlog.lab.slowStart";

  /** The system property with the longest real time between two doublings of the speed. */
  public static final String STEP_TIMEOUT_PROPERTY = "tierlog.lab.slowStartStepTimeoutMs";

  /** The step timeout of a clock that only commits accelerate. No sum with it overflows. */
  public static final long NO_STEP_TIMEOUT_MS = Long.MAX_VALUE / 2;

  /** A slow clock runs at full speed after this many commits. */
  static final int SLOW_COMMIT_COUNT = 4;

  private final long stepTimeoutMs;
  private boolean isSuspended;
  private volatile int slowdown;
  private long lastReadMs;

  // The real time and this clock's time at the last change of speed.
  private long realOriginMs;
  private long originMs;

  public StartupClock(boolean startsSlowly) {
    this(startsSlowly, NO_STEP_TIMEOUT_MS);
  }

  public StartupClock(boolean startsSlowly, long stepTimeoutMs) {
    this.stepTimeoutMs = stepTimeoutMs;
    this.isSuspended = startsSlowly;
    this.slowdown = startsSlowly ? 1 << SLOW_COMMIT_COUNT : 1;
  }

  /** Returns this clock's time at {@code realMs}, which never decreases. */
  public long readTimeMs(long realMs) {
    lastReadMs = realMs;
    if (isSuspended) {
      realOriginMs = realMs;
    }
    while (isSlow() && realMs - realOriginMs >= stepTimeoutMs) {
      doubleSpeed(realOriginMs + stepTimeoutMs);
    }
    return originMs + (realMs - realOriginMs) / slowdown;
  }

  /**
   * Returns the real time at which this clock reaches {@code deadlineMs} at its current speed, or
   * that of its step timeout if that is earlier.
   */
  public long convertDeadlineMs(long deadlineMs) {
    if (deadlineMs == Long.MAX_VALUE) {
      return deadlineMs;
    }
    long realDelayMs = (deadlineMs - originMs) * slowdown;
    return realOriginMs + (isSlow() ? Math.min(realDelayMs, stepTimeoutMs) : realDelayMs);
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
    doubleSpeed(lastReadMs);
  }

  private void doubleSpeed(long realMs) {
    originMs += (realMs - realOriginMs) / slowdown;
    realOriginMs = realMs;
    slowdown = Math.ceilDiv(slowdown, 2);
  }
}
