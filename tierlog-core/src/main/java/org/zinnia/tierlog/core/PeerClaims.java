package org.zinnia.tierlog.core;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.protocol.governance.DiskClaim;

/** Keeps each peer's highest {@link DiskClaim}. A false claim harms only its sender. */
final class PeerClaims {
  private final ReplicaContext context;
  private final Map<Integer, DiskClaim> durableClaims;

  /** Limits the file writes that a peer can cause. It has at most one in progress. */
  private final Map<Integer, Long> nextUpdateMs = new HashMap<>();

  PeerClaims(ReplicaContext context) {
    this.context = context;
    this.durableClaims = new HashMap<>(context.store().getClaimStore().getPeerClaims());
  }

  @Nullable DiskClaim getDurableClaim(int member) {
    return durableClaims.get(member);
  }

  /** Stores a higher claim unless the last one is too recent, and then runs {@code onDone}. */
  void addClaim(int member, @Nullable DiskClaim claim, Runnable onDone) {
    DiskClaim known = durableClaims.get(member);
    if (claim == null
        || (known != null && !claim.identity().isAbove(known.identity()))
        || context.getNowMs() < nextUpdateMs.getOrDefault(member, Long.MIN_VALUE)) {
      onDone.run();
      return;
    }
    nextUpdateMs.put(member, Long.MAX_VALUE);
    context.store().getClaimStore().appendPeerClaim(member, claim);
    context
        .syncQueue()
        .runAfterSync(
            () -> {
              durableClaims.put(member, claim);
              nextUpdateMs.put(
                  member,
                  context.getNowMs() + context.getLatestEpoch().getParameters().blockTimeoutMs());
              onDone.run();
            });
  }
}
