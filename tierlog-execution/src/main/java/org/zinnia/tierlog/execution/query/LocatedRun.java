package org.zinnia.tierlog.execution.query;

import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.RunProof;

/**
 * A run, proven up to the root of its block. The rest of a {@link RunProof} depends on the
 * checkpoint.
 *
 * @param height the height of the block
 */
public record LocatedRun(long height, Run run, MerkleProof runPath) {
  public RunProof createProof(MerkleProof blockPath) {
    return new RunProof(run, runPath, blockPath);
  }
}
