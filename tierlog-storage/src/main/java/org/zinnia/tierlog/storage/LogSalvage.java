package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.storage.LogRecord.BlockEntry;
import org.zinnia.tierlog.storage.LogRecord.CommitEntry;
import org.zinnia.tierlog.storage.UncommittedState.StoredProposal;

/** Reads the records that a {@link DamageMap} locates. */
record LogSalvage(DerivedState state, CommittedLog log) implements Salvage {
  @Override
  public long getTipLag() {
    return state.getTipLag();
  }

  @Override
  public @Nullable CommittedBlock findBlock(long height) {
    Map.Entry<Long, Long> next = state.queryDamage(damage -> damage.findDetachedBlock(height));
    return next == null || next.getKey() != height ? null : readBlock(next.getValue());
  }

  @Override
  public boolean hasAllBatches(CommittedBlock block) {
    return state.queryDamage(damage -> damage.hasAllBatches(block));
  }

  @Override
  public List<Proposal> findAncestors(long height) {
    Map.Entry<Long, Long> next = state.queryDamage(damage -> damage.findDetachedBlock(height));
    if (next == null) {
      return List.of();
    }
    List<Proposal> ancestors = new ArrayList<>();
    for (Proposal child = readBlock(next.getValue()).proposal(); child.getHeight() > height; ) {
      StoredProposal parent = state.findProposal(child.getParent());
      if (parent == null) {
        return List.of();
      }
      child = log.readRecord(parent.position(), BlockEntry.class).proposal();
      ancestors.add(child);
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

  private CommittedBlock readBlock(long position) {
    return log.readRecord(position, CommitEntry.class).block();
  }
}
