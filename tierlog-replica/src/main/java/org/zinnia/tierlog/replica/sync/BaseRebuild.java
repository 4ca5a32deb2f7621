package org.zinnia.tierlog.replica.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesEnd;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.BlocksRequest;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.execution.ApplicationFailedException;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Computes the state at this replica's horizon again when no peer's horizon is that high. It
 * downloads the blocks above a peer's lower base, and has a read thread execute them in a {@link
 * BaseReplay}. None is stored, since a horizon cannot move down.
 */
final class BaseRebuild {
  private static final int COMPLETION_POLL_MS = 2;

  /** Above this, no further block is begun until those that have arrived are executed. */
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  /** It ends after this many requests for each member have brought nothing. */
  private static final int MAX_STALLED_ROUNDS = 2;

  private static final System.Logger LOGGER = System.getLogger(BaseRebuild.class.getName());

  private final StepClock clock;
  private final EpochChain epochs;
  private final ReplicaListener listener;
  private final SourceRotation sources;
  private final BackfillBudget budget;
  private final CommitVerifier verifier;
  private final BaseReplay replay;
  private final ProposalRef target;
  private final Consumer<List<Bytes>> installer;

  /** Verified blocks that follow {@link #end}. */
  private final Deque<Proposal> pendingBlocks = new ArrayDeque<>();

  private final List<BaseReplay.Input> completeBlocks = new ArrayList<>();

  /** The state after the last complete block, without its accumulator. */
  private EpochStart end;

  /** The first pending block, as far as it has arrived. */
  private BaseReplay.@Nullable Input current;

  private long queuedBytes;
  private long answerBytes;
  private int requestsSinceProgress;
  private volatile boolean isExecuting;
  private volatile boolean hasEnded;

  /** {@code installer} verifies and stores the state after {@code target}, on a read thread. */
  BaseRebuild(
      StepClock clock,
      EpochChain epochs,
      ReplicaListener listener,
      SourceRotation sources,
      BackfillBudget budget,
      BaseReplay replay,
      ProposalRef target,
      Consumer<List<Bytes>> installer) {
    this.clock = clock;
    this.epochs = epochs;
    this.listener = listener;
    this.sources = sources;
    this.budget = budget;
    this.verifier = new CommitVerifier(epochs);
    this.replay = replay;
    this.target = target;
    this.installer = installer;
    this.end = createStartAfter(replay.getBaseBlock());
  }

  private EpochStart createStartAfter(@Nullable Proposal block) {
    return EpochStart.createAtTip(
        epochs.getEpochAfter(block == null ? 0 : block.getHeight()),
        new LogTip(
            block == null ? null : CommittedBlock.createFromProposal(block),
            Map.of(),
            MerkleAccumulator.EMPTY),
        List.of());
  }

  /** Returns whether it has installed the state, or has failed. */
  boolean hasEnded() {
    return hasEnded;
  }

  void poll() {
    if (isExecuting) {
      clock.schedulePoll(clock.getNowMs() + COMPLETION_POLL_MS);
      return;
    }
    sources.replaceIfOverdue();
    if (!sources.isReady()) {
      return;
    }
    if (!completeBlocks.isEmpty()) {
      submitBlocks();
    } else if (requestsSinceProgress
        > MAX_STALLED_ROUNDS * epochs.getLatestEpoch().getConfiguration().memberships().size()) {
      hasEnded = true;
    } else if (budget.isAvailable()) {
      requestsSinceProgress++;
      answerBytes = 0;
      sources.sendRequest(
          current == null
              ? new BlocksRequest(getHeight())
              : current
                  .download()
                  .createRequest(
                      getHeight() + Math.min(pendingBlocks.size(), BatchesRequest.MAX_BLOCKS)));
    }
  }

  private long getHeight() {
    return end.getCheckpoint().height();
  }

  private void submitBlocks() {
    List<BaseReplay.Input> blocks = List.copyOf(completeBlocks);
    boolean isLast = getHeight() == target.height();
    isExecuting = true;
    if (listener.submitRead(() -> executeBlocks(blocks, isLast))) {
      completeBlocks.clear();
      queuedBytes = 0;
    } else {
      isExecuting = false;
    }
    clock.schedulePoll(clock.getNowMs() + COMPLETION_POLL_MS);
  }

  private void executeBlocks(List<BaseReplay.Input> blocks, boolean isLast) {
    try {
      blocks.forEach(replay::executeBlock);
      if (isLast) {
        installer.accept(replay.captureChunks(target));
        hasEnded = true;
      }
    } catch (ApplicationFailedException | IllegalArgumentException e) {
      // A jar may have been deleted, or the blocks are of a discarded log.
      LOGGER.log(
          System.Logger.Level.WARNING,
          "cannot compute the state at height " + target.height() + ": " + e.getMessage());
      hasEnded = true;
    } finally {
      isExecuting = false;
    }
  }

  void onAnswer(int sender, SyncMessage answer) {
    SyncMessage.Request request = sources.getRequestTo(sender);
    switch (answer) {
      case Blocks blocks when new BlocksRequest(blocks.height()).equals(request) -> {
        addBlocks(sender, blocks);
        endAnswer();
      }
      case HashedBatch batch -> addBatch(sender, batch);
      case BatchesEnd batchesEnd when batchesEnd.request().equals(request) -> endAnswer();
      default -> {}
    }
  }

  private void endAnswer() {
    if (answerBytes > 0) {
      sources.acceptAndRank(answerBytes);
    } else {
      sources.skipSource();
    }
  }

  private void addBlocks(int sender, Blocks answer) {
    List<Proposal> blocks = verifier.verifyBlocks(sender, answer, end.epoch());
    if (blocks.isEmpty() || !blocks.getFirst().getParent().equals(end.getRoot())) {
      return;
    }
    for (Proposal block : blocks) {
      pendingBlocks.add(block);
      recordProgress(0);
      if (block.getHeight() == target.height() || block.getBlock().checkpoint().isBoundary()) {
        break;
      }
    }
    queueCompleteBlocks();
  }

  /** A batch proves itself, so a late one from an earlier source is taken too. */
  private void addBatch(int sender, HashedBatch hashed) {
    Proposal batch = hashed.batch().proposal();
    if (current == null
        || queuedBytes > MAX_QUEUED_BYTES
        || !current.download().needsBatch(batch)) {
      return;
    }
    StoredBatch stored =
        new StoredBatch(batch.getEngine().lane(), batch.getRef(), StoredBatch.ABSENT.position());
    current
        .download()
        .addBatch(new HeldBatch(batch, stored, SpanExtender.listSlots(hashed), sender, 0));
    current.bodies().put(batch.getRef(), hashed.batch().body());
    recordProgress(hashed.batch().body().getLength());
    queueCompleteBlocks();
  }

  private void recordProgress(int bodyBytes) {
    budget.chargeBytes((long) HistoryReader.RECORD_COST_BYTES + bodyBytes);
    answerBytes += (long) HistoryReader.RECORD_COST_BYTES + bodyBytes;
    requestsSinceProgress = 0;
  }

  private void queueCompleteBlocks() {
    while (!pendingBlocks.isEmpty()) {
      if (current == null) {
        CommittedBlock block = CommittedBlock.createFromProposal(pendingBlocks.getFirst());
        current =
            new BaseReplay.Input(end, new BlockDownload(block, end.getCut()), new HashMap<>());
      }
      if (!current.download().isComplete()) {
        return;
      }
      completeBlocks.add(current);
      queuedBytes += current.bodies().values().stream().mapToLong(Bytes::getLength).sum();
      current = null;
      end = createStartAfter(pendingBlocks.removeFirst());
    }
  }
}
