package org.zinnia.tierlog.protocol.state;

import java.util.Arrays;

/** Reads a key as digits of two bits, from the most significant one. */
public final class KeyDigits {
  public static final int RADIX = 4;
  public static final int PER_BYTE = 4;

  private KeyDigits() {}

  public static int getDigit(byte[] key, int index) {
    return (key[index >> 2] >> computeShift(index)) & (RADIX - 1);
  }

  private static int computeShift(int index) {
    return 6 - 2 * (index & 3);
  }

  public static int countBytes(int digitCount) {
    return (digitCount + PER_BYTE - 1) >> 2;
  }

  /** Returns the first {@code digitCount} digits of {@code key}, padded with zero bits. */
  public static byte[] createPrefix(byte[] key, int digitCount) {
    byte[] prefix = Arrays.copyOf(key, countBytes(digitCount));
    if (digitCount > 0) {
      prefix[prefix.length - 1] &= (byte) (0xFF << computeShift(digitCount - 1));
    }
    return prefix;
  }

  /**
   * Returns the lowest key that starts with {@code depth} digits of {@code prefix} and {@code
   * digit}.
   */
  static byte[] createFirstKey(byte[] prefix, int depth, int digit, int keyBytes) {
    byte[] key = Arrays.copyOf(prefix, keyBytes);
    key[depth >> 2] |= (byte) (digit << computeShift(depth));
    return key;
  }

  /** Returns the length of the common prefix, up to {@code maxCount} digits. */
  public static int countCommonDigits(byte[] first, byte[] second, int maxCount) {
    int byteCount = countBytes(maxCount);
    int index = Arrays.mismatch(first, 0, byteCount, second, 0, byteCount);
    return index < 0
        ? maxCount
        : Math.min(
            maxCount,
            index * PER_BYTE
                + Integer.numberOfLeadingZeros((first[index] ^ second[index]) << 24) / 2);
  }

  /**
   * Returns the digit of {@code key} that follows the {@code depth} digits of {@code prefix}. For a
   * key with another prefix it returns -1 if that is lower, and otherwise {@link #RADIX}.
   */
  public static int findChild(byte[] prefix, int depth, byte[] key) {
    int index = countCommonDigits(prefix, key, depth);
    if (index == depth) {
      return getDigit(key, depth);
    }
    return getDigit(key, index) < getDigit(prefix, index) ? -1 : RADIX;
  }
}
