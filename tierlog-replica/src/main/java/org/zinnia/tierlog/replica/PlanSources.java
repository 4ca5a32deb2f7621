package org.zinnia.tierlog.replica;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.service.Envelope;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;

/**
 * Finds the standbys, observers and learners from which a voter may copy the log of a pending
 * recovery plan. In a stalled log they ask one voter after another for their next block, which
 * shows their height and opens a connection. All that they supply is verified, so a false height
 * costs only a request.
 */
final class PlanSources {
  private final Outbox outbox;
  private final TermWitness witness;
  private final Set<Integer> sources = new TreeSet<>();
  private @Nullable RecoveryPlan plan;

  PlanSources(Outbox outbox, TermWitness witness) {
    this.outbox = outbox;
    this.witness = witness;
  }

  /** Forgets the sources once their plan's term has begun, or another plan has replaced it. */
  void followPlan() {
    RecoveryPlan pending = witness.findPendingPlan(outbox.getLatestSelf());
    if (plan != null && (pending == null || pending.term() != plan.term())) {
      sources.clear();
      outbox.setPlanSources(List.of());
    }
    plan = pending;
  }

  /** Examines a follower's message, and returns whether it is a source's answer to a pull. */
  boolean acceptMessage(Envelope envelope) {
    RecoveryPlan pending = plan;
    if (pending == null) {
      return false;
    }
    return switch (envelope.message()) {
      case PeerMessage.Sync(SyncMessage.FollowRequest(long height)) -> {
        addSource(envelope.sender(), height >= pending.getHeight());
        yield false;
      }
      // A follower whose last blocks are damaged only asks for those.
      case PeerMessage.Sync(SyncMessage.SnapshotRequest request) -> {
        addSource(envelope.sender(), request.minHeight() > pending.getHeight());
        yield false;
      }
      // An earlier plan has halted this standby. The pending one may resume from its blocks.
      case PeerMessage.ReleaseQuery query -> {
        addSource(envelope.sender(), query.term() < pending.term());
        yield false;
      }
      case OrderingMessage.BlockResponse _,
          DisseminationMessage.PulledChunk _,
          DisseminationMessage.BatchResponseEnd _ ->
          sources.contains(envelope.sender());
      case DisseminationMessage.BatchDelivery batch ->
          batch.pulled() && sources.contains(envelope.sender());
      default -> false;
    };
  }

  private void addSource(int follower, boolean mayHoldBase) {
    if (mayHoldBase && sources.add(follower)) {
      outbox.setPlanSources(List.copyOf(sources));
    }
  }
}
