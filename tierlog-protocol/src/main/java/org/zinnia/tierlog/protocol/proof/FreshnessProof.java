package org.zinnia.tierlog.protocol.proof;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.LeafKind;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/**
 * Proves that a checkpoint is newer than a client's nonce. The checkpoint's block hashes the nonce,
 * and so does every later block. A block that was committed before the nonce was drawn therefore
 * precedes it, and the checkpoint covers everything that was saved by then.
 *
 * @param noncePath leads from the client's nonce to a root, whose {@link #deriveBlockNonce block
 *     nonce} the first block carries
 * @param blocks consecutive blocks, of which an order certificate commits the last
 */
public record FreshnessProof(MerkleProof noncePath, List<Proposal> blocks) implements Encodable {
  public static final int MAX_BLOCKS = 16;

  /**
   * For how long after its nonce was drawn a proof shows that no recovery plan has discarded the
   * log.
   */
  public static final long LEASE_DURATION_MS = 30_000;

  public FreshnessProof {
    Checks.checkRange("number of blocks", blocks.size(), 1, MAX_BLOCKS);
    blocks = List.copyOf(blocks);
  }

  public static FreshnessProof decode(Decoder decoder) {
    return new FreshnessProof(
        MerkleProof.decode(decoder), decoder.readList(MAX_BLOCKS, Proposal::decodeBlock));
  }

  public static Hash computeLeafHash(Nonce clientNonce) {
    return LeafKind.CLIENT_NONCE.hashLeaf(clientNonce.toBytes());
  }

  /**
   * Returns the first 128 bits of {@code root}. A client's nonce is unpredictable, so reusing an
   * earlier block takes a preimage, not a collision.
   */
  public static Nonce deriveBlockNonce(Hash root) {
    return Nonce.decode(new Decoder(root.toBytes()));
  }

  /**
   * Checks that {@code order}, which the caller has verified, is newer than {@code clientNonce}.
   *
   * @throws InvalidProofException if this proof does not show that
   */
  public void verify(Nonce clientNonce, OrderCertificate order) {
    // A boundary's descendants repeat its checkpoint, and may commit after the next epoch has
    // begun.
    InvalidProofException.checkProof(
        !order.checkpoint().isBoundary(),
        "the freshness proof ends with the boundary of epoch %d",
        order.checkpoint().epoch());
    Nonce blockNonce = deriveBlockNonce(noncePath.computeRoot(computeLeafHash(clientNonce)));
    InvalidProofException.checkProof(
        blocks.getFirst().getNonces().contains(blockNonce),
        "block %s does not carry the client's nonce",
        blocks.getFirst().getRef());
    new CheckpointProof(order, blocks).verifyChain();
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(noncePath).writeList(blocks);
  }
}
