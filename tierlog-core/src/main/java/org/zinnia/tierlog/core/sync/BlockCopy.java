package org.zinnia.tierlog.core.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.lane.HeldBatch;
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
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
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
 */
final class BlockCopy {
  private final ReplicaContext context;
  private final ReplicaStore store;
  private final Salvage salvage;
  private final CommitVerifier verifier;
  private final long missingHeight;

  /** The gap that contains {@link #missingHeight}; null for a lost block. */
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

  BlockCopy(ReplicaContext context, CommitVerifier verifier, long missingHeight) {
    this.context = context;
    this.store = context.store();
    this.salvage = store.getSalvage();
    this.verifier = verifier;
    this.missingHeight = missingHeight;
    this.gap =
        store.listGaps().stream()
            .filter(range -> range.containsHeight(missingHeight))
            .findAny()
            .orElse(null);
    this.offer = new Runs(new RunsRequest(missingHeight, 0), 0, 0, false, 0, List.of());
    this.request = offer.request();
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

  /** Returns whether the block is stored, and the peer claims all its batches. */
  boolean isCompletable() {
    return block != null && offer.hasAllBatches();
  }

  /** Returns the lowest height that the peer has yet to be asked for. */
  long getNextHeight() {
    if (isOfferInRange()) {
      return offer.height() + 1;
    }
    return gap != null
        ? gap.endHeight() + 1
        : offer.height() == 0 ? Long.MAX_VALUE : offer.height();
  }

  private boolean isOfferInRange() {
    return gap == null ? offer.height() == missingHeight : gap.containsHeight(offer.height());
  }

  void onRuns(Runs answer) {
    if (!offeredRuns.isEmpty()
        && (answer.height() != offer.height() || answer.runCount() != offer.runCount())) {
      failCopy();
      return;
    }
    offer = answer;
    offeredRuns.addAll(answer.runs());
    if (!isOfferInRange() || offeredRuns.size() >= answer.runCount()) {
      requestLeaves();
    } else if (answer.runs().size() < Runs.MAX_RUNS) {
      failCopy();
    } else {
      request = new RunsRequest(answer.height(), offeredRuns.size());
    }
  }

  /** Asks for the gap's leaves up to the offered block, or goes on to its proposal. */
  private void requestLeaves() {
    if (gap != null && offer.height() != gap.baseHeight() + 1) {
      long leafCount = store.readAccumulator(gap.endHeight()).leafCount();
      long firstIndex =
          salvage.findMissingLeaf(store.readAccumulator(gap.baseHeight()).leafCount());
      long endIndex = isOfferInRange() ? Math.min(offer.leafCount(), leafCount) : leafCount;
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
      requestProposal();
    } else if (answer.isProvenBy(store.readAccumulator(Objects.requireNonNull(gap).endHeight()))) {
      store.appendLeaves(
          new LogLeaves(
              Objects.requireNonNull(answer.proof()).first().getPreviousAccumulator(),
              answer.listHashes()));
      hasProgressed = true;
      if (answer.leaves().size() == LeavesRequest.MAX_LEAVES) {
        requestLeaves();
      } else {
        requestProposal();
      }
    } else {
      failCopy();
    }
  }

  private void requestProposal() {
    request = null;
    if (!isOfferInRange()) {
      return;
    }
    CommittedBlock own = salvage.findBlock(offer.height());
    if (own == null) {
      request = new BlocksRequest(offer.height() - 1);
    } else {
      verifyRuns(own);
    }
  }

  void onBlocks(int sender, Blocks answer) {
    Epoch epoch = context.epochs().getEpochAfter(answer.height());
    List<Proposal> blocks = verifier.verifyBlocks(sender, answer, epoch);
    if (blocks.isEmpty()) {
      failCopy();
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
    offeredRuns.forEach(offered -> runs.add(new StoredRun(offered.run(), 0, 0, 0)));
    CommittedBlock copy =
        new CommittedBlock(
            known.proposal(), known.certificate(), known.descendants(), batches, runs);
    boolean followsIndexedBlock = gap == null || copy.getHeight() == gap.baseHeight() + 1;
    boolean isValid =
        followsIndexedBlock
            ? hasLogRoot(copy, copy.extendAccumulator(store.readAccumulator(copy.getHeight() - 1)))
            : startSpanAt(copy, Objects.requireNonNull(gap));
    if (!isValid) {
      failCopy();
      return;
    }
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
      isAppendDue |= followsIndexedBlock || !runs.isEmpty();
    }
    isAppendDue |= gap != null && followsIndexedBlock;
    requestBatch();
  }

  /**
   * Makes the block the last one of its gap, and returns whether its runs give that gap's last
   * leaf.
   */
  private boolean startSpanAt(CommittedBlock base, Span range) {
    boolean isStarted = base.getHeight() == range.endHeight();
    long leafCount =
        isStarted ? store.readAccumulator(base.getHeight()).leafCount() : offer.leafCount();
    long firstIndex = store.readAccumulator(range.baseHeight()).leafCount();
    if (leafCount == 0 || salvage.findMissingLeaf(firstIndex) < leafCount) {
      return false;
    }
    MerkleAccumulator accumulator = salvage.getLogNodes().getAccumulator(leafCount);
    if (!hasLogRoot(base, accumulator)) {
      return false;
    }
    if (!isStarted) {
      store.appendSpanStart(SpanStart.create(base.proposal(), accumulator));
      hasProgressed = true;
    }
    return runs.isEmpty()
        || (leafCount > firstIndex
            && hasLogRoot(
                base, base.extendAccumulator(salvage.getLogNodes().getAccumulator(leafCount - 1))));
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
    Proposal proposal = hashed.batch().proposal();
    if (block == null
        || !(request instanceof RunBatchRequest requested)
        || !isWithinCut(proposal, block)) {
      return false;
    }
    Map<BundleHeader, HeldBatch.Slot> slots = new HashMap<>();
    SpanExtender.listSlots(hashed).forEach(slot -> slots.put(slot.header(), slot));
    if (!slots.containsKey(runs.get(requested.runIndex()).run().bundle())) {
      return false;
    }
    try {
      // No trusted hash may name this batch, and a run does not cover its bundle's signature.
      BatchBody.verify(
          hashed.batch().body(), context.epochs().getEpoch(proposal.getEngine().epoch()));
    } catch (InvalidBundleException _) {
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
    if (block != null && isAppendDue) {
      store.appendCommit(block.retainBatches(salvage::isIntact));
      hasProgressed = true;
    }
  }
}
