package org.zinnia.tierlog.gateway.payment;

import java.lang.System.Logger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Adds to a {@link KeyTable} the unexpired payments that it lacks. A stream has no gaps, so the
 * table is complete when it has seen each sequence, whichever replicas answered.
 */
final class KeyRecovery {
  private static final Logger LOGGER = System.getLogger(KeyRecovery.class.getName());
  private static final long PROGRESS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  /** An ISO 20022 record costs a decryption. For fewer records, waking other threads costs more. */
  private static final int MIN_PARALLEL_RECORDS = 256;

  private final LogAccess log;
  private final StreamSet streams;
  private final KeyTable table;
  private final MessageCipher cipher;
  private final Map<Integer, Long> endSequences;
  private final Map<Integer, Long> nextSequences = new HashMap<>();

  /** The last look-up of each stream, which stays valid until the stream advances. */
  private final Map<InstructionId, CompletableFuture<LogEntry>> lookUps = new HashMap<>();

  private long lastProgressNs = System.nanoTime();

  /** All sequences below {@code endSequences} must be ordered. */
  KeyRecovery(
      LogAccess log,
      StreamSet streams,
      KeyTable table,
      MessageCipher cipher,
      Map<Integer, Long> endSequences) {
    this.log = log;
    this.streams = streams;
    this.table = table;
    this.cipher = cipher;
    this.endSequences = endSequences;
  }

  /** Blocks until the table holds every payment that was accepted at or after {@code cutoffMs}. */
  void recoverKeys(long cutoffMs) {
    endSequences.forEach(
        (stream, endSequence) -> {
          long storedSequence = table.getNextSequence(stream);
          Checks.checkArgument(
              storedSequence < endSequence,
              "the key table is of another log: it is at sequence %d of stream %d, the log at %d",
              storedSequence,
              stream,
              endSequence);
          nextSequences.put(stream, skipExpired(stream, storedSequence, endSequence, cutoffMs));
        });
    while (countMissingRecords() > 0) {
      readRecordsFrom(findNextIndex());
    }
  }

  /** Bisects for a sequence below which every payment was accepted before {@code cutoffMs}. */
  private long skipExpired(int stream, long firstSequence, long endSequence, long cutoffMs) {
    long skippedEnd = firstSequence;
    long low = firstSequence;
    long high = endSequence - 1;
    // The first probe ends the search in the usual case, when nothing missing has expired.
    for (long probe = low; low < high; probe = (low + high) / 2) {
      Optional<GatewayRecord> expired =
          GatewayRecord.parse(log.readEntry(streams.createId(stream, probe)).join().instruction())
              .filter(parsed -> parsed.timestampMs() < cutoffMs);
      if (expired.isEmpty()) {
        high = probe;
      } else {
        low = probe + 1;
        // A delayed filler can follow a younger payment, but not by more than the window.
        boolean isFiller = expired.get().kind() == GatewayRecord.Kind.FILLER;
        skippedEnd = Math.max(skippedEnd, isFiller ? low - streams.window() : low);
      }
    }
    return skippedEnd;
  }

  /** Returns the lowest index of a missing record, which skips the other members' traffic. */
  private long findNextIndex() {
    List<InstructionId> ids =
        streams.getStreams().stream()
            .filter(this::isIncomplete)
            .map(stream -> streams.createId(stream, getNextSequence(stream)))
            .toList();
    lookUps.keySet().retainAll(ids);
    ids.forEach(id -> lookUps.computeIfAbsent(id, log::readEntry));
    return lookUps.values().stream().mapToLong(entry -> entry.join().index()).min().orElseThrow();
  }

  /** Reads pages of the log until one has no missing record, each while it stores the last. */
  private void readRecordsFrom(long firstIndex) {
    long index = firstIndex;
    CompletableFuture<List<LogEntry>> nextPage = log.readEntries(index);
    while (nextPage != null) {
      List<LogEntry> entries = nextPage.join();
      index += entries.size();
      List<LogEntry> records = takeMissingRecords(entries);
      long missingCount = countMissingRecords();
      nextPage = missingCount > 0 && !records.isEmpty() ? log.readEntries(index) : null;
      table.addRows(
          StreamSupport.stream(records.spliterator(), records.size() >= MIN_PARALLEL_RECORDS)
              .map(this::createRow)
              .flatMap(Optional::stream)
              .toList(),
          nextSequences);
      reportProgress(index, missingCount);
    }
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

  private Optional<KeyTable.Row> createRow(LogEntry entry) {
    GatewayRecord parsed = GatewayRecord.parse(entry.instruction()).orElse(null);
    if (parsed == null || parsed.payment() == null) {
      return Optional.empty();
    }
    Payment payment = cipher.restoreDigest(parsed.payment());
    SavedPayment saved = new SavedPayment(entry.id(), entry.index(), payment.computeDigest());
    return Optional.of(new KeyTable.Row(payment.idempotencyKey(), parsed.timestampMs(), saved));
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
