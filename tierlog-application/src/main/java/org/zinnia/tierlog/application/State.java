package org.zinnia.tierlog.application;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated key-value state. A read sees every earlier write. Arrays are copied in both
 * directions, so the caller may reuse or modify them.
 *
 * <p>Every method throws {@link IllegalArgumentException} if the table is not in the {@link
 * Schema}, or a key does not have {@link Table#keyBytes} bytes.
 */
public interface State {
  int MAX_VALUE_BYTES = 4096;

  /** Returns the value of {@code key}, or null if there is none. */
  byte @Nullable [] getValue(Table table, byte[] key);

  /** Inserts or replaces a value of 0 to {@link #MAX_VALUE_BYTES} bytes. */
  void putValue(Table table, byte[] key, byte[] value);

  /**
   * Like {@link #getValue} with the encodings of {@link LongCodec}, but several times faster.
   *
   * @param defaultValue the result if {@code key} has no value
   */
  long getLong(Table table, long key, long defaultValue);

  /** Like {@link #putValue} with the encodings of {@link LongCodec}, but several times faster. */
  void putLong(Table table, long key, long value);

  /** Removes the value of {@code key}, if there is one. */
  void removeValue(Table table, byte[] key);

  /** Returns the first {@code maxCount} rows that match {@code query}, in key order. */
  List<Row> listRows(Query query, int maxCount);
}
