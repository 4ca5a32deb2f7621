package org.zinnia.tierlog.lab.liar;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Holds back everything for honest members, and releases it in bursts. A commit adds half a timeout
 * and one interval to a validator's timer, so bursts just inside that period keep a leader in
 * office for as long as only the timer judges it. A new leader is prompt until its first commit.
 */
final class Delayer extends Behavior {
  /** Covers the jitter between two bursts. */
  private static final int MARGIN_MS = 20;

  private static final int MAX_HELD_COUNT = 4096;

  private final Deadline nextBurst;
  private final List<HeldMessage> held = new ArrayList<>();

  /** The latest view in which this liar has announced a commit. */
  private final Map<EngineId, View> establishedViews = new HashMap<>();

  private record HeldMessage(List<Integer> members, PeerMessage message) {}

  Delayer(LiarContext context, Network next) {
    super(context, next);
    this.nextBurst = new Deadline(context.getClock());
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    if (isEstablishingView(message)) {
      next.multicast(members, message);
      return;
    }
    List<Integer> honest = multicastExcept(members, context::isHonest, message);
    if (!honest.isEmpty()) {
      held.add(new HeldMessage(honest, message));
      context.reportDeviation(Deviation.DELAYED_MESSAGE);
    }
    if (held.size() >= MAX_HELD_COUNT) {
      releaseMessages();
    }
  }

  @Override
  void poll() {
    Parameters parameters = context.getEpoch().getParameters();
    if (nextBurst.restartIfExpired(
        parameters.laneTimeoutMs() / 2 + parameters.laneIntervalMs() - MARGIN_MS)) {
      releaseMessages();
    }
  }

  private void releaseMessages() {
    held.forEach(entry -> next.multicast(entry.members(), entry.message()));
    held.clear();
  }

  private boolean isEstablishingView(PeerMessage message) {
    return switch (message) {
      case PeerMessage.Agreement(EngineMessage.NewView _) -> true;
      case PeerMessage.Agreement(EngineMessage.Propose propose) ->
          lacksCommit(propose.proposal().getView(), propose.proposal().getJustify());
      case PeerMessage.Agreement(EngineMessage.Heartbeat(QuorumCertificate highest)) ->
          lacksCommit(highest.getView(), highest);
      case DisseminationMessage.BatchDelivery batch
          when context.getLeader(batch.engine()) == context.getSelf() && !batch.pulled() ->
          lacksCommit(batch.proposal().getView(), batch.proposal().getJustify());
      default -> false;
    };
  }

  /** Returns whether no earlier message of {@code view} has carried a commit of that view. */
  private boolean lacksCommit(View view, QuorumCertificate carried) {
    EngineId engine = carried.statement().engine();
    establishedViews.keySet().removeIf(other -> other.epoch() < engine.epoch());
    boolean isEstablished = view.equals(establishedViews.get(engine));
    if (carried.isCommit() && carried.getView().equals(view)) {
      establishedViews.put(engine, view);
    }
    return !isEstablished;
  }
}
