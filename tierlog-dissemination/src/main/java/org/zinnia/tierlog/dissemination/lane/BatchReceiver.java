package org.zinnia.tierlog.dissemination.lane;

import java.util.ArrayDeque;
import java.util.Deque;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BatchStore;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.dissemination.relay.Gossip;
import org.zinnia.tierlog.dissemination.relay.Relay;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Stores one lane's batches in the order of their chain, and passes them on. */
final class BatchReceiver {
  private final int self;
  private final BatchStore store;
  private final LaneEnvironment environment;
  private final Lane lane;
  private final LaneChain chain;
  private final OrphanBuffer orphans;
  private final Relay relay;
  private final Gossip gossip;

  /** The view of the last relayed batch. */
  private View relayedView;

  /** The stored batches, oldest first, that no signature covers yet. */
  private final Deque<BatchDelivery> unprovenBatches = new ArrayDeque<>();

  BatchReceiver(
      int self,
      BatchStore store,
      LaneEnvironment environment,
      Lane lane,
      OrphanBuffer orphans,
      Relay relay,
      Gossip gossip) {
    this.self = self;
    this.store = store;
    this.environment = environment;
    this.lane = lane;
    this.chain = lane.getChain();
    this.orphans = orphans;
    this.relay = relay;
    this.gossip = gossip;
    this.relayedView = lane.getView();
  }

  /** Puts back a batch that an earlier incarnation stored. */
  void restoreBatch(StoredBatch stored) {
    BatchRecord batch = store.readBatch(stored.position());
    if (chain.holds(batch.proposal().getParent()) && !chain.holds(stored.ref())) {
      BatchBody body = BatchBody.verify(batch.body(), environment.epoch());
      lane.addBatch(self, batch.proposal(), stored.position(), body.getBundles());
    }
  }

  /**
   * Returns whether the leader's signature counts in {@code view}. Any liar could sign batches for
   * an unproven view, and a replaced leader for its own, which therefore ends with the next one's
   * first batch.
   */
  boolean isRelayable(View view) {
    return !view.isAbove(lane.getView()) && !relayedView.isAbove(view);
  }

  /**
   * Returns whether a push whose signature is absent or verified proves its batch and all below.
   */
  boolean isAuthentic(BatchDelivery push) {
    return push.isSigned() && isRelayable(push.proposal().getView());
  }

  void addBatch(Arrival arrival) {
    Proposal proposal = arrival.proposal();
    if (chain.holds(proposal.getParent())) {
      storeBatch(arrival);
      connectOrphans();
      return;
    }

    // It may be of another branch or follow an invalid batch, which its certificate would prove.
    lane.offerCertificate(arrival.sender(), true, proposal.getJustify());
    if (!chain.hasReached(proposal.getParent())) {
      orphans.add(arrival);
    }
  }

  private void connectOrphans() {
    for (Arrival orphan = orphans.takeConnected(chain);
        orphan != null;
        orphan = orphans.takeConnected(chain)) {
      storeBatch(orphan);
    }
  }

  private void storeBatch(Arrival arrival) {
    Proposal proposal = arrival.proposal();
    int sender = arrival.sender();
    // A lying leader can fill every quota through correct relays, which must not stop its
    // successor.
    boolean usesReserve = !arrival.isRelayed() && lane.hasNewViewSinceOrdered();

    if (chain.holds(proposal.getRef())
        || (sender != self
            && !chain.getQuotas().hasRoom(sender, HeldBatch.computeSize(proposal), usesReserve))) {
      return;
    }

    environment.batchInspector().accept(proposal);
    long position = store.appendBatch(proposal, arrival.body());
    lane.addBatch(sender, proposal, position, arrival.bundles());
    if (environment.isCatchingUp().getAsBoolean()) {
      unprovenBatches.clear();
    } else if (sender != self) {
      relayBatch(arrival.push());
    }
  }

  /**
   * A batch that is not authentic is passed on once one that is descends from it. A liar could
   * otherwise spread its own batches through correct relays.
   */
  private void relayBatch(BatchDelivery push) {
    Proposal batch = push.proposal();
    unprovenBatches.removeIf(other -> !chain.holds(other.proposal().getRef()));
    if (!isAuthentic(push)) {
      unprovenBatches.add(push);
      while (unprovenBatches.size() > Relay.MAX_RECENT_COUNT
          || unprovenBatches.stream().mapToLong(other -> other.body().getLength()).sum()
              > Relay.MAX_RECENT_BYTES) {
        unprovenBatches.removeFirst();
      }
    } else {
      relayedView = batch.getView();
      unprovenBatches.stream()
          .filter(other -> chain.isAncestor(other.proposal().getRef(), batch.getRef()))
          .forEach(relay::pushBatch);
      unprovenBatches.clear();
      relay.pushBatch(push);
      if (!environment.isBusy(self)) {
        gossip.addOffer(push.createOffer());
      }
    }
  }
}
