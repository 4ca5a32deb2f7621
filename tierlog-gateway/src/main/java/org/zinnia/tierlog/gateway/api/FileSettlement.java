package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import java.io.InputStream;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.iso20022.FileTransaction;
import org.zinnia.tierlog.gateway.iso20022.Participants;
import org.zinnia.tierlog.gateway.iso20022.PaymentFile;
import org.zinnia.tierlog.gateway.iso20022.StatusReport;
import org.zinnia.tierlog.gateway.iso20022.StatusReport.LogResult;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.gateway.writer.PaymentStore;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/** Settles the transactions of a pacs.008. It blocks. Thread-safe. */
public final class FileSettlement {
  private static final int MAX_BATCH_BYTES = 768 << 10;

  /** Leaves the writer room for other callers' payments. */
  private static final int MAX_BATCHES_IN_FLIGHT = 50;

  private final Quota memory =
      new Quota(PaymentFile.MAX_MEMORY_BYTES, "bytes of pacs.008 messages in progress");
  private final Participants participants;
  private final int member;
  private final MessageCipher cipher;
  private final WriterRouter router;
  private final TierlogClient client;
  private final Duration timeout;

  FileSettlement(
      Participants participants,
      int member,
      MessageCipher cipher,
      WriterRouter router,
      TierlogClient client,
      Duration timeout) {
    this.participants = participants;
    this.member = member;
    this.cipher = cipher;
    this.router = router;
    this.client = client;
    this.timeout = timeout;
  }

  /**
   * Submits nothing unless all of {@code input} is a pacs.008. The timeout starts again at its end.
   *
   * @param charset the one that the request names, if any
   */
  public void settleFile(
      InputStream input, @Nullable Charset charset, long expiresAtMs, Consumer<StatusReport> sink) {
    try (Quota.Lease lease = memory.acquireLease(0)) {
      long logTimeMs =
          awaitResult(client.refreshFloor(), System.nanoTime() + timeout.toNanos()).timestampMs();
      PaymentFile file =
          PaymentFile.read(
              input,
              charset,
              new PaymentFile.Context(participants, member, cipher, logTimeMs, expiresAtMs),
              lease::acquireMore);
      router.checkExpiries(file.listPayments());
      long deadlineNs = System.nanoTime() + timeout.toNanos();
      Map<String, SubmitResult> results = new HashMap<>();
      splitBatches(file.listPayments()).stream()
          .gather(
              Gatherers.mapConcurrent(
                  MAX_BATCHES_IN_FLIGHT, batch -> router.submitUntilAccepted(batch, deadlineNs)))
          .flatMap(List::stream)
          .forEach(result -> results.put(result.idempotencyKey(), result));
      List<String> rejectedKeys =
          file.transactions().stream()
              .map(FileTransaction::key)
              .filter(key -> key != null && !results.containsKey(key))
              .toList();
      results.putAll(findConflicts(rejectedKeys, deadlineNs));
      Map<Integer, LogResult> logResults =
          new RetryResolver(client, cipher, deadlineNs).resolveResults(file, results);
      sink.accept(
          new StatusReport(file, logResults, fetchOutcomes(logResults.values(), deadlineNs)));
    }
  }

  /** A gateway of another version, or with another participants file, may have paid a key. */
  private Map<String, SubmitResult> findConflicts(List<String> keys, long deadlineNs) {
    Map<String, SubmitResult> conflicts = new HashMap<>();
    router
        .findPayments(keys, deadlineNs)
        .forEach(
            (key, saved) ->
                conflicts.put(
                    key,
                    new SubmitResult(
                        key, SubmitResult.Status.CONFLICT, saved.id(), saved.index())));
    return conflicts;
  }

  private Map<Long, Outcome> fetchOutcomes(Collection<LogResult> results, long deadlineNs) {
    List<Long> indexes = new ArrayList<>();
    for (LogResult result : results) {
      if (result instanceof StatusReport.Ordered(long index)) {
        indexes.add(index);
      }
    }
    Map<Long, Outcome> outcomes = new HashMap<>();
    List<Outcome> values = awaitResult(client.getOutcomes(indexes), deadlineNs);
    for (int i = 0; i < indexes.size(); i++) {
      outcomes.put(indexes.get(i), values.get(i));
    }
    return outcomes;
  }

  private static List<List<Payment>> splitBatches(List<Payment> payments) {
    List<List<Payment>> batches = new ArrayList<>();
    int batchBytes = 0;
    for (Payment payment : payments) {
      if (batches.isEmpty()
          || batchBytes >= MAX_BATCH_BYTES
          || batches.getLast().size() == PaymentStore.MAX_PAYMENTS_PER_CALL) {
        batches.add(new ArrayList<>());
        batchBytes = 0;
      }
      batches.getLast().add(payment);
      batchBytes += payment.transfer().attachment().getLength();
    }
    return batches;
  }
}
