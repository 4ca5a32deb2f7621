package org.zinnia.tierlog.replica.audit;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;

/**
 * The result of an audit.
 *
 * @param verified the last checkpoint that an order certificate and the audit agree on, including
 *     its state digest
 * @param uncertifiedBlockCount how many blocks it has read above that. Anyone can have made them
 *     up.
 * @param byteCount the size of the batches read
 * @param violation null if every block that the source has is valid
 */
public record AuditReport(
    Checkpoint verified,
    long uncertifiedBlockCount,
    long byteCount,
    @Nullable Violation violation) {
  /**
   * The first invalid part of the log.
   *
   * @param index the first log index that could not be verified
   * @param lastIndex the last index of the bundle that starts at {@code index} if that is the
   *     invalid part, and otherwise {@code index}
   */
  public record Violation(long index, long lastIndex, long height, String cause) {}
}
