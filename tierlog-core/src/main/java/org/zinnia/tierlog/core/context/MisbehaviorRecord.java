package org.zinnia.tierlog.core.context;

import java.util.HashMap;
import java.util.Map;

/**
 * The members that have recently sent this replica a message that no correct replica sends. See
 * journal/peer-budgets.md.
 */
public final class MisbehaviorRecord {
  /** A member whose replica has been repaired may lead again after this time. */
  private static final int RETENTION_MS = 30_000;

  private final Map<Integer, Long> expiriesMs = new HashMap<>();

  void addMember(int member, long nowMs) {
    expiriesMs.put(member, nowMs + RETENTION_MS);
  }

  boolean containsMember(int member, long nowMs) {
    Long expiryMs = expiriesMs.get(member);
    return expiryMs != null && nowMs < expiryMs;
  }
}
