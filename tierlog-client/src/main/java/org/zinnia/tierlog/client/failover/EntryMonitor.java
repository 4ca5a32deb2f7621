package org.zinnia.tierlog.client.failover;

/** Decides whether a client should leave its entry replica. */
final class EntryMonitor {
  /** Silence is counted in pings, so that a pause of the client itself adds at most one. */
  private static final int MAX_UNANSWERED_PINGS = 3;

  private static final int MAX_BACKOFF_FACTOR = 8;

  /**
   * Lanes serve members in turn, so even an overloaded log gives some result in this many timeouts.
   */
  private static final int OVERLOAD_TIMEOUT_FACTOR = 2;

  private final SendQueue<?> queue;
  private final long timeoutMs;
  private int unansweredPingCount;
  private long callStartMs;
  private long lastResultMs;

  /** Doubles with each move away from a replica that gave results, until one is punctual. */
  private int backoffFactor = 1;

  EntryMonitor(SendQueue<?> queue, long timeoutMs) {
    this.queue = queue;
    this.timeoutMs = timeoutMs;
  }

  void onCallOpened(long nowMs) {
    if (isLate(nowMs) && getIdleMs(nowMs) < timeoutMs) {
      backoffFactor = Math.min(2 * backoffFactor, MAX_BACKOFF_FACTOR);
    }
    unansweredPingCount = 0;
    callStartMs = nowMs;
    lastResultMs = nowMs;
  }

  void onPingSent() {
    unansweredPingCount++;
  }

  void onPingAnswered() {
    unansweredPingCount = 0;
  }

  /** Records a result whose bundle is still in the queue. */
  void onResult(long nowMs) {
    unansweredPingCount = 0;
    lastResultMs = nowMs;
    if (queue.getLongestWaitMs(nowMs) < timeoutMs) {
      backoffFactor = 1;
    }
  }

  private boolean isSilent() {
    return unansweredPingCount > MAX_UNANSWERED_PINGS;
  }

  /**
   * Returns whether to move to a candidate that reports {@code state}. What the entry replica
   * itself reports is never used, since it could excuse its own censorship.
   */
  boolean isMoveUseful(SubmitTransport.LogState state, long nowMs) {
    return isSilent()
        || switch (state) {
          case NORMAL -> getIdleMs(nowMs) >= timeoutMs || isLate(nowMs);
          case OVERLOADED -> getIdleMs(nowMs) >= OVERLOAD_TIMEOUT_FACTOR * timeoutMs;
          case STALLED -> false;
        };
  }

  /** Returns for how long bundles have waited without any result. */
  private long getIdleMs(long nowMs) {
    return Math.min(nowMs - lastResultMs, queue.getLongestWaitMs(nowMs));
  }

  private boolean isLate(long nowMs) {
    return Math.min(nowMs - callStartMs, queue.getLongestWaitMs(nowMs))
        >= backoffFactor * timeoutMs;
  }
}
