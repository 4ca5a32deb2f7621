package org.zinnia.tierlog.replica.sync;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesEnd;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.BlocksRequest;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Restores missing blocks: first those that damage has cut off the end of the log, then the store's
 * gaps and lost blocks, lowest first. It downloads what the store lacks from one peer at a time:
 * the one that has been fastest.
 *
 * <p>If the lowest range stalls, a {@link HorizonFetcher} finds out whether peers have pruned it.
 * If every range stalls, or only outcomes are missing, a {@link PeerSweep} copies what peers have
 * of the rest. A damaged base snapshot comes last, from a peer or a {@link BaseRebuild}. An {@link
 * EventBackfill} runs beside all that.
 */
public final class Backfill {
  /** Bounds the time for which a restore from the own disk holds the protocol thread. */
  private static final int SALVAGED_BLOCKS_PER_POLL = 16;

  /** Each attempt downloads a whole state, so one that fails is not repeated at once. */
  private static final int REBUILD_RETRY_TIMEOUTS = 64;

  private static final System.Logger LOGGER = System.getLogger(Backfill.class.getName());

  private final StepClock clock;
  private final Outbox outbox;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final ReplicaListener listener;

  private final SourceRotation sources;
  private final SourceRotation rebuildSources;
  private final BackfillBudget budget;

  private final Deadline retryDeadline;
  private @Nullable SpanExtender extender;
  private boolean isExtendingTip;

  /** By the height that they have reached. They keep the batches of their incomplete block. */
  private final Map<Long, SpanExtender> stalledExtenders = new HashMap<>();

  private final CommitVerifier verifier;
  private final DeferredReads reads;
  private final PeerSweep sweep;
  private final HorizonFetcher horizonFetcher;
  private final EventBackfill events;
  private @Nullable BaseRebuild baseRebuild;

  /** Whether the result of the sweep's last round has yet to be used. */
  private boolean isSweeping;

  /** The height that {@link #extender} had at the last poll. */
  private long lastHeight;

  private int requestsSinceProgress;

  /** The last block that has been reported to keep the replica from voting. */
  private long reportedHeight;

  /**
   * The end of the last range that stalled since the sweep, or 0. The search for a range continues
   * above it.
   */
  private long stalledHeight;

  /** What has been stored since the last request. */
  private long answerBytes;

  private long nextSearchMs = Long.MIN_VALUE;
  private long nextRebuildMs = Long.MIN_VALUE;

  public Backfill(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      EpochChain epochs,
      ReplicaStore store,
      ReplicaListener listener,
      MisbehaviorRecord misbehavior,
      StateTransfer states,
      SyncOptions options) {
    this.clock = clock;
    this.outbox = outbox;
    this.epochs = epochs;
    this.store = store;
    this.listener = listener;
    this.sources =
        new SourceRotation(clock, outbox, random, epochs, misbehavior)
            .preferFeedSources(options)
            .includeOwnStandby();
    this.rebuildSources = new SourceRotation(clock, outbox, random, epochs, misbehavior);
    this.budget = new BackfillBudget(clock, options.backfillBytesPerSecond());

    this.verifier = new CommitVerifier(epochs);
    this.reads = new DeferredReads(listener, clock);
    this.sweep =
        new PeerSweep(
            clock, outbox, random, epochs, store, listener, misbehavior, verifier, budget, reads);
    this.events =
        new EventBackfill(
            clock,
            epochs,
            store,
            listener,
            states,
            budget,
            new SourceRotation(clock, outbox, random, epochs, misbehavior).includeOwnStandby(),
            sweep::listPeers);
    this.retryDeadline = new Deadline(clock);
    this.horizonFetcher =
        new HorizonFetcher(outbox::getLatestSelf, clock, epochs, store, listener, states, sources);
  }

  /** The snapshot may end the last span below the height that it was being extended to. */
  public void onSnapshotInstalled() {
    if (isExtendingTip) {
      extender = null;
    }
    nextSearchMs = Long.MIN_VALUE;
    sweep.resetAnswers();
  }

  /** Returns how many blocks lack their commit record, a batch, their outcomes or events. */
  public long countMissingBlocks() {
    return Math.max(countBlocksToSweep(), events.countMissingBatches());
  }

  private long countBlocksToSweep() {
    return store.getMissingBlockCount()
        + store.getSalvage().getTipLag()
        + (store.getRetention().isBaseDamaged() ? 1 : 0)
        + store.getOutcomeTransfer().countBlocksWithoutOutcomes();
  }

  /** Returns the members that have not answered that they lack all that is missing here. */
  public List<Integer> listPossibleSources() {
    if (countMissingBlocks() == 0) {
      return List.of();
    }
    List<Integer> blockSources =
        countBlocksToSweep() == 0 ? List.of() : sweep.listPossibleSources();
    return sweep.listPeers().stream()
        .filter(peer -> blockSources.contains(peer) || events.mayHaveMissingBatches(peer))
        .toList();
  }

  /**
   * Sends the next request when it is due. The caller skips this while newer blocks are missing.
   */
  public void poll() {
    events.poll();
    try {
      if (clock.getNowMs() >= nextSearchMs && retryDeadline.hasExpired()) {
        if (baseRebuild != null
            && (baseRebuild.hasEnded() || !store.getRetention().isBaseDamaged())) {
          baseRebuild = null;
          nextRebuildMs = clock.getNowMs() + REBUILD_RETRY_TIMEOUTS * getTimeoutMs();
        }
        if (!sweep.isRunning() && !horizonFetcher.isRunning()) {
          selectRange();
        }
        if (horizonFetcher.isRunning()) {
          pollHorizonFetcher();
        } else if (sweep.isRunning()) {
          sweep.poll();
        } else if (extender != null) {
          extendRange(extender);
        } else if (baseRebuild != null) {
          baseRebuild.poll();
        }
        reads.discardResults();
      }
    } catch (FastReads.SlowReadException _) {
      // A later poll repeats the step.
    } catch (HistoryUnavailableException _) {
      abandonRange();
    }
  }

  private void pollHorizonFetcher() {
    if (horizonFetcher.poll()) {
      stalledHeight = 0;
      listener.requestExecution();
    }
    BaseReplay replay = horizonFetcher.takeLowerBase();
    Horizon horizon = store.getRetention().findHorizon();
    if (replay != null && horizon != null) {
      baseRebuild =
          new BaseRebuild(
              clock,
              epochs,
              listener,
              rebuildSources,
              budget,
              replay,
              horizon.base().summary().block(),
              chunks -> horizonFetcher.tryInstallHorizon(horizon, chunks));
    }
  }

  /** The store has found further damage, or cannot read its archive. */
  private void abandonRange() {
    if (sweep.isRunning()) {
      sweep.abandonTurn();
    }
    extender = null;
    reads.discardResults();
    retryDeadline.restart(getTimeoutMs());
  }

  private void extendRange(SpanExtender current) {

    for (int count = 0; current.isSalvageDue() && budget.isAvailable(); count++) {
      if (count == SALVAGED_BLOCKS_PER_POLL) {
        clock.schedulePoll(clock.getNowMs() + 1);
        return;
      }
      budget.chargeBytes(current.salvageNextBlock());
    }
    if (current.getHeight() != lastHeight) {
      lastHeight = current.getHeight();
      requestsSinceProgress = 0;
    }
    if (isExtendingTip && isStalled() && reportedHeight <= lastHeight) {
      reportedHeight = lastHeight + 1;
      LOGGER.log(
          System.Logger.Level.WARNING,
          "no member has supplied the damaged block "
              + reportedHeight
              + ", and the replica cannot vote without it or a later state; if every replica has lost it, restore its segment from a backup");
    }
    sources.replaceIfOverdue();
    if (current.isComplete() || current.needsRuns()) {
      clock.requestPoll();
    } else if (sources.isReady() && budget.isAvailable()) {

      sources.sendRequest(current.createRequest());

      requestsSinceProgress++;

      answerBytes = 0;
    }
  }

  /** Delivers an answer to a request of backfill or of its sweep. */
  public void onAnswer(int sender, SyncMessage answer) {
    try {
      if (answer instanceof SyncMessage.BaseAnswer base) {
        horizonFetcher.onAnswer(sender, base);
      } else if (answer instanceof SyncMessage.Events batches) {
        events.onAnswer(sender, batches);
      } else if (sweep.isRunning()) {
        sweep.onAnswer(sender, answer);
      } else if (extender == null && baseRebuild != null) {
        baseRebuild.onAnswer(sender, answer);
      } else if (answer instanceof Blocks blocks) {
        addBlocks(sender, blocks);
      } else if (answer instanceof HashedBatch batch) {
        onBatch(sender, batch);
      } else if (answer instanceof BatchesEnd end) {
        onBatchesEnd(sender, end);
      }
    } catch (FastReads.SlowReadException _) {
      // The sweep applies the answer at a later poll.
    } catch (HistoryUnavailableException _) {
      abandonRange();
    }
  }

  private void addBlocks(int sender, Blocks answer) {
    if (extender == null
        || !new BlocksRequest(answer.height()).equals(sources.getRequestTo(sender))) {
      return;
    }
    if (!extender.createRequest().equals(sources.getRequestTo(sender))) {
      // The request was that of an earlier extender.
      sources.acceptAnswer();
    } else if (extender.addBlocks(sender, answer)) {
      budget.chargeBytes((long) answer.blocks().size() * HistoryReader.RECORD_COST_BYTES);
      sources.acceptAndRank((long) answer.blocks().size() * HistoryReader.RECORD_COST_BYTES);
    } else if (answer.certificate() == null) {
      sources.skipSource();
    } else {
      sources.rejectSource(
          "the blocks above height " + answer.height() + " are not the committed ones");
    }
  }

  /** A batch proves itself, so a late one from an earlier source is taken too. */
  private void onBatch(int sender, HashedBatch batch) {

    if (extender != null && extender.addBatch(sender, batch)) {
      budget.chargeBytes(batch.batch().body().getLength());
      answerBytes += (long) HistoryReader.RECORD_COST_BYTES + batch.batch().body().getLength();
      requestsSinceProgress = 0;
    }
  }

  private void onBatchesEnd(int sender, BatchesEnd end) {

    if (!end.request().equals(sources.getRequestTo(sender))) {
      return;
    }
    if (answerBytes > 0) {
      sources.acceptAndRank(answerBytes);
    } else {
      sources.skipSource();
    }
  }

  private void selectRange() {
    long horizonHeight = store.getHorizonHeight();
    stalledExtenders.keySet().removeIf(height -> height < horizonHeight);
    if (extender != null && !extender.isComplete() && extender.getHeight() >= horizonHeight) {
      if (isExtendingTip || !(extender.needsRuns() || isStalled())) {
        return;
      }
      onStall(extender);
    }
    extender = null;
    requestsSinceProgress = 0;
    if (horizonFetcher.isRunning()) {
      return;
    }
    long tipLag = store.getSalvage().getTipLag();
    isExtendingTip = tipLag > 0;
    if (isExtendingTip) {
      long height = store.getCommittedHeight();
      extender = createExtender(new Span(height, height + tipLag));
      return;
    }
    List<Span> ranges = listMissingRanges(store);
    if (isSweeping) {
      isSweeping = false;
      stalledHeight = Math.max(0, sweep.getCompletableHeight() - 1);
      if (sweep.hasStoredBlocks()) {
        stalledExtenders.clear();
      }
    }
    if (ranges.isEmpty() && store.getOutcomeTransfer().listMissingOutcomes().isEmpty()) {
      stalledHeight = 0;
      if (baseRebuild != null) {
        return;
      }
      if (store.getRetention().isBaseDamaged()) {
        sources.acceptAnswer();
        horizonFetcher.startRepairRound(clock.getNowMs() >= nextRebuildMs);
      }
      // An idle search sets no timer: the next block causes a poll.
      nextSearchMs = clock.getNowMs() + getTimeoutMs();
      return;
    }
    try {
      appendLostLeaves();
    } catch (HistoryUnavailableException _) {
      // Their index is in an archive that is down, which must not hold up other ranges.
    }
    for (Span range : ranges) {
      if (range.endHeight() > stalledHeight
          && tryExtend(new Span(Math.max(stalledHeight, range.baseHeight()), range.endHeight()))) {
        return;
      }
    }
    if (store.listGaps().stream().anyMatch(this::trySalvageSpan)) {
      stalledHeight = 0;
      clock.requestPoll();
    } else {
      isSweeping = true;
      sweep.startRound();
    }
  }

  /**
   * Appends the roots of lost blocks to the log, a bounded number for each call. Other blocks'
   * proofs need them, and an index file may have the last copy.
   */
  private void appendLostLeaves() {
    Salvage salvage = store.getSalvage();
    MerkleNodes nodes = salvage.getLogNodes();
    long remainingCount = SyncMessage.LeavesRequest.MAX_LEAVES;
    for (Span range : salvage.listLostRanges()) {
      // After a rebuild, a span starts at the block above the range.
      long lastHeight =
          Math.min(range.endHeight() + 1, store.getContiguousHeight(range.baseHeight()));
      long firstIndex = salvage.findMissingLeaf(readLeafCount(range.baseHeight()));
      long endIndex = Math.min(firstIndex + remainingCount, readLeafCount(lastHeight));
      if (firstIndex < endIndex) {
        store.appendLeaves(
            reads.runRead(
                () ->
                    new LogLeaves(
                        nodes.getAccumulator(firstIndex),
                        LongStream.range(firstIndex, endIndex)
                            .mapToObj(index -> nodes.getNode(0, index))
                            .toList()),
                "lost leaves",
                firstIndex,
                endIndex));
        remainingCount -= endIndex - firstIndex;
      }
    }
  }

  private long readLeafCount(long height) {
    return reads.runRead(() -> store.readAccumulator(height), "accumulator", height).leafCount();
  }

  /** Returns false if the block before {@code range} cannot be read. */
  private boolean tryExtend(Span range) {
    SpanExtender stalled = stalledExtenders.remove(range.baseHeight());
    try {
      extender =
          stalled != null && stalled.getTargetHeight() == range.endHeight()
              ? stalled
              : createExtender(range);
      return true;
    } catch (HistoryUnavailableException _) {
      return false;
    }
  }

  private SpanExtender createExtender(Span range) {
    return new SpanExtender(
        outbox.getSelf(), store, epochs, verifier, reads, listener::requestExecution, range);
  }

  private void onStall(SpanExtender stalled) {
    if (stalledHeight <= store.getHorizonHeight()) {
      horizonFetcher.startStallRound(stalled.getHeight() + 1);
    }
    stalledHeight = stalled.getTargetHeight();
    sources.acceptAnswer();
    if (!stalled.needsRuns()) {
      stalledExtenders.put(stalled.getHeight(), stalled);
    }
  }

  /**
   * Starts a span at the gap's first detached block from this replica's own files, if they suffice.
   */
  private boolean trySalvageSpan(Span gap) {
    Salvage salvage = store.getSalvage();
    LogLeaves leaves = reads.runSearch(() -> salvage.findLeaves(gap), "leaves", gap);
    if (leaves == null) {
      return false;
    }
    long firstIndex = leaves.previousAccumulator().leafCount();
    long leafCount = firstIndex + leaves.leaves().size();
    if (salvage.findMissingLeaf(firstIndex) < leafCount) {
      store.appendLeaves(leaves);
    }
    CommittedBlock base =
        reads.runSearch(() -> salvage.findNextBlock(gap.baseHeight() + 1), "next block", gap);
    if (base == null || base.getHeight() >= gap.endHeight() || leafCount == 0) {
      return false;
    }
    store.appendSpanStart(
        SpanStart.create(
            base.proposal(),
            reads.runRead(
                () -> salvage.getLogNodes().getAccumulator(leafCount), "peaks", leafCount)));
    return true;
  }

  /** Returns the gaps and the lost blocks in ascending order. */
  static List<Span> listMissingRanges(ReplicaStore store) {
    return Stream.concat(store.getSalvage().listLostRanges().stream(), store.listGaps().stream())
        .sorted(Comparator.comparingLong(Span::baseHeight))
        .toList();
  }

  /** Returns whether every peer has been asked in vain. A later sweep asks each again. */
  private boolean isStalled() {
    return requestsSinceProgress > epochs.getLatestEpoch().getConfiguration().memberships().size();
  }

  private long getTimeoutMs() {
    return epochs.getLatestEpoch().getParameters().blockTimeoutMs();
  }
}
