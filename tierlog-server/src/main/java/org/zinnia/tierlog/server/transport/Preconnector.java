package org.zinnia.tierlog.server.transport;

import java.util.List;
import java.util.function.BiFunction;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.cluster.Configuration;

/**
 * Opens connections before a message needs them, one at a time, so that a change of leader or epoch
 * does not wait for thousands of handshakes. A replica dials the half of the members that follow it
 * in a ring, and the other half dial it. It then starts again, which replaces lost connections.
 */
final class Preconnector {
  private static final List<TrafficClass> TRAFFIC_CLASSES = List.of(TrafficClass.values());

  private final int siteId;
  private final BiFunction<Integer, TrafficClass, PeerLink> linkFinder;
  private int linkIndex = -1;

  Preconnector(int siteId, BiFunction<Integer, TrafficClass, PeerLink> linkFinder) {
    this.siteId = siteId;
    this.linkFinder = linkFinder;
  }

  void openNextLink(Configuration configuration) {
    List<Integer> members = configuration.listActiveMembers();
    int ownIndex = members.indexOf(configuration.getNodeId(siteId));
    if (ownIndex < 0) {
      return;
    }
    int classCount = TRAFFIC_CLASSES.size();
    linkIndex = (linkIndex + 1) % (members.size() / 2 * classCount);
    int peer = members.get((ownIndex + 1 + linkIndex / classCount) % members.size());
    PeerLink link = linkFinder.apply(peer, TRAFFIC_CLASSES.get(linkIndex % classCount));
    link.getLoop().execute(link::openConnection);
  }
}
