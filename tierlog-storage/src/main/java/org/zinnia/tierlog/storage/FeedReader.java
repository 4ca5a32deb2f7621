package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedBatch;

/** Finds one member's batches by binary search over the files, and then over a file's groups. */
final class FeedReader implements EventStore.Reader {
  private record GroupId(EventFile file, int index) {}

  private final Disk disk;
  private final long[] fileHeights;
  private final EventCopies copies;
  private final EventCoverage coverage;
  private final int member;
  private final MerkleAccumulator feed;
  private final Map<GroupId, Optional<EventFile.Entry>> entries = new HashMap<>();

  /** By the number of their first batch. */
  private final NavigableMap<Long, EventFile.Section> sections = new TreeMap<>();

  FeedReader(
      Disk disk,
      long[] fileHeights,
      EventCopies copies,
      EventCoverage coverage,
      int member,
      MerkleAccumulator feed) {
    this.copies = copies;
    this.coverage = coverage;
    this.disk = disk;
    this.fileHeights = fileHeights;
    this.member = member;
    this.feed = feed;
  }

  @Override
  public FeedBatch readBatch(long number) {
    return readFirstCopy(number, section -> section.findBatch(number));
  }

  /**
   * A node to the left of a batch that has been read is a peak before its section, or within it.
   */
  @Override
  public Hash getNode(int level, long index) {
    long endNumber = (index + 1) << level;
    Map.Entry<Long, EventFile.Section> later = sections.ceilingEntry(endNumber);
    for (MerkleAccumulator known :
        List.of(feed, later == null ? feed : later.getValue().previous())) {
      if (index % 2 == 0 && known.leafCount() >> level == index + 1) {
        return known.peaks().get(Long.bitCount(index));
      }
    }
    EventFile.Section section = readFirstCopy(endNumber - 1, found -> found);
    MerkleAccumulator accumulator = section.previous();
    List<Hash> completedNodes = new ArrayList<>();
    for (Hash leaf : section.hashes().subList(0, (int) (endNumber - accumulator.leafCount()))) {
      completedNodes.clear();
      accumulator = accumulator.appendLeaf(leaf, completedNodes::add);
    }
    return completedNodes.get(level);
  }

  /** Applies {@code read} to the sections that contain a batch, until one has an intact copy. */
  private <T> T readFirstCopy(long number, Function<EventFile.Section, @Nullable T> read) {
    List<Supplier<EventFile.@Nullable Section>> candidates = new ArrayList<>();
    Map.Entry<Long, EventFile.Section> known = sections.floorEntry(number);
    if (known != null) {
      candidates.add(known::getValue);
    }
    copies
        .streamGroups(member, number)
        .forEach(group -> candidates.add(() -> copies.findSection(group)));
    candidates.add(() -> findSection(number));
    for (Supplier<EventFile.@Nullable Section> candidate : candidates) {
      EventFile.Section section = candidate.get();
      if (section != null && section.containsBatch(number)) {
        sections.put(section.previous().leafCount(), section);
        T result = read.apply(section);
        if (result != null) {
          return result;
        }
      }
    }
    coverage.onUnreadable(member, number);
    throw describeMissingBatch(number);
  }

  private EventFile.@Nullable Section findSection(long number) {
    return findLastFile(number)
        .flatMap(
            first ->
                findLastGroup(
                    EventFile.MAX_GROUPS, index -> new GroupId(first.file(), index), number))
        .flatMap(group -> findEntry(group).map(group.file()::findSection))
        .orElse(null);
  }

  /**
   * Like {@link #findLastGroup} for the first groups of all files. It tries the files that stay
   * local first, so that a recent batch needs no archive.
   */
  private Optional<GroupId> findLastFile(long number) {
    IntFunction<GroupId> firstGroups =
        index -> new GroupId(new EventFile(disk, fileHeights[index]), 0);
    int olderFileCount = Math.max(0, fileHeights.length - ArchivedParts.LOCAL_PART_COUNT);
    for (int index = fileHeights.length - 1; index >= olderFileCount; index--) {
      GroupId group = firstGroups.apply(index);
      if (findEntry(group).filter(entry -> entry.firstBatch() <= number).isPresent()) {
        return Optional.of(group);
      }
    }
    return findLastGroup(olderFileCount, firstGroups, number);
  }

  /** Returns the last readable group whose first batch is at most {@code number}. */
  private Optional<GroupId> findLastGroup(
      int groupCount, IntFunction<GroupId> groups, long number) {
    GroupId found = null;
    for (int low = 0, high = groupCount; low < high; ) {
      int middle = (low + high) >>> 1;
      int probe = middle;
      while (probe < high && findEntry(groups.apply(probe)).isEmpty()) {
        probe++;
      }
      if (probe < high && findEntry(groups.apply(probe)).orElseThrow().firstBatch() <= number) {
        found = groups.apply(probe);
        low = probe + 1;
      } else {
        high = middle;
      }
    }
    return Optional.ofNullable(found);
  }

  private Optional<EventFile.Entry> findEntry(GroupId group) {
    return entries.computeIfAbsent(
        group, _ -> Optional.ofNullable(group.file().findEntry(group.index(), member)));
  }

  private HistoryUnavailableException describeMissingBatch(long number) {
    // A reader whose position has been pruned learns from where it can continue.
    long oldestBatch = Math.min(coverage.findNextBatch(member, 0), feed.leafCount());
    return HistoryUnavailableException.createForEvents(member, number, oldestBatch);
  }
}
