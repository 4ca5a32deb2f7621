package org.zinnia.tierlog.mempool.queue;

import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.FlowControl;
import org.zinnia.tierlog.mempool.flow.Pacer;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.BatchBody;

/** A lane leader's choice of its next batch, within the lane's window and pace. */
final class BatchBuilder {
  private final StepClock clock;
  private final Outbox outbox;
  private final Epoch epoch;
  private final Timing timing;
  private final FlowControl flow;
  private final Lane lane;
  private final LaneIntake intake;

  private final Deadline nextNotice;
  private final Deadline nextWithdrawal;
  private boolean hasQuorum;
  private @Nullable View view;
  private @Nullable Pacer pacer;

  BatchBuilder(
      StepClock clock, Outbox outbox, Epoch epoch, FlowControl flow, Lane lane, LaneIntake intake) {
    this.clock = clock;
    this.outbox = outbox;
    this.epoch = epoch;
    this.timing = epoch.getTiming();
    this.flow = flow;
    this.lane = lane;
    this.intake = intake;
    this.nextNotice = new Deadline(clock);
    this.nextWithdrawal = new Deadline(clock);
  }

  /** Takes the bundles that follow {@code parent}, or returns null if none may be proposed now. */
  @Nullable BatchBody takeBody(ProposalRef parent, IntSupplier relayDelayMs) {
    long nowMs = clock.getNowMs();
    intake.inheritSequences(lane.getChain(), parent);
    if (pacer == null || intake.isEmpty()) {
      return null;
    }

    long limit = pacer.getBatchLimit(lane.getChain().getCost(parent), nowMs);
    if (limit <= 0 || isAwaitingOrder(parent)) {
      return null;
    }

    BatchBody body = intake.takeBatch(limit);
    pacer.onProposed(
        parent.height() + 1,
        Cost.computeBatchCost(body.getBatch(), body.getBundles().size()),
        relayDelayMs.getAsInt(),
        nowMs);

    return body;
  }

  /**
   * Returns whether the order has stalled with a measured window of batches up to {@code tip}. A
   * leader then stops, because replicas that are cut off must fetch them all before they vote.
   */
  boolean isAwaitingOrder(ProposalRef tip) {
    return lane.getWaitingMs() > flow.getTargetDelayMs()
        && lane.getChain().getCost(tip) >= flow.getMeasuredWindow(lane.getIndex());
  }

  /** Follows the view that this replica leads, and the engine's highest certificate. */
  void followVotes(View ledView, Rank certified) {
    if (pacer == null || !ledView.equals(view)) {
      view = ledView;
      pacer =
          new Pacer(flow, lane.getIndex(), lane.getCommittee().getSize(), timing, clock.getNowMs());
      nextWithdrawal.restart(timing.batchingTimeoutMs());
    }
    hasQuorum = certified.view().equals(view);
    if (hasQuorum) {
      pacer.onCertified(certified.height(), clock.getNowMs());
    }
  }

  /** Empty batches are exempt from the window, but stop at what one block can still order. */
  boolean hasRoomForEmptyBatch(ProposalRef parent) {
    return lane.getChain().getSize(parent) + Limits.MAX_BATCH_BYTES / 64
        < 2L * epoch.getParameters().laneWindowBytes();
  }

  /**
   * Only the leader sees its queue. Its notice arrives before any entry replica's timeout. A leader
   * without a quorum sends none, so that its streams leave. One without bundles withdraws the
   * notice, or its validators would send timeout votes that it commits too little.
   */
  void announceOverload() {
    if (pacer == null || !hasQuorum) {
      return;
    }
    EngineId engine = lane.getCommittee().getEngine();
    List<Integer> members = epoch.getValidators().getMembers();
    if (pacer.getVoteWaitMs(clock.getNowMs()) < timing.laneTimeoutMs()
        && intake.getQueuedMs() > timing.overloadDelayMs()
        && nextNotice.restartIfExpired(timing.batchingTimeoutMs() - timing.laneIntervalMs())) {
      nextWithdrawal.restart(timing.batchingTimeoutMs());
      outbox.multicast(members, new PeerMessage.OverloadNotice(engine));
    } else if (flow.isLaneOverloaded(lane.getIndex())
        && lane.getLeader() == outbox.getSelf()
        && intake.isEmpty()
        && nextWithdrawal.restartIfExpired(timing.batchingTimeoutMs())) {
      outbox.multicast(members, new PeerMessage.OverloadEnd(engine));
    }
  }
}
