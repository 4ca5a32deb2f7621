package org.zinnia.tierlog.mempool.flow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * The rate at which the log orders each lane's and each member's bundles, and the credits and
 * weights that follow from it. Every replica sees the same blocks, so all agree on these figures
 * without a message, and a member can raise its own only by having bundles ordered.
 */
public final class LoadMeter {
  /** The rate that is assumed for an idle lane. */
  static final double MIN_COST_PER_MS = 250;

  /** A peak may be a burst, and a failed third lowers the capacity, so only this part counts. */
  private static final double SUSTAINED_PEAK_SHARE = 0.25;

  /** Covers the small bundles that one client seals until the first of them is in a batch. */
  private static final long MIN_CREDIT = 24 << 10;

  /** Right after an outage, windows and credits are sized for this multiple of the load. */
  private static final double BACKLOG_FACTOR = 2;

  /** The lanes in use are then those of this multiple, which is about the rate of the drain. */
  private static final double BACKLOG_LANE_FACTOR = 4;

  /** A gap of this many target delays between orders is an outage. */
  public static final int OUTAGE_TARGET_DELAYS = 2;

  /** Its backlog is assumed to last this many. */
  private static final int BACKLOG_TARGET_DELAYS = 4;

  /** The time constants of the recent and of the usual load, in target delays. */
  private static final int RECENT_TARGET_DELAYS = 2;

  private static final int PEAK_TARGET_DELAYS = 16;
  private static final int USUAL_TARGET_DELAYS = 64;

  private static final double GUARANTEED_WEIGHT_FACTOR = 4;

  /** A member that floods an otherwise idle log gains no more weight than this. */
  private static final double MAX_WEIGHT = 1.0 / 3;

  /** A member may save up two order windows of its equal share for a burst, and at least this. */
  private static final double MIN_BURST_COST = 256 << 10;

  /** A replica holds at most this share of full windows, since the rest is in transit. */
  private static final double CONGESTED_WINDOW_SHARE = 0.7;

  private static final double BACKLOG_SAMPLE_WEIGHT = 0.125;

  /** A leader repeats its notice of an overload in each target delay. */
  private static final int NOTICE_TARGET_DELAYS = 3;

  /** Up to {@link #USUAL_LANE_COUNT}, one lane is in use for each 10,000 instructions/s. */
  private static final double LANE_COST_PER_MS = 4500;

  /** Beyond that, each further lane costs every replica more than it saves its leaders. */
  private static final double FULL_LANE_COST_PER_MS = 20_000;

  private static final int USUAL_LANE_COUNT = 12;

  /** With two, a stream can be hedged into a lane that is known to work. */
  private static final int MIN_ACTIVE_LANE_COUNT = 2;

  /** The count of active lanes falls only if it would suffice for this multiple of the peak. */
  private static final double LANE_COUNT_HYSTERESIS = 1.4;

  /** Bounds the reads of {@link #restoreLoad}. */
  private static final int RESTORED_BLOCK_COUNT = 32;

  private final StepClock clock;
  private final Timing timing;
  private final int memberCount;
  private final double[] recentLaneCosts;
  private final Map<Integer, MemberLoad> memberLoads = new HashMap<>();

  // Exponentially decayed sums. A rate is a cost divided by recentMs.
  private double recentMs = 1;
  private double recentCost;
  private double usualCost;

  /** The highest recent rate of all lanes together. */
  private double peakRate;

  /** The highest {@link #peakRate} of this epoch. It does not decay, so leaders cannot lower it. */
  private double epochPeakRate;

  private int activeLaneCount;
  private double windowShare;
  private long congestionEndMs = Long.MIN_VALUE;
  private long overloadEndMs = Long.MIN_VALUE;
  private long backlogEndMs = Long.MIN_VALUE;
  private int outageCount;
 private long lastBlockMs;
  private long lastTimestampMs;

  /** Bundles of one member that one lane has had ordered. */
  public record OrderedCost(int lane, int member, long cost) {}

  private static final class MemberLoad {
    double recentCost;
    double usualCost;

    /** An equal share of all ordered cost minus the member's own, within one burst either way. */
    double shareBalance = MIN_BURST_COST;
  }

  public LoadMeter(StepClock clock, Timing timing, int memberCount, int laneCount) {
    this.clock = clock;
    this.timing = timing;
    this.memberCount = memberCount;
    this.recentLaneCosts = new double[laneCount];
    this.activeLaneCount = computeLaneCount(0);
  }

  /** Continues from the previous epoch, whose load the new lanes share equally. */
  public void inheritLoad(LoadMeter previous) {
    recentMs = previous.recentMs;
    recentCost = previous.recentCost;
    usualCost = previous.usualCost;
    peakRate = previous.peakRate;
    memberLoads.putAll(previous.memberLoads);
    activeLaneCount = computeLaneCount(peakRate);
    Arrays.fill(recentLaneCosts, recentCost / recentLaneCosts.length);
  }

  /** Continues from the end of the stored log. After a power cut no replica remembers the load. */
  public void restoreLoad(LogStore log) {
    long lastHeight = log.getCommittedHeight();
    long baseHeight =
        Math.max(log.getSpans().getLast().baseHeight(), lastHeight - RESTORED_BLOCK_COUNT);
    try {
      for (long height = baseHeight + 1; height <= lastHeight; height++) {
        onCommitted(log.readBlock(height), false);
      }
    } catch (HistoryUnavailableException _) {
      // The blocks below a damaged one give the same rate.
    }
  }

  /**
   * Reports a committed block. Empty blocks are skipped and long gaps are shortened, so an outage
   * leaves the rates that its backlog needs.
   *
   * @param isCurrent false while catching up, when only the timestamps show the log's speed
   */
  public void onCommitted(CommittedBlock block, boolean isCurrent) {
    List<OrderedCost> costs = new ArrayList<>(block.runs().size());
    for (StoredRun stored : block.runs()) {
      costs.add(
          new OrderedCost(
              block.batches().get(stored.batchIndex()).lane(),
              stored.run().bundle().stream().member(),
              Cost.computeBundleCost(stored.length())));
    }
    recordBlock(block.getCheckpoint().timestampMs(), costs, isCurrent);
  }

  /** Like {@link #onCommitted}, for a block that orders {@code costs}. */
  public void recordBlock(long timestampMs, List<OrderedCost> costs, boolean isCurrent) {
    if (costs.isEmpty()) {
      return;
    }
    long timestampGapMs =
        lastTimestampMs == 0 && !isCurrent ? timing.roundTripMs() : timestampMs - lastTimestampMs;
    // A replica that lags by a few blocks commits them in one burst.
    long gapMs =
        isCurrent ? Math.max(clock.getNowMs() - lastBlockMs, timestampGapMs / 2) : timestampGapMs;
    if (lastTimestampMs > 0
        && timestampGapMs > (long) OUTAGE_TARGET_DELAYS * timing.targetDelayMs()) {
      outageCount++;
 backlogEndMs = clock.getNowMs() + (long) BACKLOG_TARGET_DELAYS * timing.targetDelayMs();
    }
    lastBlockMs = clock.getNowMs();
    lastTimestampMs = timestampMs;

    advanceTime(Math.clamp(gapMs, 1, timing.targetDelayMs() / 2));
    long blockCost = 0;
    long blockShareCost = 0;
    for (OrderedCost ordered : costs) {
      long cost = ordered.cost();
      MemberLoad load = getMemberLoad(ordered.member());
      load.recentCost += cost;
      load.usualCost += cost;
      load.shareBalance -= Cost.computeShareCost(cost);
      // A restored block may be of an epoch with other lanes.
      recentLaneCosts[Math.floorMod(ordered.lane(), recentLaneCosts.length)] += cost;
      blockCost += cost;
      blockShareCost += Cost.computeShareCost(cost);
    }
    recentCost += blockCost;
    usualCost += blockCost;
    peakRate = Math.max(peakRate, recentCost / Math.max(recentMs, timing.targetDelayMs()));
    epochPeakRate = Math.max(epochPeakRate, peakRate);
    activeLaneCount =
        Math.clamp(
            activeLaneCount,
            computeLaneCount(peakRate),
            computeLaneCount(LANE_COUNT_HYSTERESIS * peakRate));

    double burstCost = getBurstCost();
    for (MemberLoad load : memberLoads.values()) {
      double balance = load.shareBalance + (double) blockShareCost / memberCount;
      load.shareBalance = Math.clamp(balance, -burstCost, burstCost);
    }
  }

  /** Returns the epoch's times at the current pace. */
  public Timing getTiming() {
    return clock.applyPace(timing);
  }

  /** Returns how often the timestamps of the blocks with bundles have shown an outage. */
 public int getOutageCount() {
 return outageCount;
}

 /** Returns how many lanes the load needs. The others are idle spares, which take any bundle. */
  public int getActiveLaneCount() {
    return clock.getNowMs() < backlogEndMs
        ? computeLaneCount(BACKLOG_LANE_FACTOR * peakRate)
        : activeLaneCount;
  }

  /**
   * Returns by how much to raise the assumed load, since every member is known to have a backlog.
   * Once the pace shows that the hardware is the limit, more data in flight would only queue.
   */
  double getBacklogFactor() {
    return clock.getNowMs() < backlogEndMs && clock.getPaceMs() == 0 ? BACKLOG_FACTOR : 1;
  }

  /** Returns the cost per millisecond that the lane is known or assumed to carry. */
  public double getLaneRate(int lane) {
    return Math.max(MIN_COST_PER_MS, getLaneLoad(lane));
  }

  /**
   * Returns the cost per millisecond that a leader with a backlog must commit: half of the mean
   * lane's recent peak.
   */
  public double getMinBackloggedRate() {
    return Math.max(MIN_COST_PER_MS, peakRate) / recentLaneCosts.length / 2;
  }

  /** Returns whether both the lane and the mean lane are too slow to excuse a lasting backlog. */
  public boolean isBelowSustainedRate(int lane) {
    return getLaneLoad(lane) * recentLaneCosts.length < SUSTAINED_PEAK_SHARE * epochPeakRate;
  }

  /** Returns what the lane orders in {@link Timing#orderWindowMs} at its present rate. */
  public long getLaneWindow(int lane) {
    return (long) (Math.max(getLaneLoad(lane), getMeanLaneRate()) * timing.orderWindowMs());
  }

  /** Reports the cost that all lanes still hold after a block. */
  public void sampleBacklog(long unorderedCost) {
    double share =
        unorderedCost / (getMeanLaneRate() * recentLaneCosts.length * timing.orderWindowMs());
    windowShare += BACKLOG_SAMPLE_WEIGHT * (Math.min(2, share) - windowShare);
    if (windowShare > CONGESTED_WINDOW_SHARE) {
      congestionEndMs = clock.getNowMs() + (long) RECENT_TARGET_DELAYS * timing.targetDelayMs();
    }
  }

  /** Returns for how long this replica has recently held a batch until its order. */
  public long getOrderDelayMs() {
    return (long) (windowShare * timing.orderWindowMs());
  }

  public void onOverloadNotice() {
    overloadEndMs = clock.getNowMs() + (long) NOTICE_TARGET_DELAYS * timing.targetDelayMs();
  }

  /** Returns whether a leader of this replica's own lane has recently stated a lasting backlog. */
  public boolean isOverloaded() {
    return clock.getNowMs() < overloadEndMs;
  }

  /** Returns whether the lanes' order windows have recently been nearly full. */
  public boolean isCongested() {
    return clock.getNowMs() < congestionEndMs;
  }

  /**
   * Returns the cost that {@code member} may have on its way into each of {@code usedLaneCount}
   * lanes without a grant: its recent load of one credit window, and at least half of an equal
   * share of all lanes' windows.
   */
  public long getGuaranteedCredit(int member, int usedLaneCount) {

    double share =
        Math.max(
            getBacklogFactor() * getRecentShare(member) / Math.min(usedLaneCount, activeLaneCount),
            0.5 / memberCount);
    // A fault lowers the recent rate just when its backlog needs credit.
    double rate =
        Math.max(getMeanLaneRate() * recentLaneCosts.length, isOverloaded() ? 0 : peakRate);
    return Math.max(MIN_CREDIT, (long) (share * rate * getCreditWindowMs()));
  }

  /** Returns the cost per millisecond that {@code member} can expect of a full lane. */
  public double getFairRate(int lane, int member) {
    return Math.max(getLaneLoad(lane), getMeanLaneRate())
        * Math.max(1.0 / memberCount, Math.min(getRecentShare(member), getUsualWeight(member)));
  }

  /** Returns the member's weight when a leader divides its spare credit. */
  public double getCreditWeight(int member) {
    return Math.max(getRecentShare(member), getUsualWeight(member));
  }

  /**
   * Returns the weight of the member's next bundle in a leader's fair queue, if that brings its
   * unordered bundles to {@code cost}. Within an equal share of the log, it suffices to get four
   * times that share from a single lane. Within one more burst, it falls to the member's usual
   * share. A backlog grows in proportion to that, so all backlogs drain in the same time, as if the
   * oldest work went first.
   */
  public double getQueueWeight(int member, long cost) {
    double usualWeight = getUsualWeight(member);
    double excessShare =
        Math.clamp((cost - getMemberLoad(member).shareBalance) / getBurstCost(), 0, 1);
    return usualWeight
        * StrictMath.pow(Math.max(1, getGuaranteedWeight() / usualWeight), 1 - excessShare);
  }

  /** Returns the least weight of a member within its equal share. */
  public double getGuaranteedWeight() {
    return GUARANTEED_WEIGHT_FACTOR * recentLaneCosts.length / memberCount;
  }

  /** Returns the lane's cost per millisecond, or the mean lane's if that is higher. */
  double getLaneLoad(int lane) {
    return Math.max(recentLaneCosts[lane], recentCost / recentLaneCosts.length) / recentMs;
  }

  /** Returns the same from the recent peak, which the start of a fault has not lowered. */
  double getPeakLaneLoad(int lane) {
    return Math.max(getLaneLoad(lane), peakRate / activeLaneCount);
  }

  /** Credit returns after a round trip and an interval, which both grow by the pace. */
  int getCreditWindowMs() {
    return timing.creditWindowMs() + 2 * clock.getPaceMs();
  }

  double getMeanLaneRate() {
    return Math.max(MIN_COST_PER_MS, recentCost / recentMs) / recentLaneCosts.length;
  }

  private int computeLaneCount(double costPerMs) {
    double count =
        Math.max(
            Math.min(costPerMs / LANE_COST_PER_MS, USUAL_LANE_COUNT),
            costPerMs / FULL_LANE_COST_PER_MS);
    return Math.min(
        recentLaneCosts.length, Math.max(MIN_ACTIVE_LANE_COUNT, (int) Math.ceil(count)));
  }

  private double getBurstCost() {
    return Math.max(MIN_BURST_COST, 2 * peakRate * timing.orderWindowMs() / memberCount);
  }

  private double getRecentShare(int member) {
    return getMemberLoad(member).recentCost / Math.max(1, recentCost);
  }

  private double getUsualWeight(int member) {
    double share = getMemberLoad(member).usualCost / Math.max(1, usualCost);
    return Math.max(1.0 / memberCount, Math.min(share, MAX_WEIGHT));
  }

  private MemberLoad getMemberLoad(int member) {
    return memberLoads.computeIfAbsent(member, _ -> new MemberLoad());
  }

  private void advanceTime(long elapsedMs) {
    double targetDelays = (double) elapsedMs / timing.targetDelayMs();
    double recentDecay = StrictMath.exp(-targetDelays / RECENT_TARGET_DELAYS);
    double usualDecay = StrictMath.exp(-targetDelays / USUAL_TARGET_DELAYS);
    recentMs = recentMs * recentDecay + elapsedMs;
    peakRate *= StrictMath.exp(-targetDelays / PEAK_TARGET_DELAYS);
    recentCost *= recentDecay;
    usualCost *= usualDecay;
    Arrays.setAll(recentLaneCosts, lane -> recentLaneCosts[lane] * recentDecay);
    for (MemberLoad load : memberLoads.values()) {
      load.recentCost *= recentDecay;
      load.usualCost *= usualDecay;
    }
  }
}
