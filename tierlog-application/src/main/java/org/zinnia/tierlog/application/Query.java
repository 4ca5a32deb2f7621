package org.zinnia.tierlog.application;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * Selects the rows of one table in an inclusive key range. Immutable.
 *
 * <p>Applications and clients use the same queries. No application code runs to answer one, so the
 * answer is a Merkle range proof that needs no application code to verify. An application that
 * offers a derived value, such as a total, maintains it in a table.
 */
public final class Query {
  private final Table table;
  private final byte[] firstKey;
  private final byte[] lastKey;

  private Query(Table table, byte[] firstKey, byte[] lastKey) {
    table.checkKey(firstKey);
    table.checkKey(lastKey);
    if (Arrays.compareUnsigned(firstKey, lastKey) > 0) {
      throw new IllegalArgumentException(
          "firstKey %s is above lastKey %s"
              .formatted(HexFormat.of().formatHex(firstKey), HexFormat.of().formatHex(lastKey)));
    }
    this.table = table;
    this.firstKey = firstKey.clone();
    this.lastKey = lastKey.clone();
  }

  public static Query selectKey(Table table, byte[] key) {
    return new Query(table, key, key);
  }

  public static Query selectRange(Table table, byte[] firstKey, byte[] lastKey) {
    return new Query(table, firstKey, lastKey);
  }

  public static Query selectPrefix(Table table, byte[] prefix) {
    Arguments.checkRange("prefix length", prefix.length, 0, table.keyBytes());
    byte[] lastKey = Arrays.copyOf(prefix, table.keyBytes());
    Arrays.fill(lastKey, prefix.length, lastKey.length, (byte) 0xFF);
    return new Query(table, Arrays.copyOf(prefix, table.keyBytes()), lastKey);
  }

  public static Query selectAll(Table table) {
    return selectPrefix(table, new byte[0]);
  }

  public Table getTable() {
    return table;
  }

  public byte[] getFirstKey() {
    return firstKey.clone();
  }

  public byte[] getLastKey() {
    return lastKey.clone();
  }
}
