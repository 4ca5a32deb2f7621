package org.zinnia.tierlog.protocol.proof;

import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/** A block's outcomes with their path in the accumulator of outcomes. */
public record BlockOutcomesProof(BlockCodes outcomes, MerkleProof path) implements Encodable {
  public static BlockOutcomesProof decode(Decoder decoder) {
    return new BlockOutcomesProof(BlockCodes.decode(decoder), MerkleProof.decode(decoder));
  }

  /**
   * Returns what a certified {@link StateSummary#outcomeRoot} must equal for the outcomes to hold.
   */
  public Hash computeOutcomeRoot() {
    return path.computeRoot(outcomes.computeLeafHash());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(outcomes).write(path);
  }
}
