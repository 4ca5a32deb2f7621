package org.zinnia.tierlog.runtime.state;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import org.zinnia.tierlog.protocol.state.KeyDigits;

/**
 * Loads the paths of many keys of 8 bytes at once. Java has no prefetch instruction, but the CPU
 * overlaps the cache misses of a loop that takes each key one level down. No write may come between
 * {@link #addKey} and {@link #loadRows}.
 */
final class TreePrefetcher {
  private static final int MAX_KEYS = 128;

  /** A smaller state is in the CPU's caches anyway. */
  private static final int MIN_STATE_BYTES = 1 << 20;

  private final long[] keys = new long[MAX_KEYS];
  private final int[] positions = new int[MAX_KEYS];
  private int keyCount;

  /** Drops keys beyond the size of the queue. */
  void addKey(int root, long key) {
    if (keyCount < MAX_KEYS && root != NodeMemory.NONE) {
      keys[keyCount] = key;
      positions[keyCount++] = root;
    }
  }

  void clear() {
    keyCount = 0;
  }

  void loadRows(NodeMemory nodes) {
    if (nodes.getAllocator().getUsedBytes() >= MIN_STATE_BYTES) {
      boolean hasBranch = true;
      while (hasBranch) {
        hasBranch = descendLevel(nodes);
      }
      loadLeaves(nodes);
    }
    clear();
  }

  private boolean descendLevel(NodeMemory nodes) {
    boolean hasDescended = false;
    for (int index = 0; index < keyCount; index++) {
      int node = positions[index];
      if (NodeMemory.isBranch(node)) {
        MemorySegment segment = nodes.getSegment(node);
        long offset = LineAllocator.getOffset(node);
        int depth = segment.get(JAVA_INT_UNALIGNED, offset + NodeMemory.SIZE_OFFSET) & 0xFF;
        long digit = (keys[index] >>> (Long.SIZE - 2 - 2 * depth)) & (KeyDigits.RADIX - 1);
        positions[index] =
            segment.get(
                JAVA_INT_UNALIGNED, offset + NodeMemory.CONTENT_OFFSET + Integer.BYTES * digit);
        hasDescended = true;
      }
    }
    return hasDescended;
  }

  /**
   * A write copies an immutable leaf whole. Storing the sum keeps the compiler from removing the
   * loads.
   */
  private void loadLeaves(NodeMemory nodes) {
    for (int index = 0; index < keyCount; index++) {
      keys[index] = positions[index] == NodeMemory.NONE ? 0 : nodes.getLeafLength(positions[index]);
    }
    long sum = 0;
    for (int index = 0; index < keyCount; index++) {
      int leaf = positions[index];
      if (leaf != NodeMemory.NONE && !nodes.isMutable(leaf)) {
        MemorySegment segment = nodes.getSegment(leaf);
        long offset = LineAllocator.getOffset(leaf);
        long endOffset = offset + NodeMemory.CONTENT_OFFSET + keys[index];
        while ((offset += LineAllocator.LINE_BYTES) < endOffset) {
          sum += segment.get(JAVA_BYTE, offset);
        }
      }
    }
    keys[0] = sum;
  }
}
