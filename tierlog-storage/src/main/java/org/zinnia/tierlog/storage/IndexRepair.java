package org.zinnia.tierlog.storage;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.DamagedStoreException;

/**
 * Checks every index entry, and rewrites damaged ones by replaying only the log between the two
 * checkpoints of the {@link IndexHistory} around them.
 */
final class IndexRepair {
  private final Disk disk;
  private final DamageReporter reporter;
  private final @Nullable StoredHorizon horizon;
  private int replayedSegmentCount;

  IndexRepair(DamageReporter reporter, @Nullable StoredHorizon horizon) {
    this.horizon = horizon;
    this.disk = reporter.disk();
    this.reporter = reporter;
  }

  /**
   * Returns whether the indexes now match the latest checkpoint. If not, the whole log must be
   * replayed.
   */
  boolean tryRepair() {
    IndexCheckpoint latest = IndexCheckpoint.read(disk);
    long firstPosition = StoredHorizon.getFirstPosition(horizon);
    if (latest == null
        || VerifyFlag.isSetForLog(disk)
        || IndexHistory.readCheckpoints(disk, firstPosition, latest.position())
            .findAny()
            .isEmpty()) {
      return false;
    }
    // A replay that fails, or that a crash ends, may leave wrong entries with valid checksums.
    VerifyFlag.setDurably(disk);
    IndexCheckpoint start =
        new IndexCheckpoint(firstPosition, new DerivedState(reporter).toBytes());
    Iterator<IndexCheckpoint> checkpoints =
        Stream.concat(
                IndexHistory.readCheckpoints(disk, firstPosition, latest.position()),
                Stream.of(latest))
            .iterator();
    while (checkpoints.hasNext()) {
      IndexCheckpoint end = checkpoints.next();
      if (!tryRepairInterval(start, end)) {
        return false;
      }
      start = end;
    }
    disk.syncDirectory();
    VerifyFlag.clearDurably(disk);
    return true;
  }

  String describeRepair() {
    return "verified the indexes and the outcomes, and replayed "
        + replayedSegmentCount
        + " segments to repair the indexes";
  }

  private boolean tryRepairInterval(IndexCheckpoint start, IndexCheckpoint end) {
    DerivedState state = start.decodeState(reporter);
    DerivedState endState = end.decodeState(reporter);
    if (!state.tryApplyHorizon(horizon) || !endState.tryApplyHorizon(horizon)) {
      return false;
    }
    LogIndex expected = endState.getIndex();
    Map<String, Long> startCounts = countEntries(state.getIndex());
    if (expected.getFiles().stream()
        .allMatch(file -> file.isIntactFrom(startCounts.getOrDefault(file.getName(), 0L)))) {
      return true;
    }
    try {
      if (!tryReplay(state, start.position(), end.position())) {
        return false;
      }
    } catch (DamagedStoreException _) {
      return false;
    }
    return countEntries(state.getIndex()).equals(countEntries(expected))
        && listLastEntries(state.getIndex()).equals(listLastEntries(expected));
  }

  private boolean tryReplay(DerivedState state, long startPosition, long endPosition) {
    SegmentReader reader = new SegmentReader(disk);
    long position = startPosition;
    while (position < endPosition) {
      SegmentReader.Result next = reader.readRecord(position);
      if (next == null) {
        return false;
      }
      state.applyRecord(position, next.record());
      state.getIndex().writeBuffers(StoreOptions.DEFAULT.indexBufferBytes());
      position = next.nextPosition();
    }
    state.getIndex().getFiles().stream()
        .filter(EntryFile::hasUnsyncedEntries)
        .forEach(EntryFile::sync);
    replayedSegmentCount +=
        Positions.getSegmentNumber(endPosition) - Positions.getSegmentNumber(startPosition) + 1;
    return position == endPosition;
  }

  private static Map<String, Long> countEntries(LogIndex index) {
    return index.getFiles().stream()
        .collect(Collectors.toMap(EntryFile::getName, EntryFile::getEntryCount));
  }

  private static List<HeightEntry> listLastEntries(LogIndex index) {
    return index.getSpans().stream().map(SpanIndex::getLastEntry).toList();
  }
}
