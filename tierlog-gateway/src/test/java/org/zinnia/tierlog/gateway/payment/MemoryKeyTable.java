package org.zinnia.tierlog.gateway.payment;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A key table that removes rows as early as it may, and can lose a suffix of its updates. */
final class MemoryKeyTable implements KeyTable {
  private final Map<String, Row> rowsByKey = new HashMap<>();
  private final Map<Integer, Long> nextSequences = new HashMap<>();
  private final List<Consumer<MemoryKeyTable>> updates = new ArrayList<>();

  private Optional<TableAnchor> anchor = Optional.empty();
  private long maxCutoffMs = Long.MIN_VALUE;

  /** Runs before each update. */
  volatile Runnable onUpdate = () -> {};

  int getUpdateCount() {
    return updates.size();
  }

  /** Returns the table as it was after {@code updateCount} updates. */
  MemoryKeyTable copyPrefix(int updateCount) {
    MemoryKeyTable copy = new MemoryKeyTable();
    updates.subList(0, updateCount).forEach(copy::applyUpdate);
    return copy;
  }

  @Override
  public Map<String, SavedPayment> findPayments(List<String> keys) {
    Map<String, SavedPayment> payments = new HashMap<>();
    keys.stream()
        .filter(rowsByKey::containsKey)
        .forEach(key -> payments.put(key, rowsByKey.get(key).saved()));
    return payments;
  }

  @Override
  public long getNextSequence(int stream) {
    return nextSequences.getOrDefault(stream, 0L);
  }

  @Override
  public void addRows(List<Row> rows, Map<Integer, Long> sequences) {
    Map<Integer, Long> sequencesNow = Map.copyOf(sequences);
    applyUpdate(
        table -> {
          rows.forEach(
              row ->
                  table.rowsByKey.merge(
                      row.key(),
                      row,
                      (old, _) -> old.saved().index() > row.saved().index() ? old : row));
          table.nextSequences.putAll(sequencesNow);
        });
  }

  @Override
  public void removeExpiredRows(long cutoffMs) {
    applyUpdate(
        table -> {
          table.rowsByKey.values().removeIf(row -> row.timestampMs() < cutoffMs);
          table.maxCutoffMs = Math.max(table.maxCutoffMs, cutoffMs);
        });
  }

  @Override
  public long getExpiryMs(long timestampMs) {
    return timestampMs + 1;
  }

  @Override
  public long getCutoffMs() {
    return maxCutoffMs;
  }

  @Override
  public Optional<TableAnchor> getAnchor() {
    return anchor;
  }

  @Override
  public void raiseAnchor(TableAnchor newAnchor) {
    if (anchor.isEmpty() || anchor.get().index() < newAnchor.index()) {
      applyUpdate(table -> table.anchor = Optional.of(newAnchor));
    }
  }

  @Override
  public void clearTable() {
    applyUpdate(
        table -> {
          table.rowsByKey.clear();
          table.nextSequences.clear();
          table.anchor = Optional.empty();
          table.maxCutoffMs = Long.MIN_VALUE;
        });
  }

  @Override
  public Optional<PreviousTable> findPreviousTable() {
    return Optional.empty();
  }

  private void applyUpdate(Consumer<MemoryKeyTable> update) {
    onUpdate.run();
    updates.add(update);
    update.accept(this);
  }
}
