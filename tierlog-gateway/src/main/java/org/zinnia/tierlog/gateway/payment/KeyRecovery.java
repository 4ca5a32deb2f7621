package org.zinnia.tierlog.gateway.payment;

import java.lang.System.Logger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;

/**
 * Adds to a {@link KeyTable} the keys and cutoffs that it lacks. A stream has no gaps, so the table
 * is complete when it has seen each sequence, whichever replicas answered.
 */
final class KeyRecovery {
  private static final Logger LOGGER = System.getLogger(KeyRecovery.class.getName());
  private static final long PROGRESS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  /** A record costs a decryption. For fewer records, waking other threads costs more. */
  private static final int MIN_PARALLEL_RECORDS = 256;

  private static final int MIN_SINGLE_READS = 256;

  private final LogAccess log;
  private final StreamSet streams;
  private final KeyTable table;
  private final Optional<LegacyTable> legacyTable;
  private final MessageCipher cipher;
  private final UnreadableRecords unreadableRecords;
  private final long logTerm;
  private final Map<Integer, Long> endSequences;
  private final Map<Integer, Long> nextSequences = new HashMap<>();

  /** The last look-up of each stream, which stays valid until the stream advances. */
  private final Map<InstructionId, CompletableFuture<Optional<LogEntry>>> lookUps = new HashMap<>();

  /** A page fails only after a timeout, so this many records are then looked up singly. */
  private long singleReadsAfterFailure = MIN_SINGLE_READS;

  private boolean expectsLostRecords;
  private long remainingSingleReads;
  private long lastProgressNs = System.nanoTime();

  /**
   * All sequences below {@code endSequences} must be ordered, and the table must be below them.
   *
   * @param logTerm the log's term before the table was last verified
   */
  KeyRecovery(
      LogAccess log,
      StreamSet streams,
      KeyTable table,
      MessageCipher cipher,
      UnreadableRecords unreadableRecords,
      Map<Integer, Long> endSequences,
      long logTerm) {
    this.log = log;
    this.streams = streams;
    this.table = table;
    this.legacyTable = table.findLegacyTable();
    this.expectsLostRecords = legacyTable.isPresent();
    this.cipher = cipher;
    this.unreadableRecords = unreadableRecords;
    this.logTerm = logTerm;
    this.endSequences = endSequences;
  }

  /** Makes each look-up give up within seconds, instead of after the SDK's read timeout. */
  void expectLostRecords() {
    expectsLostRecords = true;
  }

  /**
   * Blocks until the table covers every record below the end sequences.
   *
   * @throws IncompleteTableException if no replica serves one of them
   */
  void recoverKeys() {
    endSequences
        .keySet()
        .forEach(stream -> nextSequences.put(stream, table.getNextSequence(stream)));
    while (countMissingRecords() > 0) {
      readNextRecords();
    }
  }

  /** Continues at the first missing record, which skips the other members' traffic. */
  private void readNextRecords() {
    List<InstructionId> ids =
        streams.getStreams().stream()
            .filter(this::isIncomplete)
            .map(stream -> streams.createId(stream, getNextSequence(stream)))
            .toList();
    lookUps.keySet().retainAll(ids);
    ids.forEach(id -> lookUps.computeIfAbsent(id, this::lookUpRecord));
    List<LogEntry> records = new ArrayList<>();
    for (var lookUp : lookUps.entrySet()) {
      Optional<LogEntry> entry = lookUp.getValue().join();
      if (entry.isEmpty()) {
        copyLostRecords(lookUp.getKey());
        return;
      }
      records.add(entry.get());
    }
    readRecordsFrom(Collections.min(records, Comparator.comparingLong(LogEntry::index)));
  }

  private CompletableFuture<Optional<LogEntry>> lookUpRecord(InstructionId id) {
    return expectsLostRecords
        ? log.findEntry(id)
        : log.readEntry(id).handle((entry, _) -> Optional.ofNullable(entry));
  }

  private void copyLostRecords(InstructionId firstId) {
    LostRecords range =
        LostRecords.copyFrom(
            legacyTable.orElseThrow(() -> IncompleteTableException.forLostRecord(firstId)),
            log,
            firstId);
    nextSequences.put(firstId.stream(), range.endSequence());
    table.raiseAnchor(range.anchor());
    addLatestRows(range.rows());
  }

  /** Reads pages of the log until one has no missing record, each while it stores the last. */
  private void readRecordsFrom(LogEntry firstRecord) {
    long index = firstRecord.index();
    if (remainingSingleReads > 0) {
      remainingSingleReads--;
      storeRecords(takeMissingRecords(List.of(firstRecord)));
      reportProgress(index, countMissingRecords());
      return;
    }
    CompletableFuture<List<LogEntry>> nextPage = log.readEntries(index);
    while (nextPage != null) {
      List<LogEntry> entries = nextPage.join();
      if (entries.isEmpty()) {
        // A page also fails for a lost block that holds none of the member's records.
        remainingSingleReads = singleReadsAfterFailure;
        singleReadsAfterFailure *= 2;
        return;
      }
      singleReadsAfterFailure = MIN_SINGLE_READS;
      index += entries.size();
      List<LogEntry> records = takeMissingRecords(entries);
      long missingCount = countMissingRecords();
      nextPage = missingCount > 0 && !records.isEmpty() ? log.readEntries(index) : null;
      if (!records.isEmpty()) {
        storeRecords(records);
      }
      reportProgress(index, missingCount);
    }
  }

  /** Adds consecutive readable {@code records} of one stream that the table has skipped. */
  void storeSkippedRecords(List<LogEntry> records) {
    storeRecords(records);
    InstructionId firstId = records.getFirst().id();
    table.setGap(
        table
            .getGap()
            .orElseThrow()
            .removeRecords(
                firstId.stream(), firstId.sequence(), firstId.sequence() + records.size()));
  }

  private void storeRecords(List<LogEntry> records) {
    List<LoggedRecord> contents =
        streamOffsets(records)
            .mapToObj(offset -> cipher.readRecord(records.get(offset).instruction()))
            .toList();
    table.raiseAnchor(TableAnchor.createNext(log, logTerm, records.getLast()));
    unreadableRecords.skipRecords(records, contents);
    records.forEach(
        entry -> GatewayRecord.parseCutoffMs(entry.instruction()).ifPresent(table::raiseCutoff));
    KeyGap.recordPrefixes(table, records);
    addLatestRows(
        streamOffsets(records)
            .mapToObj(offset -> createRow(records.get(offset), contents.get(offset)))
            .flatMap(Optional::stream)
            .toList());
  }

  private static IntStream streamOffsets(List<LogEntry> records) {
    IntStream offsets = IntStream.range(0, records.size());
    return records.size() >= MIN_PARALLEL_RECORDS ? offsets.parallel() : offsets;
  }

  /** Releases before 0.4.0 paid a key again after its retention. Its latest payment counts. */
  private void addLatestRows(List<KeyTable.Row> rows) {
    Map<String, SavedPayment> stored =
        table.findPayments(rows.stream().map(KeyTable.Row::key).toList());
    table.addRows(
        rows.stream()
            .filter(
                row -> stored.getOrDefault(row.key(), row.saved()).index() <= row.saved().index())
            .toList(),
        nextSequences);
  }

  /** Returns the missing records among {@code entries}, and advances their streams. */
  private List<LogEntry> takeMissingRecords(List<LogEntry> entries) {
    List<LogEntry> records = new ArrayList<>();
    for (LogEntry entry : entries) {
      InstructionId id = entry.id();
      if (id.member() == streams.member()
          && isIncomplete(id.stream())
          && id.sequence() == getNextSequence(id.stream())) {
        nextSequences.put(id.stream(), id.sequence() + 1);
        records.add(entry);
      }
    }
    return records;
  }

  private Optional<KeyTable.Row> createRow(LogEntry entry, LoggedRecord logged) {
    GatewayRecord parsed = logged.content().orElse(null);
    UnaryOperator<String> selectSpelling =
        entry.instruction().equals(logged.instruction())
            ? UnaryOperator.identity()
            : KeySpellings::foldMixedCase;
    if (parsed != null && parsed.rejection() != null) {
      SavedPayment saved = new SavedPayment(entry.id(), entry.index(), RejectionRecord.DIGEST);
      return Optional.of(new KeyTable.Row(parsed.rejection().idempotencyKey(), saved, false));
    }
    if (parsed != null && parsed.instruction() != null) {
      SavedPayment saved =
          new SavedPayment(entry.id(), entry.index(), parsed.instruction().computeDigest());
      return Optional.of(
          new KeyTable.Row(
              selectSpelling.apply(parsed.instruction().idempotencyKey()), saved, false));
    }
    if (parsed == null || parsed.payment() == null) {
      return WriterStart.createRow(entry);
    }
    Payment payment = cipher.restoreDigest(parsed.payment());
    SavedPayment saved = new SavedPayment(entry.id(), entry.index(), payment.computeDigest());
    return Optional.of(
        new KeyTable.Row(
            selectSpelling.apply(payment.idempotencyKey()), saved, payment.isEncrypted()));
  }

  private long getNextSequence(int stream) {
    return nextSequences.getOrDefault(stream, 0L);
  }

  private boolean isIncomplete(int stream) {
    return getNextSequence(stream) < endSequences.getOrDefault(stream, 0L);
  }

  private long countMissingRecords() {
    return endSequences.entrySet().stream()
        .mapToLong(end -> end.getValue() - getNextSequence(end.getKey()))
        .sum();
  }

  private void reportProgress(long index, long missingCount) {
    if (System.nanoTime() - lastProgressNs >= PROGRESS_INTERVAL_NS) {
      lastProgressNs = System.nanoTime();
      LOGGER.log(
          Logger.Level.INFO,
          "recovering keys: at index " + index + ", " + missingCount + " records remain");
    }
  }
}
