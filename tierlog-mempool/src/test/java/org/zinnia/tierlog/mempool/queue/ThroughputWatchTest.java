package org.zinnia.tierlog.mempool.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.dissemination.lane.Dissemination;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.dissemination.lane.LaneEnvironment;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

class ThroughputWatchTest {
  private static final int STEP_MS = 50;
  private static final int MAX_DURATION_MS = 120_000;

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
  private final Epoch epoch = fixture.start.epoch();
  private final Timing timing = epoch.getTiming();
  private final Lane lane = fixture.lanes.getFirst();
  private final LoadMeter load = new LoadMeter(fixture.clock, timing, 4, 1);
  private final ThroughputWatch watch =
      new ThroughputWatch(fixture.clock, epoch, lane, load, fixture.counters);
  private final Dissemination dissemination =
      new Dissemination(
          fixture.clock,
          fixture.outbox,
          fixture.random,
          fixture.store,
          fixture.misbehavior,
          new LaneEnvironment(
              epoch, fixture.lanes, _ -> {}, () -> false, () -> false, () -> false, () -> 0));
  private final VerifiedBundle bundle = fixture.cluster.createBundle(new StreamId(1, 0), 0, 1, 100);

  /** The queue is that of a watched bundle, since a leader need not announce one. */
  @Test
  void aLeaderWithAQueueThatCommitsNothingIsTooSlowAfterATargetDelay() {
    watch.tryWatchBundle(bundle);

    assertThat(measureTenureMs(0, true))
        .isBetween((long) timing.targetDelayMs(), timing.targetDelayMs() + 200L);
  }

  /** Bug 63: a leader on a slow machine was deposed as quickly as one that commits nothing. */
  @Test
  @ExpectedToFail(
      value =
          "Bug 62: a leader that is slow from the start looks like a correct one on a slow link",
      withExceptions = AssertionError.class)
  void aLeaderBelowTheInitialRateIsTooSlowOnlyIfItsQueuePersists() {
    assertThat(measureTenureMs(500, true)).isBetween(32L * timing.targetDelayMs(), 40_000L);
  }

  @Test
  void aLeaderAboveHalfOfTheInitialRateStays() {
    assertThat(measureTenureMs(2600, true)).isEqualTo(MAX_DURATION_MS);
  }

  @Test
  void aLeaderWithoutAQueueStaysAtAnyRate() {
    assertThat(measureTenureMs(100, false)).isEqualTo(MAX_DURATION_MS);
  }

  /** Bug 62: the least rate followed a leader down. */
  @Test
  void theEpochsPeakStillCountsLongAfterIt() {
    measureTenureMs(40_000, false);
    measureTenureMs(5000, false);

    assertThat(measureTenureMs(5000, true)).isBetween(32L * timing.targetDelayMs(), 40_000L);
  }

  /** Bug 1042. */
  @Test
  void aBatchThatIsNeverCommittedDoesNotEndTheWatch() {
    watch.tryWatchBundle(bundle);
    fixture.addBatch(0, bundle);

    assertThat(measureTenureMs(0, false))
        .isLessThan(2L * timing.laneTimeoutMs() + timing.targetDelayMs());
  }

  /** Returns after how long a leader that has bundles ordered at the given rate is too slow. */
  private long measureTenureMs(long costPerMs, boolean announcesQueue) {
    for (long elapsedMs = 0; elapsedMs < MAX_DURATION_MS; elapsedMs += STEP_MS) {
      if (announcesQueue) {
        load.onOverloadNotice();
      }
      if (costPerMs > 0) {
        watch.onCommitted(costPerMs * STEP_MS);
        load.recordBlock(
            fixture.clock.getNowMs(),
            List.of(new LoadMeter.OrderedCost(0, 2, costPerMs * STEP_MS)),
            true);
      }
      dissemination.poll();
      if (watch.pollSlowness(null)) {
        return elapsedMs;
      }
      fixture.clock.setTime(fixture.clock.getNowMs() + STEP_MS, 0);
    }
    return MAX_DURATION_MS;
  }
}
