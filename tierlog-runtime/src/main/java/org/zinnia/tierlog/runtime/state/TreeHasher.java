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

  /** Shared by all states. It leaves a core to execution, and its idle threads end. */
  private static final ForkJoinPool POOL =
      new ForkJoinPool(Math.clamp(Runtime.getRuntime().availableProcessors() - 1L, 1, 8));

  private static final ThreadLocal<TreeHasher> INSTANCE = ThreadLocal.withInitial(TreeHasher::new);

  private final MessageDigest digest = Hash.createDigest();
  private final byte[] buffer = new byte[1 + RowLeaf.MAX_BYTES];

  /** New nodes, each after its parent. Those from {@link #expandedCount} on lack their children. */
  private static final class NodeList {
    int[] entries = new int[256];
    int size;
    int expandedCount;

    void addIfNew(NodeMemory nodes, int version, int node) {
      if (size == entries.length) {
        entries = Arrays.copyOf(entries, 2 * size);
      }
      entries[size] = node;
      // No branch depends on the loaded version, so the next load need not wait for it.
      size += (Integer.signum(nodes.getVersion(node) ^ version) & 1) ^ 1;
    }

    void expandNodes(NodeMemory nodes, int version, int maxUnexpandedCount) {
      for (; expandedCount < size && size - expandedCount < maxUnexpandedCount; expandedCount++) {
        int node = entries[expandedCount];
        for (int digit = 0; NodeMemory.isBranch(node) && digit < KeyDigits.RADIX; digit++) {
          int child = nodes.getChild(node, digit);
          if (child != NodeMemory.NONE) {
            addIfNew(nodes, version, child);
          }
        }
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
    NodeList top = new NodeList();
    tables.forEach(table -> top.addIfNew(nodes, version, table.node()));
    top.expandNodes(
        nodes, version, changedBytes < MIN_PARALLEL_BYTES ? Integer.MAX_VALUE : SUBTREE_COUNT);
    if (top.expandedCount < top.size) {
      IntStream.range(top.expandedCount, top.size)
          .parallel()
          .forEach(index -> hashSubtree(nodes, version, top.entries[index]));
    }
    INSTANCE.get().hashNodes(nodes, top);
  }

  private static void hashSubtree(NodeMemory nodes, int version, int root) {
    NodeList subtree = new NodeList();
    subtree.addIfNew(nodes, version, root);
    subtree.expandNodes(nodes, version, Integer.MAX_VALUE);
    INSTANCE.get().hashNodes(nodes, subtree);
  }

  private void hashNodes(NodeMemory nodes, NodeList list) {
    for (int index = list.expandedCount - 1; index >= 0; index--) {
      int node = list.entries[index];
      int length = NodeMemory.isLeaf(node) ? readLeaf(nodes, node) : readBranch(nodes, node);
      digest.update(buffer, 0, length);
      try {
        digest.digest(buffer, 0, Hash.BYTES);
      } catch (DigestException e) {
        throw new AssertionError("the buffer has room for a digest", e);
      }
      nodes.writeBytes(node, 0, buffer, 0, Hash.BYTES);
    }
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
        nodes.readBytes(child, 0, buffer, length, Hash.BYTES);
        length += Hash.BYTES;
      }
    }
    return length;
  }
}
