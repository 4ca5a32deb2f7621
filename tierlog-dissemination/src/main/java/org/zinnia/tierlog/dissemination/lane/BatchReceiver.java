package org.zinnia.tierlog.dissemination.lane;

import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BatchStore;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.dissemination.relay.Relay;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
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
  private final RelayGate gate;

  BatchReceiver(
      int self,
      BatchStore store,
      LaneEnvironment environment,
      Lane lane,
      OrphanBuffer orphans,
      Relay relay) {
    this.self = self;
    this.store = store;
    this.environment = environment;
    this.lane = lane;
    this.chain = lane.getChain();
    this.orphans = orphans;
    this.relay = relay;
    this.gate = new RelayGate(chain, relay::pushBatch);
  }

  /** Puts back a batch that an earlier incarnation stored. */
  void restoreBatch(StoredBatch stored) {
    BatchRecord batch = store.readBatch(stored.position());
    if (chain.holds(batch.proposal().getParent()) && !chain.holds(stored.ref())) {
      BatchBody body = BatchBody.verify(batch.body(), environment.epoch());
      lane.addBatch(self, batch.proposal(), stored.position(), body.getBundles());
    }
  }

  /** Reports a batch that this replica's engine of the lane has accepted or committed. */
  void onNamed(ProposalRef batch) {
    gate.onNamed(batch);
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
    if (!environment.isCatchingUp().getAsBoolean()) {

      BatchDelivery push = arrival.createPush(null);
      if (sender != self && lane.getCommittee().contains(self)) {
        gate.onStored(push);
      } else {
        relay.pushBatch(push);
      }
    }
  }
}
