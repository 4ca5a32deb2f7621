package org.zinnia.tierlog.storage;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The evidence of how far a log was synced, and the means to step over its damage. It is collected
 * before any record is read, since a writer may be live.
 *
 * @param segmentStarts those that {@code horizon} retains
 * @param syncedPosition a position that the log is known to have been synced to
 * @param secret the newest known one; null if no frame at a known position is intact
 */
record LogBounds(
    Disk disk,
    @Nullable StoredHorizon horizon,
    List<Long> segmentStarts,
    @Nullable RecordStamp watermark,
    @Nullable IndexCheckpoint checkpoint,
    long syncedPosition,
    @Nullable Long secret) {
  /** The size of the record that starts each segment. */
  static final long SEGMENT_HEADER_BYTES =
      Frame.getHeaderBytes(RecordStamp.BYTES)
          + Frame.countBytes(RecordCodec.encodeRecord(new LogRecord.SegmentHeader(Hash.ZERO, 0)));

  static LogBounds readBounds(Disk disk) {
    List<Long> listed = disk.listSegmentStarts();
    IndexCheckpoint checkpoint = IndexCheckpoint.read(disk);
    StoredHorizon horizon = StoredHorizon.read(disk);
    int firstIndex = Collections.binarySearch(listed, StoredHorizon.getFirstPosition(horizon));
    List<Long> starts =
        listed.subList(firstIndex < 0 ? -firstIndex - 1 : firstIndex, listed.size());
    RecordStamp watermark = SyncWatermark.readStamp(disk);
    long syncedPosition =
        Math.max(
            watermark == null ? 0 : watermark.syncedPosition(),
            Math.max(
                checkpoint == null ? 0 : checkpoint.position(),
                starts.isEmpty() ? StoredHorizon.getFirstPosition(horizon) : starts.getLast()));
    Long secret =
        Stream.concat(
                Stream.ofNullable(watermark),
                starts.reversed().stream()
                    .flatMap(start -> Stream.of(start, start + SEGMENT_HEADER_BYTES))
                    .map(new SegmentReader(disk)::readStamp))
            .filter(Objects::nonNull)
            .findFirst()
            .map(RecordStamp::secret)
            .orElse(null);
    return new LogBounds(disk, horizon, starts, watermark, checkpoint, syncedPosition, secret);
  }

  long getFirstPosition() {
    return StoredHorizon.getFirstPosition(horizon);
  }

  /** Returns whether an unreadable record is damage, and not the log's end or its torn tail. */
  boolean isDamage(long position) {
    if (position < syncedPosition) {
      return true;
    }
    Long segmentSecret = findSegmentSecret(Positions.getSegmentStart(position)).orElse(null);
    if (segmentSecret == null) {
      // Nothing can be searched, so nothing may be cut.
      return disk.getSize(Positions.getFileName(position)) > 0;
    }
    SegmentReader reader = new SegmentReader(disk);
    // A live writer may have completed the record since the caller read it.
    return reader
            .findFrames(position, segmentSecret)
            .map(reader::readStamp)
            .anyMatch(stamp -> stamp != null && stamp.syncedPosition() > position)
        && reader.readRecord(position) == null;
  }

  /** Returns the position of the first intact record from {@code position} on. */
  OptionalLong findIntactRecord(long position) {
    SegmentReader reader = new SegmentReader(disk);
    return segmentStarts.stream()
        .filter(start -> start >= Positions.getSegmentStart(position))
        .flatMap(
            start ->
                findSegmentSecret(start)
                    .map(own -> reader.findFrames(Math.max(position, start), own))
                    .orElse(Stream.empty()))
        .mapToLong(Long::longValue)
        .filter(frame -> reader.readRecord(frame) != null)
        .findFirst();
  }

  /**
   * Of an adopted segment only the identity is recorded. Up to release 0.2.0, all segments of a log
   * had the same one.
   */
  private Optional<Long> findSegmentSecret(long start) {
    long nextStart = Positions.getNextSegmentStart(start);
    return findRecordedSecret(start)
        .or(
            () ->
                Optional.ofNullable(SegmentIdentity.readEnd(disk, start))
                    .map(end -> end.stamp().secret()))
        .or(
            () ->
                Optional.ofNullable(watermark)
                    .filter(
                        stamp ->
                            start < stamp.syncedPosition() && stamp.syncedPosition() < nextStart)
                    .map(RecordStamp::secret))
        .or(
            () ->
                Optional.ofNullable(OwnSegments.findRecordedIdentity(disk, start))
                    .map(end -> end.stamp().secret()))
        .or(
            () ->
                readSecret(nextStart)
                    .filter(_ -> SegmentSecrets.findSecret(disk, nextStart).isEmpty()))
        .or(() -> SegmentSecrets.findFirstSecret(disk))
        .or(() -> Optional.ofNullable(secret));
  }

  /** Returns the secret with which the segment at {@code start} was begun. */
  Optional<Long> findRecordedSecret(long start) {
    return readSecret(start)
        .or(() -> readSecret(start + SEGMENT_HEADER_BYTES))
        .or(() -> SegmentSecrets.findSecret(disk, start));
  }

  private Optional<Long> readSecret(long position) {
    return Optional.ofNullable(new SegmentReader(disk).readStamp(position))
        .map(RecordStamp::secret);
  }

  /** The watermark has the version at the log's end only if nothing was written after it. */
  long findLastSafetyVersion() {
    return watermark != null
            && watermark.syncedPosition() == syncedPosition
            && disk.getSize(Positions.getFileName(syncedPosition))
                == Positions.getOffset(syncedPosition)
        ? watermark.safetyVersion()
        : RecordStamp.UNKNOWN_VERSION;
  }
}
