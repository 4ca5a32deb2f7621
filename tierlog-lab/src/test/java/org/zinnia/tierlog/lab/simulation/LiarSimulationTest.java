package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.client.CorruptedLane;
import org.zinnia.tierlog.client.EvidenceFile;
import org.zinnia.tierlog.client.ProofFile;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.lab.cluster.LogReader;
import org.zinnia.tierlog.lab.liar.Deviation;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.simulation.LiarPlan.Placement;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.LaneEvidence;

/**
 * Each run also checks the safety invariants, the bound on stalls, and that everything is saved.
 */
class LiarSimulationTest {
  private static final long SEED = 1;
  private static final int ACTIVE_LANE_COUNT = 2;
  private static final int DURATION_MS = 12_000;
  private static final ClusterSpec SPEC = ClusterSpec.create(16, 4, Scenario.CONTINENTAL);

  static Stream<Arguments> listLies() {
    return Stream.of(
        Arguments.of(
            Lie.EQUIVOCATE,
            Placement.EVEN,
            List.of(
                Deviation.CONFLICTING_BLOCK, Deviation.CONFLICTING_BATCH, Deviation.INVALID_SHARE)),
        Arguments.of(
            Lie.EQUIVOCATE,
            Placement.PACKED,
            List.of(Deviation.CONFLICTING_BATCH, Deviation.CONFLICTING_COMMIT)),
        Arguments.of(Lie.BREAK_RULES, Placement.EVEN, List.of(Deviation.INVALID_CUT)),
        Arguments.of(Lie.CERTIFY_INVALID, Placement.EVEN, List.of(Deviation.INVALID_BATCH)),
        Arguments.of(
            Lie.WITHHOLD_DATA,
            Placement.EVEN,
            List.of(Deviation.WITHHELD_DATA, Deviation.FALSE_STATUS)),
        Arguments.of(Lie.WITHHOLD_DATA, Placement.PACKED, List.of(Deviation.WITHHELD_DATA)),
        Arguments.of(Lie.DELAY_PROPOSALS, Placement.EVEN, List.of(Deviation.DELAYED_MESSAGE)),
        Arguments.of(Lie.DELAY_TO_DEADLINES, Placement.EVEN, List.of(Deviation.DELAYED_MESSAGE)),
        Arguments.of(Lie.DELAY_PROPOSALS, Placement.PACKED, List.of(Deviation.DELAYED_MESSAGE)),
        Arguments.of(
            Lie.DEMAND_LEADER_CHANGE,
            Placement.EVEN,
            List.of(Deviation.FALSE_TIMEOUT_VOTE, Deviation.FALSE_VIEW_CLAIM)),
        Arguments.of(
            Lie.DEMAND_LEADER_CHANGE, Placement.PACKED, List.of(Deviation.FALSE_TIMEOUT_VOTE)),
        Arguments.of(
            Lie.CENSOR,
            Placement.EVEN,
            List.of(Deviation.CENSORED_BUNDLE, Deviation.CENSORED_LANE)),
        Arguments.of(Lie.CENSOR, Placement.PACKED, List.of(Deviation.CENSORED_BUNDLE)),
        Arguments.of(Lie.FALSIFY_REPLIES, Placement.EVEN, List.of(Deviation.FALSE_REPLY)),
        Arguments.of(Lie.FALSIFY_REPLIES, Placement.PACKED, List.of(Deviation.FALSE_REPLY)),
        Arguments.of(Lie.TWIN, Placement.EVEN, List.of(Deviation.TWIN_VOTE)),
        Arguments.of(Lie.TWIN, Placement.PACKED, List.of(Deviation.TWIN_VOTE)));
  }

  @ParameterizedTest
  @MethodSource("listLies")
  void honestMembersAreServedWithinFiveSeconds(
      Lie lie, Placement placement, List<Deviation> expected) {
    LiarSimulation.Result result =
        createSimulation(SPEC, lie, placement, SEED).runLiars(DURATION_MS);

    assertThat(result.deviationCounts().keySet()).containsAll(expected);
    assertThat(result.maxStallMs()).isLessThan(ProgressResumes.BOUND_MS);
    assertThat(result.computeWorstP99Ms()).isLessThan(ProgressResumes.BOUND_MS);
    if (placement == Placement.EVEN) {
      assertThat(result.listEvidence()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"EQUIVOCATE, fork", "TWIN, fork", "CERTIFY_INVALID, invalid_batch"})
  void corruptedLaneIsSuspendedOnEvidenceThatVerifiesOffline(
      Lie lie, String cause, @TempDir Path directory) throws IOException {
    LiarSimulation simulation = createSimulation(SPEC, lie, Placement.PACKED, SEED);
    LiarSimulation.Result result = simulation.runLiars(DURATION_MS);
    Epoch epoch = simulation.getCluster().getEpoch(0);
    Machine honest = simulation.getCluster().getHonestMachines().getFirst();
    Path file = directory.resolve("evidence.json");
    LogReader.collectEvidence(honest.getLog(), epoch.getClusterId()).getFirst().write(file);

    CorruptedLane lane = createVerifier(epoch).verifyEvidence((EvidenceFile) ProofFile.read(file));

    assertThat(lane.cause()).isEqualTo(cause);
    assertThat(result.liars()).containsAll(lane.committee()).containsAll(lane.doubleSigners());
    assertThat(Objects.requireNonNull(honest.getStatus()).suspendedLanes())
        .containsExactly(lane.lane());
  }

  /**
   * Only certificates of one rank name them, and the first conflict found may be of another kind.
   */
  @Test
  void someForksNameTheirDoubleSigners() {
    assertThat(LongStream.range(SEED, SEED + 4).boxed())
        .anySatisfy(
            seed -> {
              LiarSimulation simulation =
                  createSimulation(SPEC, Lie.EQUIVOCATE, Placement.PACKED, seed);
              LiarSimulation.Result result = simulation.runLiars(DURATION_MS / 2);
              LaneEvidence.Fork fork = (LaneEvidence.Fork) result.listEvidence().getFirst();
              assertThat(fork.findDoubleSigners(simulation.getCluster().getEpoch(0)))
                  .isNotEmpty()
                  .isSubsetOf(result.liars());
            });
  }

  @Test
  @ExpectedToFail(
      value = "Bug 62: evidence with certificates of different ranks names nobody",
      withExceptions = AssertionError.class)
  void everyForkNamesItsDoubleSigners() {
    for (long seed = SEED; seed < SEED + 96; seed++) {
      LiarSimulation simulation = createSimulation(SPEC, Lie.EQUIVOCATE, Placement.PACKED, seed);
      LaneEvidence fork = simulation.runLiars(DURATION_MS / 2).listEvidence().getFirst();

      assertThat(fork.findDoubleSigners(simulation.getCluster().getEpoch(0)))
          .as("seed %d", seed)
          .isNotEmpty();
    }
  }

  @Test
  void doubleSignersThatEvidenceNamesAreBarredInTheNextEpoch() {
    assertThat(
            LongStream.range(SEED, SEED + 4)
                .boxed()
                .filter(LiarSimulationTest::checkBarredMembers)
                .findFirst())
        .isPresent();
  }

  /** Returns whether the evidence of epoch 0 names any member. */
  private static boolean checkBarredMembers(long seed) {
    LiarSimulation simulation =
        createSimulation(SPEC.withEpochDurationMs(8000), Lie.EQUIVOCATE, Placement.PACKED, seed);
    LiarSimulation.Result result = simulation.runLiars(DURATION_MS / 2);
    Cluster cluster = simulation.getCluster();
    List<Integer> named =
        result.listEvidence().stream()
            .filter(evidence -> evidence.getEngine().epoch() == 0)
            .flatMap(evidence -> evidence.findDoubleSigners(cluster.getEpoch(0)).stream())
            .toList();

    assertThat(cluster.getEpoch(1).getBarredMembers()).hasSameElementsAs(named);
    return !named.isEmpty();
  }

  @Test
  void evidenceThatShowsNoConflictOrIsOfAnotherClusterIsRejected() {
    LiarSimulation simulation = createSimulation(SPEC, Lie.EQUIVOCATE, Placement.PACKED, SEED);
    LaneEvidence.Fork fork =
        (LaneEvidence.Fork) simulation.runLiars(DURATION_MS / 2).listEvidence().getFirst();
    Epoch epoch = simulation.getCluster().getEpoch(0);
    ReceiptVerifier verifier = createVerifier(epoch);
    LaneEvidence repeated = new LaneEvidence.Fork(fork.lower(), fork.lower(), List.of());

    assertThatThrownBy(
            () ->
                verifier.verifyEvidence(
                    new EvidenceFile(epoch.getClusterId(), repeated, List.of())))
        .hasMessageContaining("does not prove");
    assertThatThrownBy(() -> verifier.verifyEvidence(new EvidenceFile(Hash.ZERO, fork, List.of())))
        .hasMessageContaining("is of cluster");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void slowTopLayerLeaderDoesNotShieldTheOnlyLanesCensor(long seed) {
    LiarPlan plan = new LiarPlan(List.of(Lie.CENSOR, Lie.DELAY_PROPOSALS), Placement.EVEN);

    LiarSimulation.Result result =
        new LiarSimulation(ClusterSpec.create(10, 1, Scenario.CONTINENTAL), plan, seed, null)
            .runLiars(DURATION_MS);

    assertThat(result.deviationCounts()).containsKey(Deviation.CENSORED_BUNDLE);
    assertThat(result.computeWorstP99Ms()).isLessThan(DURATION_MS);
  }

  /** Bug 60: a suspended lane commits no nonce, so its members cannot recover in it. */
  @Test
  void memberOfASuspendedLaneIsActiveAfterARestart() {
    LiarSimulation simulation = createSimulation(SPEC, Lie.CERTIFY_INVALID, Placement.PACKED, SEED);
    int lane = simulation.runLiars(DURATION_MS / 2).listEvidence().getFirst().getEngine().lane();
    Cluster cluster = simulation.getCluster();
    Machine member =
        cluster
            .getMachines()
            .get(cluster.getEpoch(0).getCommittees().get(lane).getMembers().getLast());

    member.killProcess();
    member.startProcess();
    cluster.getScheduler().runFor(4000);

    assertThat(member.getStatus().isActive()).isTrue();
    assertThat(member.getStatus().isLaneActive()).isTrue();
  }

  @Test
  void leaderThatOmitsEvidenceIsReplaced() {
    LiarSimulation.Result result =
        LongStream.iterate(SEED, seed -> seed + 1)
            .mapToObj(seed -> createSimulation(SPEC, Lie.CERTIFY_INVALID, Placement.PACKED, seed))
            .filter(simulation -> isFirstLeaderLying(simulation.getCluster()))
            .findFirst()
            .orElseThrow()
            .runLiars(DURATION_MS);

    assertThat(result.deviationCounts()).containsKey(Deviation.SUPPRESSED_EVIDENCE);
    assertThat(result.listEvidence()).hasSize(1);
  }

  /**
   * A run proves nothing, and is replaced, if the reshuffle corrupts the same lane again or gives
   * it no stream.
   */
  @Test
  void nextEpochRestoresASuspendedLane() {
    assertThat(LongStream.range(SEED, SEED + 10).filter(this::checkLaneIsRestored).limit(3))
        .hasSize(3);
  }

  /** Returns false if the run cannot show it. */
  private boolean checkLaneIsRestored(long seed) {
    LiarSimulation simulation =
        createSimulation(SPEC.withEpochDurationMs(10_000), Lie.EQUIVOCATE, Placement.PACKED, seed);
    LiarSimulation.Result result = simulation.runLiars(DURATION_MS);
    EngineId suspended = result.listEvidence().getFirst().getEngine();

    assertThat(suspended.epoch()).isZero();
    Epoch next = simulation.getCluster().getEpoch(1);
    boolean hasStream =
        simulation.getCluster().getClients().stream()
            .map(SimulatedClient::getStream)
            .anyMatch(
                stream ->
                    (next.getLane(stream.member()) + stream.stream()) % ACTIVE_LANE_COUNT
                        == suspended.lane());
    if (!hasStream || simulation.getCluster().isCorrupted(new EngineId(1, suspended.lane()))) {
      return false;
    }
    assertThat(
            result.blocks().stream()
                .filter(block -> block.getCheckpoint().epoch() == 1)
                .flatMap(
                    block ->
                        block.runs().stream()
                            .map(run -> block.batches().get(run.batchIndex()).lane())))
        .contains(suspended.lane());
    return true;
  }

  @ParameterizedTest
  @EnumSource(
      value = Lie.class,
      names = {"EQUIVOCATE", "WITHHOLD_DATA", "DEMAND_LEADER_CHANGE", "CENSOR"})
  void logStaysLiveWithAllButOneCommitteeCorrupted(Lie lie) {
    LiarSimulation simulation =
        createSimulation(
            ClusterSpec.create(21, 3, Scenario.CONTINENTAL), lie, Placement.SPREAD, SEED);
    LiarSimulation.Result result = simulation.runLiars(DURATION_MS);

    assertThat(simulation.getCluster().getEpoch(0).getCommittees())
        .filteredOn(committee -> isCorrupted(committee, result))
        .hasSize(2);
    assertThat(result.deviationCounts()).isNotEmpty();
    assertThat(result.latenciesMs()).allMatch(latencies -> latencies.getTotalCount() > 0);
  }

  private static boolean isCorrupted(ValidatorSet committee, LiarSimulation.Result result) {
    return result.liars().stream().filter(committee::contains).count()
        > Quorums.getFaultTolerance(committee.getSize());
  }

  private static boolean isFirstLeaderLying(Cluster cluster) {
    return !cluster
        .getMachines()
        .get(cluster.getEpoch(0).getValidators().getLeader(View.FIRST))
        .isHonest();
  }

  private static ReceiptVerifier createVerifier(Epoch epoch) {
    return new ReceiptVerifier(epoch.getGenesis(), SimulatedKeys.CRYPTO);
  }

  private static LiarSimulation createSimulation(
      ClusterSpec spec, Lie lie, Placement placement, long seed) {
    return new LiarSimulation(spec, new LiarPlan(List.of(lie), placement), seed, null);
  }
}
