package org.zinnia.tierlog.mempool.entry;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward.Route;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Assigns each pending stream to a lane of one epoch. A stream whose bundle is late is
 * <em>hedged</em>: its unordered bundles are sent again through another lane. One that is merely
 * slow <em>drains</em> and then moves, which sends nothing twice.
 */
final class StreamRouter {
  /** Without hedge budget, a stream waits this multiple of its timeout. */
  private static final int UNBUDGETED_TIMEOUT_FACTOR = 4;

  /** A hedge that displaces no other bundle uses this many times less of the budget. */
  private static final int SPARE_CAPACITY_DISCOUNT = 8;

  /** The time between a stream's moves doubles from a target delay, at most this often. */
  private static final int MAX_MOVE_DOUBLING_COUNT = 5;

  /** A backlog in a slow log is shown to the validators after this many target delays. */
  private static final int LASTING_BACKLOG_TARGET_DELAYS = 8;

  private final StepClock clock;
  private final Outbox outbox;
  private final RandomGenerator random;
  private final List<Lane> lanes;
  private final LoadMeter load;
  private final LogProgress progress;
  private final StreamCounters counters;
  private final CreditSender sender;
  private final LaneSelector selector;
  private final HedgeTimer timer;
  private final Map<Integer, Backlog> backlogsByLane = new HashMap<>();

  private record Backlog(long firstSeenMs, long lastSeenMs) {}

  StreamRouter(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      Epoch epoch,
      List<Lane> lanes,
      LoadMeter load,
      LogProgress progress,
      StreamCounters counters,
      PendingStreams streams,
      CreditSender sender) {
    this.clock = clock;
    this.outbox = outbox;
    this.random = random;
    this.lanes = lanes;
    this.load = load;
    this.progress = progress;
    this.counters = counters;
    this.sender = sender;
    this.selector =
        new LaneSelector(
            clock, random, epoch, lanes, load, progress, streams, sender::hasThrottledMember);
    this.timer = new HedgeTimer(clock, lanes, load, progress, sender, selector);
  }

  /** Lists the unsuspended lanes that were given bundles, and whose ordered tip does not move. */
  List<Integer> listStalledLanes() {
    return lanes.stream()
        .filter(lane -> !lane.isSuspended() && selector.isFailing(lane))
        .filter(
            lane ->
                Math.max(lane.getWaitingMs(), lane.getSilenceMs())
                    > load.getTiming().targetDelayMs())
        .map(Lane::getIndex)
        .toList();
  }

  /** Chooses the lane of a stream that has nothing in flight in this epoch. */
  void assignStream(PendingStream stream) {
    assignLane(stream, selector.chooseLane(stream.getId()));
  }

  /**
   * Ends an outage, for which no lane is to blame. Each stream sends again what its lane's batches
   * lack, in its home lane, which may have been a spare.
   */
  void restartStreams(List<PendingStream> streams) {
    lanes.forEach(selector::resetLane);
    selector.rankLanes();
    for (PendingStream stream : streams) {
      Lane home = selector.chooseLane(stream.getId());
      assignLane(stream, stream.findBatchedBundle() == null ? home : lanes.get(stream.getLane()));
      if (stream.getLane() != home.getIndex()) {
        stream.startDraining(home.getIndex());
      }
    }
  }

  /** Counts as omitted the stream's bundles whose batches no longer count. It sends nothing. */
  void revokeBatches(PendingStream stream) {
    stream.revokeBatches();
    readLiveBatches(stream, lanes.get(stream.getLane()));
  }

  /**
   * Sends the lane's {@code streams} to its new leader. That restarts their timeouts, so one that
   * an earlier restart has not helped leaves the lane.
   */
  void onLeaderChange(Lane lane, List<PendingStream> streams) {
    backlogsByLane.remove(lane.getIndex());
    selector.resetLane(lane);
    selector.rankLanes();
    for (PendingStream stream : streams) {
      assignLane(
          stream,
          stream.hasChangedLeader() ? selector.chooseOtherLane(stream.getId(), lane) : lane);
      stream.recordLeaderChange();
    }
  }

  /** Reports that {@code laneIndex} has ordered a bundle of the stream. */
  void onOrdered(PendingStream stream, int laneIndex) {
    long nowMs = clock.getNowMs();
    long previousCost = stream.getCost();
    boolean isHedgeUnserved = stream.getHedgeCount() > 0 && stream.findBatchedBundle() == null;
    if (laneIndex == stream.getLane()) {
      stream
          .findLaneLatencyMs(selector.getUsualLatencyMs(), nowMs)
          .ifPresent(latencyMs -> selector.recordLatency(laneIndex, latencyMs));
    }
    stream.onOrdered(counters.getNextSequence(stream.getId()), nowMs);
    selector.depositHedgeBudget(computeCreditShare(stream, previousCost - stream.getCost()));

    Lane winner = lanes.get(laneIndex);
    if (isHedgeUnserved && laneIndex != stream.getLane() && !winner.isSuspended()) {
      assignLane(stream, winner);
    }
  }

  /** Hedges or moves the streams that are due, and returns the number of hedges. */
  int checkStreams(List<PendingStream> streams) {
    selector.rankLanes();
    timer.sampleLanes();
    int hedgeCount = 0;
    for (PendingStream stream : streams) {
      Lane lane = lanes.get(stream.getLane());
      checkLastingBacklog(stream, lane);
      if (lane.isSuspended()) {
        assignStream(stream);
      } else if (stream.isDraining() && stream.getSentCost() == 0) {
        assignLane(stream, lanes.get(stream.getNextLane()));
      } else if (tryHedge(stream, lane)) {
        hedgeCount++;
      } else if (!stream.isDraining()
          && lane.getLeader() != outbox.getSelf()
          && isMoveDue(stream)) {
        selector
            .findBetterLane(
                stream.getId(),
                lane,
                stream.hasSendableBundle() && sender.isThrottled(lane, stream.getId().member()),
                other -> !sender.isThrottled(other, stream.getId().member()))
            .ifPresentOrElse(
                better -> stream.startDraining(better.getIndex()),
                () -> checkLaneRate(stream, lane));
      }
    }
    return hedgeCount;
  }

  /**
   * A leader that slows down evenly makes no bundle late, so validators must be shown its backlog.
   */
  private void checkLaneRate(PendingStream stream, Lane lane) {
    if (stream.hasSendableBundle()
        && load.getLaneRate(lane.getIndex()) < load.getMinBackloggedRate()) {
      sender.switchPath(lane, clock.getNowMs() - 2L * load.getTiming().targetDelayMs(), random);
    }
  }

  /** A leader can lower the recent peak, and feign congestion, so this depends on neither. */
  private void checkLastingBacklog(PendingStream stream, Lane lane) {
    long nowMs = clock.getNowMs();
    boolean hasBacklog =
        stream.hasSendableBundle()
            || (stream.findUnbatchedBundle() != null
                && stream.getUnbatchedMs(nowMs) > load.getTiming().minHedgeDelayMs());
    if (!hasBacklog
        || progress.isInOutage()
        || lane.getLeader() == outbox.getSelf()
        || !load.isBelowSustainedRate(lane.getIndex())) {
      return;
    }

    long recentMs = nowMs - 2L * load.getTiming().targetDelayMs();
    Backlog previous = backlogsByLane.get(lane.getIndex());
    long firstSeenMs =
        previous == null || previous.lastSeenMs() < recentMs ? nowMs : previous.firstSeenMs();
    backlogsByLane.put(lane.getIndex(), new Backlog(firstSeenMs, nowMs));
    if (nowMs - firstSeenMs
        > (long) LASTING_BACKLOG_TARGET_DELAYS * load.getTiming().targetDelayMs()) {
      sender.switchPath(lane, recentMs, random);
    }
  }

  private boolean tryHedge(PendingStream stream, Lane lane) {
    double batchLateness = timer.computeBatchLateness(stream);
    double lateness = Math.max(batchLateness, timer.computeOrderLateness(stream));
    if (lateness <= 1) {
      return false;
    }
    Lane nextLane = selector.chooseOtherLane(stream.getId(), lane);
    // A batch is better left where it is than sent to a lane that has failed.
    boolean isUseful =
        batchLateness > 1 || (!nextLane.equals(lane) && !selector.isFailing(nextLane));
    if (!isUseful || (lateness <= UNBUDGETED_TIMEOUT_FACTOR && !tryChargeHedge(stream, nextLane))) {
      return false;
    }

    if (batchLateness > 1) {
      onBundleOmitted(stream, lane, nextLane);
    } else {
      selector.suspendLane(lane);
    }
    stream.recordHedge();
    assignLane(stream, nextLane);
    return true;
  }

  private boolean tryChargeHedge(PendingStream stream, Lane nextLane) {
    double creditShare = computeCreditShare(stream, stream.getSentCost());
    return selector.tryWithdrawHedgeBudget(
        hasSpareCapacity(stream, nextLane) ? creditShare / SPARE_CAPACITY_DISCOUNT : creditShare);
  }

  /** The next lane's leader may censor too, so the bundle also takes the other ways that it has. */
  private void onBundleOmitted(PendingStream stream, Lane lane, Lane nextLane) {
    VerifiedBundle bundle = Objects.requireNonNull(stream.findUnbatchedBundle());
    ValidatorSet committee = lane.getCommittee();
    selector.recordFailure(lane);
    if (timer.isEscalationDue(stream, bundle)) {
      outbox.forwardBundle(committee.getMembers(), committee.getEngine(), Route.ESCALATED, bundle);
    }
    // A queue may explain the delay, but a validator on the path may also be down.
    boolean mayBeQueued = load.isCongested() || HedgeTimer.isLarge(bundle.getByteCount());
    if (sender.isPathIndirect(lane) || (!mayBeQueued && selector.isFailing(nextLane))) {
      long sentMs = clock.getNowMs() - stream.getUnbatchedMs(clock.getNowMs());
      sender.switchPath(lane, sentMs, random);
    }
    if (!mayBeQueued
        && !selector.isFailing(nextLane)
        && stream.getHedgeCount() > 0
        && hasSpareCapacity(stream, lane)) {
      for (Lane other : lanes) {
        if (!other.equals(nextLane) && !selector.isFailing(other)) {
          outbox.forwardBundle(
              List.of(other.getLeader()), other.getCommittee().getEngine(), Route.ENTRY, bundle);
        }
      }
    }
  }

  private boolean hasSpareCapacity(PendingStream stream, Lane lane) {
    return !load.isCongested() && !sender.isThrottled(lane, stream.getId().member());
  }

  /** Moves are spread at random over a target delay, so that each sees the effect of the last. */
  private boolean isMoveDue(PendingStream stream) {
    long minStayMs =
        (long) load.getTiming().targetDelayMs()
            << Math.min(stream.getMoveCount(), MAX_MOVE_DOUBLING_COUNT);
    return progress.limitToRunningMs(stream.getAssignedMs(clock.getNowMs())) > minStayMs
        && random.nextInt(load.getTiming().targetDelayMs()) < load.getTiming().laneIntervalMs();
  }

  private double computeCreditShare(PendingStream stream, long cost) {
    return (double) cost / sender.computeTotalCredit(stream.getId().member());
  }

  private void assignLane(PendingStream stream, Lane lane) {
    stream.assignLane(lane.getIndex(), clock.getNowMs());
    readLiveBatches(stream, lane);
  }

  private void readLiveBatches(PendingStream stream, Lane lane) {
    for (HeldBatch batch : LaneCursor.listLiveBatches(lane)) {
      for (HeldBatch.Slot slot : batch.bundles()) {
        if (slot.header().stream().equals(stream.getId())
            && counters.matchesGeneration(slot.header())) {
          stream.onBatched(slot.header(), clock.getNowMs());
        }
      }
    }
  }
}
