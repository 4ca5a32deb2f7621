package org.zinnia.tierlog.replica.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * A committed block, and those of its batches that have arrived. Each is trusted through its hash
 * chain from the cut.
 */
final class BlockDownload {
  private final CommittedBlock block;
  private final List<LaneTip> parentCut;

  /** By lane: from the lowest batch so far to the tip. */
  private final Map<Integer, Deque<HeldBatch>> batchesByLane = new HashMap<>();

  BlockDownload(CommittedBlock block, List<LaneTip> parentCut) {
    this.block = block;
    this.parentCut = parentCut;
  }

  CommittedBlock getBlock() {
    return block;
  }

  List<LaneTip> getCut() {
    return block.proposal().getBlock().cut();
  }

  List<HeldBatch> listBatches(int lane) {
    return List.copyOf(getBatches(lane));
  }

  boolean isComplete() {
    return IntStream.range(0, parentCut.size()).allMatch(lane -> findMissingBatch(lane) == null);
  }

  boolean hasAnyBatch() {
    return batchesByLane.values().stream().anyMatch(batches -> !batches.isEmpty());
  }

  /** Returns whether {@code batch} is the next one that its lane lacks. */
  boolean needsBatch(Proposal batch) {
    int lane = batch.getEngine().lane();
    return lane >= 0 && lane < parentCut.size() && batch.getRef().equals(findMissingBatch(lane));
  }

  void addBatch(HeldBatch batch) {
    getBatches(batch.stored().lane()).addFirst(batch);
  }

  /**
   * Asks for the rest of this incomplete block, and for the later blocks up to {@code lastHeight}.
   */
  SyncMessage.BatchesRequest createRequest(long lastHeight) {
    int leadingCount = 0;
    // A source sends a block's batches in the reverse of the order that they are sequenced in.
    for (int step = parentCut.size() - 1; ; step--) {
      int lane = Math.floorMod(block.getHeight() + step, parentCut.size());
      leadingCount += getBatches(lane).size();
      ProposalRef missing = findMissingBatch(lane);
      if (missing != null) {
        return new SyncMessage.BatchesRequest(block.getHeight(), leadingCount, missing, lastHeight);
      }
    }
  }

  private @Nullable ProposalRef findMissingBatch(int lane) {
    HeldBatch lowest = getBatches(lane).peekFirst();
    ProposalRef next = lowest == null ? getCut().get(lane).batch() : lowest.proposal().getParent();
    return next.height() > parentCut.get(lane).batch().height() ? next : null;
  }

  private Deque<HeldBatch> getBatches(int lane) {
    return batchesByLane.computeIfAbsent(lane, _ -> new ArrayDeque<>());
  }
}
