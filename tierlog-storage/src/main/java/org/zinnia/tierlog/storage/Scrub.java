package org.zinnia.tierlog.storage;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * One pass that checks the checksum of everything that a store held when the pass was created: the
 * log, oldest first, then the indexes and the outcomes. After a restart it continues at the segment
 * that it had reached. It takes no lock that appends need. One thread at a time calls it.
 */
public final class Scrub {
  /** Checks consecutive items of one file, or of the log. */
  @FunctionalInterface
  interface ItemChecker {
    /**
     * Checks at least the item at {@code position}, and returns the position that follows.
     *
     * @throws DamagedStoreException if the item is damaged
     */
    long checkItem(long position);
  }

  /** The items from position 0 up to {@code endPosition}. A position's low 32 bits count bytes. */
  record Part(long endPosition, ItemChecker checker) {}

  /** What a read costs besides its bytes, which limits the rate of small records. */
  private static final int READ_COST_BYTES = 1024;

  private final Deque<Part> parts;
  private final Part log;

  /** Where the archive has failed. The rest of each such segment is checked after all parts. */
  private final SequencedSet<Long> skippedPositions = new LinkedHashSet<>();

  private final ChunkFile progressFile;
  private long position;
  private long savedPosition;
  private boolean isInLog = true;

  /** How many retries of {@link #skippedPositions} have failed in a row. */
  private long failureCount;

  /** Resumes the pass that {@code disk} records, if any. The first of {@code parts} is the log. */
  Scrub(Disk disk, List<Part> parts) {
    this.parts = new ArrayDeque<>(parts);
    this.log = parts.getFirst();
    this.progressFile = new ChunkFile(disk, "scrub-position");
    for (Bytes chunk : progressFile.readChunks()) {
      position = new Decoder(chunk).readLong();
    }
    savedPosition = position;
  }

  /**
   * Checks about {@code maxBytes} more, and returns false once the pass is complete.
   *
   * @throws DamagedStoreException if it finds damage that only the next opening of the store
   *     repairs
   */
  public boolean checkNextBytes(long maxBytes) {
    try {
      checkItems(maxBytes);
    } catch (HistoryUnavailableException _) {
      // The archive cannot be read. A later call retries.
      if (isInLog) {
        skippedPositions.add(position);
        position = Positions.getNextSegmentStart(position);
      } else if (parts.isEmpty()) {
        skippedPositions.addLast(skippedPositions.getFirst());
        failureCount++;
      }
    }
    if (!skippedPositions.isEmpty()) {
      savePosition(Positions.getSegmentStart(Collections.min(skippedPositions)));
    } else if (isInLog || parts.isEmpty()) {
      savePosition(Positions.getSegmentStart(position));
    }
    return !parts.isEmpty() || !skippedPositions.isEmpty();
  }

  /** Returns whether the archive keeps failing at everything that is left of the pass. */
  public boolean isStalled() {
    return failureCount > skippedPositions.size();
  }

  /** Makes a new pass start at the first segment, although the previous one is incomplete. */
  public void resetPosition() {
    position = 0;
  }

  private void savePosition(long segmentStart) {
    if (segmentStart != savedPosition) {
      progressFile.writeDraft(List.of(new Encoder().writeLong(segmentStart).toBytes()));
      progressFile.publishDraft();
      savedPosition = segmentStart;
    }
  }

  private void checkItems(long maxBytes) {
    for (long byteCount = 0; byteCount < maxBytes; ) {
      if (parts.isEmpty()) {
        if (skippedPositions.isEmpty()) {
          return;
        }
        byteCount += checkSkippedRecord();
      } else if (position >= parts.getFirst().endPosition()) {
        parts.removeFirst();
        isInLog = false;
        position = 0;
      } else {
        long next = parts.getFirst().checker().checkItem(position);
        byteCount += computeCost(position, next);
        position = next;
      }
    }
  }

  private long checkSkippedRecord() {
    long start = skippedPositions.getFirst();
    long next = log.checker().checkItem(start);
    skippedPositions.removeFirst();
    failureCount = 0;
    if (next < Math.min(Positions.getNextSegmentStart(start), log.endPosition())) {
      skippedPositions.addFirst(next);
    }
    return computeCost(start, next);
  }

  private static long computeCost(long start, long end) {
    return READ_COST_BYTES + Math.max(0, Positions.getOffset(end) - Positions.getOffset(start));
  }
}
