package org.zinnia.tierlog.application;

import java.nio.ByteBuffer;

/** The encodings behind {@link State#getLong} and {@link State#putLong}. Both are big-endian. */
public final class LongCodec {
  /** The size of a value from -2^47 to 2^47 - 1. Hashing dominates the cost of small rows. */
  public static final int COMPACT_BYTES = 6;

  private LongCodec() {}

  public static byte[] encodeKey(long key) {
    return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
  }

  public static long decodeKey(byte[] key) {
    Arguments.checkRange("key length", key.length, Long.BYTES, Long.BYTES);
    return ByteBuffer.wrap(key).getLong();
  }

  public static boolean isCompact(long value) {
    return (short) (value >> Integer.SIZE) == value >> Integer.SIZE;
  }

  /**
   * Returns the two's complement in {@link #COMPACT_BYTES} bytes if it fits, and otherwise in 8.
   */
  public static byte[] encodeValue(long value) {
    return isCompact(value)
        ? ByteBuffer.allocate(COMPACT_BYTES)
            .putShort((short) (value >> Integer.SIZE))
            .putInt((int) value)
            .array()
        : encodeKey(value);
  }

  /** Throws {@link IllegalArgumentException} unless {@code value} has 6 or 8 bytes. */
  public static long decodeValue(byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return switch (value.length) {
      case COMPACT_BYTES ->
          ((long) buffer.getShort() << Integer.SIZE) | Integer.toUnsignedLong(buffer.getInt());
      case Long.BYTES -> buffer.getLong();
      default ->
          throw new IllegalArgumentException(
              "the value has " + value.length + " bytes, expected 6 or 8");
    };
  }
}
