package org.zinnia.tierlog.protocol.proof;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.LeafKind;
import org.zinnia.tierlog.protocol.merkle.MerkleHasher;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;

/**
 * Proves any set of instructions. It is the tree from the log root down to them, in pre-order, with
 * a hash for each other subtree, so instructions of one bundle or block share their paths.
 *
 * <pre>
 * Tree&lt;T&gt; = 0 hash | 1 Tree&lt;T&gt; Tree&lt;T&gt; | 2 T
 * proof   = Tree&lt;Run Tree&lt;instruction&gt;&gt;
 * </pre>
 */
public final class EntriesProof {
  private static final int PRUNED_TAG = 0;
  private static final int BRANCH_TAG = 1;
  private static final int LEAF_TAG = 2;

  /** The depth of the log's tree and a block's together. */
  private static final int MAX_DEPTH = Long.SIZE + Integer.SIZE;

  /** An instruction, with its log index and its identifier. */
  public record Entry(long index, StreamId stream, long sequence, Bytes instruction) {}

  /** The proof below one leaf of a tree, and that leaf's path. */
  public record Subtree(MerkleProof path, Bytes encoding) {}

  private record Leaf(long index, Supplier<MerkleProof> path, Consumer<Encoder> writer) {}

  private final List<Entry> entries = new ArrayList<>();
  private final Hash root;

  private EntriesProof(Decoder decoder) {
    root = readLogNode(decoder, 0);
  }

  public static EntriesProof decode(Decoder decoder) {
    return new EntriesProof(decoder);
  }

  /** Encodes the leaf of {@code run}, with the instructions at some ascending log indexes. */
  public static Bytes encodeRun(Run run, Bundle bundle, List<Long> indexes) {
    // A whole bundle needs no path, and so no hashing.
    MerkleTree tree =
        indexes.size() == bundle.getInstructionCount()
            ? new MerkleTree(List.of())
            : InstructionProof.createTree(bundle);
    List<Leaf> leaves = new ArrayList<>();
    for (long index : indexes) {
      int position = run.skippedCount() + Math.toIntExact(index - run.firstIndex());
      leaves.add(
          new Leaf(
              position,
              () -> tree.proveLeaf(position),
              out -> out.writeByte(LEAF_TAG).writeBytes(bundle.getInstruction(position))));
    }
    Encoder encoder = new Encoder().writeByte(LEAF_TAG).write(run);
    writeNode(encoder, leaves, 0, bundle.getInstructionCount(), 0);
    return encoder.toBytes();
  }

  /**
   * Encodes a block from some of its runs, or the log from some of its blocks, in ascending order.
   */
  public static Bytes joinSubtrees(List<Subtree> subtrees) {
    List<Leaf> leaves =
        subtrees.stream()
            .map(
                subtree ->
                    new Leaf(
                        subtree.path().index(),
                        subtree::path,
                        out -> out.writeFixedBytes(subtree.encoding())))
            .toList();
    Encoder encoder = new Encoder();
    writeNode(encoder, leaves, 0, subtrees.getFirst().path().leafCount(), 0);
    return encoder.toBytes();
  }

  private static void writeNode(
      Encoder encoder, List<Leaf> leaves, long firstLeaf, long leafCount, int depth) {
    if (leafCount == 1) {
      leaves.getFirst().writer().accept(encoder);
      return;
    }
    long leftCount = Long.highestOneBit(leafCount - 1);
    int split = 0;
    while (split < leaves.size() && leaves.get(split).index() < firstLeaf + leftCount) {
      split++;
    }
    encoder.writeByte(BRANCH_TAG);
    if (split == 0) {
      writeSibling(encoder, leaves.getFirst(), depth);
    } else {
      writeNode(encoder, leaves.subList(0, split), firstLeaf, leftCount, depth + 1);
    }
    if (split == leaves.size()) {
      writeSibling(encoder, leaves.getFirst(), depth);
    } else {
      writeNode(
          encoder,
          leaves.subList(split, leaves.size()),
          firstLeaf + leftCount,
          leafCount - leftCount,
          depth + 1);
    }
  }

  private static void writeSibling(Encoder encoder, Leaf leaf, int depth) {
    encoder.writeByte(PRUNED_TAG).write(leaf.path().get().siblings().reversed().get(depth));
  }

  /**
   * Returns the instructions in log order.
   *
   * @throws InvalidProofException if the log of the verified {@code checkpoint} does not hold them
   */
  public List<Entry> verifyEntries(Checkpoint checkpoint) {
    InvalidProofException.checkProof(
        root.equals(checkpoint.logRoot()),
        "the instructions do not lead to the log root of the checkpoint at height %d",
        checkpoint.height());
    return Collections.unmodifiableList(entries);
  }

  /** A run states its own first index, so the shape of the tree above it needs no check. */
  private Hash readLogNode(Decoder decoder, int depth) {
    Checks.checkRange("proof depth", depth, 0, MAX_DEPTH);
    int tag = decoder.readByte();
    if (tag == PRUNED_TAG) {
      return Hash.decode(decoder);
    }
    if (tag == BRANCH_TAG) {
      return MerkleHasher.hashNode(
          readLogNode(decoder, depth + 1), readLogNode(decoder, depth + 1));
    }
    Checks.checkRange("node tag", tag, PRUNED_TAG, LEAF_TAG);
    Run run = Run.decode(decoder);
    Checks.checkArgument(
        readBundleNode(decoder, run, 0, run.bundle().instructionCount())
            .equals(run.bundle().root()),
        "the instructions do not lead to the root of the bundle at index %d",
        run.firstIndex());
    return run.computeLeafHash();
  }

  private Hash readBundleNode(Decoder decoder, Run run, int position, int leafCount) {
    int tag = decoder.readByte();
    if (tag == PRUNED_TAG) {
      return Hash.decode(decoder);
    }
    int expectedTag = leafCount == 1 ? LEAF_TAG : BRANCH_TAG;
    Checks.checkRange("node tag", tag, expectedTag, expectedTag);
    if (tag == BRANCH_TAG) {
      int leftCount = Integer.highestOneBit(leafCount - 1);
      return MerkleHasher.hashNode(
          readBundleNode(decoder, run, position, leftCount),
          readBundleNode(decoder, run, position + leftCount, leafCount - leftCount));
    }
    BundleHeader bundle = run.bundle();
    Checks.checkRange(
        "position in the bundle", position, run.skippedCount(), bundle.instructionCount() - 1);
    Bytes instruction = decoder.readBytes(Limits.MAX_INSTRUCTION_BYTES);
    entries.add(
        new Entry(
            run.firstIndex() + position - run.skippedCount(),
            bundle.stream(),
            bundle.firstSequence() + position,
            instruction));
    return LeafKind.INSTRUCTION.hashLeaf(instruction);
  }
}
