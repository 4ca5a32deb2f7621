package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.core.message.ReplyMessage.ReplyDelivery;
import org.zinnia.tierlog.core.message.ReplyMessage.ReplyRequest;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;

/** Encodes and decodes a {@link ReplyMessage}. */
final class ReplyMessageCodec {
  /** The lowest type byte of these messages. */
  static final int FIRST_TYPE = 112;

  private static final int REPLY_REQUEST = FIRST_TYPE;
  private static final int REPLY_DELIVERY = FIRST_TYPE + 1;

  private ReplyMessageCodec() {}

  static void encode(ReplyMessage message, Encoder out) {
    switch (message) {
      case ReplyRequest m -> out.writeByte(REPLY_REQUEST).writeLong(m.height());
      case ReplyDelivery m ->
          out.writeByte(REPLY_DELIVERY).writeLong(m.height()).writeFixedBytes(m.signature());
    }
  }

  static ReplyMessage decode(int type, Decoder in) {
    return switch (type) {
      case REPLY_REQUEST -> new ReplyRequest(in.readLong());
      case REPLY_DELIVERY ->
          new ReplyDelivery(in.readLong(), in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
      default -> throw new DecodeException("unknown message type " + type);
    };
  }
}
