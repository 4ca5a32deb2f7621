package org.zinnia.tierlog.runtime.state;

import static org.zinnia.tierlog.runtime.state.NodeMemory.CONTENT_OFFSET;

import java.nio.ByteBuffer;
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
  private final NodeMemory nodes;

  /** The key in big-endian words, and one of padding. */
  private final long[] keyWords = new long[Table.MAX_KEY_BYTES / Long.BYTES + 1];

  private int keyBytes;

  /** The branches from the root on. The descent compares none of their prefixes. */
  final int[] path = new int[Table.MAX_KEY_BYTES * KeyDigits.PER_BYTE];

  int pathLength;

  /** The following fields are valid unless this is {@link NodeMemory#NONE}. */
  int leaf;

  private long leafAddress;
  int rowCount;
  int width;
  int prefixLength;

  /** The size of each row's owner. */
  int ownerBytes;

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
    long word = 0;
    for (int index = 0; index < source.length; index++) {
      word = (word << Byte.SIZE) | Byte.toUnsignedInt(source[index]);
      keyWords[index / Long.BYTES] = word << (Byte.SIZE * (Long.BYTES - 1 - index));
    }
    keyBytes = source.length;
  }

  void setKey(long source) {
    keyWords[0] = source;
    keyBytes = Long.BYTES;
  }

  byte[] copyKey() {
    byte[] key = new byte[keyBytes];
    for (int index = 0; index < keyBytes; index++) {
      key[index] = (byte) (readKeyWord(index) >>> (Long.SIZE - Byte.SIZE));
    }
    return key;
  }

  /** Returns the key's 8 bytes from {@code offset} on. Those after its end are undefined. */
  private long readKeyWord(int offset) {
    int index = offset >> 3;
    int shift = Byte.SIZE * (offset & 7);
    return (keyWords[index] << shift) | (keyWords[index + 1] >>> 1 >>> (Long.SIZE - 1 - shift));
  }

  /** A shift uses only the low 6 bits of its distance. */
  int getDigit(int depth) {
    return (int) (keyWords[depth >> 5] >>> (Long.SIZE - 2 - 2 * depth)) & (KeyDigits.RADIX - 1);
  }

  /** Returns whether the tree of {@code root} has the key. */
  boolean seekRow(int root) {
    int node = root;
    int level = 0;
    while (NodeMemory.isBranch(node)) {
      path[level++] = node;
      long address = nodes.getAddress(node);
      int depth = NativeMemory.readInt(address + NodeMemory.SIZE_OFFSET) & 0xFF;
      node =
          NativeMemory.readInt(address + CONTENT_OFFSET + (long) Integer.BYTES * getDigit(depth));
    }
    pathLength = level;
    leaf = node;
    return node != NodeMemory.NONE && searchLeaf();
  }

  /** Moves to a leaf that replaces the current one. The positions stay. */
  void setLeaf(int node) {
    leaf = node;
    leafAddress = nodes.getAddress(node) + CONTENT_OFFSET;
  }

  /** Moves to {@code node}, and reads its header. */
  void openLeaf(int node) {
    setLeaf(node);
    long header = NativeMemory.readBigEndian(leafAddress);
    rowCount = (int) (header >>> 48);
    width = (short) (header >>> 32);
    prefixLength = (int) (header >>> 24) & (RowLeaf.OWNERS_FLAG - 1);
    ownerBytes = ((header >>> 24) & RowLeaf.OWNERS_FLAG) == 0 ? 0 : Short.BYTES;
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
                0,
                Math.min(high, (int) (readKeyWord(prefixLength) >>> 56) - readByte(firstPosition)))
            : high >>> 1;
    while (low <= high) {
      rowPosition = firstPosition + row * getRowLength();
      int order = compareKey(rowPosition, prefixLength, suffixLength);
      if (order == 0) {
        valuePosition = rowPosition + suffixLength + ownerBytes;
        valueLength = width;
        return true;
      }
      low = order < 0 ? row + 1 : low;
      high = order < 0 ? high : row - 1;
      row = (low + high) >>> 1;
    }
    rowPosition = firstPosition + low * getRowLength();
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
      long stored = NativeMemory.readBigEndian(leafAddress + position + done) >>> shift;
      long expected = readKeyWord(keyOffset + done) >>> shift;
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
    valuePosition = rowPosition + suffixLength + ownerBytes + (isVariable ? Short.BYTES : 0);
    valueLength = isVariable ? readShort(valuePosition - Short.BYTES) : width;
  }

  /** Requires a leaf whose values have one length. */
  int getRowLength() {
    return keyBytes - prefixLength + ownerBytes + width;
  }

  /** Returns the owner of the row at {@code position}. */
  int readOwner(int position) {
    return ownerBytes == 0 ? RowLeaf.NO_OWNER : readShort(position + keyBytes - prefixLength);
  }

  int getFirstRowPosition() {
    return RowLeaf.PREFIX_OFFSET + prefixLength;
  }

  /** Returns the size of the leaf's whole keys and values. */
  int computeRowBytes() {
    int lengthBytes = width == RowLeaf.VARIABLE_WIDTH ? Short.BYTES : 0;
    return nodes.getLeafLength(leaf)
        - getFirstRowPosition()
        + rowCount * (prefixLength - lengthBytes - ownerBytes);
  }

  int readByte(int position) {
    return NativeMemory.readByte(leafAddress + position);
  }

  private int readShort(int position) {
    return (short) (NativeMemory.readBigEndian(leafAddress + position) >>> 48);
  }

  void writeShort(int position, int value) {
    NativeMemory.writeBigEndianShort(leafAddress + position, value);
  }

  private void readBytes(int position, byte[] target, int targetOffset, int length) {
    NativeMemory.readBytes(leafAddress + position, target, targetOffset, length);
  }

  void writeBytes(int position, byte[] source, int sourceOffset, int length) {
    NativeMemory.writeBytes(leafAddress + position, source, sourceOffset, length);
  }

  byte[] readValue() {
    byte[] value = new byte[valueLength];
    readBytes(valuePosition, value, 0, valueLength);
    return value;
  }

  ByteBuffer viewValue() {
    return nodes.getAllocator().viewBytes(leaf, CONTENT_OFFSET + valuePosition, valueLength);
  }

  boolean isCompact() {
    return valueLength == LongCodec.COMPACT_BYTES;
  }

  /** Requires {@link #isCompact}. */
  long readCompactLong() {
    return NativeMemory.readBigEndian(leafAddress + valuePosition) >> Short.SIZE;
  }

  /** Requires {@link #isCompact}, and a mutable leaf. */
  void writeCompactLong(long value) {
    writeShort(valuePosition, (int) (value >> Integer.SIZE));
    NativeMemory.writeBigEndianInt(leafAddress + valuePosition + Short.BYTES, (int) value);
  }
}
