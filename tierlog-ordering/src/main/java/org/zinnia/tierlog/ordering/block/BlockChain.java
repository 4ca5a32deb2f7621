package org.zinnia.tierlog.ordering.block;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Chain;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.core.service.SyncQueue;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;

/** The blocks that a replica holds above its last committed one, each with its speculative log. */
final class BlockChain implements Chain {
  private final StreamCounters counters;
  private final List<Lane> lanes;

  /** In insertion order, so each block follows its parent. */
  private final SequencedMap<ProposalRef, Node> nodes = new LinkedHashMap<>();

  private HeldBlock root;
  private long lastBatchPosition = SyncQueue.NO_BATCH;

  private record Node(Proposal proposal, HeldBlock block, long lastBatchPosition) {}

  BlockChain(EpochStart start, StreamCounters counters, List<Lane> lanes) {
    this.counters = counters;
    this.lanes = lanes;
    Checkpoint checkpoint = start.getCheckpoint();
    Checks.checkState(
        start.logAccumulator().computeRoot().equals(checkpoint.logRoot()),
        "the stored accumulator does not give the log root of %s",
        checkpoint);
    this.root =
        new HeldBlock(
            start.getRoot(),
            start.getRootView(),
            checkpoint,
            new LogState(
                start.getCut(),
                checkpoint.logSize(),
                start.logAccumulator(),
                Map.of(),
                List.of(),
                List.of()));
  }

  @Override
  public ProposalRef getRoot() {
    return root.ref();
  }

  @Override
  public @Nullable Proposal getProposal(ProposalRef ref) {
    Node node = nodes.get(ref);
    return node == null ? null : node.proposal();
  }

  /** Returns the held blocks above the root. */
  Stream<Proposal> streamProposals() {
    return nodes.values().stream().map(Node::proposal);
  }

  /** Returns the height of the newest held block, or of the root. */
  long getHeldHeight() {
    return (nodes.isEmpty() ? root.ref() : nodes.lastEntry().getKey()).height();
  }

  /** Returns a position at or above that of each batch that the chain up to {@code block} orders. */
long getLastBatchPosition(ProposalRef block) {
  Node node = nodes.get(block);
  return node == null ? lastBatchPosition : node.lastBatchPosition();
}

HeldBlock getRootBlock() {
    return root;
  }

  /** Returns the ordered tip of {@code lane} in the newest held block. */
  ProposalRef getProposedTip(int lane) {
    HeldBlock newest = nodes.isEmpty() ? root : nodes.lastEntry().getValue().block();
    return newest.log().cut().get(lane).batch();
  }

  /** Returns a held block, or the root. */
  HeldBlock getBlock(ProposalRef ref) {
    return ref.equals(root.ref())
        ? root
        : Objects.requireNonNull(nodes.get(ref), "block is not held").block();
  }

  /** Returns the log that a child of {@code parent} with this cut has. Its batches must be held. */
  LogState sequence(HeldBlock parent, List<LaneTip> cut) {
    List<Map<StreamId, Long>> overlays = new ArrayList<>();
    for (Node node = nodes.get(parent.ref());
        node != null;
        node = nodes.get(node.proposal().getParent())) {
      overlays.add(node.block().log().nextSequences());
    }
    return Sequencer.sequence(
        parent.ref().height() + 1,
        parent.log(),
        stream -> getNextSequence(overlays, stream),
        cut,
        lanes);
  }

  /** Returns the log that a child of the root has, which orders {@code batchesByLane}. */
  LogState sequenceBatches(List<LaneTip> cut, IntFunction<List<HeldBatch>> batchesByLane) {
    return Sequencer.sequenceBatches(
        root.ref().height() + 1, root.log(), counters::getNextSequence, cut, batchesByLane);
  }

  private long getNextSequence(List<Map<StreamId, Long>> overlays, StreamId stream) {
    for (Map<StreamId, Long> overlay : overlays) {
      Long sequence = overlay.get(stream);
      if (sequence != null) {
        return sequence;
      }
    }
    return counters.getNextSequence(stream);
  }

  void add(Proposal proposal, LogState log) {
    Checks.checkState(holds(proposal.getParent()), "the parent of %s is not held", proposal);
    for (StoredBatch batch : log.batches()) {
      lastBatchPosition = Math.max(lastBatchPosition, batch.position());
    }
    nodes.put(
        proposal.getRef(),
        new Node(
            proposal,
            new HeldBlock(
                proposal.getRef(), proposal.getView(), proposal.getBlock().checkpoint(), log), lastBatchPosition));
  }

  /** Commits a held child of the root, and drops every block that does not descend from it. */
  void advanceRoot(ProposalRef ref) {
    Proposal proposal = getProposal(ref);
    Checks.checkState(
        proposal != null && proposal.getParent().equals(root.ref()),
        "block %s is no held child of the committed block %s",
        ref,
        root.ref());
    root = getBlock(ref);
    counters.advance(root.log().nextSequences());
    for (Iterator<Node> iterator = nodes.values().iterator(); iterator.hasNext(); ) {
      if (!holds(iterator.next().proposal().getParent())) {
        iterator.remove();
      }
    }
  }
}
