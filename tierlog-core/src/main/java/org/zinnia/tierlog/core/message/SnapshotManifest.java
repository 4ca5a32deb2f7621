package org.zinnia.tierlog.core.message;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * Describes a certified state, with all that proves it besides the state's own bytes.
 *
 * @param certificate its checkpoint has the digest of {@code summary}
 * @param block the block that {@code summary} names
 * @param logAccumulator the accumulator whose root is that block's log root
 * @param byteCount the size of the encoded list of the state's chunks
 */
public record SnapshotManifest(
    OrderCertificate certificate,
    StateSummary summary,
    Proposal block,
    MerkleAccumulator logAccumulator,
    long byteCount)
    implements Encodable {
  public static SnapshotManifest decode(Decoder in) {
    return new SnapshotManifest(
        OrderCertificate.decode(in),
        StateSummary.decode(in),
        Proposal.decodeBlock(in),
        MerkleAccumulator.decode(in),
        in.readLong());
  }

  public long getHeight() {
    return summary.block().height();
  }

  /**
   * Returns the first broken link from the validators of {@code epoch} to the accumulator, or null.
   */
  public @Nullable String findFault(Epoch epoch) {
    if (!summary.computeDigest().equals(certificate.checkpoint().stateDigest())) {
      return "its summary does not have the certified digest";
    }
    if (!block.getRef().equals(summary.block())) {
      return "its block is not " + summary.block();
    }
    if (logAccumulator.leafCount() != summary.leafCount()
        || !logAccumulator.computeRoot().equals(block.getBlock().checkpoint().logRoot())) {
      return "its log accumulator is not that of block " + summary.block();
    }
    return certificate.verify(epoch) ? null : "its order certificate is invalid";
  }

  @Override
  public void encode(Encoder out) {
    out.write(certificate).write(summary).write(block).write(logAccumulator).writeLong(byteCount);
  }
}
