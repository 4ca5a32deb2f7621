package org.zinnia.tierlog.protocol.proof;

import java.util.List;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Proves the checkpoint of any committed block, also of one that has no certificate of its own.
 *
 * @param blocks consecutive, from that block to the one that {@code order} commits; empty to prove
 *     the certificate's own checkpoint
 */
public record CheckpointProof(OrderCertificate order, List<Proposal> blocks) implements Encodable {
  public static final int MAX_BLOCKS = 1024;

  public CheckpointProof {
    blocks = List.copyOf(blocks);
  }

  public static CheckpointProof decode(Decoder decoder) {
    return new CheckpointProof(
        OrderCertificate.decode(decoder), decoder.readList(MAX_BLOCKS, Proposal::decodeBlock));
  }

  /**
   * Returns the proven checkpoint. The caller verifies {@code order}.
   *
   * @throws InvalidProofException if the blocks do not lead to the committed one
   */
  public Checkpoint verifyChain() {
    InvalidProofException.checkProof(
        order.certificate().isCommit(), "the proof's certificate commits no block");
    ProposalRef expected = order.certificate().getCommitted();
    for (Proposal block : blocks.reversed()) {
      InvalidProofException.checkProof(
          block.getRef().equals(expected),
          "the proof has block %s, expected %s",
          block.getRef(),
          expected);
      expected = block.getParent();
    }
    return blocks.isEmpty() ? order.checkpoint() : blocks.getFirst().getBlock().checkpoint();
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(order).writeList(blocks);
  }
}
