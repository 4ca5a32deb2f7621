package org.zinnia.tierlog.runtime.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.KeyDigits;
import org.zinnia.tierlog.protocol.state.ProofNode;
import org.zinnia.tierlog.protocol.state.StateProof;
import org.zinnia.tierlog.protocol.state.TreeProof;

/**
 * Divides a snapshot's trees into chunks, and reads only their tops for that. A chunk is a run of
 * whole subtrees of at most {@link #MAX_SUBTREE_BYTES} each. Immutable.
 */
final class TreeChunks {
  private static final int MAX_SUBTREE_BYTES = StateProof.TARGET_BYTES / 16;

  /** A node whose leaves are in these chunks. It has no children here if it is such a subtree. */
  private record Outline(
      int node, int firstChunk, int lastChunk, int byteCount, List<Outline> children) {
    boolean isInChunk(int chunk) {
      return firstChunk <= chunk && chunk <= lastChunk;
    }

    int computeBytes(int chunk) {
      return isInChunk(chunk) ? byteCount + sumBytes(children, chunk) : 1 + Hash.BYTES;
    }
  }

  private final NodeMemory nodes;
  private final List<TableRoot> tables;
  private final List<Outline> roots = new ArrayList<>();
  private int chunkCount;
  private int lastChunkBytes = StateProof.TARGET_BYTES;

  TreeChunks(NodeMemory nodes, List<TableRoot> tables) {
    this.nodes = nodes;
    this.tables = tables;
    tables.forEach(table -> roots.add(createOutline(table.node())));
  }

  private Outline createOutline(int node) {
    int byteCount = nodes.getEncodedBytes(node);
    if (byteCount <= MAX_SUBTREE_BYTES) {
      if (lastChunkBytes >= StateProof.TARGET_BYTES) {
        chunkCount++;
        lastChunkBytes = 0;
      }
      lastChunkBytes += byteCount;
      return new Outline(node, chunkCount - 1, chunkCount - 1, byteCount, List.of());
    }
    List<Outline> children = new ArrayList<>();
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      if (nodes.getChild(node, digit) != NodeMemory.NONE) {
        children.add(createOutline(nodes.getChild(node, digit)));
      }
    }
    int headerBytes = ProofNode.Branch.countHeaderBytes(nodes.getDepth(node));
    return new Outline(node, children.getFirst().firstChunk, chunkCount - 1, headerBytes, children);
  }

  IntStream streamByteCounts() {
    return IntStream.range(0, chunkCount).map(this::computeChunkBytes);
  }

  private int computeChunkBytes(int chunk) {
    return TreeProof.HEADER_BYTES
        + tables.size() * TreeProof.TableTree.HEADER_BYTES
        + sumBytes(roots, chunk);
  }

  private static int sumBytes(List<Outline> outlines, int chunk) {
    int byteCount = 0;
    for (Outline outline : outlines) {
      byteCount += outline.computeBytes(chunk);
    }
    return byteCount;
  }

  Bytes encodeChunk(int chunk) {
    TreeEncoder writer = new TreeEncoder(nodes, tables);
    Encoder encoder = new Encoder(computeChunkBytes(chunk));
    writer.writeTables(encoder, index -> writeOutline(writer, encoder, roots.get(index), chunk));
    return encoder.toBytes();
  }

  private static void writeOutline(
      TreeEncoder writer, Encoder encoder, Outline outline, int chunk) {
    if (!outline.isInChunk(chunk)) {
      writer.writePruned(encoder, outline.node);
    } else if (outline.children.isEmpty()) {
      writer.writeSubtree(encoder, outline.node);
    } else {
      writer.writeHeader(encoder, outline.node);
      outline.children.forEach(child -> writeOutline(writer, encoder, child, chunk));
    }
  }
}
