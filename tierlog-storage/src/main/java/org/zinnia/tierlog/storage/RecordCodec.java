package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.storage.LogRecord.BatchEntry;
import org.zinnia.tierlog.storage.LogRecord.BlockEntry;
import org.zinnia.tierlog.storage.LogRecord.CommitEntry;
import org.zinnia.tierlog.storage.LogRecord.LeavesEntry;
import org.zinnia.tierlog.storage.LogRecord.SafetyEntry;
import org.zinnia.tierlog.storage.LogRecord.SegmentEnd;
import org.zinnia.tierlog.storage.LogRecord.SegmentHeader;
import org.zinnia.tierlog.storage.LogRecord.SnapshotEntry;
import org.zinnia.tierlog.storage.LogRecord.SpanStartEntry;

/** Encodes a record as a kind byte and its fields. */
final class RecordCodec {
  /** Covers every file of the store. It is always the first field of a segment header. */
  static final int FORMAT_VERSION = 1;

  private static final int SEGMENT_HEADER = 1;
  private static final int SEGMENT_END = 2;
  private static final int BATCH = 3;
  private static final int BLOCK = 4;
  private static final int COMMIT = 5;
  private static final int SAFETY_STATE = 6;
  private static final int SNAPSHOT = 7;
  private static final int SPAN_START = 8;
  private static final int LEAVES = 9;
  private static final int RUNS = 10;
  private static final int ORPHAN = 11;
  private static final int MERGE = 12;

  private RecordCodec() {}

  /** Returns the encoding in parts, so that a batch's body is not copied. */
  static List<Bytes> encodeRecord(LogRecord record) {
    Encoder out = new Encoder();
    switch (record) {
      case SegmentHeader(Hash clusterId, int member) ->
          out.writeByte(SEGMENT_HEADER).writeInt(FORMAT_VERSION).write(clusterId).writeInt(member);
      case SegmentEnd _ -> out.writeByte(SEGMENT_END);
      case BatchEntry(BatchRecord(Proposal proposal, Bytes body)) -> {
        out.writeByte(BATCH).write(proposal).writeInt(body.getLength());
        return List.of(out.toBytes(), body);
      }
      case SnapshotEntry(CertifiedSnapshot snapshot) -> {
        return encodeSnapshot(out.writeByte(SNAPSHOT), snapshot);
      }
      case SpanStartEntry(SpanStart start) -> out.writeByte(SPAN_START).write(start);
      case LeavesEntry(LogLeaves leaves) -> out.writeByte(LEAVES).write(leaves);
      case LogRecord.RunsEntry(BlockRuns runs) ->
          out.writeByte(RUNS)
              .writeLong(runs.leafIndex())
              .writeList(runs.batches(), RecordCodec::encodeBatch)
              .writeList(runs.runs(), RecordCodec::encodeRun);
      case LogRecord.OrphanEntry orphan -> out.writeByte(ORPHAN).write(orphan.batch());
      case LogRecord.MergeEntry merge ->
          out.writeByte(MERGE)
              .writeLong(merge.baseHeight())
              .writeLong(merge.firstHeight())
              .writeList(merge.blocks())
              .writeBoolean(merge.isFinal());
      case BlockEntry(Proposal proposal) -> out.writeByte(BLOCK).write(proposal);
      case CommitEntry(CommittedBlock block) -> encodeCommit(out.writeByte(COMMIT), block);
      case SafetyEntry(SafetyState state) -> out.writeByte(SAFETY_STATE).write(state);
    }
    return List.of(out.toBytes());
  }

  static LogRecord decodeRecord(Decoder in) {
    int kind = in.readByte();
    return switch (kind) {
      case SEGMENT_HEADER -> decodeSegmentHeader(in);
      case SEGMENT_END -> new SegmentEnd();
      case BATCH ->
          new BatchEntry(
              new BatchRecord(Proposal.decode(in), in.readBytes(Limits.MAX_BATCH_BYTES)));
      case BLOCK -> new BlockEntry(Proposal.decode(in));
      case COMMIT -> new CommitEntry(decodeCommit(in));
      case SAFETY_STATE -> new SafetyEntry(SafetyState.decode(in));
      case SNAPSHOT -> new SnapshotEntry(decodeSnapshot(in));
      case LEAVES -> new LeavesEntry(LogLeaves.decode(in));
      case RUNS ->
          new LogRecord.RunsEntry(
              new BlockRuns(
                  in.readLong(),
                  in.readList(Integer.MAX_VALUE, RecordCodec::decodeBatch),
                  in.readList(Integer.MAX_VALUE, RecordCodec::decodeRun)));
      case ORPHAN -> new LogRecord.OrphanEntry(UncommittedState.StoredProposal.decode(in));
      case MERGE ->
          new LogRecord.MergeEntry(
              in.readLong(),
              in.readLong(),
              in.readList(Integer.MAX_VALUE, IndexedBlock::decode),
              in.readBoolean());
      case SPAN_START -> new SpanStartEntry(SpanStart.decode(in));
      default -> throw new DecodeException("record kind is " + kind + ", expected 1 to " + MERGE);
    };
  }

  private static List<Bytes> encodeSnapshot(Encoder out, CertifiedSnapshot snapshot) {
    out.write(snapshot.block()).writeList(snapshot.boundaries());
    out.write(snapshot.logAccumulator()).write(snapshot.outcomeAccumulator());
    LogTip.encodeSequences(out, snapshot.nextSequences());
    List<Bytes> parts = new ArrayList<>();
    parts.add(out.writeInt(snapshot.chunks().size()).toBytes());
    for (Bytes chunk : snapshot.chunks()) {
      parts.add(new Encoder(Integer.BYTES).writeInt(chunk.getLength()).toBytes());
      parts.add(chunk);
    }
    return parts;
  }

  private static CertifiedSnapshot decodeSnapshot(Decoder in) {
    return new CertifiedSnapshot(
        Proposal.decode(in),
        in.readList(Integer.MAX_VALUE, OrderCertificate::decode),
        MerkleAccumulator.decode(in),
        MerkleAccumulator.decode(in),
        LogTip.decodeSequences(in),
        in.readList(
            Integer.MAX_VALUE, chunk -> chunk.readBytes(CertifiedSnapshot.MAX_STATE_BYTES)));
  }

  private static SegmentHeader decodeSegmentHeader(Decoder in) {
    int version = in.readInt();
    if (version != FORMAT_VERSION) {
      throw new DecodeException(
          "store format version is " + version + ", expected " + FORMAT_VERSION);
    }
    return new SegmentHeader(Hash.decode(in), in.readInt());
  }

  private static void encodeCommit(Encoder out, CommittedBlock block) {
    out.write(block.proposal()).writeOptional(block.certificate()).writeList(block.descendants());
    out.writeList(block.batches(), RecordCodec::encodeBatch)
        .writeList(block.runs(), RecordCodec::encodeRun);
  }

  private static CommittedBlock decodeCommit(Decoder in) {
    return new CommittedBlock(
        Proposal.decode(in),
        in.readOptional(QuorumCertificate::decode),
        in.readList(Integer.MAX_VALUE, Proposal::decode),
        in.readList(Integer.MAX_VALUE, RecordCodec::decodeBatch),
        in.readList(Integer.MAX_VALUE, RecordCodec::decodeRun));
  }

  private static void encodeBatch(Encoder out, StoredBatch batch) {
    out.writeInt(batch.lane()).write(batch.ref()).writeLong(batch.position());
  }

  private static StoredBatch decodeBatch(Decoder in) {
    return new StoredBatch(in.readInt(), ProposalRef.decode(in), in.readLong());
  }

  private static void encodeRun(Encoder out, StoredRun run) {
    out.write(run.run()).writeInt(run.batchIndex()).writeInt(run.offset()).writeInt(run.length());
  }

  private static StoredRun decodeRun(Decoder in) {
    return new StoredRun(Run.decode(in), in.readInt(), in.readInt(), in.readInt());
  }
}
