package org.zinnia.tierlog.core.sync;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Chooses whom to ask for a missing chain, and when to ask again. It asks one peer while that
 * helps, and several after a failure: the preferred group in rotation, the leader, and members
 * drawn at random.
 */
public final class Puller {
  private static final int MAX_WIDTH = 4;
  private static final int MAX_QUICK_RETRIES = 4;

  /** An answer that is slower than this does not postpone the next request. */
  private static final int MIN_ANSWER_BYTES_PER_MS = 200;

  /** A peer that answers but trickles can hold up the transfer for this many requests. */
  private static final int MAX_REQUESTS_PER_PEER = 8;

  /** Answers from this many of the peers asked last are accepted, however late. */
  private static final int RECENT_PEER_COUNT = 4 * MAX_WIDTH;

  /** Answers that keep arriving postpone the next request by this many base timeouts at most. */
  private static final int MAX_ANSWER_TIMEOUTS = 3;

  private final ReplicaContext context;
  private final Parameters parameters;
  private final List<Integer> members;
  private final Deadline retry;

  /**
   * A corrupted group can answer for ever with new batches that lead nowhere. While a need lasts,
   * one random member is therefore asked too in each timeout.
   */
  private final Deadline nextRandomPeer;

  /** Pending while answers are arriving. Asking more peers then would only slow them down. */
  private final Deadline answerSilence;

  private final Deadline answerLimit;

  private final Set<Integer> awaitedPeers = new HashSet<>();
  private final SequencedSet<Integer> recentPeers = new LinkedHashSet<>();
  private final Set<Integer> helpfulPeers = new HashSet<>();
  private List<Integer> group;
  private int groupIndex;
  private int attemptCount;
  private int preferredPeer = -1;
  private int preferredRequestCount;

  /** Creates a puller that tries {@code group} first, starting at {@code firstIndex}. */
  public Puller(ReplicaContext context, Epoch epoch, List<Integer> group, int firstIndex) {
    this.context = context;
    this.parameters = epoch.getParameters();
    this.group = group;
    this.members = epoch.getValidators().getMembers();
    this.retry = context.createDeadline();
    this.nextRandomPeer = context.createDeadline();
    this.answerSilence = context.createDeadline();
    this.answerLimit = context.createDeadline();
    this.groupIndex = firstIndex;
  }

  /** Replaces the preferred group, and continues with a random member of it. */
  public void setGroup(List<Integer> peers) {
    if (!peers.equals(group)) {
      group = peers;
      groupIndex = context.random().nextInt(peers.size());
    }
  }

  /** Has a new need start with {@code peer}, which is known to hold what is missing. */
  public void preferPeer(int peer) {
    if (attemptCount == 0 && preferredPeer < 0 && peer != context.getSelf()) {
      preferredPeer = peer;
      preferredRequestCount = 0;
    }
  }

  /** Has the next request go to another peer than the one that helped last. */
  public void forgetPreferredPeer() {
    helpfulPeers.clear();
    preferredPeer = -1;
  }

  /** Sends a request unless one is outstanding. Called in each poll while something is missing. */
  public void pull(int leader, Supplier<PeerMessage> request) {
    if (!retry.hasExpired() || (!answerSilence.hasExpired() && !answerLimit.hasExpired())) {
      return;
    }
    answerLimit.restart((long) MAX_ANSWER_TIMEOUTS * parameters.blockTimeoutMs());
    awaitedPeers.clear();
    helpfulPeers.clear();
    boolean keepsPeer =
        attemptCount == 0 && preferredPeer >= 0 && preferredRequestCount++ < MAX_REQUESTS_PER_PEER;
    awaitedPeers.add(keepsPeer ? preferredPeer : takeGroupMember());
    if (attemptCount > 0 && leader >= 0) {
      awaitedPeers.add(leader);
    }
    int minRandomCount = nextRandomPeer.restartIfExpired(parameters.blockTimeoutMs()) ? 1 : 0;
    for (int i = 0; i < Math.clamp(attemptCount, minRandomCount, MAX_WIDTH - 2); i++) {
      awaitedPeers.add(members.get(context.random().nextInt(members.size())));
    }
    awaitedPeers.remove(context.getSelf());
    awaitedPeers.forEach(recentPeers::addLast);
    while (recentPeers.size() > RECENT_PEER_COUNT) {
      recentPeers.removeFirst();
    }
    context.outbox().multicast(awaitedPeers, request.get());
    attemptCount++;
    retry.restart(
        attemptCount <= MAX_QUICK_RETRIES
            ? 2L * parameters.roundTripMs()
            : parameters.blockTimeoutMs());
  }

  /** Reports that nothing is missing, so that the next need starts afresh. */
  public void reset() {
    nextRandomPeer.restart(parameters.blockTimeoutMs());
    if (awaitedPeers.isEmpty() || retry.hasExpired()) {
      preferredPeer = attemptCount > 0 && helpfulPeers.isEmpty() ? -1 : preferredPeer;
      attemptCount = 0;
      retry.expire();
    }
  }

  /** Reports that what was pulled leads somewhere, so that no second source is needed yet. */
  public void onOrdered() {
    nextRandomPeer.restart(parameters.blockTimeoutMs());
  }

  /** Returns whether {@code peer} has yet to finish its answer to the latest request. */
  public boolean isAwaited(int peer) {
    return awaitedPeers.contains(peer);
  }

  public boolean wasAsked(int peer) {
    return recentPeers.contains(peer);
  }

  /**
   * Reports a part of an answer, new or not. More may be on its way, and the larger, the longer.
   */
  public void onAnswerPart(int byteCount) {
    answerSilence.extend(byteCount / MIN_ANSWER_BYTES_PER_MS, parameters.blockTimeoutMs());
  }

  /**
   * Reports that a peer has delivered something new. The rest of its answer gets a full timeout.
   */
  public void onProgress(int peer) {
    if (helpfulPeers.add(peer) && awaitedPeers.contains(peer)) {
      retry.restart(parameters.blockTimeoutMs());
    }
  }

  public void onAnswerEnd(int peer) {
    boolean wasAwaited = awaitedPeers.remove(peer);
    if (helpfulPeers.remove(peer)) {
      if (peer != preferredPeer || preferredRequestCount > MAX_REQUESTS_PER_PEER) {
        preferredRequestCount = 0;
      }
      preferredPeer = peer;
      attemptCount = 0;
      // The end of an earlier request's answer would start a second transfer of the same batches.
      if (wasAwaited || awaitedPeers.isEmpty()) {
        retry.expire();
        answerSilence.expire();
      }
    } else if (wasAwaited && awaitedPeers.isEmpty() && attemptCount < MAX_QUICK_RETRIES) {
      retry.expire();
    }
  }

  private int takeGroupMember() {
    int member = group.get(Math.floorMod(groupIndex++, group.size()));
    return member == context.getSelf() ? takeGroupMember() : member;
  }
}
