package org.zinnia.tierlog.runtime.state;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static org.zinnia.tierlog.runtime.state.NodeMemory.CONTENT_OFFSET;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.state.KeyDigits;
import org.zinnia.tierlog.protocol.state.RowLeaf;

/**
 * Finds the row of one key, or where it would be, without allocating. A position is an offset in
 * the leaf's {@link RowLeaf} encoding. Confined to one thread.
 */
final class TreeCursor {
  private static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfInt INT = JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final VarHandle KEY_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final NodeMemory nodes;

  /** Padded, so that it can be compared a word at a time. */
  final byte[] key = new byte[Table.MAX_KEY_BYTES + Long.BYTES];

  int keyBytes;

  /** The branches from the root on. The descent compares none of their prefixes. */
  final int[] path = new int[Table.MAX_KEY_BYTES * KeyDigits.PER_BYTE];

  int pathLength;

  /** The following fields are valid unless this is {@link NodeMemory#NONE}. */
  int leaf;

  private MemorySegment segment = MemorySegment.NULL;
  private long leafOffset;
  int rowCount;
  int width;
  int prefixLength;

  /** Whether the key starts with the leaf's prefix, without which it has no position. */
  boolean hasPrefix;

  int rowPosition;

  /** Valid only for an existing row. */
  int valuePosition;

  int valueLength;

  TreeCursor(NodeMemory nodes) {
    this.nodes = nodes;
  }

  void setKey(byte[] source) {
    System.arraycopy(source, 0, key, 0, source.length);
    keyBytes = source.length;
  }

  void setKey(long source) {
    KEY_WORD.set(key, 0, source);
    keyBytes = Long.BYTES;
  }

  /** Returns whether the tree of {@code root} has the key. */
  boolean seekRow(int root) {
    int node = root;
    int level = 0;
    while (NodeMemory.isBranch(node)) {
      path[level++] = node;
      MemorySegment branchSegment = nodes.getSegment(node);
      long offset = LineAllocator.getOffset(node);
      int depth = branchSegment.get(JAVA_INT_UNALIGNED, offset + NodeMemory.SIZE_OFFSET) & 0xFF;
      long childOffset = CONTENT_OFFSET + (long) Integer.BYTES * KeyDigits.getDigit(key, depth);
      node = branchSegment.get(JAVA_INT_UNALIGNED, offset + childOffset);
    }
    pathLength = level;
    leaf = node;
    return node != NodeMemory.NONE && searchLeaf();
  }

  /** Moves to a leaf that replaces the current one. The positions stay. */
  void setLeaf(int node) {
    leaf = node;
    segment = nodes.getSegment(node);
    leafOffset = LineAllocator.getOffset(node) + CONTENT_OFFSET;
  }

  /** Moves to {@code node}, and reads its header. */
  void openLeaf(int node) {
    setLeaf(node);
    long header = segment.get(LONG, leafOffset);
    rowCount = (int) (header >>> 48);
    width = (short) (header >>> 32);
    prefixLength = (int) (header >>> 24) & 0xFF;
  }

  private boolean searchLeaf() {
    openLeaf(leaf);
    hasPrefix = compareKey(RowLeaf.PREFIX_OFFSET, 0, prefixLength) == 0;
    return hasPrefix && (width == RowLeaf.VARIABLE_WIDTH ? scanRows() : searchRows());
  }

  private boolean searchRows() {
    int suffixLength = keyBytes - prefixLength;
    int firstPosition = getFirstRowPosition();
    int low = 0;
    int high = rowCount - 1;
    // Consecutive keys are found by the first probe.
    int row =
        suffixLength == 1
            ? Math.max(
                0, Math.min(high, Byte.toUnsignedInt(key[prefixLength]) - readByte(firstPosition)))
            : high >>> 1;
    while (low <= high) {
      rowPosition = firstPosition + row * (suffixLength + width);
      int order = compareKey(rowPosition, prefixLength, suffixLength);
      if (order == 0) {
        valuePosition = rowPosition + suffixLength;
        valueLength = width;
        return true;
      }
      low = order < 0 ? row + 1 : low;
      high = order < 0 ? high : row - 1;
      row = (low + high) >>> 1;
    }
    rowPosition = firstPosition + low * (suffixLength + width);
    return false;
  }

  private boolean scanRows() {
    int suffixLength = keyBytes - prefixLength;
    rowPosition = getFirstRowPosition();
    for (int row = 0; row < rowCount; row++) {
      locateValue(suffixLength);
      int order = compareKey(rowPosition, prefixLength, suffixLength);
      if (order >= 0) {
        return order == 0;
      }
      rowPosition = valuePosition + valueLength;
    }
    return false;
  }

  /** Compares {@code length} bytes of the leaf with those of the key from {@code keyOffset}. */
  private int compareKey(int position, int keyOffset, int length) {
    for (int done = 0; done < length; done += Long.BYTES) {
      int shift = Byte.SIZE * Math.max(0, Long.BYTES - (length - done));
      long stored = segment.get(LONG, leafOffset + position + done) >>> shift;
      long expected = (long) KEY_WORD.get(key, keyOffset + done) >>> shift;
      if (stored != expected) {
        return Long.compareUnsigned(stored, expected);
      }
    }
    return 0;
  }

  /**
   * Appends the rows of the leaf {@code node} from {@code firstKey} to {@code lastKey}, until
   * {@code rows} has {@code maxCount}.
   */
  void collectRows(int node, byte[] firstKey, byte[] lastKey, int maxCount, List<Row> rows) {
    setKey(firstKey);
    var _ = seekRow(node);
    int endPosition = nodes.getLeafLength(node);
    if (!hasPrefix) {
      boolean isAbove = compareKey(RowLeaf.PREFIX_OFFSET, 0, prefixLength) > 0;
      rowPosition = isAbove ? getFirstRowPosition() : endPosition;
    }
    byte[] rowKey = new byte[keyBytes];
    readBytes(RowLeaf.PREFIX_OFFSET, rowKey, 0, prefixLength);
    int suffixLength = keyBytes - prefixLength;
    // The only row of a leaf takes no bytes if its value is empty.
    boolean hasRow =
        rowPosition < endPosition
            || (rowCount == 1 && compareKey(RowLeaf.PREFIX_OFFSET, 0, prefixLength) >= 0);
    while (hasRow && rows.size() < maxCount) {
      readBytes(rowPosition, rowKey, prefixLength, suffixLength);
      if (Arrays.compareUnsigned(rowKey, lastKey) > 0) {
        return;
      }
      locateValue(suffixLength);
      rows.add(new Row(rowKey, readValue()));
      rowPosition = valuePosition + valueLength;
      hasRow = rowPosition < endPosition;
    }
  }

  private void locateValue(int suffixLength) {
    boolean isVariable = width == RowLeaf.VARIABLE_WIDTH;
    valuePosition = rowPosition + suffixLength + (isVariable ? Short.BYTES : 0);
    valueLength = isVariable ? readShort(rowPosition + suffixLength) : width;
  }

  int getFirstRowPosition() {
    return RowLeaf.PREFIX_OFFSET + prefixLength;
  }

  /** Returns the size of the leaf's whole keys and values. */
  int computeRowBytes() {
    int lengthBytes = width == RowLeaf.VARIABLE_WIDTH ? Short.BYTES : 0;
    return nodes.getLeafLength(leaf)
        - getFirstRowPosition()
        + rowCount * (prefixLength - lengthBytes);
  }

  int readByte(int position) {
    return Byte.toUnsignedInt(segment.get(JAVA_BYTE, leafOffset + position));
  }

  private int readShort(int position) {
    return segment.get(SHORT, leafOffset + position);
  }

  void writeShort(int position, int value) {
    segment.set(SHORT, leafOffset + position, (short) value);
  }

  private void readBytes(int position, byte[] target, int targetOffset, int length) {
    MemorySegment.copy(segment, JAVA_BYTE, leafOffset + position, target, targetOffset, length);
  }

  void writeBytes(int position, byte[] source, int sourceOffset, int length) {
    MemorySegment.copy(source, sourceOffset, segment, JAVA_BYTE, leafOffset + position, length);
  }

  byte[] readValue() {
    byte[] value = new byte[valueLength];
    readBytes(valuePosition, value, 0, valueLength);
    return value;
  }

  ByteBuffer viewValue() {
    return segment.asSlice(leafOffset + valuePosition, valueLength).asReadOnly().asByteBuffer();
  }

  boolean isCompact() {
    return valueLength == LongCodec.COMPACT_BYTES;
  }

  /** Requires {@link #isCompact}. */
  long readCompactLong() {
    return segment.get(LONG, leafOffset + valuePosition) >> Short.SIZE;
  }

  /** Requires {@link #isCompact}, and a mutable leaf. */
  void writeCompactLong(long value) {
    writeShort(valuePosition, (int) (value >> Integer.SIZE));
    segment.set(INT, leafOffset + valuePosition + Short.BYTES, (int) value);
  }
}
