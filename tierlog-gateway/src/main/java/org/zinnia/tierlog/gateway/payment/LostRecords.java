package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * The keys of consecutive records of one stream that no replica serves, from a {@link LegacyTable}.
 *
 * @param endSequence follows the last of those records
 */
record LostRecords(List<KeyTable.Row> rows, long endSequence, TableAnchor anchor) {
  /**
   * Returns the records from {@code firstId} up to one that the log serves. It blocks.
   *
   * @throws IncompleteTableException unless {@code table} is shown to know {@code firstId}
   */
  static LostRecords copyFrom(LegacyTable table, LogAccess log, InstructionId firstId) {
    TableAnchor anchor = table.getAnchor().orElseThrow();
    long endSequence = findServedSequence(log, firstId, table.getNextSequence(firstId.stream()));
    if (endSequence <= firstId.sequence() || !TableCheck.isInLog(log, anchor)) {
      throw IncompleteTableException.forLostRecord(firstId);
    }
    long precedingSequence = Math.max(0, firstId.sequence() - 1);
    NavigableMap<Long, KeyTable.Row> rows =
        table.scanRows(withSequence(firstId, precedingSequence), endSequence);
    KeyTable.Row precedingRow = rows.remove(firstId.sequence() - 1);
    long minIndex =
        precedingRow == null ? findMinIndex(log, firstId) : precedingRow.saved().index() + 1;
    long firstRetainedIndex = findFirstRetainedIndex(log, table);
    long knownEnd = firstId.sequence();
    // Below firstRetainedIndex, a record without a row may be a payment that the table forgot.
    for (; knownEnd < endSequence; knownEnd++) {
      KeyTable.Row row = rows.get(knownEnd);
      if (row != null) {
        minIndex = row.saved().index() + 1;
      } else if (minIndex < firstRetainedIndex) {
        break;
      }
    }
    if (knownEnd == firstId.sequence()) {
      throw IncompleteTableException.forLostRecord(firstId);
    }
    return new LostRecords(List.copyOf(rows.headMap(knownEnd).values()), knownEnd, anchor);
  }

  /** A lost record takes seconds to probe, so this doubles the distance and probes in parallel. */
  private static long findServedSequence(LogAccess log, InstructionId lostId, long endSequence) {
    Map<Long, CompletableFuture<Optional<LogEntry>>> probes = new TreeMap<>();
    for (long distance = 1; distance < endSequence - lostId.sequence(); distance *= 2) {
      long sequence = lostId.sequence() + distance;
      probes.put(sequence, log.findEntry(withSequence(lostId, sequence)));
    }
    return probes.entrySet().stream()
        .filter(probe -> probe.getValue().join().isPresent())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(endSequence);
  }

  /** Returns a lower bound of the index of {@code id}. */
  private static long findMinIndex(LogAccess log, InstructionId id) {
    return id.sequence() == 0
        ? 0
        : log.findEntry(withSequence(id, id.sequence() - 1))
            .join()
            .map(entry -> entry.index() + 1)
            .orElse(0L);
  }

  private static long findFirstRetainedIndex(LogAccess log, LegacyTable table) {
    return table.getCutoffMs() <= 0
        ? 0
        : log.findBlockAfter(table.getCutoffMs() - 1)
            .join()
            .map(BlockBounds::firstIndex)
            .orElse(Long.MAX_VALUE);
  }

  private static InstructionId withSequence(InstructionId id, long sequence) {
    return new InstructionId(id.member(), id.stream(), sequence);
  }
}
