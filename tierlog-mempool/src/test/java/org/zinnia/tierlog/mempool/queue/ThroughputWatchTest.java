package org.zinnia.tierlog.mempool.queue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.mempool.flow.FlowControl;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;

class ThroughputWatchTest {
  private static final int STEP_MS = 50;
  private static final int MAX_DURATION_MS = 120_000;

  @Test
  void aLeaderWithAQueueThatCommitsNothingIsTooSlowAfterATargetDelay() {
    assertThat(measureTenureMs(0)).isBetween(900L, 1100L);
  }

  /** Bug 63: a leader on a slow machine was deposed as quickly as one that commits nothing. */
  @Test
  void aLeaderBelowTheInitialRateIsTooSlowOnlyIfItsQueuePersists() {
    assertThat(measureTenureMs(500)).isBetween(29_000L, 40_000L);
  }

  @Test
  void aLeaderAboveHalfOfTheInitialRateStays() {
    assertThat(measureTenureMs(2600)).isEqualTo(MAX_DURATION_MS);
  }

  /**
   * Returns when a leader that always announces a queue, in a lane without earlier load, is slow.
   */
  private static long measureTenureMs(long committedCostPerMs) {
    Parameters parameters = Parameters.derive(154, 4, 1);
    LaneFixture fixture = new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
    FlowControl flow =
        new FlowControl(
            fixture.clock,
            fixture.store,
            fixture.listener,
            Timing.derive(parameters),
            parameters.laneWindowBytes(),
            1);
    ThroughputWatch watch = new ThroughputWatch(fixture.clock, flow, 0);
    for (long nowMs = 0; nowMs < MAX_DURATION_MS; nowMs += STEP_MS) {
      fixture.clock.setTime(nowMs, 0);
      flow.onOverloadNotice(0);
      watch.onCommitted(committedCostPerMs * STEP_MS);
      if (watch.poll(1, () -> 0)) {
        return nowMs;
      }
    }
    return MAX_DURATION_MS;
  }
}
