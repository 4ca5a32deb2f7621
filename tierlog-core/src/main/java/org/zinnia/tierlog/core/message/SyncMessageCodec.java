package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.core.message.SyncMessage.BatchesEnd;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.BlocksRequest;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.OrderedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotOffer;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotRequest;
import org.zinnia.tierlog.core.message.SyncMessage.SpanStartOffer;
import org.zinnia.tierlog.core.message.SyncMessage.SpanStartRequest;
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

/** Encodes a {@link SyncMessage} as a type byte and then its fields in declaration order. */
final class SyncMessageCodec {
  private static final int SNAPSHOT_REQUEST = 1;
  private static final int SNAPSHOT_OFFER = 2;
  private static final int STATE_REQUEST = 3;
  private static final int STATE_RANGE = 4;
  private static final int BLOCKS_REQUEST = 5;
  private static final int BLOCKS = 6;
  private static final int BATCHES_REQUEST = 7;
  private static final int ORDERED_BATCH = 8;
  private static final int BATCHES_END = 9;
  private static final int SPAN_START_REQUEST = 10;
  private static final int SPAN_START_OFFER = 11;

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
      case Blocks m ->
          out.writeByte(BLOCKS)
              .writeLong(m.height())
              .writeList(m.blocks())
              .writeOptional(m.certificate());
      case BatchesRequest m -> writeFields(out.writeByte(BATCHES_REQUEST), m);
      case OrderedBatch m -> out.writeByte(ORDERED_BATCH).write(m.proposal()).writeBytes(m.body());
      case SpanStartRequest m -> writeFields(out.writeByte(SPAN_START_REQUEST), m);
      case SpanStartOffer m ->
          writeFields(out.writeByte(SPAN_START_OFFER), m.request()).writeBytes(m.encodedStart());
      case HashedBatch m -> encode(m.batch(), out);
      case BatchesEnd m -> writeFields(out.writeByte(BATCHES_END), m.request());
    }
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
      case BLOCKS ->
          new Blocks(
              in.readLong(),
              in.readList(PeerMessage.BlockResponse.MAX_BLOCKS, Proposal::decode),
              in.readOptional(QuorumCertificate::decode));
      case BATCHES_REQUEST -> readBatchesRequest(in);
      case ORDERED_BATCH ->
          new OrderedBatch(Proposal.decode(in, false), in.readBytes(Limits.MAX_BATCH_BYTES));
      case BATCHES_END -> new BatchesEnd(readBatchesRequest(in));
      case SPAN_START_REQUEST -> readSpanStartRequest(in);
      case SPAN_START_OFFER ->
          new SpanStartOffer(readSpanStartRequest(in), in.readBytes(SpanStartOffer.MAX_LENGTH));
      default -> throw new DecodeException("unknown sync message type " + type);
    };
  }

  private static SpanStartRequest readSpanStartRequest(Decoder in) {
    return new SpanStartRequest(in.readLong(), in.readLong());
  }

  private static Encoder writeFields(Encoder out, SpanStartRequest request) {
    return out.writeLong(request.baseHeight()).writeLong(request.endHeight());
  }

  private static Encoder writeFields(Encoder out, StateRequest request) {
    return out.writeLong(request.height()).writeInt(request.offset()).writeInt(request.length());
  }

  private static StateRequest readStateRequest(Decoder in) {
    return new StateRequest(in.readLong(), in.readInt(), in.readInt());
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
}
