package org.zinnia.tierlog.protocol.proof;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

/**
 * Proves a block's {@link BlockBounds} by its checkpoint and the one before.
 *
 * @param previous null for the first block of the log
 */
public record BlockBoundsProof(@Nullable CheckpointProof previous, CheckpointProof current)
    implements Encodable {
  public static BlockBoundsProof decode(Decoder decoder) {
    return new BlockBoundsProof(
        decoder.readOptional(CheckpointProof::decode), CheckpointProof.decode(decoder));
  }

  public List<OrderCertificate> listCertificates() {
    return previous == null ? List.of(current.order()) : List.of(current.order(), previous.order());
  }

  /**
   * Returns the proven bounds. The caller verifies the {@link #listCertificates certificates}
   * first.
   *
   * @throws InvalidProofException if the proof is invalid, or the block fails {@code isExpected}
   */
  public BlockBounds verifyBounds(Predicate<BlockBounds> isExpected) {
    Checkpoint before = previous == null ? Checkpoint.GENESIS : previous.verifyChain();
    Checkpoint after = current.verifyChain();
    InvalidProofException.checkProof(
        after.height() == before.height() + 1,
        "the checkpoints have heights %d and %d, expected consecutive ones",
        before.height(),
        after.height());
    BlockBounds bounds =
        new BlockBounds(
            before.logSize(), after.logSize(), before.timestampMs(), after.timestampMs());
    InvalidProofException.checkProof(
        isExpected.test(bounds), "the proof is of another block: %s", bounds);
    return bounds;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeOptional(previous).write(current);
  }
}
