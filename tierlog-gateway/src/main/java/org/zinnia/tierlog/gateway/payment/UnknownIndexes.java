package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Looks up the indexes of payments that a table knows only from its {@link SignedKeys}. Their block
 * was pruned or lost, and a lost one can be restored. The writer's executor owns it.
 */
final class UnknownIndexes {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(20);

  private final LogAccess log;

  /** A look-up in a lost block occupies the client, so they run one at a time. It never fails. */
  private CompletableFuture<?> lastLookUp = CompletableFuture.allOf();

  private volatile long nextAttemptNs = System.nanoTime();

  UnknownIndexes(LogAccess log) {
    this.log = log;
  }

  /** Returns {@code saved}, with its index if it lacks one and a replica serves its record. */
  CompletableFuture<SavedPayment> resolveIndex(SavedPayment saved) {
    if (saved.hasIndex()) {
      return CompletableFuture.completedFuture(saved);
    }
    CompletableFuture<SavedPayment> result =
        lastLookUp
            .thenCompose(
                _ ->
                    System.nanoTime() - nextAttemptNs < 0
                        ? CompletableFuture.completedFuture(saved)
                        : lookUpIndex(saved))
            .exceptionally(
                _ -> {
                  nextAttemptNs = System.nanoTime() + RETRY_DELAY.toNanos();
                  return saved;
                });
    lastLookUp = result;
    return result.copy();
  }

  private CompletableFuture<SavedPayment> lookUpIndex(SavedPayment saved) {
    return log.findEntry(saved.id())
        .thenApply(
            entry -> new SavedPayment(saved.id(), entry.orElseThrow().index(), saved.digest()));
  }
}
