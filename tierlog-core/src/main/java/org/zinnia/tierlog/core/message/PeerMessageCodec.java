package org.zinnia.tierlog.core.message;

import java.util.List;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.PeerMessage.Agreement;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/**
 * Encodes a message as a type byte and then its fields in declaration order. Each group of messages
 * has its own codec and its own range of type bytes.
 */
public final class PeerMessageCodec {
  /** The version of this encoding. Peers compare it when they connect. */
  public static final int WIRE_VERSION = ProtocolVersion.LATEST;

  private static final int AGREEMENT = 1;
  private static final int READINESS_QUERY = 2;
  private static final int READINESS_REPLY = 3;
  private static final int CLOCK_QUERY = 4;
  private static final int CLOCK_REPLY = 5;
  private static final int SYNC = 6;
  private static final int START_NOTICE = 7;
  private static final int START_QUERY = 8;
  private static final int START_ANSWER = 9;
  private static final int TERM_NOTICE = 10;
  private static final int PLAN_NOTICE = 11;
  private static final int RELEASE_QUERY = 12;
  private static final int RELEASE_NOTICE = 13;
  private static final int FRESHNESS_QUERY = 14;
  private static final int FRESHNESS_ANSWER = 15;
  private static final int TERM_QUERY = 16;

  private PeerMessageCodec() {}

  /**
   * Returns parts whose concatenation is the encoding. A batch body is a part of its own, not a
   * copy.
   */
  public static List<Bytes> encodeParts(PeerMessage message) {
    return message instanceof BatchDelivery delivery
        ? List.of(
            DisseminationMessageCodec.writeBatchPrefix(delivery, new Encoder(512)).toBytes(),
            delivery.body())
        : List.of(message.toBytes());
  }

  static void encode(PeerMessage message, Encoder out) {
    switch (message) {
      case DisseminationMessage m -> DisseminationMessageCodec.encode(m, out);
      case OrderingMessage m -> OrderingMessageCodec.encode(m, out);
      case MempoolMessage m -> MempoolMessageCodec.encode(m, out);
      case ReplyMessage m -> ReplyMessageCodec.encode(m, out);
      case Agreement m -> out.writeByte(AGREEMENT).write(m.message());
      case PeerMessage.ReadinessQuery m ->
          out.writeByte(READINESS_QUERY)
              .writeLong(m.epoch())
              .writeOptional(m.jarSha256())
              .writeOptional(m.keyRotation());
      case PeerMessage.ReadinessReply m ->
          out.writeByte(READINESS_REPLY).writeLong(m.epoch()).writeInt(m.maxProtocolVersion());
      case PeerMessage.ClockQuery m -> out.writeByte(CLOCK_QUERY).writeLong(m.sentAtMs());
      case PeerMessage.ClockReply m ->
          out.writeByte(CLOCK_REPLY).writeLong(m.querySentAtMs()).writeLong(m.wallClockMs());
      case PeerMessage.Sync m -> out.writeByte(SYNC).write(m.message());
      case PeerMessage.StartNotice m -> out.writeByte(START_NOTICE).write(m.proof());
      case PeerMessage.StartQuery m -> out.writeByte(START_QUERY).write(m.nonce());
      case PeerMessage.StartAnswer m ->
          out.writeByte(START_ANSWER).write(m.nonce()).writeOptional(m.proof());
      case PeerMessage.TermNotice m ->
          out.writeByte(TERM_NOTICE)
              .writeLong(m.term())
              .writeLong(m.firstResumedEpoch())
              .writeList(m.boundaries());
      case PeerMessage.PlanNotice m -> out.writeByte(PLAN_NOTICE).writeLong(m.term());
      case PeerMessage.ReleaseQuery m -> out.writeByte(RELEASE_QUERY).writeLong(m.term());
      case PeerMessage.ReleaseNotice m -> out.writeByte(RELEASE_NOTICE).writeLong(m.term());
      case PeerMessage.FreshnessQuery m -> out.writeByte(FRESHNESS_QUERY).write(m.nonce());
      case PeerMessage.FreshnessAnswer m ->
          out.writeByte(FRESHNESS_ANSWER).write(m.order()).write(m.proof());
      case PeerMessage.TermQuery m -> out.writeByte(TERM_QUERY).writeLong(m.epoch());
    }
  }

  /** Reads a message without checking any signature in it. */
  public static PeerMessage decode(Decoder in) {
    int type = in.readByte();
    if (type >= ReplyMessageCodec.FIRST_TYPE) {
      return ReplyMessageCodec.decode(type, in);
    }
    if (type >= MempoolMessageCodec.FIRST_TYPE) {
      return MempoolMessageCodec.decode(type, in);
    }
    if (type >= OrderingMessageCodec.FIRST_TYPE) {
      return OrderingMessageCodec.decode(type, in);
    }
    if (type >= DisseminationMessageCodec.FIRST_TYPE) {
      return DisseminationMessageCodec.decode(type, in);
    }
    return switch (type) {
      case AGREEMENT -> new Agreement(EngineMessage.decode(in));
      case READINESS_QUERY ->
          new PeerMessage.ReadinessQuery(
              in.readLong(),
              in.readOptional(Hash::decode),
              in.readOptional(GovernanceRecord::decode));
      case READINESS_REPLY -> new PeerMessage.ReadinessReply(in.readLong(), in.readInt());
      case CLOCK_QUERY -> new PeerMessage.ClockQuery(in.readLong());
      case CLOCK_REPLY -> new PeerMessage.ClockReply(in.readLong(), in.readLong());
      case SYNC -> new PeerMessage.Sync(SyncMessageCodec.decode(in));
      case START_NOTICE -> new PeerMessage.StartNotice(StartProof.decode(in));
      case START_QUERY -> new PeerMessage.StartQuery(Nonce.decode(in));
      case START_ANSWER ->
          new PeerMessage.StartAnswer(Nonce.decode(in), in.readOptional(StartProof::decode));
      case TERM_NOTICE ->
          new PeerMessage.TermNotice(
              in.readLong(),
              in.readLong(),
              in.readList(PeerMessage.TermNotice.MAX_BOUNDARIES, OrderCertificate::decode));
      case PLAN_NOTICE -> new PeerMessage.PlanNotice(in.readLong());
      case RELEASE_QUERY -> new PeerMessage.ReleaseQuery(in.readLong());
      case RELEASE_NOTICE -> new PeerMessage.ReleaseNotice(in.readLong());
      case FRESHNESS_QUERY -> new PeerMessage.FreshnessQuery(Nonce.decode(in));
      case FRESHNESS_ANSWER ->
          new PeerMessage.FreshnessAnswer(OrderCertificate.decode(in), FreshnessProof.decode(in));
      case TERM_QUERY -> new PeerMessage.TermQuery(in.readLong());
      default -> throw new DecodeException("unknown message type " + type);
    };
  }
}
