package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The future of one instruction, with those of the retries that are attached to it. A caller may
 * complete or cancel its own future, which affects no other.
 */
final class ReceiptFuture extends CompletableFuture<Receipt> {
  private @Nullable List<CompletableFuture<Receipt>> retries;
  private boolean isResolved;

  /** Returns another future of the same result, or null if the client has already delivered it. */
  synchronized @Nullable CompletableFuture<Receipt> attachRetry() {
    if (isResolved) {
      return null;
    }
    retries = retries == null ? new ArrayList<>() : retries;
    retries.removeIf(CompletableFuture::isDone);
    retries.add(new CompletableFuture<>());
    return retries.getLast();
  }

  void deliverReceipt(Receipt receipt) {
    deliverResult(future -> future.complete(receipt));
  }

  void deliverError(Throwable error) {
    deliverResult(future -> future.completeExceptionally(error));
  }

  private void deliverResult(Consumer<CompletableFuture<Receipt>> completion) {
    List<CompletableFuture<Receipt>> attached = takeRetries();
    completion.accept(this);
    attached.forEach(completion);
  }

  private synchronized List<CompletableFuture<Receipt>> takeRetries() {
    List<CompletableFuture<Receipt>> attached = retries == null ? List.of() : retries;
    retries = null;
    isResolved = true;
    return attached;
  }
}
