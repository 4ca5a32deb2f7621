package org.zinnia.tierlog.runtime.state;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.runtime.state.TrieNode.Branch;
import org.zinnia.tierlog.runtime.state.TrieNode.Leaf;

/** Searches and updates a trie of {@link TrieNode}s. A null root is the empty trie. */
final class PageTrie {
  private static final int NO_DIFFERENCE = Integer.MAX_VALUE;

  private PageTrie() {}

  /** Returns a stem that sorts below every real one, since its key length is 0. */
  static byte[] createMinStem() {
    return new byte[2];
  }

  /** Counts from the most significant bit. The bits after the end of {@code stem} are 0. */
  static boolean isBitSet(byte[] stem, int bitIndex) {
    int byteIndex = bitIndex >> 3;
    return byteIndex < stem.length && (stem[byteIndex] & (0x80 >> (bitIndex & 7))) != 0;
  }

  static @Nullable RowPage findPage(@Nullable TrieNode root, byte[] stem) {
    if (root == null) {
      return null;
    }
    RowPage page = findLongestMatch(root, stem);
    return page.compareStem(stem) == 0 ? page : null;
  }

  /** Adds a page whose stem the trie does not have, and returns the new root. */
  static TrieNode insertPage(@Nullable TrieNode root, RowPage page) {
    byte[] stem = page.getStem();
    Leaf leaf = new Leaf(page);
    return root == null ? leaf : putLeaf(root, stem, findFirstDifference(root, stem), leaf);
  }

  /** Replaces the existing page that has the same stem, and returns the new root. */
  static TrieNode replacePage(TrieNode root, RowPage page) {
    return putLeaf(root, page.getStem(), NO_DIFFERENCE, new Leaf(page));
  }

  private static TrieNode putLeaf(TrieNode node, byte[] stem, int bitIndex, Leaf leaf) {
    if (node instanceof Branch branch && branch.bitIndex < bitIndex) {
      boolean isRight = isBitSet(stem, branch.bitIndex);
      return branch.replaceChild(isRight, putLeaf(branch.getChild(isRight), stem, bitIndex, leaf));
    }
    if (bitIndex == NO_DIFFERENCE) {
      return leaf;
    }
    return isBitSet(stem, bitIndex)
        ? new Branch(bitIndex, node, leaf)
        : new Branch(bitIndex, leaf, node);
  }

  /** Removes the existing page with {@code stem}, and returns the new root. */
  static @Nullable TrieNode removePage(TrieNode root, byte[] stem) {
    if (!(root instanceof Branch branch)) {
      return null;
    }
    boolean isRight = isBitSet(stem, branch.bitIndex);
    TrieNode child = removePage(branch.getChild(isRight), stem);
    return child == null ? branch.getChild(!isRight) : branch.replaceChild(isRight, child);
  }

  /**
   * Visits pages in ascending order until {@code visitor} returns false. It starts at the last page
   * whose stem is at most {@code stem}, or at the first page if there is none.
   */
  static void visitPagesFrom(@Nullable TrieNode root, byte[] stem, Predicate<RowPage> visitor) {
    if (root != null) {
      visitSubtree(root, findFloorStem(root, stem), visitor);
    }
  }

  /** {@code firstStem} is in the subtree, or null to visit all of it. */
  private static boolean visitSubtree(
      TrieNode node, byte @Nullable [] firstStem, Predicate<RowPage> visitor) {
    return switch (node) {
      case Leaf leaf -> visitor.test(leaf.page());
      case Branch branch when firstStem != null && isBitSet(firstStem, branch.bitIndex) ->
          visitSubtree(branch.getChild(true), firstStem, visitor);
      case Branch branch ->
          visitSubtree(branch.getChild(false), firstStem, visitor)
              && visitSubtree(branch.getChild(true), null, visitor);
    };
  }

  private static byte @Nullable [] findFloorStem(TrieNode root, byte[] stem) {
    int bitIndex = findFirstDifference(root, stem);
    TrieNode node = root;
    TrieNode lowerSubtree = null;
    while (node instanceof Branch branch && branch.bitIndex < bitIndex) {
      boolean isRight = isBitSet(stem, branch.bitIndex);
      if (isRight) {
        lowerSubtree = branch.getChild(false);
      }
      node = branch.getChild(isRight);
    }
    // All stems under node differ from stem at bitIndex, so all are on the same side of it.
    if (bitIndex == NO_DIFFERENCE || isBitSet(stem, bitIndex)) {
      lowerSubtree = node;
    }
    while (lowerSubtree instanceof Branch branch) {
      lowerSubtree = branch.getChild(true);
    }
    return lowerSubtree instanceof Leaf leaf ? leaf.page().getStem() : null;
  }

  /** Returns the length in bits of the longest prefix that {@code stem} shares with any page. */
  private static int findFirstDifference(TrieNode root, byte[] stem) {
    byte[] other = findLongestMatch(root, stem).getStem();
    int index = Arrays.mismatch(stem, other);
    return index < 0
        ? NO_DIFFERENCE
        : index * Byte.SIZE + Integer.numberOfLeadingZeros((stem[index] ^ other[index]) << 24);
  }

  private static RowPage findLongestMatch(TrieNode root, byte[] stem) {
    TrieNode node = root;
    while (node instanceof Branch branch) {
      node = branch.getChild(isBitSet(stem, branch.bitIndex));
    }
    return ((Leaf) node).page();
  }
}
