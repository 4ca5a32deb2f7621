package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.consensus.message.EngineMessage.Keepalive;
import org.zinnia.tierlog.protocol.agreement.View;

/**
 * Sends a leader's keepalives: to all validators if it has sent them nothing else for an interval,
 * and in every second interval to one group, which measures its delay. A committee is one group.
 */
final class KeepaliveSender {
  private final LeaderLimits limits;
  private final Peers peers;
  private final Deadline nextGroup;
  private final Deadline nextBroadcast;
  private int groupIndex;
  private boolean wasLate;

  KeepaliveSender(LeaderLimits limits, Peers peers) {
    this.limits = limits;
    this.peers = peers;
    this.nextGroup = new Deadline(limits.clock());
    this.nextBroadcast = new Deadline(limits.clock());
  }

  /** Reports a message of this leader that every validator gets. */
  void onBroadcast() {
    int intervalCount = limits.config().validators().getSize() > Peers.GROUP_SIZE ? 2 : 1;
    nextBroadcast.restart((long) intervalCount * limits.getKeepaliveIntervalMs());
  }

  void poll(View view, int lagMs, boolean isLate) {
    boolean isForAll = isLate != wasLate || nextBroadcast.hasExpired();
    if (!isForAll && !nextGroup.hasExpired()) {
      return;
    }
    nextGroup.restart(2L * limits.getKeepaliveIntervalMs());
    Keepalive keepalive =
        new Keepalive(
            limits.config().validators().getEngine(),
            view,
            limits.clock().getNowMs(),
            lagMs,
            isLate);
    if (isForAll) {
      wasLate = isLate;
      onBroadcast();
      peers.multicast(_ -> true, keepalive);
    } else {
      peers.sendToGroup(groupIndex++, keepalive);
    }
  }
}
