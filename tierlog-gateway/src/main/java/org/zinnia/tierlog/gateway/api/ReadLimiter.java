package org.zinnia.tierlog.gateway.api;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Makes callers' reads wait for each other at the gateway, so that its probe and its writer do not
 * wait behind them, in the SDK or at a replica. Thread-safe.
 */
final class ReadLimiter {
  /** Half of the calls that a replica grants a member. */
  static final int MAX_CALLS = 128;

  /** The concurrency of the SDK's bulk reads. */
  private static final int MAX_CALLS_PER_READ = 16;

  private final Semaphore calls = new Semaphore(MAX_CALLS, /* fair= */ true);

  /** Blocks for the result of {@code read}, which makes up to {@code callCount} calls. */
  <T> T runRead(int callCount, Supplier<CompletableFuture<T>> read, long deadlineNs) {
    int permitCount = Math.min(callCount, MAX_CALLS_PER_READ);
    if (!Uninterruptibles.tryAcquireUninterruptibly(
        calls, permitCount, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      throw new ApiException(
          ApiException.Kind.TIMEOUT, "too many reads wait for the log; repeat the same request");
    }
    return ApiException.awaitResult(
        CompletableFuture.completedFuture(read)
            .thenCompose(Supplier::get)
            .whenComplete((_, _) -> calls.release(permitCount)),
        deadlineNs);
  }
}
