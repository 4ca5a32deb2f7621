package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * A key table as it was before it was emptied, as by an upgrade or a changed retention. It is kept
 * until the rebuild is complete, because it may be the only copy of a lost block's keys. Its
 * methods block.
 */
public final class PreviousTable {
  /** The keys of consecutive records of one stream, which end before {@code endSequence}. */
  record RecordRange(List<KeyTable.Row> rows, long endSequence, TableAnchor anchor) {}

  /** The shortest retention that version 0.2.0 accepts. */
  private static final Duration MIN_RETENTION = Duration.ofHours(1);

  private final RocksKeyTable current;

  PreviousTable(RocksKeyTable current) {
    this.current = current;
  }

  /**
   * Returns the records from {@code firstId}, which the log does not serve, up to one that it does.
   *
   * @throws IllegalStateException unless this table is shown to know {@code firstId} of this log
   */
  RecordRange readLostRecords(LogAccess log, InstructionId firstId, RetentionClock clock) {
    try (RocksKeyTable table = current.openPreviousTable()) {
      long endSequence = findServedSequence(log, firstId, table.getNextSequence(firstId.stream()));
      checkKnown(firstId, endSequence);
      TableAnchor anchor = verifyTable(log, table, firstId.member(), clock);
      NavigableMap<Long, KeyTable.Row> rows = new TreeMap<>();
      LongSummaryStatistics rowIndexes = new LongSummaryStatistics();
      table.scanRows(
          (key, saved) -> {
            rowIndexes.accept(saved.index());
            InstructionId id = saved.id();
            if (id.stream() == firstId.stream()
                && id.sequence() >= firstId.sequence() - 1
                && id.sequence() < endSequence) {
              rows.put(id.sequence(), new KeyTable.Row(key, anchor.timestampMs(), saved));
            }
          });
      KeyTable.Row precedingRow = rows.remove(firstId.sequence() - 1);
      long minIndex =
          precedingRow == null ? findMinIndex(log, firstId) : precedingRow.saved().index() + 1;
      long knownEnd =
          hasAllRowsFrom(log, table, rowIndexes.getMin(), minIndex, clock)
              ? endSequence
              : firstId.sequence();
      while (rows.containsKey(knownEnd)) {
        knownEnd++;
      }
      checkKnown(firstId, knownEnd);
      return new RecordRange(List.copyOf(rows.headMap(knownEnd).values()), knownEnd, anchor);
    }
  }

  /** The current table must be complete. */
  void deleteTable() {
    current.deletePreviousTable();
  }

  private static void checkKnown(InstructionId id, long endSequence) {
    Checks.checkState(
        id.sequence() < endSequence,
        "no replica returns instruction %s, and the previous key table lacks it",
        id);
  }

  /** A lost record takes seconds to probe, so this doubles the distance and probes in parallel. */
  private static long findServedSequence(LogAccess log, InstructionId lostId, long endSequence) {
    Map<Long, CompletableFuture<Optional<LogEntry>>> probes = new TreeMap<>();
    for (long distance = 1; distance < endSequence - lostId.sequence(); distance *= 2) {
      long sequence = lostId.sequence() + distance;
      probes.put(
          sequence, log.findEntry(new InstructionId(lostId.member(), lostId.stream(), sequence)));
    }
    return probes.entrySet().stream()
        .filter(probe -> probe.getValue().join().isPresent())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(endSequence);
  }

  private TableAnchor verifyTable(
      LogAccess log, RocksKeyTable table, int member, RetentionClock clock) {
    TableAnchor anchor = table.getAnchor().orElseGet(() -> createAnchorFromLastRow(log, table));
    // The clock's retention includes a margin, which a table does not store.
    Duration retention =
        clock.getRetention().minus(current.getRetention()).plus(table.getRetention());
    Checks.checkState(
        TableCheck.matchesRecords(
            log,
            table,
            StreamSet.createReserved(member).fetchNextSequences(log),
            retention,
            clock.fetchCutoffMs()),
        "the previous key table is of another log");
    return anchor;
  }

  /** Tables of 0.2.0 have no anchor. */
  private static TableAnchor createAnchorFromLastRow(LogAccess log, RocksKeyTable table) {
    NavigableMap<Long, Map.Entry<String, SavedPayment>> lastRow = new TreeMap<>();
    table.scanRows(
        (key, saved) -> {
          lastRow.put(saved.index(), Map.entry(key, saved));
          lastRow.headMap(lastRow.lastKey()).clear();
        });
    Checks.checkState(!lastRow.isEmpty(), "the previous key table has no row to verify it by");
    String key = lastRow.lastEntry().getValue().getKey();
    SavedPayment saved = lastRow.lastEntry().getValue().getValue();
    Optional<LogEntry> entry =
        log.findEntry(saved.id()).join().filter(found -> found.index() == saved.index());
    Checks.checkState(
        entry
            .flatMap(found -> GatewayRecord.parse(found.instruction()))
            .map(GatewayRecord::payment)
            .filter(payment -> payment.idempotencyKey().equals(key))
            .isPresent(),
        "cannot verify the previous key table: no replica returns its last payment, at index %d",
        saved.index());
    return TableAnchor.fromEntry(
        entry.orElseThrow(),
        log.findBlock(saved.index())
            .join()
            .map(BlockBounds::timestampMs)
            .orElseGet(log::getCertifiedTimeMs),
        TableAnchor.UNKNOWN_TERM);
  }

  /** Returns a lower bound of the index of {@code id}. */
  private static long findMinIndex(LogAccess log, InstructionId id) {
    return id.sequence() == 0
        ? 0
        : log.findEntry(new InstructionId(id.member(), id.stream(), id.sequence() - 1))
            .join()
            .map(entry -> entry.index() + 1)
            .orElse(0L);
  }

  /** Under a raised retention, a record without a row may be a payment that had expired. */
  private static boolean hasAllRowsFrom(
      LogAccess log, RocksKeyTable table, long firstRowIndex, long minIndex, RetentionClock clock) {
    // A table of 0.2.0 states no cutoff, but it has removed the oldest rows first.
    boolean hasCutoff = !table.getRetention().isZero();
    long maxCutoffMs =
        hasCutoff ? table.getCutoffMs() : log.getCertifiedTimeMs() - MIN_RETENTION.toMillis();
    return (!hasCutoff && firstRowIndex < minIndex)
        || maxCutoffMs <= clock.fetchCutoffMs()
        || log.findBlockAfter(maxCutoffMs - 1)
            .join()
            .filter(block -> block.firstIndex() <= minIndex)
            .isPresent();
  }
}
