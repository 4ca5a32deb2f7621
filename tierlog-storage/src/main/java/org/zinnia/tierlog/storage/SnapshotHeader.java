package org.zinnia.tierlog.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The first chunk of an execution snapshot. Those of releases up to 0.2.0 end after {@code
 * accumulator}.
 *
 * @param dataBytes with {@code accumulator}, the outcomes that were synced before the snapshot
 * @param resumePoint absent if the snapshot's block was unreadable when it was written
 */
record SnapshotHeader(
    long height, long dataBytes, MerkleAccumulator accumulator, @Nullable ResumePoint resumePoint)
    implements Encodable {
  /** What starting a span at the snapshot needs from the log, which may be damaged by then. */
  record ResumePoint(
      Hash clusterId,
      Proposal block,
      List<OrderCertificate> boundaries,
      MerkleAccumulator logAccumulator)
      implements Encodable {
    static ResumePoint decode(Decoder in) {
      return new ResumePoint(
          Hash.decode(in),
          Proposal.decode(in),
          in.readList(Integer.MAX_VALUE, OrderCertificate::decode),
          MerkleAccumulator.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.write(clusterId).write(block).writeList(boundaries).write(logAccumulator);
    }
  }

  static SnapshotHeader decode(Decoder in) {
    return new SnapshotHeader(
        in.readLong(),
        in.readLong(),
        MerkleAccumulator.decode(in),
        in.hasRemaining() ? in.readOptional(ResumePoint::decode) : null);
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(height).writeLong(dataBytes).write(accumulator);
    out.writeOptional(resumePoint);
  }
}
