package org.zinnia.tierlog.replica.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedProof;

/**
 * Answers the requests of a {@link PeerSweep} and an {@link EventBackfill} on a read thread. Each
 * method returns roughly how many bytes it read. A failed read gives no answer, because a negative
 * one states that the data is lost.
 */
record SweepReader(ReplicaStore store, Network network) {
  private static final int OUTCOME_ANSWER_BYTES = 512 << 10;
  private static final int EVENT_ANSWER_BYTES = 512 << 10;
  private static final int LEAF_COST_BYTES = 256;

  long sendRuns(int peer, RunsRequest request) {
    Salvage salvage = store.getSalvage();
    CommittedBlock block = findNextBlock(request.height());
    if (block == null) {
      return sendAnswer(peer, new Runs(request, 0, 0, false, 0, List.of(), List.of()));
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
            request,
            height,
            leafCount,
            salvage.hasAllBatches(block),
            block.runs().size(),
            runs,
            block.batches().stream()
                .filter(salvage::isIntact)
                .map(StoredBatch::ref)
                .limit(Runs.MAX_BATCHES)
                .toList()));
  }

  private @Nullable CommittedBlock findNextBlock(long height) {
    if (!BlockRuns.isAliasHeight(height)) {
      return store.getSalvage().findNextBlock(height);
    }
    BlockRuns runs = store.getSalvage().findNextRuns(BlockRuns.toLeafIndex(height));
    return runs == null ? null : runs.toAliasBlock();
  }

  long sendListedBatch(int peer, SyncMessage.ListedBatchRequest request) {
    return Stream.ofNullable(findNextBlock(request.height()))
        .flatMap(block -> block.batches().stream())
        .filter(batch -> batch.ref().equals(request.batch()))
        .findAny()
        .or(
            () ->
                Optional.ofNullable(
                    store.getSalvage().findBatch(request.height(), request.batch())))
        .map(batch -> sendStoredBatch(peer, batch))
        .orElse((long) HistoryReader.RECORD_COST_BYTES);
  }

  long sendOrphans(int peer) {
    return sendAnswer(
        peer,
        new SyncMessage.Orphans(
            store.getSalvage().listOrphans().stream().limit(Runs.MAX_BATCHES).toList()));
  }

  long sendCodes(int peer, SyncMessage.CodesRequest request) {
    Bytes codes = store.getOutcomeTransfer().findCodes(request.leafIndex());
    if (codes == null) {
      return HistoryReader.RECORD_COST_BYTES;
    }
    int offset = Math.min(request.offset(), codes.getLength());
    int length = Math.min(SyncMessage.Codes.MAX_LENGTH, codes.getLength() - offset);
    return Math.max(
        codes.getLength(),
        sendAnswer(peer, new SyncMessage.Codes(request, codes.slice(offset, length))));
  }

  long sendBatch(int peer, RunBatchRequest request) {
    CommittedBlock block = findNextBlock(request.height());
    if (block == null || request.runIndex() >= block.runs().size()) {
      return HistoryReader.RECORD_COST_BYTES;
    }
    return sendStoredBatch(
        peer, block.batches().get(block.runs().get(request.runIndex()).batchIndex()));
  }

  private long sendStoredBatch(int peer, StoredBatch stored) {
    BatchRecord batch = store.readBatch(stored.position());
    return sendAnswer(peer, new OrderedBatch(batch.proposal(), batch.body()));
  }

  long sendLeaves(int peer, LeavesRequest request) {
    boolean isLog = request.type() == SyncMessage.LeafType.LOG;
    OutcomeTransfer outcomes = store.getOutcomeTransfer();
    MerkleNodes nodes = isLog ? store.getSalvage().getLogNodes() : outcomes.getNodes();
    List<OutcomeLeaf> leaves =
        isLog ? readHashes(nodes, request.firstIndex(), request.endIndex()) : readOutcomes(request);
    MerkleRangeProof proof = null;
    // A lost hash above the leaves may be on the paths of only the last ones.
    for (int count = leaves.size(); proof == null && count > 0; count /= 2) {
      proof = proveLeaves(nodes, request.firstIndex(), count, request.leafCount());
    }
    List<OutcomeLeaf> proven =
        proof == null ? List.of() : leaves.subList(0, (int) proof.getLength());
    boolean isHashOnly = proven.size() == 1 && proven.getFirst().outcomes() == null;
    long nextIndex =
        outcomes.findNextOutcomes(request.firstIndex() + (isHashOnly ? 0 : proven.size()));
    return sendAnswer(peer, new Leaves(request, proven, proof, nextIndex))
        + (long) LEAF_COST_BYTES * leaves.size();
  }

  private List<OutcomeLeaf> readOutcomes(LeavesRequest request) {
    OutcomeTransfer outcomes = store.getOutcomeTransfer();
    List<OutcomeLeaf> leaves =
        outcomes.readLeaves(request.firstIndex(), request.endIndex(), OUTCOME_ANSWER_BYTES);
    long firstIndex = request.firstIndex();
    if (leaves.isEmpty()) {
      // A large block gets a message of its own.
      leaves = outcomes.readLeaves(firstIndex, firstIndex + 1, SyncMessage.Codes.MAX_LENGTH);
    }
    return leaves.isEmpty() ? readHashes(outcomes.getNodes(), firstIndex, firstIndex + 1) : leaves;
  }

  private static List<OutcomeLeaf> readHashes(MerkleNodes nodes, long firstIndex, long endIndex) {
    List<OutcomeLeaf> leaves = new ArrayList<>();
    try {
      for (long index = firstIndex; index < endIndex; index++) {
        leaves.add(new OutcomeLeaf(nodes.getNode(0, index), null));
      }
    } catch (HistoryUnavailableException e) {
      e.rethrowIfOutage();
      // The answer ends before an unknown leaf.
    }
    return leaves;
  }

  private static @Nullable MerkleRangeProof proveLeaves(
      MerkleNodes nodes, long firstIndex, int count, long leafCount) {
    try {
      return new MerkleRangeProof(
          nodes.proveLeaf(firstIndex, leafCount),
          nodes.proveLeaf(firstIndex + count - 1, leafCount));
    } catch (HistoryUnavailableException e) {
      e.rethrowIfOutage();
      return null;
    }
  }

  long sendEvents(int peer, SyncMessage.EventsRequest request) {
    EventStore events = store.getEventStore();
    long nextBatch = events.findNextBatch(request.member(), request.firstBatch());
    if (nextBatch != request.firstBatch()) {
      // Until the scan ends, the files may have any batch.
      return sendAnswer(
          peer,
          new SyncMessage.Events(
              request,
              List.of(),
              null,
              events.getGaps().isScanDue() ? request.firstBatch() : nextBatch));
    }
    EventStore.Reader reader = events.openReader(request.member(), MerkleAccumulator.EMPTY);
    List<FeedBatch> batches = readBatches(reader, request);
    MerkleRangeProof proof = null;
    // A lost hash may be on the paths of only the last batches.
    for (int count = batches.size(); proof == null && count > 0; count /= 2) {
      proof = proveLeaves(reader, request.firstBatch(), count, request.feedSize());
    }
    return sendAnswer(
            peer,
            new SyncMessage.Events(
                request,
                batches.subList(0, proof == null ? 0 : (int) proof.getLength()),
                proof,
                nextBatch))
        + (long) LEAF_COST_BYTES * batches.size();
  }

  private static List<FeedBatch> readBatches(
      EventStore.Reader reader, SyncMessage.EventsRequest request) {
    long maxCount = Math.min(FeedProof.MAX_BATCHES, request.endBatch() - request.firstBatch());
    List<FeedBatch> batches = new ArrayList<>();
    try {
      for (int byteCount = 0; batches.size() < maxCount && byteCount < EVENT_ANSWER_BYTES; ) {
        batches.add(reader.readBatch(request.firstBatch() + batches.size()));
        byteCount += batches.getLast().encodedEvents().getLength();
      }
    } catch (HistoryUnavailableException _) {
      // The answer ends before a missing batch.
    }
    return batches;
  }

  private long sendAnswer(int peer, SyncMessage answer) {
    network.send(peer, new PeerMessage.Sync(answer));
    return (long) HistoryReader.RECORD_COST_BYTES + answer.toBytes().getLength();
  }
}
