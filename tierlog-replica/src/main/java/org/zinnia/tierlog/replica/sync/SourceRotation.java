package org.zinnia.tierlog.replica.sync;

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
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * The one peer that a transfer is asking, and its one outstanding request. Sources take turns in a
 * random order. The timeout grows only after several sources in a row have missed it, which points
 * to this replica's own link.
 */
final class SourceRotation {
  private static final int TIMEOUTS_PER_DOUBLING = 4;
  private static final int MAX_DOUBLINGS = 3;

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
  private int sourceIndex;
  private int timeoutCount;
  private long turnStartMs;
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
        configuration -> options.listPreferredSources(configuration, outbox.getSelf());
    return this;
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
      peers.remove(Integer.valueOf(outbox.getSelf()));
      sourceIndex = 0;
      Collections.shuffle(peers, random);
      preferredPeers = preferenceFinder.apply(configuration);
      peers.removeAll(preferredPeers);
      peers.addAll(0, preferredPeers);
      turnStartMs = clock.getNowMs();
    }
    return getSource();
  }

  void sendRequest(SyncMessage.Request next) {
    sendRequest(next, timeoutCount / TIMEOUTS_PER_DOUBLING);
  }

  /** Sends a request whose timeout is doubled {@code doublingCount} times, up to a limit. */
  void sendRequest(SyncMessage.Request next, int doublingCount) {
    int source = selectSource();
    request = next;
    deadline.restart(
        (2L * epochs.getLatestEpoch().getParameters().blockTimeoutMs())
            << Math.min(MAX_DOUBLINGS, doublingCount));
    outbox.send(source, new PeerMessage.Sync(next));
  }

  /** Returns the request that {@code sender} has yet to answer, if any. */
  SyncMessage.@Nullable Request getRequestTo(int sender) {
    return request != null && sender == getSource() ? request : null;
  }

  void onPeerAlive(int peer) {
    lastAlivePeer = peer;
  }

  /** Replaces a source whose answer is overdue, and returns whether it did. */
  boolean replaceIfOverdue() {
    boolean isOverdue = request != null && deadline.hasExpired();
    if (isOverdue) {
      int aliveIndex = lastAlivePeer == getSource() ? -1 : peers.indexOf(lastAlivePeer);
      timeoutCount++;
      startNextTurn(0);
      // Several dead sources can follow each other. Only once, since a liar is alive too.
      if (timeoutCount == 1 && aliveIndex >= 0) {
        Collections.swap(peers, aliveIndex, Math.floorMod(sourceIndex, peers.size()));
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
    misbehavior.reportMisbehavior(getSource(), cause);
    startNextTurn(0);
  }

  /** Replaces the source, between two requests, once it has had its turn for {@code turnMs}. */
  void limitTurn(long turnMs) {
    if (clock.getNowMs() - turnStartMs >= turnMs) {
      startNextTurn(0);
    }
  }

  /** Returns whether the source is one that feeds this observer. */
  boolean isSourcePreferred() {
    return !peers.isEmpty() && preferredPeers.contains(getSource());
  }

  private int getSource() {
    return peers.get(Math.floorMod(sourceIndex, peers.size()));
  }

  private void startNextTurn(int delayMs) {
    request = null;
    sourceIndex++;
    turnStartMs = clock.getNowMs();
    deadline.restart(delayMs);
  }
}
