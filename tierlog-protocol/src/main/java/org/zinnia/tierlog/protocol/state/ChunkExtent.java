package org.zinnia.tierlog.protocol.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.TreeProof.TableTree;

/**
 * Where the leaves of a {@link TreeProof} lie in the state. A path lists the index of a table, and
 * then that of each node among its siblings. It omits trailing zeros, so a subtree has the same
 * path as its first leaf.
 */
final class ChunkExtent {
  private final List<Integer> path = new ArrayList<>();
  private List<Integer> startPath = List.of();
  private @Nullable List<Integer> endPath;
  private @Nullable TableTree firstLeafTree;
  private boolean isChunk = true;
  private int leafCount;
  private long byteCount;

  ChunkExtent(List<TableTree> tables) {
    for (int index = 0; index < tables.size(); index++) {
      visitNode(tables.get(index), tables.get(index).root(), index);
    }
    isChunk &= leafCount > 0;
  }

  private void visitNode(TableTree table, ProofNode node, int siblingIndex) {
    path.add(siblingIndex);
    switch (node) {
      case ProofNode.Pruned _ -> {
        byteCount += 1 + Hash.BYTES;
        endPath = leafCount > 0 && endPath == null ? copyPath() : endPath;
      }
      case ProofNode.Leaf leaf -> {
        byteCount += 1 + Integer.BYTES + leaf.encoding().getLength();
        isChunk &= endPath == null;
        if (leafCount++ == 0) {
          startPath = copyPath();
          firstLeafTree = table.replaceRoot(leaf);
        }
      }
      case ProofNode.Branch branch -> {
        byteCount += ProofNode.Branch.countHeaderBytes(branch.depth());
        int previousLeafCount = leafCount;
        int childIndex = 0;
        for (ProofNode child : branch.children()) {
          if (child != null) {
            visitNode(table, child, childIndex++);
          }
        }
        isChunk &= leafCount > previousLeafCount;
      }
    }
    path.removeLast();
  }

  private List<Integer> copyPath() {
    List<Integer> copy = new ArrayList<>(path);
    while (!copy.isEmpty() && copy.getLast() == 0) {
      copy.removeLast();
    }
    return copy;
  }

  /** Returns whether the proof has consecutive leaves, and only the branches above them. */
  boolean isChunk() {
    return isChunk;
  }

  List<Integer> getStartPath() {
    return startPath;
  }

  /** Returns the path of the pruned subtree after the last leaf, or null if there is none. */
  @Nullable List<Integer> getEndPath() {
    return endPath;
  }

  /** Returns the size of the encoded nodes. */
  long getByteCount() {
    return byteCount;
  }

  /** Requires {@link #isChunk}. */
  boolean startsAfter(Query query) {
    TableTree tree = Objects.requireNonNull(firstLeafTree);
    Table table = query.getTable();
    if (!tree.isTable(table)) {
      return tree.id() == table.id() ? tree.keyBytes() > table.keyBytes() : tree.id() > table.id();
    }
    ProofNode.Leaf leaf = (ProofNode.Leaf) tree.root();
    byte[] firstKey = RowLeaf.decodeEntries(leaf.encoding(), tree.keyBytes()).getFirst().key();
    return Arrays.compareUnsigned(firstKey, query.getFirstKey()) > 0;
  }
}
