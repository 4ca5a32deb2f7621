package org.zinnia.tierlog.dissemination.fetch;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.PeerSelector;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/** Fetches one missing chain from one peer at a time, with a timeout on the answer's progress. */
public final class Fetcher {
  /**
   * The size of an answer to a replay from another region. With one more batch, it fits in a send
   * queue.
   */
  public static final int LONG_ANSWER_BYTES = Limits.MAX_BATCH_BYTES * 5 / 2;

  private static final int NONE = -1;
  private static final long MIN_BACKOFF_TIMEOUTS = 8;
  private static final long MAX_BACKOFF_TIMEOUTS = 32;

  /** After this many requests in a row have failed, they are a request timeout apart. */
  private static final int MAX_QUICK_RETRIES = 8;

  /** How many random peers are compared if no likely holder is available. */
  private static final int SAMPLE_SIZE = 3;

  /** An answer that is slower than this times out although its parts keep arriving. */
  private static final int MIN_ANSWER_BYTES_PER_MS = 200;

  /**
   * For a while after a silent peer, one in this region has the timeout divided by this to begin
   * its answer.
   */
  private static final int NEARBY_TIMEOUT_DIVISOR = 3;

  /** The timeout doubles, and the minimum speed halves, this many times at most. */
  private static final int MAX_TIMEOUT_EXPONENT = 3;

  /**
   * The last part of an answer starts below this. What exceeds {@link #LONG_ANSWER_BYTES} covers a
   * large bundle's chunks, and {@link #PART_OVERHEAD_BYTES} for each part.
   */
  private static final long MAX_ANSWER_BYTES = 3L * Limits.MAX_BATCH_BYTES;

  /** The size of a requested answer falls to a quarter this many times at most. */
  private static final int MAX_ANSWER_EXPONENT = 4;

  private static final int PART_OVERHEAD_BYTES = 1024;
  private static final int LONG_ANSWER_TIMEOUTS = 3;

  private final StepClock clock;

  private final Outbox outbox;
  private final RandomGenerator random;
  private final Timing timing;
  private final PeerSelector selector;

  /** Is told of each peer whose request has timed out without any answer. */
  private IntConsumer silenceListener = _ -> {};

  private final List<Integer> committee;
  private final List<Integer> members;
  private final List<Integer> nearbyPeers;
  private final Deadline answerTimeout;
  private final Deadline nextRequest;

  /**
   * How much more each asked peer may send. A late answer is used unless a later one was useful.
   */
  private final Map<Integer, Long> allowances = new HashMap<>();

  private int source = NONE;
  private int lastHelpfulPeer = NONE;
  private long requestedMs;
  private long shortTimeoutEndMs;
  private boolean hasProgress;
  private boolean isReplaying;
  private int failureCount;
  private int timeoutExponent;
  private int answerExponent;

  private boolean hasContinuation;

  /** The peers whose timeout may still turn out to have cut off an answer that was only slow. */
  private final Set<Integer> timedOutPeers = new HashSet<>();

  /** Creates a fetcher of a chain that the members of {@code committee} are likely to hold. */
  public Fetcher(
      StepClock clock, Outbox outbox, RandomGenerator random, Epoch epoch, ValidatorSet committee) {
    int self = outbox.getSelf();
    this.clock = clock;

    this.outbox = outbox;
    this.random = random;
    this.timing = epoch.getTiming();
    this.selector = createSelector(timing);
    this.committee = committee.getMembers();
    this.members = epoch.getValidators().getMembers();
    // A new member replays epochs that do not list it.
    String region = members.contains(self) ? epoch.getMember(self).region() : null;
    this.nearbyPeers =
        Stream.concat(this.committee.stream(), members.stream())
            .filter(member -> member != self && epoch.getMember(member).region().equals(region))
            .distinct()
            .toList();
    this.answerTimeout = new Deadline(clock);
    this.nextRequest = new Deadline(clock);
  }

  private static PeerSelector createSelector(Timing timing) {
    long timeoutMs = timing.requestTimeoutMs();
    return new PeerSelector(
        new PeerSelector.Settings(
            // A peer that has answered ranks above one that may be down.
            /* initialLatencyMs= */ 2 * timeoutMs,
            MIN_BACKOFF_TIMEOUTS * timeoutMs,
            MAX_BACKOFF_TIMEOUTS * timeoutMs,
            /* failureHistoryMs= */ MAX_BACKOFF_TIMEOUTS * timeoutMs,
            /* retryRatio= */ 0,
            /* maxRetryBudget= */ 0));
  }

  /** Ends a request that has timed out, and returns whether another may be sent. */
  public boolean pollReady() {
    if (source != NONE && answerTimeout.hasExpired()) {
      timedOutPeers.add(source);
      if (allowances.getOrDefault(source, 0L) == MAX_ANSWER_BYTES) {
        silenceListener.accept(source);
      }

      answerExponent = Math.min(answerExponent + 1, MAX_ANSWER_EXPONENT);
      avoidPeer(source);
      source = NONE;
    }
    return source == NONE && (failureCount < MAX_QUICK_RETRIES || nextRequest.hasExpired());
  }

  /**
   * Sends {@code request} to the best of {@code likelyHolders}. Without one, members of the
   * committee alternate with members of the cluster, since a committee may be corrupted. After many
   * failures the three groups take turns, and the busy {@code leader} is no longer spared.
   */
  public void sendRequest(Collection<Integer> likelyHolders, int leader, PeerMessage request) {
    boolean isRetryingQuickly = failureCount < MAX_QUICK_RETRIES;
    List<Integer> candidates =
        likelyHolders.stream().filter(peer -> peer != outbox.getSelf()).toList();
    List<Integer> planSources = outbox.getPlanSources();
    if (failureCount == 0 && planSources.contains(lastHelpfulPeer)) {
      candidates = List.of(lastHelpfulPeer);
    } else if (failureCount % 3 == 1 && !planSources.isEmpty()) {
      candidates = samplePeers(planSources, NONE);
    } else if (candidates.stream().allMatch(this::isAvoided)
        || !(isRetryingQuickly || failureCount % 3 == 0)) {
      candidates =
          failureCount == 0 && lastHelpfulPeer != NONE && !isAvoided(lastHelpfulPeer)
              ? List.of(lastHelpfulPeer)
              : samplePeers(selectPool(), isRetryingQuickly ? leader : NONE);
    }
    awaitAnswer(selector.selectPeer(candidates, clock.getNowMs()));
    outbox.send(source, request);
  }

  private List<Integer> selectPool() {
    if (failureCount % 2 == 0) {
      return committee;
    }
    return failureCount % 4 == 1 && nearbyPeers.size() > SAMPLE_SIZE ? nearbyPeers : members;
  }

  private List<Integer> samplePeers(List<Integer> pool, int excludedPeer) {
    return Stream.generate(() -> pool.get(random.nextInt(pool.size())))
        .distinct()
        .limit(pool.size())
        .filter(peer -> peer != outbox.getSelf() && peer != excludedPeer)
        .limit(SAMPLE_SIZE)
        .toList();
  }

  /** Returns whether the next request should overlap the answer that {@code peer} is sending. */
  public boolean isContinuationDue(int peer) {
    return isReplaying
        && peer == source
        && peer == lastHelpfulPeer
        && answerExponent == 0
        && !hasContinuation;
  }

  /** Sends the source a request whose answer follows the current one. */
  public void sendContinuation(PeerMessage request) {
    hasContinuation = true;
    outbox.send(source, request);
  }

  private void awaitAnswer(int peer) {
    requestedMs = clock.getNowMs();
    source = peer;
    hasContinuation = false;
    hasProgress = false;
    failureCount++;
    allowances.put(source, MAX_ANSWER_BYTES);
    nextRequest.restart(timing.requestTimeoutMs());

    answerTimeout.restart(
        (isSlowAnswerExpected(peer) ? LONG_ANSWER_TIMEOUTS : 1)
            * getTimeoutMs()
            / (isQuickAnswerExpected(peer) ? NEARBY_TIMEOUT_DIVISOR : 1));
  }

  /**
   * Returns whom to ask for ordered batches, which every replica holds. A distant peer takes
   * several times as long for each answer, and a new connection to it longer still.
   */
  public Collection<Integer> getReplaySources() {
    return failureCount < MAX_QUICK_RETRIES / 2 ? nearbyPeers : List.of();
  }

  /**
   * Returns how much the next request may ask for. An answer that has timed out may still be
   * queued, so each timeout reduces this, and each completed answer raises it.
   */
  public int getMaxAnswerBytes() {
    return LONG_ANSWER_BYTES >> (2 * answerExponent);
  }

  /** Declares whether the following requests are those of a replica that is catching up. */
  public void setReplaying(boolean isReplaying) {
    this.isReplaying = isReplaying;
  }

  public void setSilenceListener(IntConsumer listener) {
    silenceListener = listener;
  }

  public boolean isAvoided(int peer) {
    return selector.isInBackoff(peer, clock.getNowMs());
  }

  /** Avoids a peer as if a request to it had timed out. */
  public void avoidPeer(int peer) {
    selector.recordFailure(peer, clock.getNowMs());
    shortTimeoutEndMs = clock.getNowMs() + MAX_BACKOFF_TIMEOUTS * timing.requestTimeoutMs();
  }

  /** Reports that {@code peer} may have crashed, so that no request waits for it. */
  public void onConnectionLost(int peer) {
    avoidPeer(peer);
    if (peer == source) {
      source = NONE;
    }
  }

  /** Returns whether the outstanding request is to {@code peer}. */
  public boolean isSource(int peer) {
    return peer == source;
  }

  /** Returns whether {@code peer} has been asked, and has not finished its answer. */
  public boolean isExpected(int peer) {
    return allowances.getOrDefault(peer, 0L) > 0;
  }

  /**
   * Reports a part of an expected answer, new or not. One after its timeout doubles the timeout.
   */
  public void onAnswerPart(int peer, int byteCount) {
    allowances.merge(peer, (long) -(byteCount + PART_OVERHEAD_BYTES), Long::sum);
    if (peer == source) {
      answerTimeout.extend(
          ((long) byteCount << timeoutExponent) / MIN_ANSWER_BYTES_PER_MS,
          (isSlowAnswerExpected(peer) ? 2 : 1) * Math.max(getTimeoutMs(), timing.laneTimeoutMs()));
    } else if (timedOutPeers.contains(peer)) {
      timedOutPeers.clear();
      timeoutExponent = Math.min(timeoutExponent + 1, MAX_TIMEOUT_EXPONENT);
    }
  }

  /** Reports that an answer has brought something new. */
  public void onProgress(int peer) {
    hasProgress |= peer == source;
  }

  /** Reports the end of an answer, and whether it is known to have been useful. */
  public void onAnswerEnd(int peer, boolean isUseful) {
    allowances.remove(peer);
    if (peer != source) {
      return;
    }

    // A continuation is empty if the answer before it has reached the target.
    boolean hasHelped = hasProgress || (isReplaying && peer == lastHelpfulPeer);
    source = NONE;
    long elapsedMs = clock.getNowMs() - requestedMs;
    // A quick answer shows that the earlier timeouts, which limited its size, had no queue as
    // cause.
    boolean wasTruncated =
        answerExponent > 0 && hasProgress && elapsedMs < timing.requestTimeoutMs();
    answerExponent = wasTruncated ? 0 : Math.max(answerExponent - 1, 0);
    if (isUseful) {
      selector.recordSuccess(peer, elapsedMs);
      lastHelpfulPeer = hasHelped ? peer : NONE;
      failureCount = 0;
      allowances.clear();
      timedOutPeers.clear();
      timeoutExponent = elapsedMs < timing.requestTimeoutMs() ? 0 : timeoutExponent;
      if (hasContinuation) {
        awaitAnswer(peer);
      }
    } else if (hasContinuation && hasProgress) {
      // Its next answer is on the way, and another peer's would share the link with it.
      lastHelpfulPeer = NONE;
      awaitAnswer(peer);
    } else if (!wasTruncated) {
      // A correct peer that is behind or busy answers at once with nothing, which costs little.
      selector.suspendPeer(
          peer,
          clock.getNowMs()
              + MAX_BACKOFF_TIMEOUTS * Math.clamp(elapsedMs, 1, timing.requestTimeoutMs()));
    }
  }

  /**
   * Returns whether the answer in progress has brought something new, and is within the request
   * timeout, or {@link #LONG_ANSWER_TIMEOUTS} of them for a replay or a long answer, and {@code
   * extraMs}.
   */
  public boolean hasTimelyProgress(long extraMs) {
    return hasProgress
        && clock.getNowMs() - requestedMs
            < (isAnswerLong() || isReplaying ? LONG_ANSWER_TIMEOUTS : 1) * getTimeoutMs() + extraMs;
  }

  /**
   * A replay's answer may wait for TCP's slow start, for its retransmission timeout, or for the
   * source's egress scheduler. It cannot be cancelled, so a second request would halve the speed.
   */
  private boolean isSlowAnswerExpected(int peer) {
    return isReplaying && (peer == lastHelpfulPeer || !nearbyPeers.contains(peer));
  }

  private boolean isAnswerLong() {
    return MAX_ANSWER_BYTES - allowances.getOrDefault(source, MAX_ANSWER_BYTES)
        >= LONG_ANSWER_BYTES;
  }

  /**
   * A block waits for the unluckiest of thousands of fetches, which meets several liars in a row.
   * No block waits for a replay, whose answers queue behind those of the replica's other lanes.
   */
  private boolean isQuickAnswerExpected(int peer) {
    return clock.getNowMs() < shortTimeoutEndMs
        && !isReplaying
        && timeoutExponent == 0
        && nearbyPeers.contains(peer);
  }

  private long getTimeoutMs() {
    return (long) timing.requestTimeoutMs() << timeoutExponent;
  }
}
