package org.zinnia.tierlog.mempool.flow;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.TokenBucket;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.dissemination.fetch.CongestionControl;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * A replica's view of the load in one epoch. It alone decides how fast a lane may run, whether the
 * cluster is overloaded, and how much redundant traffic is affordable.
 *
 * <p>Each lane has a window of unordered batches, and the excess waits in its leader's fair queue.
 * Every replica keeps all windows, so a new leader starts at its predecessor's rate.
 *
 * <p>Lateness may slow a sender or change its destination. Anything that sends the same bytes twice
 * draws on the <em>repair budget</em>, a small share of the rate that the log is known to carry.
 */
public final class FlowControl implements CongestionControl {
  /**
   * A lane without a queue is assumed to carry this multiple of its load, which drains a backlog.
   */
  private static final double HEADROOM = 2;

  /** While batches are ordered in time, a window has this much more room to grow into. */
  private static final double GROWTH_SHARE = 0.5;

  /** The rate that the lanes together assume before they have measured any. */
  private static final double INITIAL_TOTAL_COST_PER_MS = 5000;

  private static final double MIN_INITIAL_COST_PER_MS = 2500;

  /** The full repair budget is the sum of the lanes' windows, divided by this. */
  private static final int REPAIR_SHARE_DIVISOR = 8;

  private static final int REPAIR_REFILL_TARGET_DELAYS = 2;

  /** A duplicate batch counts this many times while it displaces useful ones. */
  private static final int OVERLOAD_DUPLICATE_FACTOR = 4;

  /** Echoes are rare behind a long queue, so a late one counts for this multiple of its excess. */
  private static final int UPLOAD_QUEUE_HOLD_FACTOR = 4;

  /** Bounds the harm of a stalled connection, whose echo is late without any queue. */
  private static final int MAX_UPLOAD_QUEUE_HOLD_TARGET_DELAYS = 2;

  private static final int MAX_NOTICE_TARGET_DELAYS = 3;
  private static final int CPU_SAMPLE_INTERVAL_MS = 1000;
  private static final int SATURATED_CPU_PERCENT = 95;
  private static final int BUSY_CPU_PERCENT = 85;
  private static final int SPARE_CPU_PERCENT = 60;

  private final StepClock clock;
  private final LogStore store;
  private final ReplicaListener listener;
  private final Timing timing;
  private final TargetDelay targetDelay;
  private final int maxWindow;
  private final List<DeliveryRate> rates;
  private final TokenBucket repairBudget;

  // By lane: until when, and for how many more batches, the last overload notice applies.
  private final long[] noticeExpiriesMs;
  private final int[] noticeBatchCounts;

  private OptionalInt cpuPercent = OptionalInt.empty();
  private long cpuSampledMs;
  private long transferTimeoutExtensionMs;
  private long uploadQueueExpiryMs = Long.MIN_VALUE;

  /** Until then, a queue on the links has refuted the initial rate. */
  private long congestionExpiryMs = Long.MIN_VALUE;

  public FlowControl(
      StepClock clock,
      LogStore store,
      ReplicaListener listener,
      Timing timing,
      int maxWindow,
      int laneCount) {
    this.clock = clock;
    this.store = store;
    this.listener = listener;
    this.timing = timing;
    int targetDelayMs = timing.targetDelayMs();
    this.maxWindow = maxWindow;
    this.targetDelay = new TargetDelay(targetDelayMs);
    double initialRate = computeInitialRate(laneCount);
    this.rates =
        Stream.generate(() -> new DeliveryRate(initialRate, HEADROOM, clock.getNowMs()))
            .limit(laneCount)
            .toList();

    this.repairBudget = new TokenBucket((long) REPAIR_REFILL_TARGET_DELAYS * targetDelayMs);
    this.noticeExpiriesMs = new long[laneCount];
    this.noticeBatchCounts = new int[laneCount];
    this.cpuSampledMs = clock.getNowMs();
  }

  /** Shares the previous epoch's rates equally: a reshuffle does not change the capacity. */
  public void inheritRates(FlowControl previous) {
    double share =
        previous.rates.stream().mapToDouble(DeliveryRate::getCostPerMs).sum() / rates.size();
    double measuredShare = previous.getMeanMeasuredRate() * previous.rates.size() / rates.size();
    rates.forEach(rate -> rate.setCostPerMs(share));
    rates.forEach(rate -> rate.setMeasuredPerMs(measuredShare));
  }

  /** Starts from the stored log's load. After a power cut no replica remembers the rates. */
  public void restoreLoad() {
    double load = StoredLoad.measureCostPerMs(store, 2L * timing.targetDelayMs());
    rates.forEach(rate -> rate.restoreLoad(load / rates.size()));
  }

  /** Reports the highest heights that tier 2 is known to have certified and committed. */
  public void onTopLayerProgress(long certifiedHeight, long committedHeight) {
    if (targetDelay.isRoundComplete(certifiedHeight, committedHeight)) {
      targetDelay.startRound(
          certifiedHeight, rates.stream().anyMatch(DeliveryRate::hasFlights), clock.getNowMs());
    }
  }

  @Override
  public void onBatch(int lane, long height, boolean hasBundles, boolean isOwn) {
    noticeBatchCounts[lane] = Math.max(0, noticeBatchCounts[lane] - 1);
    rates.get(lane).onSent(height, hasBundles, isOwn);
  }

  /** Reports a committed block that orders {@code cost} of {@code lane}, up to {@code height}. */
  public void onBlock(int lane, long height, long cost) {
    long nowMs = clock.getNowMs();
    rates
        .get(lane)
        .onAcknowledged(height, cost, targetDelay.getDelayMs(), isLaneOverloaded(lane), nowMs);
    if (nowMs - cpuSampledMs >= CPU_SAMPLE_INTERVAL_MS) {
      cpuSampledMs = nowMs;
      cpuPercent = listener.measureCpuPercent();
    }
  }

  /** Returns what the lane is known to get ordered in a target delay. */
  public long getWindow(int lane) {
    return Math.min(maxWindow, (long) (getRate(lane) * getTargetDelayMs()));
  }

  /** Returns the window without the initial assumption. */
  public long getMeasuredWindow(int lane) {
    return Math.min(maxWindow, (long) (getMeasuredRate(lane) * getTargetDelayMs()));
  }

  /** Returns how much the lane's leader may leave unordered: the window, and room to grow. */
  long getMaxUnorderedCost(int lane) {
    // One gain serves all lanes, or those with short delays would displace the others.
    double gain = 1;
    for (DeliveryRate rate : rates) {
      gain += GROWTH_SHARE * rate.getPunctualShare() / rates.size();
    }
    return Math.min(maxWindow, (long) (gain * getWindow(lane)));
  }

  /** No lane is held below the mean, so lanes with one bottleneck converge. */
  double getRate(int lane) {
    return Math.max(selectRate(rates.get(lane)), getTotalRate() / rates.size());
  }

  /** Returns the lane's rate without the initial assumption, which slow links do not carry. */
  double getMeasuredRate(int lane) {
    return Math.max(rates.get(lane).getMeasuredPerMs(), getMeanMeasuredRate());
  }

  /** Returns the cost per millisecond that a leader with a queue is expected to commit. */
  public double getMinRate(int lane) {
    return Math.min(rates.get(lane).getCostPerMs(), getMeasuredRate(lane)) / HEADROOM;
  }

  /** Returns the same for a leader whose queue persists, whatever the lane has carried so far. */
  public double getMinSustainedRate() {
    return computeInitialRate(rates.size()) / HEADROOM;
  }

  /** Returns the cost per millisecond below which the relays' queues do not slow the lane. */
  double getMinPace(int lane) {
    return selectRate(rates.get(lane)) / HEADROOM;
  }

  /** Returns how long a bundle may be in no batch. It grows with the target delay. */
  public long getBatchingTimeoutMs() {
    return (long) timing.batchingTimeoutMs() * getTargetDelayMs() / timing.targetDelayMs();
  }

  /**
   * A busy leader's is shorter, or it would saturate and fall behind on the other lanes. A greater
   * reduction would leave it idle between certificates.
   */
  int getVoteDelayMs() {
    int delayMs = targetDelay.getVoteDelayMs();
    return isCpuBusy() ? delayMs * 7 / 8 : delayMs;
  }

  public int getTargetDelayMs() {
    return targetDelay.getDelayMs();
  }

  /**
   * Reports that the lane's leader has said that bundles wait in its queue. Nothing proves it. The
   * notice lapses as batches arrive without another, so it outlasts a change of leader, which
   * empties no queue.
   */
  public void onOverloadNotice(int lane) {
    noticeExpiriesMs[lane] =
        clock.getNowMs() + (long) MAX_NOTICE_TARGET_DELAYS * timing.targetDelayMs();
    noticeBatchCounts[lane] = timing.batchingTimeoutMs() / timing.laneIntervalMs();
  }

  /** Reports that the lane's leader has withdrawn the notice. */
  public void onOverloadEnd(int lane) {
    noticeBatchCounts[lane] = 0;
  }

  @Override
  public boolean isLaneOverloaded(int lane) {
    return noticeBatchCounts[lane] > 0 && clock.getNowMs() < noticeExpiriesMs[lane];
  }

  /** Returns whether half of the lanes are overloaded, which a few liars cannot bring about. */
  public boolean isClusterOverloaded() {
    return 2 * countOverloadedLanes() >= rates.size();
  }

  @Override
  public boolean isOverloaded() {
    return isCpuSaturated() || isClusterOverloaded();
  }

  @Override
  public void onUploadQueueDelay(int delayMs) {
    long holdMs =
        Math.min(
            (long) UPLOAD_QUEUE_HOLD_FACTOR * (delayMs - timing.roundTripMs()),
            (long) MAX_UPLOAD_QUEUE_HOLD_TARGET_DELAYS * timing.targetDelayMs());
    uploadQueueExpiryMs = Math.max(uploadQueueExpiryMs, clock.getNowMs() + holdMs);
    onRelayQueueDelay(delayMs);
  }

  /**
   * Reports the queue delay of this replica's pushes, or of the relays of the lane that it leads.
   */
  void onRelayQueueDelay(int delayMs) {
    if (delayMs > 0) {
      congestionExpiryMs =
          clock.getNowMs() + (long) MAX_UPLOAD_QUEUE_HOLD_TARGET_DELAYS * timing.targetDelayMs();
    }
  }

  /** Only pushes renew the result, so it cannot keep a stopped log from resuming. */
  @Override
  public boolean hasUploadQueue() {
    return clock.getNowMs() < uploadQueueExpiryMs;
  }

  @Override
  public long getTransferTimeoutExtensionMs() {
    return transferTimeoutExtensionMs;
  }

  public void setTransferTimeoutExtensionMs(long slackMs) {
    transferTimeoutExtensionMs = slackMs;
  }

  public boolean isCpuBusy() {
    return cpuPercent.orElse(0) >= BUSY_CPU_PERCENT;
  }

  @Override
  public boolean isCpuSaturated() {
    return cpuPercent.orElse(0) >= SATURATED_CPU_PERCENT;
  }

  /** Returns whether the CPU load is known to be moderate, and no lane has a queue. */
  public boolean hasSpareCapacity() {
    return cpuPercent.orElse(100) < SPARE_CPU_PERCENT && countOverloadedLanes() == 0;
  }

  @Override
  public boolean hasRepairCredit() {
    return repairBudget.hasCredit(clock.getNowMs());
  }

  @Override
  public boolean tryChargeRepair(long byteCount) {
    boolean hasCredit = hasRepairCredit();
    if (hasCredit) {
      repairBudget.chargeCost(byteCount, getTotalWindow() / REPAIR_SHARE_DIVISOR, clock.getNowMs());
    }
    return hasCredit;
  }

  @Override
  public void onDuplicateBatch(long byteCount) {
    tryChargeRepair(byteCount * (isOverloaded() ? OVERLOAD_DUPLICATE_FACTOR : 1));
  }

  public LoadState getLoadState() {
    return new LoadState(
        getTotalWindow(), countOverloadedLanes(), isOverloaded(), hasRepairCredit());
  }

  private static double computeInitialRate(int laneCount) {
    return Math.max(MIN_INITIAL_COST_PER_MS, INITIAL_TOTAL_COST_PER_MS / laneCount);
  }

  private int countOverloadedLanes() {
    int count = 0;
    for (int lane = 0; lane < noticeBatchCounts.length; lane++) {
      count += isLaneOverloaded(lane) ? 1 : 0;
    }
    return count;
  }

  private long getTotalWindow() {
    return (long) (getTotalRate() * getTargetDelayMs());
  }

  private double selectRate(DeliveryRate rate) {
    return clock.getNowMs() < congestionExpiryMs ? rate.getMeasuredPerMs() : rate.getCostPerMs();
  }

  private double getMeanMeasuredRate() {
    return rates.stream().mapToDouble(DeliveryRate::getMeasuredPerMs).average().orElseThrow();
  }

  private double getTotalRate() {
    double total = 0;
    for (DeliveryRate rate : rates) {
      total += selectRate(rate);
    }
    return total;
  }
}
