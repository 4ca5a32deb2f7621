package org.zinnia.tierlog.replica.sync;

import java.util.Arrays;
import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The bytes that {@link ChunkAssembler} splits: a count, and each chunk after its length.
 * Thread-safe.
 */
final class StateEncoding {
  private final List<Bytes> chunks;

  /** The offset of each chunk's length, and then of the end. */
  private final long[] offsets;

  StateEncoding(List<Bytes> chunks) {
    this.chunks = chunks;
    int[] byteCounts = ChunkList.streamByteCounts(chunks).toArray();
    offsets = new long[byteCounts.length + 1];
    offsets[0] = Integer.BYTES;
    for (int index = 0; index < byteCounts.length; index++) {
      offsets[index + 1] = offsets[index] + Integer.BYTES + byteCounts[index];
    }
  }

  long getByteCount() {
    return offsets[chunks.size()];
  }

  /** Loads only the chunks that the range overlaps. Returns no bytes if it exceeds the encoding. */
  Bytes readRange(long offset, int length) {
    if (length > getByteCount() - offset) {
      return Bytes.EMPTY;
    }
    int position = Arrays.binarySearch(offsets, offset);
    byte[] range = new byte[length];
    copyOverlap(new Encoder().writeInt(chunks.size()).toBytes(), -offset, range);
    for (int index = Math.max(0, position < 0 ? -position - 2 : position);
        offsets[index] < offset + length;
        index++) {
      Bytes chunk = chunks.get(index);
      copyOverlap(
          new Encoder().writeInt(chunk.getLength()).toBytes(), offsets[index] - offset, range);
      copyOverlap(chunk, offsets[index] + Integer.BYTES - offset, range);
    }
    return Bytes.wrap(range);
  }

  /**
   * Copies the part of {@code field} that lies in {@code range}, in which it starts at {@code
   * offset}.
   */
  private static void copyOverlap(Bytes field, long offset, byte[] range) {
    long start = Math.max(0, offset);
    long end = Math.min(range.length, offset + field.getLength());
    if (start < end) {
      field.slice((int) (start - offset), (int) (end - start)).copyTo(range, (int) start);
    }
  }
}
