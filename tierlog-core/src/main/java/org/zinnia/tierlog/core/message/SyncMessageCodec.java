package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.core.message.SyncMessage.BatchesEnd;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.BlocksRequest;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.Leaves;
import org.zinnia.tierlog.core.message.SyncMessage.LeavesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.OfferedRun;
import org.zinnia.tierlog.core.message.SyncMessage.OrderedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.RunBatchRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Runs;
import org.zinnia.tierlog.core.message.SyncMessage.RunsRequest;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotOffer;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotRequest;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.message.SyncMessage.StateRequest;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedProof;

/** Encodes a {@link SyncMessage} as a type byte and then its fields in declaration order. */
final class SyncMessageCodec {
  private static final int SNAPSHOT_REQUEST = 1;
  private static final int SNAPSHOT_OFFER = 2;
  private static final int STATE_REQUEST = 3;
  private static final int STATE_RANGE = 4;
  private static final int BLOCKS_REQUEST = 5;
  private static final int BLOCKS = 6;
  private static final int FOLLOW_REQUEST = 40;
  private static final int FOLLOW_RESPONSE = 41;
  private static final int BATCHES_REQUEST = 7;
  private static final int ORDERED_BATCH = 8;
  private static final int BATCHES_END = 9;
  private static final int RUNS_REQUEST = 10;
  private static final int RUNS = 11;
  private static final int LEAVES_REQUEST = 12;
  private static final int LEAVES = 13;
  private static final int RUN_BATCH_REQUEST = 14;
  private static final int LISTED_BATCH_REQUEST = 15;
  private static final int CODES_REQUEST = 16;
  private static final int CODES = 17;
  private static final int ORPHANS_REQUEST = 18;
  private static final int ORPHANS = 19;
  private static final int BASE_REQUEST = 20;
  private static final int BASE_ANSWER = 21;
  private static final int EVENTS_REQUEST = 22;
  private static final int EVENTS = 23;

  private SyncMessageCodec() {}

  static void encode(SyncMessage message, Encoder out) {
    switch (message) {
      case SnapshotRequest m ->
          out.writeByte(SNAPSHOT_REQUEST).writeLong(m.epoch()).writeLong(m.minHeight());
      case SnapshotOffer m ->
          out.writeByte(SNAPSHOT_OFFER).writeList(m.boundaries()).writeOptional(m.manifest());
      case StateRequest m -> writeFields(out.writeByte(STATE_REQUEST), m);
      case StateRange m ->
          writeFields(out.writeByte(STATE_RANGE), m.request()).writeBytes(m.bytes());
      case BlocksRequest m -> out.writeByte(BLOCKS_REQUEST).writeLong(m.height());
      case Blocks m -> writeFields(out.writeByte(BLOCKS), m);
      case SyncMessage.FollowRequest m -> out.writeByte(FOLLOW_REQUEST).writeLong(m.height());
      case SyncMessage.FollowResponse m -> {
        writeFields(out.writeByte(FOLLOW_RESPONSE), m.blocks());
        out.writeOptional(m.tipCertificate());
      }
      case BatchesRequest m -> writeFields(out.writeByte(BATCHES_REQUEST), m);
      case OrderedBatch m -> out.writeByte(ORDERED_BATCH).write(m.proposal()).writeBytes(m.body());
      case RunsRequest m -> writeFields(out.writeByte(RUNS_REQUEST), m);
      case Runs m ->
          writeFields(out.writeByte(RUNS), m.request())
              .writeLong(m.height())
              .writeLong(m.leafCount())
              .writeBoolean(m.hasAllBatches())
              .writeInt(m.runCount())
              .writeList(
                  m.runs(), (encoder, run) -> encoder.write(run.run()).writeBoolean(run.hasBatch()))
              .writeList(m.batches());
      case SyncMessage.ListedBatchRequest m ->
          out.writeByte(LISTED_BATCH_REQUEST).writeLong(m.height()).write(m.batch());
      case SyncMessage.CodesRequest m -> writeFields(out.writeByte(CODES_REQUEST), m);
      case SyncMessage.Codes m ->
          writeFields(out.writeByte(CODES), m.request()).writeBytes(m.codes());
      case RunBatchRequest m ->
          out.writeByte(RUN_BATCH_REQUEST).writeLong(m.height()).writeInt(m.runIndex());
      case LeavesRequest m -> writeFields(out.writeByte(LEAVES_REQUEST), m);
      case Leaves m ->
          writeFields(out.writeByte(LEAVES), m.request())
              .writeList(m.leaves())
              .writeOptional(m.proof())
              .writeLong(m.nextOutcomesIndex());
      case SyncMessage.OrphansRequest _ -> out.writeByte(ORPHANS_REQUEST);
      case SyncMessage.Orphans m -> out.writeByte(ORPHANS).writeList(m.batches());
      case SyncMessage.BaseRequest m -> writeFields(out.writeByte(BASE_REQUEST), m);
      case SyncMessage.BaseAnswer m ->
          writeFields(out.writeByte(BASE_ANSWER), m.request())
              .writeOptional(m.horizon())
              .writeLong(m.nextHeight())
              .writeOptional(m.page());
      case SyncMessage.EventsRequest m -> writeFields(out.writeByte(EVENTS_REQUEST), m);
      case SyncMessage.Events m ->
          writeFields(out.writeByte(EVENTS), m.request())
              .writeList(m.batches())
              .writeOptional(m.proof())
              .writeLong(m.nextBatch());
      case HashedBatch m -> encode(m.batch(), out);
      case BatchesEnd m -> writeFields(out.writeByte(BATCHES_END), m.request());
    }
  }

  private static Blocks decodeBlocks(Decoder in) {
    return new Blocks(
        in.readLong(),
        in.readList(OrderingMessage.BlockResponse.MAX_BLOCKS, Proposal::decodeBlock),
        in.readOptional(QuorumCertificate::decode));
  }

  private static Encoder writeFields(Encoder out, Blocks blocks) {
    return out.writeLong(blocks.height())
        .writeList(blocks.blocks())
        .writeOptional(blocks.certificate());
  }

  static SyncMessage decode(Decoder in) {
    int type = in.readByte();
    return switch (type) {
      case SNAPSHOT_REQUEST -> new SnapshotRequest(in.readLong(), in.readLong());
      case SNAPSHOT_OFFER ->
          new SnapshotOffer(
              in.readList(SnapshotOffer.MAX_BOUNDARIES, OrderCertificate::decode),
              in.readOptional(SnapshotManifest::decode));
      case STATE_REQUEST -> readStateRequest(in);
      case STATE_RANGE ->
          new StateRange(readStateRequest(in), in.readBytes(StateRequest.MAX_LENGTH));
      case BLOCKS_REQUEST -> new BlocksRequest(in.readLong());
      case BLOCKS -> decodeBlocks(in);
      case FOLLOW_REQUEST -> new SyncMessage.FollowRequest(in.readLong());
      case FOLLOW_RESPONSE ->
          new SyncMessage.FollowResponse(
              decodeBlocks(in), in.readOptional(QuorumCertificate::decode));
      case BATCHES_REQUEST -> readBatchesRequest(in);
      case ORDERED_BATCH ->
          new OrderedBatch(Proposal.decode(in, false), in.readBytes(Limits.MAX_BATCH_BYTES));
      case BATCHES_END -> new BatchesEnd(readBatchesRequest(in));
      case RUNS_REQUEST -> readRunsRequest(in);
      case RUNS ->
          new Runs(
              readRunsRequest(in),
              in.readLong(),
              in.readLong(),
              in.readBoolean(),
              in.readInt(),
              in.readList(Runs.MAX_RUNS, run -> new OfferedRun(Run.decode(run), run.readBoolean())),
              in.readList(Runs.MAX_BATCHES, ProposalRef::decode));
      case LISTED_BATCH_REQUEST ->
          new SyncMessage.ListedBatchRequest(in.readLong(), ProposalRef.decode(in));
      case BASE_REQUEST -> readBaseRequest(in);
      case BASE_ANSWER ->
          new SyncMessage.BaseAnswer(
              readBaseRequest(in),
              in.readOptional(Horizon::decode),
              in.readLong(),
              in.readOptional(BasePage::decode));
      case EVENTS_REQUEST -> readEventsRequest(in);
      case EVENTS ->
          new SyncMessage.Events(
              readEventsRequest(in),
              in.readList(FeedProof.MAX_BATCHES, FeedBatch::decode),
              in.readOptional(MerkleRangeProof::decode),
              in.readLong());
      case ORPHANS_REQUEST -> new SyncMessage.OrphansRequest();
      case ORPHANS -> new SyncMessage.Orphans(in.readList(Runs.MAX_BATCHES, ProposalRef::decode));
      case CODES_REQUEST -> readCodesRequest(in);
      case CODES ->
          new SyncMessage.Codes(readCodesRequest(in), in.readBytes(SyncMessage.Codes.MAX_LENGTH));
      case RUN_BATCH_REQUEST -> new RunBatchRequest(in.readLong(), in.readInt());
      case LEAVES_REQUEST -> readLeavesRequest(in);
      case LEAVES ->
          new Leaves(
              readLeavesRequest(in),
              in.readList(LeavesRequest.MAX_LEAVES, OutcomeLeaf::decode),
              in.readOptional(MerkleRangeProof::decode),
              in.readLong());
      default -> throw new DecodeException("unknown sync message type " + type);
    };
  }

  private static SyncMessage.CodesRequest readCodesRequest(Decoder in) {
    return new SyncMessage.CodesRequest(in.readLong(), in.readInt());
  }

  private static Encoder writeFields(Encoder out, SyncMessage.CodesRequest request) {
    return out.writeLong(request.leafIndex()).writeInt(request.offset());
  }

  private static RunsRequest readRunsRequest(Decoder in) {
    return new RunsRequest(in.readLong(), in.readInt());
  }

  private static Encoder writeFields(Encoder out, RunsRequest request) {
    return out.writeLong(request.height()).writeInt(request.firstRun());
  }

  private static LeavesRequest readLeavesRequest(Decoder in) {
    return new LeavesRequest(
        in.readBoolean() ? SyncMessage.LeafType.OUTCOMES : SyncMessage.LeafType.LOG,
        in.readLong(),
        in.readLong(),
        in.readLong());
  }

  private static Encoder writeFields(Encoder out, LeavesRequest request) {
    return out.writeBoolean(request.type() == SyncMessage.LeafType.OUTCOMES)
        .writeLong(request.firstIndex())
        .writeLong(request.endIndex())
        .writeLong(request.leafCount());
  }

  private static Encoder writeFields(Encoder out, StateRequest request) {
    return out.writeLong(request.height()).writeLong(request.offset()).writeInt(request.length());
  }

  private static StateRequest readStateRequest(Decoder in) {
    return new StateRequest(in.readLong(), in.readLong(), in.readInt());
  }

  private static void writeFields(Encoder out, BatchesRequest request) {
    out.writeLong(request.firstHeight())
        .writeInt(request.skippedCount())
        .write(request.firstBatch())
        .writeLong(request.lastHeight());
  }

  private static BatchesRequest readBatchesRequest(Decoder in) {
    return new BatchesRequest(in.readLong(), in.readInt(), ProposalRef.decode(in), in.readLong());
  }

  private static SyncMessage.BaseRequest readBaseRequest(Decoder in) {
    return new SyncMessage.BaseRequest(in.readLong(), in.readLong());
  }

  private static Encoder writeFields(Encoder out, SyncMessage.BaseRequest request) {
    return out.writeLong(request.height()).writeLong(request.cursor());
  }

  private static SyncMessage.EventsRequest readEventsRequest(Decoder in) {
    return new SyncMessage.EventsRequest(in.readInt(), in.readLong(), in.readLong(), in.readLong());
  }

  private static Encoder writeFields(Encoder out, SyncMessage.EventsRequest request) {
    return out.writeInt(request.member())
        .writeLong(request.firstBatch())
        .writeLong(request.endBatch())
        .writeLong(request.feedSize());
  }
}
