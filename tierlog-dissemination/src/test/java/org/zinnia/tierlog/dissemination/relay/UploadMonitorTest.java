package org.zinnia.tierlog.dissemination.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class UploadMonitorTest {
  private static final int BATCH_BYTES = 1 << 20;
  private static final int PATH_ROUND_TRIP_MS = 60;

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(7, 1), RecoveryMarker.NONE);
  private final Epoch epoch = fixture.start.epoch();
  private final EngineId engine = epoch.getCommittees().getFirst().getEngine();
  private final UploadMonitor monitor =
      new UploadMonitor(fixture.clock, fixture.outbox, epoch.getTiming(), engine);

  @Test
  void aLongPathIsNoQueue() {
    probeReceivers(0, 0, 0, 0, 0);
    assertThat(monitor.computeQueueDelayMs()).isZero();
  }

  @Test
  void onlyAMajorityOfLateEchoesIsAQueueAndItExpires() {
    probeReceivers(0, 0, 0, 0);
    probeReceivers(0, 0, 90, 90);
    assertThat(monitor.computeQueueDelayMs()).isZero();
    probeReceivers(0, 50, 70, 90);
    assertThat(monitor.computeQueueDelayMs()).isEqualTo(50);
    setTime(fixture.clock.getNowMs() + epoch.getTiming().laneTimeoutMs());
    assertThat(monitor.computeQueueDelayMs()).isZero();
  }

  @Test
  void echoesAfterAnOutageOrWithoutAProbeAreIgnored() {
    probeReceivers(10_000, 10_000);
    monitor.onEcho(3, new DisseminationMessage.RelayEcho(engine, 0));
    assertThat(monitor.computeQueueDelayMs()).isZero();
  }

  @Test
  void smallBatchesAreRarelyProbed() {
    for (int count = 0; count < 100; count++) {
      monitor.beforePush(List.of(1, 2), 1000);
    }
    assertThat(fixture.countSentMessages()).isOne();
  }

  /** Probes members 1, 2 and so on, whose echoes are late by the ascending {@code delaysMs}. */
  private void probeReceivers(int... delaysMs) {
    long sentMs = fixture.clock.getNowMs();
    for (int index = 0; index < delaysMs.length; index++) {
      monitor.beforePush(List.of(index + 1), BATCH_BYTES);
    }
    for (int index = 0; index < delaysMs.length; index++) {
      setTime(sentMs + PATH_ROUND_TRIP_MS + delaysMs[index]);
      monitor.onEcho(index + 1, new DisseminationMessage.RelayEcho(engine, sentMs));
    }
  }

  private void setTime(long nowMs) {
    fixture.clock.setTime(nowMs, nowMs);
  }
}
