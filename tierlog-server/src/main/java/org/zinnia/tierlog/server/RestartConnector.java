package org.zinnia.tierlog.server;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.zinnia.tierlog.dissemination.relay.RelayPlan;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * Opens a restarted replica's bulk connections during the roll call. After a power cut, the first
 * bundle would otherwise wait for a handshake at each of its four hops.
 */
final class RestartConnector {
  /** Peers that restart at the same time may not listen yet. */
  private static final int ATTEMPT_COUNT = 8;

  private static final Duration ATTEMPT_INTERVAL = Duration.ofMillis(250);

  private RestartConnector() {}

  /** Blocks for about two seconds. {@code dialer} must ignore a peer that is connected. */
  static void dialPeers(Epoch epoch, int siteId, Supplier<ReplicaStatus> status, IntConsumer dialer)
      throws InterruptedException {
    int self = epoch.getConfiguration().getNodeId(siteId);
    if (status.get().checkpoint().height() == 0
        || !epoch.getValidators().contains(self)
        || Parameters.isPackedInterval(epoch.getParameters().blockIntervalMs())) {
      return;
    }
    Set<Integer> peers = listBatchSources(epoch, self);
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      Thread.sleep(ATTEMPT_INTERVAL);
      ReplicaStatus current = status.get();
      if (current.epoch() == epoch.getNumber()) {
        peers.addAll(listSuccessors(epoch, current.laneLeaders()));
      }
      peers.stream().filter(peer -> peer != self).forEach(dialer::accept);
    }
  }

  /** A replica starts with its planned parents. */
  private static Set<Integer> listBatchSources(Epoch epoch, int self) {
    Set<Integer> sources = new LinkedHashSet<>();
    for (ValidatorSet committee : epoch.getCommitteesFrom(self)) {
      if (committee.contains(self)) {
        sources.addAll(committee.getMembers());
      } else {
        sources.add(RelayPlan.createFirst(epoch, committee).getRelayParent(self));
      }
    }
    return sources;
  }

  /** A restarted leader resigns. */
  private static List<Integer> listSuccessors(Epoch epoch, List<Integer> laneLeaders) {
    return epoch.getCommittees().stream()
        .map(committee -> committee.getSuccessor(laneLeaders.get(committee.getEngine().lane())))
        .toList();
  }
}
