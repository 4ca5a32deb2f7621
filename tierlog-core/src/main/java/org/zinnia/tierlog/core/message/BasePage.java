package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * A part of one chunk of the state at a {@link Horizon}.
 *
 * @param bytes has {@link #MAX_BYTES} unless it ends its chunk
 * @param nextCursor names the next page to the same store. It is 0 after the last page, and the
 *     cursor 0 names the first
 */
public record BasePage(Bytes bytes, boolean endsChunk, int laterChunkCount, long nextCursor)
    implements Encodable {
  public static final int MAX_BYTES = 1 << 20;

  public BasePage {
    Checks.checkRange("page size in bytes", bytes.getLength(), 0, MAX_BYTES);
  }

  public static BasePage decode(Decoder in) {
    return new BasePage(in.readBytes(MAX_BYTES), in.readBoolean(), in.readInt(), in.readLong());
  }

  @Override
  public void encode(Encoder out) {
    out.writeBytes(bytes).writeBoolean(endsChunk).writeInt(laterChunkCount).writeLong(nextCursor);
  }
}
