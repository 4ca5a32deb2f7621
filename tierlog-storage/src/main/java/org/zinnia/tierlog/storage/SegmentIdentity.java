package org.zinnia.tierlog.storage;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The position and the stamp of a sealed segment's end record. They differ between two logs, and
 * between the branches that a restored copy of a data directory makes of one log.
 */
record SegmentIdentity(long endPosition, RecordStamp stamp) implements Encodable {
  static final int BYTES = Long.BYTES + RecordStamp.BYTES;

  /** Returns null unless the segment has an intact header and end record. */
  static @Nullable SegmentIdentity readIdentity(FileSource files, long start) {
    SegmentIdentity end = readEnd(files, start);
    RecordStamp header = readHeaderStamp(files, start);
    return end != null && header != null && header.secret() == end.stamp().secret() ? end : null;
  }

  /** Like {@link #readIdentity}, whatever the header is. */
  static @Nullable SegmentIdentity readEnd(FileSource files, long start) {
    String name = Positions.getFileName(start);
    // A crash can leave a block of zeros after the end record, whose last byte is not zero.
    int maxTailBytes = AppendRing.BLOCK_BYTES + 1;
    long tailOffset = Math.max(0, files.getSize(name) - maxTailBytes);
    Bytes tail = files.read(name, tailOffset, maxTailBytes);
    int length = tail.getLength();
    while (length > 0 && tail.getByte(length - 1) == 0) {
      length--;
    }
    long position = start + Math.max(0, tailOffset + length - SegmentCheck.END_RECORD_BYTES);
    SegmentReader.Result last = new SegmentReader(new ReadOnlyDisk(files)).readRecord(position);
    return last != null && last.record() instanceof LogRecord.SegmentEnd
        ? new SegmentIdentity(position, last.stamp())
        : null;
  }

  /** Returns null if the segment's header is missing or damaged. */
  static @Nullable RecordStamp readHeaderStamp(FileSource files, long start) {
    return new SegmentReader(new ReadOnlyDisk(files)).readStamp(start);
  }

  static SegmentIdentity decode(Decoder in) {
    return new SegmentIdentity(in.readLong(), RecordStamp.decode(in));
  }

  /**
   * Returns whether the next segment's header followed another version of this segment. It has the
   * synced position and version of the end record before it, unless the store was opened between
   * the two.
   */
  boolean isContradictedBy(@Nullable RecordStamp nextHeader) {
    return nextHeader != null
        && SegmentSecrets.areOfOneLog(nextHeader.secret(), stamp.secret())
        && nextHeader.syncedPosition() < Positions.getNextSegmentStart(endPosition)
        && (nextHeader.syncedPosition() != stamp.syncedPosition()
            || nextHeader.safetyVersion() != stamp.safetyVersion());
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(endPosition).write(stamp);
  }
}
