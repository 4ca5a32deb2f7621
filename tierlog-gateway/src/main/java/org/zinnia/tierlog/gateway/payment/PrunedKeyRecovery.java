package org.zinnia.tierlog.gateway.payment;

import java.io.IOException;
import java.lang.System.Logger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.PrunedHistoryException;

/**
 * Restores the keys of pruned records from copies that are no table of the present log: the keys
 * that this gateway stored before it signed them, and tables of a log that a recovery plan has
 * truncated. The methods block.
 */
record PrunedKeyRecovery(KeyCheckpoints.ReceiptAccess log, int member, RocksKeyTable table) {
  private static final Logger LOGGER = System.getLogger(PrunedKeyRecovery.class.getName());

  /** Returns whether the table now covers {@code missingId}, its next record of that stream. */
  boolean tryRestore(InstructionId missingId) throws IOException {
    PrunedHistoryException horizon = log.findHorizonAbove(missingId).join().orElse(null);
    return horizon != null
        && (tryRestoreSignedKeys(missingId, horizon)
            || table.readPreviousTable(
                (summary, rows) -> tryRestoreTruncatedTable(missingId, summary, rows)));
  }

  /** A writer signs one record for each identifier, so its generation shows which was ordered. */
  private boolean tryRestoreSignedKeys(InstructionId missingId, PrunedHistoryException horizon) {
    int stream = missingId.stream();
    long sequence = missingId.sequence();
    Map<WriterGeneration, Boolean> spansHorizon = new HashMap<>();
    List<KeyTable.Row> rows = new ArrayList<>();
    for (SignedKeys bundle : table.listSignedKeys(stream)) {
      long endSequence = Math.min(bundle.getEndSequence(), horizon.getFirstSequence());
      if (bundle.firstSequence() <= sequence
          && sequence < endSequence
          && spansHorizon.computeIfAbsent(
              bundle.generation(),
              generation -> lastedUntil(generation, horizon.getFirstIndex()))) {
        for (; sequence < endSequence; sequence++) {
          SignedKeys.Key key = bundle.keys().get((int) (sequence - bundle.firstSequence()));
          if (!key.digest().isEmpty()) {
            SavedPayment saved =
                new SavedPayment(
                    new InstructionId(member, stream, sequence),
                    SavedPayment.UNKNOWN_INDEX,
                    key.digest());
            rows.add(new KeyTable.Row(key.key(), saved, key.isMessage()));
          }
        }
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
   * Returns whether no other writer has started below {@code endIndex} after {@code generation}.
   */
  private boolean lastedUntil(WriterGeneration generation, long endIndex) {
    log.refreshFloor().join();
    if (log.getTermEndIndex(generation.logTerm()) < endIndex) {
      return false;
    }
    long generationCount =
        log.getNextSequences(List.of(StreamSet.GENERATION_STREAM)).join().getFirst();
    if (generationCount <= generation.number()) {
      return generationCount == generation.number();
    }
    return log.findEntry(
            new InstructionId(member, StreamSet.GENERATION_STREAM, generation.number()))
        .join()
        .filter(successor -> successor.index() >= endIndex)
        .isPresent();
  }

  /**
   * Adds the pruned records that another table shares with the resumed log, if a recovery plan has
   * discarded that table's last record and they include {@code missingId}.
   */
  boolean tryRestoreTruncatedTable(
      InstructionId missingId, TableSummary other, RocksKeyTable.RowSource source)
      throws IOException {
    TableAnchor anchor = other.anchor().filter(last -> last.isDiscardedIn(log)).orElse(null);
    if (anchor == null || !other.coversRecord(missingId)) {
      return false;
    }
    long termEndIndex = log.getTermEndIndex(anchor.logTerm());
    Map<Long, Long> keptRowEnds = new HashMap<>();
    boolean isIntact =
        source.tryReadRows(
            row -> {
              SavedPayment saved = decodeRow(row);
              if (saved.hasIndex() && saved.index() < termEndIndex) {
                keptRowEnds.merge((long) saved.id().stream(), saved.id().sequence() + 1, Math::max);
              }
            });
    if (!isIntact) {
      return false;
    }
    Map<Long, Long> endSequences = new TreeMap<>();
    long endIndex = 0;
    for (var next : other.nextSequences().entrySet()) {
      long stream = next.getKey();
      PrunedHistoryException horizon =
          log.findHorizonAbove(new InstructionId(member, (int) stream, 0)).join().orElse(null);
      if (horizon != null) {
        // Above the end of the term, a pruned record may be one that another gateway has ordered.
        long sharedEnd =
            horizon.getFirstIndex() <= termEndIndex
                ? next.getValue()
                : keptRowEnds.getOrDefault(stream, 0L);
        endSequences.put(stream, Math.min(sharedEnd, horizon.getFirstSequence()));
        endIndex = Math.max(endIndex, Math.min(horizon.getFirstIndex(), termEndIndex));
      }
    }
    TableSummary shared =
        new TableSummary(
            other.owner(),
            endSequences,
            other.writeCount(),
            other.cutoffMs(),
            Optional.of(TableAnchor.forPrunedRecord(log, missingId, endIndex)),
            other.gap().map(gap -> gap.truncateTo(endSequences, termEndIndex)));
    if (!shared.coversRecord(missingId)) {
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
        "restored the pruned keys below index " + endIndex + " from before a recovery plan");
    return true;
  }

  private SavedPayment decodeRow(CheckpointFile.Row row) {
    return RowCodec.decodeValue(member, row.value().toArray());
  }
}
