package org.zinnia.tierlog.gateway.api;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Makes callers' reads wait for each other at the gateway, so that its probe, its writer and the
 * outcomes of its submissions do not wait behind them, in the SDK or at a replica. Thread-safe.
 */
final class ReadLimiter {
  /** Half of the calls that a replica grants a member. */
  static final int MAX_CALLS = 128;

  /** Only submissions' outcomes may use these further calls. The SDK runs 200 at once. */
  private static final int RESERVED_OUTCOME_CALLS = 48;

  /** The concurrency of the SDK's bulk reads. */
  private static final int MAX_CALLS_PER_READ = 16;

  private final Semaphore readCalls = new Semaphore(MAX_CALLS, /* fair= */ true);
  private final Semaphore allCalls =
      new Semaphore(MAX_CALLS + RESERVED_OUTCOME_CALLS, /* fair= */ true);

  /** Blocks for the result of {@code read}, which makes up to {@code callCount} calls. */
  <T> T runRead(int callCount, Supplier<CompletableFuture<T>> read, long deadlineNs) {
    return runWithPermits(List.of(readCalls, allCalls), callCount, read, deadlineNs);
  }

  /** Like {@link #runRead}, for the outcomes that a submission awaits. It passes waiting reads. */
  <T> T runOutcomeRead(int callCount, Supplier<CompletableFuture<T>> read, long deadlineNs) {
    return runWithPermits(List.of(allCalls), callCount, read, deadlineNs);
  }

  private static <T> T runWithPermits(
      List<Semaphore> limits, int callCount, Supplier<CompletableFuture<T>> read, long deadlineNs) {
    int permitCount = Math.min(callCount, MAX_CALLS_PER_READ);
    for (int i = 0; i < limits.size(); i++) {
      if (!Uninterruptibles.tryAcquireUninterruptibly(
          limits.get(i), permitCount, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        limits.subList(0, i).forEach(limit -> limit.release(permitCount));
        throw new ApiException(
            ApiException.Kind.TIMEOUT, "too many reads wait for the log; repeat the same request");
      }
    }
    return ApiException.awaitResult(
        CompletableFuture.completedFuture(read)
            .thenCompose(Supplier::get)
            .whenComplete((_, _) -> limits.forEach(limit -> limit.release(permitCount))),
        deadlineNs);
  }
}
