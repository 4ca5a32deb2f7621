package org.zinnia.tierlog.protocol.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * The encoding of a leaf of a {@link TreeProof}. The prefix is the longest run of bytes that starts
 * every key.
 *
 * <pre>
 * row count (2) | value length, or -1 if they differ (2) |
 * prefix length, plus 128 if any row has an owner (1) | prefix |
 * for each row, in key order: rest of its key | if any has one, owner or -1 (2) |
 *   if the lengths differ, value length (2) | value
 * </pre>
 */
public final class RowLeaf {
  /** Several rows form a leaf if their whole keys and values have at most this size. */
  public static final int MAX_ROW_BYTES = 1024;

  public static final int PREFIX_OFFSET = 2 * Short.BYTES + 1;
  public static final int OWNERS_FLAG = 0x80;
  public static final int NO_OWNER = -1;
  public static final int VARIABLE_WIDTH = -1;
  public static final int MAX_BYTES =
      PREFIX_OFFSET + Table.MAX_KEY_BYTES + Short.BYTES + State.MAX_VALUE_BYTES;

  /**
   * A row that shares its arrays, which nobody may modify.
   *
   * @param owner the member whose quota it counts toward, or {@link #NO_OWNER}
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(byte[] key, byte[] value, int owner) {}

  private RowLeaf() {}

  /** Returns whether {@code entries} form one leaf. */
  public static boolean isLeaf(List<Entry> entries) {
    int byteCount = 0;
    for (int index = 0; index < entries.size() && byteCount <= MAX_ROW_BYTES; index++) {
      byteCount += entries.get(index).key.length + entries.get(index).value.length;
    }
    return byteCount <= MAX_ROW_BYTES || entries.size() == 1;
  }

  /** Requires {@code entries} in key order that form one leaf. */
  public static byte[] encodeEntries(List<Entry> entries) {
    byte[] firstKey = entries.getFirst().key;
    int mismatch = Arrays.mismatch(firstKey, entries.getLast().key);
    int prefixLength = mismatch < 0 ? firstKey.length : mismatch;
    int suffixLength = firstKey.length - prefixLength;
    int width = entries.getFirst().value.length;
    int rowBytes = 0;
    boolean hasOwners = false;
    for (Entry entry : entries) {
      width = entry.value.length == width ? width : VARIABLE_WIDTH;
      rowBytes += suffixLength + entry.value.length;
      hasOwners |= entry.owner != NO_OWNER;
    }
    rowBytes += width == VARIABLE_WIDTH ? entries.size() * Short.BYTES : 0;
    rowBytes += hasOwners ? entries.size() * Short.BYTES : 0;
    ByteBuffer buffer = ByteBuffer.allocate(PREFIX_OFFSET + prefixLength + rowBytes);
    buffer.putShort((short) entries.size()).putShort((short) width);
    buffer
        .put((byte) (prefixLength | (hasOwners ? OWNERS_FLAG : 0)))
        .put(firstKey, 0, prefixLength);
    for (Entry entry : entries) {
      buffer.put(entry.key, prefixLength, suffixLength);
      if (hasOwners) {
        buffer.putShort((short) entry.owner);
      }
      if (width == VARIABLE_WIDTH) {
        buffer.putShort((short) entry.value.length);
      }
      buffer.put(entry.value);
    }
    return buffer.array();
  }

  /**
   * Encodes rows without an owner whose keys follow {@code firstKey} in their last byte. Their
   * values of {@code width} bytes each are in {@code values}, from {@code offset} on.
   */
  public static byte[] encodeRun(
      byte[] firstKey, int rowCount, byte[] values, int offset, int width) {
    int suffixLength = rowCount == 1 ? 0 : 1;
    int prefixLength = firstKey.length - suffixLength;
    int position = PREFIX_OFFSET + prefixLength;
    byte[] encoding = new byte[position + rowCount * (suffixLength + width)];
    ByteBuffer.wrap(encoding)
        .putShort((short) rowCount)
        .putShort((short) width)
        .put((byte) prefixLength)
        .put(firstKey, 0, prefixLength);
    for (int row = 0; row < rowCount; row++) {
      if (suffixLength > 0) {
        encoding[position++] = (byte) (firstKey[prefixLength] + row);
      }
      System.arraycopy(values, offset + row * width, encoding, position, width);
      position += width;
    }
    return encoding;
  }

  /** Throws {@link IllegalArgumentException} if {@code encoding} is malformed. */
  public static List<Entry> decodeEntries(Bytes encoding, int keyBytes) {
    ByteBuffer buffer = ByteBuffer.wrap(encoding.toArray());
    checkRemaining(buffer, PREFIX_OFFSET);
    int rowCount = buffer.getShort();
    int width = buffer.getShort();
    int prefixField = buffer.get();
    int prefixLength = prefixField & (OWNERS_FLAG - 1);
    Checks.checkRange("row count of a leaf", rowCount, 1, MAX_ROW_BYTES / keyBytes);
    Checks.checkRange("prefix length", prefixLength, 0, keyBytes);
    byte[] prefix = new byte[keyBytes];
    checkRemaining(buffer, prefixLength).get(prefix, 0, prefixLength);
    List<Entry> entries = new ArrayList<>(rowCount + 1);
    while (entries.size() < rowCount) {
      byte[] key = prefix.clone();
      checkRemaining(buffer, keyBytes - prefixLength)
          .get(key, prefixLength, keyBytes - prefixLength);
      int owner =
          (prefixField & OWNERS_FLAG) == 0
              ? NO_OWNER
              : checkRemaining(buffer, Short.BYTES).getShort();
      int length = width == VARIABLE_WIDTH ? checkRemaining(buffer, Short.BYTES).getShort() : width;
      checkRemaining(buffer, length);
      byte[] value = new byte[length];
      buffer.get(value);
      entries.add(new Entry(key, value, owner));
    }
    Checks.checkRange("bytes after the rows of a leaf", buffer.remaining(), 0, 0);
    return entries;
  }

  private static ByteBuffer checkRemaining(ByteBuffer buffer, int length) {
    Checks.checkRange("length of a leaf's field", length, 0, buffer.remaining());
    return buffer;
  }
}
