package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleHasher;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;

/**
 * The nodes that one span adds to a Merkle accumulator, in the order in which appending leaves
 * completes them. With the peaks of its base, they prove any of the span's own leaves.
 */
final class AccumulatorFile {
  /** Replaces a damaged node that could not be recomputed. */
  private static final Hash UNKNOWN_NODE = Hash.ZERO;

  private static final int RECENT_NODES_PER_LEVEL = 8;

  private record NodeKey(int level, long index) {}

  private final EntryFile file;

  /** The number of leaves below the file's first entry, which pruning does not change. */
  private final long originLeafCount;

  /** The last nodes of each level, with which the paths of recent leaves need no archived part. */
  private final Map<NodeKey, Hash> recentNodes = new ConcurrentHashMap<>();

  private volatile MerkleAccumulator base;
  private volatile MerkleAccumulator accumulator;

  AccumulatorFile(
      DamageReporter reporter, String name, MerkleAccumulator base, MerkleAccumulator accumulator) {
    this.base = base;
    this.originLeafCount = base.leafCount();
    this.accumulator = accumulator;
    this.file = new EntryFile(reporter, name, Hash.BYTES, countOwnNodes(accumulator.leafCount()));
    for (int level = 0; accumulator.leafCount() >> level > 0; level++) {
      long index = (accumulator.leafCount() >> level) - 1;
      Hash peak = findPeak(accumulator, level, index);
      if (peak != null) {
        recentNodes.put(new NodeKey(level, index), peak);
      }
    }
  }

  /** Returns the nodes of the whole accumulator, as far as the spans' {@code files} have them. */
  static MerkleNodes joinFiles(List<AccumulatorFile> files) {
    return (level, index) -> {
      for (AccumulatorFile file : files.reversed()) {
        Hash node = file.findNode(level, index);
        if (node != null) {
          return node;
        }
      }
      throw new HistoryUnavailableException("Merkle node " + index + " of level " + level);
    };
  }

  EntryFile getFile() {
    return file;
  }

  MerkleAccumulator getLatestAccumulator() {
    return accumulator;
  }

  long getLeafCount() {
    return accumulator.leafCount();
  }

  synchronized void appendLeaf(Hash leaf) {
    List<Hash> completed = new ArrayList<>();
    MerkleAccumulator next = accumulator.appendLeaf(leaf, completed::add);
    for (int level = 0; level < completed.size(); level++) {
      long index = getLeafCount() >> level;
      file.appendEntry(completed.get(level));
      recentNodes.put(new NodeKey(level, index), completed.get(level));
      recentNodes.remove(new NodeKey(level, index - RECENT_NODES_PER_LEVEL));
    }
    accumulator = next;
  }

  /** Gives up the nodes that {@code newBase} covers. A shorter accumulator continues from it. */
  synchronized void pruneTo(MerkleAccumulator newBase) {
    base = newBase;
    file.pruneBelow(countOwnNodes(newBase.leafCount()));
    if (newBase.leafCount() > getLeafCount()) {
      accumulator = newBase;
    }
  }

  private Hash readNode(int level, long index) {
    long entryIndex = getEntryIndex(level, index);
    Hash recent =
        file.mayBeArchived(entryIndex) ? recentNodes.get(new NodeKey(level, index)) : null;
    return recent == null ? Hash.decode(file.readEntry(entryIndex)) : recent;
  }

  /**
   * Returns null unless one of the span's leaves completed the node, or it is a peak of the base.
   */
  @Nullable Hash findNode(int level, long index) {
    long lastLeaf = ((index + 1) << level) - 1;
    if (lastLeaf >= base.leafCount()) {
      Hash node = lastLeaf < getLeafCount() ? readNode(level, index) : UNKNOWN_NODE;
      return node.equals(UNKNOWN_NODE) ? null : node;
    }
    return findPeak(base, level, index);
  }

  long getOriginLeafCount() {
    return originLeafCount;
  }

  MerkleAccumulator getBase() {
    return base;
  }

  /** Returns one of the file's own leaves, or null if it is damaged or unknown. */
  @Nullable Hash findIntactLeaf(long leafIndex) {
    return file.findEntry(getEntryIndex(0, leafIndex)) == null ? null : findNode(0, leafIndex);
  }

  /**
   * Rewrites the damaged nodes among those that a leaf completed. The caller repairs leaves in
   * ascending order.
   *
   * @param leaf null if it is unknown
   */
  void repairNodes(long leafIndex, @Nullable Hash leaf) {
    for (int level = 0; level <= Long.numberOfTrailingZeros(leafIndex + 1); level++) {
      long index = leafIndex >> level;
      if (file.findEntry(getEntryIndex(level, index)) == null) {
        Hash node = level == 0 ? leaf : hashChildren(level, index);
        if (node == null) {
          node = Objects.requireNonNullElse(findPeak(accumulator, level, index), UNKNOWN_NODE);
        }
        file.replaceEntry(getEntryIndex(level, index), node);
      }
    }
  }

  /** Writes a leaf that was unknown, and each unknown ancestor whose children are now known. */
  void restoreLeaf(long leafIndex, Hash leaf) {
    restoreNode(0, leafIndex, leaf);
  }

  /** Does the same for the peaks of a verified {@code prefix} of the tree. */
  void restorePeaks(MerkleAccumulator prefix) {
    long endIndex = 0;
    for (Hash peak : prefix.peaks()) {
      long size = Long.highestOneBit(prefix.leafCount() - endIndex);
      endIndex += size;
      if (endIndex > base.leafCount()) {
        restoreNode(Long.numberOfTrailingZeros(size), endIndex - size, peak);
      }
    }
  }

  private void restoreNode(int firstLevel, long leafIndex, Hash hash) {
    for (int level = firstLevel; ((leafIndex >> level) + 1) << level <= getLeafCount(); level++) {
      long index = leafIndex >> level;
      Hash node = level == firstLevel ? hash : hashChildren(level, index);
      if (node != null && findNode(level, index) == null) {
        file.replaceEntry(getEntryIndex(level, index), node);
      }
    }
  }

  private @Nullable Hash hashChildren(int level, long index) {
    Hash left = findNode(level - 1, 2 * index);
    Hash right = findNode(level - 1, 2 * index + 1);
    return left == null || right == null ? null : MerkleHasher.hashNode(left, right);
  }

  private static @Nullable Hash findPeak(MerkleAccumulator tree, int level, long index) {
    boolean isPeak = index % 2 == 0 && index + 1 == tree.leafCount() >> level;
    return isPeak ? tree.peaks().get(Long.bitCount(index)) : null;
  }

  private long getEntryIndex(int level, long index) {
    return countOwnNodes(((index + 1) << level) - 1) + level;
  }

  private long countOwnNodes(long leafCount) {
    return countNodes(leafCount) - countNodes(originLeafCount);
  }

  static long countNodes(long leafCount) {
    return 2 * leafCount - Long.bitCount(leafCount);
  }
}
