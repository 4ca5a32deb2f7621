package org.zinnia.tierlog.dissemination.chunk;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

/** The consecutive chunks of one bundle, from its first byte on. */
final class ChunkBuffer {
  private final List<Bytes> parts = new ArrayList<>();
  private int byteCount;

  ChunkBuffer(Bytes prefix) {
    parts.add(prefix);
    byteCount = prefix.getLength();
  }

  static Bytes sliceChunk(Bytes bundle, int offset) {
    return bundle.slice(offset, Math.min(Limits.CHUNK_BYTES, bundle.getLength() - offset));
  }

  int getByteCount() {
    return byteCount;
  }

  /** Nothing follows a short chunk, which bounds the number of chunks. */
  boolean isContinuedBy(DisseminationMessage.Chunk chunk) {
    return chunk.offset() == byteCount
        && byteCount % Limits.CHUNK_BYTES == 0
        && !chunk.bytes().isEmpty()
        && byteCount + chunk.bytes().getLength() <= Limits.MAX_BUNDLE_BYTES;
  }

  void appendChunk(DisseminationMessage.Chunk chunk) {
    Checks.checkState(
        isContinuedBy(chunk), "chunk has offset %s, expected %s", chunk.offset(), byteCount);
    parts.add(chunk.bytes());
    byteCount += chunk.bytes().getLength();
  }

  Bytes toBytes() {
    Encoder encoder = new Encoder(byteCount);
    parts.forEach(encoder::writeFixedBytes);
    return encoder.toBytes();
  }
}
