package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchRequest;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchResponseEnd;
import org.zinnia.tierlog.core.message.DisseminationMessage.InvalidBatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.LaneCommit;
import org.zinnia.tierlog.core.message.DisseminationMessage.LaneTips;
import org.zinnia.tierlog.core.message.DisseminationMessage.PulledChunk;
import org.zinnia.tierlog.core.message.DisseminationMessage.PushedChunk;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayEcho;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayPause;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayProbe;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayReport;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelaySubscription;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayTopology;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Encodes and decodes a {@link DisseminationMessage}. */
final class DisseminationMessageCodec {
  /** The lowest type byte of these messages. */
  static final int FIRST_TYPE = 32;

  private static final int BATCH_DELIVERY = FIRST_TYPE;
  private static final int PUSHED_CHUNK = FIRST_TYPE + 1;
  private static final int PULLED_CHUNK = FIRST_TYPE + 2;
  private static final int RELAY_TOPOLOGY = FIRST_TYPE + 3;
  private static final int LANE_COMMIT = FIRST_TYPE + 4;
  private static final int LANE_TIPS = FIRST_TYPE + 5;
  private static final int RELAY_PAUSE = FIRST_TYPE + 6;
  private static final int RELAY_SUBSCRIPTION = FIRST_TYPE + 7;
  private static final int RELAY_PROBE = FIRST_TYPE + 8;
  private static final int RELAY_ECHO = FIRST_TYPE + 9;
  private static final int RELAY_REPORT = FIRST_TYPE + 10;
  private static final int BATCH_REQUEST = FIRST_TYPE + 11;
  private static final int BATCH_RESPONSE_END = FIRST_TYPE + 12;

  private DisseminationMessageCodec() {}

  static void encode(DisseminationMessage message, Encoder out) {
    switch (message) {
      case BatchDelivery m -> writeBatchPrefix(m, out).writeFixedBytes(m.body());
      case InvalidBatchDelivery _ ->
          throw new IllegalArgumentException("an invalid batch is never sent");
      case LaneCommit m -> out.writeByte(LANE_COMMIT).write(m.certificate());
      case RelayPause m -> out.writeByte(RELAY_PAUSE).write(m.engine()).writeBoolean(m.isPaused());
      case RelaySubscription m ->
          out.writeByte(RELAY_SUBSCRIPTION).write(m.engine()).writeBoolean(m.isActive());
      case PushedChunk m -> m.encodeFields(out.writeByte(PUSHED_CHUNK));
      case PulledChunk m ->
          out.writeByte(PULLED_CHUNK).write(m.engine()).writeInt(m.offset()).writeBytes(m.bytes());
      case RelayTopology m -> m.encodeFields(out.writeByte(RELAY_TOPOLOGY));
      case LaneTips m -> out.writeByte(LANE_TIPS).write(m.engine()).writeList(m.commits());
      case RelayProbe m -> out.writeByte(RELAY_PROBE).write(m.engine()).writeLong(m.sentMs());
      case RelayEcho m -> out.writeByte(RELAY_ECHO).write(m.engine()).writeLong(m.sentMs());
      case RelayReport m ->
          out.writeByte(RELAY_REPORT)
              .write(m.engine())
              .writeInt(m.queueDelayMs())
              .writeBoolean(m.isExempt());
      case BatchRequest m ->
          out.writeByte(BATCH_REQUEST)
              .write(m.engine())
              .writeLong(m.blockHeight())
              .write(m.held())
              .write(m.target())
              .writeInt(m.maxAnswerBytes())
              .writeOptional(m.heldPrefix())
              .writeInt(m.skippedBytes());
      case BatchResponseEnd m -> out.writeByte(BATCH_RESPONSE_END).write(m.engine());
    }
  }

  static DisseminationMessage decode(int type, Decoder in) {
    return switch (type) {
      case BATCH_DELIVERY ->
          new BatchDelivery(
              Proposal.decode(in),
              in.readOptional(ViewCertificate::decode),
              in.readBoolean(),
              in.readInt(),
              in.readBytes(Limits.MAX_BATCH_BYTES));
      case LANE_COMMIT -> new LaneCommit(QuorumCertificate.decode(in));
      case RELAY_PAUSE -> new RelayPause(EngineId.decode(in), in.readBoolean());
      case RELAY_SUBSCRIPTION -> new RelaySubscription(EngineId.decode(in), in.readBoolean());
      case PUSHED_CHUNK -> PushedChunk.decodeFields(in);
      case PULLED_CHUNK ->
          new PulledChunk(EngineId.decode(in), in.readInt(), in.readBytes(Limits.CHUNK_BYTES));
      case RELAY_TOPOLOGY -> RelayTopology.decodeFields(in);
      case LANE_TIPS ->
          new LaneTips(
              EngineId.decode(in), in.readList(Limits.MAX_COMMITTEES, QuorumCertificate::decode));
      case RELAY_REPORT -> new RelayReport(EngineId.decode(in), in.readInt(), in.readBoolean());
      case RELAY_PROBE -> new RelayProbe(EngineId.decode(in), in.readLong());
      case RELAY_ECHO -> new RelayEcho(EngineId.decode(in), in.readLong());
      case BATCH_REQUEST ->
          new BatchRequest(
              EngineId.decode(in),
              in.readLong(),
              ProposalRef.decode(in),
              ProposalRef.decode(in),
              in.readInt(),
              in.readOptional(PrefixDigest::decode),
              in.readInt());
      case BATCH_RESPONSE_END -> new BatchResponseEnd(EngineId.decode(in));
      default -> throw new DecodeException("unknown message type " + type);
    };
  }

  static Encoder writeBatchPrefix(BatchDelivery m, Encoder out) {
    out.writeByte(BATCH_DELIVERY).write(m.proposal()).writeOptional(m.viewCertificate());
    return out.writeBoolean(m.pulled()).writeInt(m.chunkedBytes()).writeInt(m.body().getLength());
  }
}
