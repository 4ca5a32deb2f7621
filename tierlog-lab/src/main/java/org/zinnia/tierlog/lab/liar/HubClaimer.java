package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.Map;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;

/**
 * Accuses its hub of tier 2 each round trip, in order to become the hub. As one it reports on time,
 * and passes on nothing in either direction. It never votes for an honest leader of tier 2.
 */
final class HubClaimer extends Behavior {
  private final Deadline nextClaim;

  HubClaimer(LiarContext context, Network next) {
    super(context, next);
    this.nextClaim = new Deadline(context.getClock());
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    switch (message) {
      case OrderingMessage.GroupBroadcast _ -> context.reportDeviation(Deviation.WITHHELD_DATA);
      case OrderingMessage.GroupReport report ->
          next.multicast(
              members, new OrderingMessage.GroupReport(report.engine(), Map.of(), Map.of()));
      // As the leader it is silent, so that an honest one takes over and appoints hubs.
      case PeerMessage.Agreement agreement when agreement.engine().isTopLayer() -> {}
      default -> next.multicast(members, message);
    }
  }

  @Override
  void poll() {
    EngineId engine = context.getEpoch().getValidators().getEngine();
    int leader = context.getLeader(engine);
    if (nextClaim.restartIfExpired(context.getEpoch().getTiming().roundTripMs())
        && context.isHonest(leader)) {
      next.send(leader, new OrderingMessage.DirectRouteRequest(engine));
    }
  }
}
