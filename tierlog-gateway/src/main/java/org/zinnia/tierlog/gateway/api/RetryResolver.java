package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.iso20022.FileTransaction;
import org.zinnia.tierlog.gateway.iso20022.PaymentFile;
import org.zinnia.tierlog.gateway.iso20022.StatusReport;
import org.zinnia.tierlog.gateway.iso20022.StatusReport.LogResult;
import org.zinnia.tierlog.gateway.payment.GatewayRecord;
import org.zinnia.tierlog.gateway.payment.LoggedRecord;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.RejectionRecord;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Decides which transactions of one file are the payments that the log holds under their keys. The
 * writer recognises only identical bytes, so any other transaction is compared with the log's own
 * message. It blocks.
 */
final class RetryResolver {
  private static final int MAX_READS_IN_FLIGHT = 16;

  /** Indexes within this distance of the first one are read as one range. */
  private static final int MAX_RANGE_LENGTH = 512;

  private final TierlogClient client;
  private final FreshCheckpoints checkpoints;
  private final MessageCipher cipher;
  private final long deadlineNs;

  /** The transactions that must be compared, by the index of their key's payment. */
  private final NavigableMap<Long, List<FileTransaction>> candidates = new TreeMap<>();

  RetryResolver(
      TierlogClient client, FreshCheckpoints checkpoints, MessageCipher cipher, long deadlineNs) {
    this.client = client;
    this.checkpoints = checkpoints;
    this.cipher = cipher;
    this.deadlineNs = deadlineNs;
  }

  /** Returns what the log holds, given the writer's results. Both maps are by position. */
  Map<Integer, LogResult> resolveResults(
      PaymentFile file, Map<Integer, SubmitResult> writerResults) {
    Map<Integer, LogResult> results = new HashMap<>();
    for (FileTransaction transaction : file.transactions()) {
      SubmitResult result = writerResults.get(transaction.position());
      if (result == null) {
        continue;
      }
      if (result.status() == SubmitResult.Status.OUTCOME_UNKNOWN) {
        results.put(
            transaction.position(),
            new StatusReport.Unknown(
                "the gateway has lost or forgotten keys, or cannot decrypt them, and this may be one"));
      } else if (transaction.payment() != null && result.status() != SubmitResult.Status.CONFLICT) {
        results.put(transaction.position(), new StatusReport.Ordered(result.index()));
      } else {
        candidates.computeIfAbsent(result.index(), _ -> new ArrayList<>()).add(transaction);
      }
    }
    // Another gateway may have saved the payment.
    if (!candidates.isEmpty() && candidates.lastKey() >= client.getFloor()) {
      checkpoints.fetchCheckpoint(deadlineNs);
    }
    Stream.iterate(
            candidates.ceilingKey(0L),
            Objects::nonNull,
            firstIndex -> candidates.ceilingKey(firstIndex + MAX_RANGE_LENGTH))
        .gather(Gatherers.mapConcurrent(MAX_READS_IN_FLIGHT, this::resolveRange))
        .forEach(results::putAll);
    return results;
  }

  private Map<Integer, LogResult> resolveRange(long firstIndex) {
    Map<Integer, LogResult> results = new HashMap<>();
    NavigableMap<Long, List<FileTransaction>> remaining =
        candidates.subMap(firstIndex, true, firstIndex + MAX_RANGE_LENGTH, false);
    while (!remaining.isEmpty()) {
      long index = remaining.firstKey();
      int count = (int) (remaining.lastKey() - index) + 1;
      var read = client.readRange(index, count);
      long firstRetainedIndex =
          awaitResult(
              read.handle(
                  (_, failure) ->
                      Optional.ofNullable(failure)
                          .flatMap(PrunedHistoryException::findIn)
                          .map(PrunedHistoryException::getFirstIndex)
                          .orElse(index)),
              deadlineNs);
      if (firstRetainedIndex > index) {
        for (var pruned : remaining.entrySet()) {
          for (FileTransaction transaction : pruned.getValue()) {
            if (pruned.getKey() < firstRetainedIndex) {
              results.put(
                  transaction.position(),
                  new StatusReport.Unknown(
                      "its key is in use at index " + pruned.getKey() + ", which is pruned"));
            }
          }
        }
        remaining = new TreeMap<>(remaining).tailMap(firstRetainedIndex, true);
        continue;
      }
      List<LogEntry> entries = awaitResult(read, deadlineNs).entries();
      if (entries.isEmpty()) {
        throw new ApiException(
            ApiException.Kind.UNAVAILABLE,
            "no replica has returned index " + index + "; repeat the same request");
      }
      for (LogEntry entry : entries) {
        for (FileTransaction transaction : remaining.getOrDefault(entry.index(), List.of())) {
          results.put(transaction.position(), compareEntry(transaction, entry));
        }
      }
      remaining = remaining.tailMap(entries.getLast().index(), false);
    }
    return results;
  }

  private LogResult compareEntry(FileTransaction transaction, LogEntry entry) {
    LoggedRecord logged = cipher.readRecord(entry.instruction());
    if (logged.isUnreadable()) {
      return new StatusReport.Unknown(
          "it cannot be compared with the record at index %d: the gateway needs the decryption key of that time as --previous-key"
              .formatted(entry.index()));
    }
    Optional<GatewayRecord> parsed = logged.content();
    RejectionRecord rejection = parsed.map(GatewayRecord::rejection).orElse(null);
    if (rejection != null) {
      return new StatusReport.Rejected(entry.index(), rejection.reasonCode());
    }
    Payment saved = parsed.map(GatewayRecord::payment).orElse(null);
    if (parsed
        .map(GatewayRecord::findKey)
        .filter(key -> key.equalsIgnoreCase(transaction.key()))
        .isEmpty()) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          "index "
              + entry.index()
              + " does not hold the key "
              + transaction.key()
              + "; repeat the same request");
    }
    Payment payment = transaction.payment();
    if (saved == null
        || !saved.isEncrypted()
        || (payment != null && payment.transfer().amount() != saved.transfer().amount())) {
      return new StatusReport.Conflict(entry.index());
    }
    try {
      Bytes message =
          cipher
              .readAttachment(saved)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "the gateway needs the client key of that time as --previous-key"));
      return transaction.isRetryOf(saved.transfer().withAttachment(message))
          ? new StatusReport.Ordered(entry.index())
          : new StatusReport.Conflict(entry.index());
    } catch (IllegalArgumentException e) {
      return new StatusReport.Unknown(
          "it cannot be compared with the payment at index %d: %s"
              .formatted(entry.index(), e.getMessage()));
    }
  }
}
