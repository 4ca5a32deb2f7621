package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** Member 0 leads tier 2 on a network with a round trip of 154 ms. 120 members have hubs. */
class UplinkMonitorTest {
  private static final int NEAR_MEMBER = 1;
  private static final int DISTANT_MEMBER = 2;
  private static final int DISTANT_DELAY_MS = 80;

  private final StepClock clock = new StepClock(0, 0);
  private EngineConfig config;
  private UplinkMonitor monitor;
  private long height;

  /** An overload delays the first vote by up to 40 ms, and a throttled link by 70 ms or more. */
  @ParameterizedTest
  @CsvSource({"120, 40, false", "120, 70, true", "12, 40, false", "12, 70, true"})
  void aLastingDelayOfTheFirstVoteCountsOnlyAboveThatOfAnOverload(
      int memberCount, int delayMs, boolean isSlow) {
    createMonitor(memberCount);
    runRound(NEAR_MEMBER, 0);
    while (clock.getNowMs() < 2L * config.getSilenceTimeoutMs()) {
      runRound(NEAR_MEMBER, delayMs);
    }

    assertThat(monitor.isUplinkSlow()).isEqualTo(isSlow);
  }

  @Test
  void withoutHubsTheFailureOfTheOnlyNearValidatorIsNoSlowLink() {
    createMonitor(12);
    runRound(NEAR_MEMBER, 0);
    while (clock.getNowMs() < 2L * config.getSilenceTimeoutMs()) {
      runRound(DISTANT_MEMBER, DISTANT_DELAY_MS);
    }

    assertThat(monitor.isUplinkSlow()).isFalse();
  }

  @Test
  void withoutHubsALiarCannotFeignASlowLinkWithALateFirstVote() {
    createMonitor(12);
    runRound(NEAR_MEMBER, 0);
    while (clock.getNowMs() < 2L * config.getSilenceTimeoutMs()) {
      runRound(NEAR_MEMBER, DISTANT_DELAY_MS - 10);
      deliverVote(DISTANT_MEMBER, 10);
    }

    assertThat(monitor.isUplinkSlow()).isFalse();
  }

  @Test
  void withoutHubsTheLateVotesOfABusyLeaderAreNoSlowLink() {
    createMonitor(12);
    clock.setQueueDelayUs(StepClock.BUSY_QUEUE_DELAY_US);
    runRound(NEAR_MEMBER, 0);
    while (clock.getNowMs() < 2L * config.getSilenceTimeoutMs()) {
      runRound(NEAR_MEMBER, 70);
    }

    assertThat(monitor.isUplinkSlow()).isFalse();
  }

  private void createMonitor(int memberCount) {
    int committeeCount = memberCount / 10;
    SigningCluster cluster = new SigningCluster(memberCount, committeeCount);
    config =
        new EngineConfig(
            cluster.getEpoch().getValidators(),
            0,
            cluster.getVoteSigner(0),
            100,
            Timing.derive(Parameters.derive(154, 4, committeeCount)));
    clock.setQueueDelayUs(0);
    monitor = new UplinkMonitor(config, clock);
  }

  private void runRound(int member, int delayMs) {
    monitor.onVote(0, ++height);
    deliverVote(member, delayMs);
  }

  private void deliverVote(int member, int delayMs) {
    clock.setTime(clock.getNowMs() + delayMs, 0);
    monitor.isUplinkSlow();
    monitor.onVote(member, height);
  }
}
