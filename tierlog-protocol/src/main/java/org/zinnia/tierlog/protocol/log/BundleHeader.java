package org.zinnia.tierlog.protocol.log;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.LeafKind;

/**
 * What a client signs: consecutive instructions of one stream. Sequences count from 0.
 *
 * @param writerId tells apart writers that assign the same identifiers to equal bytes. Replicas
 *     interpret it only in {@link #isRevokedIn}.
 * @param root the Merkle root of the instructions, as {@link LeafKind#INSTRUCTION} leaves
 */
public record BundleHeader(
    StreamId stream, long firstSequence, long writerId, int instructionCount, Hash root)
    implements Encodable {
  public BundleHeader {
    Checks.checkRange("firstSequence", firstSequence, 0, Limits.MAX_COUNTER);
    Checks.checkRange("instructionCount", instructionCount, 1, Limits.MAX_BUNDLE_INSTRUCTIONS);
  }

  public static BundleHeader decode(Decoder decoder) {
    return new BundleHeader(
        StreamId.decode(decoder),
        decoder.readLong(),
        decoder.readLong(),
        decoder.readInt(),
        Hash.decode(decoder));
  }

  /** Returns the sequence that follows the bundle's last instruction. */
  public long getEndSequence() {
    return firstSequence + instructionCount;
  }

  /**
   * Returns whether the recovery plan that started {@code term} has revoked the bundle. A gateway's
   * writer id is the term of the log in which it found the bundle's keys unpaid. A plan can drop
   * the records that bound its sequences, so no successor could fence it.
   */
  public boolean isRevokedIn(long term) {
    return StreamId.isGatewayStream(stream.stream()) && writerId >= 0 && writerId < term;
  }

  public Bytes createMessage(Hash clusterId) {
    return Domain.BUNDLE.createMessage(clusterId, this);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .write(stream)
        .writeLong(firstSequence)
        .writeLong(writerId)
        .writeInt(instructionCount)
        .write(root);
  }
}
