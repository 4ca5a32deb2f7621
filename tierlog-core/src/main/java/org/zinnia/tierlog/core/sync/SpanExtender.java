package org.zinnia.tierlog.core.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.context.EpochStart;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.context.StreamCounters;
import org.zinnia.tierlog.core.lane.HeldBatch;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBundle;
import org.zinnia.tierlog.core.message.SyncMessage.OrderedBatch;
import org.zinnia.tierlog.core.ordering.LogState;
import org.zinnia.tierlog.core.ordering.Sequencer;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * Appends a range of missing blocks, from the store's {@link Salvage} and from answers that it
 * verifies. A block is trusted through a commit certificate of its epoch and its hash chain down to
 * the span's end, and a batch through its hash chain from the block's cut. Runs are recomputed, and
 * must give the block's log root.
 *
 * <p>It keeps nothing that a restart needs: the span's end in the store is the whole progress.
 */
final class SpanExtender {
  /** The approximate size of a run in a commit record. */
  private static final int RUN_BYTES = 96;

  private final ReplicaContext context;
  private final ReplicaStore store;
  private final long targetHeight;

  /** Until the span's end has this height, the extender only looks for the block that has it. */
  private final long startHeight;

  private StreamCounters counters;

  /** The span's end, as the state that its next block extends. */
  private EpochStart end;

  /** Verified blocks that follow the span's end, still without their batches and runs. */
  private final Deque<CommittedBlock> pendingBlocks = new ArrayDeque<>();

  /** By lane: the stored batches of the first pending block, from the lowest so far to the tip. */
  private final Map<Integer, Deque<HeldBatch>> batchesByLane = new HashMap<>();

  /** Whether the next missing record has changed since the salvage was last searched for it. */
  private boolean isSalvageDue = true;

  /** Starts on the blocks of {@code range}. */
  SpanExtender(ReplicaContext context, Span range) {
    this(context, range, range.baseHeight());
  }

  private SpanExtender(ReplicaContext context, Span range, long startHeight) {
    this.context = context;
    this.startHeight = startHeight;
    this.store = context.store();
    this.targetHeight = range.endHeight();
    resumeAt(range.baseHeight(), store.readTip(range.baseHeight()));
  }

  /** Restores only the last block of a lost range. The indexes have the state that it extends. */
  static SpanExtender createForLastBlock(ReplicaContext context, Span lostRange) {
    return new SpanExtender(context, lostRange, lostRange.endHeight() - 1);
  }

  private void resumeAt(long height, LogTip tip) {
    counters = new StreamCounters(tip.nextSequences());
    end = EpochStart.createAtTip(context.epochs().getEpochAfter(height), tip, List.of());
  }

  long getTargetHeight() {
    return targetHeight;
  }

  boolean isComplete() {
    return getHeight() == targetHeight;
  }

  SyncMessage.Request createRequest() {
    if (pendingBlocks.isEmpty()) {
      return new SyncMessage.BlocksRequest(getRequestHeight());
    }

    int laneCount = end.epoch().getLaneCount();
    int leadingCount = 0;
    // A source sends a block's batches in the reverse of the order that they are sequenced in.
    for (int step = laneCount - 1; ; step--) {
      int lane = Math.floorMod(getHeight() + 1 + step, laneCount);
      leadingCount += getBatches(lane).size();
      ProposalRef missing = findMissingBatch(lane);
      if (missing != null) {
        return new BatchesRequest(
            getHeight() + 1,
            leadingCount,
            missing,
            getHeight() + Math.min(pendingBlocks.size(), BatchesRequest.MAX_BLOCKS));
      }
    }
  }

  private long getRequestHeight() {
    return Math.max(getHeight(), startHeight - 1);
  }

  boolean isSalvageDue() {
    return isSalvageDue && getHeight() >= startHeight && !isComplete();
  }

  /** Takes what the store still has of the next block, and returns roughly the bytes read. */
  long salvageNextBlock() {
    isSalvageDue = false;
    Salvage salvage = store.getSalvage();
    CommittedBlock detached = salvage.findBlock(getHeight() + 1);
    if (detached != null && salvage.hasAllBatches(detached)) {
      pendingBlocks.pollFirst();
      appendBlock(detached);
      commitCompleteBlocks();
      return HistoryReader.RECORD_COST_BYTES + (long) RUN_BYTES * detached.runs().size();
    }
    if (pendingBlocks.isEmpty() && detached != null) {
      pendingBlocks.add(detached);
    } else if (pendingBlocks.isEmpty()) {
      salvage.findAncestors(getHeight() + 1).stream()
          .filter(block -> block.getHeight() <= targetHeight)
          .map(CommittedBlock::createFromProposal)
          .forEach(pendingBlocks::add);
    }
    long byteCount = 0;
    for (int lane = 0; !pendingBlocks.isEmpty() && lane < end.epoch().getLaneCount(); lane++) {
      byteCount += salvageBatches(lane);
    }
    commitCompleteBlocks();
    return byteCount;
  }

  /**
   * Takes blocks that answer the last request. Returns false unless they are committed and follow
   * the span's end.
   *
   * @param certificate if it is null, a {@link SpanStart} must name the last block
   */
  boolean addBlocks(List<Proposal> blocks, @Nullable QuorumCertificate certificate) {
    if (blocks.isEmpty() || blocks.getFirst().getHeight() != getRequestHeight() + 1) {
      return false;
    }
    boolean isBelowStart = getHeight() < startHeight;
    ProposalRef parent = isBelowStart ? blocks.getFirst().getParent() : end.getRoot();
    for (Proposal block : blocks) {
      if (!block.getParent().equals(parent)) {
        return false;
      }
      parent = block.getRef();
    }
    // A boundary is stored with its certificate.
    boolean hasBoundary =
        blocks.stream()
            .anyMatch(
                block ->
                    block.getEngine().isTopLayer() && block.getBlock().checkpoint().isBoundary());
    if ((hasBoundary && certificate == null) || !isCommitted(parent, certificate)) {
      return false;
    }
    if (isBelowStart) {
      CommittedBlock base = CommittedBlock.createFromProposal(blocks.getFirst());
      resumeAt(startHeight, store.getSalvage().readTipAfter(base));
    } else {
      queueBlocks(blocks, certificate);
      isSalvageDue = true;
      commitCompleteBlocks();
    }
    return true;
  }

  /** Queues verified blocks, up to the target height or a boundary. */
  private void queueBlocks(List<Proposal> blocks, @Nullable QuorumCertificate certificate) {
    for (int index = 0;
        index < blocks.size() && blocks.get(index).getHeight() <= targetHeight;
        index++) {
      Proposal block = blocks.get(index);
      List<Proposal> rest = blocks.subList(index + 1, blocks.size());
      boolean isBoundary = block.getBlock().checkpoint().isBoundary();
      pendingBlocks.add(
          new CommittedBlock(
              block,
              isBoundary || rest.isEmpty() ? certificate : null,
              isBoundary ? List.copyOf(rest) : List.of(),
              List.of(),
              List.of()));
      if (isBoundary) {
        break;
      }
    }
  }

  private boolean isCommitted(ProposalRef block, @Nullable QuorumCertificate certificate) {
    if (certificate != null) {
      Epoch epoch =
          getHeight() < startHeight
              ? context.epochs().getEpochAfter(getRequestHeight())
              : end.epoch();
      return certificate.commits(block) && epoch.getValidators().verifyCertificate(certificate);
    }
    SpanStart next = store.getSalvage().findSpanStart(new Span(block.height(), targetHeight + 1));
    return next != null && block.equals(next.previousBlock());
  }

  /** Stores a batch if it is the next one that its lane lacks, and returns whether it was. */
  boolean addBatch(int sender, HashedBatch hashed) {
    Proposal proposal = hashed.batch().proposal();
    int lane = proposal.getEngine().lane();
    if (pendingBlocks.isEmpty()
        || lane >= end.epoch().getLaneCount()
        || !proposal.getRef().equals(findMissingBatch(lane))) {
      return false;
    }
    long position = store.appendBatch(proposal, hashed.batch().body());
    holdBatch(sender, hashed, new StoredBatch(lane, proposal.getRef(), position));
    isSalvageDue = true;
    commitCompleteBlocks();
    return true;
  }

  private long salvageBatches(int lane) {
    long byteCount = 0;
    for (ProposalRef ref = findMissingBatch(lane); ref != null; ref = findMissingBatch(lane)) {
      StoredBatch stored = store.getSalvage().findBatch(getHeight() + 1, ref);
      if (stored == null) {
        break;
      }
      BatchRecord batch = store.readBatch(stored.position());
      holdBatch(
          context.getSelf(),
          MessageReader.hashBatch(new OrderedBatch(batch.proposal(), batch.body())),
          stored);
      byteCount += batch.body().getLength();
    }
    return byteCount;
  }

  private void holdBatch(int source, HashedBatch hashed, StoredBatch stored) {
    List<HeldBatch.Slot> slots = new ArrayList<>();
    int offset = 0;
    for (HashedBundle bundle : hashed.bundles()) {
      slots.add(new HeldBatch.Slot(bundle.header(), offset, bundle.byteCount()));
      offset += bundle.byteCount();
    }
    getBatches(stored.lane())
        .addFirst(new HeldBatch(hashed.batch().proposal(), stored, slots, source, 0));
  }

  long getHeight() {
    return end.getCheckpoint().height();
  }

  private Deque<HeldBatch> getBatches(int lane) {
    return batchesByLane.computeIfAbsent(lane, _ -> new ArrayDeque<>());
  }

  /** Returns the highest batch of {@code lane} that the first pending block lacks, or null. */
  private @Nullable ProposalRef findMissingBatch(int lane) {
    HeldBatch lowest = getBatches(lane).peekFirst();
    ProposalRef next =
        lowest == null
            ? pendingBlocks.getFirst().proposal().getBlock().cut().get(lane).batch()
            : lowest.proposal().getParent();
    return next.height() > end.getOrderedTip(lane).batch().height() ? next : null;
  }

  private void commitCompleteBlocks() {
    while (!pendingBlocks.isEmpty()
        && IntStream.range(0, end.epoch().getLaneCount())
            .allMatch(lane -> findMissingBatch(lane) == null)) {
      commitBlock(pendingBlocks.removeFirst());
    }
  }

  private void commitBlock(CommittedBlock pending) {
    Checkpoint checkpoint = pending.getCheckpoint();
    LogState log =
        Sequencer.sequenceBatches(
            pending.getHeight(),
            LogState.createAt(end),
            counters::getNextSequence,
            pending.proposal().getBlock().cut(),
            lane -> List.copyOf(getBatches(lane)));
    Checks.checkState(
        log.logSize() == checkpoint.logSize()
            && log.accumulator().computeRoot().equals(checkpoint.logRoot()),
        "backfill computes another log than committed %s",
        pending.proposal());
    appendBlock(
        new CommittedBlock(
            pending.proposal(),
            pending.certificate(),
            pending.descendants(),
            log.batches(),
            log.runs()));
  }

  private void appendBlock(CommittedBlock block) {
    store.appendCommit(block);
    List<Run> runs = block.runs().stream().map(StoredRun::run).toList();
    runs.forEach(
        run -> counters.advance(Map.of(run.bundle().stream(), run.bundle().getEndSequence())));
    MerkleAccumulator accumulator =
        runs.isEmpty()
            ? end.logAccumulator()
            : end.logAccumulator().appendLeaf(Run.computeBlockRoot(runs));
    Checkpoint checkpoint = block.getCheckpoint();
    Epoch epoch = checkpoint.isBoundary() ? end.epoch().createNext(checkpoint) : end.epoch();
    end = EpochStart.createAtTip(epoch, new LogTip(block, Map.of(), accumulator), List.of());
    batchesByLane.clear();
    isSalvageDue = true;
    context.listener().requestExecution();
  }
}
