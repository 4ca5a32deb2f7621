package org.zinnia.tierlog.runtime.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.state.RowLeaf;

/**
 * The current rows of all tables, from {@link StateSnapshot#openState}. One thread at a time makes
 * every call.
 */
public sealed interface MerkleState permits PagedState, TreeState {
  /** A result of {@link #tryReplaceLong} that is not a compact value. */
  long NOT_REPLACED = Long.MIN_VALUE;

  @FunctionalInterface
  interface OwnerRule {
    /** Returns the owner of a row that is written. It must not access the state. */
    int selectOwner(RowLeaf.@Nullable Entry previous, byte[] value);
  }

  /** Returns a copy of the value of {@code key}, or null if there is none. */
  byte @Nullable [] getValue(Table table, byte[] key);

  /** Like {@link #getValue}, without a copy. The result is valid until the next write. */
  @Nullable ByteBuffer viewValue(Table table, byte[] key);

  /** Sets the value of {@code key}, and returns the previous one. Null stands for no value. */
  default byte @Nullable [] replaceValue(Table table, byte[] key, byte @Nullable [] value) {
    RowLeaf.Entry previous =
        replaceRow(table, key, value, (row, _) -> row == null ? RowLeaf.NO_OWNER : row.owner());
    return previous == null ? null : previous.value();
  }

  /** Like {@link #replaceValue}, with owners. Before protocol version 6 no row has one. */
  RowLeaf.@Nullable Entry replaceRow(
      Table table, byte[] key, byte @Nullable [] value, OwnerRule rule);

  /** Sets {@code count} consecutive keys of 8 bytes to one number. New rows have no owner. */
  default void fillLongs(Table table, long firstKey, int count, long value) {
    byte[] encoded = LongCodec.encodeValue(value);
    for (int index = 0; index < count; index++) {
      replaceValue(table, LongCodec.encodeKey(firstKey + index), encoded);
    }
  }

  /** See {@link State#getLong}. */
  long getLong(Table table, long key, long defaultValue);

  /**
   * Replaces a compact value by a compact value, and returns the previous one. If it returns {@link
   * #NOT_REPLACED}, it has changed nothing, and the caller uses {@link #replaceValue}.
   */
  long tryReplaceLong(Table table, long key, long value);

  /**
   * Moves a positive {@code amount} between two different rows of a table with keys of 8 bytes. It
   * changes nothing and returns false unless both values are compact and at least 0, before and
   * after.
   */
  boolean tryMoveAmount(Table table, long sourceKey, long targetKey, long amount);

  /** Schedules {@code key} for {@link #loadPrefetches}. */
  void addPrefetch(Table table, long key);

  /** Loads the scheduled rows into the CPU's caches. */
  void loadPrefetches();

  /** Returns the first {@code maxCount} rows that match {@code query}, in key order. */
  List<Row> listRows(Query query, int maxCount);

  /**
   * Captures the current rows, at a cost proportional to those changed since the last call. Other
   * threads may still be hashing them when it returns.
   */
  StateSnapshot createSnapshot();

  /**
   * Like {@link #createSnapshot}, but it must be the last call. The first state that is opened from
   * the result then takes over the memory, instead of copying it.
   */
  StateSnapshot createFinalSnapshot();
}
