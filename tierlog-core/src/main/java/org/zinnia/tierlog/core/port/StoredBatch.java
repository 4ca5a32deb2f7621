package org.zinnia.tierlog.core.port;

import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * A batch in the store.
 *
 * @param position what {@link ReplicaStore#appendBatch} returned
 */
public record StoredBatch(int lane, ProposalRef ref, long position) {
  /**
   * Stands for all batches of a committed block that the store did not have when it appended it.
   */
  public static final StoredBatch ABSENT = new StoredBatch(-1, new ProposalRef(0, Hash.ZERO), -1);
}
