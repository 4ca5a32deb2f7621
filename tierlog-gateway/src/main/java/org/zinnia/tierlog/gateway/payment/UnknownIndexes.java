package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;

/**
 * Looks up the indexes of payments that a table knows only from its {@link SignedKeys}. Their block
 * was pruned or lost, and a lost one can be restored. The writer's executor owns it.
 */
final class UnknownIndexes {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(20);

  /** The deferred look-ups of one {@link #RETRY_DELAY} start within this part of it. */
  private static final Duration DEFERRED_PERIOD = Duration.ofSeconds(5);

  private static final int MAX_DEFERRED_LOOK_UPS = 128;

  private final LogAccess log;
  private final LongSupplier clockNs;
  private final Map<InstructionId, Long> foundIndexes = new ConcurrentHashMap<>();

  /**
   * Those that were requested during a retry delay, oldest first. The request that follows the
   * delay may always be for the same pruned record. Guarded by this object.
   */
  private final SequencedSet<InstructionId> deferredIds = new LinkedHashSet<>();

  /** A look-up in a lost block occupies the client, so they run one at a time. It never fails. */
  private CompletableFuture<?> lastLookUp = CompletableFuture.allOf();

  private volatile long nextAttemptNs;

  UnknownIndexes(LogAccess log, LongSupplier clockNs) {
    this.log = log;
    this.clockNs = clockNs;
    this.nextAttemptNs = clockNs.getAsLong();
  }

  /** Returns {@code saved}, with its index if it lacks one and a replica serves its record. */
  CompletableFuture<SavedPayment> resolveIndex(SavedPayment saved) {
    if (saved.hasIndex()) {
      return CompletableFuture.completedFuture(saved);
    }
    lastLookUp = lastLookUp.thenCompose(_ -> lookUpOrDefer(saved.id()));
    return lastLookUp.thenApply(
        _ ->
            new SavedPayment(
                saved.id(), foundIndexes.getOrDefault(saved.id(), saved.index()), saved.digest()));
  }

  private CompletableFuture<Void> lookUpOrDefer(InstructionId id) {
    if (foundIndexes.containsKey(id)) {
      return CompletableFuture.allOf();
    }
    if (clockNs.getAsLong() - nextAttemptNs < 0) {
      addDeferredId(id);
      return CompletableFuture.allOf();
    }
    return tryLookUp(id)
        .thenAccept(
            isFound -> {
              if (!isFound) {
                long nowNs = clockNs.getAsLong();
                nextAttemptNs = nowNs + RETRY_DELAY.toNanos();
                lookUpDeferredIds(MAX_DEFERRED_LOOK_UPS, nowNs + DEFERRED_PERIOD.toNanos());
              }
            });
  }

  /** No request waits for these look-ups. */
  private void lookUpDeferredIds(int maxCount, long deadlineNs) {
    InstructionId id =
        maxCount > 0 && clockNs.getAsLong() - deadlineNs < 0 ? pollDeferredId() : null;
    if (id != null) {
      var _ = tryLookUp(id).thenRun(() -> lookUpDeferredIds(maxCount - 1, deadlineNs));
    }
  }

  /** The result says whether {@code foundIndexes} now has {@code id}, and never fails. */
  private CompletableFuture<Boolean> tryLookUp(InstructionId id) {
    removeDeferredId(id);
    return CompletableFuture.completedFuture(id)
        .thenCompose(log::findEntry)
        .thenAccept(entry -> foundIndexes.put(id, entry.orElseThrow().index()))
        .handle((_, failure) -> failure == null);
  }

  private synchronized void addDeferredId(InstructionId id) {
    deferredIds.add(id);
  }

  private synchronized void removeDeferredId(InstructionId id) {
    deferredIds.remove(id);
  }

  private synchronized @Nullable InstructionId pollDeferredId() {
    return deferredIds.isEmpty() ? null : deferredIds.removeFirst();
  }
}
