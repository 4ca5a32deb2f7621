package org.zinnia.tierlog.protocol.proof;

import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.LeafKind;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;

/**
 * Proves an instruction's bytes, identifier and log index.
 *
 * @param path from the instruction's leaf to the root in its bundle's header
 */
public record InstructionProof(Bytes instruction, MerkleProof path, RunProof runProof)
    implements Encodable {
  /**
   * Proves the instruction with {@code sequence}, given the bundle that {@code runProof} is about.
   */
  public static InstructionProof create(Bundle bundle, long sequence, RunProof runProof) {
    int position = Math.toIntExact(sequence - bundle.getFirstSequence());
    return new InstructionProof(
        bundle.getInstruction(position), createTree(bundle).proveLeaf(position), runProof);
  }

  /** Hashes a bundle's instructions into the tree whose root its header holds. */
  public static MerkleTree createTree(Bundle bundle) {
    return new MerkleTree(
        IntStream.range(0, bundle.getInstructionCount())
            .mapToObj(position -> LeafKind.INSTRUCTION.hashLeaf(bundle.getInstruction(position)))
            .toList());
  }

  public static InstructionProof decode(Decoder decoder) {
    return new InstructionProof(
        decoder.readBytes(Limits.MAX_INSTRUCTION_BYTES),
        MerkleProof.decode(decoder),
        RunProof.decode(decoder));
  }

  public StreamId getStream() {
    return runProof.run().bundle().stream();
  }

  public long getSequence() {
    return runProof.run().bundle().firstSequence() + path.index();
  }

  public long getIndex() {
    return runProof.run().firstIndex() + path.index() - runProof.run().skippedCount();
  }

  /**
   * Checks the instruction against a verified checkpoint.
   *
   * @throws InvalidProofException if the checkpoint's log does not hold it at {@link #getIndex}
   */
  public void verify(Checkpoint checkpoint) {
    Run run = runProof.run();
    // With another leaf count, the same siblings would prove the leaf at another position.
    InvalidProofException.checkProof(
        path.leafCount() == run.bundle().instructionCount(),
        "the instruction's path is for %d leaves, but its bundle has %d instructions",
        path.leafCount(),
        run.bundle().instructionCount());
    InvalidProofException.checkProof(
        path.index() >= run.skippedCount(),
        "instruction %d of the bundle is among the %d that the log skipped as duplicates",
        path.index(),
        run.skippedCount());
    InvalidProofException.checkProof(
        path.computeRoot(LeafKind.INSTRUCTION.hashLeaf(instruction)).equals(run.bundle().root()),
        "the instruction's bytes and path do not lead to its bundle's root");
    runProof.verify(checkpoint);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeBytes(instruction).write(path).write(runProof);
  }
}
