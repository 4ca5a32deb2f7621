package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.lab.liar.Deviation;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.simulation.LiarPlan.Placement;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;

/** Lane leaders forge what their validators and the entry replicas judge them by. */
class ForgingLeaderTest {
  private static final int DURATION_MS = 15_000;

  /** Bug 1041. */
  @ParameterizedTest
  @CsvSource({"OVERFILL_LANE, 1", "OVERFILL_LANE, 2", "CLEAR_SIGNERS, 1", "CLEAR_SIGNERS, 2"})
  void theOnlyLaneCertifiesNothingThatNoBlockMayOrder(Lie lie, long seed) {
    LiarSimulation.Result result = runLiars(4, 1, lie, Placement.SPREAD, seed);

    assertThat(result.deviationCounts())
        .containsKey(Deviation.UNANNOUNCED_BATCH)
        .doesNotContainKey(Deviation.OVERSIZED_COMMIT);
    assertThat(result.computeWorstP99Ms()).isLessThan(ProgressResumes.BOUND_MS);
    assertThat(countTopLayerViews(result)).isOne();
  }

  /** Bug 1041: every leader of tier 2 was deposed for leaving that commit out. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void anOversizedCommitOfACorruptedCommitteeCostsOnlyItsLane(long seed) {
    LiarSimulation.Result result = runLiars(13, 3, Lie.OVERFILL_LANE, Placement.PACKED, seed);

    assertThat(result.deviationCounts()).containsKey(Deviation.OVERSIZED_COMMIT);
    assertThat(result.computeWorstP99Ms()).isLessThan(ProgressResumes.BOUND_MS);
    assertThat(countTopLayerViews(result)).isOne();
  }

  /** Bug 1042. Each lying leader in a row costs its own time. */
  @ParameterizedTest
  @CsvSource({
    "FORGE_BATCHES, 4, 1",
    "FORGE_BATCHES, 4, 2",
    "FORGE_BATCHES, 4, 3",
    "FORGE_BATCHES, 4, 4",
    "FORGE_BATCHES, 7, 1",
    "FORGE_BATCHES, 7, 2",
    "FORGE_BACKLOG, 4, 1",
    "FORGE_BACKLOG, 4, 2",
    "FORGE_BACKLOG, 7, 1"
  })
  void sideBatchesDoNotExcuseTheOnlyLeader(Lie lie, int memberCount, long seed) {
    LiarSimulation.Result result = runLiars(memberCount, 1, lie, Placement.SPREAD, seed);

    assertThat(result.deviationCounts()).containsKey(Deviation.FORGED_BATCH);
    assertThat(result.maxStallMs()).isLessThan(ProgressResumes.BOUND_MS);
    assertThat(result.computeWorstP99Ms()).isLessThan(2L * ProgressResumes.BOUND_MS);
  }

  private static long countTopLayerViews(LiarSimulation.Result result) {
    return result.blocks().stream().map(block -> block.proposal().getView()).distinct().count();
  }

  private static LiarSimulation.Result runLiars(
      int memberCount, int laneCount, Lie lie, Placement placement, long seed) {
    ClusterSpec spec =
        ClusterSpec.create(memberCount, laneCount, Scenario.CONTINENTAL).withSmallestLaneWindow();
    return new LiarSimulation(spec, new LiarPlan(List.of(lie), placement), seed, null)
        .runLiars(DURATION_MS);
  }
}
