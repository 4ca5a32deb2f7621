package org.zinnia.tierlog.protocol.state;

import java.nio.ByteBuffer;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;

/**
 * An event in a member's feed.
 *
 * <pre>
 * log index (8) | type id (1) | payload length (2) | payload
 * </pre>
 *
 * @param index the log index of the instruction that emitted it, or {@link #NO_INDEX} for a hook
 */
public record FeedEvent(long index, int typeId, Bytes payload) {
  public static final long NO_INDEX = -1;
  public static final int HEADER_BYTES = Long.BYTES + 1 + Short.BYTES;

  /** Encodes an event without allocating it. */
  public static void writeEvent(ByteBuffer buffer, long index, int typeId, byte[] payload) {
    buffer.putLong(index).put((byte) typeId).putShort((short) payload.length);
    if (payload.length > 0) {
      buffer.put(payload);
    }
  }

  /** Returns the offset that follows the event at {@code offset}. */
  public static int readEndOffset(ByteBuffer buffer, int offset) {
    return offset
        + HEADER_BYTES
        + Short.toUnsignedInt(buffer.getShort(offset + HEADER_BYTES - Short.BYTES));
  }

  static FeedEvent decode(Decoder decoder) {
    ByteBuffer header = decoder.readFixedBytes(HEADER_BYTES).asByteBuffer();
    return new FeedEvent(
        header.getLong(),
        Byte.toUnsignedInt(header.get()),
        decoder.readFixedBytes(Short.toUnsignedInt(header.getShort())));
  }
}
