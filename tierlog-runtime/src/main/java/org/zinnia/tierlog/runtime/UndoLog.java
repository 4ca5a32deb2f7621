package org.zinnia.tierlog.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.state.RowLeaf;
import org.zinnia.tierlog.runtime.state.MerkleState;

/** The previous values of one transaction's writes. Recording a number allocates nothing. */
final class UndoLog {
  private static final class Entry {
    @Nullable Table table;

    /** Null if the entry uses {@link #longKey} and {@link #longValue} instead. */
    byte @Nullable [] key;

    RowLeaf.@Nullable Entry row;
    long longKey;
    long longValue;
  }

  /** The entries from {@link #entryCount} on are free for reuse. */
  private final List<Entry> entries = new ArrayList<>();

  private int entryCount;

  /** {@code previousRow} is null if {@code key} had no value. */
  void recordRow(Table table, byte[] key, RowLeaf.@Nullable Entry previousRow) {
    Entry entry = addEntry(table);
    entry.key = key.clone();
    entry.row = previousRow;
  }

  void recordLong(Table table, long key, long previousValue) {
    Entry entry = addEntry(table);
    entry.key = null;
    entry.longKey = key;
    entry.longValue = previousValue;
  }

  private Entry addEntry(Table table) {
    if (entryCount == entries.size()) {
      entries.add(new Entry());
    }
    Entry entry = entries.get(entryCount++);
    entry.table = table;
    return entry;
  }

  void discardEntries() {
    entryCount = 0;
  }

  void restoreValues(MerkleState state, StateQuota quota) {
    while (entryCount > 0) {
      Entry entry = entries.get(--entryCount);
      Table table = Objects.requireNonNull(entry.table);
      if (entry.key != null) {
        quota.restoreRow(table, entry.key, entry.row);
      } else {
        state.replaceValue(
            table, LongCodec.encodeKey(entry.longKey), LongCodec.encodeValue(entry.longValue));
      }
    }
  }
}
