package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** Member 0 leads tier 2 through hubs, on a network with a round trip of 154 ms. */
class UplinkMonitorTest {
  private final SigningCluster cluster = new SigningCluster(120, 12);
  private final StepClock clock = new StepClock(0, 0);
  private final EngineConfig config =
      new EngineConfig(
          cluster.getEpoch().getValidators(),
          0,
          cluster.getVoteSigner(0),
          100,
          Timing.derive(Parameters.derive(154, 4, 12)));
  private final UplinkMonitor monitor = new UplinkMonitor(config, clock);
  private long height;

  /** An overload delays the first vote by up to 40 ms, and a throttled link by 70 ms or more. */
  @ParameterizedTest
  @CsvSource({"40, false", "70, true"})
  void aLastingDelayOfTheFirstVoteCountsOnlyAboveThatOfAnOverload(int delayMs, boolean isSlow) {
    runRound(0);
    while (clock.getNowMs() < 2L * config.getSilenceTimeoutMs()) {
      runRound(delayMs);
    }

    assertThat(monitor.isUplinkSlow()).isEqualTo(isSlow);
  }

  private void runRound(int delayMs) {
    monitor.onVote(0, ++height);
    clock.setTime(clock.getNowMs() + delayMs, 0);
    monitor.isUplinkSlow();
    monitor.onVote(1, height);
  }
}
