package org.zinnia.tierlog.lab.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.lab.table.MappedTable;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * The union of the honest replicas' logs. They are read in parallel: the first to reach an index
 * fills its row, and each of the others is compared with that row (P2).
 */
final class MergedLog implements AutoCloseable {
  private static final int STREAM_CODE = 0;
  private static final int SEQUENCE = 1;
  private static final int SOURCE_MEMBER = 2;
  private static final int PAYLOAD_HASH = 3;

  private final MappedTable rows = new MappedTable(PAYLOAD_HASH + MappedTable.HASH_COLUMNS);
  private final List<Finding> findings = Collections.synchronizedList(new ArrayList<>());

  /** By index: how many more logs hold that index than the one before it. */
  private final NavigableMap<Long, Integer> copyCountChanges = new TreeMap<>();

  private final List<String> notes = new ArrayList<>();

  /** Rows below it are immutable, and the volatile write publishes them. */
  private volatile long size;

  /** By member: the first index above its verified horizon, before the merge. */
  private final Map<Integer, Long> firstIndexes = new HashMap<>();

  /**
   * The highest of those. The rows below it have what other logs retain and what receipts state.
   */
  private long firstIndex;

  /** A violation. {@code lackingMember} is null unless that member's log only lacks an entry. */
  record Finding(Promise promise, @Nullable Integer lackingMember, String message) {}

  /**
   * Returns whether each finding is of a log that lacks an entry and whose horizon has moved since.
   */
  boolean areFindingsDueToPruning(LogSource source) throws IOException {
    for (Finding finding : List.copyOf(findings)) {
      Integer member = finding.lackingMember();
      if (member == null
          || readFirstIndex(source, member) <= firstIndexes.getOrDefault(member, 0L)) {
        return false;
      }
    }
    return true;
  }

  private long readFirstIndex(LogSource source, int member) throws IOException {
    try {
      return source.readFirstIndex(member);
    } catch (InvalidProofException e) {
      findings.add(
          new Finding(
              Promise.P1,
              null,
              "the horizon of member %d is invalid: %s".formatted(member, e.getMessage())));
      return 0;
    }
  }

  List<Finding> getFindings() {
    return findings;
  }

  /**
   * Merges the logs of {@code members}.
   *
   * @param damagedMembers those whose disks a fault has altered, so that a read error is expected
   */
  void mergeLogs(LogSource source, List<Integer> members, Set<Integer> damagedMembers)
      throws IOException {
    for (int member : members) {
      firstIndexes.put(member, readFirstIndex(source, member));
    }
    firstIndex = Collections.max(firstIndexes.values());
    size = firstIndex;
    List<LogComparison> comparisons = new ArrayList<>();
    members.forEach(member -> comparisons.add(new LogComparison(member, firstIndex)));
    comparisons.parallelStream().forEach(comparison -> comparison.compareLog(source));
    comparisons.addAll(mergeRangesAboveGaps(comparisons));
    for (LogComparison comparison : comparisons) {
      copyCountChanges.merge(comparison.firstIndex, 1, Integer::sum);
      copyCountChanges.merge(comparison.prefixSize, -1, Integer::sum);
      if (comparison.readFailure == null) {
        continue;
      }
      String message =
          "the log of member %d is unreadable from index %d: %s"
              .formatted(
                  comparison.member, comparison.prefixSize, comparison.readFailure.getMessage());
      if (damagedMembers.contains(comparison.member)) {
        notes.add(message);
      } else {
        findings.add(new Finding(Promise.P1, comparison.member, message));
      }
    }
  }

  /** Goes upward, and leaves out a range below which no log has the entries. */
  private List<LogComparison> mergeRangesAboveGaps(List<LogComparison> prefixes) {
    record MemberRange(int member, LogSource.Range range) {}
    List<MemberRange> ranges =
        prefixes.stream()
            .flatMap(
                prefix ->
                    prefix.laterRanges.stream().map(range -> new MemberRange(prefix.member, range)))
            .sorted(Comparator.comparingLong(held -> held.range().firstIndex()))
            .toList();
    List<LogComparison> comparisons = new ArrayList<>();
    for (MemberRange held : ranges) {
      if (held.range().firstIndex() <= size) {
        comparisons.add(new LogComparison(held.member(), held.range().firstIndex()));
        comparisons
            .getLast()
            .compareLog(
                (_, consumer) -> {
                  held.range().reader().accept(consumer);
                  return List.of();
                });
      }
    }
    return comparisons;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  /**
   * Stores an entry if its index is pruned and still free, so that later receipts and reads are
   * compared with it.
   */
  void addPrunedEntry(LogSource.Entry entry) {
    if (entry.index() < firstIndex && getEntry(entry.index()) == null) {
      setEntry(entry);
    }
  }

  private void setEntry(LogSource.Entry entry) {
    rows.setLong(entry.index(), STREAM_CODE, StreamCodes.encodeStream(entry.id()));
    rows.setLong(entry.index(), SEQUENCE, entry.id().sequence());
    rows.setHash(entry.index(), PAYLOAD_HASH, entry.payloadHash());
  }

  long getSize() {
    return size;
  }

  List<String> getNotes() {
    return List.copyOf(notes);
  }

  /**
   * Returns the entry at {@code index}, or null if no honest log has a client instruction there.
   */
  LogSource.@Nullable Entry getEntry(long index) {
    InstructionId id =
        index < size
            ? StreamCodes.decodeId(rows.getLong(index, STREAM_CODE), rows.getLong(index, SEQUENCE))
            : null;
    return id == null ? null : new LogSource.Entry(index, id, rows.getHash(index, PAYLOAD_HASH));
  }

  /** Returns the lowest index that fewer than {@code logCount} logs hold. */
  long computeReplicatedSize(int logCount) {
    int copyCount = 0;
    for (Map.Entry<Long, Integer> change : copyCountChanges.entrySet()) {
      copyCount += change.getValue();
      if (copyCount < logCount) {
        return change.getKey();
      }
    }
    return size;
  }

  static String describeEntry(LogSource.@Nullable Entry entry) {
    return entry == null
        ? "no instruction"
        : entry.id() + " with payload_sha256 " + entry.payloadHash();
  }

  private synchronized void appendIfAbsent(int member, LogSource.Entry entry) {
    long index = entry.index();
    if (index >= size) {
      for (long row = size; row <= index; row++) {
        rows.setLong(row, SOURCE_MEMBER, member);
      }
      setEntry(entry);
      size = index + 1;
    }
  }

  @Override
  public void close() {
    rows.close();
  }

  /**
   * Follows one member's log, from {@code firstIndex}, up to its first difference from the merged
   * log.
   */
  private final class LogComparison implements Consumer<LogSource.Entry> {
    final int member;
    final long firstIndex;
    List<LogSource.Range> laterRanges = List.of();
    long prefixSize;
    boolean hasDiverged;
    @Nullable Exception readFailure;

    LogComparison(int member, long firstIndex) {
      this.member = member;
      this.firstIndex = Math.max(firstIndex, getFirstIndex());
      this.prefixSize = this.firstIndex;
    }

    void compareLog(LogSource source) {
      try {
        laterRanges = source.readLog(member, this);
      } catch (IOException | RuntimeException e) {
        readFailure = e;
      }
    }

    @Override
    public void accept(LogSource.Entry entry) {
      if (hasDiverged) {
        return;
      }
      if (entry.index() < getFirstIndex()) {
        compareRetainedEntry(entry);
        return;
      }
      if (entry.index() < prefixSize) {
        hasDiverged = true;
        findings.add(
            new Finding(
                Promise.P2,
                null,
                "member %d lists index %d after index %d"
                    .formatted(member, entry.index(), prefixSize - 1)));
        return;
      }
      if (entry.index() >= size) {
        appendIfAbsent(member, entry);
      }
      while (!hasDiverged && prefixSize <= entry.index()) {
        compareNextIndex(prefixSize == entry.index() ? entry : null);
      }
    }

    private @Nullable Integer findLackingMember(
        LogSource.@Nullable Entry entry, LogSource.@Nullable Entry expected) {
      if (entry == null) {
        return member;
      }
      return expected == null ? (int) rows.getLong(prefixSize, SOURCE_MEMBER) : null;
    }

    /** Compares an entry that another log has pruned. */
    private void compareRetainedEntry(LogSource.Entry entry) {
      synchronized (MergedLog.this) {
        addPrunedEntry(entry);
        LogSource.Entry expected = getEntry(entry.index());
        if (!entry.equals(expected)) {
          hasDiverged = true;
          findings.add(
              new Finding(
                  Promise.P2,
                  null,
                  "at index %d, member %d holds %s, but another member holds %s"
                      .formatted(
                          entry.index(), member, describeEntry(entry), describeEntry(expected))));
        }
      }
    }

    private void compareNextIndex(LogSource.@Nullable Entry entry) {
      LogSource.Entry expected = getEntry(prefixSize);
      if (Objects.equals(entry, expected)) {
        prefixSize++;
        return;
      }
      hasDiverged = true;
      findings.add(
          new Finding(
              Promise.P2,
              findLackingMember(entry, expected),
              "at index %d, member %d holds %s, but member %d holds %s"
                  .formatted(
                      prefixSize,
                      member,
                      describeEntry(entry),
                      rows.getLong(prefixSize, SOURCE_MEMBER),
                      describeEntry(expected))));
    }
  }
}
