package org.zinnia.tierlog.dissemination.fetch;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Fetches one missing chain from one peer at a time. A peer whose answer is useless or slow is
 * avoided for a multiple of the time that it took, so dead and lying peers waste a small, fixed
 * share of the time.
 */
public final class Fetcher {
  /**
   * The size of an answer to a replay from another region. With one more batch, it fits in a send
   * queue.
   */
  public static final int LONG_ANSWER_BYTES = 2 * Limits.MAX_BATCH_BYTES - (256 << 10);

  private static final int NONE = -1;
  private static final int AVOIDANCE_FACTOR = 32;

  /** After this many requests in a row have brought nothing, they are a request timeout apart. */
  private static final int MAX_QUICK_RETRIES = 8;

  /**
   * After this many, likely holders lose their priority. One that answers at once with nothing is
   * avoided for less than a request timeout, and would get every request.
   */
  private static final int MAX_LIKELY_HOLDER_RETRIES = 12;

  /** After this many, a replay also asks other regions, since its own may all be behind. */
  private static final int MAX_NEARBY_RETRIES = 4;

  /** An answer that is slower than this times out although its parts keep arriving. */
  private static final int MIN_ANSWER_BYTES_PER_MS = 200;

  /**
   * An answer ends with the batch that takes it past {@link #LONG_ANSWER_BYTES} at most. The rest
   * covers {@link #PART_OVERHEAD_BYTES} for each batch.
   */
  private static final long MAX_ANSWER_BYTES = 3L * Limits.MAX_BATCH_BYTES;

  private static final int PART_OVERHEAD_BYTES = 1024;

  private final StepClock clock;
  private final Outbox outbox;
  private final RandomGenerator random;
  private final Timing timing;
  private final CongestionControl flow;
  private final List<Integer> committee;
  private final List<Integer> members;
  private final boolean fetchesBatches;

  /** The peers in this replica's region, the last to have helped first. */
  private final SequencedSet<Integer> nearbyPeers;

  private final Deadline answerTimeout;
  private final Deadline nextRequest;
  private final Map<Integer, Long> avoidedUntilMs = new HashMap<>();

  /** How much more each asked peer may send. A late answer is still used. */
  private final Map<Integer, Long> allowances = new HashMap<>();

  private int source = NONE;
  private int lastHelpfulPeer = NONE;
  private long requestedMs;
  private int failureCount;

  /** Creates a fetcher of a chain that the members of {@code committee} are likely to hold. */
  public Fetcher(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      Epoch epoch,
      CongestionControl flow,
      ValidatorSet committee) {
    this.clock = clock;
    this.outbox = outbox;
    this.random = random;
    this.timing = epoch.getTiming();
    this.flow = flow;
    this.committee = committee.getMembers();
    this.members = epoch.getValidators().getMembers();
    this.fetchesBatches = !committee.getEngine().isTopLayer();
    // A new member replays epochs that do not list it.
    String region =
        members.contains(outbox.getSelf()) ? epoch.getMember(outbox.getSelf()).region() : null;
    this.nearbyPeers =
        Stream.concat(this.committee.stream(), members.stream())
            .filter(member -> epoch.getMember(member).region().equals(region))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    this.answerTimeout = new Deadline(clock);
    this.nextRequest = new Deadline(clock);
  }

  /** Ends a request that has timed out, and returns whether another may be sent. */
  public boolean pollReady() {
    if (source != NONE && answerTimeout.hasExpired()) {
      avoidSource();
    }
    return source == NONE && (failureCount < MAX_QUICK_RETRIES || nextRequest.hasExpired());
  }

  /**
   * Sends {@code request} to the first of {@code likelyHolders} that is not avoided, or to the peer
   * that helped last. Failing that, members of the committee alternate with members of the cluster,
   * since a committee may be corrupted. The {@code leader}, which is the busiest, is drawn only
   * after many failures.
   */
  public void sendRequest(Collection<Integer> likelyHolders, int leader, PeerMessage request) {
    List<Integer> pool = failureCount % 2 == 0 ? committee : members;
    requestedMs = clock.getNowMs();
    source =
        Stream.of(
                failureCount < MAX_LIKELY_HOLDER_RETRIES ? likelyHolders : List.<Integer>of(),
                List.of(
                    lastHelpfulPeer,
                    drawPeer(pool, leader),
                    drawPeer(pool, leader),
                    drawPeer(members, leader)))
            .flatMap(Collection::stream)
            .filter(peer -> peer != NONE && peer != outbox.getSelf())
            .min(Comparator.comparingLong(this::getRemainingAvoidanceMs))
            .orElseThrow();
    failureCount++;
    lastHelpfulPeer = source == lastHelpfulPeer ? NONE : lastHelpfulPeer;
    allowances.put(source, MAX_ANSWER_BYTES);
    nextRequest.restart(timing.requestTimeoutMs());
    answerTimeout.restart(getTimeoutMs());
    outbox.send(source, request);
  }

  /**
   * Returns whom to ask for ordered batches, which every replica holds. A distant peer takes
   * several times as long for each answer, and a new connection to it longer still.
   */
  public Collection<Integer> getReplaySources() {
    return failureCount < MAX_NEARBY_RETRIES ? nearbyPeers : List.of();
  }

  public boolean isAvoided(int peer) {
    return getRemainingAvoidanceMs(peer) > 0;
  }

  /** Avoids a peer as if a request to it had timed out. */
  public void avoidPeer(int peer) {
    recordWastedTime(peer, timing.requestTimeoutMs());
  }

  /** Reports that {@code peer} may have crashed, so that no request waits for it. */
  public void onConnectionLost(int peer) {
    if (nearbyPeers.contains(peer)) {
      nearbyPeers.addLast(peer);
    }
    if (peer == source) {
      avoidPeer(peer);
      source = NONE;
    }
  }

  /** Returns whether {@code peer} has been asked, and has not finished its answer. */
  public boolean isExpected(int peer) {
    return allowances.getOrDefault(peer, 0L) > 0;
  }

  /** Reports a part of an expected answer, new or not. */
  public void onAnswerPart(int peer, int byteCount) {
    allowances.merge(peer, (long) -(byteCount + PART_OVERHEAD_BYTES), Long::sum);
    if (peer == source) {
      answerTimeout.extend(
          byteCount / MIN_ANSWER_BYTES_PER_MS, Math.max(getTimeoutMs(), timing.targetDelayMs()));
    }
  }

  /** Reports that an answer has brought something new. */
  public void onProgress(int peer) {
    lastHelpfulPeer = peer;
    if (nearbyPeers.contains(peer)) {
      nearbyPeers.addFirst(peer);
    }
    failureCount = 0;
  }

  /** Reports the end of an answer, and whether it is known to have been useful. */
  public void onAnswerEnd(int peer, boolean isUseful) {
    allowances.remove(peer);
    if (peer == source && isUseful) {
      source = NONE;
      failureCount = 0;
    } else if (peer == source) {
      avoidSource();
    }
  }

  /**
   * Returns whether the answer in progress has brought something new, and is within the request
   * timeout, or twice that for a long answer.
   */
  public boolean hasTimelyProgress() {
    boolean isLong =
        MAX_ANSWER_BYTES - allowances.getOrDefault(source, MAX_ANSWER_BYTES) >= LONG_ANSWER_BYTES;
    return failureCount == 0
        && clock.getNowMs() - requestedMs < (isLong ? 2L : 1L) * timing.requestTimeoutMs();
  }

  /** A second request may duplicate a slow answer, so it waits longer once that is unaffordable. */
  private long getTimeoutMs() {
    long longTimeoutMs = 2L * timing.targetDelayMs();
    return (flow.hasRepairCredit() ? timing.requestTimeoutMs() : longTimeoutMs)
        + (fetchesBatches ? Math.min(flow.getTransferTimeoutExtensionMs(), 2 * longTimeoutMs) : 0);
  }

  private void avoidSource() {
    recordWastedTime(
        source, Math.clamp(clock.getNowMs() - requestedMs, 1, timing.requestTimeoutMs()));
    source = NONE;
  }

  private void recordWastedTime(int peer, long wastedMs) {
    avoidedUntilMs.put(peer, clock.getNowMs() + AVOIDANCE_FACTOR * wastedMs);
  }

  private long getRemainingAvoidanceMs(int peer) {
    return Math.max(0, avoidedUntilMs.getOrDefault(peer, 0L) - clock.getNowMs());
  }

  private int drawPeer(List<Integer> peers, int leader) {
    int peer = peers.get(random.nextInt(peers.size()));
    boolean isSpared = peer == leader && failureCount < MAX_QUICK_RETRIES;
    return (peer == outbox.getSelf() || isSpared) ? drawPeer(peers, leader) : peer;
  }
}
