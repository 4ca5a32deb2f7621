package org.zinnia.tierlog.storage.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * A file of a {@link MemoryDisk}: immutable extents, and an undo log of the unsynced changes. Large
 * parts are kept by reference, so simulated replicas that store the same batch share its body.
 */
final class MemoryFile {
  private static final int MIN_SHARED_BYTES = 1024;

  private sealed interface Change {}

  private record Write(long offset, Bytes bytes) implements Change {}

  private record Truncation(long size) implements Change {}

  private record UnsyncedChange(Change change, long oldSize, Write overwritten) {}

  /** Disjoint extents by offset. Gaps read as zeros. */
  private final TreeMap<Long, Bytes> extents = new TreeMap<>();

  private final List<UnsyncedChange> unsynced = new ArrayList<>();
  private long size;

  long getSize() {
    return size;
  }

  Bytes read(long offset, long length) {
    int byteCount = Math.toIntExact(Math.clamp(size - offset, 0, length));
    if (byteCount == 0) {
      return Bytes.EMPTY;
    }
    long end = offset + byteCount;
    Map.Entry<Long, Bytes> first = extents.floorEntry(offset);
    if (first != null && end <= first.getKey() + first.getValue().getLength()) {
      return first.getValue().slice((int) (offset - first.getKey()), byteCount);
    }
    byte[] array = new byte[byteCount];
    extents
        .subMap(first == null ? offset : first.getKey(), end)
        .forEach(
            (extentOffset, extent) -> {
              long start = Math.max(offset, extentOffset);
              long count = Math.min(end, extentOffset + extent.getLength()) - start;
              if (count > 0) {
                extent
                    .slice((int) (start - extentOffset), (int) count)
                    .copyTo(array, (int) (start - offset));
              }
            });
    return Bytes.wrap(array);
  }

  void write(long offset, List<Bytes> parts) {
    long nextOffset = offset;
    for (Bytes extent : mergeSmallParts(parts)) {
      Write write = new Write(nextOffset, extent);
      unsynced.add(
          new UnsyncedChange(
              write, size, new Write(nextOffset, read(nextOffset, extent.getLength()))));
      applyChange(write);
      nextOffset += extent.getLength();
    }
  }

  void truncate(long newSize) {
    Truncation truncation = new Truncation(newSize);
    unsynced.add(new UnsyncedChange(truncation, size, new Write(newSize, read(newSize, size))));
    applyChange(truncation);
  }

  void sync() {
    unsynced.clear();
  }

  /**
   * Undoes the unsynced changes, then repeats a random subset of them, some writes only in part.
   */
  void cutPower(RandomGenerator random) {
    for (UnsyncedChange entry : unsynced.reversed()) {
      applyChange(entry.overwritten());
      applyChange(new Truncation(entry.oldSize()));
      size = entry.oldSize();
    }
    int keptCount = random.nextInt(unsynced.size() + 1);
    boolean isReordered = random.nextBoolean();
    for (int i = 0; i < unsynced.size(); i++) {
      Change change = unsynced.get(i).change();
      if (i < keptCount) {
        applyChange(change);
      } else if ((i == keptCount || isReordered) && random.nextBoolean()) {
        applyChange(change instanceof Write write ? tearWrite(write, random) : change);
      }
    }
    unsynced.clear();
  }

  /** Inverts a byte, as a fault of the medium would: it is not an unsynced change. */
  void flipByte(long offset) {
    applyChange(new Write(offset, Bytes.wrap(new byte[] {(byte) ~read(offset, 1).getByte(0)})));
  }

  /** Returns a file with the current content, all of it durable. */
  MemoryFile copy() {
    MemoryFile copy = new MemoryFile();
    copy.extents.putAll(extents);
    copy.size = size;
    return copy;
  }

  private static Write tearWrite(Write write, RandomGenerator random) {
    int length = write.bytes().getLength();
    int start = random.nextBoolean() ? 0 : random.nextInt(length);
    int end = random.nextBoolean() ? length : random.nextInt(start, length);
    return new Write(write.offset() + start, write.bytes().slice(start, end - start));
  }

  private void applyChange(Change change) {
    switch (change) {
      case Write(long offset, Bytes bytes) -> {
        if (!bytes.isEmpty()) {
          removeRange(offset, offset + bytes.getLength());
          extents.put(offset, bytes);
          size = Math.max(size, offset + bytes.getLength());
        }
      }
      case Truncation(long newSize) -> {
        removeRange(newSize, Long.MAX_VALUE);
        size = Math.min(size, newSize);
      }
    }
  }

  private void removeRange(long start, long end) {
    if (start < size) {
      splitExtent(start);
      splitExtent(end);
      extents.subMap(start, end).clear();
    }
  }

  private void splitExtent(long offset) {
    Map.Entry<Long, Bytes> entry = extents.lowerEntry(offset);
    if (entry != null && offset - entry.getKey() < entry.getValue().getLength()) {
      Bytes extent = entry.getValue();
      int headLength = (int) (offset - entry.getKey());
      extents.put(entry.getKey(), extent.slice(0, headLength));
      extents.put(offset, extent.slice(headLength, extent.getLength() - headLength));
    }
  }

  private static List<Bytes> mergeSmallParts(List<Bytes> parts) {
    List<Bytes> merged = new ArrayList<>();
    Encoder smallParts = new Encoder();
    for (Bytes part : parts) {
      if (part.getLength() < MIN_SHARED_BYTES) {
        smallParts.writeFixedBytes(part);
      } else {
        merged.add(smallParts.toBytes().copy());
        merged.add(part);
        smallParts = new Encoder();
      }
    }
    merged.add(smallParts.toBytes().copy());
    merged.removeIf(Bytes::isEmpty);
    return merged;
  }
}
