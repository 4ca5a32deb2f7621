package org.zinnia.tierlog.runtime.state;

import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.LeafKind;
import org.zinnia.tierlog.protocol.state.KeyDigits;
import org.zinnia.tierlog.protocol.state.RowLeaf;

/**
 * Hashes the nodes that one version has created, once the earlier versions have their hashes. It
 * lists them level by level, which loads the unchanged siblings with overlapping cache misses, and
 * then hashes that list backwards. Confined to one thread.
 */
final class TreeHasher {
  /** Less than this takes about as long to hash as threads take to wake. */
  private static final int MIN_PARALLEL_BYTES = 128 << 10;

  /** Enough subtrees to balance the threads, each small enough for the CPU's cache. */
  private static final int SUBTREE_COUNT = 128;

  private static final int SUBTREES_PER_TASK = 2;
  private static final int BATCH_NODES = 32;
  private static final int HASH_WORDS = Hash.BYTES / Long.BYTES;

  /** Shared by all states. It leaves a core to execution, and its idle threads end. */
  private static final ForkJoinPool POOL =
      new ForkJoinPool(Math.clamp(Runtime.getRuntime().availableProcessors() - 1L, 1, 8));

  private static final ThreadLocal<TreeHasher> INSTANCE = ThreadLocal.withInitial(TreeHasher::new);

  private final MessageDigest digest = Hash.createDigest();
  private final byte[] buffer = new byte[1 + RowLeaf.MAX_BYTES];

  /**
   * New nodes, each after its parent. Those from {@link #expandedCount} on lack their children.
   * Each loop that may miss the cache has independent iterations, so that the CPU overlaps them.
   */
  private static final class NodeList {
    final NodeMemory nodes;
    final int version;
    int[] entries = new int[256];
    int size;
    int expandedCount;
    private final int[] children = new int[BATCH_NODES * KeyDigits.RADIX];
    private final int[] childVersions = new int[children.length];

    NodeList(NodeMemory nodes, int version) {
      this.nodes = nodes;
      this.version = version;
    }

    void addNode(int node) {
      if (size == entries.length) {
        entries = Arrays.copyOf(entries, 2 * size);
      }
      entries[size++] = node;
    }

    void expandNodes(int maxUnexpandedCount) {
      while (expandedCount < size && size - expandedCount < maxUnexpandedCount) {
        addNewChildren(listChildren());
      }
    }

    private int listChildren() {
      int childCount = 0;
      int end = Math.min(size, expandedCount + BATCH_NODES);
      for (; expandedCount < end; expandedCount++) {
        int node = entries[expandedCount];
        long address = nodes.getAddress(node) + NodeMemory.CONTENT_OFFSET;
        for (int digit = 0; NodeMemory.isBranch(node) && digit < KeyDigits.RADIX; digit++) {
          int child = NativeMemory.readInt(address + (long) Integer.BYTES * digit);
          children[childCount] = child;
          childCount += child == NodeMemory.NONE ? 0 : 1;
        }
      }
      return childCount;
    }

    private void addNewChildren(int childCount) {
      for (int index = 0; index < childCount; index++) {
        childVersions[index] =
            NativeMemory.readInt(nodes.getAddress(children[index]) + NodeMemory.VERSION_OFFSET);
      }
      if (size + childCount > entries.length) {
        entries = Arrays.copyOf(entries, 2 * (size + childCount));
      }
      for (int index = 0; index < childCount; index++) {
        entries[size] = children[index];
        // A branch on the version would be mispredicted for every fourth child.
        size += (childVersions[index] - version) >>> (Integer.SIZE - 1) ^ 1;
      }
    }
  }

  private TreeHasher() {}

  /** Returns where to call {@link #hashVersion} for a version of {@code changedBytes}. */
  static Executor selectExecutor(long changedBytes) {
    return changedBytes < MIN_PARALLEL_BYTES ? Runnable::run : POOL;
  }

  static void hashVersion(
      NodeMemory nodes, int version, List<TableRoot> tables, long changedBytes) {
    NodeList top = new NodeList(nodes, version);
    tables.stream()
        .mapToInt(TableRoot::node)
        .filter(root -> nodes.getVersion(root) == version)
        .forEach(top::addNode);
    top.expandNodes(changedBytes < MIN_PARALLEL_BYTES ? Integer.MAX_VALUE : SUBTREE_COUNT);
    if (top.expandedCount < top.size) {
      IntStream.range(0, Math.ceilDiv(top.size - top.expandedCount, SUBTREES_PER_TASK))
          .parallel()
          .forEach(task -> hashSubtrees(top, top.expandedCount + task * SUBTREES_PER_TASK));
    }
    INSTANCE.get().hashNodes(top);
  }

  private static void hashSubtrees(NodeList top, int firstIndex) {
    NodeList subtrees = new NodeList(top.nodes, top.version);
    for (int index = firstIndex;
        index < Math.min(top.size, firstIndex + SUBTREES_PER_TASK);
        index++) {
      subtrees.addNode(top.entries[index]);
    }
    subtrees.expandNodes(Integer.MAX_VALUE);
    INSTANCE.get().hashNodes(subtrees);
  }

  private void hashNodes(NodeList list) {
    for (int end = list.expandedCount; end > 0; end -= BATCH_NODES) {
      int start = Math.max(0, end - BATCH_NODES);
      loadNodes(list, start, end);
      for (int index = end - 1; index >= start; index--) {
        hashNode(list.nodes, list.entries[index]);
      }
    }
  }

  /** Takes the nodes' lines from the writing thread's cache, with overlapping misses. */
  private void loadNodes(NodeList list, int start, int end) {
    int sum = 0;
    for (int index = start; index < end; index++) {
      int node = list.entries[index];
      NativeMemory.writeInt(list.nodes.getAddress(node), 0);
      sum += NodeMemory.isLeaf(node) ? list.nodes.loadLeaf(node) : 0;
    }
    buffer[0] = (byte) sum;
  }

  private void hashNode(NodeMemory nodes, int node) {
    int length = NodeMemory.isLeaf(node) ? readLeaf(nodes, node) : readBranch(nodes, node);
    digest.update(buffer, 0, length);
    try {
      digest.digest(buffer, 0, Hash.BYTES);
    } catch (DigestException e) {
      throw new AssertionError("the buffer has room for a digest", e);
    }
    NativeMemory.writeWords(nodes.getAddress(node), buffer, 0, HASH_WORDS);
  }

  private int readLeaf(NodeMemory nodes, int leaf) {
    int length = nodes.getLeafLength(leaf);
    buffer[0] = LeafKind.ROW_LEAF.getPrefix();
    nodes.readBytes(leaf, NodeMemory.CONTENT_OFFSET, buffer, 1, length);
    return 1 + length;
  }

  private int readBranch(NodeMemory nodes, int branch) {
    nodes.updateEncodedBytes(branch);
    buffer[0] = LeafKind.ROW_BRANCH.getPrefix();
    int length = nodes.writeBranchHeader(branch, buffer);
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      int child = nodes.getChild(branch, digit);
      if (child != NodeMemory.NONE) {
        NativeMemory.readWords(nodes.getAddress(child), buffer, length, HASH_WORDS);
        length += Hash.BYTES;
      }
    }
    return length;
  }
}
