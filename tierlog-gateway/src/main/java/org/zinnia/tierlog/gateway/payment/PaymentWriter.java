package org.zinnia.tierlog.gateway.payment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.gateway.payment.SubmitResult.Status;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Signs each idempotency key once. A key is in {@code pendingPayments} from its acceptance until
 * the task that adds it to the table, so no retry can miss it. Not thread-safe: unless it says
 * otherwise, a method must run on the executor that it was created with.
 */
public final class PaymentWriter {
  /** Bounds the payments that are not yet saved. */
  static final long MAX_PENDING_BYTES = 64 << 20;

  /** Charged for each payment besides its bytes. It also bounds a bundle's instruction count. */
  private static final int PAYMENT_OVERHEAD_BYTES = 256;

  private static final int MAX_BUNDLE_BYTES = 512 << 10;

  /** This much is sent at once, without waiting for the end of the linger period. */
  private static final int SEND_THRESHOLD_BYTES = 256 << 10;

  /** The result of {@link #preparePayments}. */
  public static final class PreparedPayments {
    private final List<? extends KeyedRecord> records;
    private final List<EncodedPayment> payments;
    private final KeyLookUps.LookUp lookUp;

    private PreparedPayments(
        List<? extends KeyedRecord> records,
        List<EncodedPayment> payments,
        KeyLookUps.LookUp lookUp) {
      this.records = records;
      this.payments = payments;
      this.lookUp = lookUp;
    }
  }

  private record PendingPayment(EncodedPayment payment, CompletableFuture<SavedPayment> saved) {
    int getChargedBytes() {
      return payment.instruction().getLength() + PAYMENT_OVERHEAD_BYTES;
    }
  }

  private record SentBundle(
      List<PendingPayment> payments, CompletableFuture<List<LogEntry>> entries) {}

  private static final class StreamState {
    final int stream;
    final ArrayDeque<SentBundle> sentBundles = new ArrayDeque<>();

    /** Every sequence below it is verified, and none of this generation is another program's. */
    long verifiedSequence;

    int inFlightCount;

    StreamState(int stream, long firstSequence) {
      this.stream = stream;
      this.verifiedSequence = firstSequence;
    }

    long getNextSequence() {
      return verifiedSequence + inFlightCount;
    }
  }

  private final LogAccess log;
  private final StreamSet streams;
  private final KeyTable table;
  private final KeyLookUps lookUps;
  private final UnknownIndexes unknownIndexes;
  private final MessageCipher cipher;
  private final CutoffPolicy cutoffs;
  private final Executor executor;
  private final WriterGeneration generation;
  private final List<StreamState> streamStates = new ArrayList<>();
  private final Map<String, PendingPayment> pendingPayments = new HashMap<>();
  private final ArrayDeque<PendingPayment> unsentPayments = new ArrayDeque<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final CompletableFuture<Void> startEvent = new CompletableFuture<>();
  private final KeyWaiters waiters = new KeyWaiters();
  private long pendingBytes;
  private long unsentBytes;

  /** The highest cutoff that this writer has ordered. */
  private long orderedCutoffMs;

  /** Null until the log has ordered it. No payment is signed before. */
  private @Nullable WriterStart start;

  private boolean isStopping;

  /** {@code table} must cover everything that was ordered before {@code generation} started. */
  PaymentWriter(
      LogAccess log,
      StreamSet streams,
      WriterGeneration generation,
      KeyTable table,
      MessageCipher cipher,
      CutoffPolicy cutoffs,
      Executor executor) {
    this.log = log;
    this.streams = streams;
    this.table = table;
    this.lookUps = new KeyLookUps(table);
    this.unknownIndexes = new UnknownIndexes(log, System::nanoTime);
    this.cipher = cipher;
    this.cutoffs = cutoffs;
    this.executor = executor;
    this.generation = generation;
    streams
        .getStreams()
        .forEach(
            stream -> streamStates.add(new StreamState(stream, table.getNextSequence(stream))));
  }

  /**
   * Orders the {@link WriterStart}, and what the {@link LogFingerprint} lacks. It is called once,
   * by any thread, before all other methods.
   */
  void orderStart() {
    // The start record revokes the signed keys of all predecessors, which this table now replaces.
    table.addSignedKeys(List.of());
    Map<Integer, Bytes> records = new LinkedHashMap<>();
    for (int stream : LogFingerprint.drawMissingStreams(table::getNextSequence, log.getRandom())) {
      records.put(stream, GatewayRecord.encodeFingerprint(log.estimateTimeMs()));
    }
    records.put(
        StreamSet.START_STREAM,
        GatewayRecord.encodeStart(
            WriterStart.encodePayload(streams.member(), generation.logTerm(), table),
            log.estimateTimeMs()));
    List<CompletableFuture<List<LogEntry>>> results = new ArrayList<>();
    records.forEach(
        (stream, instruction) ->
            results.add(
                log.submitBundle(
                    streams.createId(stream, table.getNextSequence(stream)),
                    List.of(instruction),
                    generation)));
    var _ =
        CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
            .whenCompleteAsync((_, _) -> recordStart(records, results), executor);
  }

  private void recordStart(
      Map<Integer, Bytes> records, List<CompletableFuture<List<LogEntry>>> results) {
    if (termination.isDone()) {
      return;
    }
    try {
      List<LogEntry> entries = results.stream().map(result -> result.join().getFirst()).toList();
      Map<Integer, Long> nextSequences = new HashMap<>();
      for (LogEntry entry : entries) {
        checkOwnRecord(entry, records.get(entry.id().stream()));
        nextSequences.put(entry.id().stream(), entry.id().sequence() + 1);
      }
      table.raiseAnchor(
          TableAnchor.createNext(
              log,
              generation.logTerm(),
              Collections.max(entries, Comparator.comparingLong(LogEntry::index))));
      KeyTable.Row row = WriterStart.createRow(entries.getLast()).orElseThrow();
      table.addRows(List.of(row), nextSequences);
      start = WriterStart.parseRow(row.saved()).orElseThrow();
      startEvent.complete(null);
      sendPayments();
      terminateIfDrained();
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private static void checkOwnRecord(LogEntry entry, @Nullable Bytes instruction) {
    if (!entry.instruction().equals(instruction)) {
      throw new FencedException("another writer has taken identifier " + entry.id());
    }
  }

  /** Completes once the writer can sign payments. It never fails. */
  public CompletableFuture<Void> getStart() {
    return startEvent;
  }

  /** Completes after {@link #stopAfterDrain}, and fails with the cause of any other end. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /**
   * Does the part of {@link #trySubmit} that any thread may do, in parallel.
   *
   * @param caller the name that the records store, or null
   */
  public PreparedPayments preparePayments(
      List<? extends KeyedRecord> payments, @Nullable String caller) {
    long timestampMs = log.estimateTimeMs();
    List<EncodedPayment> encoded = new ArrayList<>(payments.size());
    List<String> keys = new ArrayList<>();
    for (KeyedRecord keyed : payments) {
      EncodedPayment payment = EncodedPayment.encode(keyed, timestampMs);
      encoded.add(
          payment.withSignedInstruction(
              cipher.encryptRecord(keyed, payment.instruction(), streams.member(), caller)));
      keys.addAll(KeySpellings.listSpellings(payment.key()));
      if (payment.rejectionKey() != null) {
        keys.add(payment.rejectionKey());
      }
    }
    return new PreparedPayments(payments, encoded, readTable(() -> lookUps.startLookUp(keys)));
  }

  /** Accepts all of the payments, or returns empty and accepts none if too many are pending. */
  public Optional<List<CompletableFuture<SubmitResult>>> trySubmit(PreparedPayments prepared) {
    checkRunning();
    if (pendingBytes >= MAX_PENDING_BYTES) {
      return Optional.empty();
    }
    Map<String, SavedPayment> tableRows = readTable(() -> lookUps.completeLookUp(prepared.lookUp));
    boolean wasIdle = pendingPayments.isEmpty();
    // No clock but the log's may admit a dated key, since a KeyGap bounds its keys by that one.
    long nowMs = log.getCertifiedTimeMs();
    Hash jarSha256 = log.findJarSha256();
    List<CompletableFuture<SubmitResult>> results = new ArrayList<>(prepared.payments.size());
    for (int i = 0; i < prepared.payments.size(); i++) {
      results.add(
          submitPayment(
              prepared.records.get(i), prepared.payments.get(i), jarSha256, tableRows, nowMs));
    }
    if (wasIdle || unsentBytes >= SEND_THRESHOLD_BYTES) {
      sendPayments();
    }
    return Optional.of(results);
  }

  /** Returns empty for an unknown key. The future is incomplete while the payment is pending. */
  public Optional<CompletableFuture<SavedPayment>> findPayment(String key) {
    checkRunning();
    Map<String, SavedPayment> tableRows =
        readTable(() -> table.findPayments(KeySpellings.listSpellings(key)));
    return findPaymentIn(selectSpelling(key, tableRows), tableRows, saved -> saved);
  }

  /** Orders the digest of a checkpoint. */
  public CompletableFuture<SavedPayment> orderCheckpoint(Bytes instruction) {
    checkRunning();
    Checks.checkState(
        !pendingPayments.containsKey(EncodedPayment.CHECKPOINT_KEY),
        "another checkpoint is pending");
    return enqueuePayment(
        new EncodedPayment(EncodedPayment.CHECKPOINT_KEY, instruction, Bytes.EMPTY, null, false));
  }

  /** Returns the time below which {@link #findPayment} may miss {@link DatedKeys}. */
  public long getCutoffMs() {
    return table.getCutoffMs();
  }

  /**
   * Returns {@link #getCutoffMs}. If one of {@code keys} is below it, the result waits until this
   * writer has ordered that cutoff, which then binds every successor. The table's may be from a
   * record that a recovery plan has dropped.
   */
  public CompletableFuture<Long> confirmCutoff(List<String> keys) {
    long cutoffMs = table.getCutoffMs();
    if (cutoffMs <= orderedCutoffMs
        || keys.stream().noneMatch(key -> DatedKeys.isDatedBefore(key, cutoffMs))) {
      return CompletableFuture.completedFuture(cutoffMs);
    }
    // A pending cutoff is not below the table's.
    if (!pendingPayments.containsKey(EncodedPayment.CUTOFF_KEY)) {
      var _ = enqueuePayment(EncodedPayment.encodeCutoff(cutoffMs));
    }
    return waiters.addWaiter(EncodedPayment.CUTOFF_KEY, _ -> cutoffMs);
  }

  /** Returns the records whose keys {@link #findPayment} misses. */
  public Optional<KeyGap> getGap() {
    return table.getGap();
  }

  /** Bundles the unsent payments, as far as the windows allow. Called once per linger period. */
  public void sendPayments() {
    // A signer that is slower than the linger period must get larger bundles, not a longer queue.
    if (unsentBytes < SEND_THRESHOLD_BYTES && log.isSigning()) {
      return;
    }
    List<SignedKeys> bundleKeys = new ArrayList<>();
    List<Runnable> sends = new ArrayList<>();
    while (start != null && !unsentPayments.isEmpty() && !termination.isDone()) {
      StreamState state =
          Collections.min(streamStates, Comparator.comparingInt(other -> other.inFlightCount));
      int maxCount = streams.window() - state.inFlightCount;
      if (maxCount == 0) {
        break;
      }
      List<PendingPayment> payments = pollBundle(maxCount);
      long firstSequence = state.getNextSequence();
      state.inFlightCount += payments.size();
      bundleKeys.add(
          new SignedKeys(
              start,
              state.stream,
              firstSequence,
              payments.stream().map(pending -> pending.payment().toSignedKey()).toList()));
      sends.add(() -> sendBundle(state, firstSequence, payments));
    }
    if (sends.isEmpty()) {
      return;
    }
    try {
      // The log may order and prune a signed bundle while every gateway is down.
      table.addSignedKeys(bundleKeys);
      sends.forEach(Runnable::run);
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  /**
   * Advances the cutoff, and fails if the generation has ended, which a refused bundle does not
   * prove. Called every few seconds.
   */
  public void runMaintenance() {
    waiters.removeAbandoned();
    // Replicas that do not answer show nothing, so a failure of the read is ignored.
    var _ = proveOwnership();
    if (!isStopping && !termination.isDone()) {
      // This write lets an idle writer notice a disk that hangs.
      table.addRows(List.of(), Map.of());
      proposeCutoff();
      proposeKeyPrefix();
    }
  }

  /**
   * Succeeds only if the generation had not ended before this call, so that a later look-up misses
   * no saved payment. It waits for one commit. The caller may be any thread.
   */
  public CompletableFuture<Void> proveOwnership() {
    return log.refreshFloor().thenCompose(_ -> checkOwnership());
  }

  /** Like {@link #proveOwnership}, but as of a replica's latest block, without waiting. */
  public CompletableFuture<Void> checkOwnership() {
    return CompletableFuture.completedFuture(streamStates)
        .thenComposeAsync(
            states -> {
              List<Long> verifiedSequences =
                  states.stream().map(state -> state.verifiedSequence).toList();
              List<Integer> readStreams = new ArrayList<>(streams.getStreams());
              readStreams.add(StreamSet.GENERATION_STREAM);
              return log.getNextSequences(readStreams)
                  .thenAcceptAsync(
                      nextSequences -> onNextSequences(verifiedSequences, nextSequences), executor);
            },
            executor);
  }

  /** Accepts nothing more, saves what is pending and then terminates. */
  public void stopAfterDrain() {
    isStopping = true;
    terminateIfDrained();
  }

  /** Signs nothing more and fails the pending payments, which may still be ordered. */
  public void fail(Throwable cause) {
    if (termination.completeExceptionally(cause)) {
      log.cancelBundles();
    }
    waiters.failAll(cause);
    pendingPayments.values().forEach(pending -> pending.saved().completeExceptionally(cause));
  }

  private void checkRunning() {
    Checks.checkState(!isStopping && !termination.isDone(), "the gateway is stopping");
  }

  private <T> T readTable(Supplier<T> read) {
    try {
      return read.get();
    } catch (KeyTableException e) {
      executor.execute(() -> fail(e));
      throw e;
    }
  }

  /** Returns the spelling of {@code key} that is pending or stored, or else {@code key}. */
  private String selectSpelling(String key, Map<String, SavedPayment> tableRows) {
    for (String spelling : KeySpellings.listSpellings(key)) {
      if (pendingPayments.containsKey(spelling) || tableRows.containsKey(spelling)) {
        return spelling;
      }
    }
    return key;
  }

  private <T> Optional<CompletableFuture<T>> findPaymentIn(
      String key, Map<String, SavedPayment> tableRows, Function<SavedPayment, T> toResult) {
    return pendingPayments.containsKey(key)
        ? Optional.of(waiters.addWaiter(key, toResult))
        : Optional.ofNullable(tableRows.get(key))
            .map(saved -> unknownIndexes.resolveIndex(saved).thenApply(toResult));
  }

  private CompletableFuture<SubmitResult> submitPayment(
      KeyedRecord keyed,
      EncodedPayment payment,
      @Nullable Hash jarSha256,
      Map<String, SavedPayment> tableRows,
      long nowMs) {
    String key = keyed.idempotencyKey();
    String storedKey = selectSpelling(key, tableRows);
    // A conflict also waits for the earlier payment, which a crash could still discard.
    Function<SavedPayment, SubmitResult> toResult =
        createRetryCheck(key, storedKey, payment.digest(), keyed, tableRows);
    // A rejection forbids only later payments, so it does not exclude one in the gap.
    return findPaymentIn(storedKey, tableRows, toResult)
        .or(
            () ->
                Optional.ofNullable(payment.rejectionKey())
                    .filter(_ -> !mayBeInGap(payment))
                    .flatMap(rejectionKey -> findPaymentIn(rejectionKey, tableRows, toResult)))
        .or(
            () ->
                findRefusal(key, payment, keyed.matchesApplication(jarSha256), nowMs)
                    .map(CompletableFuture::completedFuture))
        .orElseGet(
            () ->
                enqueuePayment(payment)
                    .thenApply(
                        saved -> new SubmitResult(key, Status.SAVED, saved.id(), saved.index())));
  }

  /** The result holds only digests, since an abandoned retry may wait for as long as a stall. */
  private Function<SavedPayment, SubmitResult> createRetryCheck(
      String key,
      String storedKey,
      Bytes digest,
      KeyedRecord keyed,
      Map<String, SavedPayment> tableRows) {
    SavedPayment stored = tableRows.get(storedKey);
    PendingPayment pending = pendingPayments.get(storedKey);
    boolean hasOtherDigest =
        (stored != null && !stored.digest().equals(digest))
            || (pending != null && !pending.payment().digest().equals(digest));
    Bytes equivalentDigest =
        hasOtherDigest && keyed instanceof Payment payment
            ? payment.toggleDefaultCurrency(log.findDefaultCurrency()).computeDigest()
            : digest;
    return earlier -> {
      if (!earlier.hasIndex()) {
        return SubmitResult.createRefusal(key, Status.OUTCOME_UNKNOWN);
      }
      boolean isRetry =
          earlier.digest().equals(digest) || earlier.digest().equals(equivalentDigest);
      return new SubmitResult(
          key, isRetry ? Status.REPLAYED : Status.CONFLICT, earlier.id(), earlier.index());
    };
  }

  /** The cutoff is read after the key's look-up, so it covers any row that the look-up missed. */
  private Optional<SubmitResult> findRefusal(
      String key, EncodedPayment payment, boolean matchesApplication, long nowMs) {
    if (mayBeInGap(payment) || DatedKeys.isDatedBefore(key, table.getCutoffMs())) {
      return Optional.of(SubmitResult.createRefusal(key, Status.OUTCOME_UNKNOWN));
    }
    if (!matchesApplication) {
      return Optional.of(SubmitResult.createRefusal(key, Status.WRONG_APPLICATION));
    }
    return DatedKeys.isInFuture(key, nowMs)
        ? Optional.of(SubmitResult.createRefusal(key, Status.FUTURE_KEY))
        : Optional.empty();
  }

  private boolean mayBeInGap(EncodedPayment payment) {
    KeyGap gap = table.getGap().orElse(null);
    // Repeating a rejection is harmless.
    return gap != null
        && !RejectionRecord.isRejectionKey(payment.key())
        && gap.mayHoldKey(payment.key(), payment.isMessage());
  }

  /** The table takes a cutoff only once it is ordered, so that every gateway refuses alike. */
  private void proposeCutoff() {
    if (!pendingPayments.containsKey(EncodedPayment.CUTOFF_KEY)) {
      cutoffs
          .findNextCutoffMs(log, table)
          .ifPresent(
              cutoffMs -> {
                var _ = enqueuePayment(EncodedPayment.encodeCutoff(cutoffMs));
              });
    }
  }

  /**
   * A prefix is ordered, so that it also holds at every successor that has the records after it.
   */
  private void proposeKeyPrefix() {
    if (table.getGap().filter(gap -> gap.findPrefix().isEmpty()).isPresent()
        && !pendingPayments.containsKey(EncodedPayment.PREFIX_KEY)) {
      var _ =
          enqueuePayment(EncodedPayment.encodeKeyPrefix(KeyGap.drawPrefix(), log.estimateTimeMs()));
    }
  }

  private CompletableFuture<SavedPayment> enqueuePayment(EncodedPayment payment) {
    PendingPayment pending = new PendingPayment(payment, new CompletableFuture<>());
    pendingPayments.put(payment.key(), pending);
    unsentPayments.add(pending);
    pendingBytes += pending.getChargedBytes();
    unsentBytes += pending.getChargedBytes();
    return pending.saved();
  }

  private List<PendingPayment> pollBundle(int maxCount) {
    List<PendingPayment> payments = new ArrayList<>();
    int bundleBytes = 0;
    do {
      payments.add(unsentPayments.remove());
      bundleBytes += payments.getLast().getChargedBytes();
    } while (payments.size() < maxCount
        && !unsentPayments.isEmpty()
        && bundleBytes + unsentPayments.element().getChargedBytes() <= MAX_BUNDLE_BYTES);
    unsentBytes -= bundleBytes;
    return payments;
  }

  private void sendBundle(StreamState state, long firstSequence, List<PendingPayment> payments) {
    if (termination.isDone()) {
      return;
    }
    CompletableFuture<List<LogEntry>> entries =
        log.submitBundle(
            streams.createId(state.stream, firstSequence),
            payments.stream().map(pending -> pending.payment().instruction()).toList(),
            generation);
    state.sentBundles.add(new SentBundle(payments, entries));
    var _ = entries.whenCompleteAsync((_, _) -> recordResults(state), executor);
  }

  /** Takes results in the order of sequence, so that the table covers a prefix of the stream. */
  private void recordResults(StreamState state) {
    try {

      while (!termination.isDone()
          && !state.sentBundles.isEmpty()
          && state.sentBundles.element().entries().isDone()) {
        recordBundle(state, state.sentBundles.remove());
        terminateIfDrained();
      }
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private void recordBundle(StreamState state, SentBundle bundle) {
    List<LogEntry> entries = bundle.entries().join();
    List<KeyTable.Row> rows = new ArrayList<>(entries.size());
    for (int i = 0; i < entries.size(); i++) {
      EncodedPayment payment = bundle.payments().get(i).payment();
      LogEntry entry = entries.get(i);
      checkOwnRecord(entry, payment.instruction());
      SavedPayment saved = new SavedPayment(entry.id(), entry.index(), payment.digest());
      rows.add(new KeyTable.Row(payment.key(), saved, payment.isMessage()));
    }
    TableAnchor anchor = TableAnchor.createNext(log, generation.logTerm(), entries.getLast());
    state.verifiedSequence += rows.size();
    state.inFlightCount -= rows.size();
    for (int i = 0; i < rows.size(); i++) {
      PendingPayment pending = bundle.payments().get(i);
      pendingPayments.remove(pending.payment().key());
      pendingBytes -= pending.getChargedBytes();
      pending.saved().complete(rows.get(i).saved());
      waiters.completeKey(pending.payment().key(), rows.get(i).saved());
    }
    table.raiseAnchor(anchor);
    rows.removeIf(row -> row.key().equals(EncodedPayment.CHECKPOINT_KEY));
    if (rows.removeIf(row -> row.key().equals(EncodedPayment.CUTOFF_KEY))) {
      entries.forEach(
          entry -> GatewayRecord.parseCutoffMs(entry.instruction()).ifPresent(table::raiseCutoff));
      orderedCutoffMs = table.getCutoffMs();
    }
    if (rows.removeIf(row -> row.key().equals(EncodedPayment.PREFIX_KEY))) {
      KeyGap.recordPrefixes(table, entries);
    }
    // The callers need not wait for this: a table that lacks the rows is completed from the log.
    lookUps.addRows(rows, Map.of(state.stream, state.verifiedSequence));
  }

  /**
   * {@code nextSequences} ends with that of the generation stream. A sequence below one that was
   * verified before the read shows that the log has dropped blocks.
   */
  private void onNextSequences(List<Long> verifiedSequences, List<Long> nextSequences) {
    checkRunning();
    try {
      TableAnchor.checkTerm(log, generation.logTerm());
      if (nextSequences.getLast() != generation.number()) {
        throw new FencedException(
            "the log is in writer generation %d, expected %d"
                .formatted(nextSequences.getLast(), generation.number()));
      }
      for (int i = 0; i < streamStates.size(); i++) {
        long nextSequence = nextSequences.get(i);
        if (nextSequence < verifiedSequences.get(i)
            || nextSequence > streamStates.get(i).getNextSequence()) {
          throw new FencedException(
              "stream %d continues at sequence %d, which does not match the writer's records"
                  .formatted(streamStates.get(i).stream, nextSequence));
        }
      }
    } catch (RuntimeException e) {
      fail(e);
      throw e;
    }
  }

  private void terminateIfDrained() {
    if (isStopping && start != null && pendingPayments.isEmpty()) {
      termination.complete(null);
    }
  }
}
