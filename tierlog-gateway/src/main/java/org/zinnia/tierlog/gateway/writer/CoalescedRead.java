package org.zinnia.tierlog.gateway.writer;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one read at a time for any number of callers. Each gets the result of a read that started
 * after its call. Thread-safe.
 */
public final class CoalescedRead<T extends @Nullable Object> {
  private final Supplier<CompletableFuture<T>> read;

  /** The result of the read that has not started yet. */
  private @Nullable CompletableFuture<T> queuedResult;

  private boolean isReading;

  public CoalescedRead(Supplier<CompletableFuture<T>> read) {
    this.read = read;
  }

  public CompletableFuture<T> requestRead() {
    CompletableFuture<T> result;
    synchronized (this) {
      if (queuedResult == null) {
        queuedResult = new CompletableFuture<>();
      }
      result = queuedResult.copy();
      if (isReading) {
        return result;
      }
      isReading = true;
    }
    startQueuedRead();
    return result;
  }

  private void startQueuedRead() {
    CompletableFuture<T> result = pollQueuedResult();
    if (result != null) {
      var _ =
          read.get()
              .whenComplete(
                  (value, failure) -> {
                    if (failure == null) {
                      result.complete(value);
                    } else {
                      result.completeExceptionally(failure);
                    }
                    startQueuedRead();
                  });
    }
  }

  private synchronized @Nullable CompletableFuture<T> pollQueuedResult() {
    CompletableFuture<T> result = queuedResult;
    queuedResult = null;
    isReading = result != null;
    return result;
  }
}
