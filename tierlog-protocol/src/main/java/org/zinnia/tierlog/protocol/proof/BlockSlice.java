package org.zinnia.tierlog.protocol.proof;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;

/**
 * Consecutive runs of one block, with their instructions. Bundles travel as they are stored, and
 * the reader rebuilds the runs from them, so a range costs its bytes and one hash of them.
 *
 * @param firstIndex the first run's first index
 * @param runsPath from the runs' leaves to the block's root
 * @param blockPath from that root to the log root
 */
public record BlockSlice(
    long firstIndex, List<Part> parts, MerkleRangeProof runsPath, MerkleProof blockPath)
    implements Encodable {
  /** A run's bundle, and how many of its leading instructions the log skipped. */
  public record Part(Bundle bundle, int skippedCount) implements Encodable {
    public Part {
      Checks.checkRange("skippedCount", skippedCount, 0, bundle.getInstructionCount() - 1);
    }

    public static Part decode(Decoder decoder) {
      return new Part(Bundle.decode(decoder), decoder.readInt());
    }

    @Override
    public void encode(Encoder encoder) {
      encoder.write(bundle).writeInt(skippedCount);
    }
  }

  public BlockSlice {
    Checks.checkRange("firstIndex", firstIndex, 0, Limits.MAX_COUNTER / 2);
    Checks.checkRange("number of runs", parts.size(), runsPath.getLength(), runsPath.getLength());
    parts = List.copyOf(parts);
  }

  /**
   * Builds the slice that starts at run number {@code firstRun} of a block.
   *
   * @param runTree the tree of the {@link Run#computeLeafHash leaves} of all the block's runs
   */
  public static BlockSlice create(
      long firstIndex, List<Part> parts, MerkleTree runTree, int firstRun, MerkleProof blockPath) {
    MerkleRangeProof runsPath =
        new MerkleRangeProof(
            runTree.proveLeaf(firstRun), runTree.proveLeaf(firstRun + parts.size() - 1));
    return new BlockSlice(firstIndex, parts, runsPath, blockPath);
  }

  public static BlockSlice decode(Decoder decoder) {
    return new BlockSlice(
        decoder.readLong(),
        decoder.readList(Integer.MAX_VALUE, Part::decode),
        MerkleRangeProof.decode(decoder),
        MerkleProof.decode(decoder));
  }

  /**
   * Checks the slice against a verified checkpoint, and returns the run of each part.
   *
   * @throws InvalidProofException if the checkpoint's log does not hold these instructions at these
   *     indexes
   */
  public List<Run> verify(Checkpoint checkpoint) {
    List<Run> runs = new ArrayList<>(parts.size());
    long index = firstIndex;
    for (Part part : parts) {
      runs.add(new Run(part.bundle().computeHeader(), part.skippedCount(), index));
      index = runs.getLast().getEndIndex();
    }
    Hash blockRoot = runsPath.computeRoot(runs.stream().map(Run::computeLeafHash).toList());
    RunProof.verifyBlock(blockRoot, blockPath, checkpoint);
    return runs;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeLong(firstIndex).writeList(parts).write(runsPath).write(blockPath);
  }
}
