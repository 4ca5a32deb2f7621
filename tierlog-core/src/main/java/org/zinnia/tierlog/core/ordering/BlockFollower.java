package org.zinnia.tierlog.core.ordering;

import java.util.function.Supplier;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * Keeps a replica current while the leader commits without sending it anything. Its complaints
 * cannot replace such a leader, and would bring it the log only once in each timeout. So it asks
 * the peer that last gave it committed blocks for more, each round trip, for as long as that helps.
 */
final class BlockFollower {
  private final ReplicaContext context;
  private final Timing timing;
  private final Deadline peerSilence;
  private final Deadline nextRequest;
  private int peer = -1;

  BlockFollower(ReplicaContext context, Timing timing) {
    this.context = context;
    this.timing = timing;
    this.peerSilence = context.createDeadline();
    this.nextRequest = context.createDeadline();
  }

  void onCommittedBlocks(int sender) {
    peer = sender;
    peerSilence.restart(timing.blockTimeoutMs());
  }

  /** Called in each poll in which the leader is silent and no block is known to be missing. */
  void poll(Supplier<PeerMessage> request) {
    if (!peerSilence.hasExpired() && nextRequest.restartIfExpired(timing.roundTripMs())) {

      context.outbox().send(peer, request.get());
    }
  }
}
