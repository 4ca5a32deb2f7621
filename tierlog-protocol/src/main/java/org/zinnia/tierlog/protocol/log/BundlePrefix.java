package org.zinnia.tierlog.protocol.log;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The start of a bundle and of its header. The top two bits select the layout, so stored history
 * and receipts decode without their protocol version.
 *
 * <pre>
 * versions 1 to 3: member (4) | stream (4)
 * version 4:       0x8000 + member (2) | stream (2) | term (4, unsigned)
 * for a jar, from 5: 0xC000 + member (2) | stream (2) | term (4, unsigned) | application id (8)
 * </pre>
 */
record BundlePrefix(StreamId stream, long term, long applicationId) implements Encodable {
  private static final int TERM_FLAG = Integer.MIN_VALUE;
  private static final int JAR_FLAG = TERM_FLAG >>> 1;

  static BundlePrefix decode(Decoder decoder) {
    int firstWord = decoder.readInt();
    int secondWord = decoder.readInt();
    if ((firstWord & TERM_FLAG) == 0) {
      return new BundlePrefix(
          new StreamId(firstWord, secondWord), BundleHeader.NO_TERM, ApplicationSpec.UNNAMED_ID);
    }
    long applicationId = ApplicationSpec.UNNAMED_ID;
    if ((firstWord & JAR_FLAG) != 0) {
      applicationId = decoder.readLong();
      Checks.checkArgument(
          applicationId != ApplicationSpec.UNNAMED_ID, "a named application has the id 0");
    }
    return new BundlePrefix(
        new StreamId(
            (firstWord & ~(TERM_FLAG | JAR_FLAG)) >>> Short.SIZE,
            Short.toUnsignedInt((short) firstWord)),
        Integer.toUnsignedLong(secondWord),
        applicationId);
  }

  @Override
  public void encode(Encoder encoder) {
    if (term == BundleHeader.NO_TERM) {
      encoder.write(stream);
      return;
    }
    int firstWord = TERM_FLAG | (stream.member() << Short.SIZE) | stream.stream();
    if (applicationId == ApplicationSpec.UNNAMED_ID) {
      encoder.writeInt(firstWord).writeInt((int) term);
    } else {
      encoder.writeInt(firstWord | JAR_FLAG).writeInt((int) term).writeLong(applicationId);
    }
  }
}
