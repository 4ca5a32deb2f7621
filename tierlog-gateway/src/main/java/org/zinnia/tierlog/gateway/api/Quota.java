package org.zinnia.tierlog.gateway.api;

import java.util.concurrent.Semaphore;

/** Bounds a resource that requests hold while they run. It refuses instead of queueing. */
public final class Quota {
  private final Semaphore available;
  private final String refusal;

  Quota(int capacity, String unit) {
    this.available = new Semaphore(capacity);
    this.refusal = "the gateway is at its limit of " + capacity + " " + unit;
  }

  /** One request's share, which can grow. Not thread-safe. */
  public final class Lease implements AutoCloseable {
    private int heldAmount;

    int getHeldAmount() {
      return heldAmount;
    }

    public void acquireMore(int amount) {
      if (!available.tryAcquire(amount)) {
        throw new ApiException(ApiException.Kind.OVERLOADED, refusal);
      }
      heldAmount += amount;
    }

    @Override
    public void close() {
      available.release(heldAmount);
    }
  }

  Lease acquireLease(int amount) {
    Lease lease = new Lease();
    lease.acquireMore(amount);
    return lease;
  }
}
