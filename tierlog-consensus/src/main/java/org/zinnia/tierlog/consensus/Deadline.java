package org.zinnia.tierlog.consensus;

/** A point in monotonic time. A new deadline has already expired, which suits a rate limit. */
public final class Deadline {
  private final StepClock clock;
  private long timeMs = Long.MIN_VALUE;

  public Deadline(StepClock clock) {
    this.clock = clock;
  }

  /** Returns whether the deadline has passed. If not, it asks for a poll at that time. */
  public boolean hasExpired() {
    return clock.isDue(timeMs);
  }

  public void restart(long delayMs) {
    timeMs = clock.getNowMs() + delayMs;
    clock.schedulePoll(timeMs);
  }

  /** Restarts the deadline if it has expired, and returns whether it had. */
  public boolean restartIfExpired(long delayMs) {
    boolean hasExpired = hasExpired();
    if (hasExpired) {
      restart(delayMs);
    }
    return hasExpired;
  }

  /** Adds {@code extensionMs} to the remaining time, up to a total of {@code maxDelayMs}. */
  public void extend(long extensionMs, long maxDelayMs) {
    long remainingMs = Math.max(timeMs, clock.getNowMs()) - clock.getNowMs();
    restart(Math.min(remainingMs + extensionMs, maxDelayMs));
  }

  public void expire() {
    timeMs = Long.MIN_VALUE;
  }
}
