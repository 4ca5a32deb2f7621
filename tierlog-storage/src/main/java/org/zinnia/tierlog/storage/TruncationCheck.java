package org.zinnia.tierlog.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.zinnia.tierlog.core.port.DamagedStoreException;

/**
 * Notices that another process has truncated a file just before a write at its end. That write
 * restores the size, and the gap reads as zeros. If the gap held anything but zeros, it held the
 * last such byte below the write, so reading that one byte back suffices.
 */
final class TruncationCheck {
  private final Path path;
  private final FileChannel content;

  /** Offsets of bytes that are not zero, or -1: the last one, and the last in an earlier block. */
  private long lastOffset = -1;

  private long earlierBlockOffset = -1;

  /** {@code content} reads the file, which may already have bytes. */
  TruncationCheck(Path path, FileChannel content) throws IOException {
    this.path = path;
    this.content = content;
    for (long end = content.size(); end > 0 && earlierBlockOffset < 0; ) {
      long start = AppendRing.alignDown(end - 1);
      ByteBuffer block = ByteBuffer.allocate((int) (end - start));
      content.read(block, start);
      long found = findLastNonZero(block, start, end);
      earlierBlockOffset = lastOffset < 0 ? -1 : found;
      lastOffset = Math.max(lastOffset, found);
      end = start;
    }
  }

  /**
   * Checks the file after {@code written}, from its index 0 to its limit, has gone to {@code
   * offset}. That is the earlier end, or the start of the block that held it.
   *
   * @throws DamagedStoreException if the file has lost a byte below {@code offset}
   */
  void checkWrite(ByteBuffer written, long offset) throws IOException {
    long checkedOffset = lastOffset < offset ? lastOffset : earlierBlockOffset;
    ByteBuffer actual = ByteBuffer.allocate(1);
    if (checkedOffset >= 0 && (content.read(actual, checkedOffset) < 1 || actual.get(0) == 0)) {
      throw new DamagedStoreException(
          "%s was truncated below offset %d while it was open".formatted(path, checkedOffset));
    }
    long found = findLastNonZero(written, offset, offset + written.limit());
    if (found >= 0) {
      long blockStart = AppendRing.alignDown(found);
      earlierBlockOffset =
          Math.max(
              findLastNonZero(written, offset, blockStart),
              lastOffset < blockStart ? lastOffset : earlierBlockOffset);
      lastOffset = found;
    }
  }

  /** Returns a file offset below {@code end}, or -1. {@code bytes} start at {@code start}. */
  private static long findLastNonZero(ByteBuffer bytes, long start, long end) {
    for (long offset = end - 1; offset >= start; offset--) {
      if (bytes.get((int) (offset - start)) != 0) {
        return offset;
      }
    }
    return -1;
  }
}
