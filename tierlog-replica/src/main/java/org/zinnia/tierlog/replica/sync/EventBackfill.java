package org.zinnia.tierlog.replica.sync;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

/**
 * Copies the event batches that this replica lacks from each peer in turn, and verifies them
 * against its own certified state. It waits while execution of old blocks progresses, which
 * computes them anyway. What a whole round has not supplied, execution is asked to compute again.
 *
 * <p>As in a {@link PeerSweep}, a peer is <em>exhausted</em> once it has answered that it has none.
 */
final class EventBackfill {
  private static final int TIMEOUTS_PER_TURN = 4;
  private static final int TASK_POLL_MS = 5;

  /** How far one peer has been asked. A pass over all missing batches may take several turns. */
  private static final class Cursor {
    int member;
    long batch;
    boolean hasUnsentBatches;
    int timeoutCount;
  }

  private final StepClock clock;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final ReplicaListener listener;
  private final StateTransfer states;
  private final BackfillBudget budget;
  private final SourceRotation sources;
  private final Supplier<List<Integer>> peerLister;
  private final Deadline pause;
  private final Map<Integer, Cursor> cursorsByPeer = new HashMap<>();
  private final Set<Integer> exhaustedPeers = new HashSet<>();

  /** By member: its feed up to the end of a gap, so that a peer that lags can prove the gaps. */
  private final Map<Integer, MerkleAccumulator> feeds = new HashMap<>();

  private Cursor cursor = new Cursor();
  private List<Long> answeredVersion = List.of();
  private long oldBlockCount = -1;
  private long turnEndMs = Long.MAX_VALUE;
  private int fruitlessTurnCount;
  private volatile boolean isTaskRunning;
  private volatile boolean hasTaskFailed;

  /** The result of {@link #shortenFeed}, with its member. */
  private volatile Map.@Nullable Entry<Integer, MerkleAccumulator> shortenedFeed;

  EventBackfill(
      StepClock clock,
      EpochChain epochs,
      ReplicaStore store,
      ReplicaListener listener,
      StateTransfer states,
      BackfillBudget budget,
      SourceRotation sources,
      Supplier<List<Integer>> peerLister) {
    this.clock = clock;
    this.epochs = epochs;
    this.store = store;
    this.listener = listener;
    this.states = states;
    this.budget = budget;
    this.sources = sources;
    this.peerLister = peerLister;
    this.pause = new Deadline(clock);
  }

  /**
   * Returns how many batches the least complete feed lacks, and at least 1 while that is unknown.
   */
  long countMissingBatches() {
    EventStore.Gaps gaps = store.getEventStore().getGaps();
    Map<Integer, Long> countsByMember = new HashMap<>();
    gaps.ranges()
        .forEach(
            range ->
                countsByMember.merge(
                    range.member(), range.endBatch() - range.firstBatch(), Long::sum));
    return countsByMember.values().stream().reduce(isKnown(gaps) ? 0L : 1L, Math::max);
  }

  /** Execution reports the sizes of the feeds only once it has loaded the last span's state. */
  private boolean isKnown(EventStore.Gaps gaps) {
    return !gaps.isScanDue() && gaps.height() >= store.getSpans().getLast().baseHeight();
  }

  boolean mayHaveMissingBatches(int peer) {
    EventStore.Gaps gaps = store.getEventStore().getGaps();
    return !isKnown(gaps)
        || (!gaps.ranges().isEmpty()
            && !(exhaustedPeers.contains(peer) && answeredVersion.equals(getVersion(gaps))));
  }

  /** Changes whenever more may be missing than peers have been asked for. */
  private List<Long> getVersion(EventStore.Gaps gaps) {
    return List.of(gaps.lossCount(), store.getSpans().getLast().baseHeight());
  }

  void poll() {
    if (sources.replaceIfOverdue()) {
      cursor.timeoutCount++;
      endTurn();
    }
    EventStore.Gaps gaps = store.getEventStore().getGaps();
    if (isTaskRunning) {
      clock.schedulePoll(clock.getNowMs() + TASK_POLL_MS);
    } else if (hasTaskFailed) {
      hasTaskFailed = false;
      cursorsByPeer.clear();
      pause.restart(getTimeoutMs());
    } else if (gaps.isScanDue()) {
      if (pause.hasExpired()) {
        submitTask(store.getEventStore()::scanNextFile);
      }
    } else if (gaps.ranges().isEmpty() || !isKnown(gaps)) {
      oldBlockCount = -1;
    } else if (pause.hasExpired() && sources.isReady() && budget.isAvailable()) {
      states.readCertifiedState(state -> continueTurn(gaps, state));
    }
  }

  private void continueTurn(EventStore.Gaps gaps, @Nullable CertifiedState state) {
    long executedCount = states.getExecutedOldBlockCount();
    if (state == null || oldBlockCount != executedCount) {
      oldBlockCount = executedCount;
      pause.restart(getTimeoutMs());
      return;
    }
    if (!answeredVersion.equals(getVersion(gaps))) {
      answeredVersion = getVersion(gaps);
      exhaustedPeers.clear();
      cursorsByPeer.clear();
      fruitlessTurnCount = 0;
    }
    turnEndMs = Math.min(turnEndMs, clock.getNowMs() + TIMEOUTS_PER_TURN * getTimeoutMs());
    if (clock.getNowMs() >= turnEndMs || !requestNextRange(gaps, state)) {
      sources.skipSource();
      endTurn();
    }
  }

  /** Returns false if the source has been asked for everything. */
  private boolean requestNextRange(EventStore.Gaps gaps, CertifiedState state) {
    Map.Entry<Integer, MerkleAccumulator> shortened = shortenedFeed;
    if (shortened != null) {
      shortenedFeed = null;
      feeds.put(shortened.getKey(), shortened.getValue());
    }
    int peer = sources.selectSource();
    cursor = cursorsByPeer.computeIfAbsent(peer, _ -> new Cursor());
    for (EventStore.BatchRange range : gaps.ranges()) {
      long firstBatch =
          range.member() == cursor.member
              ? Math.max(range.firstBatch(), cursor.batch)
              : range.firstBatch();
      if (range.member() < cursor.member || firstBatch >= range.endBatch()) {
        continue;
      }
      MerkleAccumulator feed = feeds.get(range.member());
      if (feed == null || feed.leafCount() < range.endBatch()) {
        feed = state.application().getFeed(range.member());
        feeds.put(range.member(), feed);
        if (feed.leafCount() > range.endBatch()) {
          shortenFeed(range, feed);
          return true;
        }
      }
      if (feed.leafCount() >= range.endBatch()) {
        sources.sendRequest(
            new SyncMessage.EventsRequest(
                range.member(), firstBatch, range.endBatch(), feed.leafCount()),
            cursor.timeoutCount);
        return true;
      }
      // Execution has yet to reach the state that it had before a restart.
      cursor.hasUnsentBatches = true;
    }
    cursorsByPeer.remove(peer);
    if (cursor.hasUnsentBatches) {
      exhaustedPeers.remove(peer);
    } else if (!exhaustedPeers.add(peer)) {
      // It is asked again only because it may restore a backup.
      pause.restart(getTimeoutMs());
    }
    return false;
  }

  /** Replaces the certified {@code feed} by its prefix, if the batch after the gap proves that. */
  private void shortenFeed(EventStore.BatchRange gap, MerkleAccumulator feed) {
    submitTask(
        () -> {
          EventStore.Reader reader = store.getEventStore().openReader(gap.member(), feed);
          MerkleProof proof = reader.proveLeaf(gap.endBatch(), feed.leafCount());
          if (proof.computeRoot(reader.getNode(0, gap.endBatch())).equals(feed.computeRoot())) {
            shortenedFeed = Map.entry(gap.member(), proof.getPreviousAccumulator());
          }
        });
  }

  /** Ignores a message that does not answer the outstanding request. */
  void onAnswer(int sender, SyncMessage.Events answer) {
    SyncMessage.EventsRequest request = answer.request();
    if (!request.equals(sources.getRequestTo(sender))) {
      return;
    }
    List<FeedLeaf> leaves =
        answer.verifyLeaves(Objects.requireNonNull(feeds.get(request.member())));
    if (leaves.size() < answer.batches().size()) {
      sources.rejectSource(
          "the events of member %d from batch %d are not the certified ones"
              .formatted(request.member(), request.firstBatch()));
      endTurn();
      return;
    }
    sources.acceptAnswer();
    budget.chargeBytes((long) HistoryReader.RECORD_COST_BYTES + answer.toBytes().getLength());
    cursor.member = request.member();
    if (!leaves.isEmpty()) {
      cursor.batch = request.firstBatch() + leaves.size();
      fruitlessTurnCount = 0;
      submitTask(() -> store.getEventStore().restoreBatches(leaves));
    } else if (answer.nextBatch() > request.firstBatch()) {
      cursor.batch = answer.nextBatch();
    } else {
      // The paths of later batches may need other hashes.
      cursor.batch = Math.ceilDiv(request.firstBatch() + request.endBatch(), 2);
      cursor.hasUnsentBatches = true;
    }
    clock.requestPoll();
  }

  private void endTurn() {
    turnEndMs = Long.MAX_VALUE;
    if (++fruitlessTurnCount >= peerLister.get().size()) {
      fruitlessTurnCount = 0;
      states.requestEventRepair();
      listener.requestExecution();
    }
    clock.requestPoll();
  }

  private void submitTask(Runnable task) {
    isTaskRunning = true;
    boolean isSubmitted =
        listener.submitRead(
            () -> {
              try {
                task.run();
              } catch (HistoryUnavailableException _) {
                hasTaskFailed = true;
              }
              isTaskRunning = false;
            });
    if (!isSubmitted) {
      hasTaskFailed = true;
      isTaskRunning = false;
    }
    clock.schedulePoll(clock.getNowMs() + TASK_POLL_MS);
  }

  private long getTimeoutMs() {
    return epochs.getLatestEpoch().getParameters().blockTimeoutMs();
  }
}
