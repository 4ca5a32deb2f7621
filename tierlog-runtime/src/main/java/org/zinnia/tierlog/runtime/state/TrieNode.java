package org.zinnia.tierlog.runtime.state;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleHasher;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * A node of a binary Patricia trie over page stems. The shape of the trie depends only on the set
 * of stems. A node is mutable until it is frozen; snapshots share frozen nodes.
 */
sealed interface TrieNode {
  /** Makes the subtree immutable, and returns its hash. It hashes only what was mutable. */
  Hash freeze();

  /** Returns the size of a frozen subtree in a {@link StateProof}. */
  long getEncodedBytes();

  record Leaf(RowPage page) implements TrieNode {
    @Override
    public Hash freeze() {
      return page.freeze();
    }

    @Override
    public long getEncodedBytes() {
      return 1L + Integer.BYTES + page.getByteCount();
    }
  }

  /** Its stems agree on every bit before {@link #bitIndex}, which is 1 in those on the right. */
  final class Branch implements TrieNode {
    final int bitIndex;
    private TrieNode left;
    private TrieNode right;
    private @Nullable Hash hash;
    private long encodedBytes;

    Branch(int bitIndex, TrieNode left, TrieNode right) {
      this.bitIndex = bitIndex;
      this.left = left;
      this.right = right;
    }

    TrieNode getChild(boolean isRight) {
      return isRight ? right : left;
    }

    /** Returns the updated branch, which is a copy if this one is frozen. */
    Branch replaceChild(boolean isRight, TrieNode child) {
      Branch target = hash == null ? this : new Branch(bitIndex, left, right);
      if (isRight) {
        target.right = child;
      } else {
        target.left = child;
      }
      return target;
    }

    boolean isFrozen() {
      return hash != null;
    }

    @Override
    public Hash freeze() {
      if (hash == null) {
        hash = MerkleHasher.hashNode(left.freeze(), right.freeze());
        encodedBytes = 1 + left.getEncodedBytes() + right.getEncodedBytes();
      }
      return hash;
    }

    @Override
    public long getEncodedBytes() {
      return encodedBytes;
    }
  }
}
