package org.zinnia.tierlog.protocol.state;

import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;

/**
 * An event in a member's feed. Most take three or four bytes, since every payment has two.
 *
 * <pre>
 * step (varint) | type id (1) | payload length (varint) | payload
 * </pre>
 *
 * <p>The step is 0 for a hook. Otherwise it is 1 more than the distance from the last index in the
 * batch, or from index 0. A varint is unsigned LEB128.
 *
 * @param index the log index of the instruction that emitted it, or {@link #NO_INDEX} for a hook
 */
public record FeedEvent(long index, int typeId, Bytes payload) {
  public static final long NO_INDEX = -1;
  public static final int MAX_HEADER_BYTES = 13;

  /** Encodes an event at {@code offset} without allocating it, and returns the offset after it. */
  public static int writeEvent(
      byte[] buffer, int offset, long lastIndex, long index, int typeId, byte[] payload) {
    int typeOffset = writeVarint(buffer, offset, index == NO_INDEX ? 0 : index - lastIndex + 1);
    buffer[typeOffset] = (byte) typeId;
    int payloadOffset = writeVarint(buffer, typeOffset + 1, payload.length);
    if (payload.length > 0) {
      System.arraycopy(payload, 0, buffer, payloadOffset, payload.length);
    }
    return payloadOffset + payload.length;
  }

  private static int writeVarint(byte[] buffer, int offset, long value) {
    for (; value >>> 7 != 0; value >>>= 7) {
      buffer[offset++] = (byte) (value | 0x80);
    }
    buffer[offset] = (byte) value;
    return offset + 1;
  }

  static FeedEvent decode(Decoder decoder, long lastIndex) {
    long step = readVarint(decoder);
    return new FeedEvent(
        step == 0 ? NO_INDEX : lastIndex + step - 1,
        decoder.readByte(),
        decoder.readFixedBytes((int) readVarint(decoder)));
  }

  private static long readVarint(Decoder decoder) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = decoder.readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }
}
