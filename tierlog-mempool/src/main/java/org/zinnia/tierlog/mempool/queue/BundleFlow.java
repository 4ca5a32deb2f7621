package org.zinnia.tierlog.mempool.queue;

import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * The queued bundles of one member, or the demand of one validator. Streams take turns, and each is
 * served by sequence. A bundle after a gap waits for its predecessor.
 */
final class BundleFlow {
  private final BatchedSequences sequences;
  private final SequencedMap<StreamKey, NavigableMap<Long, VerifiedBundle>> streams =
      new LinkedHashMap<>();
  private long cost;

  /** The first bundle of each stream that had a gap at the last {@link #expireBlockedStreams}. */
  private Set<BundleHeader> blockedHeads = Set.of();

  BundleFlow(BatchedSequences sequences) {
    this.sequences = sequences;
  }

  boolean isEmpty() {
    return streams.isEmpty();
  }

  /**
   * Adds a new bundle if the flow holds less than {@code maxCost}, and returns whether it did.
   * Bundles after a gap make room for one that continues its stream.
   */
  boolean offerBundle(VerifiedBundle bundle, long maxCost) {
    BundleHeader header = bundle.getHeader();
    if (cost >= maxCost && sequences.continuesStream(header)) {
      removeStreams(this::isBlocked);
    }
    if (cost >= maxCost || sequences.isObsolete(header)) {
      return false;
    }
    NavigableMap<Long, VerifiedBundle> stream =
        streams.computeIfAbsent(new StreamKey(header), _ -> new TreeMap<>());
    VerifiedBundle existing = stream.get(header.firstSequence());
    if (existing != null && existing.getHeader().instructionCount() >= header.instructionCount()) {
      return false;
    }
    stream.put(header.firstSequence(), bundle);
    cost +=
        Cost.computeBundleCost(bundle) - (existing == null ? 0 : Cost.computeBundleCost(existing));
    return true;
  }

  /** Returns the next bundle that continues its stream, and drops obsolete ones before it. */
  @Nullable VerifiedBundle findNextBundle() {
    for (var iterator = streams.values().iterator(); iterator.hasNext(); ) {
      NavigableMap<Long, VerifiedBundle> stream = iterator.next();
      while (!stream.isEmpty() && sequences.isObsolete(getHead(stream))) {
        cost -= Cost.computeBundleCost(stream.pollFirstEntry().getValue());
      }
      if (stream.isEmpty()) {
        iterator.remove();
      } else if (sequences.continuesStream(getHead(stream))) {
        return stream.firstEntry().getValue();
      }
    }
    return null;
  }

  /** Removes the result of {@link #findNextBundle}, and ends its stream's turn. */
  void removeBundle(VerifiedBundle bundle) {
    StreamKey key = new StreamKey(bundle.getHeader());
    NavigableMap<Long, VerifiedBundle> stream = Objects.requireNonNull(streams.remove(key));
    cost -= Cost.computeBundleCost(stream.pollFirstEntry().getValue());
    if (!stream.isEmpty()) {
      streams.putLast(key, stream);
    }
  }

  /** Drops the streams that have had the same gap since the previous call. */
  void expireBlockedStreams() {
    removeStreams(head -> blockedHeads.contains(head) && isBlocked(head));
    blockedHeads =
        streams.values().stream()
            .map(BundleFlow::getHead)
            .filter(this::isBlocked)
            .collect(Collectors.toSet());
  }

  private boolean isBlocked(BundleHeader head) {
    return !sequences.continuesStream(head) && !sequences.isObsolete(head);
  }

  private void removeStreams(Predicate<BundleHeader> matchesHead) {
    for (var iterator = streams.values().iterator(); iterator.hasNext(); ) {
      NavigableMap<Long, VerifiedBundle> stream = iterator.next();
      if (matchesHead.test(getHead(stream))) {
        cost -= stream.values().stream().mapToLong(Cost::computeBundleCost).sum();
        iterator.remove();
      }
    }
  }

  private static BundleHeader getHead(NavigableMap<Long, VerifiedBundle> stream) {
    return stream.firstEntry().getValue().getHeader();
  }
}
