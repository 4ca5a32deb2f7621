package org.zinnia.tierlog.mempool.entry;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.protocol.RecentVolume;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * One stream's bundles that an entry replica has accepted and that are not in the log yet.
 *
 * <pre>
 * ordered | in a batch | sent to the leader | waiting for the window | after a gap
 *                      ^ batchedSequence    ^ sentSequence           ^ contiguousSequence
 * </pre>
 */
final class PendingStream {
  /** The window holds this multiple of what the lane has batched in half a target delay. */
  private static final int WINDOW_GAIN = 2;

  /** Half of what the transport queues for one peer. */
  private static final long MAX_WINDOW_COST = 8 << 20;

  private final NavigableMap<Long, VerifiedBundle> bundles = new TreeMap<>();
  private final Deque<SentBundle> unbatched = new ArrayDeque<>();
  private final RecentVolume batchedVolume;
  private long cost;
  private long unbatchedCost;
  private long batchedSequence;
  private long sentSequence;
  private long contiguousSequence;
  private int lane;

  /** Whether a new leader has restarted the timeouts since the lane last took a bundle. */
  private boolean hasChangedLeader;

  private boolean isProbed;
  private int failureCount;
  private int moveCount;
  private long pausedUntilMs;
  private long assignedMs;
  private long lastBatchedMs;
  private long lastOrderedMs;
  private long nextLossProbeMs;
  private long backloggedSinceMs = Long.MAX_VALUE;

  /**
   * When the oldest bundle that is in no batch was first sent to this lane's leader, if any was.
   */
  private long unbatchedSinceMs = Long.MAX_VALUE;

  private record SentBundle(long endSequence, long cost, long sentMs) {}

  /** Creates a stream of which the log has everything below {@code nextSequence}. */
  PendingStream(int lane, long nextSequence, int targetDelayMs, long nowMs) {
    this.batchedVolume = new RecentVolume(targetDelayMs / WINDOW_GAIN);
    this.contiguousSequence = nextSequence;
    this.lastOrderedMs = nowMs;
    restartOn(lane, nextSequence, nowMs);
  }

  int getLane() {
    return lane;
  }

  long getCost() {
    return cost;
  }

  long computeUnsentCost() {
    return bundles
        .subMap(Math.min(sentSequence, contiguousSequence), contiguousSequence)
        .values()
        .stream()
        .mapToLong(Cost::computeBundleCost)
        .sum();
  }

  boolean isEmpty() {
    return bundles.isEmpty();
  }

  VerifiedBundle getFirstBundle() {
    return bundles.firstEntry().getValue();
  }

  boolean followsGap(BundleHeader header) {
    return header.firstSequence() > contiguousSequence;
  }

  boolean isAuthorized(Epoch epoch) {
    return bundles.values().stream().allMatch(bundle -> bundle.isAuthorized(epoch));
  }

  /** Returns how many lanes have failed the stream since any of it was last ordered. */
  int getFailureCount() {
    return failureCount;
  }

  /** Returns for how long a bundle that was sent has been in no batch. */
  long getUnbatchedMs(long nowMs) {
    return Math.max(0, nowMs - unbatchedSinceMs);
  }

  /** Returns how long ago a batch last had a bundle of the stream. */
  long getUnservedMs(long nowMs) {
    return nowMs - lastBatchedMs;
  }

  /** Returns for how long the stream has had its current lane and leader. */
  long getAssignedMs(long nowMs) {
    return nowMs - assignedMs;
  }

  /** Returns for how long nothing of the stream has been ordered. */
  long getUnorderedMs(long nowMs) {
    return nowMs - lastOrderedMs;
  }

  /** Returns for how long the window has held back bundles without a break. */
  long getBackloggedMs(long nowMs) {
    return Math.max(0, nowMs - backloggedSinceMs);
  }

  /** Adds a bundle, unless one that starts at the same sequence covers it. */
  void addBundle(VerifiedBundle bundle) {
    BundleHeader header = bundle.getHeader();
    VerifiedBundle existing = bundles.get(header.firstSequence());
    if (existing == null || existing.getHeader().instructionCount() < header.instructionCount()) {
      cost += Cost.computeBundleCost(bundle);
      cost -= existing == null ? 0 : Cost.computeBundleCost(existing);
      bundles.put(header.firstSequence(), bundle);
      extendContiguous(header.firstSequence());
    }
  }

  /**
   * Returns the next bundles to send. What is in no batch yet is limited to what the lane has
   * recently taken plus {@code allowance}, or one bundle, which is all that a move or a leader
   * change can waste.
   */
  List<VerifiedBundle> takeUnsent(long allowance, long nowMs) {
    if (sentSequence >= contiguousSequence || nowMs < pausedUntilMs) {
      return List.of();
    }

    long window = Math.min(MAX_WINDOW_COST, allowance + WINDOW_GAIN * batchedVolume.getCost());
    List<VerifiedBundle> unsent = new ArrayList<>();
    while (sentSequence < contiguousSequence && unbatchedCost <= window) {
      VerifiedBundle bundle = findBundle(sentSequence);
      sentSequence = bundle.getHeader().getEndSequence();
      unbatched.add(new SentBundle(sentSequence, Cost.computeBundleCost(bundle), nowMs));
      unbatchedCost += unbatched.getLast().cost();
      unbatchedSinceMs = Math.min(unbatchedSinceMs, nowMs);
      unsent.add(bundle);
    }

    backloggedSinceMs =
        sentSequence < contiguousSequence ? Math.min(backloggedSinceMs, nowMs) : Long.MAX_VALUE;
    return unsent;
  }

  /** Reports a bundle in a batch of the stream's lane, whose leader admits no gap. */
  void onBatched(BundleHeader header, long nowMs) {
    if (header.firstSequence() <= sentSequence) {
      acknowledge(header.getEndSequence(), nowMs);
    }
  }

  /** Reports that the log or the lane's batches have everything below {@code sequence}. */
  void acknowledge(long sequence, long nowMs) {
    if (sequence <= batchedSequence) {
      return;
    }

    batchedSequence = sequence;
    lastBatchedMs = nowMs;
    isProbed = false;
    hasChangedLeader = false;
    sentSequence = Math.max(sentSequence, sequence);
    while (!unbatched.isEmpty() && unbatched.getFirst().endSequence() <= sequence) {
      long batchedCost = unbatched.removeFirst().cost();
      unbatchedCost -= batchedCost;
      batchedVolume.addCost(batchedCost, nowMs);
    }
    unbatchedSinceMs = unbatched.isEmpty() ? Long.MAX_VALUE : unbatched.getFirst().sentMs();
  }

  /** Drops what the log now has. */
  void onOrdered(long nextSequence, long nowMs) {
    acknowledge(nextSequence, nowMs);
    for (Iterator<VerifiedBundle> iterator = bundles.headMap(nextSequence).values().iterator();
        iterator.hasNext(); ) {
      VerifiedBundle bundle = iterator.next();
      if (bundle.getHeader().getEndSequence() <= nextSequence) {
        cost -= Cost.computeBundleCost(bundle);
        iterator.remove();
      }
    }
    if (nextSequence > contiguousSequence) {
      contiguousSequence = nextSequence;
      extendContiguous(0);
    }
    lastOrderedMs = nowMs;
    failureCount = 0;
    moveCount = 0;
  }

  /**
   * Sends everything from {@code sequence} on again, from {@code resumeMs}. The timeout keeps
   * running, so a leader cannot hold a stream by refusing it.
   */
  void rewind(long sequence, long resumeMs) {
    sentSequence = Math.min(sentSequence, sequence);
    batchedSequence = Math.min(batchedSequence, sequence);
    pausedUntilMs = resumeMs;
    isProbed = false;

    while (!unbatched.isEmpty() && unbatched.getLast().endSequence() > sequence) {
      unbatchedCost -= unbatched.removeLast().cost();
    }
  }

  /** Returns the end of what has been sent, once between two acknowledgements. */
  OptionalLong takeProbeSequence() {
    boolean wasProbed = isProbed;
    isProbed = true;
    return wasProbed ? OptionalLong.empty() : OptionalLong.of(sentSequence);
  }

  /** Returns the same at most once in {@code intervalMs}, since an outage can lose probes too. */
  OptionalLong takeRepeatedProbeSequence(long intervalMs, long nowMs) {
    if (nowMs < nextLossProbeMs) {
      return OptionalLong.empty();
    }
    nextLossProbeMs = nowMs + intervalMs;
    return OptionalLong.of(sentSequence);
  }

  void recordFailure() {
    failureCount++;
  }

  void recordMove() {
    moveCount++;
  }

  /** Returns how often lateness has moved the stream since any of it was last ordered. */
  int getMoveCount() {
    return moveCount;
  }

  /** Restarts the timeouts with the same leader, and returns what it has been sent in vain. */
  List<VerifiedBundle> restartTimeouts(long nowMs) {
    List<SentBundle> sent = List.copyOf(unbatched);
    unbatched.clear();
    sent.forEach(
        bundle -> unbatched.add(new SentBundle(bundle.endSequence(), bundle.cost(), nowMs)));
    unbatchedSinceMs = sent.isEmpty() ? Long.MAX_VALUE : nowMs;
    assignedMs = nowMs;
    hasChangedLeader = false;
    isProbed = false;
    return sent.stream().map(bundle -> findBundle(bundle.endSequence() - 1)).toList();
  }

  /** Starts over with the leader of {@code nextLane}, from the first unordered sequence. */
  void restartOn(int nextLane, long nextSequence, long nowMs) {
    lane = nextLane;
    batchedVolume.halveCost();
    hasChangedLeader = false;
    sentSequence = nextSequence;
    batchedSequence = nextSequence;
    assignedMs = nowMs;
    unbatched.clear();
    unbatchedCost = 0;
    unbatchedSinceMs = Long.MAX_VALUE;
    rewind(nextSequence, nowMs);
  }

  /** Starts over with the lane's new leader. Further changes do not restart the timeouts. */
  void onLeaderChange(long nextSequence, long nowMs) {
    if (hasChangedLeader) {
      batchedVolume.halveCost();
      rewind(nextSequence, nowMs);
    } else {
      restartOn(lane, nextSequence, nowMs);
      hasChangedLeader = true;
    }
  }

  private void extendContiguous(long firstSequence) {
    for (VerifiedBundle bundle : bundles.tailMap(firstSequence).values()) {
      if (followsGap(bundle.getHeader())) {
        return;
      }
      contiguousSequence = Math.max(contiguousSequence, bundle.getHeader().getEndSequence());
    }
  }

  /** Returns a bundle that has {@code sequence}. A client's retries may overlap. */
  private VerifiedBundle findBundle(long sequence) {
    for (VerifiedBundle bundle : bundles.headMap(sequence, true).reversed().values()) {
      if (bundle.getHeader().getEndSequence() > sequence) {
        return bundle;
      }
    }
    throw new IllegalStateException("no bundle has contiguous sequence " + sequence);
  }
}
