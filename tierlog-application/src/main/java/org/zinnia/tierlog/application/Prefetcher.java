package org.zinnia.tierlog.application;

/** Receives the keys that an instruction will probably pass to {@link State#getLong}. */
@FunctionalInterface
public interface Prefetcher {
  void prefetchRow(Table table, long key);
}
