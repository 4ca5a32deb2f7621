package org.zinnia.tierlog.mempool.queue;

import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.Limits;

/** The time in which, as far as a validator can tell, its leader was able to propose bundles. */
final class ServiceClock {
  /**
   * The leader's window may be full once committed batches fill this share. Others are no excuse,
   * since the leader can make them up.
   */
  static final double FULL_WINDOW_SHARE = 0.5;

  /** A correct leader's links hold at most this much in chunks ahead of a batch. */
  private static final long MAX_EXCUSED_CHUNK_BYTES = 2L * Limits.MAX_BUNDLE_BYTES;

  private final StepClock clock;
  private final Lane lane;
  private final LoadMeter load;
  private double serviceMs;
  private long advancedMs;
  private long committedCost;

  /** A reading of the clock. */
  record Mark(double serviceMs, long chunkByteCount) {}

  ServiceClock(StepClock clock, Lane lane, LoadMeter load) {
    this.clock = clock;
    this.lane = lane;
    this.load = load;
  }

  void onCommitted(long cost) {
    committedCost += cost;
  }

  /**
   * Returns the present reading. A leader with a full window waits for tier 2, so then only what it
   * commits counts, at the time that the lane needs for it. A pause of this replica counts as one
   * round trip.
   */
  Mark advanceClock() {
    serviceMs +=
        lane.getCommittedCost() < FULL_WINDOW_SHARE * load.getLaneWindow(lane.getIndex())
            ? Math.min(
                clock.getNowMs() - advancedMs,
                load.getTiming().laneIntervalMs() + load.getTiming().roundTripMs())
            : Math.min(
                load.getTiming().roundTripMs(), committedCost / load.getLaneRate(lane.getIndex()));
    advancedMs = clock.getNowMs();
    committedCost = 0;
    return new Mark(serviceMs, lane.getChunkByteCount());
  }

  /**
   * Returns the time since {@code start}, less the transfer time of the chunks that have arrived.
   */
  double measureElapsedMs(Mark start) {
    Mark now = advanceClock();
    long chunkBytes =
        Math.min(now.chunkByteCount() - start.chunkByteCount(), MAX_EXCUSED_CHUNK_BYTES);
    return now.serviceMs() - start.serviceMs() - lane.computeTransferMs(chunkBytes);
  }
}
