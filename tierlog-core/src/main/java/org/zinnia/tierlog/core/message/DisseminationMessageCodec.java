package org.zinnia.tierlog.core.message;

import java.util.Objects;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchOffers;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchRequest;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchResponseEnd;
import org.zinnia.tierlog.core.message.DisseminationMessage.InvalidBatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.LaneCommit;
import org.zinnia.tierlog.core.message.DisseminationMessage.PulledChunk;
import org.zinnia.tierlog.core.message.DisseminationMessage.PushedChunk;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayCancellation;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayHubs;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayRefusal;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelaySubscription;
import org.zinnia.tierlog.core.message.DisseminationMessage.ViewNotice;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Encodes and decodes a {@link DisseminationMessage}. */
final class DisseminationMessageCodec {
  /** The lowest type byte of these messages. */
  static final int FIRST_TYPE = 32;

  private static final int BATCH_DELIVERY = FIRST_TYPE;
  private static final int PUSHED_CHUNK = FIRST_TYPE + 1;
  private static final int PULLED_CHUNK = FIRST_TYPE + 2;
  private static final int LANE_COMMIT = FIRST_TYPE + 3;
  private static final int VIEW_NOTICE = FIRST_TYPE + 4;
  private static final int RELAY_HUBS = FIRST_TYPE + 5;
  private static final int BATCH_OFFERS = FIRST_TYPE + 6;
  private static final int RELAY_SUBSCRIPTION = FIRST_TYPE + 7;
  private static final int RELAY_CANCELLATION = FIRST_TYPE + 8;
  private static final int BATCH_REQUEST = FIRST_TYPE + 9;
  private static final int BATCH_RESPONSE_END = FIRST_TYPE + 10;
  private static final int RELAY_REFUSAL = FIRST_TYPE + 11;

  private DisseminationMessageCodec() {}

  static void encode(DisseminationMessage message, Encoder out) {
    switch (message) {
      case BatchDelivery m -> writeBatchPrefix(m, out).writeFixedBytes(m.body());
      case InvalidBatchDelivery _ ->
          throw new IllegalArgumentException("an invalid batch is never sent");
      case LaneCommit m -> out.writeByte(LANE_COMMIT).write(m.certificate());
      case PushedChunk m -> m.encodeFields(out.writeByte(PUSHED_CHUNK));
      case PulledChunk m ->
          out.writeByte(PULLED_CHUNK).write(m.engine()).writeInt(m.offset()).writeBytes(m.bytes());
      case ViewNotice m -> out.writeByte(VIEW_NOTICE).write(m.certificate());
      case RelayHubs m ->
          out.writeByte(RELAY_HUBS).write(m.engine()).writeList(m.hubs(), Encoder::writeInt);
      case BatchOffers m ->
          out.writeByte(BATCH_OFFERS)
              .write(m.engine())
              .writeInt(m.subscriberCount())
              .writeList(m.offers());
      case RelaySubscription m ->
          out.writeByte(RELAY_SUBSCRIPTION)
              .write(m.engine())
              .write(m.received().view())
              .writeLong(m.received().height())
              .writeBoolean(m.includesSmall());
      case RelayRefusal m -> out.writeByte(RELAY_REFUSAL).write(m.engine());
      case RelayCancellation m -> out.writeByte(RELAY_CANCELLATION).write(m.engine());
      case BatchRequest m ->
          out.writeByte(BATCH_REQUEST)
              .write(m.engine())
              .writeLong(m.blockHeight())
              .write(m.held())
              .write(m.target())
              .writeInt(m.maxAnswerBytes())
              .writeOptional(m.heldPrefix())
              .writeLong(m.skippedHeight());
      case BatchResponseEnd m -> out.writeByte(BATCH_RESPONSE_END).write(m.engine());
    }
  }

  static DisseminationMessage decode(int type, Decoder in) {
    return switch (type) {
      case BATCH_DELIVERY ->
          new BatchDelivery(
              Proposal.decode(in),
              in.readOptional(ViewCertificate::decode),
              in.readBoolean() ? null : in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES),
              in.readInt(),
              in.readBytes(Limits.MAX_BATCH_BYTES));
      case LANE_COMMIT -> new LaneCommit(QuorumCertificate.decode(in));
      case PUSHED_CHUNK -> PushedChunk.decodeFields(in);
      case PULLED_CHUNK ->
          new PulledChunk(EngineId.decode(in), in.readInt(), in.readBytes(Limits.CHUNK_BYTES));
      case VIEW_NOTICE -> new ViewNotice(ViewCertificate.decode(in));
      case RELAY_HUBS ->
          new RelayHubs(EngineId.decode(in), in.readList(Limits.MAX_MEMBERS, Decoder::readInt));
      case BATCH_OFFERS ->
          new BatchOffers(
              EngineId.decode(in),
              in.readInt(),
              in.readList(Limits.MAX_COMMITTEES, BatchOffer::decode));
      case RELAY_SUBSCRIPTION ->
          new RelaySubscription(
              EngineId.decode(in), new Rank(View.decode(in), in.readLong()), in.readBoolean());
      case RELAY_REFUSAL -> new RelayRefusal(EngineId.decode(in));
      case RELAY_CANCELLATION -> new RelayCancellation(EngineId.decode(in));
      case BATCH_REQUEST ->
          new BatchRequest(
              EngineId.decode(in),
              in.readLong(),
              ProposalRef.decode(in),
              ProposalRef.decode(in),
              in.readInt(),
              in.readOptional(PrefixDigest::decode),
              in.readLong());
      case BATCH_RESPONSE_END -> new BatchResponseEnd(EngineId.decode(in));
      default -> throw new DecodeException("unknown message type " + type);
    };
  }

  static Encoder writeBatchPrefix(BatchDelivery m, Encoder out) {
    out.writeByte(BATCH_DELIVERY).write(m.proposal()).writeOptional(m.viewCertificate());
    out.writeBoolean(m.pulled())
        .writeFixedBytes(Objects.requireNonNullElse(m.signature(), Bytes.EMPTY));
    return out.writeInt(m.chunkedBytes()).writeInt(m.body().getLength());
  }
}
