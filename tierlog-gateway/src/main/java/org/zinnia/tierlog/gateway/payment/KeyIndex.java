package org.zinnia.tierlog.gateway.payment;

import com.google.common.collect.Maps;
import java.lang.System.Logger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Keeps a member's key table in step with the log. Its methods block, except for the getters. Only
 * a call of {@link #updateTable} that another method awaits may overlap it.
 */
public final class KeyIndex {
  private static final Logger LOGGER = System.getLogger(KeyIndex.class.getName());

  /** How long a candidate looks for a gateway that has the missing keys, before it skips them. */
  private static final Duration GAP_DELAY = Duration.ofSeconds(15);

  private static final int MAX_PROBED_STREAMS = 17;

  private final LogAccess log;
  private final StreamSet writableStreams;
  private final int member;
  private final MonitoredKeyTable table;
  private final MessageCipher cipher;
  private final CutoffPolicy cutoffs;
  private final Optional<KeyCheckpoints> checkpoints;
  private final LostRanges lostRanges;
  private final UnreadableRecords unreadableRecords;
  private volatile long verifiedTerm;
  private volatile boolean isUpToDate;
  private volatile boolean isIncomplete;

  /** Whether a record that is not pruned has not been served since the table was last complete. */
  private volatile boolean hasLostRecord;

  /** Since when the table has lacked a record, and this gateway has had no writer to ask. */
  private volatile OptionalLong incompleteSinceNs = OptionalLong.empty();

  public KeyIndex(
      LogAccess log, int member, KeyTable table, MessageCipher cipher, Duration retention) {
    this(log, StreamSet.createWritable(member), table, cipher, retention);
  }

  /**
   * Creates an index that outlives the log's retention period. {@code checkpoints} are those of
   * {@code table}.
   */
  public KeyIndex(
      LogAccess log,
      int member,
      KeyTable table,
      MessageCipher cipher,
      Duration retention,
      KeyCheckpoints checkpoints) {
    this(log, StreamSet.createWritable(member), table, cipher, retention, Optional.of(checkpoints));
  }

  KeyIndex(
      LogAccess log,
      StreamSet writableStreams,
      KeyTable table,
      MessageCipher cipher,
      Duration retention) {
    this(log, writableStreams, table, cipher, retention, Optional.empty());
  }

  private KeyIndex(
      LogAccess log,
      StreamSet writableStreams,
      KeyTable table,
      MessageCipher cipher,
      Duration retention,
      Optional<KeyCheckpoints> checkpoints) {
    this.checkpoints = checkpoints;
    this.log = log;
    this.writableStreams = writableStreams;
    this.member = writableStreams.member();
    this.table = new MonitoredKeyTable(table);
    this.cipher = cipher;
    this.lostRanges =
        new LostRanges(
            log, member, entry -> !cipher.readRecord(entry.instruction()).isUnreadable());
    this.unreadableRecords = new UnreadableRecords(log, this.table);
    this.cutoffs = new CutoffPolicy(retention);
  }

  /** Returns whether the last update of the table has succeeded, so that a takeover is short. */
  public boolean isUpToDate() {
    return isUpToDate;
  }

  /** Returns why the table is unusable for now, or empty if it answers. */
  public Optional<String> findStall() {
    return table.findStall();
  }

  /** Returns the pruned, lost or unreadable records that the table has skipped. */
  public Optional<KeyGap> getGap() {
    return table.getGap();
  }

  /** Returns whether the last update has found no copy of a record that the table needs. */
  public boolean isIncomplete() {
    return isIncomplete;
  }

  /**
   * Reads the keys that other processes have saved, and skips pruned or lost records that no
   * checkpoint covers. No writer may be using the table.
   */
  public void updateTable() {
    updateTable(GAP_DELAY);
  }

  void updateTable(Duration gapDelay) {
    while (true) {
      try {
        completeTable(CheckpointSource.NONE);
        incompleteSinceNs = OptionalLong.empty();
        return;
      } catch (IncompleteTableException e) {
        long startNs = incompleteSinceNs.orElseGet(System::nanoTime);
        incompleteSinceNs = OptionalLong.of(startNs);
        if (System.nanoTime() - startNs < gapDelay.toNanos()) {
          throw e;
        }
        if (!trySkipRecords(e.getMissingId().orElseThrow(() -> e), /* skipsKeys= */ true)) {
          throw e;
        }
      }
    }
  }

  /** Like {@link #updateTable()}, but takes a checkpoint from {@code writer}, and skips nothing. */
  public void updateTable(CheckpointSource writer) {
    incompleteSinceNs = OptionalLong.empty();
    checkpoints.ifPresent(KeyCheckpoints::clearFailure);
    completeTable(writer);
  }

  private void completeTable(CheckpointSource writer) {
    while (true) {
      try {
        readMissingRecords();
        isIncomplete = false;
        KeyGap gap = table.getGap().orElse(null);
        if (gap != null && lostRanges.isServedAgain(gap)) {
          lostRanges.readServedRecords(gap, createRecovery(Map.of())::storeSkippedRecords);
          continue;
        }
        if (gap != null && checkpoints.isPresent()) {
          table.setGap(gap.applyFirstVersion(checkpoints.get().getFirstProtocolVersion()));
          if (checkpoints.get().tryReduceGap(gap, writer)) {
            continue;
          }
        }
        if (checkpoints.isPresent() && checkpoints.get().tryRestoreIndexes(writer)) {
          continue;
        }
        // They may have had the keys of a gap that a checkpoint has brought.
        table.deletePreviousTables();
        return;
      } catch (IncompleteTableException e) {
        isIncomplete = true;
        InstructionId missingId = e.getMissingId().orElseThrow(() -> e);
        hasLostRecord = hasLostRecord || findPrunedGap(missingId).isEmpty();
        if (!mayHoldKey(missingId)) {
          if (!trySkipRecords(missingId, /* skipsKeys= */ false)) {
            throw e;
          }
        } else if (checkpoints.isEmpty()
            || !checkpoints.get().tryRestoreRecord(missingId, writer)) {
          throw e;
        }
      }
    }
  }

  private boolean mayHoldKey(InstructionId id) {
    Map<Integer, Long> nextSequences = StreamSet.createReserved(member).fetchNextSequences(log);
    return StreamSet.mayHoldKeys(id.stream(), stream -> nextSequences.getOrDefault(stream, 0L));
  }

  /**
   * Skips the pruned or lost records from {@code missingId} on, and returns whether there were any.
   * Showing a loss takes seconds, so the other streams' lost records are skipped with them.
   */
  private boolean trySkipRecords(InstructionId missingId, boolean skipsKeys) {
    Optional<KeyGap> pruned = findPrunedGap(missingId);
    List<KeyGap> gaps =
        pruned.isPresent() ? List.of(pruned.get()) : findLostGaps(missingId, skipsKeys);
    for (KeyGap gap : gaps) {
      if (mayHoldKey(new InstructionId(member, (int) gap.ranges().getFirst().stream(), 0))) {
        skipRecords(gap);
      } else {
        advanceStreams(gap);
      }
    }
    return !gaps.isEmpty();
  }

  /** Another stream's keys are left to a source that may still supply them. */
  private List<KeyGap> findLostGaps(InstructionId missingId, boolean skipsKeys) {
    boolean skipsOtherKeys = skipsKeys && table.findLegacyTable().isEmpty();
    Map<Integer, Long> nextSequences = StreamSet.createReserved(member).fetchNextSequences(log);
    return nextSequences.entrySet().stream()
        .filter(next -> table.getNextSequence(next.getKey()) < next.getValue())
        .map(next -> new InstructionId(member, next.getKey(), table.getNextSequence(next.getKey())))
        .filter(
            id ->
                id.equals(missingId)
                    || (id.stream() != StreamSet.GENERATION_STREAM
                        && (skipsOtherKeys
                            || !StreamSet.mayHoldKeys(
                                id.stream(), stream -> nextSequences.getOrDefault(stream, 0L)))))
        .gather(
            Gatherers.mapConcurrent(
                MAX_PROBED_STREAMS,
                id ->
                    findPrunedGap(id).isPresent()
                        ? Optional.<KeyGap>empty()
                        : lostRanges.findGap(id, findSkippableEnd(id))))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<KeyGap> findPrunedGap(InstructionId id) {
    return checkpoints.flatMap(own -> own.findGap(id));
  }

  /** A table of an earlier release may supply the lost records from one of its rows on. */
  private long findSkippableEnd(InstructionId id) {
    long endSequence = log.getNextSequences(List.of(id.stream())).join().getFirst();
    InstructionId nextId = new InstructionId(member, id.stream(), id.sequence() + 1);
    return table
        .findLegacyTable()
        .map(legacy -> legacy.scanRows(nextId, endSequence).ceilingKey(0L))
        .orElse(Math.max(endSequence, nextId.sequence()));
  }

  void skipRecords(KeyGap gap) {
    LOGGER.log(
        Logger.Level.WARNING,
        "skipping pruned records, or those of a lost block, below index "
            + gap.endIndex()
            + ", which no checkpoint covers; an unknown key that they may hold gets outcome_unknown");
    table.setGap(table.getGap().map(earlier -> earlier.addGap(gap)).orElse(gap));
    advanceStreams(gap);
  }

  private void advanceStreams(KeyGap gap) {
    for (KeyGap.SkippedRange range : gap.ranges()) {
      int stream = (int) range.stream();
      table.raiseAnchor(
          new TableAnchor(
              new InstructionId(member, stream, range.endSequence() - 1),
              range.endIndex() - 1,
              Hash.ZERO,
              log.getCertifiedTimeMs(),
              verifiedTerm));
      table.addRows(List.of(), Map.of(stream, range.endSequence()));
    }
  }

  /** Returns whether skipped records are served again, which only a new generation can read. */
  public boolean isGapServed() {
    return table.getGap().filter(lostRanges::isServedAgain).isPresent();
  }

  /** Starts a checkpoint of the table if one is due, without blocking. Only the writer calls it. */
  public void checkpointIfDue(Function<Bytes, CompletableFuture<SavedPayment>> orderRecord) {
    checkpoints.ifPresent(own -> own.startIfDue(orderRecord));
  }

  /**
   * Returns whether a record that was ordered at {@code orderedNs}, on {@link System#nanoTime}, is
   * half way to being pruned.
   */
  public boolean isRenewalDue(long orderedNs) {
    return checkpoints
        .flatMap(KeyCheckpoints::findLogRetention)
        .filter(
            retention ->
                Duration.ofNanos(System.nanoTime() - orderedNs).compareTo(retention.dividedBy(2))
                    >= 0)
        .isPresent();
  }

  public CheckpointSource getCheckpointSource() {
    return checkpoints.map(KeyCheckpoints::getSource).orElse(CheckpointSource.NONE);
  }

  private void readMissingRecords() {
    long logTerm = log.getLogTerm();
    Map<Integer, Long> nextSequences = StreamSet.createReserved(member).fetchNextSequences(log);
    if (!StreamSet.mayHoldKeys(
        StreamSet.GENERATION_STREAM, stream -> nextSequences.getOrDefault(stream, 0L))) {
      nextSequences.remove(StreamSet.GENERATION_STREAM);
    }
    // A view, which has every used stream again once the table is cleared.
    Map<Integer, Long> endSequences =
        Maps.filterEntries(
            nextSequences, next -> next.getValue() != table.getNextSequence(next.getKey()));
    try {
      if (!(isUpToDate && endSequences.isEmpty())
          && (isAnchorDiscardedAndPruned() || !TableCheck.matchesLog(log, table, nextSequences))) {
        LOGGER.log(
            Logger.Level.WARNING, "rebuilding the key table, because the log does not bear it out");
        isUpToDate = false;
        table.clearTable(LogFingerprint.isInLog(log, member, table::getNextSequence));
      }
      verifiedTerm = logTerm;
      KeyRecovery recovery = createRecovery(new TreeMap<>(endSequences));
      if (hasLostRecord) {
        recovery.expectLostRecords();
      }
      recovery.recoverKeys();
      hasLostRecord = false;
      // This write lets an idle standby notice a disk that hangs.
      table.addRows(List.of(), Map.of());
      isUpToDate = true;
    } catch (RuntimeException e) {
      isUpToDate = false;
      throw e;
    }
  }

  private KeyRecovery createRecovery(Map<Integer, Long> endSequences) {
    return new KeyRecovery(
        log,
        StreamSet.createReserved(member),
        table,
        cipher,
        unreadableRecords,
        endSequences,
        verifiedTerm);
  }

  /** No replica can show the record that has taken the identifier of such an anchor. */
  private boolean isAnchorDiscardedAndPruned() {
    return table
        .getAnchor()
        .filter(anchor -> anchor.isDiscardedIn(log))
        .flatMap(anchor -> checkpoints.flatMap(own -> own.findGap(anchor.id())))
        .isPresent();
  }

  /**
   * Updates the table after {@code tableUpdate}, unless it is then {@link #isUpToDate up to date}.
   */
  public void prepareTable(CompletableFuture<?> tableUpdate) {
    tableUpdate.join();
    if (!isUpToDate) {
      updateTable();
    }
  }

  /**
   * Completes the table and returns a writer, which owns it until {@code executor} has ended. The
   * receipt of the generation's record has raised the floor above every payment of a predecessor.
   *
   * @param generation one that the caller has {@link WriterGeneration#tryStart started}
   * @param tableUpdate completes when no other thread uses the table
   */
  public PaymentWriter startWriter(
      WriterGeneration generation, CompletableFuture<?> tableUpdate, Executor executor) {
    tableUpdate.join();
    // This makes the update verify the table, even if the sequences have not changed.
    isUpToDate = false;
    updateTable();
    checkpoints.ifPresent(KeyCheckpoints::clearUnindexedIds);
    TableAnchor.checkTerm(log, generation.logTerm());
    PaymentWriter writer =
        new PaymentWriter(log, writableStreams, generation, table, cipher, cutoffs, executor);
    writer.orderStart();
    return writer;
  }
}
