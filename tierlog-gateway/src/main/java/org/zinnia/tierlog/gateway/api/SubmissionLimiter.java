package org.zinnia.tierlog.gateway.api;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Makes submissions wait before they are parsed. A payment in progress is dozens of objects, which
 * each garbage collection visits, so a parsed backlog lowers the capacity that must clear it. A
 * waiting request is one array, and its refusal wastes no work. Thread-safe.
 */
public final class SubmissionLimiter {
  /** About a second of traffic at 30,000/s. See journal/bugs/bug-610-gateway-overload.md. */
  private static final int MAX_PAYMENTS = 32_000;

  /** Shorter waits cost more, because each refused request arrives again. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private final Semaphore payments = new Semaphore(MAX_PAYMENTS, /* fair= */ true);

  /** One request's share. Not thread-safe. */
  public final class Permit implements AutoCloseable {
    private int heldCount;

    private Permit(int heldCount) {
      this.heldCount = heldCount;
    }

    /** Keeps the share of {@code paymentCount} payments at most. */
    public void reduceTo(int paymentCount) {
      if (paymentCount < heldCount) {
        payments.release(heldCount - paymentCount);
        heldCount = paymentCount;
      }
    }

    @Override
    public void close() {
      reduceTo(0);
    }
  }

  /** Blocks for a request that has arrived completely, or throws {@link ApiException}. */
  public Permit acquirePermit(int maxPaymentCount) {
    int count = Math.min(maxPaymentCount, GatewayService.MAX_PAYMENTS_PER_REQUEST);
    if (!Uninterruptibles.tryAcquireUninterruptibly(payments, count, MAX_WAIT)) {
      throw new ApiException(
          ApiException.Kind.OVERLOADED,
          "the gateway is at its limit of " + MAX_PAYMENTS + " payments in progress");
    }
    return new Permit(count);
  }
}
