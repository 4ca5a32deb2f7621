package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** Member 0 leads, and has delivered a batch in each interval for three seconds. */
class UplinkRateMonitorTest {
  private static final int INTERVAL_MS = 30;
  private static final int BATCH_BYTES = 100_000;

  private final StepClock clock = new StepClock(0, 0);
  private final EngineConfig config =
      new EngineConfig(
          new SigningCluster(4, 1).getEpoch().getCommittees().getFirst(),
          0,
          new SigningCluster(4, 1).getVoteSigner(0),
          INTERVAL_MS,
          Timing.derive(Parameters.derive(154, 4, 1)));
  private final UplinkRateMonitor monitor = new UplinkRateMonitor(config, clock);
  private long proposedHeight;
  private long deliveredHeight;

  UplinkRateMonitorTest() {
    runLane(3000, INTERVAL_MS, INTERVAL_MS);
  }

  @Test
  void aTenthOfTheRateIsDetectedWellWithinTheViewTimer() {
    runLane(config.baseTimeoutMs() * 2 / 3, INTERVAL_MS, 10 * INTERVAL_MS);

    assertThat(monitor.isUplinkSlow()).isTrue();
  }

  @Test
  void theQueueOfAnOverloadDoesNotCount() {
    runLane(3000, INTERVAL_MS / 5, INTERVAL_MS);

    assertThat(monitor.isUplinkSlow()).isFalse();
  }

  @Test
  void aPauseOfTheLeaderDoesNotCount() {
    monitor.onVote(0, ++proposedHeight, BATCH_BYTES);
    clock.setTime(clock.getNowMs() + config.baseTimeoutMs(), 0);
    monitor.poll();

    assertThat(monitor.isUplinkSlow()).isFalse();
  }

  @Test
  void aLinkThatChunksOccupyDoesNotCount() {
    monitor.resetRate();
    runLane(3000, INTERVAL_MS, Integer.MAX_VALUE);

    assertThat(monitor.isUplinkSlow()).isFalse();
  }

  private void runLane(int durationMs, int proposalIntervalMs, int deliveryIntervalMs) {
    for (int elapsedMs = 1; elapsedMs <= durationMs; elapsedMs++) {
      clock.setTime(clock.getNowMs() + 1, 0);
      if (elapsedMs % proposalIntervalMs == 0) {
        monitor.onVote(0, ++proposedHeight, BATCH_BYTES);
      }
      if (elapsedMs % deliveryIntervalMs == 0) {
        monitor.onVote(1, ++deliveredHeight, BATCH_BYTES);
      }
      monitor.poll();
    }
  }
}
