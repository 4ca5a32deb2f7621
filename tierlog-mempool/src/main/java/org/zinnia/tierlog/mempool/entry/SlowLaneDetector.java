package org.zinnia.tierlog.mempool.entry;

import java.util.List;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.FlowControl;

/**
 * Notices a lane whose leader announces a queue and orders very little. The other limits follow a
 * lane's measured rate, so a leader that has always been slow meets them.
 */
final class SlowLaneDetector {
  private static final int MIN_BYTES_PER_MS = 1000;

  /** A lane is slow once it is this many target delays behind the minimum rate. */
  private static final int MAX_LAG_TARGET_DELAYS = 4;

  private final StepClock clock;
  private final List<Lane> lanes;
  private final FlowControl flow;

  // By lane.
  private final long[] orderedByteCounts;
  private final long[] lagBytes;

  private long sampledMs;

  SlowLaneDetector(StepClock clock, List<Lane> lanes, FlowControl flow) {
    this.clock = clock;
    this.lanes = lanes;
    this.flow = flow;
    this.orderedByteCounts = new long[lanes.size()];
    this.lagBytes = new long[lanes.size()];
    this.sampledMs = clock.getNowMs();
  }

  /** Time in which tier 2 has not been running does not count against a lane. */
  void sampleLanes(LogProgress progress) {
    long elapsedMs =
        progress.isStalled() ? 0 : Math.min(clock.getNowMs() - sampledMs, flow.getTargetDelayMs());
    sampledMs = clock.getNowMs();
    for (Lane lane : lanes) {
      int index = lane.getIndex();
      long orderedBytes = lane.getOrderedByteCount() - orderedByteCounts[index];
      orderedByteCounts[index] = lane.getOrderedByteCount();
      lagBytes[index] =
          flow.isLaneOverloaded(index)
              ? Math.max(0, lagBytes[index] + elapsedMs * MIN_BYTES_PER_MS - orderedBytes)
              : 0;
    }
  }

  boolean isLaneSlow(Lane lane) {
    return lagBytes[lane.getIndex()] / MIN_BYTES_PER_MS
        > (long) MAX_LAG_TARGET_DELAYS * flow.getTargetDelayMs();
  }
}
