package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BelowHorizonException;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.storage.LogRecord.BatchEntry;
import org.zinnia.tierlog.storage.LogRecord.CommitEntry;
import org.zinnia.tierlog.storage.LogRecord.SnapshotEntry;
import org.zinnia.tierlog.storage.LogRecord.SpanStartEntry;

/** The read side of a store: from the cache of recent blocks, the write queue, or the segments. */
final class CommittedLog implements LogStore {
  /** Bounds the cache in bytes: a decoded run takes about 200. */
  private static final int MAX_CACHED_RUNS_PER_BLOCK = 2048;

  private final DamageReporter reporter;
  private final SegmentReader reader;
  private final LogIndex index;
  private final @Nullable SegmentWriter writer;
  private final AtomicReferenceArray<@Nullable CommittedBlock> recentBlocks;

  /** Creates a view of the indexed log. A read-only store has no {@code writer}. */
  CommittedLog(
      DamageReporter reporter,
      LogIndex index,
      @Nullable SegmentWriter writer,
      int cachedBlockCount) {
    this.reporter = reporter;
    this.reader = new SegmentReader(reporter.disk());
    this.index = index;
    this.writer = writer;
    this.recentBlocks = new AtomicReferenceArray<>(cachedBlockCount);
  }

  void cacheBlock(CommittedBlock block) {
    int slot = getCacheSlot(block.getHeight());
    CommittedBlock cached = recentBlocks.get(slot);
    boolean isRelocated = cached != null && cached.getHeight() == block.getHeight();
    if (isRelocated
        || (block.getHeight() > index.getHeight()
            && block.runs().size() <= MAX_CACHED_RUNS_PER_BLOCK)) {
      recentBlocks.set(slot, block);
    }
  }

  <T extends LogRecord> T readRecord(long position, Class<T> kind) {
    LogRecord record = findRecord(position);
    if (record == null || !kind.isInstance(record)) {
      throw reportDamage(position);
    }
    return kind.cast(record);
  }

  /** Returns null if the record is damaged. */
  @Nullable LogRecord findRecord(long position) {
    return findRecord(position, byte[]::new);
  }

  @Nullable LogRecord findRecord(long position, IntFunction<byte[]> allocator) {
    if (position == StoredBatch.ABSENT.position()) {
      throw new HistoryUnavailableException("a lost batch");
    }
    LogRecord queued = writer == null ? null : writer.findQueuedRecord(position);
    if (queued != null) {
      return queued;
    }
    SegmentReader.Result result = reader.readRecord(position, allocator);
    return result == null ? null : result.record();
  }

  /** Returns what a failed read throws. Its record may have been pruned since it started. */
  RuntimeException reportDamage(long position) {
    if (position < index.getFirstPosition()) {
      return new BelowHorizonException(Positions.getFileName(position));
    }
    return reporter.reportDamage(Positions.getFileName(position), Positions.getOffset(position));
  }

  CertifiedSnapshot readBaseSnapshot(SpanIndex span) {
    return readRecord(span.getBase().entry().position(), SnapshotEntry.class).snapshot();
  }

  SpanStart readSpanStart(SpanIndex span) {
    return readRecord(span.getBase().entry().position(), SpanStartEntry.class).start();
  }

  /** Returns the block at the base of {@code span}, or null for the genesis. */
  @Nullable CommittedBlock readBaseBlock(SpanIndex span) {
    if (span.getBase().height() == 0) {
      return null;
    }
    long baseHeight = span.getBase().height();
    StoredHorizon horizon = index.getHorizon();
    if (horizon != null && baseHeight == horizon.getHeight()) {
      return CommittedBlock.createFromProposal(horizon.base().manifest().block());
    }
    index.checkRetained(baseHeight);
    Proposal block =
        span.getBase().hasState() ? readBaseSnapshot(span).block() : readSpanStart(span).block();
    return CommittedBlock.createFromProposal(block);
  }

  /**
   * Returns the state after {@code block}, which is null at the genesis, from the indexes alone.
   */
  LogTip readTipAfter(@Nullable CommittedBlock block) {
    long height = block == null ? 0 : block.getHeight();
    // The last read throws if the horizon has passed the block meanwhile.
    return new LogTip(
        block, index.getSpanAt(height + 1).readNextSequences(height), readAccumulator(height));
  }

  /** No block may be appended to {@code span} during the call. */
  LogTip readTip(SpanIndex span) {
    CommittedBlock lastBlock =
        span.getEndHeight() > span.getBase().height()
            ? readRecord(span.getLastEntry().position(), CommitEntry.class).block()
            : readBaseBlock(span);
    return new LogTip(lastBlock, span.getNextSequences(), span.getNodes().getLatestAccumulator());
  }

  @Override
  public long getCommittedHeight() {
    return index.getHeight();
  }

  @Override
  public CommittedBlock readBlock(long height) {
    CommittedBlock block = findBlock(height);
    if (block == null) {
      throw reportDamage(index.readPosition(height));
    }
    return block;
  }

  /** Returns null if the block's commit record is damaged. */
  @Nullable CommittedBlock findBlock(long height) {
    Checks.checkRange("height", height, 1, index.getHeight());
    index.checkRetained(height);
    CommittedBlock cached = recentBlocks.get(getCacheSlot(height));
    if (cached != null && cached.getHeight() == height) {
      return cached;
    }
    long position = index.readPosition(height);
    return switch (findRecord(position)) {
      case null -> null;
      case CommitEntry(CommittedBlock block) when block.getHeight() == height -> block;
      // The index or the segment is that of another log.
      default -> throw reportDamage(position);
    };
  }

  @Override
  public BatchRecord readBatch(long position) {
    return readRecord(position, BatchEntry.class).batch();
  }

  @Override
  public List<Span> getSpans() {
    return index.listRanges();
  }

  @Override
  public List<OrderCertificate> getBoundaries() {
    return index.getBoundaries();
  }

  @Override
  public MerkleAccumulator readAccumulator(long height) {
    return index.readAccumulator(height);
  }

  @Override
  public OptionalLong findHeightByIndex(long logIndex) {
    return index.findHeightByIndex(logIndex);
  }

  @Override
  public OptionalLong findHeightBySequence(StreamId stream, long sequence) {
    return index.findHeightBySequence(stream, sequence);
  }

  @Override
  public long getNextSequence(StreamId stream) {
    return index.getSpans().getLast().getNextSequence(stream);
  }

  @Override
  public MerkleProof proveBlock(long height, long checkpointHeight) {
    return index.proveBlock(height, checkpointHeight);
  }

  private int getCacheSlot(long height) {
    return (int) (height % recentBlocks.length());
  }
}
