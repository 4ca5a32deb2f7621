package org.zinnia.tierlog.gateway.payment;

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

/** Finds where the expired records of streams end, even if their blocks are lost. It blocks. */
record ExpirySearch(LogAccess log, StreamSet streams, long cutoffMs) {
  /**
   * Returns for each stream a sequence, from its first to its end sequence, below which every
   * record since the first was ordered before {@link #cutoffMs}.
   */
  Map<Integer, Long> skipExpired(
      Map<Integer, Long> firstSequences, Map<Integer, Long> endSequences) {
    Map<Integer, CompletableFuture<Optional<Long>>> searches = new TreeMap<>();
    endSequences.forEach(
        (stream, end) -> {
          long first = Objects.requireNonNull(firstSequences.get(stream));
          // The last record is read even if it has expired, so that the table gets an anchor.
          searches.put(
              stream,
              bisectStream(stream, first, end, first, true)
                  .thenApply(found -> found.map(sequence -> Math.min(sequence, end - 1))));
        });
    Map<Integer, Long> sequences = new TreeMap<>(endSequences);
    Set<Integer> undecidedStreams = new HashSet<>();
    searches.forEach(
        (stream, search) ->
            search
                .join()
                .ifPresentOrElse(
                    sequence -> sequences.put(stream, sequence),
                    () -> undecidedStreams.add(stream)));
    if (!undecidedStreams.isEmpty()) {
      scanLog(undecidedStreams)
          .forEach((stream, sequence) -> sequences.merge(stream, sequence, Math::min));
      firstSequences.forEach((stream, first) -> sequences.merge(stream, first, Math::max));
    }
    return sequences;
  }

  /** Skips a record that it cannot read, and returns empty unless a later one proves it expired. */
  private CompletableFuture<Optional<Long>> bisectStream(
      int stream, long low, long high, long probe, boolean isLowProven) {
    if (low == high) {
      return CompletableFuture.completedFuture(isLowProven ? Optional.of(low) : Optional.empty());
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
                    ? bisectStream(stream, low, probe, (low + probe) / 2, isLowProven)
                    : bisectStream(
                        stream, probe + 1, high, (probe + 1 + high) / 2, block.isPresent()));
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
