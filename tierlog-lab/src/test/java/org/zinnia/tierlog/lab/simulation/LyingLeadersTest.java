package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;

/** A third of each committee lies, with every first leader, while all honest members submit. */
class LyingLeadersTest {
  private static final ClusterSpec SPEC = ClusterSpec.create(28, 4, Scenario.CONTINENTAL);
  private static final int DURATION_MS = 10_000;
  private static final int INSTRUCTIONS_PER_S = 3000;

  @ParameterizedTest
  @CsvSource({
    "DELAY_PROPOSALS, 1", "DELAY_PROPOSALS, 2", "DELAY_PROPOSALS, 3",
    "EQUIVOCATE, 1", "EQUIVOCATE, 2", "EQUIVOCATE, 3",
    "WITHHOLD_DATA, 1", "WITHHOLD_DATA, 2", "CENSOR, 1"
  })
  void membersAreServedWithinFiveSecondsAndAnHonestTopLayerLeaderStays(Lie lie, long seed) {
    LiarSimulation simulation =
        new LiarSimulation(SPEC, new LiarPlan(List.of(lie), LiarPlan.Placement.EVEN), seed, null);

    LiarSimulation.Result result = simulation.runLiars(DURATION_MS, INSTRUCTIONS_PER_S);

    assertThat(result.maxStallMs()).isLessThan(ProgressResumes.BOUND_MS);
    assertThat(result.computeWorstP99Ms()).isLessThan(ProgressResumes.BOUND_MS);
    List<Integer> leaders =
        result.blocks().stream()
            .map(block -> block.proposal().getView())
            .distinct()
            .map(simulation.getCluster().getEpoch(0).getValidators()::getLeader)
            .toList();
    assertThat(leaders.subList(0, leaders.size() - 1)).isSubsetOf(result.liars());
  }
}
