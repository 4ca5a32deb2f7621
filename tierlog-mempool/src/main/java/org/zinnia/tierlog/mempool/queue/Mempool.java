package org.zinnia.tierlog.mempool.queue;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.BundleForward.Route;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.dissemination.lane.LaneChain;
import org.zinnia.tierlog.mempool.flow.FlowControl;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * The bundles that wait for a batch of this replica's own lane. As the leader's, it admits them and
 * chooses each batch. As another validator's, it forwards them, and decides whether the leader is
 * overdue with one.
 */
public final class Mempool {
  private final int self;
  private final FlowControl flow;
  private final List<Lane> lanes;
  private final Lane lane;
  private final BundleRateLimit rateLimit;
  private final LaneIntake intake;
  private final BatchBuilder builder;
  private final BundleWatch watch;
  private final DemandWatch demandWatch;
  private final ThroughputWatch throughput;

  private int leader = -1;

  public Mempool(
      StepClock clock,
      Outbox outbox,
      Epoch epoch,
      List<Lane> lanes,
      FlowControl flow,
      StreamCounters counters,
      BooleanSupplier isCatchingUp) {
    Parameters parameters = epoch.getParameters();
    this.self = outbox.getSelf();
    this.flow = flow;
    this.lanes = lanes;
    this.lane = lanes.get(epoch.getLane(self));
    EngineId engine = lane.getCommittee().getEngine();
    int timeoutMs = parameters.laneTimeoutMs();
    this.rateLimit = new BundleRateLimit(clock, parameters.bundleLingerMs(), isCatchingUp);
    this.intake = new LaneIntake(clock, outbox, parameters, engine, counters, rateLimit);
    this.builder = new BatchBuilder(clock, outbox, epoch, flow, lane, intake);
    this.watch = new BundleWatch(clock, outbox, timeoutMs, engine, counters);
    this.demandWatch = new DemandWatch(clock, outbox, timeoutMs, lane, counters);
    this.throughput = new ThroughputWatch(clock, flow, lane.getIndex());
    lanes.forEach(anyLane -> anyLane.addOrderListener(tip -> onOrdered(anyLane, tip.batch())));
  }

  /** Follows the view of the lane's engine. */
  public void setView(View view, int viewLeader) {
    leader = viewLeader;
    intake.setView(view, viewLeader);
  }

  /** Takes a bundle that {@code sender} has forwarded to the lane. */
  public void offerBundle(int sender, Route route, VerifiedBundle bundle) {
    if (route == Route.ESCALATED && leader != self) {
      watch.addBundle(bundle);
      if (isOnlyLane()) {
        demandWatch.addBundle(bundle);
      }
    }
    if (route != Route.DEMANDED
        || (isOnlyLane() && lane.getCommittee().getMembers().contains(sender))) {
      intake.onBundle(sender, route, bundle);
    }
  }

  public void onProbe(int sender, PeerMessage.StreamProbe probe) {
    intake.onProbe(sender, probe);
  }

  /** Reports that {@code sender} says whether bundles wait in the queue of {@code laneIndex}. */
  public void onLoadNotice(int sender, int laneIndex, boolean isOverloaded) {
    Lane noticedLane = lanes.get(laneIndex);
    if (noticedLane.isSuspended() || sender != noticedLane.getLeader()) {
      return;
    }
    if (isOverloaded) {
      flow.onOverloadNotice(laneIndex);
    } else {
      flow.onOverloadEnd(laneIndex);
    }
  }

  /**
   * Takes the bundles that follow {@code parent}, or returns null if none may be proposed now.
   *
   * @param relayDelayMs for how long batches wait in the queues of the lane's relays
   */
  public @Nullable BatchBody takeBatch(ProposalRef parent, IntSupplier relayDelayMs) {
    return builder.takeBody(parent, relayDelayMs);
  }

  public boolean hasRoomForEmptyBatch(ProposalRef parent) {
    return builder.hasRoomForEmptyBatch(parent);
  }

  /** Follows the view that this replica leads, and the engine's highest certificate. */
  public void followVotes(View ledView, Rank certified) {
    builder.followVotes(ledView, certified);
  }

  /** Reports each batch that the lane commits, in the order of their heights. */
  public void onCommitted(HeldBatch batch) {
    watch.onCommitted(batch);
    demandWatch.onCommitted(batch);
    throughput.onCommitted(
        Cost.computeBatchCost(batch.proposal().getBatch(), batch.bundles().size()));
    rateLimit.onCommitted(batch.proposal().getView(), batch.bundles());
  }

  /** Forwards the watched bundles, and returns whether the leader is overdue with any. */
  public boolean pollInclusion() {
    if (flow.isLaneOverloaded(lane.getIndex())) {
      watch.extendTimeouts();
    }
    LaneChain chain = lane.getChain();
    LongSupplier backlogCost =
        () -> builder.isAwaitingOrder(chain.getNewest()) ? Long.MAX_VALUE : lane.getBacklogCost();
    BooleanSupplier isWindowFull = () -> backlogCost.getAsLong() >= flow.getWindow(lane.getIndex());
    IntPredicate mayDelayMember =
        member ->
            flow.isLaneOverloaded(lane.getIndex())
                || isWindowFull.getAsBoolean()
                || rateLimit.isNearLimit(member);
    boolean isTooSlow = throughput.poll(leader, backlogCost);
    boolean isStreamOverdue = watch.getStreamWatch().pollOmissions(leader, lane, mayDelayMember);
    boolean isDemandOverdue = demandWatch.pollDemands(leader, flow.hasUploadQueue());
    return watch.poll(leader, isWindowFull, chain.getRoot().height())
        || isTooSlow
        || isStreamOverdue
        || isDemandOverdue;
  }

  /**
   * Returns whether the leader of {@code view} has committed more bundles than members may send.
   */
  public boolean isRateLimitExceededIn(View view) {
    return rateLimit.isExceededIn(view);
  }

  /** Tells all replicas when this leader's queue starts or ends. */
  public void announceLoad() {
    builder.announceOverload();
  }

  private void onOrdered(Lane orderedLane, ProposalRef tip) {
    LaneChain chain = orderedLane.getChain();
    chain.getPath(0, tip).forEach(batch -> rateLimit.onOrdered(batch.bundles()));
    flow.onBlock(orderedLane.getIndex(), tip.height(), chain.getCost(tip));
  }

  /** Returns whether a censored stream has no other lane to move to. */
  private boolean isOnlyLane() {
    return lanes.stream().filter(other -> !other.isSuspended()).count() == 1;
  }
}
