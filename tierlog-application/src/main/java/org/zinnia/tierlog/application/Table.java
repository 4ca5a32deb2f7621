package org.zinnia.tierlog.application;

/**
 * A sorted map within the {@link State}. Keys have a fixed length, and compare as unsigned bytes.
 *
 * <p>Adjacent keys share a Merkle leaf of up to 1 KiB, which is copied and hashed as a whole. Rows
 * that change together are therefore fastest under keys with a common prefix.
 *
 * @param id 0 to {@link Schema#MAX_ID}. It locates the rows, so it must survive upgrades.
 * @param keyBytes the length of every key, 1 to {@link #MAX_KEY_BYTES}
 */
public record Table(int id, String name, int keyBytes) {
  public static final int MAX_KEY_BYTES = 64;

  public Table {
    Arguments.checkRange("table id", id, 0, 255);
    Arguments.checkName("table name", name);
    Arguments.checkRange("keyBytes", keyBytes, 1, MAX_KEY_BYTES);
  }

  /** Throws {@link IllegalArgumentException} unless {@code key} has this table's key length. */
  public void checkKey(byte[] key) {
    if (key.length != keyBytes) {
      throw new IllegalArgumentException(
          "a key of table " + name + " has " + key.length + " bytes, expected " + keyBytes);
    }
  }
}
