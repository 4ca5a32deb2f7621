package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BlockSource;
import org.zinnia.tierlog.core.port.CommitReader;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.OrderedBlock;
import org.zinnia.tierlog.core.port.PrunedStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.storage.LogRecord.CommitEntry;
import org.zinnia.tierlog.storage.LogRecord.SegmentHeader;

/**
 * Reads the blocks of a store or an archive by height, from the segments alone, whether or not a
 * replica is using them. It checks every record on its way, changes nothing, and keeps no index.
 *
 * <p>Commit records are in ascending order except after backfill or a repair, so it searches
 * forward, and starts over from the beginning when it reaches the end.
 */
public final class LogCursor implements BlockSource, CommitReader {
  /**
   * Unreadable bytes.
   *
   * @param logSize the size of the log that commit records before them report
   */
  public record DamagedRange(String fileName, long offset, long logSize) {}

  /** Far more than a replica writes between a batch and the commit of its block. */
  private static final int NEARBY_RECORD_COUNT = 1 << 14;

  private final SequencedMap<ProposalRef, Long> recentProposalPositions = new LinkedHashMap<>();
  private final LogBounds bounds;
  private final SegmentReader reader;
  private final Hash clusterId;
  private final long endPosition;
  private final long horizonHeight;
  private final DamageMap holes = new DamageMap();
  private final List<DamagedRange> newDamage = new ArrayList<>();
  private final LongPredicate isKnownDamage;
  private final RepeatedRecords repeatedRecords;
  private long firstHeight = 1;
  private long firstPosition;
  private long position;
  private long nextHeight = 1;
  private long highestHeight;
  private long logSize;
  private long unverifiedRecordCount;

  /** Whether every record has been read once. */
  private boolean hasWrapped;

  private boolean isEndDamaged;

  /**
   * Opens the log as far as it is synced now.
   *
   * @throws IllegalArgumentException if {@code disk} has no segment, or its first is of another
   *     cluster
   */
  public LogCursor(Disk disk, Hash clusterId) {
    this.bounds = LogBounds.readBounds(disk);
    this.reader = new SegmentReader(disk);
    this.clusterId = clusterId;
    Checks.checkArgument(!bounds.segmentStarts().isEmpty(), "%s holds no log", disk);
    long lastStart = bounds.segmentStarts().getLast();
    // An archive has no watermark. It must end with a sealed segment, or it is reported as damaged.
    this.endPosition =
        bounds.watermark() != null
            ? bounds.syncedPosition()
            : Positions.getNextSegmentStart(lastStart);
    IndexCheckpoint checkpoint = bounds.checkpoint();
    DerivedState state =
        checkpoint == null ? null : checkpoint.decodeState(DamageReporter.createReadOnly(disk));
    this.isKnownDamage =
        start -> state != null && state.queryDamage(damage -> damage.skipHole(start)) > start;
    this.repeatedRecords =
        new RepeatedRecords(
            reader, batch -> holes.isIntact(batch) && !isKnownDamage.test(batch.position()));
    readRecord(bounds.segmentStarts().getFirst());
    StoredHorizon horizon = bounds.horizon();
    this.horizonHeight = horizon == null ? 0 : horizon.getHeight();
    skipToHeight(horizonHeight + 1);
  }

  /** Returns null if the log starts at the genesis. Nothing in the result is verified. */
  public @Nullable PrunedStart findPrunedStart() {
    StoredHorizon horizon = bounds.horizon();
    return horizon == null ? null : horizon.toPrunedStart(bounds.disk());
  }

  /** Opens a cursor whose next block is that at {@code height}. */
  public static LogCursor openAtHeight(Disk disk, Hash clusterId, long height) {
    LogCursor cursor = new LogCursor(disk, clusterId);
    cursor.skipToHeight(height);
    return cursor;
  }

  /** Makes {@code height} the next one, and skips the segments that seem to lie below it. */
  public void skipToHeight(long height) {
    nextHeight = height;
    List<Long> starts = bounds.segmentStarts();
    int low = 0;
    for (int high = height <= horizonHeight + 1 ? 0 : starts.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (findFirstCommitHeight(starts.get(middle)) <= height) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    position = low == 0 ? bounds.getFirstPosition() : starts.get(low);
    firstHeight = height;
    firstPosition = position;
  }

  @Override
  public @Nullable OrderedBlock readNextBlock() {
    CommittedBlock block = readNextCommit();
    return block == null
        ? null
        : new OrderedBlock(block, block.batches().stream().map(this::readEncodedBatch).toList());
  }

  @Override
  public BatchRecord readBatch(StoredBatch batch) {
    SegmentReader.Result result = readRecord(batch.position());
    if (result != null && result.record() instanceof LogRecord.BatchEntry(BatchRecord intact)) {
      return intact;
    }
    throw new DamagedStoreException(
        "no intact batch is at offset %d of %s"
            .formatted(
                Positions.getOffset(batch.position()), Positions.getFileName(batch.position())));
  }

  @Override
  public @Nullable BatchRecord findNearbyProposal(ProposalRef ref) {
    for (int count = 0;
        count < NEARBY_RECORD_COUNT
            && position < endPosition
            && !recentProposalPositions.containsKey(ref);
        count++) {
      readNextRecord();
    }
    Long start = recentProposalPositions.get(ref);
    SegmentReader.Result result = start == null ? null : readRecord(start);
    return result == null ? null : findProposal(result.record());
  }

  private static @Nullable BatchRecord findProposal(LogRecord record) {
    return switch (record) {
      case LogRecord.BatchEntry(BatchRecord batch) -> batch;
      case LogRecord.BlockEntry(Proposal block) -> new BatchRecord(block, Bytes.EMPTY);
      case CommitEntry(CommittedBlock block) -> new BatchRecord(block.proposal(), Bytes.EMPTY);
      default -> null;
    };
  }

  /** Prefers a record whose batches are intact, since a repair appends the block again. */
  @Override
  public @Nullable CommittedBlock readNextCommit() {
    if (nextHeight <= horizonHeight) {
      throw new DamagedStoreException("block " + nextHeight + " is below the retention horizon");
    }
    CommittedBlock found = null;
    long startPosition = position;
    boolean isSecondLap = false;
    while (found == null || !holes.hasAllBatches(found)) {
      if (position >= endPosition) {
        hasWrapped = true;
        if (highestHeight < nextHeight) {
          return null;
        }
        if (isSecondLap) {
          break;
        }
        isSecondLap = true;
        position = bounds.getFirstPosition();
      }
      if (isSecondLap && position >= startPosition) {
        break;
      }
      if (readNextRecord() instanceof CommitEntry(CommittedBlock block)
          && block.getHeight() == nextHeight) {
        found = block;
      }
    }
    if (found == null || found.batches().contains(StoredBatch.ABSENT)) {
      checkNotPruned(horizon -> nextHeight <= horizon.getHeight());
      throw new DamagedStoreException(
          "block " + nextHeight + " is damaged, or has not been backfilled");
    }
    nextHeight++;
    return found;
  }

  /** Reads the log once more if any block that was supplied has several records. */
  @Override
  public void checkOtherRecords(Predicate<OrderCertificate> isValid) {
    if (repeatedRecords.isEmpty()) {
      return;
    }
    for (position = firstPosition; position < endPosition; ) {
      long start = position;
      LogRecord record = readNextRecord();
      if (!isKnownDamage.test(start)) {
        repeatedRecords.checkRecord(start, record, isValid);
      }
    }
  }

  /** Returns a damaged batch too, so that the audit can name the bundle. */
  private Bytes readEncodedBatch(StoredBatch batch) {
    long start = batch.position();
    SegmentReader.Result result = readRecord(start);
    if (result != null && result.record() instanceof LogRecord.BatchEntry(BatchRecord intact)) {
      return OrderedBlock.encodeBatch(intact);
    }
    // The scan does not reach a position inside another record.
    if (holes.isIntact(batch)) {
      recordDamage(start);
    }
    return reader.readUncheckedFields(start);
  }

  /** Returns whether the cursor has met unreadable bytes that no intact record follows. */
  public boolean isEndDamaged() {
    return isEndDamaged;
  }

  /** Returns the damage met so far, except what the replica has already found and repaired. */
  public List<DamagedRange> getNewDamage() {
    return List.copyOf(newDamage);
  }

  /**
   * Returns how many of the records read so far state something that an audit does not verify:
   * snapshots, and what a repair has copied of missing blocks.
   */
  public long getUnverifiedRecordCount() {
    return unverifiedRecordCount;
  }

  /** Anyone can compute a checksum, so a record that has a valid one may still be malformed. */
  private SegmentReader.@Nullable Result readRecord(long start) {
    SegmentReader.Result result = reader.readRecord(start);
    LogRecord record = result == null ? null : result.record();
    if (record instanceof SegmentHeader header) {
      Checks.checkArgument(
          header.clusterId().equals(clusterId),
          "the log in %s belongs to %s, expected cluster %s",
          bounds.disk(),
          header,
          clusterId);
    }
    if (!hasValidTiers(record)) {
      throw new DecodeException(
          "the record at offset %d of %s has a proposal of the wrong tier"
              .formatted(Positions.getOffset(start), Positions.getFileName(start)));
    }
    return result;
  }

  private static boolean hasValidTiers(@Nullable LogRecord record) {
    if (record instanceof LogRecord.BatchEntry(BatchRecord batch)) {
      return !batch.proposal().getEngine().isTopLayer();
    }
    return Stream.concat(
            Stream.ofNullable(RepeatedRecords.findBlock(record)),
            record instanceof CommitEntry(CommittedBlock block)
                ? block.descendants().stream()
                : Stream.empty())
        .allMatch(proposal -> proposal.getEngine().isTopLayer());
  }

  private static boolean isUnverified(LogRecord record) {
    return switch (record) {
      case LogRecord.SnapshotEntry _,
          LogRecord.SpanStartEntry _,
          LogRecord.LeavesEntry _,
          LogRecord.RunsEntry _,
          LogRecord.MergeEntry _,
          LogRecord.OrphanEntry _ ->
          true;
      default -> false;
    };
  }

  /** Returns the greatest value if damage or the end of the log comes first. */
  private long findFirstCommitHeight(long start) {
    try {
      for (SegmentReader.Result result = readRecord(start);
          result != null;
          result = readRecord(result.nextPosition())) {
        if (result.record() instanceof CommitEntry(CommittedBlock block)) {
          return block.getHeight();
        }
      }
    } catch (DecodeException | IllegalArgumentException _) {
      // The record is reported if the search for a block reaches it.
    }
    return Long.MAX_VALUE;
  }

  /** Returns null for a hole. */
  private @Nullable LogRecord readNextRecord() {
    SegmentReader.Result result = readRecord(position);
    if (result == null) {
      skipHole();
      return null;
    }
    if (!hasWrapped && isUnverified(result.record())) {
      unverifiedRecordCount++;
    }
    Proposal block = RepeatedRecords.findBlock(result.record());
    if (block != null && block.getHeight() > highestHeight) {
      highestHeight = block.getHeight();
      logSize = block.getBlock().checkpoint().logSize();
    }
    if (block != null && block.getHeight() >= firstHeight && !hasWrapped) {
      repeatedRecords.addHeight(block.getHeight());
    }
    BatchRecord proposal = findProposal(result.record());
    if (proposal != null) {
      recentProposalPositions.putLast(proposal.proposal().getRef(), position);
      if (recentProposalPositions.size() > NEARBY_RECORD_COUNT) {
        recentProposalPositions.pollFirstEntry();
      }
    }
    position = result.nextPosition();
    return result.record();
  }

  private void skipHole() {
    long start = position;
    position = bounds.findIntactRecord(start).orElse(endPosition);
    isEndDamaged |= position >= endPosition;
    if (!hasWrapped) {
      holes.addHole(start, position, List.of());
      recordDamage(start);
    }
  }

  /**
   * Checks that the horizon of {@link #findPrunedStart} is still the current one.
   *
   * @throws IllegalArgumentException if a later one has replaced it
   */
  public void checkBaseNotPruned() {
    checkNotPruned(_ -> true);
  }

  /**
   * A running replica may have deleted segments since this cursor was opened, which is not damage.
   */
  private void checkNotPruned(Predicate<StoredHorizon> explainsLoss) {
    StoredHorizon latest = StoredHorizon.read(bounds.disk());
    if (latest != null && latest.getHeight() > horizonHeight && explainsLoss.test(latest)) {
      throw new IllegalArgumentException(
          "the log in %s was pruned up to block %d while block %d was read. Run the command again, or on a copy"
              .formatted(bounds.disk(), latest.getHeight(), nextHeight));
    }
  }

  private void recordDamage(long start) {
    checkNotPruned(horizon -> start < horizon.base().firstPosition());
    // A horizon from a peer releases no segment, although the first ones may be gone already. If a
    // block above it needs them, its own read fails.
    boolean isBeforeFirstSegment = horizonHeight > 0 && start < bounds.segmentStarts().getFirst();
    if (!isBeforeFirstSegment && !isKnownDamage.test(start)) {
      newDamage.add(
          new DamagedRange(Positions.getFileName(start), Positions.getOffset(start), logSize));
    }
  }
}
