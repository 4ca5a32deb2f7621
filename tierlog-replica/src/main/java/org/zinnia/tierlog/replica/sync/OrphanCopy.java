package org.zinnia.tierlog.replica.sync;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Copies one peer's {@link Salvage#listOrphans orphans}. They may be the last copy of saved
 * instructions, but only their clients' signatures can be verified. They are therefore used only
 * once a trusted hash names them, and each peer has a budget.
 */
final class OrphanCopy {
  static final int PEER_BUDGET_BYTES = 64 << 20;

  private final ReplicaStore store;
  private final EpochChain epochs;
  private final DeferredReads reads;
  private long remainingBytes = PEER_BUDGET_BYTES;

  /** Null until the peer has listed its orphans in this pass. */
  private @Nullable SequencedSet<ProposalRef> missingBatches;

  private boolean hasOfferedData;

  OrphanCopy(ReplicaStore store, EpochChain epochs, DeferredReads reads) {
    this.store = store;
    this.epochs = epochs;
    this.reads = reads;
  }

  /** Starts over, within the same budget. */
  void resetPass() {
    missingBatches = null;
    hasOfferedData = false;
  }

  /** Returns whether the peer has had anything that the store lacked in this pass. */
  boolean hasOfferedData() {
    return hasOfferedData;
  }

  /** Returns the next request, or null once the pass has ended. */
  SyncMessage.@Nullable Request getRequest() {
    if (missingBatches == null) {
      return new SyncMessage.OrphansRequest();
    }
    return missingBatches.isEmpty()
        ? null
        : new SyncMessage.ListedBatchRequest(1, missingBatches.getFirst());
  }

  /** Returns whether {@code answer} is that to the current request. */
  boolean addAnswer(SyncMessage answer) {
    if (missingBatches == null && answer instanceof SyncMessage.Orphans orphans) {
      missingBatches = new LinkedHashSet<>(orphans.batches());
      store.getSalvage().listOrphans().forEach(missingBatches::remove);
    } else if (missingBatches != null
        && answer instanceof SyncMessage.HashedBatch hashed
        && missingBatches.contains(hashed.batch().proposal().getRef())) {
      addBatch(hashed.batch());
      missingBatches.remove(hashed.batch().proposal().getRef());
    } else {
      return false;
    }
    if (remainingBytes <= 0) {
      hasOfferedData |= !missingBatches.isEmpty();
      missingBatches.clear();
    }
    return true;
  }

  private void addBatch(SyncMessage.OrderedBatch batch) {
    if (BlockCopy.isOrdered(batch.proposal(), store, reads)) {
      hasOfferedData = true;
      remainingBytes -= (long) HistoryReader.RECORD_COST_BYTES + batch.toBytes().getLength();
      if (BlockCopy.hasValidBundles(batch, epochs)) {
        store.appendOrphan(batch.proposal(), batch.body());
      }
    }
  }
}
