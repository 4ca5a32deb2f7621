package org.zinnia.tierlog.gateway.payment;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Finds where the expired records of streams end, even if their blocks are lost. It blocks.
 *
 * @param hasPreviousTable whether the caller can supply lost records that are not proven expired
 */
record ExpirySearch(LogAccess log, StreamSet streams, long cutoffMs, boolean hasPreviousTable) {
  /** All records below {@code sequence} have expired. If {@code isExact}, no others have. */
  private record ExpiredPrefix(long sequence, boolean isExact) {}

  /**
   * Returns for each stream a sequence, from its first to its end sequence, below which every
   * record since the first was ordered before {@link #cutoffMs}.
   */
  Map<Integer, Long> skipExpired(
      Map<Integer, Long> firstSequences, Map<Integer, Long> endSequences) {
    Map<Integer, CompletableFuture<ExpiredPrefix>> searches = new TreeMap<>();
    endSequences.forEach(
        (stream, end) -> {
          long first = Objects.requireNonNull(firstSequences.get(stream));
          // The last record is read even if it has expired, so that the table gets an anchor.
          searches.put(
              stream,
              bisectStream(stream, first, end, first, first)
                  .thenApply(
                      found ->
                          new ExpiredPrefix(Math.min(found.sequence(), end - 1), found.isExact())));
        });
    Map<Integer, Long> sequences = new TreeMap<>();
    Set<Integer> undecidedStreams = new HashSet<>();
    searches.forEach(
        (stream, search) -> {
          sequences.put(stream, search.join().sequence());
          if (!search.join().isExact()) {
            undecidedStreams.add(stream);
          }
        });
    if (undecidedStreams.isEmpty()) {
      return sequences;
    }
    try {
      Map<Integer, Long> unexpiredSequences = scanLog(undecidedStreams);
      sequences.putAll(Maps.filterKeys(endSequences, undecidedStreams::contains));
      unexpiredSequences.forEach(
          (stream, sequence) -> sequences.merge(stream, sequence, Math::min));
    } catch (IllegalStateException lostBlock) {
      if (!hasPreviousTable) {
        throw lostBlock;
      }
    }
    firstSequences.forEach((stream, first) -> sequences.merge(stream, first, Math::max));
    return sequences;
  }

  /** Skips a record that it cannot read. The result is exact if a later one proves it expired. */
  private CompletableFuture<ExpiredPrefix> bisectStream(
      int stream, long low, long high, long probe, long provenLow) {
    if (low == high) {
      return CompletableFuture.completedFuture(new ExpiredPrefix(provenLow, provenLow == low));
    }
    return log.findEntry(streams.createId(stream, probe))
        .thenCompose(
            entry ->
                entry
                    .map(found -> log.findBlock(found.index()))
                    .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())))
        .thenCompose(
            block ->
                block.isPresent() && block.get().timestampMs() >= cutoffMs
                    ? bisectStream(stream, low, probe, (low + probe) / 2, provenLow)
                    : bisectStream(
                        stream,
                        probe + 1,
                        high,
                        (probe + 1 + high) / 2,
                        block.isPresent() ? probe + 1 : provenLow));
  }

  /** Returns the first unexpired sequence of each of {@code streamNumbers} that has one. */
  private Map<Integer, Long> scanLog(Set<Integer> streamNumbers) {
    Map<Integer, Long> sequences = new HashMap<>();
    long endIndex = log.getFloor();
    long index =
        log.findBlockAfter(cutoffMs - 1)
            .join()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "no replica returns the first block of the retention"))
            .firstIndex();
    while (index < endIndex && sequences.size() < streamNumbers.size()) {
      List<LogEntry> entries = log.readEntries(index).join();
      Checks.checkState(
          !entries.isEmpty(),
          "no replica returns index %d, which may hold a key within the retention",
          index);
      entries.stream()
          .map(LogEntry::id)
          .filter(id -> id.member() == streams.member() && streamNumbers.contains(id.stream()))
          .forEach(id -> sequences.putIfAbsent(id.stream(), id.sequence()));
      index += entries.size();
    }
    return sequences;
  }
}
