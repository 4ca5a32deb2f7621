package org.zinnia.tierlog.replica.sync;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.PeerSelector;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * The one peer that a transfer is asking, and its one outstanding request. A {@link PeerSelector}
 * chooses each source: first the untried ones in a random order, then the fastest, and among those
 * whose turn has failed or ended, the one that has waited longest. The timeout grows only after
 * several sources in a row have missed it, which points to this replica's own link.
 */
final class SourceRotation {
  private static final int TIMEOUTS_PER_DOUBLING = 4;
  private static final int MAX_DOUBLINGS = 3;
  private static final int NONE = -1;

  /** Without probes, a slow source would stay the only choice after all others have failed once. */
  private static final int BLOCK_TIMEOUTS_PER_PROBE = 16;

  /** An observer's own source spares the voters, but must not delay the history for ever. */
  private static final long MAX_PREFERRED_LATENCY_MS = 60_000;

  /**
   * A failure only puts a peer behind the others, so that a round of failures reaches each peer
   * once.
   */
  private static final PeerSelector.Settings SETTINGS =
      new PeerSelector.Settings(
          /* initialLatencyMs= */ 0,
          /* minBackoffMs= */ 1,
          /* maxBackoffMs= */ 1,
          /* failureHistoryMs= */ Duration.ofHours(1).toMillis(),
          /* retryRatio= */ 0,
          /* maxRetryBudget= */ 0);

  private final PeerSelector selector = new PeerSelector(SETTINGS);
  private final StepClock clock;
  private final Outbox outbox;
  private final RandomGenerator random;
  private final EpochChain epochs;
  private final MisbehaviorRecord misbehavior;

  private final List<Integer> peers = new ArrayList<>();

  private final Deadline deadline;
  private SyncMessage.@Nullable Request request;
  private Function<Configuration, List<Integer>> preferenceFinder = _ -> List.of();
  private List<Integer> preferredPeers = List.of();
  private int source = NONE;
  private int timeoutCount;
  private boolean includesOwnStandby;
  private boolean isRepeated;
  private long requestedMs;
  private long nextProbeMs;
  private int probeIndex;
  private int lastAlivePeer = -1;

  /** The configuration whose voters are {@link #peers}; null before the first request. */
  private @Nullable Configuration peerConfiguration;

  SourceRotation(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      EpochChain epochs,
      MisbehaviorRecord misbehavior) {
    this.clock = clock;
    this.outbox = outbox;
    this.random = random;
    this.epochs = epochs;
    this.misbehavior = misbehavior;

    this.deadline = new Deadline(clock);
  }

  /** Gives the first turns to the nodes that feed this replica while it is an observer. */
  SourceRotation preferFeedSources(SyncOptions options) {
    preferenceFinder =
        configuration -> options.listPreferredSources(configuration, outbox.getLatestSelf());
    return this;
  }

  /** Lets a voter ask its own standby too, which may have been the last voter with some history. */
  SourceRotation includeOwnStandby() {
    includesOwnStandby = true;
    return this;
  }

  /** Returns the standby of the voter {@code self}, if it has one. */
  static List<Integer> listOwnStandby(Configuration configuration, int self) {
    return configuration.isVoter(self) && configuration.hasNode(NodeIds.getStandbyId(self))
        ? List.of(NodeIds.getStandbyId(self))
        : List.of();
  }

  /** Returns whether the next request may be sent. */
  boolean isReady() {
    return request == null && deadline.hasExpired();
  }

  /** Returns the source of the next request. */
  int selectSource() {
    Configuration configuration = epochs.getLatestEpoch().getConfiguration();
    if (!configuration.equals(peerConfiguration)) {
      peerConfiguration = configuration;
      peers.clear();
      peers.addAll(configuration.listVoters());
      peers.remove(Integer.valueOf(outbox.getLatestSelf()));

      Collections.shuffle(peers, random);
      if (includesOwnStandby) {
        peers.addAll(listOwnStandby(configuration, outbox.getLatestSelf()));
      }
      preferredPeers = preferenceFinder.apply(configuration);
      peers.removeAll(preferredPeers);
      peers.addAll(0, preferredPeers);
      source = NONE;
    }
    if (source == NONE) {
      long nowMs = clock.getNowMs();
      List<Integer> usable =
          preferredPeers.stream()
              .filter(
                  peer ->
                      !selector.hasFailed(peer, nowMs)
                          && selector.getLatencyMs(peer) < MAX_PREFERRED_LATENCY_MS)
              .toList();
      source = selector.selectPeer(usable.isEmpty() ? peers : usable, nowMs);
    }
    return source;
  }

  /** Returns up to {@code maxCount} random peers other than the source. */
  List<Integer> drawOtherPeers(int maxCount) {
    List<Integer> others = new ArrayList<>(peers);
    others.remove(Integer.valueOf(source));
    Collections.shuffle(others, random);
    return others.stream().limit(maxCount).toList();
  }

  /** Gives the turn that has just begun to {@code peer}. */
  void setSource(int peer) {
    source = peer;
  }

  void sendRequest(SyncMessage.Request next) {
    sendRequest(next, timeoutCount / TIMEOUTS_PER_DOUBLING);
  }

  /** Sends a request whose timeout is doubled {@code doublingCount} times, up to a limit. */
  void sendRequest(SyncMessage.Request next, int doublingCount) {
    selectSource();
    requestedMs = clock.getNowMs();
    request = next;
    isRepeated = false;
    deadline.restart(
        (2L * epochs.getLatestEpoch().getParameters().blockTimeoutMs())
            << Math.min(MAX_DOUBLINGS, doublingCount));
    outbox.send(source, new PeerMessage.Sync(next));
  }

  /** Returns the request that {@code sender} has yet to answer, if any. */
  SyncMessage.@Nullable Request getRequestTo(int sender) {
    return request != null && sender == source ? request : null;
  }

  void onPeerAlive(int peer) {
    lastAlivePeer = peer;
  }

  /** Sends an overdue request to its source once more, and returns whether it did. */
  boolean repeatIfOverdue() {
    SyncMessage.Request overdue = request;
    if (overdue == null || isRepeated || !deadline.hasExpired()) {
      return false;
    }
    timeoutCount++;
    sendRequest(overdue);
    isRepeated = true;
    return true;
  }

  /** Replaces a source whose answer is overdue, and returns whether it did. */
  boolean replaceIfOverdue() {
    boolean isOverdue = request != null && deadline.hasExpired();
    if (isOverdue) {
      int aliveIndex = lastAlivePeer == source ? -1 : peers.indexOf(lastAlivePeer);
      timeoutCount++;
      startNextTurn(0);
      // Several dead sources can follow each other. Only once, since a liar is alive too.
      if (timeoutCount == 1 && aliveIndex >= 0) {
        source = peers.get(aliveIndex);
      }
    }
    return isOverdue;
  }

  /** Ends the request, and keeps the source. */
  void acceptAnswer() {
    timeoutCount = 0;
    acceptPart();
  }

  /**
   * Like {@link #acceptAnswer}, but keeps the timeout, which the transfer's later parts may need.
   */
  void acceptPart() {
    request = null;
    deadline.expire();
  }

  /** Replaces a source that lacks the data. The pause limits the rate while all sources do. */
  void skipSource() {
    startNextTurn(epochs.getLatestEpoch().getParameters().roundTripMs());
  }

  /** Reports and replaces a source whose answer no correct replica sends. */
  void rejectSource(String cause) {
    misbehavior.reportMisbehavior(source, cause);
    startNextTurn(0);
  }

  /** Replaces the source at once. */
  void endTurn() {
    startNextTurn(0);
  }

  /**
   * Like {@link #acceptAnswer} for a transfer that any peer can continue. The sample is the time
   * for a full answer at this one's rate, so a source gains nothing by short answers.
   */
  void acceptAndRank(long byteCount) {
    selector.recordSuccess(
        source, Math.max(1, clock.getNowMs() - requestedMs) * Limits.MAX_BATCH_BYTES / byteCount);
    if (clock.getNowMs() >= nextProbeMs) {
      nextProbeMs =
          clock.getNowMs()
              + (long) BLOCK_TIMEOUTS_PER_PROBE
                  * epochs.getLatestEpoch().getParameters().blockTimeoutMs();
      probeIndex = (probeIndex + 1) % peers.size();
      selector.resetPeer(peers.get(probeIndex));
    }
    source = NONE;
    acceptAnswer();
  }

  private void startNextTurn(int delayMs) {
    request = null;
    if (source != NONE) {
      selector.recordFailure(source, clock.getNowMs());
    }
    source = NONE;
    deadline.restart(delayMs);
  }
}
