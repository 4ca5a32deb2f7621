package org.zinnia.tierlog.lab.liar;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * As a leader, is as slow as the validators tolerate. Each of its broadcasts is delayed so that a
 * commit is just not slow, and as tier 2's leader it orders batches just before their deadline.
 */
final class DeadlineDelayer extends Behavior {
  private final Deque<HeldAction> broadcasts = new ArrayDeque<>();
  private final Deque<HeldAction> statuses = new ArrayDeque<>();

  private record HeldAction(long dueMs, Runnable action) {}

  DeadlineDelayer(LiarContext context, Network next) {
    super(context, next);
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    if (isOwnBroadcast(message)) {
      List<Integer> receivers = List.copyOf(members);
      holdAction(broadcasts, getBroadcastDelayMs(), () -> next.multicast(receivers, message));
    } else {
      next.multicast(members, message);
    }
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage message) {
    if (message.getMessage() instanceof OrderingMessage.Status status
        && context.getLeader(status.engine()) == context.getSelf()) {
      holdAction(statuses, getStatusDelayMs(), () -> context.injectMessage(sender, status));
      return false;
    }
    return true;
  }

  @Override
  void poll() {
    for (Deque<HeldAction> queue : List.of(broadcasts, statuses)) {
      while (!queue.isEmpty() && context.getClock().isDue(queue.getFirst().dueMs())) {
        queue.removeFirst().action().run();
      }
    }
  }

  private void holdAction(Deque<HeldAction> queue, int delayMs, Runnable action) {
    queue.add(new HeldAction(context.getClock().getNowMs() + delayMs, action));
    context.reportDeviation(Deviation.DELAYED_MESSAGE);
  }

  /** A commit follows a vote by two broadcasts, two round trips to a quorum and an interval. */
  private int getBroadcastDelayMs() {
    Timing timing = context.getEpoch().getTiming();
    return (timing.blockTimeoutMs() - 2 * timing.roundTripMs() - getBlockIntervalMs()) / 2;
  }

  /** The order deadline must also cover the status, the wait for a block and its slow commit. */
  private int getStatusDelayMs() {
    Timing timing = context.getEpoch().getTiming();
    return timing.computeOrderDeadlineMs(context.getEpoch().getValidators().getSize())
        - timing.blockTimeoutMs()
        - getBlockIntervalMs();
  }

  private int getBlockIntervalMs() {
    return context.getEpoch().getParameters().blockIntervalMs();
  }

  private boolean isOwnBroadcast(PeerMessage message) {
    boolean isBroadcast =
        switch (message) {
          case PeerMessage.Agreement(EngineMessage.Propose _),
              PeerMessage.Agreement(EngineMessage.Heartbeat _) ->
              true;
          case DisseminationMessage.BatchDelivery batch -> !batch.pulled();
          default -> false;
        };
    return isBroadcast
        && context.getLeader(((PeerMessage.Scoped) message).engine()) == context.getSelf();
  }
}
