package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;

/** A file that is replaced atomically: one frame per chunk, tagged with the number that follow. */
record ChunkFile(Disk disk, String name) {
  /** Writes and syncs the next version, which {@link #publishDraft} makes the current one. */
  void writeDraft(List<Bytes> chunks) {
    // A crash may have left a draft behind.
    disk.deleteFile(getDraftName());
    try (DiskFile file = disk.openFile(getDraftName())) {
      long offset = 0;
      for (int i = 0; i < chunks.size(); i++) {
        int remainingCount = chunks.size() - 1 - i;
        List<Bytes> parts =
            Frame.encode(offset, out -> out.writeInt(remainingCount), List.of(chunks.get(i)));
        file.write(offset, parts);
        offset += Frame.countBytes(parts);
      }
      file.sync();
    }
  }

  void publishDraft() {
    disk.renameFile(getDraftName(), name);
    disk.syncDirectory();
  }

  /** Returns no chunks if the file is missing or any part of it is damaged. */
  List<Bytes> readChunks() {
    List<Bytes> chunks = new ArrayList<>();
    for (long offset = 0; ; ) {
      Frame frame = Frame.readHeader(disk, name, offset, offset, Integer.BYTES);
      Bytes chunk = frame == null ? null : frame.readPayload(disk, name, offset);
      if (frame == null || chunk == null) {
        return List.of();
      }
      chunks.add(chunk);
      if (new Decoder(frame.tag()).readInt() == 0) {
        return chunks;
      }
      offset = frame.getEndAddress();
    }
  }

  void deleteDurably() {
    disk.deleteFile(name);
    disk.syncDirectory();
  }

  private String getDraftName() {
    return name + ".draft";
  }
}
