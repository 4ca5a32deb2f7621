package org.zinnia.tierlog.runtime.state;

import static org.zinnia.tierlog.runtime.state.NodeMemory.NONE;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.state.KeyDigits;
import org.zinnia.tierlog.protocol.state.PageProof;
import org.zinnia.tierlog.protocol.state.ProofNode;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.protocol.state.StateProof;
import org.zinnia.tierlog.protocol.state.TreeProof;

/** Builds a snapshot from nodes that have their hashes, so that none is hashed again. */
final class StateLoader {
  private final NodeMemory nodes = new NodeMemory();
  private final NavigableMap<Integer, TableRoot> tables = new TreeMap<>();
  private @Nullable TrieNode pageRoot;

  /** Adds the next result of {@link ChunkVerifier#verifyChunk}. */
  void addChunk(StateProof chunk) {
    switch (chunk) {
      case PageProof proof -> {
        for (RowPage page : proof.getPages()) {
          pageRoot = PageTrie.insertPage(pageRoot, page);
        }
      }
      case TreeProof proof -> proof.tables().forEach(this::addTree);
    }
  }

  private void addTree(TreeProof.TableTree tree) {
    int order = TableRoot.computeOrder(tree.id(), tree.keyBytes());
    TableRoot loaded = tables.get(order);
    int root = addNode(loaded == null ? NONE : loaded.node(), tree.root());
    tables.put(order, new TableRoot(tree.id(), tree.keyBytes(), root));
  }

  /** {@code loaded} is what earlier chunks have had of the same subtree. */
  private int addNode(int loaded, @Nullable ProofNode node) {
    if (node instanceof ProofNode.Leaf leaf) {
      int created = nodes.createLeaf(leaf.encoding().toArray());
      nodes.writeHash(created, leaf.hash());
      return created;
    }
    if (!(node instanceof ProofNode.Branch branch)) {
      return loaded;
    }
    int target = loaded == NONE ? nodes.createBranch(branch.depth(), branch.prefix()) : loaded;
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      nodes.setChild(
          target, digit, addNode(nodes.getChild(target, digit), branch.children()[digit]));
    }
    nodes.writeHash(target, branch.hash());
    nodes.updateEncodedBytes(target);
    return target;
  }

  StateLoader copyTables(NodeMemory source, List<TableRoot> sourceTables) {
    for (TableRoot table : sourceTables) {
      tables.put(
          TableRoot.computeOrder(table.id(), table.keyBytes()),
          new TableRoot(table.id(), table.keyBytes(), copySubtree(source, table.node())));
    }
    return this;
  }

  private int copySubtree(NodeMemory source, int node) {
    int copy = node == NONE ? NONE : nodes.copyNode(source, node);
    for (int digit = 0; NodeMemory.isBranch(node) && digit < KeyDigits.RADIX; digit++) {
      nodes.setChild(copy, digit, copySubtree(source, source.getChild(node, digit)));
    }
    return copy;
  }

  StateSnapshot createSnapshot() {
    return tables.isEmpty() ? new PagedSnapshot(pageRoot, 0) : createTreeSnapshot();
  }

  TreeSnapshot createTreeSnapshot() {
    return TreeSnapshot.sealLoadedVersion(nodes, List.copyOf(tables.values()));
  }
}
