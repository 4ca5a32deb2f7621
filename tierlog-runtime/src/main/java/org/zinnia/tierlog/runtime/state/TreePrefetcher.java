package org.zinnia.tierlog.runtime.state;

import org.zinnia.tierlog.protocol.state.KeyDigits;

/**
 * Loads the paths of many keys of 8 bytes at once. Java has no prefetch instruction, but the CPU
 * overlaps the cache misses of a loop that takes each key one level down. It also remembers the
 * lowest mutable node of each path, from which the access itself can start.
 */
final class TreePrefetcher {
  private static final int MAX_KEYS = 128;
  private static final int HINT_BITS = 9;

  /** A smaller state is in the CPU's caches anyway. */
  private static final int MIN_STATE_BYTES = 1 << 20;

  private final TreeEditor[] trees = new TreeEditor[MAX_KEYS];
  private final long[] keys = new long[MAX_KEYS];
  private final int[] positions = new int[MAX_KEYS];
  private final int[] mutableNodes = new int[MAX_KEYS];
  private int keyCount;

  /** By the hash of a key: its index in the other arrays. */
  private final byte[] keyIndexes = new byte[1 << HINT_BITS];

  /** The keys below this index have their {@link #mutableNodes}. */
  private int loadedCount;

  private long loadedGeneration;

  /** Drops keys beyond the size of the queue. */
  void addKey(TreeEditor tree, long key) {
    loadedCount = 0;
    if (keyCount < MAX_KEYS) {
      keys[keyCount] = key;
      trees[keyCount++] = tree;
    }
  }

  /**
   * Returns a mutable node on the path of {@code key} if that has a row, or else any node or none.
   */
  int findMutableNode(NodeMemory nodes, TreeEditor tree, long key) {
    int index = keyIndexes[computeHash(key)];
    return index < loadedCount
            && keys[index] == key
            && tree.equals(trees[index])
            && loadedGeneration == nodes.getGeneration()
        ? mutableNodes[index]
        : NodeMemory.NONE;
  }

  private static int computeHash(long key) {
    return (int) ((key * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - HINT_BITS));
  }

  void loadRows(NodeMemory nodes) {
    if (nodes.getAllocator().getUsedBytes() >= MIN_STATE_BYTES) {
      for (int index = 0; index < keyCount; index++) {
        positions[index] = trees[index].root;
        mutableNodes[index] = NodeMemory.NONE;
        keyIndexes[computeHash(keys[index])] = (byte) index;
      }
      boolean hasBranch = true;
      while (hasBranch) {
        hasBranch = descendLevel(nodes);
      }
      loadLeaves(nodes);
      loadedCount = keyCount;
      loadedGeneration = nodes.getGeneration();
    }
    keyCount = 0;
  }

  private boolean descendLevel(NodeMemory nodes) {
    boolean hasDescended = false;
    for (int index = 0; index < keyCount; index++) {
      int node = positions[index];
      if (NodeMemory.isBranch(node)) {
        long address = nodes.getAddress(node);
        int depth = NativeMemory.readInt(address + NodeMemory.SIZE_OFFSET) & 0xFF;
        long digit = (keys[index] >>> (Long.SIZE - 2 - 2 * depth)) & (KeyDigits.RADIX - 1);
        positions[index] =
            NativeMemory.readInt(address + NodeMemory.CONTENT_OFFSET + Integer.BYTES * digit);
        recordIfMutable(nodes, index, node, address);
        hasDescended = true;
      }
    }
    return hasDescended;
  }

  /** A branch on the loaded version would discard the later loads whenever it is mispredicted. */
  private void recordIfMutable(NodeMemory nodes, int index, int node, long address) {
    int immutableMask =
        (NativeMemory.readInt(address + NodeMemory.VERSION_OFFSET) - nodes.getOpenVersion())
            >> (Integer.SIZE - 1);
    mutableNodes[index] = (mutableNodes[index] & immutableMask) | (node & ~immutableMask);
  }

  /**
   * A write copies an immutable leaf whole. Storing the sum keeps the compiler from removing the
   * loads.
   */
  private void loadLeaves(NodeMemory nodes) {
    for (int index = 0; index < keyCount; index++) {
      if (positions[index] != NodeMemory.NONE) {
        recordIfMutable(nodes, index, positions[index], nodes.getAddress(positions[index]));
      }
    }
    int sum = 0;
    for (int index = 0; index < keyCount; index++) {
      sum += positions[index] == NodeMemory.NONE ? 0 : nodes.loadLeaf(positions[index]);
    }
    positions[0] = sum;
  }
}
