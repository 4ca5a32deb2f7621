package org.zinnia.tierlog.replica.sync;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;

/**
 * Splits a state's encoding into its chunks as it arrives, and checks the application's at once. So
 * the size that a source announces allocates nothing, and a lie costs at most two unverified
 * chunks.
 */
final class ChunkAssembler {
  private static final int UNKNOWN = -1;

  private final Consumer<Bytes> chunkCheck;
  private final ChunkSink sink;
  private int completeCount;

  /** The field that is arriving: the chunk count, a chunk's length, or a chunk. */
  private ByteBuffer field = ByteBuffer.allocate(Integer.BYTES);

  private boolean isInChunk;
  private int chunkCount = UNKNOWN;
  private long byteCount;

  /** {@code chunkCheck} is a result of {@link StateTransfer#createChunkCheck}. */
  ChunkAssembler(Consumer<Bytes> chunkCheck, ChunkSink sink) {
    this.sink = sink;
    this.chunkCheck = chunkCheck;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Throws {@link IllegalArgumentException} or {@link DecodeException} for invalid bytes. */
  void addBytes(Bytes bytes) {
    byteCount += bytes.getLength();
    for (int offset = 0; offset < bytes.getLength(); ) {
      Checks.checkArgument(completeCount != chunkCount, "bytes follow the last chunk");
      int length = Math.min(field.remaining(), bytes.getLength() - offset);
      field.put(bytes.slice(offset, length).asByteBuffer());
      offset += length;
      if (!field.hasRemaining()) {
        field = ByteBuffer.allocate(completeField());
      }
    }
  }

  /** Returns the length of the next field. */
  private int completeField() {
    if (chunkCount == UNKNOWN) {
      Checks.checkRange("chunk count", field.getInt(0), 1, StateTransfer.MAX_CHUNKS);
      chunkCount = field.getInt(0);
      return Integer.BYTES;
    }
    isInChunk = !isInChunk;
    if (isInChunk) {
      Checks.checkRange("chunk size in bytes", field.getInt(0), 1, StateTransfer.MAX_CHUNK_BYTES);
      return field.getInt(0);
    }
    Bytes chunk = Bytes.wrap(field.array());
    if (completeCount > 0) {
      chunkCheck.accept(chunk);
    }
    completeCount++;
    sink.appendChunk(chunk, chunkCount - completeCount);
    return Integer.BYTES;
  }

  /** Returns the chunks, or throws {@link IllegalArgumentException} if one is incomplete. */
  List<Bytes> getChunks() {
    Checks.checkRange("number of complete chunks", completeCount, chunkCount, chunkCount);
    return sink.finishChunks();
  }
}
