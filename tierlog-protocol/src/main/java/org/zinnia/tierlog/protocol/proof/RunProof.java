package org.zinnia.tierlog.protocol.proof;

import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/**
 * Proves that a run is in the log. A run states its own first index, so the positions that the two
 * paths claim need no check.
 *
 * @param runPath from the run's leaf to its block's root
 * @param blockPath from that root to the log root
 */
public record RunProof(Run run, MerkleProof runPath, MerkleProof blockPath) implements Encodable {
  public static RunProof decode(Decoder decoder) {
    return new RunProof(
        Run.decode(decoder), MerkleProof.decode(decoder), MerkleProof.decode(decoder));
  }

  /**
   * Checks the run against a verified checkpoint.
   *
   * @throws InvalidProofException if the checkpoint's log does not contain the run
   */
  public void verify(Checkpoint checkpoint) {
    verifyBlock(runPath.computeRoot(run.computeLeafHash()), blockPath, checkpoint);
  }

  /** Returns the root that the log had when the run's block was its last. */
  public Hash computeRootAfterBlock() {
    return blockPath
        .getPreviousAccumulator()
        .appendLeaf(runPath.computeRoot(run.computeLeafHash()))
        .computeRoot();
  }

  static void verifyBlock(Hash blockRoot, MerkleProof blockPath, Checkpoint checkpoint) {
    InvalidProofException.checkProof(
        blockPath.computeRoot(blockRoot).equals(checkpoint.logRoot()),
        "the Merkle path does not lead to the log root of the checkpoint at height %d",
        checkpoint.height());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(run).write(runPath).write(blockPath);
  }
}
