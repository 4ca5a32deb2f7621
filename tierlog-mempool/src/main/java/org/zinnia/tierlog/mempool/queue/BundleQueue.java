package org.zinnia.tierlog.mempool.queue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * A lane leader's waiting bundles. Members share its capacity equally and are served by start-time
 * fair queueing: one within its share goes first, and one that floods the lane delays only itself.
 * A member with nothing queued is always admitted.
 */
final class BundleQueue {

  private static final Comparator<BundleHeader> SEQUENCE_ORDER =
      Comparator.comparingLong(BundleHeader::firstSequence)
          .thenComparingInt(BundleHeader::instructionCount)
          .thenComparing(BundleHeader::root)
          .thenComparingLong(BundleHeader::writerId);

  /** A member keeps this much of its unused share, so that its random bursts do not wait. */
  private static final long BURST_COST = 128 << 10;

  /** The members that have bundles queued. */
  private final Map<Integer, MemberQueue> queues = new LinkedHashMap<>();

  /** For each member, the virtual time at which its last served bundle ends. */
  private final Map<Integer, Long> finishTags = new HashMap<>();

  /** The virtual time, in cost served per backlogged member, at which the last bundle started. */
  private long virtualTime;

  private long totalCost;

  private record Turn(int member, MemberQueue queue, long startTag) {}

  private static final class MemberQueue {
    /** Streams take turns. Each is served by sequence, in whatever order its bundles arrived. */
    final SequencedMap<StreamId, NavigableMap<BundleHeader, VerifiedBundle>> streams =
        new LinkedHashMap<>();

    final Map<StreamId, Long> costByStream = new HashMap<>();
    long cost;

    /**
     * Returns whether the member stays within {@code share}. It may take twice that for a stream
     * within an equal part of it, so that one stream's backlog cannot keep the others out.
     */
    boolean hasRoom(StreamId stream, long addedCost, long share) {
      Long streamCost = costByStream.get(stream);
      return cost + addedCost <= share
          || (cost + addedCost <= 2 * share
              && (streamCost == null || streamCost + addedCost <= share / streams.size()));
    }
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  boolean containsMember(int member) {
    return queues.containsKey(member);
  }

  boolean containsBundle(BundleHeader header) {
    MemberQueue queue = queues.get(header.stream().member());
    Map<BundleHeader, VerifiedBundle> queued =
        queue == null ? null : queue.streams.get(header.stream());
    return queued != null && queued.containsKey(header);
  }

  void clear() {
    queues.clear();
    finishTags.clear();
    totalCost = 0;
  }

  /**
   * Queues a bundle if the queue is within {@code capacity} or its member within an equal share of
   * that, and returns whether the queue now has it.
   */
  boolean offer(VerifiedBundle bundle, long capacity) {
    BundleHeader header = bundle.getHeader();
    long cost = Cost.computeBundleCost(bundle);
    MemberQueue queue = queues.computeIfAbsent(header.stream().member(), _ -> new MemberQueue());
    NavigableMap<BundleHeader, VerifiedBundle> queued = queue.streams.get(header.stream());
    if (queued != null && queued.containsKey(header)) {
      return true;
    }
    if (!queue.streams.isEmpty()
        && totalCost + cost > capacity
        && !queue.hasRoom(header.stream(), cost, capacity / queues.size())) {
      return false;
    }
    totalCost += cost;
    queue.cost += cost;
    queue.costByStream.merge(header.stream(), cost, Long::sum);
    queue
        .streams
        .computeIfAbsent(header.stream(), _ -> new TreeMap<>(SEQUENCE_ORDER))
        .put(header, bundle);
    return true;
  }

  /**
   * Removes bundles in fair order: until they cost {@code maxCost} or fill a batch. Those that are
   * {@code isRedundant} are dropped.
   */
  List<VerifiedBundle> take(long maxCost, Predicate<BundleHeader> isRedundant) {
    List<VerifiedBundle> taken = new ArrayList<>();
    long takenCost = 0;
    PriorityQueue<Turn> turns = new PriorityQueue<>(Comparator.comparingLong(Turn::startTag));
    queues.forEach((member, queue) -> turns.add(createTurn(member, queue)));
    while (!turns.isEmpty()) {
      Turn turn = turns.remove();
      MemberQueue queue = turn.queue();
      NavigableMap<BundleHeader, VerifiedBundle> stream = queue.streams.firstEntry().getValue();
      VerifiedBundle bundle = stream.firstEntry().getValue();
      long cost = Cost.computeBundleCost(bundle);
      if (!isRedundant.test(bundle.getHeader())) {
        if (takenCost >= maxCost || takenCost + cost > Limits.MAX_BATCH_BYTES) {
          return taken;
        }
        taken.add(bundle);
        takenCost += cost;
        virtualTime = Math.max(virtualTime, turn.startTag());
        finishTags.put(
            turn.member(), turn.startTag() + Cost.computeShareCost(bundle.getByteCount()));
      }
      stream.pollFirstEntry();
      queue.streams.pollFirstEntry();
      StreamId id = bundle.getHeader().stream();
      if (stream.isEmpty()) {
        queue.costByStream.remove(id);
      } else {
        queue.streams.putLast(id, stream);
        queue.costByStream.merge(id, -cost, Long::sum);
      }
      queue.cost -= cost;
      totalCost -= cost;
      if (queue.streams.isEmpty()) {
        queues.remove(turn.member());
      } else {
        turns.add(createTurn(turn.member(), queue));
      }
    }
    finishTags.clear();
    return taken;
  }

  private Turn createTurn(int member, MemberQueue queue) {
    long finishTag = finishTags.getOrDefault(member, Long.MIN_VALUE);
    return new Turn(member, queue, Math.max(virtualTime - BURST_COST, finishTag));
  }
}
