package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.storage.LogRecord.BlockEntry;
import org.zinnia.tierlog.storage.LogRecord.CommitEntry;
import org.zinnia.tierlog.storage.UncommittedState.StoredProposal;

/** Reads the records that a {@link DamageMap} locates. */
record LogSalvage(DerivedState state, CommittedLog log) implements Salvage {
  /** A hole with more commit records than this has some of their proposals too. */
  private static final int MAX_ANCESTORS = 32;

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
      if (batch.ref().equals(ref) && state.queryDamage(damage -> damage.isIntact(batch))) {
        return batch;
      }
    }
    StoredProposal proposal = state.findProposal(ref);
    return proposal == null || proposal.engine().isTopLayer()
        ? null
        : new StoredBatch(proposal.engine().lane(), ref, proposal.position());
  }

  @Override
  public LogTip readTipAfter(CommittedBlock block) {
    return log.readTipAfter(block);
  }

  @Override
  public @Nullable SpanStart findSpanStart(Span range) {
    NavigableMap<Long, Supplier<@Nullable SpanStart>> startsByHeight = new TreeMap<>();
    for (Span lost : listLostRanges()) {
      startsByHeight.put(lost.endHeight(), () -> createSpanStart(lost));
    }
    for (SpanIndex span : state.getIndex().getSpans()) {
      if (!span.getBase().hasState()) {
        startsByHeight.put(span.getBase().height(), () -> log.readSpanStart(span));
      }
    }
    var lowest = startsByHeight.higherEntry(range.baseHeight());
    return lowest == null || lowest.getKey() >= range.endHeight() ? null : lowest.getValue().get();
  }

  /** The base needs its proposal, so it is the next block if the last lost one has no record. */
  private @Nullable SpanStart createSpanStart(Span lost) {
    SpanIndex span = state.getIndex().getSpanAt(lost.baseHeight() + 1);
    CommittedBlock previous =
        lost.baseHeight() == span.getBase().height()
            ? log.readBaseBlock(span)
            : log.findBlock(lost.baseHeight());
    CommittedBlock base = findNextIntactBlock(lost.endHeight());
    if (base == null || base.getCheckpoint().logSize() == 0) {
      return null;
    }
    return new SpanStart(
        previous == null ? null : previous.proposal().getRef(),
        log.readAccumulator(lost.baseHeight()),
        state.getIndex().readLeaves(new Span(lost.baseHeight(), base.getHeight())),
        base.proposal(),
        readTipAfter(base).nextSequences());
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
