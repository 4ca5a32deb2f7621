package org.zinnia.tierlog.runtime.state;

import java.util.List;
import java.util.function.IntConsumer;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.KeyDigits;
import org.zinnia.tierlog.protocol.state.ProofNode;
import org.zinnia.tierlog.protocol.state.RowLeaf;
import org.zinnia.tierlog.protocol.state.StateProof;
import org.zinnia.tierlog.protocol.state.TreeProof;

/** Writes hashed nodes in the encoding of {@link TreeProof}. Confined to one thread. */
final class TreeEncoder {
  private final NodeMemory nodes;
  private final List<TableRoot> tables;
  private final byte[] buffer = new byte[RowLeaf.MAX_BYTES];

  TreeEncoder(NodeMemory nodes, List<TableRoot> tables) {
    this.nodes = nodes;
    this.tables = tables;
  }

  Bytes encodeProof(Query query) {
    Encoder encoder = new Encoder();
    writeTables(
        encoder,
        index -> {
          TableRoot table = tables.get(index);
          if (table.isTable(query.getTable())) {
            writeRange(encoder, table.node(), query.getFirstKey(), query.getLastKey());
          } else {
            writePruned(encoder, table.node());
          }
        });
    return encoder.toBytes();
  }

  /** {@code treeWriter} writes the tree of the table at an index. */
  void writeTables(Encoder encoder, IntConsumer treeWriter) {
    encoder.writeByte(StateProof.TABLES_TAG).writeInt(tables.size());
    for (int index = 0; index < tables.size(); index++) {
      encoder.writeByte(tables.get(index).id()).writeByte(tables.get(index).keyBytes());
      treeWriter.accept(index);
    }
  }

  private void writeRange(Encoder encoder, int node, byte[] firstKey, byte[] lastKey) {
    writeHeader(encoder, node);
    if (NodeMemory.isLeaf(node)) {
      return;
    }
    byte[] prefix = nodes.readPrefix(node);
    int firstDigit = KeyDigits.findChild(prefix, nodes.getDepth(node), firstKey);
    int lastDigit = KeyDigits.findChild(prefix, nodes.getDepth(node), lastKey);
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      int child = nodes.getChild(node, digit);
      if (child == NodeMemory.NONE) {
        continue;
      }
      if (digit < firstDigit
          || digit > lastDigit
          || encoder.getLength() >= StateProof.TARGET_BYTES) {
        writePruned(encoder, child);
      } else {
        writeRange(encoder, child, firstKey, lastKey);
      }
    }
  }

  void writeSubtree(Encoder encoder, int node) {
    writeHeader(encoder, node);
    for (int digit = 0; NodeMemory.isBranch(node) && digit < KeyDigits.RADIX; digit++) {
      int child = nodes.getChild(node, digit);
      if (child != NodeMemory.NONE) {
        writeSubtree(encoder, child);
      }
    }
  }

  /** Writes a leaf, or a branch without its children. */
  void writeHeader(Encoder encoder, int node) {
    if (NodeMemory.isLeaf(node)) {
      int length = nodes.getLeafLength(node);
      nodes.readBytes(node, NodeMemory.CONTENT_OFFSET, buffer, 0, length);
      encoder.writeByte(StateProof.LEAF_TAG).writeBytes(Bytes.wrap(buffer, 0, length));
    } else {
      buffer[0] = StateProof.BRANCH_TAG;
      encoder.writeFixedBytes(Bytes.wrap(buffer, 0, nodes.writeBranchHeader(node, buffer)));
    }
  }

  void writePruned(Encoder encoder, int node) {
    nodes.readBytes(node, 0, buffer, 0, Hash.BYTES);
    encoder.writeByte(StateProof.PRUNED_TAG).writeFixedBytes(Bytes.wrap(buffer, 0, Hash.BYTES));
  }

  long computeEncodedBytes() {
    return tables.stream().mapToLong(table -> computeSubtreeBytes(table.node())).sum();
  }

  private long computeSubtreeBytes(int node) {
    long byteCount = node == NodeMemory.NONE ? 0 : nodes.getEncodedBytes(node);
    if (byteCount == NodeMemory.MAX_ENCODED_BYTES) {
      byteCount = ProofNode.Branch.countHeaderBytes(nodes.getDepth(node));
      for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
        byteCount += computeSubtreeBytes(nodes.getChild(node, digit));
      }
    }
    return byteCount;
  }
}
