package org.zinnia.tierlog.core.lane;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Chain;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** The batches of one lane that a replica holds above the lane's ordered tip, which is the root. */
public final class LaneChain implements Chain {
  /**
   * A correct leader stays near one window. One block may order two, so a peer may supply three.
   */
  private static final int SOURCE_QUOTA_WINDOWS = 3;

  private final long sourceQuota;

  /** In insertion order, so each batch follows its parent. */
  private final SequencedMap<Hash, HeldBatch> batches = new LinkedHashMap<>();

  private final Map<Integer, Long> weightBySource = new HashMap<>();
  private ProposalRef root;
  private long rootWeight;

  LaneChain(ProposalRef root, int windowBytes) {
    this.root = root;
    this.sourceQuota = (long) SOURCE_QUOTA_WINDOWS * windowBytes;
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

  /** Returns the batch added last, or the root. */
  public ProposalRef getNewest() {
    return batches.isEmpty() ? root : batches.lastEntry().getValue().getRef();
  }

  /** Returns the weight of the chain from the root to {@code ref}, which is held. */
  public long getWeight(ProposalRef ref) {
    HeldBatch batch = getBatch(ref);
    return batch == null ? 0 : batch.chainWeight() - rootWeight;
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
    return getPath(height, tip).stream().anyMatch(batch -> !batch.bundles().isEmpty());
  }

  /** Returns the sequence that follows the stream's held bundles, or 0 if there are none. */
  public long findEndSequence(StreamId stream) {
    return batches.values().stream()
        .flatMap(batch -> batch.bundles().stream())
        .map(HeldBatch.Slot::header)
        .filter(header -> header.stream().equals(stream))
        .mapToLong(BundleHeader::getEndSequence)
        .max()
        .orElse(0);
  }

  /**
   * Returns whether the source may add the batch. The quota keeps a faulty peer from filling the
   * disk.
   */
  boolean hasRoom(int source, Proposal proposal) {
    return weightBySource.getOrDefault(source, 0L) + HeldBatch.getWeight(proposal) <= sourceQuota;
  }

  /** Adds a stored batch whose parent is held. */
  void add(int source, Proposal proposal, long position, List<VerifiedBundle> bundles) {
    long weight = HeldBatch.getWeight(proposal);
    StoredBatch stored = new StoredBatch(proposal.getEngine().lane(), proposal.getRef(), position);
    long chainWeight = rootWeight + getWeight(proposal.getParent()) + weight;
    batches.put(
        proposal.getRef().hash(),
        new HeldBatch(proposal, stored, HeldBatch.createSlots(bundles), source, chainWeight));
    weightBySource.merge(source, weight, Long::sum);
  }

  /** Makes a held batch the root, and drops everything that does not descend from it. */
  void advanceRoot(ProposalRef tip) {
    rootWeight += getWeight(tip);
    root = tip;
    for (Iterator<HeldBatch> iterator = batches.values().iterator(); iterator.hasNext(); ) {
      HeldBatch batch = iterator.next();
      if (!holds(batch.proposal().getParent())) {
        iterator.remove();
        weightBySource.merge(batch.source(), -HeldBatch.getWeight(batch.proposal()), Long::sum);
      }
    }
  }

  private @Nullable HeldBatch getBatch(ProposalRef ref) {
    HeldBatch batch = batches.get(ref.hash());
    return batch != null && batch.getRef().height() == ref.height() ? batch : null;
  }
}
