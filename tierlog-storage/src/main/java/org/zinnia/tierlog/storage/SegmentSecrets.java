package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.Optional;
import org.zinnia.tierlog.protocol.codec.Decoder;

/**
 * The {@link RecordStamp#secret} of each segment. A reader of the archive learns only those of
 * sealed segments, to which no client can add anything. The file keeps them for a search in a
 * segment whose first frames are damaged.
 */
final class SegmentSecrets {
  private static final String FILE_NAME = "segment-secrets";

  /** The bits that all secrets of one log share. */
  private static final long LOG_MASK = -1L << 48;

  private SegmentSecrets() {}

  /**
   * Draws and records the secret of the segment at {@code start}. The caller syncs the directory.
   */
  static long createSecret(Disk disk, long start, long previousSecret) {
    // A simulated disk always draws the same number.
    long secret =
        (previousSecret & LOG_MASK)
            | ((disk.drawSecret() + Positions.getSegmentNumber(start)) & ~LOG_MASK);
    try (DiskFile file = disk.openFile(FILE_NAME)) {
      if (findFirstSecret(disk).isEmpty()) {
        writeEntry(file, 0, previousSecret);
      }
      writeEntry(file, start, secret);
      file.sync();
    }
    return secret;
  }

  static Optional<Long> findSecret(Disk disk, long start) {
    return start == 0 ? Optional.empty() : readEntry(disk, start);
  }

  /**
   * Returns the secret before the first recorded one: that of the first segment, or of all that an
   * earlier release has started.
   */
  static Optional<Long> findFirstSecret(Disk disk) {
    return readEntry(disk, 0);
  }

  private static void writeEntry(DiskFile file, long start, long secret) {
    file.write(getOffset(start), Frame.encode(start, out -> out.writeLong(secret), List.of()));
  }

  private static Optional<Long> readEntry(Disk disk, long start) {
    return Optional.ofNullable(
            Frame.readHeader(disk, FILE_NAME, getOffset(start), start, Long.BYTES))
        .map(frame -> new Decoder(frame.tag()).readLong());
  }

  static boolean areOfOneLog(long first, long second) {
    return ((first ^ second) & LOG_MASK) == 0;
  }

  private static long getOffset(long start) {
    return (long) Positions.getSegmentNumber(start) * Frame.getHeaderBytes(Long.BYTES);
  }
}
