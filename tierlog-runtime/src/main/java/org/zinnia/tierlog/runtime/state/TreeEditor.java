package org.zinnia.tierlog.runtime.state;

import static org.zinnia.tierlog.runtime.state.NodeMemory.CONTENT_OFFSET;
import static org.zinnia.tierlog.runtime.state.NodeMemory.NONE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntSupplier;
import org.zinnia.tierlog.protocol.state.KeyDigits;
import org.zinnia.tierlog.protocol.state.RowLeaf;
import org.zinnia.tierlog.protocol.state.RowLeaf.Entry;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.protocol.state.TreeProof;

/**
 * Changes one table's tree at a cursor, and keeps the shape that {@link TreeProof} defines. The
 * first change of a node after a snapshot copies it and its path. A change that keeps a leaf's
 * prefix and width moves its bytes; any other one rebuilds it from its rows.
 *
 * <p>Every change requires a {@link TreeCursor#seekRow} from {@link #root} just before it.
 */
final class TreeEditor {
  private static final Comparator<Entry> KEY_ORDER =
      (first, second) -> Arrays.compareUnsigned(first.key(), second.key());

  private final NodeMemory nodes;
  final int tableId;
  final int keyBytes;
  int root = NONE;

  TreeEditor(NodeMemory nodes, int tableId, int keyBytes) {
    this.nodes = nodes;
    this.keyBytes = keyBytes;
    this.tableId = tableId;
  }

  void makeLeafMutable(TreeCursor cursor) {
    if (!nodes.isMutable(cursor.leaf)) {
      replaceLeaf(cursor, nodes.copyNode(nodes, cursor.leaf));
    }
  }

  void replaceRow(TreeCursor cursor, Entry entry) {
    byte[] value = entry.value();
    if (value.length == cursor.valueLength
        && entry.owner() == cursor.readOwner(cursor.rowPosition)) {
      makeLeafMutable(cursor);
      cursor.writeBytes(cursor.valuePosition, value, 0, value.length);
      return;
    }
    List<Entry> entries = listOtherEntries(cursor);
    entries.add(entry);
    rebuildLeaf(cursor, entries);
    mergeLeaves(cursor);
  }

  void insertRow(TreeCursor cursor, Entry entry) {
    byte[] value = entry.value();
    boolean isVariable = cursor.width == RowLeaf.VARIABLE_WIDTH;
    if (cursor.leaf == NONE
        || !cursor.hasPrefix
        || (cursor.ownerBytes == 0 && entry.owner() != RowLeaf.NO_OWNER)
        || !(isVariable || cursor.width == value.length)
        || cursor.computeRowBytes() + keyBytes + value.length > RowLeaf.MAX_ROW_BYTES
        || !matchesPath(cursor, entry.key())) {
      insertEntries(cursor, List.of(entry));
      return;
    }
    int suffixLength = keyBytes - cursor.prefixLength;
    int valueOffset = suffixLength + cursor.ownerBytes + (isVariable ? Short.BYTES : 0);
    resizeRow(cursor, 0, valueOffset + value.length);
    cursor.writeShort(0, cursor.rowCount + 1);
    cursor.writeBytes(cursor.rowPosition, entry.key(), cursor.prefixLength, suffixLength);
    if (cursor.ownerBytes > 0) {
      cursor.writeShort(cursor.rowPosition + suffixLength, entry.owner());
    }
    if (isVariable) {
      cursor.writeShort(cursor.rowPosition + valueOffset - Short.BYTES, value.length);
    }
    cursor.writeBytes(cursor.rowPosition + valueOffset, value, 0, value.length);
  }

  /** Returns whether a key with the leaf's prefix also has that of the leaf's parent. */
  private boolean matchesPath(TreeCursor cursor, byte[] key) {
    if (cursor.pathLength == 0) {
      return true;
    }
    int parent = cursor.path[cursor.pathLength - 1];
    int depth = nodes.getDepth(parent);
    return depth <= cursor.prefixLength * KeyDigits.PER_BYTE
        || KeyDigits.countCommonDigits(nodes.readPrefix(parent), key, depth) == depth;
  }

  /**
   * Inserts {@code entries}, which are in key order from the cursor's key on. No row of the tree
   * may start with all the digits that they share.
   */
  void insertEntries(TreeCursor cursor, List<Entry> entries) {
    if (!tryAttachSubtree(cursor, entries.getFirst().key(), () -> buildSubtree(entries))) {
      List<Entry> merged = listEntries(cursor.leaf);
      merged.addAll(entries);
      rebuildLeaf(cursor, merged);
    }
  }

  /**
   * Like {@link #insertEntries}, several times faster, for all 256 keys that differ from {@code
   * key} only in the last byte. It returns false if they would share a leaf with others.
   *
   * @param values the concatenated values, which have one length
   */
  boolean tryInsertRun(TreeCursor cursor, byte[] key, byte[] values) {
    return RowPage.SLOT_COUNT * keyBytes + values.length > RowLeaf.MAX_ROW_BYTES
        && tryAttachSubtree(
            cursor, key, () -> buildRun(key.clone(), 0, RowPage.SLOT_COUNT, values));
  }

  private int buildRun(byte[] key, int firstSlot, int rowCount, byte[] values) {
    int width = values.length / RowPage.SLOT_COUNT;
    key[keyBytes - 1] = (byte) firstSlot;
    if (rowCount == 1 || rowCount * (keyBytes + width) <= RowLeaf.MAX_ROW_BYTES) {
      return nodes.createLeaf(RowLeaf.encodeRun(key, rowCount, values, firstSlot * width, width));
    }
    int branch =
        nodes.createBranch(
            keyBytes * KeyDigits.PER_BYTE - Integer.numberOfTrailingZeros(rowCount) / 2, key);
    int childRowCount = rowCount / KeyDigits.RADIX;
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      nodes.setChild(
          branch, digit, buildRun(key, firstSlot + digit * childRowCount, childRowCount, values));
    }
    return branch;
  }

  /** Returns false if the cursor's {@code key} belongs to its leaf, and not beside it. */
  private boolean tryAttachSubtree(TreeCursor cursor, byte[] key, IntSupplier builder) {
    for (int level = 0; level < cursor.pathLength; level++) {
      int sibling = cursor.path[level];
      byte[] prefix = nodes.readPrefix(sibling);
      int depth = KeyDigits.countCommonDigits(prefix, key, nodes.getDepth(sibling));
      if (depth < nodes.getDepth(sibling)) {
        int branch = nodes.createBranch(depth, prefix);
        nodes.setChild(branch, KeyDigits.getDigit(prefix, depth), sibling);
        nodes.setChild(branch, cursor.getDigit(depth), builder.getAsInt());
        linkNode(cursor, level, branch);
        return true;
      }
    }
    if (cursor.leaf == NONE) {
      linkNode(cursor, cursor.pathLength, builder.getAsInt());
    }
    return cursor.leaf == NONE;
  }

  void removeRow(TreeCursor cursor) {
    if (cursor.rowCount == 1) {
      removeLeaf(cursor);
    } else if (keepsHeaderAfterRemoval(cursor)) {
      resizeRow(cursor, cursor.valuePosition + cursor.valueLength - cursor.rowPosition, 0);
      cursor.writeShort(0, cursor.rowCount - 1);
    } else {
      rebuildLeaf(cursor, listOtherEntries(cursor));
    }
    mergeLeaves(cursor);
  }

  private boolean keepsHeaderAfterRemoval(TreeCursor cursor) {
    if (cursor.width == RowLeaf.VARIABLE_WIDTH) {
      return false;
    }
    int rowLength = cursor.getRowLength();
    int firstPosition = cursor.getFirstRowPosition();
    int lastPosition = firstPosition + (cursor.rowCount - 1) * rowLength;
    firstPosition += cursor.rowPosition == firstPosition ? rowLength : 0;
    lastPosition -= cursor.rowPosition == lastPosition ? rowLength : 0;
    return cursor.readByte(firstPosition) != cursor.readByte(lastPosition)
        && (cursor.ownerBytes == 0 || cursor.readOwner(firstPosition) != RowLeaf.NO_OWNER);
  }

  /** Also removes a parent that is left with one child. */
  private void removeLeaf(TreeCursor cursor) {
    nodes.discardNode(cursor.leaf);
    linkNode(cursor, cursor.pathLength, NONE);
    if (cursor.pathLength == 0) {
      return;
    }
    int parent = cursor.path[cursor.pathLength - 1];
    int onlyChild = NONE;
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      int child = nodes.getChild(parent, digit);
      if (child != NONE && onlyChild != NONE) {
        return;
      }
      onlyChild = child == NONE ? onlyChild : child;
    }
    nodes.discardNode(parent);
    linkNode(cursor, --cursor.pathLength, onlyChild);
  }

  /** Replaces each branch of the path whose rows now fit in one leaf. */
  private void mergeLeaves(TreeCursor cursor) {
    while (cursor.pathLength > 0 && fitsInLeaf(cursor, cursor.path[cursor.pathLength - 1])) {
      int branch = cursor.path[--cursor.pathLength];
      List<Entry> entries = new ArrayList<>();
      for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
        int child = nodes.getChild(branch, digit);
        if (child != NONE) {
          entries.addAll(listEntries(child));
          nodes.discardNode(child);
        }
      }
      nodes.discardNode(branch);
      linkNode(cursor, cursor.pathLength, buildSubtree(entries));
    }
  }

  private boolean fitsInLeaf(TreeCursor cursor, int branch) {
    int byteCount = 0;
    for (int digit = 0; digit < KeyDigits.RADIX && byteCount <= RowLeaf.MAX_ROW_BYTES; digit++) {
      int child = nodes.getChild(branch, digit);
      if (NodeMemory.isBranch(child)) {
        return false;
      }
      if (child != NONE) {
        cursor.openLeaf(child);
        byteCount += cursor.computeRowBytes();
      }
    }
    return byteCount <= RowLeaf.MAX_ROW_BYTES;
  }

  /** Changes the length of the range at the cursor's row, in a mutable leaf. */
  private void resizeRow(TreeCursor cursor, int oldLength, int newLength) {
    int leaf = cursor.leaf;
    int leafLength = nodes.getLeafLength(leaf);
    int newLeafLength = leafLength + newLength - oldLength;
    boolean isInPlace =
        nodes.isMutable(leaf)
            && NodeMemory.countLeafLines(leafLength) == NodeMemory.countLeafLines(newLeafLength);
    int target = isInPlace ? leaf : nodes.allocateLeaf(newLeafLength);
    int position = cursor.rowPosition;
    copyRange(
        leaf,
        position + oldLength,
        target,
        position + newLength,
        leafLength - position - oldLength);
    if (isInPlace) {
      nodes.setLeafLength(leaf, newLeafLength);
    } else {
      copyRange(leaf, 0, target, 0, position);
      replaceLeaf(cursor, target);
    }
  }

  private void copyRange(
      int source, int sourcePosition, int target, int targetPosition, int length) {
    NativeMemory.copyBytes(
        nodes.getAddress(source) + CONTENT_OFFSET + sourcePosition,
        nodes.getAddress(target) + CONTENT_OFFSET + targetPosition,
        length);
  }

  private List<Entry> listEntries(int leaf) {
    return RowLeaf.decodeEntries(nodes.readLeaf(leaf), keyBytes);
  }

  private List<Entry> listOtherEntries(TreeCursor cursor) {
    List<Entry> entries = listEntries(cursor.leaf);
    byte[] key = cursor.copyKey();
    entries.removeIf(entry -> Arrays.equals(entry.key(), key));
    return entries;
  }

  private void rebuildLeaf(TreeCursor cursor, List<Entry> entries) {
    entries.sort(KEY_ORDER);
    nodes.discardNode(cursor.leaf);
    linkNode(cursor, cursor.pathLength, buildSubtree(entries));
  }

  /** Requires at least one entry, and key order. */
  private int buildSubtree(List<Entry> entries) {
    if (RowLeaf.isLeaf(entries)) {
      return nodes.createLeaf(RowLeaf.encodeEntries(entries));
    }
    byte[] firstKey = entries.getFirst().key();
    int depth =
        KeyDigits.countCommonDigits(
            firstKey, entries.getLast().key(), keyBytes * KeyDigits.PER_BYTE);
    int branch = nodes.createBranch(depth, firstKey);
    int start = 0;
    while (start < entries.size()) {
      int digit = KeyDigits.getDigit(entries.get(start).key(), depth);
      int end = start + 1;
      while (end < entries.size() && KeyDigits.getDigit(entries.get(end).key(), depth) == digit) {
        end++;
      }
      nodes.setChild(branch, digit, buildSubtree(entries.subList(start, end)));
      start = end;
    }
    return branch;
  }

  private void replaceLeaf(TreeCursor cursor, int leaf) {
    nodes.discardNode(cursor.leaf);
    cursor.setLeaf(leaf);
    linkNode(cursor, cursor.pathLength, leaf);
  }

  /** Puts {@code node} at {@code level} of the cursor's path, and makes the path above mutable. */
  private void linkNode(TreeCursor cursor, int level, int node) {
    int child = node;
    for (int parentLevel = level - 1; parentLevel >= 0; parentLevel--) {
      int parent = cursor.path[parentLevel];
      int digit = cursor.getDigit(nodes.getDepth(parent));
      if (nodes.isMutable(parent)) {
        nodes.setChild(parent, digit, child);
        return;
      }
      int copy = nodes.copyNode(nodes, parent);
      nodes.discardNode(parent);
      nodes.setChild(copy, digit, child);
      cursor.path[parentLevel] = copy;
      child = copy;
    }
    root = child;
  }
}
