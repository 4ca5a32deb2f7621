package org.zinnia.tierlog.client;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Reads the values of many keys, where one answer covers its key's neighbours too. The sorted keys
 * are split into a few ranges, in each of which the next read is for the first key not yet covered.
 */
final class BulkRead<K, V> {
  private static final int MAX_CONCURRENT_READS = 16;

  /**
   * {@code isCovered} holds for the key that was read, and is tested only on keys from there on.
   */
  record Answer<K, V>(Predicate<K> isCovered, Function<K, V> getValue) {}

  private final Function<K, CompletableFuture<Answer<K, V>>> reader;
  private final Map<K, V> values = new HashMap<>();

  private BulkRead(Function<K, CompletableFuture<Answer<K, V>>> reader) {
    this.reader = reader;
  }

  /** Returns the values in the order of {@code keys}. Reads complete on the calling event loop. */
  static <K, V> CompletableFuture<List<V>> readValues(
      List<K> keys, Comparator<K> order, Function<K, CompletableFuture<Answer<K, V>>> reader) {
    BulkRead<K, V> read = new BulkRead<>(reader);
    return CompletableFuture.allOf(
            keys.stream()
                .sorted(order)
                .gather(Gatherers.windowFixed(keys.size() / MAX_CONCURRENT_READS + 1))
                .map(range -> read.readRange(new ArrayDeque<>(range)))
                .toArray(CompletableFuture[]::new))
        .thenApply(_ -> keys.stream().map(read.values::get).toList());
  }

  private CompletableFuture<Void> readRange(Deque<K> remaining) {
    if (remaining.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return reader
        .apply(remaining.getFirst())
        .thenCompose(
            answer -> {
              while (!remaining.isEmpty() && answer.isCovered().test(remaining.getFirst())) {
                values.computeIfAbsent(remaining.removeFirst(), answer.getValue());
              }
              return readRange(remaining);
            });
  }
}
