package org.zinnia.tierlog.gateway.payment;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The retries and look-ups that wait for pending payments. Callbacks on a payment's future could
 * not be removed, and callers repeat their requests for as long as an outage lasts. Not
 * thread-safe.
 */
final class KeyWaiters {
  private record Waiter<T>(CompletableFuture<T> result, Function<SavedPayment, T> toResult) {
    void completeResult(SavedPayment saved) {
      result.complete(toResult.apply(saved));
    }
  }

  private final ListMultimap<String, Waiter<?>> waitersByKey = LinkedListMultimap.create();

  /** Any thread may abandon the result, by cancelling or failing it. */
  <T> CompletableFuture<T> addWaiter(String key, Function<SavedPayment, T> toResult) {
    CompletableFuture<T> result = new CompletableFuture<>();
    waitersByKey.put(key, new Waiter<>(result, toResult));
    return result;
  }

  void completeKey(String key, SavedPayment saved) {
    if (waitersByKey.containsKey(key)) {
      waitersByKey.removeAll(key).forEach(waiter -> waiter.completeResult(saved));
    }
  }

  void failAll(Throwable cause) {
    waitersByKey.values().forEach(waiter -> waiter.result().completeExceptionally(cause));
  }

  void removeAbandoned() {
    waitersByKey.values().removeIf(waiter -> waiter.result().isDone());
  }
}
