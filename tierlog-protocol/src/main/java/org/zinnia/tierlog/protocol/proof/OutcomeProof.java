package org.zinnia.tierlog.protocol.proof;

import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StateSummary;

/** Leads from an order certificate to the outcomes of one block. */
public record OutcomeProof(OrderCertificate order, StateSummary summary, BlockOutcomesProof block)
    implements Encodable {
  public static OutcomeProof decode(Decoder decoder) {
    return new OutcomeProof(
        OrderCertificate.decode(decoder),
        StateSummary.decode(decoder),
        BlockOutcomesProof.decode(decoder));
  }

  /**
   * Returns the outcome code of the instruction at {@code index}. The caller verifies {@code
   * order}.
   *
   * @throws InvalidProofException if this proof does not show it
   */
  public int verifyOutcome(long index) {
    checkSummary(summary, order.checkpoint());
    InvalidProofException.checkProof(
        block.computeOutcomeRoot().equals(summary.outcomeRoot()),
        "the outcomes do not lead to the certified outcome root");
    InvalidProofException.checkProof(
        block.outcomes().containsIndex(index), "the outcomes omit index %d", index);
    return block.outcomes().getCode(index);
  }

  /** Throws {@link InvalidProofException} unless {@code checkpoint} certifies {@code summary}. */
  public static void checkSummary(StateSummary summary, Checkpoint checkpoint) {
    InvalidProofException.checkProof(
        summary.computeDigest().equals(checkpoint.stateDigest()),
        "the state summary is not the one that the checkpoint at height %d certifies",
        checkpoint.height());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(order).write(summary).write(block);
  }
}
