package org.zinnia.tierlog.server;

/**
 * Keeps the scrub out of the replay of the log and of the backlog of an outage. A replica that does
 * not catch up is scrubbed all the same, since damage may be the cause.
 */
final class ScrubDelay {
  private static final long DELAY_AFTER_CATCH_UP_MS = 10_000;
  private static final long MAX_DELAY_MS = 30_000;

  private long remainingMs = MAX_DELAY_MS;

  /** Counts one step of the scrub, and returns whether the delay is over. */
  boolean countStep(boolean hasCaughtUp) {
    long limitMs = hasCaughtUp ? DELAY_AFTER_CATCH_UP_MS : MAX_DELAY_MS;
    remainingMs = Math.clamp(remainingMs - ScrubRate.STEP_INTERVAL_MS, 0, limitMs);
    return remainingMs == 0;
  }
}
