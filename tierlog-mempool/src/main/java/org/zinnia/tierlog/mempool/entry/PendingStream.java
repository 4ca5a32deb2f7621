package org.zinnia.tierlog.mempool.entry;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * One stream's bundles that an entry replica has accepted and that are not in the log yet. They use
 * one lane at a time, because the sequencer drops a bundle that overtakes its predecessor.
 *
 * <pre>
 * ordered | in a batch | sent to the leader | waiting for credit | after a gap
 *                      ^ batchedSequence    ^ sentSequence       ^ contiguousSequence
 * </pre>
 */
final class PendingStream {
  private final StreamId id;
  private final NavigableMap<Long, HeldBundle> bundles = new TreeMap<>();
  private final Deque<SentBundle> unbatched = new ArrayDeque<>();
  private final Deque<SentBundle> batched = new ArrayDeque<>();
  private long cost;
  private long unbatchedCost;
  private long batchedCost;
  private long orderedSequence;
  private long batchedSequence;
  private long sentSequence;
  private long contiguousSequence;
  private int lane;
  private long assignedMs;

  private long lastBatchedMs;
  private long lastOrderedMs;
  private boolean hasChangedLeader;
  private int hedgeCount;
  private int moveCount;

  /** While present, the stream sends nothing, in order to move there without a copy. */
  private OptionalInt nextLane = OptionalInt.empty();

  private record HeldBundle(VerifiedBundle bundle, long acceptedMs) {
    BundleHeader getHeader() {
      return bundle.getHeader();
    }

    long getCost() {
      return Cost.computeBundleCost(bundle);
    }
  }

  /** A bundle, and when it was sent or, once it is in a batch, when that batch arrived. */
  private record SentBundle(HeldBundle held, long sinceMs, long precedingCost) {}

  /** Creates a stream of which the log has everything below {@code nextSequence}. */
  PendingStream(StreamId id, long nextSequence, long nowMs) {
    this.id = id;
    this.orderedSequence = nextSequence;
    this.contiguousSequence = nextSequence;
    this.lastOrderedMs = nowMs;
  }

  StreamId getId() {
    return id;
  }

  int getLane() {
    return lane;
  }

  long getCost() {
    return cost;
  }

  /** Returns the cost that counts against the member's credit in the lane. */
  long getUnbatchedCost() {
    return unbatchedCost;
  }

  long getSentCost() {
    return unbatchedCost + batchedCost;
  }

  boolean isEmpty() {
    return bundles.isEmpty();
  }

  BundleHeader getFirstHeader() {
    return bundles.firstEntry().getValue().getHeader();
  }

  boolean followsGap(BundleHeader header) {
    return header.firstSequence() > contiguousSequence;
  }

  boolean isAuthorized(Epoch epoch) {
    return bundles.values().stream().allMatch(held -> held.bundle().isAuthorized(epoch));
  }

  /** Returns how often the stream was hedged since any of it was last ordered. */
  int getHedgeCount() {
    return hedgeCount;
  }

  /** Returns how often the stream has drained in order to move. */
  int getMoveCount() {
    return moveCount;
  }

  /** Returns the oldest bundle that was sent and is in no batch. */
  @Nullable VerifiedBundle findUnbatchedBundle() {
    return unbatched.isEmpty() ? null : unbatched.getFirst().held().bundle();
  }

  /** Returns the oldest bundle that is in a batch. */
  @Nullable VerifiedBundle findBatchedBundle() {
    return batched.isEmpty() ? null : batched.getFirst().held().bundle();
  }

  /** Returns how long ago {@link #findUnbatchedBundle} was sent. */
  long getUnbatchedMs(long nowMs) {
    return nowMs - unbatched.getFirst().sinceMs();
  }

  /** Returns for how long {@link #findUnbatchedBundle} has been the stream's next. */
  long getUnservedMs(long nowMs) {
    return Math.min(getUnbatchedMs(nowMs), nowMs - lastBatchedMs);
  }

  /** Returns the cost of {@link #findUnbatchedBundle}, and of its member's bundles ahead of it. */
  long getQueuedCost() {
    return unbatched.getFirst().precedingCost() + unbatched.getFirst().held().getCost();
  }

  /** Returns for how long {@link #findBatchedBundle} has been in its batch. */
  long getBatchedMs(long nowMs) {
    return nowMs - batched.getFirst().sinceMs();
  }

  long getAssignedMs(long nowMs) {
    return nowMs - assignedMs;
  }

  /** Returns when the bundle that continues the stream was accepted, unless that one is missing. */
  OptionalLong findWaitingSinceMs() {
    return contiguousSequence > orderedSequence
        ? OptionalLong.of(bundles.firstEntry().getValue().acceptedMs())
        : OptionalLong.empty();
  }

  /** Returns for how long nothing of the stream has been ordered. */
  long getUnorderedMs(long nowMs) {
    return nowMs - lastOrderedMs;
  }

  /**
   * Returns for how long the oldest bundle has waited for the current lane. One that is older than
   * the assignment may have had a head start, so its time counts only above {@code usualMs}.
   */
  OptionalLong findLaneLatencyMs(long usualMs, long nowMs) {
    long acceptedMs = bundles.firstEntry().getValue().acceptedMs();
    long latencyMs = nowMs - Math.max(acceptedMs, assignedMs);
    return acceptedMs >= assignedMs || latencyMs > usualMs
        ? OptionalLong.of(latencyMs)
        : OptionalLong.empty();
  }

  boolean isDraining() {
    return nextLane.isPresent();
  }

  /** Returns the lane that the stream moves to, or else its own. */
  int getNextLane() {
    return nextLane.orElse(lane);
  }

  boolean hasSendableBundle() {
    return sentSequence < contiguousSequence && !isDraining();
  }

  /** Returns when the bundle that {@link #takeNextBundle} returns was accepted. */
  long getNextAcceptedMs() {
    return findBundle(sentSequence).acceptedMs();
  }

  /** Adds a bundle, unless one that starts at the same sequence covers it. */
  void addBundle(VerifiedBundle bundle, long nowMs) {
    BundleHeader header = bundle.getHeader();
    HeldBundle existing = bundles.get(header.firstSequence());
    if (existing == null || existing.getHeader().instructionCount() < header.instructionCount()) {
      cost += Cost.computeBundleCost(bundle) - (existing == null ? 0 : existing.getCost());
      bundles.put(header.firstSequence(), new HeldBundle(bundle, nowMs));
      extendContiguous(header.firstSequence());
    }
  }

  VerifiedBundle takeNextBundle(long precedingCost, long nowMs) {
    HeldBundle held = findBundle(sentSequence);
    sentSequence = held.getHeader().getEndSequence();
    unbatched.add(new SentBundle(held, nowMs, precedingCost));
    unbatchedCost += held.getCost();
    return held.bundle();
  }

  /** Reports a bundle in a batch of the stream's lane. One after a gap will not be ordered. */
  void onBatched(BundleHeader header, long nowMs) {
    if (header.firstSequence() <= batchedSequence) {
      advanceBatched(header.getEndSequence(), nowMs);
    }
  }

  /** Drops what the log now has. */
  void onOrdered(long nextSequence, long nowMs) {
    orderedSequence = nextSequence;
    sentSequence = Math.max(sentSequence, nextSequence);
    if (nextSequence > contiguousSequence) {
      contiguousSequence = nextSequence;
      extendContiguous(0);
    }
    advanceBatched(nextSequence, nowMs);
    while (endsBy(batched, nextSequence)) {
      batchedCost -= batched.removeFirst().held().getCost();
    }
    for (var iterator = bundles.headMap(nextSequence).values().iterator(); iterator.hasNext(); ) {
      HeldBundle held = iterator.next();
      if (held.getHeader().getEndSequence() <= nextSequence) {
        cost -= held.getCost();
        iterator.remove();
      }
    }
    lastOrderedMs = nowMs;
    hedgeCount = 0;
    hasChangedLeader = false;
  }

  /** Counts as batched what the lane already has, which another replica may have sent. */
  void skipBatchedBundles(long nowMs) {
    while (sentSequence < Math.min(batchedSequence, contiguousSequence)
        && findBundle(sentSequence).getHeader().getEndSequence() <= batchedSequence) {
      takeNextBundle(0, nowMs);
    }
    while (endsBy(unbatched, batchedSequence)) {
      HeldBundle held = unbatched.removeFirst().held();
      unbatchedCost -= held.getCost();
      batchedCost += held.getCost();
      batched.add(new SentBundle(held, nowMs, 0));
    }
  }

  /** Counts the batched bundles as unbatched again, each since the arrival of its batch. */
  void revokeBatches() {
    while (!batched.isEmpty()) {
      unbatched.addFirst(batched.removeLast());
    }
    unbatchedCost += batchedCost;
    batchedCost = 0;
    batchedSequence = orderedSequence;
  }

  void recordLeaderChange() {
    hasChangedLeader = true;
  }

  /** Returns whether the stream's lane has changed its leader since any of it was last ordered. */
  boolean hasChangedLeader() {
    return hasChangedLeader;
  }

  void recordHedge() {
    hedgeCount++;
  }

  void startDraining(int targetLane) {
    nextLane = OptionalInt.of(targetLane);
    moveCount++;
  }

  /** Starts again in {@code targetLane}, from the first unordered sequence. */
  void assignLane(int targetLane, long nowMs) {
    lane = targetLane;
    assignedMs = nowMs;
    nextLane = OptionalInt.empty();
    sentSequence = orderedSequence;
    batchedSequence = orderedSequence;
    unbatched.clear();
    batched.clear();
    unbatchedCost = 0;
    batchedCost = 0;
  }

  private void advanceBatched(long sequence, long nowMs) {
    if (sequence > batchedSequence) {
      batchedSequence = sequence;
      lastBatchedMs = nowMs;

      skipBatchedBundles(nowMs);
    }
  }

  private static boolean endsBy(Deque<SentBundle> sent, long sequence) {
    return !sent.isEmpty() && sent.getFirst().held().getHeader().getEndSequence() <= sequence;
  }

  private void extendContiguous(long firstSequence) {
    for (HeldBundle held : bundles.tailMap(firstSequence).values()) {
      if (followsGap(held.getHeader())) {
        return;
      }
      contiguousSequence = Math.max(contiguousSequence, held.getHeader().getEndSequence());
    }
  }

  /** Returns a bundle that has {@code sequence}. A client's retries may overlap. */
  private HeldBundle findBundle(long sequence) {
    for (HeldBundle held : bundles.headMap(sequence, true).reversed().values()) {
      if (held.getHeader().getEndSequence() > sequence) {
        return held;
      }
    }
    throw new IllegalStateException("no bundle has contiguous sequence " + sequence);
  }
}
