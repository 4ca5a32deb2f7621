package org.zinnia.tierlog.mempool.flow;

import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * The size of a lane leader's batches in one view. The vote window bounds the queues between the
 * leader and its validators, so that a round stays inside the view timer. The order window bounds
 * those of the relays and of all other replicas.
 *
 * <p>A fault delays batches just as a queue does. So a leader without a lasting backlog has a
 * <em>reserve</em>: its windows hold the lane's present load for several times their horizons.
 */
public final class Pacer {
  // A view starts at these multiples of the lane's load. The first drains the backlog of a fault.
  // In an
  // overload that load is the whole capacity, of which the resent bundles take a part.
  private static final double INITIAL_LOAD_FACTOR = 2.5;
  private static final double OVERLOADED_INITIAL_LOAD_FACTOR = 0.7;

  /** A leader below this part of the earlier load reports its late certificates. */
  private static final double SUSTAINED_LOAD_SHARE = 1.0 / 3;

  // The order rate that is assumed for the first load of a log, and for how long.
  private static final double EMPTY_LOG_ORDER_COST_PER_MS = 1000;
  private static final int EMPTY_LOG_TARGET_DELAYS = 3;

  /** A log's first load may be an overload, so it sets no reserve until this has filled. */
  private static final double EMPTY_LOG_RESERVE_SHARE = 0.6;

  /** For this many target delays, resent bundles and fetches share a new leader's link. */
  private static final int TAKEOVER_TARGET_DELAYS = 6;

  /** The least order window, as a multiple of the least vote window. */
  private static final int MIN_ORDER_VOTE_WINDOWS = 2;

  // With a full reserve, each window assumes this multiple of the lane's load.
  private static final double VOTE_RESERVE_FACTOR = 2;
  private static final double ORDER_RESERVE_FACTOR = 3;

  /** A certificate that takes this many horizons suspends the vote window's reserve. A fault delays votes less, and validators would depose the leader for more. */
 private static final double LATE_VOTE_HORIZONS = 1.5;

 private static final double SPENT_RESERVE_SHARE = 0.25;

  // A backlog uses up the reserve in this many target delays, and its absence restores it.
  private static final int RESERVE_DRAIN_TARGET_DELAYS = 4;
  private static final int RESERVE_REFILL_TARGET_DELAYS = 12;

  // Unless the load has risen by this factor, a fault is the likelier cause, and it lasts longer.
  private static final double RISEN_LOAD_FACTOR = 1.25;
  private static final int FAULT_DRAIN_TARGET_DELAYS = 18;

  /** A leader proposes at up to this multiple of its known rate, which finds spare capacity. */
  private static final double PACING_GAIN = 1.5;

  /** Each hop stores a batch before it forwards it, so a large one would delay its own votes. */
  private static final double MAX_BATCH_INTERVALS = 1.5;

  /** The order rate rises only once in an order delay, so pace and credit run ahead of it. */
  private static final double ORDER_GROWTH_FACTOR = 2.0;

  /** A queue raises the pace, so the order window follows it only once it would hold fewer. */
  private static final int MIN_ORDER_WINDOW_INTERVALS = 5;

  /** Each batch costs a round of messages, so a leader waits for this part of a window. */
  private static final int MIN_ROOM_DIVISOR = 4;

  /**
   * A quiet member's bundle waits for the next batch, so an order window holds at least this many.
   */
  private static final int MIN_ORDER_WINDOW_BATCHES = 8;

  /** From this size on, the votes take a fifth of an overloaded leader's CPU. */
  public static final int LARGE_COMMITTEE_SIZE = 16;

  /** Larger batches spend longer in each stage, so their order window is this much larger. */
  private static final double LARGE_BATCH_ORDER_FACTOR = 1.25;

  /**
   * The lane interval for which {@link Cost#computeRoundCost} holds. A longer one means that rounds
   * are late because of their fixed cost, which smaller batches do not lower. The least windows
   * therefore grow with the configured interval. They ignore the pace, which a full link raises
   * too.
   */
  private static final int ROUND_COST_INTERVAL_MS = 50;

  // A demand may exceed the order window by one batch in this part of a lane timeout, and up to
  // this multiple of the window.
  private static final int DEMAND_INTERVAL_DIVISOR = 3;
  private static final int MAX_DEMAND_ORDER_WINDOWS = 3;

  private final LoadMeter load;
  private final int lane;
  private final Timing timing;
  private final long roundCost;
  private final long minCreditPool;
  private final boolean isCommitteeLarge;
  private final long maxOrderWindow;
  private final DeliveryWindow votes;
  private final DeliveryWindow order;

  private double reserveShare;
  private double loadBeforeBacklog;
  private boolean isBacklogged;

  private boolean isLogEmpty;
  private long firstProposalMs = Long.MAX_VALUE;
  private long voteReserveResumeMs = Long.MIN_VALUE;
 private long nextDemandBatchMs = Long.MIN_VALUE;

  private long backlogUpdatedMs = Long.MAX_VALUE;
  private long throttlingStartMs;
  private long throttlingEndMs = Long.MIN_VALUE;

  public Pacer(LoadMeter load, int lane, int committeeSize, Parameters parameters) {
    double peakLoad = load.getPeakLaneLoad(lane);
    this.isLogEmpty = load.getLaneLoad(lane) == 0;
    double initialRate =
        peakLoad * (load.isOverloaded() ? OVERLOADED_INITIAL_LOAD_FACTOR : INITIAL_LOAD_FACTOR);
    this.reserveShare = isLogEmpty ? EMPTY_LOG_RESERVE_SHARE : load.isOverloaded() ? 0 : 1;

    this.load = load;
    this.lane = lane;
    this.loadBeforeBacklog = peakLoad;
    this.timing = Timing.derive(parameters);
    this.roundCost =
        Cost.computeRoundCost(committeeSize)
            * Math.max(1, timing.laneIntervalMs() / ROUND_COST_INTERVAL_MS);
    this.minCreditPool =
        MIN_ORDER_VOTE_WINDOWS * (roundCost - Cost.computeRoundCost(committeeSize));

    this.isCommitteeLarge = committeeSize >= LARGE_COMMITTEE_SIZE;

    this.maxOrderWindow = parameters.laneWindowBytes();
    this.votes =
        new DeliveryWindow(
            () -> MAX_BATCH_INTERVALS * load.getTiming().laneIntervalMs(),
            timing.voteWindowMs(),
            timing.voteWindowMs() * 5 / 4,
            timing.laneIntervalMs(),
            Math.max(LoadMeter.MIN_COST_PER_MS, initialRate));
    this.order =
        new DeliveryWindow(
            () -> MIN_ORDER_WINDOW_INTERVALS * load.getTiming().laneIntervalMs(),
            timing.orderWindowMs(),
            timing.targetDelayMs() * 4 / 3,
            timing.orderWindowMs() / 4,
            Math.max(LoadMeter.MIN_COST_PER_MS, Math.max(peakLoad, initialRate)));
    if (isLogEmpty) {
      order.startMeasuring();
    }
  }

  /** Returns the cost at which the next batch is full, or at most 0 if none may be proposed. */
  public long getBatchLimit(long unorderedCost, long nowMs) {
    return computeBatchLimit(unorderedCost, false, nowMs);
  }

  /**
   * Like {@link #getBatchLimit}, while a validator's demand waits. A leader that lags behind tier 2
   * counts batches as unordered that its validators know to be ordered, so they do not excuse it.
   * Nor do late votes, so the least batch may exceed the vote window.
   */
  public long getDemandBatchLimit(long unorderedCost, long nowMs) {
    return computeBatchLimit(unorderedCost, nowMs >= nextDemandBatchMs, nowMs);
  }

  private long computeBatchLimit(long unorderedCost, boolean isDemanded, long nowMs) {
    double reserveRate = nowMs < voteReserveResumeMs ? 0 : reserveShare * loadBeforeBacklog;
 int intervalMs = load.getTiming().laneIntervalMs();

    long voteWindow = Math.max(roundCost, votes.getWindow(VOTE_RESERVE_FACTOR * reserveRate));

    double minOrderRate =
        Math.max(
            getAssumedOrderRate(),
            usesLargeBatches() ? LARGE_BATCH_ORDER_FACTOR * order.getCostPerMs() : 0);
    long orderWindow =
        Math.min(
            maxOrderWindow,
            (isDemanded ? MAX_DEMAND_ORDER_WINDOWS : 1)
                * Math.max(MIN_ORDER_VOTE_WINDOWS * roundCost, order.getWindow(minOrderRate)));
    long voteRoom = voteWindow - votes.getInFlightCost();
    if (isDemanded && voteRoom > -voteWindow / MIN_ROOM_DIVISOR) {
      voteRoom = Math.max(voteRoom, voteWindow / MIN_ROOM_DIVISOR);
    }
    long room = Math.min(voteRoom, orderWindow - unorderedCost);
    if (orderWindow - unorderedCost < Math.min(roundCost, orderWindow / MIN_ROOM_DIVISOR)
        || (!votes.isDelayBound() && voteRoom < voteWindow / MIN_ROOM_DIVISOR)
        || votes.isDraining()
        || order.isDraining()) {
      return 0;
    }
    if (usesLargeBatches()) {
      long minRoom = Math.min(voteWindow * 2 / 5, orderWindow / MIN_ORDER_WINDOW_BATCHES);
      return room < minRoom && !isDemanded
          ? 0
          : Math.min(room, Math.max(roundCost, voteWindow / 2));
    }
    // A leader that is short of CPU asks less often than once in an interval.
    double pacedMs =
        Math.clamp(
            (double) Math.max(0, nowMs - backlogUpdatedMs),
            intervalMs,
            MAX_BATCH_INTERVALS * intervalMs);
    long pacedCost =
        (long)
            (PACING_GAIN * pacedMs * Math.max(getCostPerMs(), VOTE_RESERVE_FACTOR * reserveRate));
    return Math.min(Math.max(roundCost, pacedCost), room);
  }

  /** Returns the credit that the leader may grant in all: what it delivers in a credit window. */
  public long getCreditPool() {

    return Math.min(
        maxOrderWindow,
        Math.max(minCreditPool, (long) (getCostPerMs() * load.getCreditWindowMs())));
  }

  /** Returns whether the leader has had a backlog within the last target delay. */
  public boolean isThrottling(long nowMs) {
    return isBacklogged || nowMs < throttlingEndMs;
  }

  /** Returns whether the leader has a lasting backlog that no fall in throughput explains. */
  public boolean isOverloaded(long nowMs) {
    return isBacklogged
        && nowMs - throttlingStartMs > timing.targetDelayMs()
        && (reserveShare < SPENT_RESERVE_SHARE
            || load.getLaneLoad(lane) > RISEN_LOAD_FACTOR * loadBeforeBacklog);
  }

  /** Returns whether a late certificate has a cause that another leader would meet too. */
  public boolean isSustainingLoad(long nowMs) {
    return load.isOverloaded()
        || nowMs - firstProposalMs < (long) TAKEOVER_TARGET_DELAYS * timing.targetDelayMs()
        || votes.measureCurrentRate(nowMs) > SUSTAINED_LOAD_SHARE * load.getLaneRate(lane);
  }

  /** Reports whether the last batch limit has left bundles in the queue. */
  public void setBacklogged(boolean hasBacklog, long nowMs) {
    double targetDelays = (double) Math.max(0, nowMs - backlogUpdatedMs) / timing.targetDelayMs();
    boolean hasLoadRisen = load.getLaneLoad(lane) > RISEN_LOAD_FACTOR * loadBeforeBacklog;
    int drainTargetDelays = hasLoadRisen ? RESERVE_DRAIN_TARGET_DELAYS : FAULT_DRAIN_TARGET_DELAYS;
    double change =
        targetDelays / (isBacklogged ? -drainTargetDelays : RESERVE_REFILL_TARGET_DELAYS);
    reserveShare = Math.clamp(reserveShare + change, 0, 1);
    throttlingStartMs = isThrottling(nowMs) ? throttlingStartMs : nowMs;
    loadBeforeBacklog = reserveShare < 1 ? loadBeforeBacklog : load.getPeakLaneLoad(lane);
    isBacklogged = hasBacklog;
    throttlingEndMs = hasBacklog ? nowMs + timing.targetDelayMs() : throttlingEndMs;
    backlogUpdatedMs = nowMs;
  }

  /** Reports a batch. Its validators already have {@code chunkedBytes} of its {@code cost}. */
  public void onProposed(long height, long cost, int chunkedBytes, long nowMs) {
    votes.onSent(height, cost - chunkedBytes, nowMs);
    order.onSent(height, cost, nowMs);

    nextDemandBatchMs = nowMs + timing.laneTimeoutMs() / DEMAND_INTERVAL_DIVISOR;
    firstProposalMs = Math.min(firstProposalMs, nowMs);
    isLogEmpty &= nowMs - firstProposalMs < (long) EMPTY_LOG_TARGET_DELAYS * timing.targetDelayMs();
  }

  public void onCertified(long height, long nowMs) {
    double minRate = load.getMeanLaneRate() / 2;
    long delayMs = votes.onDelivered(height, minRate, isThrottling(nowMs), nowMs);
 if (delayMs > LATE_VOTE_HORIZONS * load.getTiming().voteWindowMs()) {
 voteReserveResumeMs = nowMs + (long) RESERVE_DRAIN_TARGET_DELAYS * timing.targetDelayMs();
 }
  }

  /** No lane is held below the mean, or those with short delays would displace the others. */
  public void onOrdered(long height, long nowMs) {
    order.onDelivered(height, load.getMeanLaneRate(), isThrottling(nowMs), nowMs);
  }

  /**
   * The order window keeps its whole reserve at first, or it could not clear a fault's backlog.
   * After an outage it also follows the votes, which show the hardware's rate rounds earlier.
   */
  private double getAssumedOrderRate() {
    double reserveRate = ORDER_RESERVE_FACTOR * Math.min(2 * reserveShare, 1) * loadBeforeBacklog;
    return Math.max(
        Math.clamp(votes.getCostPerMs(), reserveRate, load.getBacklogFactor() * reserveRate),
        isLogEmpty ? EMPTY_LOG_ORDER_COST_PER_MS : 0);
  }

  /** Returns whether two batches fill the vote window, which saves the votes of more. */
  private boolean usesLargeBatches() {
    return isCommitteeLarge && load.isOverloaded();
  }

  private double getCostPerMs() {
    return Math.min(
        votes.getCostPerMs(),
        ORDER_GROWTH_FACTOR * Math.max(order.getCostPerMs(), getAssumedOrderRate()));
  }
}
