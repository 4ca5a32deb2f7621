package org.zinnia.tierlog.client.failover;

/** Decides whether a client should leave its entry replica. */
final class EntryMonitor {
  /** Silence is counted in pings, so that a pause of the client itself adds at most one. */
  private static final int MAX_UNANSWERED_PINGS = 3;

  /** Results that keep coming are late after any short fault, when a move would only add load. */
  private static final int MIN_BACKOFF_FACTOR = 2;

  private static final int MAX_BACKOFF_FACTOR = 8;

  /**
   * Lanes serve members in turn, so even an overloaded log gives some result in this many timeouts.
   */
  private static final int OVERLOAD_TIMEOUT_FACTOR = 2;

  /** After this many timeouts without a result, a recently deposed candidate will do. */
  private static final int LAST_RESORT_TIMEOUT_FACTOR = 4;

  /** Several blocks, so that the age of the last ping does not count as lag. */
  private static final int MAX_LAG_MS = 500;

  /** More moves than this without a result suggest that the client's own link is slow. */
  private static final int MAX_QUICK_MOVES = 2;

  private static final int MAX_GRACE_TIMEOUTS = 64;

  private final SendQueue<?> queue;
  private final long timeoutMs;
  private int unansweredPingCount;
  private int unansweredMoveCount;

  /** How long a call is left alone, from its start or its last result, so that an upload ends. */
  private long graceMs;

  private long callStartMs;
  private long lastResultMs;
  private long blockTimeMs;
  private boolean isRecentlyDeposed;

  /** Doubles with each move away from a replica that gave results, until one is punctual. */
  private int backoffFactor = MIN_BACKOFF_FACTOR;

  EntryMonitor(SendQueue<?> queue, long timeoutMs) {
    this.queue = queue;
    this.timeoutMs = timeoutMs;
  }

  void onCallOpened(long nowMs) {
    if (isSlow(nowMs) && getIdleMs(nowMs) < timeoutMs) {
      backoffFactor = Math.min(2 * backoffFactor, MAX_BACKOFF_FACTOR);
    }
    unansweredPingCount = 0;
    blockTimeMs = Long.MAX_VALUE;
    isRecentlyDeposed = false;
    callStartMs = nowMs;
    lastResultMs = nowMs;
  }

  /** Records that the client leaves a call that has not failed. */
  void onCallLeft() {
    if (++unansweredMoveCount > MAX_QUICK_MOVES) {
      graceMs = Math.clamp(2 * graceMs, timeoutMs, MAX_GRACE_TIMEOUTS * timeoutMs);
    }
  }

  boolean isInGracePeriod(long nowMs) {
    return nowMs - lastResultMs < graceMs;
  }

  void onPingSent() {
    unansweredPingCount++;
  }

  void onPingAnswered(SubmitTransport.Health health) {
    blockTimeMs = health.blockTimeMs();
    isRecentlyDeposed = health.isRecentlyDeposed();
    unansweredPingCount = 0;
  }

  /** Records a result whose bundle is still in the queue. */
  void onResult(long nowMs) {
    unansweredPingCount = 0;
    unansweredMoveCount = 0;
    graceMs =
        queue.getWindowSize() <= 1 ? 0 : Math.clamp(2 * getIdleMs(nowMs), graceMs * 3 / 4, graceMs);
    lastResultMs = nowMs;
    if (queue.getLongestWaitMs(nowMs) < timeoutMs) {
      graceMs = 0;
      backoffFactor = MIN_BACKOFF_FACTOR;
    }
  }

  boolean isSilent() {
    return unansweredPingCount > MAX_UNANSWERED_PINGS;
  }

  /** Returns whether some candidate's status could justify a move. */
  boolean isSlow(long nowMs) {
    return getIdleMs(nowMs) >= timeoutMs
        || ((isRecentlyDeposed || isBackoffOver(nowMs))
            && queue.getLongestWaitMs(nowMs) >= timeoutMs);
  }

  /** The entry replica's own log state is never used, since it could excuse its censorship. */
  boolean isMoveUseful(SubmitTransport.Health candidate, long nowMs) {
    if (candidate.isRecentlyDeposed()
        && getIdleMs(nowMs) < LAST_RESORT_TIMEOUT_FACTOR * timeoutMs) {
      return isSilent();
    }
    boolean isLagging = isSlow(nowMs) && candidate.blockTimeMs() - MAX_LAG_MS > blockTimeMs;
    return isSilent()
        || (isRecentlyDeposed && isSlow(nowMs))
        || switch (candidate.logState()) {
          case NORMAL -> isLagging || getIdleMs(nowMs) >= timeoutMs || isLate(nowMs);
          case OVERLOADED -> isLagging || getIdleMs(nowMs) >= OVERLOAD_TIMEOUT_FACTOR * timeoutMs;
          case STALLED -> false;
        };
  }

  /** Returns for how long bundles have waited without any result. */
  private long getIdleMs(long nowMs) {
    return Math.min(nowMs - lastResultMs, queue.getLongestWaitMs(nowMs));
  }

  private boolean isLate(long nowMs) {
    return isBackoffOver(nowMs) && queue.getLongestWaitMs(nowMs) >= backoffFactor * timeoutMs;
  }

  private boolean isBackoffOver(long nowMs) {
    return nowMs - callStartMs >= backoffFactor * timeoutMs;
  }
}
