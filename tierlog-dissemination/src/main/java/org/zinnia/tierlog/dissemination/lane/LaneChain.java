package org.zinnia.tierlog.dissemination.lane;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Chain;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** The batches of one lane that a replica holds above the lane's ordered tip, which is the root. */
public final class LaneChain implements Chain {
  private final SourceQuotas quotas;

  /** In insertion order, so each batch follows its parent. */
  private final SequencedMap<Hash, HeldBatch> batches = new LinkedHashMap<>();

  /**
   * The root's nearest ancestors, oldest first. A batch that is in transit while an earlier one is
   * ordered names one of them in its certificate.
   */
  private final Deque<ProposalRef> rootAncestors = new ArrayDeque<>();

  private ProposalRef root;
  private ProposalRef newest;
  private long rootSize;

  LaneChain(ProposalRef root, SourceQuotas quotas) {
    this.root = root;
    this.newest = root;
    this.quotas = quotas;
  }

  @Override
  public ProposalRef getRoot() {
    return root;
  }

  @Override
  public @Nullable Proposal getProposal(ProposalRef ref) {
    HeldBatch batch = getBatch(ref);
    return batch == null ? null : batch.proposal();
  }

  @Override
  public boolean precedesRoot(ProposalRef ref) {
    return rootAncestors.contains(ref);
  }

  /** Returns the batch added last, or the root. */
  public ProposalRef getNewest() {
    return newest;
  }

  /** Returns the size of the chain from the root to {@code ref}, which is held. */
  public long getSize(ProposalRef ref) {
    HeldBatch batch = getBatch(ref);
    return batch == null ? 0 : batch.chainSize() - rootSize;
  }

  /** Returns the {@link Cost} of the chain from the root to {@code ref}, which is held. */
  public long getCost(ProposalRef ref) {
    long cost = 0;
    for (HeldBatch batch : getPath(0, ref)) {
      cost += Cost.computeBatchCost(batch.proposal().getBatch(), batch.bundles().size());
    }
    return cost;
  }

  /** Returns the held batches above {@code height} that lead to {@code tip}, in ascending order. */
  public List<HeldBatch> getPath(long height, ProposalRef tip) {
    List<HeldBatch> path = new ArrayList<>();
    for (HeldBatch batch = getBatch(tip);
        batch != null && batch.getRef().height() > height;
        batch = getBatch(batch.proposal().getParent())) {
      path.add(batch);
    }
    return path.reversed();
  }

  /** Returns whether the newest branch has a batch with bundles above {@code height}. */
  boolean hasContentAbove(long height) {
    return hasContent(height, getNewest());
  }

  /** Returns whether any batch above {@code height} that leads to {@code tip} has bundles. */
  public boolean hasContent(long height, ProposalRef tip) {
    HeldBatch batch = getBatch(tip);
    while (batch != null && batch.getRef().height() > height && batch.bundles().isEmpty()) {
      batch = getBatch(batch.proposal().getParent());
    }
    return batch != null && batch.getRef().height() > height;
  }

  SourceQuotas getQuotas() {
    return quotas;
  }

  /** Adds a stored batch whose parent is held. */
  void add(int source, Proposal proposal, long position, List<VerifiedBundle> bundles) {
    Checks.checkState(holds(proposal.getParent()), "the parent of %s is not held", proposal);
    long size = HeldBatch.computeSize(proposal);

    StoredBatch stored = new StoredBatch(proposal.getEngine().lane(), proposal.getRef(), position);
    long chainSize = rootSize + getSize(proposal.getParent()) + size;
    batches.put(
        proposal.getRef().hash(),
        new HeldBatch(proposal, stored, HeldBatch.createSlots(bundles), source, chainSize));
    newest = findNewest();
    quotas.onHeld(source, size);
  }

  /** Makes a held batch the root, and drops everything that does not descend from it. */
  void advanceRoot(ProposalRef tip) {
    Checks.checkState(holds(tip), "the ordered batch %s is not held above %s", tip, root);
    rootSize += getSize(tip);
    for (HeldBatch batch : getPath(0, tip)) {
      batches.remove(batch.getRef().hash());
      rootAncestors.add(batch.proposal().getParent());
      if (rootAncestors.size() > EngineConfig.PIPELINE_DEPTH) {
        rootAncestors.removeFirst();
      }
      quotas.onOrdered(batch.source(), HeldBatch.computeSize(batch.proposal()));
    }

    root = tip;
    for (Iterator<HeldBatch> iterator = batches.values().iterator(); iterator.hasNext(); ) {
      HeldBatch batch = iterator.next();
      if (!holds(batch.proposal().getParent())) {
        iterator.remove();
        quotas.onDiscarded(batch.source(), HeldBatch.computeSize(batch.proposal()));
      }
    }
    newest = findNewest();
  }

  private ProposalRef findNewest() {
    return batches.isEmpty() ? root : batches.lastEntry().getValue().getRef();
  }

  private @Nullable HeldBatch getBatch(ProposalRef ref) {
    HeldBatch batch = batches.get(ref.hash());
    return batch != null && batch.getRef().height() == ref.height() ? batch : null;
  }
}
