package org.zinnia.tierlog.core.lane;

import java.util.function.LongSupplier;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.flow.FlowControl;

/**
 * Checks a lane leader's overload notices, which keep streams on its lane. A correct leader with a
 * queue commits at least the load that the lane carried without one. The watch estimates how long
 * that load would be waiting by now. See journal/peer-budgets.md.
 */
final class ThroughputWatch {
  private final StepClock clock;
  private final FlowControl flow;
  private final int lane;
  private int watchedLeader = -1;
  private long polledMs;
  private double lagMs;

  ThroughputWatch(StepClock clock, FlowControl flow, int lane) {
    this.clock = clock;
    this.flow = flow;
    this.lane = lane;
  }

  void onCommitted(long cost) {
    lagMs -= cost / flow.getMinRate(lane);
  }

  /**
   * Returns whether the leader is a target delay behind. While that much awaits its order, the
   * leader owes nothing.
   */
  boolean poll(int leader, LongSupplier backlogCost) {
    long elapsedMs = clock.getNowMs() - polledMs;
    boolean isOwing =
        flow.isLaneOverloaded(lane)
            && !flow.isCpuSaturated()
            && backlogCost.getAsLong() < flow.getMinRate(lane) * flow.getTargetDelayMs();
    lagMs = leader == watchedLeader ? Math.max(0, lagMs + (isOwing ? elapsedMs : -elapsedMs)) : 0;
    watchedLeader = leader;
    polledMs = clock.getNowMs();
    return lagMs > flow.getTargetDelayMs();
  }
}
