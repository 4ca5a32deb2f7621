package org.zinnia.tierlog.replica.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.BlocksRequest;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.Leaves;
import org.zinnia.tierlog.core.message.SyncMessage.LeavesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.OfferedRun;
import org.zinnia.tierlog.core.message.SyncMessage.RunBatchRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Runs;
import org.zinnia.tierlog.core.message.SyncMessage.RunsRequest;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.InvalidBundleException;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Copies what one peer has of its first block at or above a missing height. It needs neither the
 * block before it nor all of its batches, and trusts nothing that the peer says:
 *
 * <ol>
 *   <li>Leaves of a gap below the block are proven against the accumulator of the span above.
 *   <li>The block's proposal is verified as committed. In a gap it starts a span.
 *   <li>Its runs must give its log root.
 *   <li>A batch is kept if it has the signed bundle of such a run.
 * </ol>
 *
 * <p>The block is stored with {@link StoredBatch#ABSENT}; only a {@link SpanExtender} completes it.
 * If the leaves below it are lost, a {@link BatchChainCopy} replaces the last two steps. At an
 * alias height, it copies {@link BlockRuns}, which need no proposal: the runs must give the block's
 * leaf.
 */
final class BlockCopy {
  private final EpochChain epochs;
  private final DeferredReads reads;
  private final ReplicaStore store;
  private final Salvage salvage;
  private final CommitVerifier verifier;
  private final long missingHeight;

  /** The heights, real or alias, of the range that contains {@link #missingHeight}. */
  private final Span missingRange;

  /** The real heights of that range if it is a gap; null for lost blocks. */
  private final @Nullable Span gap;

  private final List<OfferedRun> offeredRuns = new ArrayList<>();
  private Runs offer;

  /** The block's batches, of which the first is {@link StoredBatch#ABSENT}. */
  private final List<StoredBatch> batches = new ArrayList<>(List.of(StoredBatch.ABSENT));

  private final List<StoredRun> runs = new ArrayList<>();

  /** Set once the runs are verified. It shares {@link #batches} and {@link #runs}. */
  private @Nullable CommittedBlock block;

  private SyncMessage.@Nullable Request request;
  private boolean isAppendDue;
  private boolean hasProgressed;
  private boolean hasFailed;

  /** What the store has of the offered block. */
  private @Nullable CommittedBlock ownBlock;

  private @Nullable BatchChainCopy chainCopy;
  private @Nullable Leaves storedLeaves;

  /**
   * Whether the store has the proposal before the offered block, which a {@link SpanExtender}
   * needs.
   */
  private boolean hasParent;

  /** Starts at {@code missingHeight}, a real or alias height of {@code range}. */
  BlockCopy(
      ReplicaStore store,
      EpochChain epochs,
      CommitVerifier verifier,
      DeferredReads reads,
      Span range,
      long missingHeight) {
    this.epochs = epochs;
    this.reads = reads;
    this.store = store;
    this.salvage = store.getSalvage();
    this.verifier = verifier;
    this.missingHeight = missingHeight;
    this.missingRange =
        BlockRuns.isAliasHeight(missingHeight) ? readAliasRange(store, reads, range) : range;
    this.gap = store.listGaps().contains(range) ? range : null;
    this.offer = new Runs(new RunsRequest(missingHeight, 0), 0, 0, false, 0, List.of(), List.of());
    this.request = offer.request();
  }

  /** Returns the alias heights of the non-empty blocks of a missing range. */
  static Span readAliasRange(LogStore store, StoreReads reads, Span range) {
    return reads.runRead(
        () ->
            new Span(
                BlockRuns.toAliasHeight(store.readAccumulator(range.baseHeight()).leafCount() - 1),
                BlockRuns.toAliasHeight(store.readAccumulator(range.endHeight()).leafCount() - 1)),
        "aliases",
        range);
  }

  private MerkleAccumulator readAccumulator(long height) {
    return reads.runRead(() -> store.readAccumulator(height), "accumulator", height);
  }

  boolean isAlias() {
    return BlockRuns.isAliasHeight(missingHeight);
  }

  /** Returns the next request, or null once the copy has ended. */
  SyncMessage.@Nullable Request getRequest() {
    return request;
  }

  /** Returns whether it has added anything to the store. */
  boolean hasProgressed() {
    return hasProgressed;
  }

  /** Returns whether the peer claims data that has not been verified and stored. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** Returns whether the block and its parent are stored, and the peer claims all its batches. */
  boolean isCompletable() {
    return block != null && offer.hasAllBatches() && hasParent;
  }

  /** Returns the lowest height that the peer has yet to be asked for. */
  long getNextHeight() {
    if (isOfferInRange()) {
      return offer.height() + 1;
    }
    return gap != null
        ? missingRange.endHeight() + 1
        : offer.height() == 0 ? Long.MAX_VALUE : offer.height();
  }

  private boolean isOfferInRange() {
    return gap == null
        ? offer.height() == missingHeight
        : missingRange.containsHeight(offer.height());
  }

  void onRuns(Runs answer) {
    if (!offeredRuns.isEmpty()
        && (answer.height() != offer.height() || answer.runCount() != offer.runCount())) {
      failCopy();
      return;
    }
    offer = answer;
    if (isOfferInRange()) {
      readOwnBlock(offer.height());
    }
    // A slow read makes the sweep repeat an answer.
    offeredRuns.subList(answer.request().firstRun(), offeredRuns.size()).clear();
    offeredRuns.addAll(answer.runs());
    if (!isOfferInRange() || offeredRuns.size() >= answer.runCount()) {
      requestLeaves();
    } else if (answer.runs().size() < Runs.MAX_RUNS) {
      failCopy();
    } else {
      request = new RunsRequest(answer.height(), offeredRuns.size());
    }
  }

  /** It precedes every change that a repeated answer would apply twice. */
  private void readOwnBlock(long height) {
    if (isAlias()) {
      long leafIndex = BlockRuns.toLeafIndex(height);
      BlockRuns own = reads.runSearch(() -> salvage.findNextRuns(leafIndex), "runs", leafIndex);
      ownBlock = own == null || own.leafIndex() != leafIndex ? null : own.toAliasBlock();
    } else {
      ownBlock = reads.runSearch(() -> salvage.findBlock(height), "block", height);
      hasParent = offer.hasAllBatches() && canReadTip(height - 1);
    }
  }

  private boolean canReadTip(long height) {
    try {
      reads.runRead(() -> store.readTip(height), "tip", height);
      return true;
    } catch (HistoryUnavailableException e) {
      e.rethrowIfOutage();
      return false;
    }
  }

  /** Returns the number of leaves up to the offered block, which only an alias height proves. */
  private long getOfferedLeafCount() {
    return isAlias() ? BlockRuns.toLeafIndex(offer.height()) + 1 : offer.leafCount();
  }

  /**
   * Returns whether the store has the first {@code leafCount} leaves, of which there is at least
   * one.
   */
  private boolean hasLeaves(long leafCount) {
    return leafCount > 0
        && (gap == null
            || salvage.findMissingLeaf(readAccumulator(gap.baseHeight()).leafCount()) >= leafCount);
  }

  /** Asks for the gap's leaves up to the offered block, or goes on to its proposal. */
  private void requestLeaves() {
    if (gap != null && offer.height() != gap.baseHeight() + 1) {
      long leafCount = readAccumulator(gap.endHeight()).leafCount();
      long firstIndex = salvage.findMissingLeaf(readAccumulator(gap.baseHeight()).leafCount());
      long endIndex = isOfferInRange() ? Math.min(getOfferedLeafCount(), leafCount) : leafCount;
      if (firstIndex < endIndex) {
        request =
            new LeavesRequest(
                SyncMessage.LeafType.LOG,
                firstIndex,
                Math.min(endIndex, firstIndex + LeavesRequest.MAX_LEAVES),
                leafCount);
        return;
      }
    }
    requestProposal();
  }

  void onLeaves(Leaves answer) {
    if (answer.leaves().isEmpty()) {
      requestPeaks(answer.request().firstIndex() + 1);
    } else if (answer.isProvenBy(readAccumulator(Objects.requireNonNull(gap).endHeight()))) {
      if (!answer.equals(storedLeaves)) {
        storedLeaves = answer;
        reads.discardResults();
        store.appendLeaves(
            new LogLeaves(
                Objects.requireNonNull(answer.proof()).first().getPreviousAccumulator(),
                answer.listHashes()));
      }
      hasProgressed = true;
      if (answer.leaves().size() == LeavesRequest.MAX_LEAVES) {
        requestLeaves();
      } else {
        requestPeaks(answer.request().firstIndex() + answer.leaves().size());
      }
    } else {
      failCopy();
    }
  }

  /**
   * If earlier leaves are lost, asks for the offered block's leaf, or else the next one, from
   * {@code minIndex} on. The path of a leaf has the peaks below it.
   */
  private void requestPeaks(long minIndex) {
    long leafCount = readAccumulator(Objects.requireNonNull(gap).endHeight()).leafCount();
    for (long index = Math.max(minIndex, getOfferedLeafCount() - 1);
        index <= Math.min(getOfferedLeafCount(), leafCount - 1);
        index++) {
      if (findAccumulator(index) == null || findAccumulator(getOfferedLeafCount()) == null) {
        request = new LeavesRequest(SyncMessage.LeafType.LOG, index, index + 1, leafCount);
        return;
      }
    }
    requestProposal();
  }

  private @Nullable MerkleAccumulator findAccumulator(long leafCount) {
    try {
      return reads.runRead(
          () -> salvage.getLogNodes().getAccumulator(leafCount), "peaks", leafCount);
    } catch (HistoryUnavailableException e) {
      e.rethrowIfOutage();
      return null;
    }
  }

  private void requestProposal() {
    request = null;
    if (!isOfferInRange()) {
      return;
    }
    if (isAlias()) {
      verifyAliasRuns();
    } else if (ownBlock == null) {
      request = new BlocksRequest(offer.height() - 1);
    } else {
      verifyRuns(ownBlock);
    }
  }

  /** Without the leaf, the block has been copied or has failed at its real height. */
  private void verifyAliasRuns() {
    long leafIndex = BlockRuns.toLeafIndex(offer.height());
    MerkleAccumulator previous = findAccumulator(leafIndex);
    MerkleAccumulator expected = findAccumulator(leafIndex + 1);
    if (previous == null || expected == null) {
      return;
    }
    List<Run> offered = offeredRuns.stream().map(OfferedRun::run).toList();
    if (previous.appendLeaf(Run.computeBlockRoot(offered)).equals(expected)) {
      CommittedBlock known =
          Objects.requireNonNullElse(
              ownBlock, new BlockRuns(leafIndex, List.of(), List.of()).toAliasBlock());
      acceptRuns(known, createCopy(known));
    } else {
      failCopy();
    }
  }

  void onBlocks(int sender, Blocks answer) {
    Epoch epoch = epochs.getEpochAfter(answer.height());
    List<Proposal> blocks = verifier.verifyBlocks(sender, answer, epoch);
    if (blocks.isEmpty()) {
      request = null;
      // With its leaf, a block that has no certificate is copied at its alias height.
      hasFailed =
          answer.blocks().isEmpty()
              || answer.certificate() != null
              || !(offer.batches().isEmpty() || hasLeaves(offer.leafCount()));
      return;
    }
    Proposal proposal = blocks.getFirst();
    isAppendDue = true;
    if (blocks.size() == 1 || proposal.getBlock().checkpoint().isBoundary()) {
      verifyRuns(
          new CommittedBlock(
              proposal,
              answer.certificate(),
              List.copyOf(blocks.subList(1, blocks.size())),
              List.of(),
              List.of()));
    } else {
      QuorumCertificate embedded =
          CommittedBlock.findEmbeddedCertificates(blocks).get(proposal.getRef());
      boolean isValid = embedded != null && epoch.getValidators().verifyCertificate(embedded);
      verifyRuns(
          new CommittedBlock(proposal, isValid ? embedded : null, List.of(), List.of(), List.of()));
    }
  }

  /**
   * Takes the proposal and the certificate from {@code known}, and any intact batches that it has.
   */
  private void verifyRuns(CommittedBlock known) {
    CommittedBlock copy = createCopy(known);
    MerkleAccumulator previous;
    if (gap == null || copy.getHeight() == gap.baseHeight() + 1) {
      previous = readAccumulator(copy.getHeight() - 1);
      isAppendDue |= gap != null;
    } else {
      long leafCount =
          copy.getHeight() == gap.endHeight()
              ? readAccumulator(copy.getHeight()).leafCount()
              : offer.leafCount();
      MerkleAccumulator accumulator = leafCount == 0 ? null : findAccumulator(leafCount);
      if (accumulator != null && !startSpanAt(copy, accumulator)) {
        failCopy();
        return;
      }
      // A source that lacks earlier leaves may have copied the block without its runs.
      previous =
          accumulator == null || (runs.isEmpty() && !hasLeaves(leafCount))
              ? null
              : findAccumulator(runs.isEmpty() ? leafCount : leafCount - 1);
    }
    if (previous == null) {
      chainCopy = new BatchChainCopy(store, known, offer.batches());
      continueChain(chainCopy);
    } else if (hasLogRoot(copy, copy.extendAccumulator(previous))) {
      acceptRuns(known, copy);
    } else {
      failCopy();
    }
  }

  private void continueChain(BatchChainCopy chain) {
    request = chain.getRequest();
    hasFailed = request == null && !chain.isComplete();
    isAppendDue |= chain.hasAddedBatches();
  }

  private CommittedBlock createCopy(CommittedBlock known) {
    runs.clear();
    offeredRuns.forEach(offered -> runs.add(new StoredRun(offered.run(), 0, 0, 0)));
    return new CommittedBlock(
        known.proposal(), known.certificate(), known.descendants(), batches, runs);
  }

  private void acceptRuns(CommittedBlock known, CommittedBlock copy) {
    block = copy;
    if (listRuns(known).equals(listRuns(copy))) {
      known.batches().stream().filter(salvage::isIntact).forEach(batches::add);
      for (int index = 0; index < runs.size(); index++) {
        StoredRun run = known.runs().get(index);
        int batchIndex = Math.max(0, batches.indexOf(known.batches().get(run.batchIndex())));
        runs.set(index, new StoredRun(run.run(), batchIndex, run.offset(), run.length()));
      }
    } else {
      // Nothing proves that the last block of a gap is empty, so that claim replaces no runs.
      isAppendDue |= !runs.isEmpty();
    }
    requestBatch();
  }

  /** Makes the block the last one of its gap, if {@code accumulator} has its log root. */
  private boolean startSpanAt(CommittedBlock base, MerkleAccumulator accumulator) {
    if (!hasLogRoot(base, accumulator)) {
      return false;
    }
    if (base.getHeight() < missingRange.endHeight()) {
      store.appendSpanStart(SpanStart.create(base.proposal(), accumulator));
      hasProgressed = true;
    }
    return true;
  }

  private static boolean hasLogRoot(CommittedBlock block, MerkleAccumulator accumulator) {
    return accumulator.computeRoot().equals(block.getCheckpoint().logRoot());
  }

  private static List<Run> listRuns(CommittedBlock block) {
    return block.runs().stream().map(StoredRun::run).toList();
  }

  private void requestBatch() {
    request =
        IntStream.range(0, runs.size())
            .filter(index -> runs.get(index).batchIndex() == 0 && offeredRuns.get(index).hasBatch())
            .mapToObj(index -> new RunBatchRequest(offer.height(), index))
            .findFirst()
            .orElse(null);
  }

  /** Stores a batch if it has the requested run, and returns whether it has. */
  boolean addBatch(HashedBatch hashed) {
    if (chainCopy != null) {
      boolean isRequested = chainCopy.addBatch(hashed.batch());
      continueChain(chainCopy);
      return isRequested;
    }
    Proposal proposal = hashed.batch().proposal();
    if (block == null
        || !(request instanceof RunBatchRequest requested)
        || !(isAlias() ? isOrdered(proposal, store, reads) : isWithinCut(proposal, block))) {
      return false;
    }
    Map<BundleHeader, HeldBatch.Slot> slots = new HashMap<>();
    SpanExtender.listSlots(hashed).forEach(slot -> slots.put(slot.header(), slot));
    if (!slots.containsKey(runs.get(requested.runIndex()).run().bundle())) {
      return false;
    }
    // No trusted hash may name this batch, and a run does not cover its bundle's signature.
    if (!hasValidBundles(hashed.batch(), epochs)) {
      return false;
    }
    long position = store.appendBatch(proposal, hashed.batch().body());
    runs.replaceAll(
        run -> {
          HeldBatch.Slot slot = slots.get(run.run().bundle());
          return slot == null || run.batchIndex() > 0
              ? run
              : new StoredRun(run.run(), batches.size(), slot.offset(), slot.length());
        });
    batches.add(new StoredBatch(proposal.getEngine().lane(), proposal.getRef(), position));
    isAppendDue = true;
    requestBatch();
    return true;
  }

  /** Returns whether the committed log has passed the height of {@code batch} in its lane. */
  static boolean isOrdered(Proposal batch, ReplicaStore store, DeferredReads reads) {
    CommittedBlock last =
        Objects.requireNonNull(
            reads.runRead(() -> store.readTip(store.getCommittedHeight()), "last tip").lastBlock());
    return batch.getEngine().epoch() < last.getCheckpoint().epoch() || isWithinCut(batch, last);
  }

  static boolean hasValidBundles(SyncMessage.OrderedBatch batch, EpochChain epochs) {
    try {
      BatchBody.verify(batch.body(), epochs.getEpoch(batch.proposal().getEngine().epoch()));
      return true;
    } catch (InvalidBundleException _) {
      return false;
    }
  }

  /** A batch above the cut would count as an uncommitted one after a restart. */
  private static boolean isWithinCut(Proposal batch, CommittedBlock block) {
    List<LaneTip> cut = block.proposal().getBlock().cut();
    EngineId engine = batch.getEngine();
    return engine.epoch() == block.getCheckpoint().epoch()
        && engine.lane() < cut.size()
        && batch.getHeight() <= cut.get(engine.lane()).batch().height();
  }

  private void failCopy() {
    hasFailed = true;
    request = null;
  }

  /** Appends the block if it adds anything to the store. */
  void storeBlock() {
    CommittedBlock copied = chainCopy == null ? block : chainCopy.getBlock();
    if (copied != null && isAppendDue) {
      CommittedBlock intact = copied.retainBatches(salvage::isIntact);
      if (isAlias()) {
        store.appendRuns(
            new BlockRuns(
                BlockRuns.toLeafIndex(intact.getHeight()), intact.batches(), intact.runs()));
      } else {
        store.appendCommit(intact);
      }
      hasProgressed = true;
    }
  }
}
