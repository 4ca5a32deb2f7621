package org.zinnia.tierlog.storage;

import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps one {@link IndexCheckpoint} for every {@link #INTERVAL_SEGMENTS} segments, from which an
 * {@link IndexRepair} replays. One thread at a time calls it.
 */
final class IndexHistory {
  static final int INTERVAL_SEGMENTS = 16;
  private static final String FILE_NAME = "index-history";

  private final Disk disk;
  private int lastInterval;

  /** Continues a history that has been kept up to {@code position}. */
  IndexHistory(Disk disk, long position) {
    this.disk = disk;
    this.lastInterval = getInterval(position);
  }

  boolean isCheckpointDue(long position) {
    return getInterval(position) > lastInterval;
  }

  void writeCheckpoint(IndexCheckpoint checkpoint) {
    lastInterval = getInterval(checkpoint.position());
    ChunkFile file = getFile(disk, lastInterval);
    file.writeDraft(checkpoint.encodeChunks());
    file.publishDraft();
  }

  /**
   * Lazily reads the intact checkpoints after the interval of {@code firstPosition} and below
   * {@code position}, in ascending order.
   */
  static Stream<IndexCheckpoint> readCheckpoints(Disk disk, long firstPosition, long position) {
    return IntStream.rangeClosed(getInterval(firstPosition) + 1, getInterval(position))
        .mapToObj(interval -> IndexCheckpoint.readFile(getFile(disk, interval)))
        .filter(Objects::nonNull)
        .filter(checkpoint -> checkpoint.position() < position);
  }

  /** Returns the first file that a log which starts at {@code firstPosition} uses. */
  static FilePart getFirstPart(long firstPosition) {
    return new FilePart(FILE_NAME, getInterval(firstPosition) + 1L);
  }

  private static int getInterval(long position) {
    return Positions.getSegmentNumber(position) / INTERVAL_SEGMENTS;
  }

  private static ChunkFile getFile(Disk disk, int interval) {
    return new ChunkFile(disk, new FilePart(FILE_NAME, interval).getName());
  }
}
