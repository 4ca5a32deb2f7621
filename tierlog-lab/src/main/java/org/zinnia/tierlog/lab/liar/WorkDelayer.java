package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;

/**
 * Sends its heartbeats and proposals on time, and delays the work in them. A lane's leader holds
 * back bundles, and tier 2's leader the statuses that let it order batches. That delay grows until
 * the leader is replaced, so it finds each limit without knowing it. The liar also relays late, and
 * votes too late to count for an honest leader.
 */
final class WorkDelayer extends Behavior {
  /** The share of a tenure's length by which the delay of work has grown. */
  private static final double DELAY_GROWTH = 0.4;

  private static final int VOTE_DELAY_ROUND_TRIPS = 3;

  private final Queue<HeldAction> heldActions =
      new PriorityQueue<>(
          Comparator.comparingLong(HeldAction::dueMs).thenComparingLong(HeldAction::number));
  private long actionCount;
  private long laneTenureStartMs;
  private long topLayerTenureStartMs;

  private record HeldAction(long dueMs, long number, Runnable action) {}

  WorkDelayer(LiarContext context, Network next) {
    super(context, next);
    laneTenureStartMs = topLayerTenureStartMs = context.getClock().getNowMs();
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    int delayMs =
        switch (message) {
          case DisseminationMessage.BatchDelivery batch when !isLeader(batch.engine()) ->
              getRoundTripMs();
          case PeerMessage.Agreement(EngineMessage.Vote vote)
              when context.isHonest(context.getLeader(vote.statement().engine())) ->
              VOTE_DELAY_ROUND_TRIPS * getRoundTripMs();
          default -> 0;
        };
    if (delayMs == 0) {
      next.multicast(members, message);
    } else {
      List<Integer> honest = multicastExcept(members, context::isHonest, message);
      holdAction(delayMs, () -> next.multicast(honest, message));
    }
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage inbound) {
    PeerMessage message = inbound.getMessage();
    boolean isWork =
        message instanceof MempoolMessage.BundleForward
            || message instanceof OrderingMessage.Status;
    if (!isWork || !isLeader(((PeerMessage.Scoped) message).engine())) {
      return true;
    }
    long tenureStartMs =
        message instanceof OrderingMessage ? topLayerTenureStartMs : laneTenureStartMs;
    holdAction(
        getRoundTripMs() + (long) (DELAY_GROWTH * (context.getClock().getNowMs() - tenureStartMs)),
        () -> context.injectMessage(sender, message));
    return false;
  }

  @Override
  void poll() {
    if (!context.isLaneLeader(context.getCommittee().getEngine())) {
      laneTenureStartMs = context.getClock().getNowMs();
    }
    if (context.getStatus().topLayerLeader() != context.getSelf()) {
      topLayerTenureStartMs = context.getClock().getNowMs();
    }
    while (!heldActions.isEmpty() && context.getClock().isDue(heldActions.element().dueMs())) {
      heldActions.remove().action().run();
    }
  }

  private void holdAction(long delayMs, Runnable action) {
    heldActions.add(new HeldAction(context.getClock().getNowMs() + delayMs, actionCount++, action));
    context.reportDeviation(Deviation.DELAYED_MESSAGE);
  }

  private boolean isLeader(EngineId engine) {
    return context.getLeader(engine) == context.getSelf();
  }

  private int getRoundTripMs() {
    return context.getEpoch().getTiming().roundTripMs();
  }
}
