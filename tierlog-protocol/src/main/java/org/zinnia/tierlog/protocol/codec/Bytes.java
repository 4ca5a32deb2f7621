package org.zinnia.tierlog.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An immutable range of a byte array. Slices share the array, so payloads are not copied. */
public final class Bytes {
  public static final Bytes EMPTY = wrap(new byte[0]);
  private static final int MAX_PRINTED_BYTES = 32;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] array;
  private final int offset;
  private final int length;
  private final boolean isMarkedForLedger;

  private Bytes(byte[] array, int offset, int length) {
    this(array, offset, length, false);
  }

  private Bytes(byte[] array, int offset, int length, boolean isMarkedForLedger) {
    this.isMarkedForLedger = isMarkedForLedger;
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  /** Takes ownership of {@code array}: the caller must not modify it afterwards. */
  public static Bytes wrap(byte[] array) {
    return new Bytes(array, 0, array.length);
  }

  /** Takes ownership of a range of {@code array}: the caller must not modify it afterwards. */
  public static Bytes wrap(byte[] array, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, array.length);
    return new Bytes(array, offset, length);
  }

  public static Bytes parseHex(String hex) {
    return wrap(HexFormat.of().parseHex(hex));
  }

  public static Bytes encodeUtf8(String text) {
    return wrap(text.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Returns equal bytes that the SDK accepts as an instruction of the ledger, which may move money.
   * The {@code toBytes} methods of the ledger's instructions call it. Slices and copies have no
   * mark.
   */
  public Bytes markForLedger() {
    return new Bytes(array, offset, length, true);
  }

  public boolean isMarkedForLedger() {
    return isMarkedForLedger;
  }

  public int getLength() {
    return length;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public byte getByte(int index) {
    return array[offset + Objects.checkIndex(index, length)];
  }

  /** Reads 8 big-endian bytes. */
  public long getLong(int index) {
    return (long) LONG.get(array, offset + Objects.checkIndex(index, length - Long.BYTES + 1));
  }

  public Bytes slice(int start, int sliceLength) {
    Objects.checkFromIndexSize(start, sliceLength, length);
    return new Bytes(array, offset + start, sliceLength);
  }

  /** Returns a copy that does not keep the enclosing array reachable. */
  public Bytes copy() {
    return wrap(toArray());
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  /**
   * Returns a view that starts at position 0. It is writable only because libraries copy read-only
   * buffers; the caller must not write to it.
   */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(array, offset, length).slice();
  }

  /**
   * Returns a read-only view of each of {@code parts}. One that follows a slice of the same array
   * takes one allocation.
   */
  @SuppressWarnings("ReferenceEquality")
  public static ByteBuffer[] createReadOnlyViews(List<Bytes> parts) {
    ByteBuffer[] views = new ByteBuffer[parts.size()];
    byte[] lastArray = null;
    ByteBuffer whole = null;
    for (int index = 0; index < views.length; index++) {
      Bytes part = parts.get(index);
      if (whole == null || part.array != lastArray) {
        lastArray = part.array;
        whole = ByteBuffer.wrap(lastArray).asReadOnlyBuffer();
      }
      views[index] = whole.slice(part.offset, part.length);
    }
    return views;
  }

  public void copyTo(byte[] destination, int destinationOffset) {
    System.arraycopy(array, offset, destination, destinationOffset, length);
  }

  /** Feeds a range to {@code digest} without creating a slice. */
  public void updateDigest(MessageDigest digest, int start, int rangeLength) {
    Objects.checkFromIndexSize(start, rangeLength, length);
    digest.update(array, offset + start, rangeLength);
  }

  public String toHex() {
    return HexFormat.of().formatHex(array, offset, offset + length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes that
        && Arrays.equals(
            array, offset, offset + length, that.array, that.offset, that.offset + that.length);
  }

  @Override
  public int hashCode() {
    int hash = 1;
    for (int i = offset; i < offset + length; i++) {
      hash = 31 * hash + array[i];
    }
    return hash;
  }

  @Override
  public String toString() {
    return length <= MAX_PRINTED_BYTES
        ? toHex()
        : slice(0, MAX_PRINTED_BYTES).toHex() + "... (" + length + " bytes)";
  }
}
