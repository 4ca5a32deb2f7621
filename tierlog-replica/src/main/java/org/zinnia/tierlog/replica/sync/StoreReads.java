package org.zinnia.tierlog.replica.sync;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs reads of the own store, whose records may be in an archive. */
interface StoreReads {
  /** For a command, which has no protocol thread that a slow read could delay. */
  StoreReads BLOCKING =
      new StoreReads() {
        @Override
        public <T> T runRead(Supplier<T> read, Object... key) {
          return read.get();
        }

        @Override
        public void discardResults() {}
      };

  /**
   * Returns the result of {@code read}, which {@code key} identifies among the reads of one step.
   */
  <T> T runRead(Supplier<T> read, Object... key);

  /** Like {@link #runRead}, for a read that may find nothing. */
  default <T> @Nullable T runSearch(Supplier<@Nullable T> search, Object... key) {
    return runRead(() -> Optional.ofNullable(search.get()), key).orElse(null);
  }

  /** Discards the results once a step is complete, since it may have changed the store. */
  void discardResults();
}
