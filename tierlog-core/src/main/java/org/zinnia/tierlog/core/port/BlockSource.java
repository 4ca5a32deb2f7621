package org.zinnia.tierlog.core.port;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

/** Supplies a log's blocks in order. */
@FunctionalInterface
public interface BlockSource {
  /**
   * Returns the next block, or null at the end of the log.
   *
   * @throws DamagedStoreException if the source has later blocks but not this one
   */
  @Nullable OrderedBlock readNextBlock();

  /**
   * Checks, after the last block, the source's further records of the blocks that it has supplied.
   *
   * @throws DamagedStoreException if one differs, or has a certificate that fails {@code isValid}
   */
  default void checkOtherRecords(Predicate<OrderCertificate> isValid) {}
}
