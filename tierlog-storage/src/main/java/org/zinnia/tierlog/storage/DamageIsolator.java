package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.storage.LogRecord.BatchEntry;
import org.zinnia.tierlog.storage.LogRecord.BlockEntry;
import org.zinnia.tierlog.storage.LogRecord.CommitEntry;
import org.zinnia.tierlog.storage.UncommittedState.StoredProposal;

/**
 * Confines damage in executed history, which is nearly all of a store, to the blocks that it hits.
 * They are <em>lost</em> until backfill has appended them again. The indexes and the executed state
 * stay, so the replica keeps voting and serves every other block, even if no peer has a copy. Any
 * other damage makes the store reopen and replay its log. Thread-safe.
 */
final class DamageIsolator {
  /**
   * A block whose batch waited longer than this to be ordered is found by a read, or by the scrub
   * at its commit record.
   */
  private static final int MAX_ORDERING_DELAY_BLOCKS = 256;

  /** How far before a hole the proposals of the blocks that it has committed are searched for. */
  private static final int ORPHAN_SEARCH_BLOCKS = 32;

  private static final System.Logger LOGGER = System.getLogger(DamageIsolator.class.getName());

  private final SegmentReader reader;
  private final DerivedState state;
  private final LogIndex index;
  private final CommittedLog log;
  private final OutcomeStore outcomes;
  private final Runnable checkpointRequest;

  /** Creates an isolator that calls {@code checkpointRequest} when it has recorded a hole. */
  DamageIsolator(
      Disk disk,
      DerivedState state,
      CommittedLog log,
      OutcomeStore outcomes,
      Runnable checkpointRequest) {
    this.reader = new SegmentReader(disk);
    this.state = state;
    this.index = state.getIndex();
    this.log = log;
    this.outcomes = outcomes;
    this.checkpointRequest = checkpointRequest;
  }

  CommittedBlock readBlock(long height) {
    CommittedBlock block = log.findBlock(height);
    if (block != null && state.queryDamage(damage -> damage.hasAllBatches(block))) {
      return block;
    }
    long position = index.readPosition(height);
    if (!outcomes.hasExecutedBeyond(height)) {
      throw log.reportDamage(position);
    }
    if (block == null) {
      isolateDamage(position);
      throw new HistoryUnavailableException("the damaged block " + height);
    }
    // The intact batches of a lost block stay readable.
    state.addLostRange(new Span(height - 1, height));
    return block;
  }

  BatchRecord readBatch(long position, IntFunction<byte[]> allocator) {
    if (log.findRecord(position, allocator) instanceof BatchEntry(BatchRecord batch)) {
      return batch;
    }
    isolateDamage(position);
    throw new HistoryUnavailableException("a damaged batch");
  }

  /** Checks the synced record at {@code position}, and returns the position of the next one. */
  long checkRecord(long position) {
    SegmentReader.Result result = reader.readRecord(position);
    if (result == null) {
      return isolateDamage(position);
    }
    if (result.record() instanceof CommitEntry(CommittedBlock block)
        && !state.queryDamage(damage -> damage.hasAllBatches(block))
        && block.getHeight() > index.getHorizonHeight()
        && block.getHeight() <= index.getSpanAt(block.getHeight()).getEndHeight()
        && index.readPosition(block.getHeight()) == position) {
      // The read marks the block as lost.
      readBlock(block.getHeight());
    }
    return result.nextPosition();
  }

  /** Records the hole at {@code start} unless it is known, and returns its end. */
  private long isolateDamage(long start) {
    long knownEnd = state.queryDamage(damage -> damage.skipHole(start));
    if (knownEnd > start) {
      return knownEnd;
    }
    // The search holds its lock while it reads the archive.
    FastReads.checkSlowReadAllowed();
    return searchHole(start);
  }

  private synchronized long searchHole(long start) {
    long knownEnd = state.queryDamage(damage -> damage.skipHole(start));
    if (knownEnd > start) {
      return knownEnd;
    }
    long end = LogBounds.readBounds(reader.disk()).findIntactRecord(start).orElse(start);
    if (end == start) {
      throw log.reportDamage(start);
    }
    HeightRanges lost = new HeightRanges();
    List<StoredProposal> orphans = new ArrayList<>();
    for (Span range : index.listAscendingRanges()) {
      long firstHeight = range.findFirstHeight(height -> index.readPosition(height) >= start);
      long nextHeight = range.findFirstHeight(height -> index.readPosition(height) >= end);
      if (firstHeight < nextHeight) {
        lost.addRange(new Span(firstHeight - 1, nextHeight - 1));
        long searchHeight = firstHeight - ORPHAN_SEARCH_BLOCKS;
        orphans.addAll(
            findOrphans(
                searchHeight > range.baseHeight()
                    ? index.readPosition(searchHeight)
                    : Math.max(
                        index.getFirstPosition(),
                        findEarlierSegment(index.readPosition(range.baseHeight() + 1))),
                start));
      }
      addBlocksWithLostBatches(new Span(nextHeight - 1, range.endHeight()), start, end, lost);
    }
    List<Span> ranges = lost.listRanges();
    if (!ranges.stream().allMatch(range -> outcomes.hasExecutedBeyond(range.endHeight()))
        || !state.isolateHole(start, end, ranges, orphans)) {
      throw log.reportDamage(start);
    }
    checkpointRequest.run();
    LOGGER.log(
        System.Logger.Level.WARNING,
        DamageReporter.describeDamage(Positions.getFileName(start), Positions.getOffset(start))
            + ": the replica restores "
            + Span.countBlocks(ranges)
            + " blocks while it runs");
    return end;
  }

  /** Returns the start of the segment before that of {@code position}, or of the log. */
  private static long findEarlierSegment(long position) {
    return Positions.getSegmentStart(Math.max(0, Positions.getSegmentStart(position) - 1));
  }

  /**
   * Adds the blocks of {@code range} that order a batch from {@code start} up to {@code end}. A
   * commit record that a repair has appended again may be at any distance from its batches.
   */
  private void addBlocksWithLostBatches(Span range, long start, long end, HeightRanges lost) {
    boolean mayBeAppendedAgain =
        state.queryDamage(DamageMap::hasDetachedAnyBlock)
            || index.getRelocations().findPosition(range.endHeight()).isPresent();
    long searchBlockCount = mayBeAppendedAgain ? range.endHeight() : MAX_ORDERING_DELAY_BLOCKS;
    long lastLostHeight = range.baseHeight();
    for (long height = range.baseHeight() + 1;
        height <= Math.min(range.endHeight(), lastLostHeight + searchBlockCount);
        height++) {
      CommittedBlock block = log.findBlock(height);
      if (block != null
          && block.batches().stream()
              .anyMatch(batch -> start <= batch.position() && batch.position() < end)) {
        lost.addRange(new Span(height - 1, height));
        lastLostHeight = height;
      }
    }
  }

  /** Returns the proposals from {@code start} on that no commit before {@code end} supersedes. */
  private List<StoredProposal> findOrphans(long start, long end) {
    LogBounds bounds = LogBounds.readBounds(reader.disk());
    UncommittedState uncommitted = new UncommittedState();
    for (long position = start; position < end; ) {
      SegmentReader.Result result = reader.readRecord(position);
      if (result == null) {
        position = bounds.findIntactRecord(position).orElse(end);
        continue;
      }
      switch (result.record()) {
        case BatchEntry(BatchRecord batch) -> uncommitted.addProposal(position, batch.proposal());
        case BlockEntry(Proposal proposal) -> uncommitted.addProposal(position, proposal);
        case CommitEntry(CommittedBlock block) -> uncommitted.removeSuperseded(block.proposal());
        default -> {}
      }
      position = result.nextPosition();
    }
    return uncommitted.getProposals();
  }
}
