package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

/**
 * Which event batches a store has, and which it should have. It is stored, because reading every
 * archived file at each start would take too long. Thread-safe; no method waits for the disk.
 */
final class EventCoverage implements Encodable {
  /**
   * Batch numbers by member. A {@link Span} stands for those from its base up to its end,
   * exclusive.
   */
  static final class BatchSet {
    private final Map<Integer, HeightRanges> rangesByMember = new TreeMap<>();

    void addBatch(int member, long number) {
      getRanges(member).addRange(new Span(number, number + 1));
    }

    private HeightRanges getRanges(int member) {
      return rangesByMember.computeIfAbsent(member, _ -> new HeightRanges());
    }
  }

  private BatchSet stored = new BatchSet();

  /** What has been written since the start of the running scan, if there is one. */
  private @Nullable BatchSet added;

  /** By member: the number of batches up to {@link #horizonHeight}. */
  private final Map<Integer, Long> prunedCounts = new TreeMap<>();

  /** By member: the number of batches up to {@link #height}. */
  private final Map<Integer, Long> expectedCounts = new TreeMap<>();

  private long horizonHeight;
  private long height;
  private boolean isScanDue;
  private long lossCount;
  private EventStore.@Nullable Gaps cachedGaps;

  static EventCoverage decode(Decoder in) {
    EventCoverage coverage = new EventCoverage();
    coverage.height = in.readLong();
    coverage.horizonHeight = in.readLong();
    coverage.isScanDue = in.readBoolean();
    for (int remaining = in.readInt(); remaining > 0; remaining--) {
      int member = in.readInt();
      coverage.prunedCounts.put(member, in.readLong());
      coverage.expectedCounts.put(member, in.readLong());
      coverage.stored.getRanges(member).decodeRanges(in);
    }
    return coverage;
  }

  @Override
  public synchronized void encode(Encoder out) {
    Set<Integer> members = new TreeSet<>(expectedCounts.keySet());
    members.addAll(prunedCounts.keySet());
    members.addAll(stored.rangesByMember.keySet());
    out.writeLong(height).writeLong(horizonHeight).writeBoolean(isScanDue).writeInt(members.size());
    for (int member : members) {
      out.writeInt(member)
          .writeLong(prunedCounts.getOrDefault(member, 0L))
          .writeLong(expectedCounts.getOrDefault(member, 0L))
          .write(stored.getRanges(member));
    }
  }

  synchronized EventStore.Gaps getGaps() {
    if (cachedGaps == null) {
      List<EventStore.BatchRange> ranges = new ArrayList<>();
      expectedCounts.forEach(
          (member, count) -> {
            HeightRanges missing = new HeightRanges();
            long prunedCount = prunedCounts.getOrDefault(member, 0L);
            if (prunedCount < count) {
              missing.addRange(new Span(prunedCount, count));
            }
            stored.getRanges(member).listRanges().forEach(missing::removeRange);
            for (Span range : missing.listRanges()) {
              ranges.add(new EventStore.BatchRange(member, range.baseHeight(), range.endHeight()));
            }
          });
      cachedGaps = new EventStore.Gaps(List.copyOf(ranges), isScanDue, height, lossCount);
    }
    return cachedGaps;
  }

  /** See {@link EventStore#findNextBatch}. A peer chooses {@code member}. */
  synchronized long findNextBatch(int member, long number) {
    long first = Math.max(number, prunedCounts.getOrDefault(member, 0L));
    return Stream.ofNullable(stored.rangesByMember.get(member))
        .flatMap(ranges -> ranges.listRanges().stream())
        .filter(range -> range.endHeight() > first)
        .mapToLong(range -> Math.max(first, range.baseHeight()))
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  synchronized boolean isMissing(int member, long number) {
    return number >= prunedCounts.getOrDefault(member, 0L)
        && findNextBatch(member, number) != number;
  }

  /**
   * Records that {@code leaves} have been written, and that the state at {@code certifiedHeight}
   * has them.
   */
  synchronized void addLeaves(long certifiedHeight, List<FeedLeaf> leaves) {
    height = Math.max(height, certifiedHeight);
    for (FeedLeaf leaf : leaves) {
      long number = leaf.previous().leafCount();
      stored.addBatch(leaf.batch().member(), number);
      if (added != null) {
        added.addBatch(leaf.batch().member(), number);
      }
      expectedCounts.merge(leaf.batch().member(), number + 1, Math::max);
    }
    cachedGaps = null;
  }

  synchronized void expectBatches(long certifiedHeight, List<Long> feedSizes) {
    height = Math.max(height, certifiedHeight);
    for (int member = 0; member < feedSizes.size(); member++) {
      expectedCounts.merge(member, feedSizes.get(member), Math::max);
    }
    cachedGaps = null;
  }

  synchronized long getHorizonHeight() {
    return horizonHeight;
  }

  synchronized void applyHorizon(long newHeight, Map<Integer, Long> feedSizes) {
    horizonHeight = newHeight;
    prunedCounts.clear();
    prunedCounts.putAll(feedSizes);
    cachedGaps = null;
  }

  /** Reports a failed read. The damage may be wider, so it makes a scan due. */
  synchronized void onUnreadable(int member, long number) {
    if (findNextBatch(member, number) == number) {
      stored.getRanges(member).removeRange(new Span(number, number + 1));
      requestScan();
    }
  }

  synchronized void requestScan() {
    isScanDue = true;
    cachedGaps = null;
  }

  synchronized void startScan() {
    added = new BatchSet();
  }

  /** Replaces the stored batches by {@code found} and those written since {@link #startScan}. */
  synchronized void finishScan(BatchSet found) {
    Objects.requireNonNull(added)
        .rangesByMember
        .forEach(
            (member, ranges) -> ranges.listRanges().forEach(found.getRanges(member)::addRange));
    stored = found;
    added = null;
    isScanDue = false;
    lossCount++;
    cachedGaps = null;
  }
}
