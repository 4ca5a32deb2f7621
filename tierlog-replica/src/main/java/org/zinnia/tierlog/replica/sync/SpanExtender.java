package org.zinnia.tierlog.replica.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBundle;
import org.zinnia.tierlog.core.message.SyncMessage.OrderedBatch;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.ordering.block.LogState;
import org.zinnia.tierlog.ordering.block.Sequencer;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;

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

  /** An empty block gets a certificate if none of this many before it has got one. */
  private static final int MAX_UNCERTIFIED_BLOCKS = 32;

  private final int self;
  private final Runnable onBlockAppended;
  private final ReplicaStore store;
  private final long targetHeight;

  private final CommitVerifier verifier;
  private final StoreReads reads;

  /** The runs that the store has of the next block; null until they have been searched for. */
  private @Nullable List<StoredRun> storedRuns;

  /** Above a {@link SpanStart}, it lacks the streams that have had no run since. */
  private final StreamCounters counters;

  /** The certificates that the last answer's blocks carry. */
  private Map<ProposalRef, QuorumCertificate> embeddedCertificates = Map.of();

  /** Whether the next block's runs depend on stream counters that are unknown. */
  private boolean needsRuns;

  private int uncertifiedCount = MAX_UNCERTIFIED_BLOCKS;

  /** The span's end, as the state that its next block extends. */
  private EpochStart end;

  /** Verified blocks that follow the span's end, still without their batches and runs. */
  private final Deque<CommittedBlock> pendingBlocks = new ArrayDeque<>();

  /** By lane: the stored batches of the first pending block, from the lowest so far to the tip. */
  private final Map<Integer, Deque<HeldBatch>> batchesByLane = new HashMap<>();

  /** Whether the next missing record has changed since the salvage was last searched for it. */
  private boolean isSalvageDue = true;

  /** Starts on the blocks of {@code range}. */
  SpanExtender(
      int self,
      ReplicaStore store,
      EpochChain epochs,
      CommitVerifier verifier,
      StoreReads reads,
      Runnable onBlockAppended,
      Span range) {
    this.reads = reads;
    this.self = self;
    this.onBlockAppended = onBlockAppended;
    this.verifier = verifier;
    this.store = store;
    this.targetHeight = range.endHeight();
    epochs.addVerifiedBoundaries(store.getBoundaries());
    LogTip tip = reads.runRead(() -> store.readTip(range.baseHeight()), "tip", range.baseHeight());
    counters = new StreamCounters(tip.nextSequences());
    end = EpochStart.createAtTip(epochs.getEpochAfter(range.baseHeight()), tip, List.of());
  }

  /** Returns whether it cannot go on until a {@link PeerSweep} has stored the next block's runs. */
  boolean needsRuns() {
    return needsRuns;
  }

  long getTargetHeight() {
    return targetHeight;
  }

  boolean isComplete() {
    return getHeight() == targetHeight;
  }

  SyncMessage.Request createRequest() {
    if (pendingBlocks.isEmpty()) {
      return new SyncMessage.BlocksRequest(getHeight());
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

  boolean isSalvageDue() {
    return isSalvageDue && !needsRuns && !isComplete();
  }

  /** Takes what the store still has of the next block, and returns roughly the bytes read. */
  long salvageNextBlock() {
    isSalvageDue = false;
    try {
      long byteCount = salvageBlock(getHeight() + 1);
      reads.discardResults();
      return byteCount;
    } catch (FastReads.SlowReadException e) {
      isSalvageDue = true;
      throw e;
    }
  }

  private long salvageBlock(long height) {
    Salvage salvage = store.getSalvage();
    CommittedBlock detached = reads.runSearch(() -> salvage.findBlock(height), "block", height);
    storedRuns = detached == null ? List.of() : detached.runs();
    if (detached != null && (salvage.hasAllBatches(detached) || canIndexAsLost(detached))) {
      pendingBlocks.pollFirst();
      appendBlock(
          salvage.hasAllBatches(detached) ? detached : detached.retainBatches(salvage::isIntact));
      commitCompleteBlocks();
      return HistoryReader.RECORD_COST_BYTES + (long) RUN_BYTES * detached.runs().size();
    }
    if (pendingBlocks.isEmpty() && detached != null) {
      pendingBlocks.add(detached);
    } else if (pendingBlocks.isEmpty()) {
      reads.runRead(() -> salvage.findAncestors(height), "ancestors", height).stream()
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

  /** In a gap, a missing batch must not keep the later blocks from being served. */
  private boolean canIndexAsLost(CommittedBlock block) {
    return store.listGaps().stream().anyMatch(gap -> gap.containsHeight(block.getHeight()))
        && block
            .extendAccumulator(end.logAccumulator())
            .computeRoot()
            .equals(block.getCheckpoint().logRoot());
  }

  /**
   * Takes blocks that answer the last request. Returns false unless they are committed and follow
   * the span's end.
   */
  boolean addBlocks(int sender, Blocks answer) {
    List<Proposal> blocks = verifier.verifyBlocks(sender, answer, end.epoch());
    if (blocks.isEmpty() || !blocks.getFirst().getParent().equals(end.getRoot())) {
      return false;
    }
    embeddedCertificates = CommittedBlock.findEmbeddedCertificates(blocks);
    queueBlocks(blocks, answer.certificate());
    isSalvageDue = true;
    commitCompleteBlocks();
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
      long height = getHeight() + 1;
      ProposalRef missing = ref;
      StoredBatch stored =
          reads.runSearch(() -> store.getSalvage().findBatch(height, missing), "position", missing);
      if (stored == null) {
        break;
      }
      BatchRecord batch = reads.runRead(() -> store.readBatch(stored.position()), "batch", stored);
      holdBatch(
          self, MessageReader.hashBatch(new OrderedBatch(batch.proposal(), batch.body())), stored);
      byteCount += batch.body().getLength();
    }
    return byteCount;
  }

  private void holdBatch(int source, HashedBatch hashed, StoredBatch stored) {
    getBatches(stored.lane())
        .addFirst(new HeldBatch(hashed.batch().proposal(), stored, listSlots(hashed), source, 0));
  }

  static List<HeldBatch.Slot> listSlots(HashedBatch hashed) {
    List<HeldBatch.Slot> slots = new ArrayList<>();
    int offset = 0;
    for (HashedBundle bundle : hashed.bundles()) {
      slots.add(new HeldBatch.Slot(bundle.header(), offset, bundle.byteCount()));
      offset += bundle.byteCount();
    }
    return slots;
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
    LogState log =
        sequenceBlock(pending, counters::getNextSequence)
            .or(() -> sequenceBlock(pending, deriveCountersFromBundles()))
            .or(() -> sequenceBlock(pending, deriveCountersFromStoredRuns()))
            .orElse(null);
    if (log == null && storedRuns == null) {
      // The salvage is due, and supplies the block again with its stored runs.
      pendingBlocks.clear();
      return;
    }
    if (log == null) {
      Checks.checkState(
          pending.getHeight() <= store.getCommittedHeight(),
          "backfill computes another log than committed %s",
          pending.proposal());
      needsRuns = true;
      pendingBlocks.clear();
      return;
    }
    QuorumCertificate certificate = pending.certificate();
    if (certificate == null
        && (!log.runs().isEmpty() || uncertifiedCount >= MAX_UNCERTIFIED_BLOCKS)) {
      certificate = findEmbeddedCertificate(pending.proposal());
    }
    uncertifiedCount = certificate == null ? uncertifiedCount + 1 : 0;
    appendBlock(
        new CommittedBlock(
            pending.proposal(), certificate, pending.descendants(), log.batches(), log.runs()));
  }

  /** The block that ends the answer may never be stored, or may be lost later. */
  private @Nullable QuorumCertificate findEmbeddedCertificate(Proposal block) {
    QuorumCertificate certificate = embeddedCertificates.get(block.getRef());
    return certificate != null && end.epoch().getValidators().verifyCertificate(certificate)
        ? certificate
        : null;
  }

  /** Returns none unless {@code nextSequences} give the block's certified log root. */
  private Optional<LogState> sequenceBlock(
      CommittedBlock block, ToLongFunction<StreamId> nextSequences) {
    Checkpoint checkpoint = block.getCheckpoint();
    return Optional.of(
            Sequencer.sequenceBatches(
                block.getHeight(),
                LogState.createAt(end),
                nextSequences,
                block.proposal().getBlock().cut(),
                lane -> List.copyOf(getBatches(lane))))
        .filter(
            log ->
                log.logSize() == checkpoint.logSize()
                    && log.accumulator().computeRoot().equals(checkpoint.logRoot()));
  }

  /**
   * Starts each stream without a counter at its lowest bundle, which is right unless that is a
   * resend.
   */
  private ToLongFunction<StreamId> deriveCountersFromBundles() {
    Map<StreamId, Long> lowestSequences =
        batchesByLane.values().stream()
            .flatMap(Deque::stream)
            .flatMap(batch -> batch.bundles().stream())
            .map(HeldBatch.Slot::header)
            .flatMap(bundle -> listImpliedCounters(bundle, bundle.firstSequence()))
            .filter(counter -> counters.getNextSequence(counter.getKey()) == 0)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min));
    return stream -> lowestSequences.getOrDefault(stream, counters.getNextSequence(stream));
  }

  /** A stream without a stored run gets -1, which accepts no bundle. */
  private ToLongFunction<StreamId> deriveCountersFromStoredRuns() {
    Map<StreamId, Long> firstSequences =
        Stream.ofNullable(storedRuns)
            .flatMap(List::stream)
            .map(StoredRun::run)
            .flatMap(run -> listImpliedCounters(run.bundle(), run.getFirstSequence()))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min));
    return stream -> firstSequences.getOrDefault(stream, -1L);
  }

  /** Lists the next sequences under which {@code bundle} is ordered from {@code firstSequence}. */
  private static Stream<Map.Entry<StreamId, Long>> listImpliedCounters(
      BundleHeader bundle, long firstSequence) {
    Map.Entry<StreamId, Long> counter = Map.entry(bundle.stream(), firstSequence);
    return bundle.hasGeneration()
        ? Stream.of(counter, Map.entry(bundle.stream().getGenerationStream(), bundle.writerId()))
        : Stream.of(counter);
  }

  private void appendBlock(CommittedBlock block) {
    store.appendCommit(block);
    block.runs().stream()
        .map(stored -> stored.run().bundle())
        .forEach(bundle -> counters.advance(Map.of(bundle.stream(), bundle.getEndSequence())));
    MerkleAccumulator accumulator = block.extendAccumulator(end.logAccumulator());
    Checkpoint checkpoint = block.getCheckpoint();
    Epoch epoch = checkpoint.isBoundary() ? end.epoch().createNext(checkpoint) : end.epoch();
    end = EpochStart.createAtTip(epoch, new LogTip(block, Map.of(), accumulator), List.of());
    batchesByLane.clear();
    storedRuns = null;
    isSalvageDue = true;
    onBlockAppended.run();
  }
}
