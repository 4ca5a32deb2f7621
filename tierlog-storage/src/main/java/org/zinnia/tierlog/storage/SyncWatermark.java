package org.zinnia.tierlog.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Decoder;

/**
 * A lower bound on the synced position, overwritten in place after each sync of the log. It is not
 * synced itself then, since an old or torn value is still a lower bound. It is the only evidence of
 * damage to the last group commit, and of a log that has lost its end.
 */
final class SyncWatermark {
  static final String FILE_NAME = "synced";

  private SyncWatermark() {}

  /** Returns null if the file is missing or damaged. */
  static @Nullable RecordStamp readStamp(Disk disk) {
    Frame frame = Frame.readHeader(disk, FILE_NAME, 0, 0, RecordStamp.BYTES);
    return frame == null ? null : Decoder.decodeAll(frame.tag(), RecordStamp::decode);
  }

  static void writeStamp(DiskFile file, RecordStamp stamp) {
    file.write(0, Frame.encode(0, stamp, List.of()));
  }

  static void writeStampDurably(Disk disk, RecordStamp stamp) {
    try (DiskFile file = disk.openFile(FILE_NAME)) {
      writeStamp(file, stamp);
      file.sync();
    }
    disk.syncDirectory();
  }
}
