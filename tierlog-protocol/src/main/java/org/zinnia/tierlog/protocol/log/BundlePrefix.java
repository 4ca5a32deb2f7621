package org.zinnia.tierlog.protocol.log;

import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The first eight bytes of a bundle and of its header. The top bit selects the layout, so stored
 * history and receipts decode without their protocol version.
 *
 * <pre>
 * versions 1 to 3: member (4) | stream (4)
 * version 4:       0x8000 + member (2) | stream (2) | term (4, unsigned)
 * </pre>
 */
record BundlePrefix(StreamId stream, long term) implements Encodable {
  private static final int TERM_FLAG = Integer.MIN_VALUE;

  static BundlePrefix decode(Decoder decoder) {
    int firstWord = decoder.readInt();
    int secondWord = decoder.readInt();
    if ((firstWord & TERM_FLAG) == 0) {
      return new BundlePrefix(new StreamId(firstWord, secondWord), BundleHeader.NO_TERM);
    }
    return new BundlePrefix(
        new StreamId(
            (firstWord & ~TERM_FLAG) >>> Short.SIZE, Short.toUnsignedInt((short) firstWord)),
        Integer.toUnsignedLong(secondWord));
  }

  @Override
  public void encode(Encoder encoder) {
    if (term == BundleHeader.NO_TERM) {
      encoder.write(stream);
    } else {
      encoder
          .writeInt(TERM_FLAG | (stream.member() << Short.SIZE) | stream.stream())
          .writeInt((int) term);
    }
  }
}
