package org.zinnia.tierlog.client.failover;

import java.util.OptionalLong;
import org.zinnia.tierlog.protocol.PeerSelector;

/** Decides when late bundles justify a second call. See journal/client-credits.md. */
final class HedgePolicy {
  /** A large bundle is stored and forwarded on several hops. This is the least overall speed. */
  private static final int MIN_BYTES_PER_MS = 1000;

  /** Lanes serve members in turn, so an overloaded log gives some result in this many timeouts. */
  private static final int OVERLOAD_TIMEOUT_FACTOR = 2;

  /** More hedges than this without a result suggest that the client's own link is slow. */
  private static final int MAX_QUICK_HEDGES = 3;

  private static final int MAX_TRIAL_DOUBLINGS = 7;

  /** The budget gains one hedge in this many timeouts. It holds two, and may owe one. */
  private static final int TIMEOUTS_PER_HEDGE = 32;

  private final long timeoutMs;

  /** Has each replica's time from sending to the result, and the budget, in milliseconds. */
  private final PeerSelector replicas;

  private int hedgesSinceResult;

  /**
   * How long the unresolved bundles have waited.
   *
   * @param oldestMs the age of the oldest one
   * @param idleMs the part of that since the last result
   */
  record Delay(long oldestMs, long idleMs) {
    static final Delay NONE = new Delay(0, 0);

    /** Deducts the time that the size of the oldest bundle explains. */
    Delay deductTransferTime(int byteCount) {
      int transferMs = byteCount / MIN_BYTES_PER_MS;
      return new Delay(oldestMs - transferMs, idleMs - transferMs);
    }
  }

  HedgePolicy(long timeoutMs) {
    this.timeoutMs = timeoutMs;
    this.replicas =
        new PeerSelector(
            new PeerSelector.Settings(
                /* initialLatencyMs= */ timeoutMs / 4,
                /* minBackoffMs= */ 4 * timeoutMs,
                /* maxBackoffMs= */ 4 * timeoutMs,
                /* failureHistoryMs= */ 0,
                /* retryRatio= */ 1.0 / TIMEOUTS_PER_HEDGE,
                /* maxRetryBudget= */ 2 * timeoutMs));
  }

  /** Half a timeout lets a correct entry replica try a second lane first. */
  boolean isLate(CallSender entry, Delay delay) {
    return delay.oldestMs() >= getUsualLatencyMs(entry) + timeoutMs / 2;
  }

  boolean isStarved(Delay delay) {
    return delay.idleMs() >= timeoutMs;
  }

  /** Returns how long a new call has for its first result, before another one is opened. */
  long getTrialMs(CallSender entry) {
    int doublingCount = Math.clamp(hedgesSinceResult - MAX_QUICK_HEDGES, 0, MAX_TRIAL_DOUBLINGS);
    return (getUsualLatencyMs(entry) + timeoutMs / 3) << doublingCount;
  }

  /**
   * Returns whether {@code candidate} may do better than {@code current}. Only the candidate's
   * report of the log counts, since the replica in use could excuse its own censorship.
   */
  boolean isPromising(SubmitTransport.Health candidate, CallSender current, Delay delay) {
    boolean isBusy =
        candidate.logState() == SubmitTransport.LogState.OVERLOADED
            || candidate.isRecentlyDeposed();
    return current.isSlowerThan(candidate)
        || (candidate.logState() != SubmitTransport.LogState.STALLED
            && (!isBusy || delay.idleMs() >= OVERLOAD_TIMEOUT_FACTOR * timeoutMs));
  }

  void onTimeElapsed(long elapsedMs) {
    replicas.depositRetryBudget(elapsedMs);
  }

  boolean hasBudget() {
    return replicas.tryWithdrawRetryBudget(0);
  }

  void onHedgeStarted() {
    hedgesSinceResult++;
    replicas.tryWithdrawRetryBudget(timeoutMs);
  }

  /**
   * Refunds a hedge that has ended a delay, so that a liar cannot exhaust the budget. Returns
   * whether another one has just done the same; a single one may have coincided with the end of a
   * fault.
   */
  boolean onHedgeSucceeded(CallSender entry, CallSender hedge, long nowMs) {
    replicas.depositRetryBudget(TIMEOUTS_PER_HEDGE * timeoutMs);
    if (hedge.getAgeMs() < getUsualLatencyMs(entry) / 4) {
      // The hedge cannot have caused a result yet.
      return false;
    }
    boolean isRepeated = replicas.isInBackoff(entry.getReplica(), nowMs);
    replicas.recordFailure(entry.getReplica(), nowMs);
    return isRepeated;
  }

  /** {@code latencyMs} is empty if the result says nothing about {@code entry}. */
  void onResult(CallSender entry, OptionalLong latencyMs) {
    hedgesSinceResult = 0;
    latencyMs.ifPresent(sampleMs -> replicas.recordSuccess(entry.getReplica(), sampleMs));
  }

  /** The cap bounds what a liar gains by slowing down gradually. */
  private long getUsualLatencyMs(CallSender entry) {
    return Math.min(replicas.getLatencyMs(entry.getReplica()), timeoutMs * 5 / 8);
  }
}
