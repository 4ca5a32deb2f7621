package org.zinnia.tierlog.replica.sync;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.BlocksRequest;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.Leaves;
import org.zinnia.tierlog.core.message.SyncMessage.LeavesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Runs;
import org.zinnia.tierlog.core.message.SyncMessage.RunsRequest;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Asks each peer in turn for everything that this replica still lacks: blocks, the intact parts of
 * blocks, certificates, and outcomes. It runs once no {@link SpanExtender} makes progress, which
 * needs whole blocks in order. One peer's copy is enough, since all that is stored has been
 * verified.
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
    long aliasHeight = BlockRuns.toAliasHeight(0);

    /** The real height up to which {@link #aliasHeight} is known to have passed. */
    long aliasedHeight;

    /** The end of the last range for which the certificates below it have been asked. */
    long certifiedRangeEnd;

    /** The highest block below the next range whose certificate has not been asked for. */
    long certificateHeight = Long.MAX_VALUE;

    long leafIndex;
    boolean hasOfferedData;

    /** The end of the last outcomes received. */
    long receivedIndex = -1;

    int outcomeRangeCount;
    int timeoutCount;
  }

  private record Answer(int sender, SyncMessage message) {}

  private final StepClock clock;
  private final Outbox outbox;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final ReplicaListener listener;
  private final DeferredReads reads;
  private final CommitVerifier verifier;
  private final CertificateCopy certificates;
  private final BackfillBudget budget;
  private final SourceRotation sources;
  private final Deadline idlePause;
  private final Map<Integer, Cursor> cursorsByPeer = new HashMap<>();
  private final Set<Integer> exhaustedPeers = new HashSet<>();
  private final Map<Integer, OrphanCopy> orphanCopiesByPeer = new HashMap<>();
  private Cursor cursor = new Cursor();
  private long damageCount;
  private int remainingTurns;
  private long turnEndMs;
  private @Nullable BlockCopy copy;
  private @Nullable CodesDownload download;

  /** The one whose request is outstanding. */
  private @Nullable OrphanCopy orphanCopy;

  /** The block whose certificate the outstanding request is for. */
  private @Nullable CommittedBlock unprovenBlock;

  /** An answer that waits for one of {@link #reads}. */
  private @Nullable Answer deferredAnswer;

  private MerkleAccumulator outcomeAccumulator = MerkleAccumulator.EMPTY;
  private volatile boolean isWriting;
  private boolean hasStoredBlocks;
  private long completableHeight;

  PeerSweep(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      EpochChain epochs,
      ReplicaStore store,
      ReplicaListener listener,
      MisbehaviorRecord misbehavior,
      CommitVerifier verifier,
      BackfillBudget budget,
      DeferredReads reads) {
    this.reads = reads;
    this.clock = clock;
    this.outbox = outbox;
    this.epochs = epochs;
    this.store = store;
    this.listener = listener;
    this.verifier = verifier;
    this.certificates = new CertificateCopy(store, epochs, reads);
    this.budget = budget;
    this.idlePause = new Deadline(clock);
    this.sources =
        new SourceRotation(clock, outbox, random, epochs, misbehavior).includeOwnStandby();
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
    damageCount = store.getSalvage().getDamageCount();
  }

  /** Returns the other voters, and the own standby, that are not exhausted. */
  List<Integer> listPossibleSources() {
    boolean isCurrent = damageCount == store.getSalvage().getDamageCount();
    return listPeers().stream()
        .filter(peer -> !isCurrent || !exhaustedPeers.contains(peer))
        .toList();
  }

  List<Integer> listPeers() {
    Configuration configuration = epochs.getLatestEpoch().getConfiguration();
    int self = outbox.getLatestSelf();
    return Stream.concat(
            configuration.listVoters().stream().filter(member -> member != self),
            SourceRotation.listOwnStandby(configuration, self).stream())
        .toList();
  }

  void poll() {
    if (damageCount != store.getSalvage().getDamageCount()) {
      resetAnswers();
    }
    Answer answer = deferredAnswer;
    if (answer != null) {
      deferredAnswer = null;
      onAnswer(answer.sender(), answer.message());
    }
    if (sources.replaceIfOverdue()) {
      cursor.timeoutCount++;
      failTurn();
    }
    if (isWriting) {
      clock.schedulePoll(clock.getNowMs() + WRITE_POLL_MS);
    } else if (isRunning() && idlePause.hasExpired() && sources.isReady() && budget.isAvailable()) {
      if (copy != null) {
        sendRequest(Objects.requireNonNull(copy.getRequest()));
      } else if (download != null) {
        sendRequest(download.createRequest());
      } else if (clock.getNowMs() >= turnEndMs || !requestNextItem()) {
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
    List<Span> ranges = Backfill.listMissingRanges(store);
    for (Span range : ranges) {
      if (range.endHeight() >= cursor.height) {
        startCopy(range, Math.max(cursor.height, range.baseHeight() + 1));
        return true;
      }
    }
    for (Span range : ranges) {
      if (range.endHeight() > cursor.aliasedHeight) {
        Span aliases = BlockCopy.readAliasRange(store, reads, range);
        long height = Math.max(cursor.aliasHeight, aliases.baseHeight() + 1);
        if (aliases.containsHeight(height)) {
          startCopy(range, height);
          return true;
        }
        cursor.aliasedHeight = range.endHeight();
      }
    }
    if (requestCertificate(ranges)) {
      return true;
    }
    for (OutcomeTransfer.MissingOutcomes range : store.getOutcomeTransfer().listMissingOutcomes()) {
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
    OrphanCopy orphans =
        orphanCopiesByPeer.computeIfAbsent(peer, _ -> new OrphanCopy(store, epochs, reads));
    SyncMessage.Request request = orphans.getRequest();
    if (request != null && !ranges.isEmpty()) {
      orphanCopy = orphans;
      sendRequest(request);
      return true;
    }
    orphans.resetPass();
    cursorsByPeer.remove(peer);
    if (!cursor.hasOfferedData && !exhaustedPeers.add(peer)) {
      // It is asked again only because it may restore a backup.
      idlePause.restart(epochs.getLatestEpoch().getParameters().blockTimeoutMs());
    }
    return false;
  }

  /** Returns false if the source has been asked for every certificate below {@code ranges}. */
  private boolean requestCertificate(List<Span> ranges) {
    for (Span range : ranges) {
      if (range.endHeight() > cursor.certifiedRangeEnd) {
        unprovenBlock = certificates.findUnprovenBlock(range, cursor.certificateHeight);
        if (unprovenBlock != null) {
          sendRequest(new BlocksRequest(unprovenBlock.getHeight() - 1));
          return true;
        }
        cursor.certifiedRangeEnd = range.endHeight();
        cursor.certificateHeight = Long.MAX_VALUE;
      }
    }
    return false;
  }

  private void startCopy(Span range, long height) {
    copy = new BlockCopy(store, epochs, verifier, reads, range, height);
    sendRequest(Objects.requireNonNull(copy.getRequest()));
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
    try {
      applyAnswer(sender, answer);
    } catch (FastReads.SlowReadException e) {
      deferredAnswer = new Answer(sender, answer);
      throw e;
    }
  }

  private void applyAnswer(int sender, SyncMessage answer) {
    SyncMessage.Request request = sources.getRequestTo(sender);
    OrphanCopy orphans = orphanCopy;
    if (orphans != null) {
      if (request != null && orphans.addAnswer(answer)) {
        cursor.hasOfferedData |= orphans.hasOfferedData();
        orphanCopy = null;
        acceptAnswer(answer);
      }
      return;
    }
    BlockCopy current = copy;
    if (current == null) {
      if (answer instanceof Leaves leaves && leaves.request().equals(request)) {
        addOutcomes(leaves);
      } else if (download != null
          && answer instanceof SyncMessage.Codes part
          && part.request().equals(request)) {
        addCodes(download, part);
      } else if (unprovenBlock != null
          && answer instanceof Blocks blocks
          && new BlocksRequest(blocks.height()).equals(request)) {
        certificates.storeCertificate(unprovenBlock, blocks);
        cursor.certificateHeight = blocks.height();
        unprovenBlock = null;
        acceptAnswer(answer);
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
      if (current.isAlias()) {
        cursor.aliasHeight = current.getNextHeight();
      } else {
        cursor.height = current.getNextHeight();
      }
      if (current.isCompletable()) {
        cursor.hasOfferedData = true;
        completableHeight = cursor.height - 1;
        remainingTurns = 0;
        sources.endTurn();
      }
    }
  }

  private void addOutcomes(Leaves answer) {
    long firstIndex = answer.request().firstIndex();
    List<OutcomeLeaf> leaves = answer.leaves();
    if (!leaves.isEmpty() && !answer.isProvenBy(outcomeAccumulator)) {
      rejectOutcomes(firstIndex);
      return;
    }
    if (leaves.size() == 1 && answer.nextOutcomesIndex() == firstIndex) {
      startDownload(answer);
    }
    acceptAnswer(answer);
    cursor.hasOfferedData |=
        answer.nextOutcomesIndex() <= firstIndex
            || leaves.stream().anyMatch(leaf -> leaf.outcomes() != null);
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
    if (!leaves.isEmpty()) {
      cursor.receivedIndex = cursor.leafIndex;
      writeLeaves(Objects.requireNonNull(answer.proof()).first().getPreviousAccumulator(), leaves);
    }
  }

  /** Starts on the outcomes of the only leaf of {@code answer}, if the store has its runs. */
  private void startDownload(Leaves answer) {
    long leafIndex = answer.request().firstIndex();
    BlockRuns own =
        reads.runSearch(() -> store.getSalvage().findNextRuns(leafIndex), "runs", leafIndex);
    if (own != null && own.leafIndex() == leafIndex) {
      download =
          new CodesDownload(
              Objects.requireNonNull(answer.proof()).first().getPreviousAccumulator(),
              answer.leaves().getFirst().hash(),
              own.runs(),
              new Encoder());
    }
  }

  private void addCodes(CodesDownload current, SyncMessage.Codes part) {
    acceptAnswer(part);
    if (current.appendPart(part.codes())) {
      return;
    }
    download = null;
    OutcomeLeaf leaf = current.verifyCodes();
    if (leaf == null) {
      rejectOutcomes(part.request().leafIndex());
    } else {
      writeLeaves(current.previous(), List.of(leaf));
    }
  }

  private void rejectOutcomes(long leafIndex) {
    sources.rejectSource("the outcomes from leaf " + leafIndex + " are not the certified ones");
    endTurn();
  }

  private void writeLeaves(MerkleAccumulator previous, List<OutcomeLeaf> leaves) {
    isWriting = true;
    Runnable write =
        () -> {
          try {
            store.getOutcomeTransfer().writeLeaves(previous, leaves);
          } catch (HistoryUnavailableException _) {
            // The leaves have been pruned, or the archive is down and a later pass copies them.
          }
          isWriting = false;
        };
    if (!listener.submitRead(write)) {
      isWriting = false;
      cursor.leafIndex = previous.leafCount();
    }
  }

  private void acceptAnswer(SyncMessage answer) {
    sources.acceptAnswer();
    budget.chargeBytes((long) HistoryReader.RECORD_COST_BYTES + answer.toBytes().getLength());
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
    if (orphanCopy != null) {
      orphanCopy.resetPass();
      orphanCopy = null;
    }
    if (download != null) {
      cursor.leafIndex = download.previous().leafCount();
      download = null;
    }
    deferredAnswer = null;
    unprovenBlock = null;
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
        clock.getNowMs()
            + (long) TIMEOUTS_PER_TURN * epochs.getLatestEpoch().getParameters().blockTimeoutMs();
    clock.requestPoll();
  }
}
