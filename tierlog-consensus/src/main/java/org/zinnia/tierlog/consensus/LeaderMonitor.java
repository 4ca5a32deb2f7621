package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.consensus.message.EngineMessage.Keepalive;

/**
 * Finds a dead or slow leader from its keepalives, without waiting for a late commit.
 *
 * <p>A message's <em>age</em> counts from when it would have arrived with the least delay seen. It
 * thus grows with a pause and with a queue, but not with the distance, and needs no common clock.
 */
final class LeaderMonitor {
  /** The least delay rises by 1 ms in this time, which absorbs clock drift and a longer route. */
  private static final int DRIFT_PERIOD_MS = 32;

  /**
   * A validator that lags by more than the timers' resolution is short of CPU. If most are, so is
   * any leader, and its messages queue for this multiple of the lag.
   */
  private static final int QUEUE_PER_LAG = 40;

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final LeaderLimits limits;
  private final StepClock clock;
  private final SchedulingMonitor scheduling;

  /** The least difference between a keepalive's arrival and its timestamp, less the drift. */
  private long minOffsetMs;

  /** By how much the last keepalive's delay exceeded the least. */
  private long excessDelayMs;

  private long lastMessageMs;
  private long lastLostMs;
  private boolean isConnectionLost;
  private int leaderLagMs;

  /** The lag of the last slow leader, while its successors have been slow too. */
  private int toleratedLagMs;

  private long lagLowSinceMs;

  LeaderMonitor(LeaderLimits limits, SchedulingMonitor scheduling) {
    this.limits = limits;
    this.clock = limits.clock();
    this.scheduling = scheduling;
    onNewView();
  }

  void onNewView() {
    if (isLeaderSlow()) {
      // If leading is what makes a replica slow, replacing each successor would not help.
      toleratedLagMs = leaderLagMs;
    }
    leaderLagMs = 0;
    lagLowSinceMs = clock.getNowMs();
    minOffsetMs = UNKNOWN;
    excessDelayMs = 0;
    deferFirstMessage(limits.getRoundTripMs());
  }

  /** Gives the leader {@code delayMs} more to connect and to send a message, from now on. */
  void deferFirstMessage(long delayMs) {
    lastMessageMs = clock.getNowMs() + delayMs;
    isConnectionLost = false;
  }

  void onKeepalive(Keepalive keepalive) {
    long nowMs = clock.getNowMs();
    long offsetMs = nowMs - nowMs / DRIFT_PERIOD_MS - keepalive.sentMs();
    if (minOffsetMs == UNKNOWN) {
      lastMessageMs = nowMs;
    }
    minOffsetMs = Math.min(minOffsetMs, offsetMs);
    excessDelayMs = offsetMs - minOffsetMs;
    onLeaderMessage();

    leaderLagMs = keepalive.lagMs();
    if (SchedulingMonitor.isLagHigh(leaderLagMs, scheduling.getLagMs())) {
      lagLowSinceMs = nowMs;
    } else if (nowMs - lagLowSinceMs
        >= (long) ViewTimer.STABLE_TIMEOUT_COUNT * limits.getCommitTimeoutMs()) {
      toleratedLagMs = 0;
    }
  }

  /** Reports a message without a timestamp. It counts as delayed like the last keepalive. */
  void onLeaderMessage() {
    lastMessageMs = Math.max(lastMessageMs, clock.getNowMs() - excessDelayMs);
  }

  /** Makes the leader count as silent until it makes progress. Its clock may restart meanwhile. */
  void onConnectionLost() {
    isConnectionLost = true;
    minOffsetMs = UNKNOWN;
  }

  void onProgress() {
    isConnectionLost = false;
  }

  /** Returns whether the leader is disconnected, or its newest message is too old. */
  boolean pollSilence(int timeoutFactor) {
    long lostMs = scheduling.getLostMs() - lastLostMs;
    lastLostMs += lostMs;
    lastMessageMs = Math.max(lastMessageMs, Math.min(clock.getNowMs(), lastMessageMs + lostMs));
    long timeoutMs = limits.getKeepaliveTimeoutMs();
    long queueMs = Math.clamp(QUEUE_PER_LAG * (scheduling.getLagMs() - 1L), 0, 2 * timeoutMs);
    return isConnectionLost || clock.isDue(lastMessageMs + timeoutFactor * timeoutMs + queueMs);
  }

  /**
   * Returns whether the leader states a lag that is much higher than this validator's. A pace shows
   * that a quorum is short of CPU or cold, and its busiest replica then lags most.
   */
  boolean isLeaderSlow() {
    return SchedulingMonitor.isLagHigh(
        leaderLagMs, Math.max(scheduling.getLagMs(), toleratedLagMs) + clock.getPaceMs() / 2L);
  }
}
