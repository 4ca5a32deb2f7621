package org.zinnia.tierlog.runtime.state;

import org.zinnia.tierlog.application.Table;

/** A table with rows, whose tree starts at {@code node} of a {@link NodeMemory}. */
record TableRoot(int id, int keyBytes, int node) {
  /**
   * Returns a table's position in the state. Two share an id if a jar has declared one of the
   * tables that a ledger of version 3 left behind.
   */
  static int computeOrder(int id, int keyBytes) {
    return (id << Byte.SIZE) | keyBytes;
  }

  boolean isTable(Table table) {
    return id == table.id() && keyBytes == table.keyBytes();
  }
}
