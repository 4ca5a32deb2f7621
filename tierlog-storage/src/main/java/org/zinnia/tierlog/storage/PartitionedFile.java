package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.tierlog.core.port.BelowHorizonException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * A growing file that is stored as {@link FilePart}s of one size. Any thread reads, and one at a
 * time writes.
 */
final class PartitionedFile {
  private static final int COPY_BYTES = 1 << 20;

  private final DamageReporter reporter;
  private final Disk disk;
  private final String name;
  private final long partBytes;
  private final Set<String> unsyncedParts = new LinkedHashSet<>();
  private boolean hasWrittenMarker;

  /** The bytes below it may have been deleted. */
  private volatile long firstOffset;

  PartitionedFile(DamageReporter reporter, String name) {
    this.reporter = reporter;
    this.disk = reporter.disk();
    this.name = name;
    PartLayout layout = reporter.layout();
    boolean isUnsplit = layout.unsplitNames().contains(name);
    this.partBytes = isUnsplit && reporter.isReadOnly() ? Long.MAX_VALUE : layout.partBytes();
    if (isUnsplit && !reporter.isReadOnly()) {

      splitFirstPart();
      layout.unsplitNames().remove(name);
    }
  }

  /** The first part is truncated last, so the opening after a crash starts over. */
  private void splitFirstPart() {
    for (long offset = partBytes; offset < disk.getSize(name); offset += COPY_BYTES) {
      write(offset, List.of(disk.read(name, offset, COPY_BYTES)));
    }
    sync();
    disk.syncDirectory();
    try (DiskFile file = disk.openFile(name)) {
      file.truncate(partBytes);
      file.sync();
    }
  }

  String getName() {
    return name;
  }

  long getPartBytes() {
    return partBytes;
  }

  long getFirstOffset() {
    return firstOffset;
  }

  /** Returns the first part that has a byte which is not pruned. */
  FilePart getFirstPart() {
    return new FilePart(name, firstOffset / partBytes);
  }

  void pruneBelow(long offset) {
    firstOffset = offset;
  }

  /** Reads {@code length} bytes, or fewer if a part ends before them. */
  Bytes read(long offset, int length) {
    if (countBytesInPart(offset, length) == length) {
      return disk.read(getPartName(offset), offset % partBytes, length);
    }
    Encoder out = new Encoder(length);
    for (int count = 0; count < length; ) {
      int expectedCount = countBytesInPart(offset + count, length - count);
      Bytes bytes = read(offset + count, expectedCount);
      out.writeFixedBytes(bytes);
      count = bytes.getLength() < expectedCount ? length : count + expectedCount;
    }
    return out.toBytes();
  }

  /** Writes the concatenation of {@code items}, with one write for each part. */
  void write(long offset, List<Bytes> items) {
    List<Bytes> group = new ArrayList<>();
    long groupOffset = offset;
    long endOffset = offset;
    for (Bytes item : items) {
      for (int start = 0; start < item.getLength(); ) {
        int count = countBytesInPart(endOffset, item.getLength() - start);
        group.add(item.slice(start, count));
        start += count;
        endOffset += count;
        if (endOffset % partBytes == 0) {
          writeGroup(groupOffset, group);
          group = new ArrayList<>();
          groupOffset = endOffset;
        }
      }
    }
    if (!group.isEmpty()) {
      writeGroup(groupOffset, group);
    }
  }

  private void writeGroup(long offset, List<Bytes> group) {
    if (!hasWrittenMarker && offset + Frame.countBytes(group) > partBytes / 2) {
      reporter.layout().writeMarker(disk);
      hasWrittenMarker = true;
    }
    try (DiskFile file = disk.openFile(getPartName(offset))) {
      file.write(offset % partBytes, group);
    }
    unsyncedParts.add(getPartName(offset));
  }

  /** Makes the written bytes durable, but not the names of the parts. */
  void sync() {
    for (String partName : unsyncedParts) {
      try (DiskFile file = disk.openFile(partName)) {
        file.sync();
      }
    }
    unsyncedParts.clear();
  }

  void truncate(long size) {
    try (DiskFile file = disk.openFile(getPartName(size))) {
      file.truncate(size % partBytes);
    }
    for (long offset = size + partBytes; disk.hasFile(getPartName(offset)); offset += partBytes) {
      disk.deleteFile(getPartName(offset));
    }
  }

  /**
   * Returns whether the last two parts below {@code size} are whole. Older ones may be archived,
   * and are left to the scrub.
   */
  boolean isComplete(long size) {
    return findMissingOffset(size) >= size;
  }

  /** Reports a part that was deleted or truncated, which a write at {@code size} would hide. */
  void checkSize(long size) {
    long offset = findMissingOffset(size);
    if (firstOffset <= offset && offset < size) {
      throw reportDamage(offset, 0);
    }
  }

  private long findMissingOffset(long size) {
    long offset = Math.max(firstOffset, ((size - 1) / partBytes - 1) * partBytes);
    while (offset < size) {
      long partStart = offset - offset % partBytes;
      long partSize = disk.getSize(getPartName(offset));
      if (partSize < partBytes) {
        return Math.max(offset, partStart + partSize);
      }
      offset = partStart + partBytes;
    }
    return offset;
  }

  /** Returns what a failed read throws. Its bytes may have been pruned since it started. */
  RuntimeException reportDamage(long offset, int byteCount) {
    return offset < firstOffset
        ? new BelowHorizonException("offset " + offset + " of " + name)
        : reporter.reportDamage(getPartName(offset), offset % partBytes, byteCount);
  }

  private int countBytesInPart(long offset, int length) {
    return (int) Math.min(length, partBytes - offset % partBytes);
  }

  private String getPartName(long offset) {
    return new FilePart(name, offset / partBytes).getName();
  }
}
