package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/** Bug 118: an idle log certifies states at the rate of its empty blocks. All times are virtual. */
class IdleLeaderTest {
  @ParameterizedTest
  @CsvSource({"10, 1000", "10, 5000", "10, 12000", "100, 12000", "10, 60000", "6000, 7000"})
  void aHealthyLeaderOfAnIdleLogStays(int blockIntervalMs, int blockTimeoutMs) {
    ClusterSpec spec = ClusterSpec.create(4, 1, Scenario.CONTINENTAL);
    Parameters defaults = spec.parameters();
    Parameters parameters =
        new Parameters(
            defaults.roundTripMs(),
            defaults.laneIntervalMs(),
            blockIntervalMs,
            defaults.laneTimeoutMs(),
            blockTimeoutMs,
            defaults.resendTimeoutMs() + 2 * blockIntervalMs,
            defaults.bundleLingerMs(),
            defaults.laneWindowBytes(),
            defaults.epochDurationMs(),
            defaults.leaderRegion());
    Cluster cluster =
        Fixtures.startCluster(spec.withParameters(parameters), Invariant::createSafetyInvariants);
    cluster.addObserver(new NoViewChange());

    cluster.getScheduler().runFor(240_000);

    assertThat(cluster.getMachines().getFirst().getStatus().checkpoint().executedHeight())
        .isGreaterThan(8);
  }
}
