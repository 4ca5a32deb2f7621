package org.zinnia.tierlog.mempool.entry;

import java.util.List;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.mempool.flow.Pacer;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Decides how late a stream is, as a multiple of its timeout. Neither the wait that a leader's
 * grant announces nor a stall of tier 2 counts, because another lane would not remove them.
 */
final class HedgeTimer {
  /** A throttled bundle may queue for this multiple of what its member's fair rate gives. */
  private static final int QUEUEING_FACTOR = 3;

  private static final int MAX_QUEUEING_TARGET_DELAYS = 8;

  /** A bundle is first given the time to pass two links of 1 MB/s. */
  private static final int TRANSFER_BYTES_PER_MS = 500;

  private final StepClock clock;
  private final List<Lane> lanes;
  private final LoadMeter load;
  private final LogProgress progress;
  private final CreditSender sender;
  private final LaneSelector selector;

  /** When tier 2 was last late with every lane. */
  private long allLanesWaitedMs;

  HedgeTimer(
      StepClock clock,
      List<Lane> lanes,
      LoadMeter load,
      LogProgress progress,
      CreditSender sender,
      LaneSelector selector) {
    this.clock = clock;
    this.lanes = lanes;
    this.load = load;
    this.progress = progress;
    this.sender = sender;
    this.selector = selector;
  }

  static boolean isLarge(int bundleBytes) {
    return bundleBytes > Limits.MAX_UNCHUNKED_BUNDLE_BYTES;
  }

  void sampleLanes() {
    if (lanes.stream()
        .allMatch(
            lane ->
                !selector.isActive(lane)
                    || lane.getWaitingMs() > load.getTiming().minHedgeDelayMs())) {
      allLanesWaitedMs = clock.getNowMs();
    }
  }

  /** Returns the lateness of the oldest bundle that was sent and is in no batch. */
  double computeBatchLateness(PendingStream stream) {
    VerifiedBundle bundle = stream.findUnbatchedBundle();

    if (bundle == null || progress.isStalled() || isInTransfer(stream, bundle)) {

      return 0;
    }
    Lane lane = lanes.get(stream.getLane());
    long elapsedMs = stream.getUnbatchedMs(clock.getNowMs());
    if (2 * lane.getBacklogCost() > load.getLaneWindow(lane.getIndex())) {
      // The leader's window may be full, and only tier 2 can free it.
      elapsedMs = progress.limitToRunningMs(elapsedMs);
    }

    boolean isThrottled =
        progress.isRecovering() || sender.isThrottled(lane, stream.getId().member());
    // Lying leaders also lengthen the order delay, by stalling tier 2 or by proposing two branches.
    long orderDelayMs =
        Math.min(
            load.getOrderDelayMs(),
            load.isOverloaded() ? Long.MAX_VALUE : load.getTiming().minHedgeDelayMs());
    long usualMs =
        Math.max(
            isThrottled ? selector.getUsualLatencyMs() : orderDelayMs * 3 / 2,
            load.getTiming().minHedgeDelayMs());
    double baseMs = usualMs + computeTransferMs(stream, bundle);
    if (elapsedMs <= baseMs || lane.getSilenceMs() >= 2 * usualMs) {
      return elapsedMs / baseMs;
    }
    // The bundle waits for its member's earlier ones, but a fair queue gives each stream a turn.
    long unservedMs =
        progress.isRecovering() ? 0 : Math.min(elapsedMs, stream.getUnservedMs(clock.getNowMs()));
    long turnCost = sender.computeTurnCost(stream.getLane(), stream.getId().member());
    return Math.max(
        elapsedMs / (baseMs + computeQueueingMs(stream, stream.getQueuedCost(), isThrottled)),
        unservedMs / (baseMs + computeQueueingMs(stream, turnCost, isThrottled)));
  }

  /** Returns the lateness of the oldest bundle that is in a batch. */
  double computeOrderLateness(PendingStream stream) {
    VerifiedBundle bundle = stream.findBatchedBundle();
    if (bundle == null || isInTransfer(stream, bundle)) {
      return 0;
    }
    long elapsedMs =
        Math.min(stream.getBatchedMs(clock.getNowMs()), clock.getNowMs() - allLanesWaitedMs);
    return progress.limitToRunningMs(elapsedMs)
        / (selector.getUsualLatencyMs()
            + load.getTiming().minHedgeDelayMs()
            + computeTransferMs(stream, bundle));
  }

  /**
   * Returns whether the late {@code bundle} should go to the lane's validators. The view timer
   * replaces a leader that has stopped, so at first only one that seems to work is suspected.
   */
  boolean isEscalationDue(PendingStream stream, VerifiedBundle bundle) {
    Lane lane = lanes.get(stream.getLane());
    long unbatchedMs = stream.getUnbatchedMs(clock.getNowMs());
    long carriedBytes =
        (long)
            (Math.max(unbatchedMs, stream.getUnorderedMs(clock.getNowMs()))
                * load.getLaneRate(lane.getIndex()));
    boolean areCopiesAffordable =
        (long) lane.getCommittee().getSize() * bundle.getByteCount() <= carriedBytes
            && !(isLarge(bundle.getByteCount()) && lane.getTransferBackoffMs() > 0);
    boolean isLogRunning = progress.limitToRunningMs(unbatchedMs) > load.getTiming().roundTripMs();
    // In an overload, a large committee's copies on a first suspicion would slow a correct leader.
    return areCopiesAffordable
        && (stream.getHedgeCount() > 0
            || !load.isOverloaded()
            || lane.getCommittee().getSize() < Pacer.LARGE_COMMITTEE_SIZE)
        && (lane.getSilenceMs() < load.getTiming().minHedgeDelayMs()
            || (isLogRunning && (stream.getHedgeCount() > 0 || lane.getWaitingMs() == 0)));
  }

  /**
   * Returns how long the stream's lane may need for {@code cost} of its member. Nothing proves that
   * a leader has to throttle, so that counts in full only if most lanes agree.
   */
  private double computeQueueingMs(PendingStream stream, long cost, boolean isThrottled) {
    if (!isThrottled) {
      return Math.min(load.getTiming().targetDelayMs(), cost / load.getLaneRate(stream.getLane()));
    }
    int member = stream.getId().member();
    boolean isLogFull =
        progress.isRecovering()
            || (load.isCongested() && load.isOverloaded())
            || 2 * sender.countThrottlingLanes(member) > load.getActiveLaneCount();
    return Math.min(
        (isLogFull ? MAX_QUEUEING_TARGET_DELAYS : 1) * load.getTiming().targetDelayMs(),
        QUEUEING_FACTOR * cost / load.getFairRate(stream.getLane(), member));
  }

  /** Returns whether the lane's links may be busy with the chunks of {@code bundle}. */
  private boolean isInTransfer(PendingStream stream, VerifiedBundle bundle) {
    Lane lane = lanes.get(stream.getLane());
    return isLarge(bundle.getByteCount())
        && (lane.isBodyArriving() || lane.isDraining())
        && stream.getAssignedMs(clock.getNowMs())
            < Timing.computeMaxTransferMs(bundle.getByteCount());
  }

  /** Each hedge queues a copy on a link that may be the cause, so it doubles this time. */
  private static double computeTransferMs(PendingStream stream, VerifiedBundle bundle) {
    int byteCount = bundle.getByteCount();
    double transferMs =
        Math.scalb((double) byteCount / TRANSFER_BYTES_PER_MS, stream.getHedgeCount());
    return Timing.computeChunkingMs(byteCount)
        + Math.min(transferMs, Timing.computeMaxTransferMs(byteCount));
  }
}
