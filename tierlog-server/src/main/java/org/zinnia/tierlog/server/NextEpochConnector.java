package org.zinnia.tierlog.server;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.dissemination.relay.RelayPlan;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * Opens the wide-area connections of the next epoch in advance. A boundary reshuffles every role,
 * so the first bundles after it would otherwise wait for several handshakes in series.
 */
final class NextEpochConnector {
  /** A handshake takes a few milliseconds of CPU on each side. */
  private static final long DIAL_INTERVAL_MS = 100;

  private final EpochChain epochs;
  private final int self;
  private final Supplier<ReplicaStatus> currentStatus;
  private final BiConsumer<Integer, TrafficClass> dialer;

  record Link(int member, TrafficClass trafficClass) {}

  NextEpochConnector(
      EpochChain epochs,
      int self,
      Supplier<ReplicaStatus> currentStatus,
      BiConsumer<Integer, TrafficClass> dialer) {
    this.epochs = epochs;
    this.self = self;
    this.currentStatus = currentStatus;
    this.dialer = dialer;
  }

  /** Follows the seeds that tier 2's leaders announce, until it is interrupted. */
  void dialLinks() throws InterruptedException {
    Hash followedSeed = null;
    List<Link> pending = new ArrayList<>();
    while (true) {
      Thread.sleep(pending.isEmpty() ? 10 * DIAL_INTERVAL_MS : DIAL_INTERVAL_MS);
      ReplicaStatus status = currentStatus.get();
      Epoch epoch = epochs.getLatestEpoch();
      Hash seed = status.nextEpochSeed();
      if (seed == null || status.epoch() != epoch.getNumber()) {
        followedSeed = null;
        pending.clear();
      } else if (!seed.equals(followedSeed)) {
        followedSeed = seed;
        pending =
            new ArrayList<>(
                listLinks(epoch.predictNext(seed), epoch.getConfiguration().getNodeId(self)));
        // In one order, all members would dial each leader at the same time.
        Collections.shuffle(pending);
      } else if (!pending.isEmpty()) {
        Link link = pending.removeLast();
        dialer.accept(link.member(), link.trafficClass());
      }
    }
  }

  /** Lists the links from {@code member} to its committee, first leaders and relay parents. */
  static Set<Link> listLinks(Epoch epoch, int member) {
    Set<Link> links = new HashSet<>();
    View firstView = epoch.getTerm().getFirstView();
    links.add(new Link(epoch.getValidators().getLeader(firstView), TrafficClass.CONTROL));
    for (int peer : epoch.getCommittees().get(epoch.getLane(member)).getMembers()) {
      links.add(new Link(peer, TrafficClass.CONTROL));
    }
    for (ValidatorSet committee : epoch.getCommittees()) {
      int relayParent = RelayPlan.createFirst(epoch, committee).getRelayParent(member);
      for (int peer : List.of(committee.getLeader(firstView), relayParent)) {
        links.add(new Link(peer, TrafficClass.CONTROL));
        links.add(new Link(peer, TrafficClass.BULK));
      }
    }
    links.removeIf(link -> link.member() < 0 || link.member() == member);
    return links;
  }
}
