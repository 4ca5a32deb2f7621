package org.zinnia.tierlog.gateway.payment;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.protocol.Checks;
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

  /** What checkpoints need of the log besides its entries. */
  public interface ReceiptAccess extends LogAccess {
    /** Returns the log's retention period, or empty if it keeps everything. */
    Optional<Duration> findLogRetention();

    /** Returns the protocol version of the genesis. */
    int getFirstProtocolVersion();

    /** Returns the proven horizon if {@code id} is below it, and otherwise empty. */
    CompletableFuture<Optional<PrunedHistoryException>> findHorizonAbove(InstructionId id);

    /** Returns a receipt file of an ordered instruction, which needs only the genesis. */
    CompletableFuture<Bytes> fetchReceipt(InstructionId id);

    /**
     * Returns what a receipt file proves, or throws {@link InvalidProofException} or {@link
     * IllegalArgumentException}.
     */
    LogEntry verifyReceipt(Bytes receipt);
  }

  private final ReceiptAccess log;
  private final int member;
  private final RocksKeyTable table;
  private final CheckpointDirectory directory;
  private final AtomicBoolean isWriting = new AtomicBoolean();
  private volatile OptionalLong lastAttemptNs = OptionalLong.empty();
  private volatile boolean hasFailed;

  public KeyCheckpoints(
      ReceiptAccess log, int member, RocksKeyTable table, CheckpointDirectory directory) {
    this.log = log;
    this.member = member;
    this.table = table;
    this.directory = directory;
  }

  /** Returns whether the last attempt to write a checkpoint has failed. */
  public boolean hasFailed() {
    return hasFailed;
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
        log.findLogRetention()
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
    }
  }

  private void runAttempt(Function<Bytes, CompletableFuture<SavedPayment>> orderRecord) {
    try {
      // An unchanged table is copied too. The previous checkpoint can replace a damaged one only
      // while the log has every record after it.
      if (table.readSnapshot((summary, _) -> summary.nextSequences()).isEmpty()) {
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
                  draft.writeContent(new CheckpointFile.Header(logTerm, summary), rows));
      SavedPayment saved =
          orderRecord.apply(GatewayRecord.encodeCheckpoint(digest, log.estimateTimeMs())).join();
      draft.appendReceipt(log.fetchReceipt(saved.id()).join());
      directory.publishDraft(draft, saved.index());
      LOGGER.log(
          System.Logger.Level.INFO,
          "checkpointed the key table, with its digest at index " + saved.index());
    } finally {
      Files.deleteIfExists(draft.path());
    }
  }

  /**
   * Returns the gap that starts at {@code missingId}, or empty unless that is proven pruned. It
   * blocks.
   */
  Optional<KeyGap> findGap(InstructionId missingId) {
    return log.findHorizonAbove(missingId)
        .join()
        .map(
            horizon ->
                KeyGap.fromHorizon(missingId.stream(), horizon, log.getFirstProtocolVersion()));
  }

  /**
   * Adds the keys of a checkpoint that {@code isUseful} accepts to the table, and returns false if
   * there is none. It blocks.
   */
  boolean tryRestore(Predicate<TableSummary> isUseful, CheckpointSource writer) {
    try {
      if (tryRestoreOwnFile(isUseful)) {
        return true;
      }
      directory.copyFrom(writer);
      return tryRestoreOwnFile(isUseful);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the checkpoints of the key table: " + e, e);
    }
  }

  private boolean tryRestoreOwnFile(Predicate<TableSummary> isUseful) throws IOException {
    for (CheckpointFile file : directory.listFiles()) {
      TableSummary coverage = findVerifiedCoverage(file, isUseful);
      if (coverage != null) {
        Bytes digest = readOrderedDigest(file);
        table.mergeRows(coverage, consumer -> file.readRows(consumer).equals(digest));
        LOGGER.log(System.Logger.Level.INFO, "restored the keys of " + file.path());
        return true;
      }
    }
    return false;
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
      Checks.checkArgument(
          TableCheck.isInLog(log, coverage.anchor().orElseThrow()), "it is that of another log");
      return coverage;
    } catch (EOFException | InvalidProofException | DecodeException | IllegalArgumentException e) {
      LOGGER.log(System.Logger.Level.WARNING, file.path() + " is invalid: " + e.getMessage());
      directory.setAside(file);
    } catch (IncompleteTableException _) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          file.path() + " may be that of a log which a recovery plan has discarded");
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
