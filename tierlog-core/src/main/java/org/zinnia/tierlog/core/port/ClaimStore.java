package org.zinnia.tierlog.core.port;

import java.util.Map;
import org.zinnia.tierlog.protocol.governance.DiskClaim;
import org.zinnia.tierlog.protocol.governance.DiskIdentity;

/**
 * What a {@link ReplicaStore} keeps about the members' data directories. Each change is durable
 * after the next sync. A change of the identity or the doubt is also ordered with other appends.
 */
public interface ClaimStore {
  DiskIdentity getIdentity();

  /** Returns whether the log may have passed the recovery of another disk of this member. */
  boolean isInDoubt();

  void appendIdentity(DiskIdentity identity, boolean isInDoubt);

  /** Returns a copy of the peers' claims, by member. */
  Map<Integer, DiskClaim> getPeerClaims();

  void appendPeerClaim(int member, DiskClaim claim);
}
