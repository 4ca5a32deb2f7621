package org.zinnia.tierlog.core.audit;

import org.jspecify.annotations.Nullable;

/** Supplies a log's blocks in order. */
@FunctionalInterface
public interface BlockSource {
  /**
   * Returns the next block, or null at the end of the log.
   *
   * @throws DamagedStoreException if the source has later blocks but not this one
   */
  @Nullable OrderedBlock readNextBlock();
}
