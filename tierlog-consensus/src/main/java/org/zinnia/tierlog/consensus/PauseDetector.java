package org.zinnia.tierlog.consensus;

/**
 * Notices that this process has been suspended. Its timers have then expired through no fault of a
 * leader, and the timeout votes in its buffers are about a round that the others have long
 * resolved.
 */
final class PauseDetector {
  private final StepClock clock;
  private final int timeoutMs;
  private final Deadline backlogEnd;
  private long lastPollMs = Long.MAX_VALUE;

  PauseDetector(int timeoutMs, StepClock clock) {
    this.clock = clock;
    this.timeoutMs = timeoutMs;
    this.backlogEnd = new Deadline(clock);
  }

  /** Returns whether a poll in the last timeout was more than a timeout overdue. */
  boolean pollRecentPause() {
    if (clock.getNowMs() - lastPollMs > 2L * timeoutMs) {
      backlogEnd.restart(timeoutMs);
    }
    lastPollMs = clock.getNowMs();
    clock.schedulePoll(lastPollMs + timeoutMs);
    return !backlogEnd.hasExpired();
  }
}
