package org.zinnia.tierlog.core.service;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.port.ReplicaListener;

/**
 * The members that have recently sent this replica a message that no correct replica sends. See
 * journal/peer-budgets.md.
 */
public final class MisbehaviorRecord {
  /** A member whose replica has been repaired may lead again after this time. */
  private static final int RETENTION_MS = 30_000;

  private final StepClock clock;
  private final ReplicaListener listener;
  private final Map<Integer, Long> expiriesMs = new HashMap<>();

  public MisbehaviorRecord(StepClock clock, ReplicaListener listener) {
    this.clock = clock;
    this.listener = listener;
  }

  /** Reports a message of {@code member} that no correct replica sends. */
  public void reportMisbehavior(int member, String cause) {
    expiriesMs.put(member, clock.getNowMs() + RETENTION_MS);
    listener.onMisbehavior(member, cause);
  }

  /** Returns whether {@code member} has been reported recently. */
  public boolean hasMisbehaved(int member) {
    Long expiryMs = expiriesMs.get(member);
    return expiryMs != null && clock.getNowMs() < expiryMs;
  }
}
