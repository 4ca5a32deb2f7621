package org.zinnia.tierlog.gateway.payment;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Keeps a key table recoverable from a log that is pruned. The writer copies the table to a file
 * and orders its digest. A gateway whose table lacks a record that no replica serves takes the keys
 * from such a file. Thread-safe.
 */
public final class KeyCheckpoints {
  private static final System.Logger LOGGER = System.getLogger(KeyCheckpoints.class.getName());

  /** A record is thus in three checkpoints before it is pruned. */
  private static final int CHECKPOINTS_PER_RETENTION = 4;

  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

  /** A table with a gap is usable, so it waits only this long for the checkpoints' disk. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(2);

  /** What checkpoints need of the log besides its entries. */
  public interface ReceiptAccess extends LogAccess {
    /** Returns the log's retention period, or empty if it keeps everything. */
    Optional<Duration> findLogRetention();

    /** Returns the latest retention period that the log has had, even if it has ended. */
    Optional<Duration> findLastLogRetention();

    /** Returns the protocol version of the genesis. */
    int getFirstProtocolVersion();

    /** Returns the protocol version as of the latest answer. */
    int getProtocolVersion();

    /** Returns the proven horizon if {@code id} is below it, and otherwise empty. */
    CompletableFuture<Optional<PrunedHistoryException>> findHorizonAbove(InstructionId id);

    /**
     * Like {@link #findHorizonAbove}, but empty if any replica serves {@code id}, and otherwise the
     * lowest of their horizons.
     */
    CompletableFuture<Optional<PrunedHistoryException>> findLowestHorizonAbove(InstructionId id);

    /** Returns a receipt file of an ordered instruction, which needs only the genesis. */
    CompletableFuture<Bytes> fetchReceipt(InstructionId id);

    /**
     * Returns what a receipt file proves, or throws {@link InvalidProofException} or {@link
     * IllegalArgumentException}.
     */
    LogEntry verifyReceipt(Bytes receipt);
  }

  private enum SearchResult {
    UNCLAIMED,
    /** A file claims the records, but has supplied none. */
    USELESS,
    RESTORED
  }

  private final ReceiptAccess log;
  private final int member;
  private final RocksKeyTable table;
  private final CheckpointDirectory directory;
  private final PrunedKeyRecovery prunedKeys;
  private final AtomicBoolean isWriting = new AtomicBoolean();
  private volatile OptionalLong lastAttemptNs = OptionalLong.empty();
  private volatile boolean hasFailed;
  private volatile CompletableFuture<Boolean> search = CompletableFuture.completedFuture(false);
  private volatile boolean hasSearchFailed;

  /** A file from before a recovery plan may claim records that the resumed log does not share. */
  private volatile boolean hasUselessFile;

  public KeyCheckpoints(
      ReceiptAccess log, int member, RocksKeyTable table, CheckpointDirectory directory) {
    this.log = log;
    this.member = member;
    this.table = table;
    this.directory = directory;
    this.prunedKeys = new PrunedKeyRecovery(log, member, table, ConcurrentHashMap.newKeySet());
  }

  /** Returns whether the last attempt to write a checkpoint has failed, or is overdue. */
  public boolean hasFailed() {
    return hasFailed;
  }

  /** A standby writes no checkpoints, so an earlier failure no longer matters. */
  void clearFailure() {
    hasFailed = false;
  }

  int getFirstProtocolVersion() {
    return log.getFirstProtocolVersion();
  }

  Optional<Duration> findLogRetention() {
    return log.findLogRetention();
  }

  CheckpointSource getSource() {
    return directory;
  }

  /**
   * Starts a checkpoint on another thread if one is due. {@code orderRecord} is that of the current
   * writer.
   */
  void startIfDue(Function<Bytes, CompletableFuture<SavedPayment>> orderRecord) {
    Optional<Duration> interval =
        log.findLastLogRetention()
            .map(retention -> retention.dividedBy(CHECKPOINTS_PER_RETENTION))
            .map(normal -> hasFailed ? Collections.min(List.of(normal, MAX_RETRY_DELAY)) : normal);
    boolean isDue =
        interval.isPresent()
            && lastAttemptNs.stream()
                .allMatch(
                    timeNs ->
                        Duration.ofNanos(System.nanoTime() - timeNs).compareTo(interval.get())
                            >= 0);
    if (isDue && isWriting.compareAndSet(false, true)) {
      lastAttemptNs = OptionalLong.of(System.nanoTime());
      Thread.ofPlatform().name("gateway-checkpoint").daemon().start(() -> runAttempt(orderRecord));
    } else if (isDue && lastAttemptNs.isPresent() && !hasFailed) {
      hasFailed = true;
      LOGGER.log(
          System.Logger.Level.WARNING,
          "the next checkpoint of the key table is due, but the previous one has not ended");
    }
  }

  private void runAttempt(Function<Bytes, CompletableFuture<SavedPayment>> orderRecord) {
    try {
      // An unchanged table is copied too. The previous checkpoint can replace a damaged one only
      // while the log has every record after it.
      if (table.readSnapshot(
          (summary, _) ->
              summary.nextSequences().keySet().stream()
                  .noneMatch(
                      stream ->
                          StreamSet.mayHoldKeys(stream.intValue(), summary::getNextSequence)))) {
        // The first record then starts a checkpoint at once.
        lastAttemptNs = OptionalLong.empty();
      } else {
        writeCheckpoint(orderRecord);
      }
      hasFailed = false;
    } catch (IOException | RuntimeException e) {
      hasFailed = true;
      LOGGER.log(
          System.Logger.Level.WARNING, "cannot checkpoint the key table, and will retry: " + e);
    } finally {
      isWriting.set(false);
    }
  }

  void writeCheckpoint(Function<Bytes, CompletableFuture<SavedPayment>> orderRecord)
      throws IOException {
    CheckpointFile draft = directory.createDraft();
    try {
      // A writer orders nothing in a later term than the one in which it has verified the table.
      long logTerm = log.getLogTerm();
      Bytes digest =
          table.readSnapshot(
              (summary, rows) ->
                  draft.writeContent(
                      new CheckpointFile.Header(logTerm, summary),
                      rows,
                      log.getProtocolVersion() >= ProtocolVersion.ENCRYPTED_RECORDS));
      SavedPayment saved =
          orderRecord.apply(GatewayRecord.encodeCheckpoint(digest, log.estimateTimeMs())).join();
      draft.appendReceipt(log.fetchReceipt(saved.id()).join());
      directory.publishDraft(draft, saved.index());
      directory.setAsideDiscardedFiles(logTerm, saved.index(), this::fetchLogSize);
      LOGGER.log(
          System.Logger.Level.INFO,
          "checkpointed the key table, with its digest at index " + saved.index());
    } finally {
      Files.deleteIfExists(draft.path());
    }
  }

  private long fetchLogSize() {
    log.refreshFloor().join();
    return log.getLogSize();
  }

  /**
   * Returns the gap that starts at {@code missingId}, or empty unless that is proven pruned. It
   * blocks.
   */
  Optional<KeyGap> findGap(InstructionId missingId) {
    return log.findLowestHorizonAbove(missingId)
        .join()
        .map(horizon -> KeyGap.fromHorizon(missingId, horizon));
  }

  /** Returns whether the table now covers {@code missingId}, from any copy of it. It blocks. */
  boolean tryRestoreRecord(InstructionId missingId, CheckpointSource writer) {
    Predicate<TableSummary> isUseful = summary -> summary.coversRecord(missingId);
    try {
      if (prunedKeys.tryRestore(missingId)) {
        return true;
      }
      List<IOException> failures = new ArrayList<>();
      if (tryRestoreOwnFile(isUseful, failures)) {
        return true;
      }
      directory.copyFrom(writer);
      boolean isRestored = tryRestoreOwnFile(isUseful, failures);
      if (!isRestored && !failures.isEmpty()) {
        // The unreadable file may have the record, so it must not be skipped.
        throw failures.getFirst();
      }
      return isRestored;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the checkpoints of the key table: " + e, e);
    }
  }

  /**
   * Returns whether signed keys, the previous table or a checkpoint have supplied records of {@code
   * gap}. A directory that fails or hangs supplies none.
   */
  boolean tryReduceGap(KeyGap gap, CheckpointSource writer) {
    try {
      if (prunedKeys.tryReduceGap() || prunedKeys.tryRestorePreviousTable(gap::isReducedBy)) {
        return true;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the previous key table: " + e, e);
    }
    return restoreClaimedFile(gap::isReducedBy, writer) == SearchResult.RESTORED;
  }

  /**
   * Takes the indexes that signed keys lack from a checkpoint of a gateway that has read their
   * records, and returns whether the table may have changed.
   */
  boolean tryRestoreIndexes(CheckpointSource writer) {
    Set<InstructionId> ids = prunedKeys.unindexedIds();
    if (ids.isEmpty()
        || restoreClaimedFile(summary -> ids.stream().anyMatch(summary::hasReadRecord), writer)
            == SearchResult.UNCLAIMED) {
      return false;
    }
    ids.clear();
    return true;
  }

  /** Ends {@link #tryRestoreIndexes} for the present keys, which own checkpoints will claim too. */
  void clearUnindexedIds() {
    prunedKeys.unindexedIds().clear();
  }

  /** A directory that fails or hangs has no file. */
  private SearchResult restoreClaimedFile(
      Predicate<TableSummary> isUseful, CheckpointSource writer) {
    if (!search.isDone()) {
      return SearchResult.UNCLAIMED;
    }
    search =
        CompletableFuture.supplyAsync(
            () -> searchFile(isUseful, writer),
            task -> Thread.ofPlatform().name("gateway-checkpoint-search").daemon().start(task));
    try {
      boolean isClaimed =
          Boolean.TRUE.equals(Uninterruptibles.getUninterruptibly(search, SEARCH_TIMEOUT));
      boolean isRestored = isClaimed && tryRestoreOwnFile(isUseful, new ArrayList<>());
      hasUselessFile = isClaimed && !isRestored;
      hasSearchFailed = false;
      if (isRestored) {
        return SearchResult.RESTORED;
      }
      return isClaimed ? SearchResult.USELESS : SearchResult.UNCLAIMED;
    } catch (ExecutionException | TimeoutException | IOException e) {
      if (!hasSearchFailed) {
        LOGGER.log(
            System.Logger.Level.WARNING, "cannot search the checkpoints for lost keys: " + e);
      }
      hasSearchFailed = true;
      return SearchResult.UNCLAIMED;
    }
  }

  /** Returns whether a file claims what {@code isUseful} accepts, after copying the writer's. */
  private boolean searchFile(Predicate<TableSummary> isUseful, CheckpointSource writer) {
    try {
      if (hasUselessFile || !hasFileThatClaims(isUseful)) {
        directory.copyFrom(writer);
      }
      return hasFileThatClaims(isUseful);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean hasFileThatClaims(Predicate<TableSummary> isUseful) throws IOException {
    for (CheckpointFile file : directory.listFiles()) {
      try {
        if (isUseful.test(readCoverage(file))) {
          return true;
        }
      } catch (IOException | InvalidProofException | DecodeException | IllegalArgumentException _) {
        // Another file may be intact.
      }
    }
    return false;
  }

  /**
   * Adds the keys of a checkpoint that {@code isUseful} accepts to the table.
   *
   * @param failures takes the error of each unreadable file
   */
  private boolean tryRestoreOwnFile(Predicate<TableSummary> isUseful, List<IOException> failures)
      throws IOException {
    for (CheckpointFile file : directory.listFiles()) {
      try {
        TableSummary coverage = findVerifiedCoverage(file, isUseful);
        if (coverage != null && tryMergeFile(file, coverage, isUseful)) {
          LOGGER.log(System.Logger.Level.INFO, "restored the keys of " + file.path());
          return true;
        }
      } catch (IOException e) {
        LOGGER.log(System.Logger.Level.WARNING, "cannot read " + file.path() + ": " + e);
        failures.add(e);
      }
    }
    return false;
  }

  private boolean tryMergeFile(
      CheckpointFile file, TableSummary coverage, Predicate<TableSummary> isUseful)
      throws IOException {
    Bytes digest = readOrderedDigest(file);
    RocksKeyTable.RowSource rows = consumer -> file.readRows(consumer).equals(digest);
    if (coverage.anchor().orElseThrow().isDiscardedIn(log)) {
      return prunedKeys.tryRestoreTruncatedTable(isUseful, coverage, rows);
    }
    table.mergeRows(coverage, rows);
    return true;
  }

  private @Nullable TableSummary findVerifiedCoverage(
      CheckpointFile file, Predicate<TableSummary> isUseful) throws IOException {
    try {
      TableSummary coverage = readCoverage(file);
      if (!isUseful.test(coverage)) {
        return null;
      }
      Checks.checkArgument(
          file.readRows(_ -> {}).equals(readOrderedDigest(file)),
          "its content does not have the ordered digest");
      TableAnchor anchor = coverage.anchor().orElseThrow();
      boolean hasFingerprint = LogFingerprint.isInLog(log, member, coverage::getNextSequence);
      Checks.checkArgument(
          anchor.isDiscardedIn(log) || (hasFingerprint && TableCheck.isInLog(log, anchor)),
          "it is that of another log");
      return coverage;
    } catch (EOFException | InvalidProofException | DecodeException | IllegalArgumentException e) {
      LOGGER.log(System.Logger.Level.WARNING, file.path() + " is invalid: " + e.getMessage());
      directory.setAside(file);
    } catch (IncompleteTableException _) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          file.path() + " may be that of a cluster which was formatted again");
    }
    return null;
  }

  /**
   * Returns the records that the file claims to account for: those of its table, and that of its
   * digest if that comes next.
   */
  private TableSummary readCoverage(CheckpointFile file) throws IOException {
    CheckpointFile.Header header = file.readHeader();
    TableSummary summary = header.summary();
    LogEntry entry = log.verifyReceipt(file.readReceipt());
    Map<Long, Long> nextSequences = new TreeMap<>(summary.nextSequences());
    long stream = entry.id().stream();
    if (nextSequences.getOrDefault(stream, 0L) == entry.id().sequence()) {
      nextSequences.put(stream, entry.id().sequence() + 1);
    }
    return new TableSummary(
        summary.owner(),
        nextSequences,
        summary.writeCount(),
        summary.cutoffMs(),
        Optional.of(TableAnchor.fromEntry(entry, log.getCertifiedTimeMs(), header.logTerm())),
        summary.gap());
  }

  private Bytes readOrderedDigest(CheckpointFile file) throws IOException {
    LogEntry entry = log.verifyReceipt(file.readReceipt());
    return GatewayRecord.parseCheckpointDigest(entry.instruction())
        .filter(
            _ -> entry.id().member() == member && StreamSet.isGatewayStream(entry.id().stream()))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "its receipt is not that of a checkpoint of member " + member));
  }
}
