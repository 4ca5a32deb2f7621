package org.zinnia.tierlog.core.message;
import org.zinnia.tierlog.core.message.OrderingMessage.ReplySet;
import org.zinnia.tierlog.protocol.log.Reply;

import org.zinnia.tierlog.core.message.OrderingMessage.BlockRequest;
import org.zinnia.tierlog.core.message.OrderingMessage.BlockResponse;
import org.zinnia.tierlog.core.message.OrderingMessage.DirectRouteRequest;
import org.zinnia.tierlog.core.message.OrderingMessage.EvidenceReport;
import org.zinnia.tierlog.core.message.OrderingMessage.GovernanceReport;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupBroadcast;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupReport;
import org.zinnia.tierlog.core.message.OrderingMessage.MemberRecordReport;
import org.zinnia.tierlog.core.message.OrderingMessage.NextSeed;
import org.zinnia.tierlog.core.message.OrderingMessage.PromotionRequest;
import org.zinnia.tierlog.core.message.OrderingMessage.Status;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Encodes and decodes a {@link OrderingMessage}. */
final class OrderingMessageCodec {
  /** The lowest type byte of these messages. */
  static final int FIRST_TYPE = 64;

  private static final int EVIDENCE_REPORT = FIRST_TYPE;
  private static final int GOVERNANCE_REPORT = FIRST_TYPE + 1;
  private static final int PROMOTION_REQUEST = FIRST_TYPE + 2;
  private static final int MEMBER_RECORD_REPORT = FIRST_TYPE + 3;
  private static final int BLOCK_REQUEST = FIRST_TYPE + 4;
  private static final int BLOCK_RESPONSE = FIRST_TYPE + 5;
  private static final int STATUS = FIRST_TYPE + 6;
  private static final int GROUP_BROADCAST = FIRST_TYPE + 7;
  private static final int GROUP_REPORT = FIRST_TYPE + 8;
  private static final int DIRECT_ROUTE_REQUEST = FIRST_TYPE + 9;
  private static final int NEXT_SEED = FIRST_TYPE + 10;
private static final int REPLY_SET = FIRST_TYPE + 11;

  private OrderingMessageCodec() {}

  static void encode(OrderingMessage message, Encoder out) {
    switch (message) {
      case EvidenceReport m -> out.writeByte(EVIDENCE_REPORT).write(m.evidence());
      case GovernanceReport m ->
          out.writeByte(GOVERNANCE_REPORT).write(m.engine()).write(m.record());
      case PromotionRequest m ->
          out.writeByte(PROMOTION_REQUEST).write(m.engine()).write(m.promotion());
      case MemberRecordReport m ->
          out.writeByte(MEMBER_RECORD_REPORT).write(m.engine()).write(m.record());
      case BlockRequest m ->
          out.writeByte(BLOCK_REQUEST)
              .write(m.engine())
              .writeLong(m.blockHeight())
              .write(m.target());
      case BlockResponse m ->
          out.writeByte(BLOCK_RESPONSE)
              .write(m.engine())
              .writeList(m.blocks())
              .writeOptional(m.certificate());
      case Status m -> writeStatus(m, out.writeByte(STATUS));
      case GroupBroadcast m -> GroupMessageCodec.writeBroadcast(m, out.writeByte(GROUP_BROADCAST));
      case GroupReport m -> GroupMessageCodec.writeReport(m, out.writeByte(GROUP_REPORT));
      case ReplySet m -> out.writeByte(REPLY_SET).write(m.engine()).writeLong(m.height()).writeList(m.replies());
case NextSeed m -> out.writeByte(NEXT_SEED).write(m.engine()).write(m.seed());
      case DirectRouteRequest m -> out.writeByte(DIRECT_ROUTE_REQUEST).write(m.engine());
    }
  }

  static OrderingMessage decode(int type, Decoder in) {
    return switch (type) {
      case EVIDENCE_REPORT -> new EvidenceReport(LaneEvidence.decode(in));
      case GOVERNANCE_REPORT ->
          new GovernanceReport(EngineId.decode(in), GovernanceRecord.decode(in));
      case PROMOTION_REQUEST -> new PromotionRequest(EngineId.decode(in), Promotion.decode(in));
      case MEMBER_RECORD_REPORT ->
          new MemberRecordReport(EngineId.decode(in), MemberRecord.decode(in));
      case BLOCK_REQUEST ->
          new BlockRequest(EngineId.decode(in), in.readLong(), ProposalRef.decode(in));
      case BLOCK_RESPONSE ->
          new BlockResponse(
              EngineId.decode(in),
              in.readList(BlockResponse.MAX_BLOCKS, Proposal::decode),
              in.readOptional(QuorumCertificate::decode));
      case STATUS -> readStatus(in);
      case GROUP_BROADCAST -> GroupMessageCodec.readBroadcast(in);
      case GROUP_REPORT -> GroupMessageCodec.readReport(in);
      case REPLY_SET -> new ReplySet(EngineId.decode(in), in.readLong(), in.readList(Limits.MAX_MEMBERS, Reply::decode));
case NEXT_SEED -> new NextSeed(EngineId.decode(in), Hash.decode(in));
      case DIRECT_ROUTE_REQUEST -> new DirectRouteRequest(EngineId.decode(in));
      default -> throw new DecodeException("unknown message type " + type);
    };
  }

  static void writeStatus(Status status, Encoder out) {
    out.write(status.engine())
        .writeLong(status.executedHeight())
        .writeInt(status.digestTag())
        .writeList(status.lanes());
  }

  static Status readStatus(Decoder in) {
    return new Status(
        EngineId.decode(in),
        in.readLong(),
        in.readInt(),
        in.readList(Limits.MAX_COMMITTEES, LaneStatus::decode));
  }
}
