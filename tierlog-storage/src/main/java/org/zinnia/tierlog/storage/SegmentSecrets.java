package org.zinnia.tierlog.storage;

import java.util.Optional;
import org.zinnia.tierlog.protocol.codec.Decoder;

/**
 * The {@link RecordStamp#secret} of each segment. A reader of the archive learns only those of
 * sealed segments, to which no client can add anything. The file keeps them for a search in a
 * segment whose first frames are damaged.
 */
final class SegmentSecrets {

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
    if (findSecret(disk, Positions.getSegmentStart(start - 1))
        .or(() -> findFirstSecret(disk))
        .isEmpty()) {
      SegmentTable.SECRETS.writeValue(disk, 0, out -> out.writeLong(previousSecret));
    }
    SegmentTable.SECRETS.writeValue(disk, start, out -> out.writeLong(secret));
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

  private static Optional<Long> readEntry(Disk disk, long start) {
    return Optional.ofNullable(SegmentTable.SECRETS.findValue(disk, start))
        .map(value -> new Decoder(value).readLong());
  }

  static boolean areOfOneLog(long first, long second) {
    return ((first ^ second) & LOG_MASK) == 0;
  }
}
