package org.zinnia.tierlog.gateway.payment;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.zinnia.tierlog.application.Row;

/** A key table that can lose a suffix of its updates. */
final class MemoryKeyTable implements KeyTable {
  private final Map<String, Row> rowsByKey = new HashMap<>();
  private final Map<Integer, Long> nextSequences = new HashMap<>();
  private final List<Consumer<MemoryKeyTable>> updates = new ArrayList<>();

  private Optional<TableAnchor> anchor = Optional.empty();
  private Optional<KeyGap> gap = Optional.empty();
  private long maxCutoffMs;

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
  public Optional<KeyGap> getGap() {
    return gap;
  }

  @Override
  public void setGap(KeyGap newGap) {
    applyUpdate(table -> table.gap = Optional.of(newGap).filter(gap -> !gap.ranges().isEmpty()));
  }

  @Override
  public void addRows(List<Row> rows, Map<Integer, Long> sequences) {
    Map<Integer, Long> sequencesNow = Map.copyOf(sequences);
    applyUpdate(
        table -> {
          rows.stream()
              .filter(row -> !table.isForgotten(row))
              .forEach(row -> table.rowsByKey.put(row.key(), row));
          table.nextSequences.putAll(sequencesNow);
        });
  }

  /** A {@link KeyIndex} reads them only from a {@link RocksKeyTable}. */
  @Override
  public void addSignedKeys(List<SignedKeys> bundles) {}

  @Override
  public void raiseCutoff(long cutoffMs) {
    applyUpdate(
        table -> {
          table.maxCutoffMs = Math.max(table.maxCutoffMs, cutoffMs);
          table.rowsByKey.values().removeIf(table::isForgotten);
        });
  }

  @Override
  public OptionalLong findLatestKeyTimeMs(long endMs) {
    return rowsByKey.values().stream()
        .filter(row -> !row.isMessage())
        .flatMapToLong(row -> DatedKeys.parseTimeMs(row.key()).stream())
        .filter(timeMs -> timeMs < endMs)
        .max();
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
  public void clearTable(boolean keepsSignedKeys) {
    applyUpdate(
        table -> {
          table.rowsByKey.clear();
          table.nextSequences.clear();
          table.anchor = Optional.empty();
          table.gap = Optional.empty();
          table.maxCutoffMs = 0;
        });
  }

  @Override
  public Optional<LegacyTable> findLegacyTable() {
    return Optional.empty();
  }

  @Override
  public void deletePreviousTables() {}

  private boolean isForgotten(Row row) {
    return !row.isMessage() && DatedKeys.isDatedBefore(row.key(), maxCutoffMs);
  }

  private void applyUpdate(Consumer<MemoryKeyTable> update) {
    onUpdate.run();
    updates.add(update);
    update.accept(this);
  }
}
