package org.zinnia.tierlog.replica.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Copies the batches of a committed block whose runs cannot be verified, because the root of an
 * earlier block is lost. The hash chains from the block's cut prove them. Once that root is back, a
 * {@link SpanExtender} computes the runs.
 */
final class BatchChainCopy {
  private final ReplicaStore store;
  private final CommittedBlock known;
  private final List<StoredBatch> batches;

  /** The offered batches that the store lacks. */
  private final Set<ProposalRef> missingBatches;

  /** The offered batches that no trusted hash has named yet. */
  private final Set<ProposalRef> unprovenBatches;

  private final Deque<ProposalRef> provenBatches = new ArrayDeque<>();

  BatchChainCopy(ReplicaStore store, CommittedBlock known, List<ProposalRef> offered) {
    this.store = store;
    this.known = known;
    this.batches = new ArrayList<>(known.batches());
    this.missingBatches = new HashSet<>(offered);
    this.unprovenBatches = new HashSet<>(offered);
    batches.stream()
        .filter(store.getSalvage()::isIntact)
        .map(StoredBatch::ref)
        .forEach(missingBatches::remove);
    known.proposal().getBlock().cut().forEach(tip -> addTrustedRef(tip.batch()));
  }

  /** Returns the next request, or null once the copy has ended. */
  SyncMessage.@Nullable Request getRequest() {
    return isComplete() || provenBatches.isEmpty()
        ? null
        : new SyncMessage.ListedBatchRequest(known.getHeight(), provenBatches.getFirst());
  }

  /** Returns whether the store has every offered batch. */
  boolean isComplete() {
    return missingBatches.isEmpty();
  }

  boolean hasAddedBatches() {
    return batches.size() > known.batches().size();
  }

  /** Takes a batch if it is the requested one, and returns whether it is. */
  boolean addBatch(SyncMessage.OrderedBatch batch) {
    Proposal proposal = batch.proposal();
    if (!proposal.getRef().equals(provenBatches.peekFirst())) {
      return false;
    }
    if (missingBatches.remove(provenBatches.removeFirst())) {
      batches.add(
          new StoredBatch(
              proposal.getEngine().lane(),
              proposal.getRef(),
              store.appendBatch(proposal, batch.body())));
    }
    addTrustedRef(proposal.getParent());
    return true;
  }

  CommittedBlock getBlock() {
    return new CommittedBlock(
        known.proposal(), known.certificate(), known.descendants(), batches, known.runs());
  }

  private void addTrustedRef(ProposalRef batch) {
    if (unprovenBatches.remove(batch)) {
      provenBatches.add(batch);
    }
  }
}
