package org.zinnia.tierlog.gateway.payment;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a table whose last record a recovery plan has discarded shares with the resumed log. */
final class TruncatedTable {
  private final TableSummary summary;
  private final long termEndIndex;

  /**
   * By stream, the sequence after the last row or skipped record that its index proves to be kept.
   */
  private final Map<Integer, Long> keptRowEnds = new HashMap<>();

  private final NavigableMap<Long, WriterStart> starts = new TreeMap<>();

  /** The last writer of the table that is also one of the resumed log. */
  private @Nullable WriterStart keptStart;

  private long keptStartEndIndex;
  private WriterStart.StreamEnds ownedEnds = _ -> 0;

  private TruncatedTable(TableSummary summary, long termEndIndex) {
    this.summary = summary;
    this.termEndIndex = termEndIndex;
  }

  /**
   * Returns null if {@code rows} are damaged, or of a cluster that was formatted again. It blocks.
   *
   * @param presentTable one of the resumed log
   */
  static @Nullable TruncatedTable tryRead(
      LogAccess log,
      int member,
      TableSummary summary,
      RocksKeyTable.RowSource rows,
      KeyTable presentTable)
      throws IOException {
    TruncatedTable table =
        new TruncatedTable(summary, log.getTermEndIndex(summary.anchor().orElseThrow().logTerm()));
    if (!rows.tryReadRows(
        row -> table.addRow(RowCodec.decodeValue(member, row.value().toArray())))) {
      return null;
    }
    summary.gap().ifPresent(gap -> gap.ranges().forEach(table::addSkippedRange));
    // The fingerprint is ordered with the first start record, so a plan may have discarded both.
    WriterStart firstStart = table.starts.get(0L);
    if ((firstStart == null || firstStart.isKeptIn(log))
        && !LogFingerprint.isInLog(log, member, summary::getNextSequence)) {
      return null;
    }
    WriterStart start =
        table.starts.reversed().values().stream()
            .filter(other -> other.isKeptIn(log))
            .findFirst()
            .orElse(null);
    if (start == null) {
      return table;
    }
    table.keptStart = start;
    table.keptStartEndIndex = log.getTermEndIndex(start.logTerm());
    table.ownedEnds = start.findOwnedEnds(log, member, presentTable);
    boolean isIntact =
        rows.tryReadRows(
            row -> table.addRowOf(start, RowCodec.decodeValue(member, row.value().toArray())));
    return isIntact ? table : null;
  }

  /** Returns an index below which the resumed log is the table's. */
  long getTermEndIndex() {
    return termEndIndex;
  }

  /** Returns an index above that of every shared record. */
  long getEndIndex() {
    return Math.max(termEndIndex, keptStartEndIndex);
  }

  /**
   * Returns a sequence below which each record of {@code stream} that the resumed log has below
   * {@code horizonIndex} is the table's own.
   */
  long getSharedEnd(int stream, long horizonIndex) {
    if (horizonIndex <= termEndIndex) {
      return summary.getNextSequence(stream);
    }
    return Math.max(
        keptRowEnds.getOrDefault(stream, 0L),
        keptStart == null ? 0 : getSharedEndAfter(keptStart, stream));
  }

  private long getSharedEndAfter(WriterStart start, int stream) {
    if (StreamSet.isWritable(stream)) {
      return Math.min(getTableEnd(start, stream), ownedEnds.getEndSequence(stream));
    }
    return switch (stream) {
      case StreamSet.START_STREAM -> start.sequence() + 1;
      case StreamSet.GENERATION_STREAM -> 0;
      // Only releases without start records have paid on the other streams.
      default -> summary.getNextSequence(stream);
    };
  }

  /**
   * Returns a sequence below which the table has no record of a later writer than {@code start}.
   */
  private long getTableEnd(WriterStart start, int stream) {
    return summary.getNextSequence(StreamSet.START_STREAM) == start.sequence() + 1
        ? summary.getNextSequence(stream)
        : starts.getOrDefault(start.sequence() + 1, start).getFirstSequence(stream);
  }

  private void addRow(SavedPayment row) {
    WriterStart.parseRow(row).ifPresent(start -> starts.put(start.sequence(), start));
    keepIfBelow(termEndIndex, row);
  }

  private void addSkippedRange(KeyGap.SkippedRange range) {
    if (range.endIndex() <= termEndIndex) {
      keptRowEnds.merge((int) range.stream(), range.endSequence(), Math::max);
    }
  }

  /** A writer's rows are of its own term, which may have ended elsewhere than the table's. */
  private void addRowOf(WriterStart start, SavedPayment row) {
    int stream = row.id().stream();
    if (StreamSet.isWritable(stream) && row.id().sequence() < getTableEnd(start, stream)) {
      keepIfBelow(keptStartEndIndex, row);
    }
  }

  private void keepIfBelow(long endIndex, SavedPayment row) {
    if (row.hasIndex() && row.index() < endIndex) {
      keptRowEnds.merge(row.id().stream(), row.id().sequence() + 1, Math::max);
    }
  }
}
