package org.zinnia.tierlog.mempool.queue;

import java.util.function.LongSupplier;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.mempool.flow.FlowControl;

/**
 * Checks a lane leader's overload notices, which keep streams on its lane. A correct leader with a
 * queue commits at least the load that the lane carried without one. The watch estimates how long
 * that load would be waiting by now. See journal/peer-budgets.md.
 *
 * <p>A leader that holds a risen load at the earlier one looks like a correct leader on a slow
 * machine or link. It is replaced too, but so late that the view changes do not add to an overload.
 */
final class ThroughputWatch {
  private static final int MAX_SUSTAINED_LAG_TARGET_DELAYS = 32;

  private final StepClock clock;
  private final FlowControl flow;
  private final int lane;
  private int watchedLeader = -1;
  private long polledMs;
  private double lagMs;
  private double sustainedLagMs;

  ThroughputWatch(StepClock clock, FlowControl flow, int lane) {
    this.clock = clock;
    this.flow = flow;
    this.lane = lane;
  }

  void onCommitted(long cost) {
    lagMs -= cost / flow.getMinRate(lane);
    sustainedLagMs -= cost / flow.getMinSustainedRate();
  }

  /**
   * Returns whether the leader is a target delay behind. While that much awaits its order, the
   * leader owes nothing.
   */
  boolean poll(int leader, LongSupplier backlogCost) {
    long elapsedMs = clock.getNowMs() - polledMs;
    if (leader == watchedLeader) {
      lagMs = advanceLagMs(lagMs, elapsedMs, flow.getMinRate(lane), backlogCost);
      sustainedLagMs =
          advanceLagMs(sustainedLagMs, elapsedMs, flow.getMinSustainedRate(), backlogCost);
    } else {
      lagMs = 0;
      sustainedLagMs = 0;
    }
    watchedLeader = leader;
    polledMs = clock.getNowMs();
    return lagMs > flow.getTargetDelayMs()
        || sustainedLagMs > MAX_SUSTAINED_LAG_TARGET_DELAYS * flow.getTargetDelayMs();
  }

  private double advanceLagMs(
      double previousMs, long elapsedMs, double minRate, LongSupplier backlogCost) {
    boolean isOwing =
        flow.isLaneOverloaded(lane)
            && !flow.isCpuSaturated()
            && backlogCost.getAsLong() < minRate * flow.getTargetDelayMs();
    return Math.max(0, previousMs + (isOwing ? elapsedMs : -elapsedMs));
  }
}
