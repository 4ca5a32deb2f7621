package org.zinnia.tierlog.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;

/**
 * A value for each segment, in {@link FilePart}s that pruning deletes. They are never archived,
 * since they tell the archive's segments from another log's.
 */
record SegmentTable(String fileName, int valueBytes) {
  static final SegmentTable ENDS = new SegmentTable("segment-ends", SegmentIdentity.BYTES);
  static final SegmentTable SECRETS = new SegmentTable("segment-secrets", Long.BYTES);
  private static final int SEGMENTS_PER_PART = 1024;

  /** Returns null if the value of the segment at {@code start} is missing or damaged. */
  @Nullable Bytes findValue(Disk disk, long start) {
    Frame frame =
        Frame.readHeader(disk, getPart(start).getName(), getOffset(start), start, valueBytes);
    if (frame == null) {
      // Releases up to 0.3.0 wrote all values to the first part.
      frame =
          Frame.readHeader(
              disk,
              fileName,
              Positions.getSegmentNumber(start) * getEntryBytes(),
              start,
              valueBytes);
    }
    return frame == null ? null : frame.tag();
  }

  /** The caller syncs the directory. */
  void writeValue(Disk disk, long start, Encodable value) {
    try (DiskFile file = disk.openFile(getPart(start).getName())) {
      file.write(getOffset(start), Frame.encode(start, value, List.of()));
      file.sync();
    }
  }

  /** Removes the values of the segments from {@code start} on. The caller syncs the directory. */
  void removeFrom(Disk disk, long start) {
    truncateFile(disk, fileName, Positions.getSegmentNumber(start) * getEntryBytes());
    truncateFile(disk, getPart(start).getName(), getOffset(start));
    for (long number = getPart(start).number() + 1;
        disk.hasFile(new FilePart(fileName, number).getName());
        number++) {
      disk.deleteFile(new FilePart(fileName, number).getName());
    }
  }

  FilePart getPart(long position) {
    return new FilePart(fileName, Positions.getSegmentNumber(position) / SEGMENTS_PER_PART);
  }

  private static void truncateFile(Disk disk, String name, long size) {
    if (disk.getSize(name) > size) {
      try (DiskFile file = disk.openFile(name)) {
        file.truncate(size);
        file.sync();
      }
    }
  }

  private long getOffset(long start) {
    return (Positions.getSegmentNumber(start) % SEGMENTS_PER_PART) * getEntryBytes();
  }

  private long getEntryBytes() {
    return Frame.getHeaderBytes(valueBytes);
  }
}
