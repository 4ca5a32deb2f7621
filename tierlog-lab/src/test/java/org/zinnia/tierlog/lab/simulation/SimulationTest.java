package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.server.ServerHooks;

class SimulationTest {
  private static final int SAMPLE_SIZE = 250;
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Test
  void everyInvariantHoldsInASampleOfSeeds() throws InterruptedException {
    Campaign.Summary summary =
        new Campaign(Scenario.Overrides.NONE, null).runSeeds(1, SAMPLE_SIZE, THREAD_COUNT);

    assertThat(summary.failures())
        .as("replay with: tierlog simulate --trace --seed SEED")
        .isEmpty();
    assertThat(summary.recoveryMs().count() + summary.slowNetworkRecoveryMs().count())
        .isEqualTo(SAMPLE_SIZE);
  }

  /** A backup from before the upgrade resumes under that version. */
  @Test
  void everyInvariantHoldsUnderThePreviousProtocolVersion() throws InterruptedException {
    Scenario.Overrides overrides =
        new Scenario.Overrides(
            null, null, null, false, false, false, false, ProtocolVersion.LATEST - 1);

    assertThat(new Campaign(overrides, null).runSeeds(1, 50, THREAD_COUNT).failures()).isEmpty();
  }

  @Test
  void everyInvariantHoldsWithAHundredMembers() {
    RunResult result =
        new Simulation(Scenario.draw(3, new Scenario.Overrides(100, 4, null, false, false)), null)
            .runScenario();

    assertThat(result.failure()).isNull();
  }

  /** Most members get only the header of a large batch, as a proposal without a body. */
  @Test
  void aRuleBreakingLeaderProposesLargeBatches() {
    ClusterSpec spec = ClusterSpec.create(13, 1, NetworkProfile.LOCAL);
    LiarPlan liars = new LiarPlan(List.of(Lie.BREAK_RULES), LiarPlan.Placement.EVEN);
    Scenario scenario =
        new Scenario(
            2,
            spec,
            1,
            500,
            96 << 10,
            List.of(FaultKind.SLOW_EXECUTION),
            2000,
            1000,
            false,
            liars,
            DiskLossChaos.Extent.NONE);

    assertThat(new Simulation(scenario, null).runScenario().failure()).isNull();
  }

  @Test
  void theRecoveryBoundDoesNotGrowWithTheMembership() {
    ClusterSpec spec = ClusterSpec.create(300, 12, Scenario.CONTINENTAL);

    assertThat(ProgressResumes.getBoundMs(spec.parameters())).isEqualTo(5000);
  }

  @Test
  void oneSeedGivesOneTrace() {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();

    RunResult first = runSeed(1, firstTrace::add);

    assertThat(runSeed(1, secondTrace::add)).isEqualTo(first);
    assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
    assertThat(runSeed(1, null)).isEqualTo(first);
    assertThat(runSeed(3, null).traceDigest()).isNotEqualTo(first.traceDigest());
  }

  @Test
  void aSummaryDoesNotDependOnTheThreadCount() throws InterruptedException {
    Scenario.Overrides overrides = new Scenario.Overrides(8, 2, null, false, false);

    assertThat(new Campaign(overrides, null).runSeeds(1, 8, 3))
        .isEqualTo(new Campaign(overrides, null).runSeeds(1, 8, 1));
  }

  @Test
  void anExceptionInAReplicaFailsTheRun() {
    ServerHooks hooks =
        Fixtures.rewriteMessages(
            _ -> {
              throw new IllegalStateException("planted");
            });
    ClusterSpec spec = Fixtures.addHooks(ClusterSpec.create(4, 1, NetworkProfile.LOCAL), hooks);

    RunResult result =
        new Simulation(
                new Scenario(
                    1,
                    spec,
                    1,
                    100,
                    0,
                    List.of(),
                    1000,
                    1000,
                    false,
                    LiarPlan.NONE,
                    DiskLossChaos.Extent.NONE),
                null)
            .runScenario();

    assertThat(result.failure().invariant()).isEqualTo("NoException");
    assertThat(result.failure().message()).contains("planted");
  }

  private static RunResult runSeed(long seed, Consumer<String> trace) {
    return new Simulation(Scenario.draw(seed, Scenario.Overrides.NONE), trace).runScenario();
  }
}
