package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.storage.LogRecord.BatchEntry;
import org.zinnia.tierlog.storage.LogRecord.BlockEntry;
import org.zinnia.tierlog.storage.LogRecord.CommitEntry;
import org.zinnia.tierlog.storage.LogRecord.LeavesEntry;
import org.zinnia.tierlog.storage.LogRecord.SafetyEntry;
import org.zinnia.tierlog.storage.LogRecord.SegmentEnd;
import org.zinnia.tierlog.storage.LogRecord.SegmentHeader;
import org.zinnia.tierlog.storage.LogRecord.SnapshotEntry;
import org.zinnia.tierlog.storage.LogRecord.SpanStartEntry;
import org.zinnia.tierlog.storage.UncommittedState.StoredProposal;

/**
 * Everything that is computed from the log's records, by the same code when they are appended and
 * when they are replayed. Its encoding is the content of an index checkpoint. Thread-safe.
 */
final class DerivedState implements Encodable {
  private final LogIndex index;
  private final UncommittedState uncommitted;
  private final DamageMap damage;
  private SafetyState safety;

  /** The height of the highest execution snapshot at the opening. It is not encoded. */
  private long snapshotHeight;

  /**
   * The horizon above which the indexes are valid, once it has been applied again after decoding.
   */
  private long horizonHeight;

  /** Creates the state of an empty log. */
  DerivedState(DamageReporter reporter) {
    index = new LogIndex(reporter);
    uncommitted = new UncommittedState();
    damage = new DamageMap();
    safety = SafetyState.INITIAL;
  }

  /** Restores what {@link #encode} wrote. */
  DerivedState(DamageReporter reporter, Decoder in) {
    index = new LogIndex(reporter, in);
    uncommitted = UncommittedState.decode(in);
    damage = DamageMap.decode(in);
    safety = SafetyState.decode(in);
    // A checkpoint of release 0.1.0 ends here.
    if (in.hasRemaining()) {
      index.decodeRelocations(in);
      damage.decodeLostBlocks(in);
    }
    // A checkpoint of release 0.2.0 ends here.
    if (in.hasRemaining()) {
      index.decodeGapNodes(in);
      damage.getIncompleteBlocks().decodeRanges(in);
      damage.decodeRunsRecords(in);
    }
    // A checkpoint of release 0.3.0 ends here.
    if (in.hasRemaining()) {
      horizonHeight = in.readLong();
      index.decodeMerges(in);
    }
  }

  @Override
  public synchronized void encode(Encoder out) {
    out.write(index).write(uncommitted).write(damage).write(safety).write(index.getRelocations());
    damage.encodeLostBlocks(out);
    index.encodeGapNodes(out);
    out.write(damage.getIncompleteBlocks());
    damage.encodeRunsRecords(out);
    out.writeLong(horizonHeight);
    index.encodeMerges(out);
  }

  /** Creates the state before the first record that {@code horizon} retains. */
  static DerivedState createAt(DamageReporter reporter, @Nullable StoredHorizon horizon) {
    DerivedState state = new DerivedState(reporter);
    state.tryApplyHorizon(horizon);
    return state;
  }

  /** Returns false if this state is that of a later horizon, which makes it unusable. */
  synchronized boolean tryApplyHorizon(@Nullable StoredHorizon horizon) {
    if (horizon == null || horizon.getHeight() < horizonHeight) {
      return horizonHeight == 0;
    }
    horizonHeight = horizon.getHeight();
    index.applyHorizon(horizon);
    damage.applyHorizon(horizon);
    uncommitted.removeSuperseded(horizon.base().manifest().block());
    return true;
  }

  /** Returns the lowest position of an uncommitted proposal, or {@code limit} if that is lower. */
  synchronized long findFirstProposalPosition(long limit) {
    return uncommitted.getProposals().stream()
        .mapToLong(StoredProposal::position)
        .reduce(limit, Math::min);
  }

  LogIndex getIndex() {
    return index;
  }

  synchronized SafetyState getSafetyState() {
    return safety;
  }

  synchronized void applyRecord(long position, LogRecord record) {
    switch (record) {
      case SegmentHeader _, SegmentEnd _ -> {}
      case BatchEntry(BatchRecord batch) -> uncommitted.addProposal(position, batch.proposal());
      case BlockEntry(Proposal proposal) -> uncommitted.addProposal(position, proposal);
      case SafetyEntry(SafetyState state) -> safety = state;
      case CommitEntry(CommittedBlock block) -> applyCommit(position, block);
      case SpanStartEntry(SpanStart start) -> index.insertSpan(position, start);
      case LogRecord.RunsEntry(BlockRuns runs) ->
          damage.getRunsRecords().put(runs.leafIndex(), position);
      case LogRecord.OrphanEntry(StoredProposal batch) -> damage.addOrphans(List.of(batch));
      case LogRecord.MergeEntry merge -> index.applyMerge(merge);
      case LeavesEntry(LogLeaves leaves) -> index.addLeaves(leaves);
      case SnapshotEntry(CertifiedSnapshot snapshot) -> applySnapshot(position, snapshot);
    }
  }

  /**
   * If a restored segment has extended the last span beyond the snapshot, those blocks are
   * detached.
   */
  private void applySnapshot(long position, CertifiedSnapshot snapshot) {
    SpanIndex lower = index.getSpans().getLast();
    if (index.addSnapshot(position, snapshot)) {
      uncommitted.removeSuperseded(snapshot.block());
      for (long height = snapshot.block().getHeight() + 1;
          height <= lower.getEndHeight();
          height++) {
        damage.addDetachedBlock(
            height, lower.readEntry(height).position(), /* hasAllBatches= */ true);
      }
    }
  }

  synchronized void setSnapshotHeight(long height) {
    snapshotHeight = height;
  }

  /**
   * Steps over unreadable records, and returns whether they included the latest safety state.
   *
   * @param safetyVersion the version at the hole's end
   */
  synchronized boolean applyHole(long start, long end, long safetyVersion) {
    damage.addHole(start, end, uncommitted.getProposals());
    boolean isSafetyLost = safetyVersion != safety.version();
    if (isSafetyLost) {
      safety = safety.markLost(safetyVersion);
    }
    return isSafetyLost;
  }

  /**
   * Records a hole that the indexes outlive. Returns false, and changes nothing, if it may hold a
   * record that the replica starts from, or the commit record of a detached block.
   */
  synchronized boolean isolateHole(
      long start, long end, List<Span> lostRanges, List<StoredProposal> orphans) {
    boolean holdsRequiredRecord =
        Stream.concat(
                index.getSpans().stream().skip(1).map(span -> span.getBase().entry().position()),
                uncommitted.getCurrentProposals().stream().map(StoredProposal::position))
            .anyMatch(position -> start <= position && position < end);
    if (holdsRequiredRecord || damage.hasDetachedBlockBetween(start, end)) {
      return false;
    }
    damage.addHole(start, end, orphans);
    lostRanges.forEach(this::addLostRange);
    return true;
  }

  synchronized void addLostRange(Span range) {
    damage.getLostBlocks().addRange(range);
    damage.getLostBlocks().removeRange(new Span(0, horizonHeight));
  }

  synchronized <T> T queryDamage(Function<DamageMap, T> query) {
    return query.apply(damage);
  }

  /** See {@link Salvage#getTipLag}. */
  synchronized long getTipLag() {
    return Math.max(getLoggedTipLag(), snapshotHeight - index.getHeight());
  }

  /**
   * See {@link Salvage#getLoggedTipLag}. A safety state of a later epoch shows that a boundary is
   * lost.
   */
  synchronized long getLoggedTipLag() {
    return Math.max(
        damage.getLastDetachedHeight() - index.getHeight(),
        Math.max(0, safety.getEpoch() - index.getBoundaries().size()));
  }

  /** Returns a proposal that no intact commit record names, or null. */
  synchronized @Nullable StoredProposal findProposal(ProposalRef ref) {
    return uncommitted.getProposals().stream()
        .filter(proposal -> proposal.ref().equals(ref))
        .findFirst()
        .or(() -> Optional.ofNullable(damage.findOrphan(ref)))
        .filter(proposal -> damage.skipHole(proposal.position()) == proposal.position())
        .orElse(null);
  }

  /** Returns whether the index files, and the records that a replica starts from, are all there. */
  boolean isIntact(SegmentReader reader) {
    SpanIndex last = index.getSpans().getLast();
    return index.getFiles().stream().allMatch(EntryFile::isComplete)
        && (last.getEndHeight() == horizonHeight
            || reader.readRecord(last.getLastEntry().position()) != null)
        && uncommitted.getCurrentProposals().stream()
            .allMatch(proposal -> reader.readRecord(proposal.position()) != null);
  }

  synchronized RecoveredState readRecoveredState(CommittedLog log) {
    LogTip tip = log.readTip(index.getSpans().getLast());
    if (tip.lastBlock() != null) {
      // A superseded proposal may have been appended after the last commit.
      uncommitted.removeSuperseded(tip.lastBlock().proposal());
    }
    List<StoredBatch> batches = new ArrayList<>();
    List<Proposal> blocks = new ArrayList<>();
    for (StoredProposal proposal : uncommitted.getCurrentProposals()) {
      if (proposal.engine().isTopLayer()) {
        blocks.add(log.readRecord(proposal.position(), BlockEntry.class).proposal());
      } else {
        batches.add(new StoredBatch(proposal.engine().lane(), proposal.ref(), proposal.position()));
      }
    }
    return new RecoveredState(
        safety.marker(),
        safety.getEngineStates(index.getBoundaries().size()),
        batches,
        blocks,
        tip);
  }

  /**
   * After a repair the log has several records for some heights. The last one with all batches
   * counts. One with {@link StoredBatch#ABSENT} batches is indexed as a lost block, except at the
   * end of the log, where execution could not pass it.
   */
  private void applyCommit(long position, CommittedBlock block) {
    long height = block.getHeight();
    if (height <= horizonHeight) {
      uncommitted.removeSuperseded(block.proposal());
      return;
    }
    long nextHeight = index.getSpanAt(height).getEndHeight() + 1;
    boolean isComplete = damage.hasAllBatches(block);
    // A block is copied without its runs if the log root below it is unknown.
    boolean lacksRuns =
        block.runs().isEmpty()
            && block.getCheckpoint().logSize() > index.getSpanAt(height).getLastEntry().logSize();
    boolean isIndexable =
        isComplete
            || (height <= index.getHeight()
                && block.batches().contains(StoredBatch.ABSENT)
                && !lacksRuns);
    if (height > nextHeight || (height == nextHeight && !isIndexable)) {
      damage.addDetachedBlock(height, position, isComplete);
    } else if (height == nextHeight
        || isComplete
        || damage.getLostBlocks().containsHeight(height)) {
      if (height == nextHeight) {
        index.addBlock(position, block);
      } else {
        index.getRelocations().addPosition(height, position);
      }
      damage.onBlockAttached(height, isComplete, index);
    }
    uncommitted.removeSuperseded(block.proposal());
  }
}
