package org.zinnia.tierlog.core.port;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Collects the chunks of a state as they are downloaded. It needs no closing. */
public interface ChunkSink {
  /** Returns a sink that keeps the chunks in the heap. */
  static ChunkSink createInMemory() {
    List<Bytes> chunks = new ArrayList<>();
    return new ChunkSink() {
      @Override
      public void appendChunk(Bytes chunk, int remainingCount) {
        chunks.add(chunk);
      }

      @Override
      public List<Bytes> finishChunks() {
        return List.copyOf(chunks);
      }
    };
  }

  /** {@code remainingCount} is the number of chunks that follow. */
  void appendChunk(Bytes chunk, int remainingCount);

  /** Returns all chunks, after the last one. */
  List<Bytes> finishChunks();
}
