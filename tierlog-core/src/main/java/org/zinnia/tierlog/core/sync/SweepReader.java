package org.zinnia.tierlog.core.sync;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.Leaves;
import org.zinnia.tierlog.core.message.SyncMessage.LeavesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.OfferedRun;
import org.zinnia.tierlog.core.message.SyncMessage.OrderedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.RunBatchRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Runs;
import org.zinnia.tierlog.core.message.SyncMessage.RunsRequest;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;

/**
 * Answers the requests of a {@link PeerSweep} on a read thread. Each method returns roughly how
 * many bytes it read. A failed read gives no answer, because a negative one states that the data is
 * lost.
 */
record SweepReader(ReplicaStore store, Network network) {
  private static final int OUTCOME_ANSWER_BYTES = 512 << 10;
  private static final int LEAF_COST_BYTES = 256;

  long sendRuns(int peer, RunsRequest request) {
    Salvage salvage = store.getSalvage();
    CommittedBlock block = salvage.findNextBlock(request.height());
    if (block == null) {
      return sendAnswer(peer, new Runs(request, 0, 0, false, 0, List.of()));
    }
    List<OfferedRun> runs =
        block.runs().stream()
            .skip(request.firstRun())
            .limit(Runs.MAX_RUNS)
            .map(
                run ->
                    new OfferedRun(
                        run.run(), salvage.isIntact(block.batches().get(run.batchIndex()))))
            .toList();
    long height = block.getHeight();
    boolean isIndexed =
        store.getSpans().stream()
            .anyMatch(span -> span.baseHeight() <= height && height <= span.endHeight());
    long leafCount = isIndexed ? store.readAccumulator(height).leafCount() : 0;
    return sendAnswer(
        peer,
        new Runs(
            request, height, leafCount, salvage.hasAllBatches(block), block.runs().size(), runs));
  }

  long sendBatch(int peer, RunBatchRequest request) {
    CommittedBlock block = store.getSalvage().findNextBlock(request.height());
    if (block == null || request.runIndex() >= block.runs().size()) {
      return HistoryReader.RECORD_COST_BYTES;
    }
    BatchRecord batch =
        store.readBatch(
            block.batches().get(block.runs().get(request.runIndex()).batchIndex()).position());
    return sendAnswer(peer, new OrderedBatch(batch.proposal(), batch.body()));
  }

  long sendLeaves(int peer, LeavesRequest request) {
    boolean isLog = request.type() == SyncMessage.LeafType.LOG;
    OutcomeTransfer outcomes = store.getOutcomeTransfer();
    MerkleNodes nodes = isLog ? store.getSalvage().getLogNodes() : outcomes.getNodes();
    List<OutcomeLeaf> leaves = isLog ? readHashes(nodes, request) : readOutcomes(request);
    MerkleRangeProof proof = leaves.isEmpty() ? null : proveLeaves(nodes, request, leaves.size());
    List<OutcomeLeaf> proven = proof == null ? List.of() : leaves;
    long nextIndex = outcomes.findNextOutcomes(request.firstIndex() + proven.size());
    return sendAnswer(peer, new Leaves(request, proven, proof, nextIndex))
        + (long) LEAF_COST_BYTES * leaves.size();
  }

  private List<OutcomeLeaf> readOutcomes(LeavesRequest request) {
    OutcomeTransfer outcomes = store.getOutcomeTransfer();
    List<OutcomeLeaf> leaves =
        outcomes.readLeaves(request.firstIndex(), request.endIndex(), OUTCOME_ANSWER_BYTES);
    // A large block gets a message of its own.
    return leaves.isEmpty()
        ? outcomes.readLeaves(
            request.firstIndex(), request.firstIndex() + 1, Limits.MAX_BATCH_BYTES)
        : leaves;
  }

  private static List<OutcomeLeaf> readHashes(MerkleNodes nodes, LeavesRequest request) {
    List<OutcomeLeaf> leaves = new ArrayList<>();
    try {
      for (long index = request.firstIndex(); index < request.endIndex(); index++) {
        leaves.add(new OutcomeLeaf(nodes.getNode(0, index), null));
      }
    } catch (HistoryUnavailableException _) {
      // The answer ends before an unknown leaf.
    }
    return leaves;
  }

  private static @Nullable MerkleRangeProof proveLeaves(
      MerkleNodes nodes, LeavesRequest request, int count) {
    try {
      return new MerkleRangeProof(
          nodes.proveLeaf(request.firstIndex(), request.leafCount()),
          nodes.proveLeaf(request.firstIndex() + count - 1, request.leafCount()));
    } catch (HistoryUnavailableException _) {
      return null;
    }
  }

  private long sendAnswer(int peer, SyncMessage answer) {
    network.send(peer, new PeerMessage.Sync(answer));
    return (long) HistoryReader.RECORD_COST_BYTES + answer.toBytes().getLength();
  }
}
