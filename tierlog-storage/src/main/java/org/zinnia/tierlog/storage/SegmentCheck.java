package org.zinnia.tierlog.storage;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.tierlog.storage.LogRecord.SegmentEnd;

/**
 * Finds sealed segments that have been deleted, truncated or replaced, without waiting for the
 * {@link Scrub}. An intact one has an end record, whose checksum covers its position. One thread at
 * a time calls it.
 */
public final class SegmentCheck {
  private static final int LOCAL_SEGMENTS_PER_STEP = 256;
  static final long END_RECORD_BYTES =
      Frame.getHeaderBytes(RecordStamp.BYTES)
          + Frame.countBytes(RecordCodec.encodeRecord(new SegmentEnd()));

  private final Disk disk;
  private final DerivedState state;
  private final DamageIsolator isolator;

  /**
   * The sizes of checked segments that end in a known hole, or that a crash has left with zeros
   * after their end record.
   */
  private final Map<Long, Long> checkedSizesByStart = new HashMap<>();

  private long nextLocalStart;
  private long nextArchivedStart;
  private boolean hasCheckedNewestArchived;

  SegmentCheck(Disk disk, DerivedState state, DamageIsolator isolator) {
    this.disk = disk;
    this.state = state;
    this.isolator = isolator;
  }

  /**
   * Checks the next local segments below {@code syncedPosition}, and the next archived one.
   *
   * @throws HistoryUnavailableException if the archive cannot be read
   * @throws DamagedStoreException if it finds damage that only the next opening of the store
   *     repairs
   */
  public void checkNextSegments(long firstLocalPosition, long syncedPosition) {
    long endPosition = Positions.getSegmentStart(syncedPosition);
    checkedSizesByStart.keySet().removeIf(checked -> checked < state.getIndex().getFirstPosition());
    long start = Math.max(nextLocalStart, firstLocalPosition);
    for (int count = 0; count < LOCAL_SEGMENTS_PER_STEP && start < endPosition; count++) {
      start = checkSegment(start);
    }
    nextLocalStart = start < endPosition ? start : 0;
    if (firstLocalPosition > 0) {
      checkNewestArchivedSegments(firstLocalPosition);
      nextArchivedStart =
          checkSegment(nextArchivedStart < firstLocalPosition ? nextArchivedStart : 0);
    }
  }

  /**
   * Checks, once, down to the first intact one. Those above it are what another copy of the data
   * directory has replaced while this one was not in use.
   */
  private void checkNewestArchivedSegments(long firstLocalPosition) {
    if (hasCheckedNewestArchived) {
      return;
    }
    long start = firstLocalPosition;
    do {
      start = Positions.getSegmentStart(start - 1);
    } while (start > 0 && !isInKnownHole(start) && disk.getSize(Positions.getFileName(start)) == 0);
    while (start < firstLocalPosition) {
      start = checkSegment(start);
    }
    hasCheckedNewestArchived = true;
  }

  private boolean isInKnownHole(long position) {
    return state.queryDamage(damage -> damage.skipHole(position)) > position;
  }

  /**
   * Returns the start of the next segment to check. A segment that only ends in a known hole is
   * checked too: a hole that a read has found starts at that read, which may be inside the damage.
   */
  private long checkSegment(long start) {
    long nextStart = Positions.getNextSegmentStart(start);
    long holeEnd = state.queryDamage(damage -> damage.skipHole(start));
    if (holeEnd >= nextStart) {
      return Positions.getSegmentStart(holeEnd);
    }
    long size = disk.getSize(Positions.getFileName(start));
    if (!hasEndRecord(start, size) && checkedSizesByStart.getOrDefault(start, -1L) != size) {
      for (long position = start; position < nextStart; ) {
        position = isolator.checkRecord(position);
      }
      checkedSizesByStart.put(start, size);
    }
    return nextStart;
  }

  private boolean hasEndRecord(long start, long size) {
    SegmentReader.Result last =
        size < END_RECORD_BYTES
            ? null
            : new SegmentReader(disk).readRecord(start + size - END_RECORD_BYTES);
    return last != null && last.record() instanceof SegmentEnd;
  }
}
