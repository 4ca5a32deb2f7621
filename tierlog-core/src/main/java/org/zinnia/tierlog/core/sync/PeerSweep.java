package org.zinnia.tierlog.core.sync;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.BlocksRequest;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.Leaves;
import org.zinnia.tierlog.core.message.SyncMessage.LeavesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Runs;
import org.zinnia.tierlog.core.message.SyncMessage.RunsRequest;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * Asks each peer in turn for everything that this replica still lacks: blocks, the intact parts of
 * blocks, and outcomes. It runs once no {@link SpanExtender} makes progress, which needs whole
 * blocks in order. One peer's copy is enough, since all that is stored has been verified.
 *
 * <p>A peer is <em>exhausted</em> once it has answered that it has none of what is missing. Its
 * disk can then be replaced without losing anything.
 */
final class PeerSweep {
  private static final int TIMEOUTS_PER_TURN = 4;
  private static final int WRITE_POLL_MS = 5;

  /** Each separate range of outcomes may cost files, so a liar must not choose their number. */
  private static final int MAX_OUTCOME_RANGES_PER_PASS = 8;

  /** How far one peer has been asked. A pass over all missing data may take several turns. */
  private static final class Cursor {
    long height = 1;
    long leafIndex;
    boolean hasOfferedData;

    /** The end of the last outcomes received. */
    long receivedIndex = -1;

    int outcomeRangeCount;
    int timeoutCount;
  }

  private final ReplicaContext context;
  private final CommitVerifier verifier;
  private final BackfillPacer pacer;
  private final SourceRotation sources;
  private final Deadline idlePause;
  private final Map<Integer, Cursor> cursorsByPeer = new HashMap<>();
  private final Set<Integer> exhaustedPeers = new HashSet<>();
  private Cursor cursor = new Cursor();
  private long damageCount;
  private int remainingTurns;
  private long turnEndMs;
  private @Nullable BlockCopy copy;
  private MerkleAccumulator outcomeAccumulator = MerkleAccumulator.EMPTY;
  private volatile boolean isWriting;
  private boolean hasStoredBlocks;
  private long completableHeight;

  PeerSweep(ReplicaContext context, CommitVerifier verifier, BackfillPacer pacer) {
    this.context = context;
    this.verifier = verifier;
    this.pacer = pacer;
    this.idlePause = context.createDeadline();
    this.sources = new SourceRotation(context);
  }

  /** Gives each peer one turn, unless a block becomes completable first. */
  void startRound() {
    remainingTurns = listPeers().size();
    hasStoredBlocks = false;
    completableHeight = 0;
    startTurn();
  }

  boolean isRunning() {
    return remainingTurns > 0;
  }

  /** Returns whether the last round has changed the store's blocks or spans. */
  boolean hasStoredBlocks() {
    return hasStoredBlocks;
  }

  /** Returns the block that ended the last round because a peer has all of it, or 0. */
  long getCompletableHeight() {
    return completableHeight;
  }

  /** Discards what peers have answered, since more is missing now. */
  void resetAnswers() {
    exhaustedPeers.clear();
    cursorsByPeer.clear();
    damageCount = context.store().getSalvage().getDamageCount();
  }

  /** Returns the other active members that are not exhausted. */
  List<Integer> listPossibleSources() {
    boolean isCurrent = damageCount == context.store().getSalvage().getDamageCount();
    return listPeers().stream()
        .filter(peer -> !isCurrent || !exhaustedPeers.contains(peer))
        .toList();
  }

  private List<Integer> listPeers() {
    return context.getLatestEpoch().getConfiguration().listActiveMembers().stream()
        .filter(member -> member != context.getSelf())
        .toList();
  }

  void poll() {
    if (damageCount != context.store().getSalvage().getDamageCount()) {
      resetAnswers();
    }
    if (sources.replaceIfOverdue()) {
      cursor.timeoutCount++;
      failTurn();
    }
    if (isWriting) {
      context.clock().schedulePoll(context.getNowMs() + WRITE_POLL_MS);
    } else if (isRunning()
        && idlePause.hasExpired()
        && sources.isReady()
        && context.clock().isDue(pacer.getAvailableAtMs())) {
      if (copy != null) {
        sendRequest(Objects.requireNonNull(copy.getRequest()));
      } else if (context.getNowMs() >= turnEndMs || !requestNextItem()) {
        sources.skipSource();
        endTurn();
      }
    }
  }

  /** Returns false if the source has been asked for everything. */
  private boolean requestNextItem() {
    int peer = sources.selectSource();
    cursor = cursorsByPeer.computeIfAbsent(peer, _ -> new Cursor());
    if (cursor.hasOfferedData) {
      exhaustedPeers.remove(peer);
    }
    for (Span range : Backfill.listMissingRanges(context.store())) {
      if (range.endHeight() >= cursor.height) {
        copy = new BlockCopy(context, verifier, Math.max(cursor.height, range.baseHeight() + 1));
        sendRequest(Objects.requireNonNull(copy.getRequest()));
        return true;
      }
    }
    for (OutcomeTransfer.MissingOutcomes range :
        context.store().getOutcomeTransfer().listMissingOutcomes()) {
      long firstIndex = Math.max(cursor.leafIndex, range.firstIndex());
      if (firstIndex < range.endIndex()) {
        outcomeAccumulator = range.accumulator();
        sendRequest(
            new LeavesRequest(
                SyncMessage.LeafType.OUTCOMES,
                firstIndex,
                Math.min(range.endIndex(), firstIndex + LeavesRequest.MAX_LEAVES),
                outcomeAccumulator.leafCount()));
        return true;
      }
    }
    cursorsByPeer.remove(peer);
    if (!cursor.hasOfferedData && !exhaustedPeers.add(peer)) {
      // It is asked again only because it may restore a backup.
      idlePause.restart(context.getLatestEpoch().getParameters().blockTimeoutMs());
    }
    return false;
  }

  /**
   * Each peer has its own back-off: the only one with data may be behind a slow link. The first
   * request for a block has none, so that a peer that is down costs little.
   */
  private void sendRequest(SyncMessage.Request request) {
    sources.sendRequest(
        request,
        request instanceof RunsRequest runs && runs.firstRun() == 0 ? 0 : cursor.timeoutCount);
  }

  /** Ignores a message that does not answer the outstanding request. */
  void onAnswer(int sender, SyncMessage answer) {
    SyncMessage.Request request = sources.getRequestTo(sender);
    BlockCopy current = copy;
    if (current == null) {
      if (answer instanceof Leaves leaves && leaves.request().equals(request)) {
        addOutcomes(leaves);
      }
      return;
    }
    switch (answer) {
      case Runs runs when runs.request().equals(request) -> current.onRuns(runs);
      case Leaves leaves when leaves.request().equals(request) -> current.onLeaves(leaves);
      case Blocks blocks when new BlocksRequest(blocks.height()).equals(request) ->
          current.onBlocks(sender, blocks);
      case HashedBatch batch when request != null -> {
        if (!current.addBatch(batch)) {
          return;
        }
      }
      default -> {
        return;
      }
    }
    acceptAnswer(answer);
    if (current.getRequest() == null) {
      endCopy(current);
      cursor.height = current.getNextHeight();
      if (current.isCompletable() && canExtendTo(cursor.height - 1)) {
        cursor.hasOfferedData = true;
        completableHeight = cursor.height - 1;
        remainingTurns = 0;
        sources.limitTurn(0);
      }
    }
  }

  /** A {@link SpanExtender} needs the proposal of the block before {@code height}. */
  private boolean canExtendTo(long height) {
    try {
      context.store().readTip(height - 1);
      return true;
    } catch (HistoryUnavailableException _) {
      return false;
    }
  }

  private void addOutcomes(Leaves answer) {
    long firstIndex = answer.request().firstIndex();
    List<OutcomeLeaf> leaves = answer.leaves();
    if (!leaves.isEmpty() && !answer.isProvenBy(outcomeAccumulator)) {
      sources.rejectSource("the outcomes from leaf " + firstIndex + " are not the certified ones");
      endTurn();
      return;
    }
    acceptAnswer(answer);
    cursor.hasOfferedData |=
        leaves.isEmpty()
            ? answer.nextOutcomesIndex() <= firstIndex
            : leaves.stream().anyMatch(leaf -> leaf.outcomes() != null);
    cursor.leafIndex =
        leaves.isEmpty()
            ? Math.max(firstIndex + 1, answer.nextOutcomesIndex())
            : firstIndex + leaves.size();
    if (leaves.isEmpty()
        && firstIndex == cursor.receivedIndex
        && ++cursor.outcomeRangeCount == MAX_OUTCOME_RANGES_PER_PASS) {
      cursor.leafIndex = Long.MAX_VALUE;
      cursor.hasOfferedData = true;
    }
    OutcomeTransfer outcomes = context.store().getOutcomeTransfer();
    if (!leaves.isEmpty()) {
      cursor.receivedIndex = cursor.leafIndex;
      isWriting = true;
      Runnable write =
          () -> {
            outcomes.writeLeaves(
                Objects.requireNonNull(answer.proof()).first().getPreviousAccumulator(), leaves);
            isWriting = false;
          };
      if (!context.listener().submitRead(write)) {
        isWriting = false;
        cursor.leafIndex = firstIndex;
      }
    }
  }

  private void acceptAnswer(SyncMessage answer) {
    sources.acceptAnswer();
    pacer.chargeBytes(
        (long) HistoryReader.RECORD_COST_BYTES + answer.toBytes().getLength(), context.getNowMs());
  }

  private void endCopy(BlockCopy ended) {
    copy = null;
    ended.storeBlock();
    hasStoredBlocks |= ended.hasProgressed();
    cursor.hasOfferedData |= ended.hasProgressed() || ended.hasFailed();
  }

  /** Ends the turn after a failed read of this replica's store. */
  void abandonTurn() {
    sources.skipSource();
    failTurn();
  }

  /** Keeps what has arrived. The peer's next turn starts at the same item. */
  private void failTurn() {
    if (copy != null) {
      endCopy(copy);
    }
    endTurn();
  }

  private void endTurn() {
    remainingTurns--;
    startTurn();
  }

  private void startTurn() {
    turnEndMs =
        context.getNowMs()
            + (long) TIMEOUTS_PER_TURN * context.getLatestEpoch().getParameters().blockTimeoutMs();
    context.clock().requestPoll();
  }
}
