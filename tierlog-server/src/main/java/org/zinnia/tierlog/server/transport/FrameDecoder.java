package org.zinnia.tierlog.server.transport;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;

/**
 * Splits one connection's bytes into frames. It copies straight into the array that the message
 * keeps, where Netty's decoder would first accumulate the frame in a buffer of its own.
 */
final class FrameDecoder {
  /** A prefix alone allocates at most this much; the array then grows with the bytes received. */
  private static final int MAX_INITIAL_BYTES = 256 << 10;

  private static final int GROWTH_FACTOR = 4;
  private static final byte[] EMPTY = new byte[0];

  private int prefixByteCount;
  private long length;
  private byte[] body = EMPTY;
  private int bodyByteCount;

  /** Returns the memory that the unfinished frame occupies. */
  int getAllocatedBytes() {
    return body.length;
  }

  /**
   * Consumes bytes up to the end of the next frame. Returns its content, or null if it is
   * incomplete.
   *
   * @throws DecodeException if the prefix exceeds {@code maxBytes}
   */
  @Nullable Bytes readFrame(ByteBuf in, int maxBytes) {
    for (; prefixByteCount < Frame.PREFIX_BYTES; prefixByteCount++) {
      if (!in.isReadable()) {
        return null;
      }
      length = (length << Byte.SIZE) | in.readUnsignedByte();
    }
    if (length > maxBytes) {
      throw new DecodeException("frame has " + length + " bytes, expected at most " + maxBytes);
    }
    int count = Math.min(in.readableBytes(), (int) length - bodyByteCount);
    if (bodyByteCount + count > body.length) {
      int capacity = Math.max(MAX_INITIAL_BYTES, GROWTH_FACTOR * (bodyByteCount + count));
      body = Arrays.copyOf(body, Math.min((int) length, capacity));
    }
    in.readBytes(body, bodyByteCount, count);
    bodyByteCount += count;
    if (bodyByteCount < length) {
      return null;
    }
    Bytes frame = Bytes.wrap(body);
    prefixByteCount = 0;
    length = 0;
    body = EMPTY;
    bodyByteCount = 0;
    return frame;
  }
}
