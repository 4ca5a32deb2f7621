package org.zinnia.tierlog.gateway.api;

import java.util.concurrent.Semaphore;

/** Bounds a resource that requests hold while they run. It refuses instead of queueing. */
final class Quota {
  private final Semaphore available;
  private final String refusal;

  Quota(int capacity, String unit) {
    this.available = new Semaphore(capacity);
    this.refusal = "the gateway is at its limit of " + capacity + " " + unit;
  }

  void runWithin(int amount, Runnable action) {
    if (!available.tryAcquire(amount)) {
      throw new ApiException(ApiException.Kind.OVERLOADED, refusal);
    }
    try {
      action.run();
    } finally {
      available.release(amount);
    }
  }
}
