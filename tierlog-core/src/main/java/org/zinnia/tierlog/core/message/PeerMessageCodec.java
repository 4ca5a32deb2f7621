package org.zinnia.tierlog.core.message;

import java.util.List;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.PeerMessage.Agreement;
import org.zinnia.tierlog.core.message.PeerMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.PeerMessage.BatchRequest;
import org.zinnia.tierlog.core.message.PeerMessage.BatchResponseEnd;
import org.zinnia.tierlog.core.message.PeerMessage.BlockRequest;
import org.zinnia.tierlog.core.message.PeerMessage.BlockResponse;
import org.zinnia.tierlog.core.message.PeerMessage.BundleForward;
import org.zinnia.tierlog.core.message.PeerMessage.LaneCommit;
import org.zinnia.tierlog.core.message.PeerMessage.ReplyDelivery;
import org.zinnia.tierlog.core.message.PeerMessage.ReplyRequest;
import org.zinnia.tierlog.core.message.PeerMessage.Status;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/** Encodes a message as a type byte and then its fields in declaration order. */
public final class PeerMessageCodec {
  /** The version of this encoding. Peers compare it when they connect. */
  public static final int WIRE_VERSION = ProtocolVersion.LATEST;

  private static final int AGREEMENT = 1;
  private static final int BATCH_DELIVERY = 2;
  private static final int LANE_COMMIT = 3;
  private static final int RELAY_PAUSE = 4;
  private static final int BATCH_REQUEST = 5;
  private static final int BATCH_RESPONSE_END = 6;
  private static final int BLOCK_REQUEST = 7;
  private static final int BLOCK_RESPONSE = 8;
  private static final int STATUS = 9;
  private static final int BUNDLE_FORWARD = 10;
  private static final int CREDIT_GRANT = 11;
  private static final int REPLY_REQUEST = 12;
  private static final int REPLY_DELIVERY = 13;
  private static final int EVIDENCE_REPORT = 14;
  private static final int SYNC = 15;
  private static final int GOVERNANCE_REPORT = 16;

  private static final int GROUP_BROADCAST = 18;
  private static final int GROUP_REPORT = 19;
  private static final int DIRECT_ROUTE_REQUEST = 20;
  private static final int RELAY_TOPOLOGY = 21;
  private static final int LANE_TIPS = 22;
  private static final int RELAY_REPORT = 23;
  private static final int PUSHED_CHUNK = 55;
  private static final int PULLED_CHUNK = 56;
  private static final int RELAY_SUBSCRIPTION = 57;
  private static final int PROMOTION_REQUEST = 40;
  private static final int MEMBER_RECORD_REPORT = 60;
  private static final int READINESS_QUERY = 24;
  private static final int READINESS_REPLY = 25;

  private static final int RELAY_PROBE = 27;
  private static final int RELAY_ECHO = 28;
  private static final int CLOCK_QUERY = 29;
  private static final int CLOCK_REPLY = 30;
  private static final int START_QUERY = 31;
  private static final int START_ANSWER = 32;
  private static final int TERM_NOTICE = 33;
  private static final int TERM_QUERY = 34;
  private static final int PLAN_NOTICE = 70;
  private static final int RELEASE_QUERY = 114;
  private static final int RELEASE_NOTICE = 115;

  private static final int FRESHNESS_QUERY = 80;
  private static final int FRESHNESS_ANSWER = 81;
  private static final int START_NOTICE = 45;
  private static final int NEXT_SEED = 52;

  private PeerMessageCodec() {}

  /**
   * Returns parts whose concatenation is the encoding. A batch body is a part of its own, not a
   * copy.
   */
  public static List<Bytes> encodeParts(PeerMessage message) {
    return message instanceof BatchDelivery delivery
        ? List.of(writeBatchPrefix(delivery, new Encoder(512)).toBytes(), delivery.body())
        : List.of(message.toBytes());
  }

  static void encode(PeerMessage message, Encoder out) {
    switch (message) {
      case Agreement m -> out.writeByte(AGREEMENT).write(m.message());
      case BatchDelivery m -> writeBatchPrefix(m, out).writeFixedBytes(m.body());
      case PeerMessage.InvalidBatchDelivery _ ->
          throw new IllegalArgumentException("an invalid batch is never sent");
      case PeerMessage.EvidenceReport m -> out.writeByte(EVIDENCE_REPORT).write(m.evidence());
      case PeerMessage.GovernanceReport m ->
          out.writeByte(GOVERNANCE_REPORT).write(m.engine()).write(m.record());
      case PeerMessage.PromotionRequest m ->
          out.writeByte(PROMOTION_REQUEST).write(m.engine()).write(m.promotion());
      case PeerMessage.MemberRecordReport m ->
          out.writeByte(MEMBER_RECORD_REPORT).write(m.engine()).write(m.record());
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
      case LaneCommit m -> out.writeByte(LANE_COMMIT).write(m.certificate());
      case PeerMessage.RelayPause m ->
          out.writeByte(RELAY_PAUSE).write(m.engine()).writeBoolean(m.isPaused());
      case PeerMessage.RelaySubscription m ->
          out.writeByte(RELAY_SUBSCRIPTION).write(m.engine()).writeBoolean(m.isActive());
      case PeerMessage.PushedChunk m -> m.encodeFields(out.writeByte(PUSHED_CHUNK));
      case PeerMessage.PulledChunk m ->
          out.writeByte(PULLED_CHUNK).write(m.engine()).writeInt(m.offset()).writeBytes(m.bytes());
      case PeerMessage.RelayTopology m -> m.encodeFields(out.writeByte(RELAY_TOPOLOGY));
      case PeerMessage.LaneTips m ->
          out.writeByte(LANE_TIPS).write(m.engine()).writeList(m.commits());
      case PeerMessage.RelayProbe m ->
          out.writeByte(RELAY_PROBE).write(m.engine()).writeLong(m.sentMs());
      case PeerMessage.RelayEcho m ->
          out.writeByte(RELAY_ECHO).write(m.engine()).writeLong(m.sentMs());
      case PeerMessage.RelayReport m ->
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
      case PeerMessage.GroupBroadcast m ->
          GroupMessageCodec.writeBroadcast(m, out.writeByte(GROUP_BROADCAST));
      case PeerMessage.GroupReport m ->
          GroupMessageCodec.writeReport(m, out.writeByte(GROUP_REPORT));
      case PeerMessage.NextSeed m -> out.writeByte(NEXT_SEED).write(m.engine()).write(m.seed());
      case PeerMessage.DirectRouteRequest m ->
          out.writeByte(DIRECT_ROUTE_REQUEST).write(m.engine());
      case BundleForward m ->
          out.writeByte(BUNDLE_FORWARD)
              .write(m.engine())
              .writeByte(encodeRoute(m.route()))
              .write(m.bundle());
      case PeerMessage.CreditGrant m ->
          out.writeByte(CREDIT_GRANT)
              .write(m.engine())
              .writeInt(m.member())
              .writeLong(m.cost())
              .writeBoolean(m.isThrottled());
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
      case ReplyRequest m -> out.writeByte(REPLY_REQUEST).writeLong(m.height());
      case ReplyDelivery m ->
          out.writeByte(REPLY_DELIVERY).writeLong(m.height()).writeFixedBytes(m.signature());
    }
  }

  /** Reads a message without checking any signature in it. */
  public static PeerMessage decode(Decoder in) {
    int type = in.readByte();
    return switch (type) {
      case AGREEMENT -> new Agreement(EngineMessage.decode(in));
      case BATCH_DELIVERY ->
          new BatchDelivery(
              Proposal.decode(in),
              in.readOptional(ViewCertificate::decode),
              in.readBoolean(),
              in.readInt(),
              in.readBytes(Limits.MAX_BATCH_BYTES));
      case EVIDENCE_REPORT -> new PeerMessage.EvidenceReport(LaneEvidence.decode(in));
      case GOVERNANCE_REPORT ->
          new PeerMessage.GovernanceReport(EngineId.decode(in), GovernanceRecord.decode(in));
      case PROMOTION_REQUEST ->
          new PeerMessage.PromotionRequest(EngineId.decode(in), Promotion.decode(in));
      case MEMBER_RECORD_REPORT ->
          new PeerMessage.MemberRecordReport(EngineId.decode(in), MemberRecord.decode(in));
      case READINESS_QUERY ->
          new PeerMessage.ReadinessQuery(
              in.readLong(),
              in.readOptional(Hash::decode),
              in.readOptional(GovernanceRecord::decode));
      case READINESS_REPLY -> new PeerMessage.ReadinessReply(in.readLong(), in.readInt());
      case CLOCK_QUERY -> new PeerMessage.ClockQuery(in.readLong());
      case CLOCK_REPLY -> new PeerMessage.ClockReply(in.readLong(), in.readLong());
      case SYNC -> new PeerMessage.Sync(SyncMessageCodec.decode(in));
      case LANE_COMMIT -> new LaneCommit(QuorumCertificate.decode(in));
      case RELAY_PAUSE -> new PeerMessage.RelayPause(EngineId.decode(in), in.readBoolean());
      case RELAY_SUBSCRIPTION ->
          new PeerMessage.RelaySubscription(EngineId.decode(in), in.readBoolean());
      case PUSHED_CHUNK -> PeerMessage.PushedChunk.decodeFields(in);
      case PULLED_CHUNK ->
          new PeerMessage.PulledChunk(
              EngineId.decode(in), in.readInt(), in.readBytes(Limits.CHUNK_BYTES));
      case RELAY_TOPOLOGY -> PeerMessage.RelayTopology.decodeFields(in);
      case LANE_TIPS ->
          new PeerMessage.LaneTips(
              EngineId.decode(in), in.readList(Limits.MAX_COMMITTEES, QuorumCertificate::decode));
      case RELAY_REPORT ->
          new PeerMessage.RelayReport(EngineId.decode(in), in.readInt(), in.readBoolean());
      case RELAY_PROBE -> new PeerMessage.RelayProbe(EngineId.decode(in), in.readLong());
      case RELAY_ECHO -> new PeerMessage.RelayEcho(EngineId.decode(in), in.readLong());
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
      case NEXT_SEED -> new PeerMessage.NextSeed(EngineId.decode(in), Hash.decode(in));
      case DIRECT_ROUTE_REQUEST -> new PeerMessage.DirectRouteRequest(EngineId.decode(in));
      case BUNDLE_FORWARD ->
          new BundleForward(EngineId.decode(in), decodeRoute(in.readByte()), Bundle.decode(in));
      case CREDIT_GRANT ->
          new PeerMessage.CreditGrant(
              EngineId.decode(in), in.readInt(), in.readLong(), in.readBoolean());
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
      case REPLY_REQUEST -> new ReplyRequest(in.readLong());
      case REPLY_DELIVERY ->
          new ReplyDelivery(in.readLong(), in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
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

  private static Encoder writeBatchPrefix(BatchDelivery m, Encoder out) {
    out.writeByte(BATCH_DELIVERY).write(m.proposal()).writeOptional(m.viewCertificate());
    return out.writeBoolean(m.pulled()).writeInt(m.chunkedBytes()).writeInt(m.body().getLength());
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
