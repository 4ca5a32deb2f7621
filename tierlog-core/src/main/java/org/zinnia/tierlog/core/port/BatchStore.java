package org.zinnia.tierlog.core.port;

import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Proposal;

/** The part of {@link ReplicaStore} that dissemination uses. */
public interface BatchStore extends LogStore {
  /** Appends a batch and returns its position, for {@link #readBatch}. */
  long appendBatch(Proposal proposal, Bytes body);
}
