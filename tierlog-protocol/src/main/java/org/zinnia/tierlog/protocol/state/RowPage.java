package org.zinnia.tierlog.protocol.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.LeafKind;

/**
 * A leaf of the state trie: the rows of one table whose keys differ only in the last byte, which is
 * the row's <i>slot</i>. Its <i>stem</i> is {@code table id (1) | key length (1) | key without its
 * slot}, so no stem is a prefix of another.
 *
 * <pre>
 * slot bitmap (32) | value length, or -1 if they differ (2) | stem | values in slot order |
 * if the lengths differ, for each row: end of its value, from the first value (4)
 * </pre>
 *
 * <p>A page is kept in this encoding, so it is hashed and stored without conversion. It is mutable
 * and confined to one thread until {@link #freeze}, and immutable afterwards.
 */
public final class RowPage {
  public static final int SLOT_COUNT = 256;

  private static final int WIDTH_OFFSET = SLOT_COUNT / Byte.SIZE;
  private static final int STEM_OFFSET = WIDTH_OFFSET + Short.BYTES;
  private static final int STEM_HEADER_BYTES = 2;
  private static final int KEY_OFFSET = STEM_OFFSET + STEM_HEADER_BYTES;
  private static final int VARIABLE_WIDTH = -1;
  private static final int INITIAL_VALUE_CAPACITY = 64;
  private static final int MAX_BYTES =
      KEY_OFFSET + Table.MAX_KEY_BYTES + SLOT_COUNT * (State.MAX_VALUE_BYTES + Integer.BYTES);

  private static final VarHandle BITMAP_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle SHORT =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final long stemTag;
  private final int valuesOffset;
  private byte[] data;
  private int byteCount;
  private int rowCount;
  private int width;
  private @Nullable Hash hash;

  private RowPage(byte[] data, int byteCount) {
    this.data = data;
    this.byteCount = byteCount;
    this.valuesOffset = KEY_OFFSET + data[STEM_OFFSET + 1] - 1;
    this.width = (short) SHORT.get(data, WIDTH_OFFSET);
    this.stemTag = computeStemTag(Byte.toUnsignedInt(data[STEM_OFFSET]), createKey(0));
    for (int offset = 0; offset < WIDTH_OFFSET; offset += Long.BYTES) {
      rowCount += Long.bitCount((long) BITMAP_WORD.get(data, offset));
    }
  }

  private RowPage(RowPage original) {
    this.data = original.data.clone();
    this.byteCount = original.byteCount;
    this.valuesOffset = original.valuesOffset;
    this.width = original.width;
    this.stemTag = original.stemTag;
    this.rowCount = original.rowCount;
  }

  /** Returns a hash of the stem, which is unique among keys of one length of at most 8 bytes. */
  public static long computeStemTag(int tableId, byte[] key) {
    long folded = 0;
    for (byte next : key) {
      long overflow = folded >>> (Long.SIZE - Byte.SIZE);
      folded =
          ((folded + overflow * 0x9E37_79B9_7F4A_7C15L) << Byte.SIZE) | Byte.toUnsignedInt(next);
    }
    return computeStemTag(tableId, folded);
  }

  public static long computeStemTag(int tableId, long key) {
    return (key & -SLOT_COUNT) | tableId;
  }

  public static RowPage createEmpty(byte[] stem) {
    byte[] data = new byte[STEM_OFFSET + stem.length + INITIAL_VALUE_CAPACITY];
    System.arraycopy(stem, 0, data, STEM_OFFSET, stem.length);
    return new RowPage(data, STEM_OFFSET + stem.length);
  }

  public static byte[] createStem(Table table, byte[] key) {
    byte[] stem = new byte[STEM_HEADER_BYTES + key.length - 1];
    stem[0] = (byte) table.id();
    stem[1] = (byte) key.length;
    System.arraycopy(key, 0, stem, STEM_HEADER_BYTES, key.length - 1);
    return stem;
  }

  public static int getSlot(byte[] key) {
    return Byte.toUnsignedInt(key[key.length - 1]);
  }

  public static int getSlot(long key) {
    return (int) key & (SLOT_COUNT - 1);
  }

  /** Reads {@link #toBytes} with its length prefix. */
  static RowPage decode(Decoder decoder) {
    byte[] data = decoder.readBytes(MAX_BYTES).toArray();
    Checks.checkRange("page size in bytes", data.length, KEY_OFFSET, MAX_BYTES);
    Checks.checkRange("key length", data[STEM_OFFSET + 1], 1, Table.MAX_KEY_BYTES);
    RowPage page = new RowPage(data, data.length);
    Checks.checkRange("row count of a page", page.rowCount, 1, SLOT_COUNT);
    int expectedBytes =
        page.valuesOffset + (page.width == VARIABLE_WIDTH ? page.rowCount * Integer.BYTES : 0);
    Checks.checkRange("page size in bytes", data.length, expectedBytes, MAX_BYTES);
    for (int row = 0; row < page.rowCount; row++) {
      Checks.checkRange("value length", page.getValueLength(row), 0, State.MAX_VALUE_BYTES);
      expectedBytes += page.getValueLength(row);
    }
    Checks.checkRange("page size in bytes", data.length, expectedBytes, expectedBytes);
    return page;
  }

  /** Returns a mutable copy. */
  public RowPage copy() {
    return new RowPage(this);
  }

  public long getStemTag() {
    return stemTag;
  }

  public byte[] getStem() {
    return Arrays.copyOfRange(data, STEM_OFFSET, valuesOffset);
  }

  /** Compares this page's stem with {@code stem}, in the order of the trie. */
  public int compareStem(byte[] stem) {
    return Arrays.compareUnsigned(data, STEM_OFFSET, valuesOffset, stem, 0, stem.length);
  }

  /** Returns whether {@code key}, whose {@link #computeStemTag} is {@code tag}, has this stem. */
  public boolean coversKey(long tag, byte[] key) {
    return stemTag == tag
        && valuesOffset == KEY_OFFSET + key.length - 1
        && (key.length <= Long.BYTES
            || Arrays.equals(data, KEY_OFFSET, valuesOffset, key, 0, key.length - 1));
  }

  /** Like {@link #coversKey}, for a key of 8 bytes. */
  public boolean coversLongKey(long tag) {
    return stemTag == tag && valuesOffset == KEY_OFFSET + Long.BYTES - 1;
  }

  public boolean isEmpty() {
    return rowCount == 0;
  }

  public int getByteCount() {
    return byteCount;
  }

  /** Returns a copy of the value in {@code slot}, or null if there is none. */
  public byte @Nullable [] getValue(int slot) {
    if (!hasRow(slot)) {
      return null;
    }
    int row = countRowsBelow(slot);
    int offset = getValueOffset(row);
    return Arrays.copyOfRange(data, offset, offset + getValueLength(row));
  }

  /** Like {@link #getValue}, without a copy. The result is valid until the page changes. */
  public @Nullable ByteBuffer viewValue(int slot) {
    if (!hasRow(slot)) {
      return null;
    }
    int row = countRowsBelow(slot);
    return Bytes.wrap(data, getValueOffset(row), getValueLength(row)).asByteBuffer();
  }

  /**
   * Returns the offset of the value in {@code slot} if it has {@link LongCodec#COMPACT_BYTES}, or
   * else -1.
   */
  public int findCompactOffset(int slot) {
    return rowCount == SLOT_COUNT && width == LongCodec.COMPACT_BYTES
        ? valuesOffset + slot * LongCodec.COMPACT_BYTES
        : searchCompactOffset(slot);
  }

  private int searchCompactOffset(int slot) {
    int row = countRowsBelow(slot);
    return hasRow(slot) && getValueLength(row) == LongCodec.COMPACT_BYTES
        ? getValueOffset(row)
        : -1;
  }

  /** {@code offset} is a result of {@link #findCompactOffset}. */
  public long getCompactLong(int offset) {
    return ((long) (short) SHORT.get(data, offset) << Integer.SIZE)
        | Integer.toUnsignedLong((int) INT.get(data, offset + Short.BYTES));
  }

  /** Requires a result of {@link #findCompactOffset}, and {@link LongCodec#isCompact}. */
  public void setCompactLong(int offset, long value) {
    checkMutable();
    SHORT.set(data, offset, (short) (value >> Integer.SIZE));
    INT.set(data, offset + Short.BYTES, (int) value);
  }

  /** Reads a byte at about the value of {@code slot}, with no branch that depends on the bytes. */
  public int touchSlot(int slot) {
    return data[Math.min(valuesOffset + slot * Math.max(width, 0), byteCount - 1)];
  }

  /** Appends the rows that match {@code query}, until {@code rows} has {@code maxCount}. */
  public void collectRows(Query query, int maxCount, List<Row> rows) {
    byte[] firstKey = query.getFirstKey();
    byte[] lastKey = query.getLastKey();
    int firstOrder = compareStem(createStem(query.getTable(), firstKey));
    int lastOrder = compareStem(createStem(query.getTable(), lastKey));
    if (firstOrder < 0 || lastOrder > 0) {
      return;
    }
    int firstSlot = firstOrder == 0 ? getSlot(firstKey) : 0;
    int lastSlot = lastOrder == 0 ? getSlot(lastKey) : SLOT_COUNT - 1;
    for (int slot = firstSlot; slot <= lastSlot && rows.size() < maxCount; slot++) {
      byte[] value = getValue(slot);
      if (value != null) {
        rows.add(new Row(createKey(slot), value));
      }
    }
  }

  public int getTableId() {
    return Byte.toUnsignedInt(data[STEM_OFFSET]);
  }

  /** Returns the concatenated values if every slot has one of the same length, or else null. */
  public byte @Nullable [] copyDenseValues() {
    return rowCount == SLOT_COUNT && width != VARIABLE_WIDTH
        ? Arrays.copyOfRange(data, valuesOffset, byteCount)
        : null;
  }

  /** Returns all rows, in key order. */
  public List<RowLeaf.Entry> listEntries() {
    List<RowLeaf.Entry> entries = new ArrayList<>(rowCount);
    for (int slot = 0; entries.size() < rowCount; slot++) {
      byte[] value = getValue(slot);
      if (value != null) {
        entries.add(new RowLeaf.Entry(createKey(slot), value, RowLeaf.NO_OWNER));
      }
    }
    return entries;
  }

  public byte[] createKey(int slot) {
    byte[] key = Arrays.copyOfRange(data, KEY_OFFSET, valuesOffset + 1);
    key[key.length - 1] = (byte) slot;
    return key;
  }

  public void putValue(int slot, byte[] value) {
    checkMutable();
    if (rowCount == 0) {
      setWidth(value.length);
    } else if (width != VARIABLE_WIDTH && width != value.length) {
      addEndTable();
    }
    int row = countRowsBelow(slot);
    int offset = getValueOffset(row);
    if (!hasRow(slot)) {
      if (width == VARIABLE_WIDTH) {
        int entryOffset = getEndEntryOffset(row);
        resizeRange(entryOffset, 0, Integer.BYTES);
        INT.set(data, entryOffset, offset - valuesOffset);
      } else {
        resizeRange(offset, 0, width);
      }
      flipSlot(slot);
      rowCount++;
    }
    resizeValue(row, value.length);
    System.arraycopy(value, 0, data, offset, value.length);
  }

  public void removeValue(int slot) {
    checkMutable();
    if (hasRow(slot)) {
      int row = countRowsBelow(slot);
      resizeValue(row, 0);
      if (width == VARIABLE_WIDTH) {
        resizeRange(getEndEntryOffset(row), Integer.BYTES, 0);
      }
      flipSlot(slot);
      rowCount--;
    }
  }

  public boolean isFrozen() {
    return hash != null;
  }

  /** Makes the page immutable, and returns its leaf hash, which depends only on its rows. */
  public Hash freeze() {
    if (hash == null) {
      removeRedundantEndTable();
      if (data.length > byteCount) {
        data = Arrays.copyOf(data, byteCount);
      }
      hash = LeafKind.ROW_PAGE.hashLeaf(Bytes.wrap(data));
    }
    return hash;
  }

  /** Returns the encoding of a frozen page, without copying it. */
  public Bytes toBytes() {
    Checks.checkState(isFrozen(), "the page is not frozen");
    return Bytes.wrap(data);
  }

  private void checkMutable() {
    if (hash != null) {
      throw new IllegalStateException("the page is frozen");
    }
  }

  public boolean hasRow(int slot) {
    return rowCount == SLOT_COUNT || (data[slot >> 3] & (1 << (slot & 7))) != 0;
  }

  private void flipSlot(int slot) {
    data[slot >> 3] ^= (byte) (1 << (slot & 7));
  }

  private int countRowsBelow(int slot) {
    if (rowCount == SLOT_COUNT) {
      return slot;
    }
    int wordOffset = slot / Long.SIZE * Long.BYTES;
    int count = Long.bitCount((long) BITMAP_WORD.get(data, wordOffset) & ((1L << slot) - 1));
    for (int offset = 0; offset < wordOffset; offset += Long.BYTES) {
      count += Long.bitCount((long) BITMAP_WORD.get(data, offset));
    }
    return count;
  }

  private int getValueOffset(int row) {
    if (width != VARIABLE_WIDTH) {
      return valuesOffset + row * width;
    }
    return valuesOffset + (row == 0 ? 0 : (int) INT.get(data, getEndEntryOffset(row - 1)));
  }

  private int getValueLength(int row) {
    return width != VARIABLE_WIDTH ? width : getValueOffset(row + 1) - getValueOffset(row);
  }

  private int getEndEntryOffset(int row) {
    return byteCount - (rowCount - row) * Integer.BYTES;
  }

  private void resizeValue(int row, int newLength) {
    int change = newLength - getValueLength(row);
    if (change == 0) {
      return;
    }
    resizeRange(getValueOffset(row), newLength - change, newLength);
    if (width == VARIABLE_WIDTH) {
      for (int offset = getEndEntryOffset(row); offset < byteCount; offset += Integer.BYTES) {
        INT.set(data, offset, (int) INT.get(data, offset) + change);
      }
    }
  }

  private void setWidth(int newWidth) {
    width = newWidth;
    SHORT.set(data, WIDTH_OFFSET, (short) newWidth);
  }

  private void addEndTable() {
    resizeRange(byteCount, 0, rowCount * Integer.BYTES);
    for (int row = 0; row < rowCount; row++) {
      INT.set(data, getEndEntryOffset(row), (row + 1) * width);
    }
    setWidth(VARIABLE_WIDTH);
  }

  private void removeRedundantEndTable() {
    if (width != VARIABLE_WIDTH) {
      return;
    }
    int firstLength = getValueLength(0);
    for (int row = 1; row < rowCount; row++) {
      if (getValueLength(row) != firstLength) {
        return;
      }
    }
    byteCount -= rowCount * Integer.BYTES;
    setWidth(firstLength);
  }

  /** Changes the length of the range at {@code offset}, and moves the bytes that follow it. */
  private void resizeRange(int offset, int oldLength, int newLength) {

    int newByteCount = byteCount + newLength - oldLength;
    if (newByteCount > data.length) {
      data = Arrays.copyOf(data, 2 * newByteCount);
    }
    System.arraycopy(
        data, offset + oldLength, data, offset + newLength, byteCount - offset - oldLength);
    byteCount = newByteCount;
  }
}
