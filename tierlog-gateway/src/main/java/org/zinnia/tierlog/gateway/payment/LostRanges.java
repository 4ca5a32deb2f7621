package org.zinnia.tierlog.gateway.payment;

import com.google.common.collect.ImmutableSortedMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * Finds the extent of records that no replica serves, and notices when skipped records are served
 * and readable again. A loss has no proof, and may be an archive's outage. Thread-safe.
 */
final class LostRanges {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(20);
  private static final int PARALLEL_READS = 32;
  private static final int MIN_PAGED_RECORDS = 1024;

  private final LogAccess log;
  private final int member;
  private final Predicate<LogEntry> isReadable;
  private CompletableFuture<Boolean> probe = CompletableFuture.completedFuture(false);
  private long nextProbeNs = System.nanoTime();

  LostRanges(LogAccess log, int member, Predicate<LogEntry> isReadable) {
    this.isReadable = isReadable;
    this.log = log;
    this.member = member;
  }

  /**
   * Returns the lost records from {@code firstId} on, or empty if that one is served. It blocks.
   *
   * @param endSequence all records below it are ordered
   */
  Optional<KeyGap> findGap(InstructionId firstId, long endSequence) {
    if (log.findEntry(firstId).join().isPresent()) {
      return Optional.empty();
    }
    long lostSequence = firstId.sequence();
    long servedSequence = endSequence;
    long endIndex = log.getLogSize();
    // A caller's read can raise the floor, but not the certified time.
    log.refreshFloor().join();
    long endTimeMs = log.getCertifiedTimeMs();
    while (lostSequence + 1 < servedSequence) {
      for (var read : startProbes(firstId.stream(), lostSequence, servedSequence).entrySet()) {
        LogEntry entry = read.getValue().join().orElse(null);
        if (entry != null) {
          servedSequence = read.getKey();
          endIndex = entry.index();
          endTimeMs =
              log.findBlockOf(endIndex).join().map(BlockBounds::timestampMs).orElse(endTimeMs);
          break;
        }
        lostSequence = read.getKey();
      }
    }
    return Optional.of(
        new KeyGap(
            List.of(
                new KeyGap.SkippedRange(
                    firstId.stream(), firstId.sequence(), servedSequence, endIndex, endTimeMs)),
            ImmutableSortedMap.of()));
  }

  /** Returns whether a probe has found a range of {@code gap} served, without blocking. */
  synchronized boolean isServedAgain(KeyGap gap) {
    if (probe.isDone() && !probe.join() && System.nanoTime() - nextProbeNs >= 0) {
      nextProbeNs = System.nanoTime() + PROBE_INTERVAL.toNanos();
      probe =
          gap.ranges().stream()
              .map(
                  range ->
                      findReadableEntry(range.stream(), range.firstSequence())
                          .handle((entry, failure) -> failure == null && entry.isPresent()))
              .reduce(
                  CompletableFuture.completedFuture(false),
                  (first, second) -> first.thenCombine(second, Boolean::logicalOr));
    }
    return probe.getNow(false);
  }

  /**
   * Passes consecutive served records from the start of each range to {@code consumer}. It blocks.
   */
  void readServedRecords(KeyGap gap, Consumer<List<LogEntry>> consumer) {
    synchronized (this) {
      probe = CompletableFuture.completedFuture(false);
    }
    var firstReads =
        gap.ranges().stream()
            .map(
                range -> Map.entry(range, findReadableEntry(range.stream(), range.firstSequence())))
            .toList();
    for (var firstRead : firstReads) {
      if (firstRead.getValue().join().isPresent()) {
        readRange(firstRead.getKey(), consumer);
      }
    }
  }

  private void readRange(KeyGap.SkippedRange range, Consumer<List<LogEntry>> consumer) {
    long first = range.firstSequence();
    while (first < range.endSequence()) {
      var reads =
          LongStream.range(first, Math.min(first + PARALLEL_READS, range.endSequence()))
              .mapToObj(sequence -> findReadableEntry(range.stream(), sequence))
              .toList();
      List<LogEntry> entries = new ArrayList<>();
      reads.stream()
          .map(CompletableFuture::join)
          .takeWhile(Optional::isPresent)
          .forEach(entry -> entries.add(entry.get()));
      if (!entries.isEmpty()) {
        consumer.accept(entries);
      }
      if (entries.size() < reads.size()) {
        return;
      }
      first = readPagesAfter(entries.getLast(), range.endSequence(), consumer);
    }
  }

  /**
   * Reads the log while it has the next records of the stream of {@code previous}, and many remain
   * below {@code endSequence}. Returns the first sequence that {@code consumer} has not had.
   */
  private long readPagesAfter(
      LogEntry previous, long endSequence, Consumer<List<LogEntry>> consumer) {
    long sequence = previous.id().sequence() + 1;
    long index = previous.index() + 1;
    while (endSequence - sequence >= MIN_PAGED_RECORDS) {
      List<LogEntry> page = log.readEntries(index).join();
      List<LogEntry> records =
          page.stream()
              .filter(
                  entry ->
                      entry.id().member() == member
                          && entry.id().stream() == previous.id().stream())
              .takeWhile(entry -> entry.id().sequence() < endSequence && isReadable.test(entry))
              .toList();
      if (records.isEmpty() || records.getFirst().id().sequence() != sequence) {
        break;
      }
      consumer.accept(records);
      sequence += records.size();
      index += page.size();
    }
    return sequence;
  }

  private CompletableFuture<Optional<LogEntry>> findReadableEntry(long stream, long sequence) {
    return findEntry(stream, sequence).thenApply(entry -> entry.filter(isReadable));
  }

  /** A lost record takes seconds to probe, so this reads at doubling and at equal distances. */
  private Map<Long, CompletableFuture<Optional<LogEntry>>> startProbes(
      int stream, long lostSequence, long servedSequence) {
    long span = servedSequence - lostSequence;
    long step = Math.ceilDiv(span, PARALLEL_READS);
    Map<Long, CompletableFuture<Optional<LogEntry>>> reads = new TreeMap<>();
    for (long distance = 1; distance < span; distance += Math.min(distance, step)) {
      reads.put(lostSequence + distance, findEntry(stream, lostSequence + distance));
    }
    return reads;
  }

  private CompletableFuture<Optional<LogEntry>> findEntry(long stream, long sequence) {
    return log.findEntry(new InstructionId(member, (int) stream, sequence));
  }
}
