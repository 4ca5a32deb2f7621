package org.zinnia.tierlog.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ReplicaQueries.Attempt;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/**
 * Limits for how long after a proof of freshness a client accepts answers. A log that a recovery
 * plan has discarded still has valid certificates, but commits no nonce. The event loop owns it.
 */
final class FreshnessLease {
  static final long DURATION_MS = FreshnessProof.LEASE_DURATION_MS;

  /**
   * Both clocks count: the monotonic one stops with a suspended host, and the other can step back.
   */
  record Reading(long monotonicMs, long wallClockMs) {
    boolean isCoveredBy(Reading leaseStart) {
      return monotonicMs < leaseStart.monotonicMs || measureSince(leaseStart) < DURATION_MS;
    }

    /** Returns the longer of the two clocks' elapsed times, in milliseconds. */
    long measureSince(Reading earlier) {
      return Math.max(monotonicMs - earlier.monotonicMs, wallClockMs - earlier.wallClockMs);
    }
  }

  private final ReplicaQueries queries;
  private final LongSupplier wallClock;

  /** The latest attempt of {@link #renewal} at each replica. */
  private final Map<Integer, CompletableFuture<Checkpoint>> attempts = new HashMap<>();

  private @Nullable Function<Attempt, CompletableFuture<Checkpoint>> renewal;

  /** When the latest proven nonce was drawn. */
  private @Nullable Reading start;

  FreshnessLease(ReplicaQueries queries, LongSupplier wallClock) {
    this.queries = queries;
    this.wallClock = wallClock;
  }

  Reading readClocks() {
    return new Reading(ClusterAccess.getNowMs(), wallClock.getAsLong());
  }

  boolean coversOperation(Reading operationStart) {
    return start != null && operationStart.isCoveredBy(start);
  }

  /** Returns a {@link ReplicaQueries#createFreshnessQuery} whose success renews the lease. */
  Function<Attempt, CompletableFuture<Checkpoint>> createQuery() {
    Reading drawnAt = readClocks();
    return queries
        .createFreshnessQuery()
        .andThen(
            proof ->
                proof.thenApply(
                    checkpoint -> {
                      if (start == null || drawnAt.monotonicMs() >= start.monotonicMs()) {
                        start = drawnAt;
                      }
                      renewal = null;
                      return checkpoint;
                    }));
  }

  /**
   * Completes once the lease covers the time of this call. Fails if that needs a proof, and {@code
   * replica} gives none within {@code timeoutMs}.
   */
  CompletableFuture<Void> acquireLease(int replica, long timeoutMs) {
    return acquireLease(readClocks(), replica, timeoutMs);
  }

  private CompletableFuture<Void> acquireLease(
      Reading operationStart, int replica, long timeoutMs) {
    if (coversOperation(operationStart)) {
      return CompletableFuture.allOf();
    }
    if (renewal == null) {
      renewal = createQuery();
      attempts.clear();
    }
    CompletableFuture<Checkpoint> attempt = attempts.get(replica);
    if (attempt == null || attempt.isDone()) {
      attempt = renewal.apply(new Attempt(replica, timeoutMs));
      attempts.put(replica, attempt);
    }
    return attempt.thenCompose(_ -> acquireLease(operationStart, replica, timeoutMs));
  }
}
