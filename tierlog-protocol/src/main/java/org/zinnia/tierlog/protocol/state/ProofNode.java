package org.zinnia.tierlog.protocol.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.LeafKind;

/** A subtree of one table in a {@link TreeProof}. Nobody may modify its arrays. */
public sealed interface ProofNode extends Encodable {
  Hash hash();

  record Pruned(Hash hash) implements ProofNode {
    @Override
    public void encode(Encoder encoder) {
      encoder.writeByte(StateProof.PRUNED_TAG).write(hash);
    }
  }

  /** {@code encoding} is that of {@link RowLeaf}. */
  record Leaf(Hash hash, Bytes encoding) implements ProofNode {
    @Override
    public void encode(Encoder encoder) {
      encoder.writeByte(StateProof.LEAF_TAG).writeBytes(encoding);
    }
  }

  /**
   * Its keys start with the {@code depth} digits of {@code prefix}, and the next digit selects the
   * child. Its hash covers the header and then the children's hashes.
   *
   * <pre>
   * header: depth (1) | prefix | a bit for each child that exists, from the lowest (1)
   * </pre>
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Branch(Hash hash, int depth, byte[] prefix, @Nullable ProofNode[] children)
      implements ProofNode {
    /** Returns the size of the tag and the header. */
    public static int countHeaderBytes(int depth) {
      return 3 + KeyDigits.countBytes(depth);
    }

    Branch replaceChildren(@Nullable ProofNode[] replacements) {
      return new Branch(hash, depth, prefix, replacements);
    }

    @Override
    public void encode(Encoder encoder) {
      int mask = 0;
      for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
        mask |= children[digit] == null ? 0 : 1 << digit;
      }
      encoder.writeByte(StateProof.BRANCH_TAG).writeByte(depth);
      encoder.writeFixedBytes(Bytes.wrap(prefix)).writeByte(mask);
      for (ProofNode child : children) {
        if (child != null) {
          child.encode(encoder);
        }
      }
    }
  }

  /**
   * Reads a subtree whose keys have {@code keyBytes}, and share at least {@code minDepth} digits.
   */
  static ProofNode decode(Decoder decoder, int keyBytes, int minDepth) {
    int tag = decoder.readByte();
    Checks.checkRange("node tag", tag, StateProof.PRUNED_TAG, StateProof.LEAF_TAG);
    if (tag == StateProof.PRUNED_TAG) {
      return new Pruned(Hash.decode(decoder));
    }
    if (tag == StateProof.LEAF_TAG) {
      Bytes encoding = decoder.readBytes(RowLeaf.MAX_BYTES);
      return new Leaf(LeafKind.ROW_LEAF.hashLeaf(encoding), encoding);
    }
    int startOffset = decoder.getOffset();
    int depth = decoder.readByte();
    Checks.checkRange("branch depth", depth, minDepth, (long) keyBytes * KeyDigits.PER_BYTE - 1);
    byte[] prefix = decoder.readFixedBytes(KeyDigits.countBytes(depth)).toArray();
    int mask = decoder.readByte();
    Checks.checkRange("child mask", mask, 1, (1 << KeyDigits.RADIX) - 1);
    Encoder content = new Encoder(256).writeFixedBytes(decoder.sliceFrom(startOffset));
    @Nullable ProofNode[] children = new ProofNode[KeyDigits.RADIX];
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      if ((mask & (1 << digit)) != 0) {
        ProofNode child = decode(decoder, keyBytes, depth + 1);
        children[digit] = child;
        content.write(child.hash());
      }
    }
    return new Branch(LeafKind.ROW_BRANCH.hashLeaf(content.toBytes()), depth, prefix, children);
  }

  /** Returns what either node includes. Both must have the same hash. */
  default ProofNode mergeNode(ProofNode other) {
    if (!(this instanceof Branch branch && other instanceof Branch otherBranch)) {
      return this instanceof Pruned ? other : this;
    }
    @Nullable ProofNode[] merged = branch.children.clone();
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      ProofNode child = merged[digit];
      ProofNode otherChild = otherBranch.children[digit];
      merged[digit] = child == null || otherChild == null ? null : child.mergeNode(otherChild);
    }
    return branch.replaceChildren(merged);
  }

  /** Prunes the subtrees that cannot have a key from {@code firstKey} to {@code lastKey}. */
  default ProofNode selectRange(byte[] firstKey, byte[] lastKey) {
    if (!(this instanceof Branch branch)) {
      return this;
    }
    int firstDigit = KeyDigits.findChild(branch.prefix, branch.depth, firstKey);
    int lastDigit = KeyDigits.findChild(branch.prefix, branch.depth, lastKey);
    @Nullable ProofNode[] selected = Arrays.copyOf(branch.children, KeyDigits.RADIX);
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      ProofNode child = selected[digit];
      if (child != null) {
        selected[digit] =
            digit < firstDigit || digit > lastDigit
                ? new Pruned(child.hash())
                : child.selectRange(firstKey, lastKey);
      }
    }
    return branch.replaceChildren(selected);
  }
}
