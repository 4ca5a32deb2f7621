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

  /** From the third hedge of one lasting delay on, each halves the budget's gain. */
  private static final int FREE_HEDGE_COUNT = 2;

  private static final int MAX_BUDGET_HALVINGS = 3;

  private final long timeoutMs;

  /** Has each replica's time from sending to the result, and the budget, in milliseconds. */
  private final PeerSelector replicas;

  private int hedgesSinceResult;
  private int hedgesSinceTimely;

  /**
   * How long the unresolved bundles have waited.
   *
   * @param oldestMs the age of the oldest one
   * @param idleMs the part of that since the last result
   * @param overtakenMs for how long it had been the oldest when the client sent another bundle that
   *     has since had its result
   */
  record Delay(long oldestMs, long idleMs, long overtakenMs) {
    static final Delay NONE = new Delay(0, 0, 0);

    /** Deducts the time that the size of the oldest bundle explains. */
    Delay deductTransferTime(int byteCount) {
      int transferMs = byteCount / MIN_BYTES_PER_MS;
      return new Delay(oldestMs - transferMs, idleMs - transferMs, overtakenMs - transferMs);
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

  /**
   * Half a timeout lets a correct entry replica try a second lane first. That cannot help if its
   * own link is slow, which is likely when a quorum has just replaced it as a leader.
   */
  boolean isLate(CallSender entry, Delay delay) {
    long toleranceMs = entry.isRecentlyDeposed() ? timeoutMs / 8 : timeoutMs / 2;
    return delay.oldestMs() >= getUsualLatencyMs(entry) + toleranceMs;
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
    long unservedMs = Math.max(delay.idleMs(), delay.overtakenMs());
    return current.isSlowerThan(candidate, timeoutMs)
        || (candidate.logState() != SubmitTransport.LogState.STALLED
            && (!isBusy || unservedMs >= OVERLOAD_TIMEOUT_FACTOR * timeoutMs));
  }

  /** A delay that several candidates have not ended is probably that of the whole log. */
  void onTimeElapsed(long elapsedMs, boolean isLate) {
    hedgesSinceTimely = isLate ? hedgesSinceTimely : 0;
    replicas.depositRetryBudget(
        elapsedMs >> Math.clamp(hedgesSinceTimely - FREE_HEDGE_COUNT, 0, MAX_BUDGET_HALVINGS));
  }

  boolean hasBudget() {
    return replicas.tryWithdrawRetryBudget(0);
  }

  void onHedgeStarted() {
    hedgesSinceResult++;
    hedgesSinceTimely++;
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
