package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.access.Caller;
import org.zinnia.tierlog.gateway.iso20022.FileTransaction;
import org.zinnia.tierlog.gateway.iso20022.PaymentFile;
import org.zinnia.tierlog.gateway.iso20022.StatusReport;
import org.zinnia.tierlog.gateway.iso20022.StatusReport.LogResult;
import org.zinnia.tierlog.gateway.payment.FoundPayments;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.SavedPayment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.gateway.writer.PaymentStore;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;
import org.zinnia.tierlog.protocol.ledger.AgentHolder;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.PaymentAgents;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Settles the transactions of a pacs.008. It blocks. Thread-safe. */
public final class FileSettlement {
  private static final int MAX_BATCH_BYTES = 768 << 10;

  /** Leaves the writer room for other callers' payments. */
  private static final int MAX_BATCHES_IN_FLIGHT = 50;

  /** A batch goes to the writer only with a configuration that was proven current so recently. */
  private static final Duration MAX_CONFIGURATION_AGE = Duration.ofSeconds(2);

  /** What a request's payments were resolved with and encrypted for, and when it was fetched. */
  private record RequestStart(
      long timeNs, long configurationNumber, @Nullable AgentDirectory directory) {}

  private final Quota memory =
      new Quota(PaymentFile.MAX_MEMORY_BYTES, "bytes of pacs.008 messages in progress");
  private final DirectoryCache directory;

  private final EpochChain epochs;
  private final int member;
  private final MessageCipher cipher;
  private final WriterRouter router;
  private final PaymentAudit audit;
  private final TierlogClient client;
  private final LogTermGuard termGuard;
  private final FreshCheckpoints checkpoints;
  private final Duration timeout;

  FileSettlement(
      EpochChain epochs,
      int member,
      MessageCipher cipher,
      WriterRouter router,
      PaymentAudit audit,
      TierlogClient client,
      LogTermGuard termGuard,
      FreshCheckpoints checkpoints,
      Duration timeout) {
    this.directory = new DirectoryCache(client);

    this.epochs = epochs;
    this.member = member;
    this.cipher = cipher;
    this.router = router;
    this.audit = audit;
    this.client = client;
    this.termGuard = termGuard;
    this.checkpoints = checkpoints;
    this.timeout = timeout;
  }

  /**
   * Writes nothing to the log unless all of {@code input} is a valid pacs.008. The timeout starts
   * again at its end.
   *
   * @param charset the one that the request names, if any
   */
  public void settleFile(
      Caller caller,
      InputStream input,
      @Nullable Charset charset,
      long expiresAtMs,
      Consumer<StatusReport> sink) {
    try (Quota.Lease lease = memory.acquireLease(0)) {
      long startNs = System.nanoTime();
      PaymentFile.Context context = fetchContext(expiresAtMs);
      RequestStart start =
          new RequestStart(startNs, cipher.getConfigurationNumber(), context.directory());
      PaymentFile file = readFile(input, charset, context, lease);
      long deadlineNs = System.nanoTime() + timeout.toNanos();
      Runnable termCheck = termGuard.createTermCheck();
      caller.checkRole();

      if (file.defect() != null) {
        StatusReport report = reportEarlierPayments(file, file.defect(), deadlineNs);
        termCheck.run();
        sink.accept(report);
        return;
      }
      Map<Integer, LogResult> withheld = findPaymentsByPosition(file, deadlineNs);

      ApiException.runAfterSubmission(
          () -> {
            PaymentFile submitted = file.removeTransactions(withheld.keySet());
            Map<Integer, LogResult> results = new HashMap<>(withheld);
            Map<String, SubmitResult> resultsByKey =
                submitPayments(caller, submitted, start, deadlineNs);
            Set<String> refusedKeys = removeRefusals(resultsByKey);
            results.putAll(
                resolveResults(
                    submitted.rejectForApplication(refusedKeys), resultsByKey, deadlineNs));
            StatusReport report =
                new StatusReport(
                    file.rejectForApplication(refusedKeys),
                    results,
                    fetchOutcomes(results.values(), deadlineNs));
            termCheck.run();
            sink.accept(report);
          });
    }
  }

  /** Returns the directory with which a file would now be settled. */
  public AgentList listAgents() {
    AgentDirectory agents = fetchContext(Transfer.NO_EXPIRY).directory();
    if (agents == null) {
      throw new IllegalArgumentException(
          "agents need the built-in ledger, but the cluster runs a jar");
    }
    return AgentList.create(agents, directory.getRowNames());
  }

  /** Reflects every governance record and every certified outcome from before this call. */
  private PaymentFile.Context fetchContext(long expiresAtMs) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    var checkpoint = checkpoints.fetchCheckpoint(deadlineNs);
    Configuration configuration = epochs.getLatestEpoch().getConfiguration();
    return new PaymentFile.Context(
        configuration.application().jarSha256() == null
            ? directory.fetchDirectory(configuration, checkpoint, deadlineNs)
            : null,
        configuration.version() >= ProtocolVersion.AGENT_DIRECTORY,
        member,
        cipher,
        checkpoint.timestampMs(),
        expiresAtMs);
  }

  /**
   * Repeats the statuses of an invalid file that an earlier release may have accepted, and refuses
   * it if the log has none of its transactions. It writes nothing, so it rejects none.
   */
  private StatusReport reportEarlierPayments(PaymentFile file, String defect, long deadlineNs) {
    Map<Integer, LogResult> results =
        new HashMap<>(
            new RetryResolver(client, checkpoints, cipher, deadlineNs)
                .resolveResults(file, findConflicts(file.transactions(), deadlineNs)));
    results.values().removeIf(result -> !(result instanceof StatusReport.Ordered));
    if (results.isEmpty()) {
      throw createRefusal(new IllegalArgumentException(defect));
    }
    LogResult unknown = new StatusReport.Unknown("correct the file and send it again: " + defect);
    file.transactions()
        .forEach(transaction -> results.putIfAbsent(transaction.position(), unknown));
    return new StatusReport(file, results, fetchOutcomes(results.values(), deadlineNs));
  }

  /**
   * Release 0.2.0 paid a transaction without an identifier under its {@code MsgId} and position.
   * Returns, by position, the transactions with an unused key that may be such a payment.
   */
  private Map<Integer, LogResult> findPaymentsByPosition(PaymentFile file, long deadlineNs) {
    if (epochs.getLatestEpoch().getGenesis().protocolVersion() > ProtocolVersion.TRANSFER_EXPIRY) {
      return Map.of();
    }
    String prefix = file.messageId() + "#";
    Map<String, FileTransaction> candidates = new HashMap<>();
    for (FileTransaction transaction : file.transactions()) {
      String key = transaction.key();
      String positionKey = prefix + transaction.position();
      if (key != null
          && !key.startsWith(prefix)
          && Utf8.encodedLength(positionKey) <= Payment.MAX_KEY_LENGTH) {
        candidates.put(positionKey, transaction);
      }
    }
    Map<String, SavedPayment> earlier =
        router.lookUpKeys(List.copyOf(candidates.keySet()), deadlineNs).payments();
    candidates.keySet().retainAll(earlier.keySet());
    Set<Integer> usedPositions =
        findConflicts(List.copyOf(candidates.values()), deadlineNs).keySet();
    Map<Integer, LogResult> results = new HashMap<>();
    candidates.forEach(
        (key, transaction) -> {
          if (!usedPositions.contains(transaction.position())) {
            results.put(
                transaction.position(),
                new StatusReport.Unknown(
                    "an earlier release paid this position of this MsgId without an identifier, under the key "
                        + key));
          }
        });
    return results;
  }

  /** A refusal proves nothing about the file's transactions. */
  private static IllegalArgumentException createRefusal(IllegalArgumentException cause) {
    return new IllegalArgumentException(
        cause.getMessage()
            + "; this request submitted nothing, but an earlier one may have, so keep each UETR and TxId",
        cause);
  }

  private static PaymentFile readFile(
      InputStream input,
      @Nullable Charset charset,
      PaymentFile.Context context,
      Quota.Lease lease) {
    try {
      return PaymentFile.read(input, charset, context, lease::acquireMore);
    } catch (IllegalArgumentException e) {
      throw createRefusal(e);
    }
  }

  private Map<String, SubmitResult> submitPayments(
      Caller caller, PaymentFile file, RequestStart start, long deadlineNs) {
    Map<String, SubmitResult> resultsByKey = new HashMap<>();
    splitBatches(file.listPayments()).stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_BATCHES_IN_FLIGHT,
                batch ->
                    audit.runSubmission(
                        caller,
                        batch,
                        deadlineNs,
                        () ->
                            router.submitUntilAccepted(
                                batch.size(),
                                () -> prepareBatch(batch, start, deadlineNs),
                                caller.getName(),
                                deadlineNs))))
        .flatMap(List::stream)
        .forEach(result -> resultsByKey.put(result.idempotencyKey(), result));
    return resultsByKey;
  }

  /** Removes and returns the keys that were refused because a jar has replaced the ledger. */
  private static Set<String> removeRefusals(Map<String, SubmitResult> resultsByKey) {
    Set<String> refusedKeys =
        Set.copyOf(
            Maps.filterValues(
                    resultsByKey,
                    result -> result.status() == SubmitResult.Status.WRONG_APPLICATION)
                .keySet());
    resultsByKey.keySet().removeAll(refusedKeys);
    return refusedKeys;
  }

  /** Makes each rejection final, and returns what the log holds, by position. */
  private Map<Integer, LogResult> resolveResults(
      PaymentFile file, Map<String, SubmitResult> resultsByKey, long deadlineNs) {
    Map<Integer, SubmitResult> results = new HashMap<>();
    List<FileTransaction> rejected = new ArrayList<>();
    for (FileTransaction transaction : file.transactions()) {
      SubmitResult result = resultsByKey.get(transaction.key());
      // Another transaction's conflict may be with a rejection, which leaves the key free.
      if (result != null
          && (transaction.payment() != null || result.status() != SubmitResult.Status.CONFLICT)) {
        results.put(transaction.position(), result);
      } else {
        rejected.add(transaction);
      }
    }
    results.putAll(finalizeRejections(rejected, deadlineNs));
    return new RetryResolver(client, checkpoints, cipher, deadlineNs).resolveResults(file, results);
  }

  /** An upload, a takeover or a pause may outlast the replacement of a key or an agent's member. */
  private List<Payment> prepareBatch(List<Payment> payments, RequestStart start, long deadlineNs) {
    Checkpoint checkpoint = checkpoints.refreshIfOlderThan(MAX_CONFIGURATION_AGE, deadlineNs);
    boolean hasSameConfiguration = cipher.getConfigurationNumber() == start.configurationNumber();
    Configuration configuration = epochs.getLatestEpoch().getConfiguration();
    if (start.directory() != null
        && configuration.application().jarSha256() == null
        && (!hasSameConfiguration
            || System.nanoTime() - start.timeNs() > MAX_CONFIGURATION_AGE.toNanos())) {
      checkHolders(
          payments,
          start.directory(),
          directory.fetchDirectory(configuration, checkpoint, deadlineNs));
    }
    return hasSameConfiguration
        ? payments
        : payments.stream()
            .map(payment -> cipher.encryptAgain(payment, UnaryOperator.identity()))
            .toList();
  }

  /**
   * Throws if an agent of {@code payments} has left its member, who could decrypt the message. A
   * payment that names no agents may have any of those in {@code earlier}.
   */
  private static void checkHolders(
      List<Payment> payments, AgentDirectory earlier, AgentDirectory current) {
    boolean namesAllAgents = true;
    for (Payment payment : payments) {
      PaymentAgents agents = payment.agents();
      if (agents == null) {
        namesAllAgents = false;
      } else {
        checkHolder(current, agents.payer().name(), payment.transfer().payer().member());
        checkHolder(current, agents.payee().name(), payment.transfer().payee().member());
      }
    }
    if (!namesAllAgents) {
      earlier
          .governed()
          .getHolders()
          .forEach((name, holder) -> checkHolder(current, name, holder.member()));
    }
  }

  private static void checkHolder(AgentDirectory current, String name, int member) {
    AgentHolder holder = current.findHolder(name);
    // The router would retry UNAVAILABLE. ApiException.runAfterSubmission turns this into a 503.
    Checks.checkArgument(
        holder != null && holder.member() == member,
        "member %d has lost agent %s during this request",
        member,
        name);
  }

  /**
   * An earlier attempt may have paid a key, or may still try to: at another time, or through a
   * gateway with an earlier directory. So this first forbids such payments, and then returns a
   * conflict, by position, for each key that is in use.
   */
  private Map<Integer, SubmitResult> finalizeRejections(
      List<FileTransaction> transactions, long deadlineNs) {
    transactions.stream()
        .flatMap(transaction -> transaction.createRejectionRecord().stream())
        .gather(Gatherers.windowFixed(PaymentStore.MAX_PAYMENTS_PER_CALL))
        .gather(
            Gatherers.mapConcurrent(
                MAX_BATCHES_IN_FLIGHT, batch -> router.saveRejections(batch, deadlineNs)))
        .forEach(_ -> {});
    return findConflicts(transactions, deadlineNs);
  }

  /**
   * Returns, by position, a conflict for each key that is in use, or that its outcome is unknown.
   */
  private Map<Integer, SubmitResult> findConflicts(
      List<FileTransaction> transactions, long deadlineNs) {
    FoundPayments found =
        router.lookUpKeys(
            transactions.stream().map(FileTransaction::key).filter(Objects::nonNull).toList(),
            deadlineNs);
    Map<Integer, SubmitResult> conflicts = new HashMap<>();
    for (FileTransaction transaction : transactions) {
      String key = transaction.key();
      SavedPayment saved = found.payments().get(key);
      if (key != null && found.isOutcomeUnknown(key, /* isMessage= */ true)) {
        conflicts.put(
            transaction.position(),
            SubmitResult.createRefusal(key, SubmitResult.Status.OUTCOME_UNKNOWN));
      } else if (key != null && saved != null) {
        conflicts.put(
            transaction.position(),
            new SubmitResult(key, SubmitResult.Status.CONFLICT, saved.id(), saved.index()));
      }
    }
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
    // No jar executes a payment, so each code is the ledger's or wrong_application.
    awaitResult(RetainedOutcomes.fetchOutcomes(client, indexes), deadlineNs)
        .forEach((index, value) -> outcomes.put(index, Outcome.fromCode((byte) value.code())));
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
