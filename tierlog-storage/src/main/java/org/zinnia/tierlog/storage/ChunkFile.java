package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.codec.Decoder;

/** A file that is replaced atomically: one frame per chunk, tagged with the number that follow. */
record ChunkFile(Disk disk, String name) {
  /** One sync of a whole large state would hold up the log's syncs on the same disk. */
  private static final int MAX_UNSYNCED_BYTES = 16 << 20;

  /** Writes and syncs the next version, which {@link #publishDraft} makes the current one. */
  void writeDraft(List<Bytes> chunks) {
    ChunkSink draft = openDraft();
    for (int index = 0; index < chunks.size(); index++) {
      draft.appendChunk(chunks.get(index), chunks.size() - 1 - index);
    }
  }

  /** Starts the next version. Its last chunk syncs it, and finishing publishes it. */
  ChunkSink openDraft() {
    // A crash may have left a draft behind.
    deleteDraft();
    return new ChunkSink() {
      private long offset;
      private long syncedOffset;

      @Override
      public void appendChunk(Bytes chunk, int remainingCount) {
        List<Bytes> parts =
            Frame.encode(offset, out -> out.writeInt(remainingCount), List.of(chunk));
        try (DiskFile file = disk.openFile(getDraftName())) {
          file.write(offset, parts);
          if (remainingCount == 0 || offset - syncedOffset >= MAX_UNSYNCED_BYTES) {
            file.sync();
            syncedOffset = offset;
          }
        }
        offset += Frame.countBytes(parts);
      }

      @Override
      public List<Bytes> finishChunks() {
        publishDraft();
        return openChunks();
      }
    };
  }

  void publishDraft() {
    disk.renameFile(getDraftName(), name);
    disk.syncDirectory();
  }

  /** Returns no chunks if the file is missing or any part of it is damaged. */
  List<Bytes> readChunks() {
    return readFrames((_, chunk) -> chunk);
  }

  /**
   * Like {@link #readChunks}, but retains none. An access throws {@link
   * HistoryUnavailableException} if the file has been damaged or replaced since.
   */
  List<Bytes> openChunks() {
    List<Frame> frames = readFrames((frame, _) -> frame);
    return new ChunkList(
        frames.stream().mapToInt(Frame::payloadLength),
        index -> {
          Frame frame = frames.get(index);
          Bytes chunk = frame.readPayload(disk, name, frame.address());
          if (chunk == null) {
            throw new HistoryUnavailableException("chunk " + index + " of " + name);
          }
          return chunk;
        });
  }

  private <T> List<T> readFrames(BiFunction<Frame, Bytes, T> mapper) {
    List<T> results = new ArrayList<>();
    for (long offset = 0; ; ) {
      Frame frame = Frame.readHeader(disk, name, offset, offset, Integer.BYTES);
      Bytes chunk = frame == null ? null : frame.readPayload(disk, name, offset);
      if (frame == null || chunk == null) {
        return List.of();
      }
      results.add(mapper.apply(frame, chunk));
      if (new Decoder(frame.tag()).readInt() == 0) {
        return results;
      }
      offset = frame.getEndAddress();
    }
  }

  void deleteDraft() {
    disk.deleteFile(getDraftName());
  }

  void deleteDurably() {
    disk.deleteFile(name);
    disk.syncDirectory();
  }

  private String getDraftName() {
    return name + ".draft";
  }
}
