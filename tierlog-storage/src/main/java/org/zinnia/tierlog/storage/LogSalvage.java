package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredState;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;
import org.zinnia.tierlog.storage.LogRecord.BlockEntry;
import org.zinnia.tierlog.storage.LogRecord.CommitEntry;
import org.zinnia.tierlog.storage.UncommittedState.StoredProposal;

/** Reads the records that a {@link DamageMap} locates. */
record LogSalvage(Disk disk, DerivedState state, CommittedLog log, SnapshotStore snapshots)
    implements Salvage {
  /** A hole with more commit records than this has some of their proposals too. */
  private static final int MAX_ANCESTORS = 32;

  @Override
  public long getLoggedTipLag() {
    return state.getLoggedTipLag();
  }

  @Override
  public List<ProposalRef> listOrphans() {
    return state.queryDamage(DamageMap::listOrphanBatches);
  }

  @Override
  public List<EngineState> listEngineStates() {
    return state.getSafetyState().engineStates();
  }

  @Override
  public long getTipLag() {
    return state.getTipLag();
  }

  @Override
  public @Nullable CommittedBlock findBlock(long height) {
    if (isLost(height)) {
      return log.findBlock(height);
    }
    Map.Entry<Long, Long> next = state.queryDamage(damage -> damage.findDetachedBlock(height));
    return next == null || next.getKey() != height ? null : readBlock(next.getValue());
  }

  @Override
  public List<Span> listLostRanges() {
    return state.queryDamage(damage -> damage.getLostBlocks().listRanges());
  }

  @Override
  public boolean hasAllBatches(CommittedBlock block) {
    return state.queryDamage(damage -> damage.hasAllBatches(block));
  }

  @Override
  public List<Proposal> findAncestors(long height) {
    CommittedBlock next = findNextIntactBlock(height);
    if (next == null) {
      return List.of();
    }
    List<Proposal> ancestors = new ArrayList<>();
    for (Proposal child = next.proposal(); child.getHeight() > height; ) {
      StoredProposal stored = state.findProposal(child.getParent());
      if (stored == null
          || !(log.findRecord(stored.position()) instanceof BlockEntry(Proposal parent))) {
        return List.of();
      }
      ancestors.add(parent);
      child = parent;
    }
    return ancestors.reversed();
  }

  @Override
  public @Nullable StoredBatch findBatch(long height, ProposalRef ref) {
    CommittedBlock block = findBlock(height);
    for (StoredBatch batch : block == null ? List.<StoredBatch>of() : block.batches()) {
      if (batch.ref().equals(ref) && isIntact(batch)) {
        return batch;
      }
    }
    StoredProposal proposal = state.findProposal(ref);
    return proposal == null || proposal.engine().isTopLayer()
        ? null
        : new StoredBatch(proposal.engine().lane(), ref, proposal.position());
  }

  @Override
  public boolean isIntact(StoredBatch batch) {
    return state.queryDamage(damage -> damage.isIntact(batch));
  }

  @Override
  public long getDamageCount() {
    return state.queryDamage(DamageMap::getDamageCount);
  }

  @Override
  public @Nullable StoredState findStoredState() {
    return snapshots.findStoredState();
  }

  @Override
  public MerkleNodes getLogNodes() {
    return state.getIndex().joinNodes();
  }

  @Override
  public long findMissingLeaf(long index) {
    return state.getIndex().findMissingLeaf(index);
  }

  @Override
  public @Nullable LogLeaves findLeaves(Span gap) {
    CommittedBlock next = findNextBlock(gap.baseHeight() + 1);
    long endHeight = Math.min(gap.endHeight(), next == null ? Long.MAX_VALUE : next.getHeight());
    Hash logRoot =
        next != null && next.getHeight() == endHeight
            ? next.getCheckpoint().logRoot()
            : log.readAccumulator(endHeight).computeRoot();
    return new LeafSalvage(disk, state.getIndex(), snapshots.outcomes())
        .findLeaves(log.readAccumulator(gap.baseHeight()), endHeight - gap.baseHeight(), logRoot);
  }

  @Override
  public @Nullable CommittedBlock findNextBlock(long height) {
    CommittedBlock block = findNextCommit(height);
    while (block != null && block.getHeight() > height && block.getCheckpoint().logSize() == 0) {
      block = findNextCommit(block.getHeight() + 1);
    }
    return block;
  }

  /** Returns the first block from {@code height} on whose commit record is intact, or null. */
  @Nullable CommittedBlock findNextCommit(long height) {
    Map.Entry<Long, Long> detached = state.queryDamage(damage -> damage.findDetachedBlock(height));
    long maxHeight = detached == null ? Long.MAX_VALUE : detached.getKey();
    LogIndex index = state.getIndex();
    for (Span range : index.listAscendingRanges()) {
      long next = Math.max(height, range.baseHeight() + 1);
      while (next <= Math.min(range.endHeight(), maxHeight)) {
        CommittedBlock block = log.findBlock(next);
        if (block != null) {
          return block;
        }
        long position = index.readPosition(next);
        long holeEnd = state.queryDamage(damage -> damage.skipHole(position));
        next =
            new Span(next, range.endHeight())
                .findFirstHeight(later -> index.readPosition(later) >= holeEnd);
      }
    }
    return detached == null ? null : readBlock(detached.getValue());
  }

  /**
   * Returns the block at {@code height} if it is detached and the last one of a gap. The span above
   * has its leaf, so its entries are served although the block before it is missing.
   */
  @Nullable CommittedBlock findGapEnd(long height) {
    return state.getIndex().isGapEnd(height) ? findBlock(height) : null;
  }

  @Override
  public @Nullable BlockRuns findNextRuns(long leafIndex) {
    Map.Entry<Long, Long> copy =
        state.queryDamage(damage -> damage.getRunsRecords().ceilingEntry(leafIndex));
    BlockRuns committed = findNextCommittedRuns(leafIndex);
    return copy == null || (committed != null && committed.leafIndex() < copy.getKey())
        ? committed
        : readRuns(copy.getValue());
  }

  /** Skips the commit records whose leaf index is unknown. */
  private @Nullable BlockRuns findNextCommittedRuns(long firstLeafIndex) {
    LogIndex index = state.getIndex();
    for (long leafIndex = firstLeafIndex; ; ) {
      OptionalLong height = index.findHeightByLeaf(leafIndex);
      CommittedBlock block = height.isEmpty() ? null : findNextCommit(height.getAsLong());
      if (block == null) {
        return null;
      }
      long leafCount = index.readLeafCount(height.getAsLong());
      if (block.getHeight() == height.getAsLong() && !block.runs().isEmpty()) {
        return new BlockRuns(leafCount - 1, block.batches(), block.runs());
      }
      SpanIndex span = index.getSpanAt(block.getHeight());
      leafIndex =
          Math.max(
              leafCount,
              span.readEntry(Math.min(block.getHeight() - 1, span.getEndHeight())).leafCount());
    }
  }

  /** Reads the {@link BlockRuns} record of an alias height. */
  CommittedBlock readAliasBlock(long aliasHeight) {
    long leafIndex = BlockRuns.toLeafIndex(aliasHeight);
    Long position = state.queryDamage(damage -> damage.getRunsRecords().get(leafIndex));
    if (position == null) {
      throw new HistoryUnavailableException("the block of leaf " + leafIndex);
    }
    return readRuns(position).toAliasBlock();
  }

  private BlockRuns readRuns(long position) {
    return log.readRecord(position, LogRecord.RunsEntry.class).runs();
  }

  /**
   * Runs {@code search}. If it ends in a gap or at a lost block, looks for a matching run in the
   * {@link BlockRuns} records and in the gaps' last blocks too.
   */
  OptionalLong findHeight(Supplier<OptionalLong> search, Predicate<Run> isMatch) {
    OptionalLong height;
    try {
      height = search.get();
    } catch (HistoryUnavailableException e) {
      Stream<CommittedBlock> candidates = log.listGaps().stream().flatMap(this::streamCopies);
      return OptionalLong.of(selectHeight(candidates, isMatch).orElseThrow(() -> e));
    }
    if (height.isEmpty()
        || !isLost(height.getAsLong())
        || state.queryDamage(damage -> damage.getRunsRecords().isEmpty())) {
      return height;
    }
    long lostHeight = height.getAsLong();
    return OptionalLong.of(
        selectHeight(streamCopies(new Span(lostHeight - 1, lostHeight)), isMatch)
            .orElse(lostHeight));
  }

  /**
   * Returns the last block of a missing range, if its record is intact, and the range's alias
   * blocks.
   */
  private Stream<CommittedBlock> streamCopies(Span range) {
    long firstLeafIndex = state.getIndex().readLeafCount(range.baseHeight());
    long leafCount = state.getIndex().readLeafCount(range.endHeight());
    List<Long> positions =
        state.queryDamage(
            damage ->
                List.copyOf(damage.getRunsRecords().subMap(firstLeafIndex, leafCount).values()));
    return Stream.concat(
        Stream.ofNullable(findBlock(range.endHeight())),
        positions.stream().map(position -> readRuns(position).toAliasBlock()));
  }

  /** Among the blocks with a matching run, prefers one that has the run's batch. */
  private OptionalLong selectHeight(Stream<CommittedBlock> candidates, Predicate<Run> isMatch) {
    return candidates
        .flatMap(
            block ->
                block.runs().stream()
                    .filter(run -> isMatch.test(run.run()))
                    .map(
                        run ->
                            Map.entry(
                                block.getHeight(),
                                isIntact(block.batches().get(run.batchIndex())))))
        .max(Map.Entry.comparingByValue())
        .stream()
        .mapToLong(Map.Entry::getKey)
        .findAny();
  }

  private boolean isLost(long height) {
    return state.queryDamage(damage -> damage.getLostBlocks().containsHeight(height));
  }

  private @Nullable CommittedBlock findNextIntactBlock(long height) {
    if (isLost(height)) {
      long endHeight = state.getIndex().getSpanAt(height).getEndHeight();
      return LongStream.rangeClosed(height, Math.min(endHeight, height + MAX_ANCESTORS))
          .mapToObj(log::findBlock)
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    }
    Map.Entry<Long, Long> next = state.queryDamage(damage -> damage.findDetachedBlock(height));
    return next == null ? null : readBlock(next.getValue());
  }

  private CommittedBlock readBlock(long position) {
    return log.readRecord(position, CommitEntry.class).block();
  }
}
