package org.zinnia.tierlog.core.budget;

/**
 * A budget that refills at a steady rate. It is charged after the fact, so one charge of any size
 * is possible while credit is left, and leaves a debt.
 */
public final class TokenBucket {
  private final long refillMs;

  /** The time at which the bucket is full again. */
  private double fullAtMs;

  /** Creates a full bucket that takes {@code refillMs} to fill when it is empty. */
  public TokenBucket(long refillMs) {
    this.refillMs = refillMs;
  }

  /** Creates a bucket that holds one second of its rate. */
  public static TokenBucket createPerSecond() {
    return new TokenBucket(1000);
  }

  /** Takes {@code cost} from a bucket that holds {@code capacity} when it is full. */
  public void chargeCost(long cost, long capacity, long nowMs) {
    fullAtMs = Math.max(fullAtMs, (double) nowMs) + (double) cost * refillMs / capacity;
  }

  /** Returns the time from which the bucket is not in debt. */
  public long getAvailableAtMs() {
    return (long) Math.ceil(fullAtMs) - refillMs;
  }

  public boolean hasCredit(long nowMs) {
    return getAvailableAtMs() <= nowMs;
  }
}
