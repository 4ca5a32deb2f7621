package org.zinnia.tierlog.mempool.queue;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
 * The queued bundles of one member. Streams take turns, and each is served by sequence. A bundle
 * after a gap waits for its predecessor.
 */
final class MemberFlow implements Flow {
  private final BatchedSequences sequences;
  private final SequencedMap<StreamKey, NavigableMap<Long, VerifiedBundle>> streams =
      new LinkedHashMap<>();
  private long cost;

  /** The first bundle of each stream that had a gap at the last {@link #expireBlockedStreams}. */
  private Set<BundleHeader> blockedHeads = Set.of();

  private record StreamSummary(StreamKey key, boolean hasGap, long cost) {}

  MemberFlow(BatchedSequences sequences) {
    this.sequences = sequences;
  }

  @Override
  public boolean isEmpty() {
    return streams.isEmpty();
  }

  /**
   * Adds a new bundle, and returns whether it stays. The flow keeps less than {@code maxCost}
   * besides one bundle. Any replica may replay bundles that it has seen, so what a full flow drops
   * does not depend on the order of arrival.
   */
  @Override
  public boolean offerBundle(VerifiedBundle bundle, long maxCost) {
    BundleHeader header = bundle.getHeader();
    if (sequences.isObsolete(header)) {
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
    dropExcess(maxCost);
    return stream.containsKey(header.firstSequence());
  }

  @Override
  public @Nullable VerifiedBundle findNextBundle() {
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

  /** Also ends the turn of the bundle's stream. */
  @Override
  public void removeBundle(VerifiedBundle bundle) {
    StreamKey key = new StreamKey(bundle.getHeader());
    NavigableMap<Long, VerifiedBundle> stream = Objects.requireNonNull(streams.remove(key));
    cost -= Cost.computeBundleCost(stream.pollFirstEntry().getValue());
    if (!stream.isEmpty()) {
      streams.putLast(key, stream);
    }
  }

  /** Drops the streams that have had the same gap since the previous call. */
  @Override
  public void expireBlockedStreams() {
    removeStreams(head -> blockedHeads.contains(head) && isBlocked(head));
    blockedHeads =
        streams.values().stream()
            .map(MemberFlow::getHead)
            .filter(this::isBlocked)
            .collect(Collectors.toSet());
  }

  /** Shortens streams from their ends: first those with a gap, then the costliest. */
  private void dropExcess(long maxCost) {
    if (cost > maxCost) {
      streams.values().forEach(this::dropCoveredBundles);
    }
    while (cost > maxCost) {
      StreamSummary victim =
          streams.keySet().stream()
              .map(this::summarizeStream)
              .max(
                  Comparator.comparing(StreamSummary::hasGap)
                      .thenComparingLong(StreamSummary::cost))
              .orElseThrow();
      NavigableMap<Long, VerifiedBundle> stream = Objects.requireNonNull(streams.get(victim.key()));
      long lastCost = Cost.computeBundleCost(stream.lastEntry().getValue());
      if (cost - lastCost < maxCost) {
        return;
      }
      cost -= lastCost;
      stream.pollLastEntry();
      if (stream.isEmpty()) {
        streams.remove(victim.key());
      }
    }
  }

  /**
   * Drops the bundles whose instructions their neighbours hold too. Two entry replicas may send one
   * stream with different bundle boundaries, and neither knows of the other's use of the credit.
   */
  private void dropCoveredBundles(NavigableMap<Long, VerifiedBundle> stream) {
    long endSequence = getHead(stream).firstSequence();
    for (VerifiedBundle bundle : List.copyOf(stream.values())) {
      BundleHeader header = bundle.getHeader();
      Map.Entry<Long, VerifiedBundle> next = stream.higherEntry(header.firstSequence());
      boolean isCoveredByNext =
          next != null
              && next.getKey() <= endSequence
              && next.getValue().getHeader().getEndSequence() >= header.getEndSequence();
      if (header.getEndSequence() <= endSequence || isCoveredByNext) {
        stream.remove(header.firstSequence());
        cost -= Cost.computeBundleCost(bundle);
      } else {
        endSequence = header.getEndSequence();
      }
    }
  }

  private StreamSummary summarizeStream(StreamKey key) {
    NavigableMap<Long, VerifiedBundle> stream = Objects.requireNonNull(streams.get(key));
    boolean hasGap = isBlocked(getHead(stream));
    long endSequence = getHead(stream).firstSequence();
    long streamCost = 0;
    for (VerifiedBundle bundle : stream.values()) {
      hasGap |= bundle.getHeader().firstSequence() > endSequence;
      endSequence = Math.max(endSequence, bundle.getHeader().getEndSequence());
      streamCost += Cost.computeBundleCost(bundle);
    }
    return new StreamSummary(key, hasGap, streamCost);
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
