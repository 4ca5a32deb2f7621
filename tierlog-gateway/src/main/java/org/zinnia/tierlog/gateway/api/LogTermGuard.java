package org.zinnia.tierlog.gateway.api;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.zinnia.tierlog.gateway.payment.LogAccess;
import org.zinnia.tierlog.gateway.writer.CoalescedRead;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/**
 * Fails a request that has spanned a recovery plan. The plan may have given an index that the
 * request had read to another instruction, whose outcome it would report. Thread-safe.
 */
public record LogTermGuard(
    LongSupplier logTerm,
    Supplier<CompletableFuture<?>> freshnessProof,
    LongSupplier wallClockMs,
    Duration timeout) {
  /** Creates the guard of the requests that read through {@code log}. */
  public static LogTermGuard create(LogAccess log, Duration timeout) {
    return new LogTermGuard(
        log::getLogTerm,
        new CoalescedRead<>(log::refreshFloor)::requestRead,
        log::getHostTimeMs,
        timeout);
  }

  public <T> T runInOneTerm(Supplier<T> request) {
    Runnable termCheck = createTermCheck();
    T result = request.get();
    termCheck.run();
    return result;
  }

  /** Returns a task for one thread that throws once the term is no longer the current one. */
  Runnable createTermCheck() {
    return new TermCheck(this);
  }

  private static final class TermCheck implements Runnable {
    private final LogTermGuard guard;
    private final long startTerm;

    /** The request has evidence from after this time, by each clock. */
    private long evidenceNs = System.nanoTime();

    private long evidenceWallClockMs;

    TermCheck(LogTermGuard guard) {
      this.guard = guard;
      startTerm = guard.logTerm.getAsLong();
      evidenceWallClockMs = guard.wallClockMs.getAsLong();
    }

    /** A paused process has seen no later term, so evidence that is a lease old is renewed. */
    @Override
    public void run() {
      long deadlineNs = System.nanoTime() + guard.timeout.toNanos();
      while (computeEvidenceAgeMs() >= FreshnessProof.LEASE_DURATION_MS) {
        evidenceNs = System.nanoTime();
        evidenceWallClockMs = guard.wallClockMs.getAsLong();
        ApiException.awaitResult(guard.freshnessProof.get(), deadlineNs);
      }
      if (guard.logTerm.getAsLong() != startTerm) {
        throw new ApiException(
            ApiException.Kind.UNAVAILABLE,
            "a recovery plan has resumed the log; repeat the same request");
      }
    }

    /** The monotonic clock stops with a suspended host, and the other can step back. */
    private long computeEvidenceAgeMs() {
      return Math.max(
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - evidenceNs),
          guard.wallClockMs.getAsLong() - evidenceWallClockMs);
    }
  }
}
