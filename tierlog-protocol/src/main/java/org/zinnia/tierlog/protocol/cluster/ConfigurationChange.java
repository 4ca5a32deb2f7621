package org.zinnia.tierlog.protocol.cluster;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.codec.Encodable;

/**
 * What a boundary can apply to the {@link Configuration}. The block that holds one ends its epoch.
 */
public sealed interface ConfigurationChange extends Encodable
    permits GovernanceRecord, Promotion, MemberRecordBatch, CarriedChanges {
  /**
   * Returns why a block of {@code epoch} with the timestamp {@code timestampMs} must not hold this,
   * or null if it may.
   */
  @Nullable String findFault(Epoch epoch, long timestampMs);

  /** Returns whether {@code epoch} is old enough for its block {@code checkpoint} to hold this. */
  default boolean isDueAt(Epoch epoch, Checkpoint checkpoint) {
    return true;
  }

  /** Returns the nonce of each process that this change makes a voter, by its member. */
  default Map<Integer, Nonce> getNoncesByPromotedMember() {
    return Map.of();
  }
}
