package org.zinnia.tierlog.gateway.payment;

import java.io.IOException;
import java.lang.System.Logger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.PrunedHistoryException;

/**
 * Restores the keys of pruned records from copies that are no table of the present log: the keys
 * that this gateway stored before it signed them, and tables of a log that a recovery plan has
 * truncated. The methods block.
 *
 * @param unindexedIds takes the identifier of each row that is added without its index
 */
record PrunedKeyRecovery(
    KeyCheckpoints.ReceiptAccess log,
    int member,
    RocksKeyTable table,
    Set<InstructionId> unindexedIds) {
  private static final Logger LOGGER = System.getLogger(PrunedKeyRecovery.class.getName());

  /** Returns whether the table now covers {@code missingId}, its next record of that stream. */
  boolean tryRestore(InstructionId missingId) throws IOException {
    PrunedHistoryException horizon = log.findLowestHorizonAbove(missingId).join().orElse(null);
    return horizon != null
        && (tryRestoreSignedKeys(missingId, horizon)
            || tryRestorePreviousTable(summary -> summary.coversRecord(missingId)));
  }

  /** Like {@link #tryRestoreTruncatedTable}, for the table from before the last rebuild. */
  boolean tryRestorePreviousTable(Predicate<TableSummary> isUseful) throws IOException {
    return table.readPreviousTable(
        (summary, rows) -> tryRestoreTruncatedTable(isUseful, summary, rows));
  }

  /** Returns whether signed keys have supplied records that the table has skipped. */
  boolean tryReduceGap() {
    boolean isReduced = false;
    Map<WriterStart, WriterStart.StreamEnds> ownedEnds = new HashMap<>();
    for (int stream : StreamSet.createWritable(member).getStreams()) {
      for (SignedKeys bundle : table.listSignedKeys(stream)) {
        for (var range : table.getGap().map(gap -> gap.listRangesOf(bundle)).orElse(List.of())) {
          long endSequence = Math.min(range.endSequence(), findOwnedEnd(bundle, ownedEnds));
          if (range.firstSequence() < endSequence) {
            table.addRows(restoreRecords(bundle, range.firstSequence(), endSequence), Map.of());
            table.setGap(
                table
                    .getGap()
                    .orElseThrow()
                    .removeRecords(stream, range.firstSequence(), endSequence));
            isReduced = true;
          }
        }
      }
    }
    return isReduced;
  }

  private boolean tryRestoreSignedKeys(InstructionId missingId, PrunedHistoryException horizon) {
    int stream = missingId.stream();
    long sequence = missingId.sequence();
    Map<WriterStart, WriterStart.StreamEnds> ownedEnds = new HashMap<>();
    List<KeyTable.Row> rows = new ArrayList<>();
    for (SignedKeys bundle : table.listSignedKeys(stream)) {
      long endSequence = Math.min(bundle.getEndSequence(), horizon.getFirstSequence());
      if (bundle.firstSequence() <= sequence && sequence < endSequence) {
        endSequence = Math.clamp(findOwnedEnd(bundle, ownedEnds), sequence, endSequence);
        rows.addAll(restoreRecords(bundle, sequence, endSequence));
        sequence = endSequence;
      }
    }
    if (sequence == missingId.sequence()) {
      return false;
    }
    table.raiseAnchor(
        TableAnchor.forPrunedRecord(
            log, new InstructionId(member, stream, sequence - 1), horizon.getFirstIndex()));
    table.addRows(rows, Map.of(stream, sequence));
    LOGGER.log(
        Logger.Level.INFO,
        "restored " + rows.size() + " signed keys of pruned records, from " + missingId + " on");
    return true;
  }

  /**
   * A writer signs one record for each identifier, so below the result the log has the bundle's.
   */
  private long findOwnedEnd(SignedKeys bundle, Map<WriterStart, WriterStart.StreamEnds> cache) {
    return cache
        .computeIfAbsent(bundle.start(), start -> start.findOwnedEnds(log, member, table))
        .getEndSequence(bundle.stream());
  }

  /** Applies the cutoffs among records that the log has, and returns the rows of the others. */
  private List<KeyTable.Row> restoreRecords(
      SignedKeys bundle, long firstSequence, long endSequence) {
    List<KeyTable.Row> rows = new ArrayList<>();
    for (long sequence = firstSequence; sequence < endSequence; sequence++) {
      SignedKeys.Key key = bundle.keys().get((int) (sequence - bundle.firstSequence()));
      if (key.key().equals(EncodedPayment.CUTOFF_KEY)) {
        GatewayRecord.parseCutoffMs(key.digest()).ifPresent(table::raiseCutoff);
      } else if (!key.digest().isEmpty()) {
        InstructionId id = new InstructionId(member, bundle.stream(), sequence);
        SavedPayment saved = new SavedPayment(id, SavedPayment.UNKNOWN_INDEX, key.digest());
        rows.add(new KeyTable.Row(key.key(), saved, key.isMessage()));
        unindexedIds.add(id);
      }
    }
    return rows;
  }

  /**
   * Adds the pruned or skipped records that another table shares with the resumed log, if a
   * recovery plan has discarded that table's last record and {@code isUseful} accepts them.
   */
  boolean tryRestoreTruncatedTable(
      Predicate<TableSummary> isUseful, TableSummary other, RocksKeyTable.RowSource source)
      throws IOException {
    if (other.anchor().filter(last -> last.isDiscardedIn(log)).isEmpty() || !isUseful.test(other)) {
      return false;
    }
    TruncatedTable truncated = TruncatedTable.tryRead(log, member, other, source, table);
    if (truncated == null) {
      return false;
    }
    Map<Long, Long> endSequences = new TreeMap<>();
    long endIndex = 0;
    for (KeyGap.SkippedRange range : listUnavailableRanges(other)) {
      long sharedEnd = truncated.getSharedEnd((int) range.stream(), range.endIndex());
      endSequences.merge(range.stream(), Math.min(sharedEnd, range.endSequence()), Math::max);
      endIndex = Math.max(endIndex, Math.min(range.endIndex(), truncated.getEndIndex()));
    }
    Optional<InstructionId> sharedId =
        endSequences.entrySet().stream()
            .filter(end -> end.getValue() > 0)
            .map(end -> new InstructionId(member, end.getKey().intValue(), end.getValue() - 1))
            .findFirst();
    if (sharedId.isEmpty()) {
      return false;
    }
    long sharedEndIndex = endIndex;
    TableSummary shared =
        new TableSummary(
            other.owner(),
            endSequences,
            other.writeCount(),
            other.cutoffMs(),
            Optional.of(TableAnchor.forPrunedRecord(log, sharedId.get(), endIndex)),
            other
                .gap()
                .map(
                    gap ->
                        gap.truncateTo(endSequences, sharedEndIndex, truncated.getTermEndIndex())));
    if (!isUseful.test(shared)) {
      return false;
    }
    table.mergeRows(
        shared,
        consumer ->
            source.tryReadRows(
                row -> {
                  if (shared.coversRecord(decodeRow(row).id())) {
                    consumer.accept(row);
                  }
                }));
    LOGGER.log(
        Logger.Level.INFO,
        "restored the keys below index " + endIndex + " from before a recovery plan");
    return true;
  }

  /** Returns the pruned records of the streams of {@code other}, and the table's own gap. */
  private List<KeyGap.SkippedRange> listUnavailableRanges(TableSummary other) {
    List<KeyGap.SkippedRange> ranges = new ArrayList<>();
    for (long stream : other.nextSequences().keySet()) {
      InstructionId firstId = new InstructionId(member, (int) stream, 0);
      log.findHorizonAbove(firstId)
          .join()
          .ifPresent(horizon -> ranges.addAll(KeyGap.fromHorizon(firstId, horizon).ranges()));
    }
    table.getGap().ifPresent(gap -> ranges.addAll(gap.ranges()));
    return ranges;
  }

  private SavedPayment decodeRow(CheckpointFile.Row row) {
    return RowCodec.decodeValue(member, row.value().toArray());
  }
}
