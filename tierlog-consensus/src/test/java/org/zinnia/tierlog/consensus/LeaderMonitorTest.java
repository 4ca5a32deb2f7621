package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.consensus.ValidatorFixture.TIMEOUT_MS;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.consensus.message.EngineMessage.Keepalive;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;

class LeaderMonitorTest {
  private static final int KEEPALIVE_TIMEOUT_MS = TIMEOUT_MS / 3;

  /** The leader's clock has another origin. */
  private static final long LEADER_CLOCK_OFFSET_MS = 1_000_000;

  private final ValidatorFixture fixture =
      new ValidatorFixture(new SigningCluster(4, 1), Tier.LANE, 1);
  private final StepClock clock = fixture.clock;
  private final LeaderLimits limits = new LeaderLimits(fixture.config, clock);
  private final SchedulingMonitor scheduling = new SchedulingMonitor(limits);
  private final LeaderMonitor monitor = new LeaderMonitor(limits, scheduling);

  @ParameterizedTest
  @CsvSource({"0, 1, 0", "0, 3, 0", "50, 1, 100"})
  void aSilentLeaderGetsAThirdOfATimeout(int paceMs, int factor, int expectedExtraMs) {
    clock.setPaceMs(paceMs);
    receiveKeepalive(0, 0);

    while (!pollSilence(factor)) {
      advanceTime(1);
    }

    assertThat(clock.getNowMs()).isEqualTo((long) factor * KEEPALIVE_TIMEOUT_MS + expectedExtraMs);
  }

  @Test
  void theTimeoutDoesNotGrowWithTheDistance() {
    EngineConfig global =
        new EngineConfig(
            fixture.config.validators(),
            fixture.config.self(),
            fixture.config.signer(),
            50,
            Timing.derive(Parameters.derive(350, 4, 1)));

    assertThat(new LeaderLimits(global, clock).getKeepaliveTimeoutMs()).isBetween(200, 260);
  }

  @Test
  void aConstantDelayIsNotLate() {
    assertThat(isLateWithin(10_000, _ -> 5000)).isFalse();
  }

  @Test
  void aDelayThatGrowsIsLateAlthoughKeepalivesArrive() {
    assertThat(isLateWithin(4 * KEEPALIVE_TIMEOUT_MS, elapsedMs -> elapsedMs / 3)).isTrue();
  }

  @Test
  void repeatedRouteChangesDoNotAddUp() {
    assertThat(isLateWithin(60_000, elapsedMs -> 130 * (elapsedMs / 10_000))).isFalse();
  }

  @Test
  void aStallOfThisProcessDoesNotCountAsSilence() {
    receiveKeepalive(0, 0);
    pollSilence(1);
    advanceTime(TIMEOUT_MS);
    assertThat(pollSilence(1)).isFalse();
    assertThat(scheduling.isResumingFromStall()).isTrue();
    assertThat(scheduling.getLagMs()).isZero();

    for (int elapsedMs = 0; elapsedMs < KEEPALIVE_TIMEOUT_MS; elapsedMs++) {
      advanceTime(1);
      pollSilence(1);
    }
    assertThat(pollSilence(1)).isTrue();
  }

  @Test
  void aLostConnectionCountsAsSilenceUntilTheLeaderCommits() {
    monitor.onConnectionLost();
    assertThat(pollSilence(4)).isTrue();
    monitor.onProgress();
    assertThat(pollSilence(1)).isFalse();
  }

  @Test
  void aLeaderIsSlowOnlyComparedWithThisValidator() {
    runThrottled();
    int throttledLagMs = scheduling.getLagMs();
    receiveKeepalive(0, throttledLagMs);
    assertThat(monitor.isLeaderSlow()).isFalse();

    isLateWithin(3000, _ -> 0);
    receiveKeepalive(0, throttledLagMs);
    assertThat(monitor.isLeaderSlow()).isTrue();
  }

  @Test
  void aColdOrOverloadedClusterToleratesALagOfItsPace() {
    clock.setPaceMs(150);
    receiveKeepalive(0, 150);
    assertThat(monitor.isLeaderSlow()).isFalse();
  }

  @Test
  void successorsThatAreAsSlowStayUntilOneHasBeenFast() {
    receiveKeepalive(0, 20);
    monitor.onNewView();
    receiveKeepalive(0, 20);
    assertThat(monitor.isLeaderSlow()).isFalse();

    isLateWithin(5 * TIMEOUT_MS, _ -> 0);
    receiveKeepalive(0, 20);
    assertThat(monitor.isLeaderSlow()).isTrue();
  }

  /** Lets this process run for 12 of each 30 ms. */
  private void runThrottled() {
    for (int elapsedMs = 0; elapsedMs < 3000; elapsedMs++) {
      advanceTime(1);
      if (clock.getNowMs() % 30 < 12) {
        scheduling.poll();
      }
    }
  }

  /** Delivers a keepalive in each millisecond, with the delay for the time that has elapsed. */
  private boolean isLateWithin(int durationMs, IntUnaryOperator delayMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      advanceTime(1);
      receiveKeepalive(delayMs.applyAsInt(elapsedMs), 0);
      if (pollSilence(1)) {
        return true;
      }
    }
    return false;
  }

  private void receiveKeepalive(int delayMs, int lagMs) {
    long sentMs = LEADER_CLOCK_OFFSET_MS + clock.getNowMs() - delayMs;
    monitor.onKeepalive(
        new Keepalive(fixture.validators.getEngine(), View.FIRST, sentMs, lagMs, false));
  }

  private boolean pollSilence(int factor) {
    scheduling.poll();
    return monitor.pollSilence(factor);
  }

  private void advanceTime(int delayMs) {
    clock.setTime(clock.getNowMs() + delayMs, 0);
  }
}
