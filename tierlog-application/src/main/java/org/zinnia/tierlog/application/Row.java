package org.zinnia.tierlog.application;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A key with its value. Immutable. */
public final class Row {
  private final byte[] key;
  private final byte[] value;

  public Row(byte[] key, byte[] value) {
    this.key = key.clone();
    this.value = value.clone();
  }

  public byte[] getKey() {
    return key.clone();
  }

  public byte[] getValue() {
    return value.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Row that
        && Arrays.equals(key, that.key)
        && Arrays.equals(value, that.value);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(key) + Arrays.hashCode(value);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value);
  }
}
