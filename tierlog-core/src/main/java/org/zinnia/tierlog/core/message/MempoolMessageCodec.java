package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward;
import org.zinnia.tierlog.core.message.MempoolMessage.CreditGrant;
import org.zinnia.tierlog.core.message.MempoolMessage.Probe;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.Bundle;

/** Encodes and decodes a {@link MempoolMessage}. */
final class MempoolMessageCodec {
  /** The lowest type byte of these messages. */
  static final int FIRST_TYPE = 96;

  private static final int BUNDLE_FORWARD = FIRST_TYPE;
  private static final int CREDIT_GRANT = FIRST_TYPE + 1;
  private static final int PROBE = FIRST_TYPE + 2;

  private MempoolMessageCodec() {}

  static void encode(MempoolMessage message, Encoder out) {
    switch (message) {
      case BundleForward m ->
          out.writeByte(BUNDLE_FORWARD)
              .write(m.engine())
              .writeByte(encodeRoute(m.route()))
              .write(m.bundle());
      case CreditGrant m ->
          out.writeByte(CREDIT_GRANT)
              .write(m.engine())
              .writeInt(m.member())
              .writeLong(m.cost())
              .writeBoolean(m.isThrottled());
      case Probe m ->
          out.writeByte(PROBE)
              .write(m.engine())
              .writeLong(m.sentMs())
              .writeInt(m.delayMs())
              .writeBoolean(m.isAnswer());
    }
  }

  static MempoolMessage decode(int type, Decoder in) {
    return switch (type) {
      case BUNDLE_FORWARD ->
          new BundleForward(EngineId.decode(in), decodeRoute(in.readByte()), Bundle.decode(in));
      case CREDIT_GRANT ->
          new CreditGrant(EngineId.decode(in), in.readInt(), in.readLong(), in.readBoolean());
      case PROBE -> new Probe(EngineId.decode(in), in.readLong(), in.readInt(), in.readBoolean());
      default -> throw new DecodeException("unknown message type " + type);
    };
  }

  private static int encodeRoute(BundleForward.Route route) {
    return switch (route) {
      case ENTRY -> 0;
      case ESCALATED -> 1;
      case MEMBER -> 2;
      case DEMANDED -> 3;
      case CREDIT_REQUEST -> 4;
      case WATCHED -> 5;
    };
  }

  private static BundleForward.Route decodeRoute(int code) {
    return switch (code) {
      case 0 -> BundleForward.Route.ENTRY;
      case 1 -> BundleForward.Route.ESCALATED;
      case 2 -> BundleForward.Route.MEMBER;
      case 3 -> BundleForward.Route.DEMANDED;
      case 4 -> BundleForward.Route.CREDIT_REQUEST;
      case 5 -> BundleForward.Route.WATCHED;
      default -> throw new DecodeException("unknown bundle route " + code);
    };
  }
}
