package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.protocol.log.StreamId;

/** Backlogs on links that are far slower than a lane's initial rate. The machines are idle. */
class SlowLinkTest {
  private static final int SEED_COUNT = 3;

  /** Bug 56: answers to fetches delayed the pushes, so that most batches arrived twice. */
  @Test
  void backlogIsNotSustainedByDuplicates() {
    double meanDuplicatePercent =
        LongStream.rangeClosed(1, SEED_COUNT)
            .mapToDouble(seed -> runSplit(30, seed).duplicatePercent())
            .average()
            .orElseThrow();

    assertThat(meanDuplicatePercent).isLessThan(20);
  }

  /**
   * Bug 56: the initial rate flooded the links. They carry about twice the load, so the backlog of
   * 10 s takes about as long again.
   */
  @Test
  void backlogOfASplitDrainsWithoutALoopOfLeaders() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      LoadResult result = runSplit(15, seed);

      assertThat(result.unsavedCount()).as("seed %d", seed).isZero();
      assertThat(result.worstP99Ms()).as("seed %d", seed).isLessThan(15_000);
      assertThat(result.seconds().getLast().latencies().p99Ms())
          .as("seed %d", seed)
          .isLessThan(5000);
      assertThat(result.leaderChanges())
          .filteredOn(change -> !change.isTransfer())
          .as("of four lanes and tier 2, with seed %d", seed)
          .hasSizeLessThanOrEqualTo(5);
    }
  }

  /** Bug 830: validators refused a batch if tier 2 had ordered past its certificate meanwhile. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void overloadOfTheLinksDeposesNoLeader(long seed) {
    LoadScenario scenario =
        new LoadScenario(8, 2, createNetwork(20), 7.6, 400, 10, LoadFault.parse("none"), 5, 25, 0);

    assertThat(new LoadSimulation(scenario, seed).runLoad().leaderChanges()).isEmpty();
  }

  /** Bug 63: the leader sent each batch to all members itself, and saturated its link. */
  @Test
  void largeCommitteeCarriesATwelfthOfItsLinks() {
    LoadScenario scenario =
        new LoadScenario(40, 1, createNetwork(40), 0.4, 400, 30, LoadFault.parse("none"), 3, 8, 0);

    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      LoadResult result = new LoadSimulation(scenario, seed).runLoad();

      assertThat(result.worstP99Ms()).as("seed %d", seed).isLessThan(5000);
    }
  }

  /** Bug 196: each leader looked silent while it sent the batch, and earned no backoff. */
  @ParameterizedTest
  @ValueSource(ints = {30, 15})
  void instructionsWhoseBatchOutlastsTheTimeoutAreSaved(int bandwidthMbitS) {
    Cluster cluster =
        Fixtures.startCluster(
            ClusterSpec.create(4, 1, createNetwork(bandwidthMbitS)),
            Invariant::createSafetyInvariants);
    List<SimulatedClient> clients =
        Stream.of(0, 1)
            .map(member -> cluster.addClient(new StreamId(member, 0), 100_000_000, 1_000_000))
            .toList();
    cluster.getScheduler().runFor(3000);

    clients.forEach(SimulatedClient::createInstruction);
    cluster.getScheduler().runFor(40_000);

    assertThat(clients).allMatch(client -> client.getSavedCount() == 1);
  }

  @Test
  void instructionsWhoseBatchOutlastsFourTimeoutsAreSaved() {
    instructionsWhoseBatchOutlastsTheTimeoutAreSaved(7);
  }

  /** Bug 196: copies from the entry replicas also filled the links faster than they drained. */
  @ParameterizedTest
  @CsvSource({"4, 1, 2, 100000", "4, 1, 2, 1000000", "8, 2, 7, 1000000", "13, 1, 10, 1000000"})
  void largeInstructionsAreSavedWithAnyLayoutAndTheLeadersThenStay(
      int memberCount, int committeeCount, int bandwidthMbitS, int attachmentBytes) {
    Cluster cluster =
        Fixtures.startCluster(
            ClusterSpec.create(memberCount, committeeCount, createNetwork(bandwidthMbitS)),
            Invariant::createSafetyInvariants);
    LeaderChangeLog leaderChanges = new LeaderChangeLog(cluster);
    cluster.addObserver(leaderChanges);
    SimulatedClient client = cluster.addClient(new StreamId(0, 0), 100_000_000, attachmentBytes);
    cluster.getScheduler().runFor(3000);

    client.createInstruction();
    cluster.getScheduler().runUntil(() -> client.getSavedCount() > 0, 180_000);
    assertThat(client.getSavedCount()).isOne();

    cluster.getScheduler().runFor(120_000);
    assertThat(leaderChanges.listChanges(cluster.getScheduler().getNowMs()))
        .allMatch(change -> change.timeMs() < -20_000);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1191: chunks below the minimum speed of 1 MB/s do not count as progress",
      withExceptions = AssertionError.class)
  void oneLargeInstructionDeposesNoLeader() {
    Cluster cluster =
        Fixtures.startCluster(
            ClusterSpec.create(8, 2, createNetwork(7)), Invariant::createSafetyInvariants);
    LeaderChangeLog leaderChanges = new LeaderChangeLog(cluster);
    cluster.addObserver(leaderChanges);
    SimulatedClient client = cluster.addClient(new StreamId(0, 0), 100_000_000, 1_000_000);
    cluster.getScheduler().runFor(3000);

    client.createInstruction();
    cluster.getScheduler().runUntil(() -> client.getSavedCount() > 0, 180_000);

    assertThat(leaderChanges.listChanges(0)).isEmpty();
    assertThat(client.getSavedCount()).isOne();
  }

  /** Without chunks, each batch of the lane waited for all copies of the large instruction. */
  @Test
  void aLargeInstructionEachSecondHardlyDelaysTheOthers() {
    assertThat(measureP99Ms(true)).isLessThan(measureP99Ms(false) * 5 / 4);
  }

  /** Returns the p99 of seven members that send 3.2 MB/s in all, on links of 100 Mbit/s. */
  private static long measureP99Ms(boolean hasLargeInstructions) {
    Cluster cluster =
        Fixtures.startCluster(
            ClusterSpec.create(8, 2, createNetwork(100)), Invariant::createSafetyInvariants);
    cluster.getScheduler().runFor(3000);
    cluster.addObserver(new NoViewChange());
    List<SimulatedClient> clients =
        IntStream.range(0, 14)
            .mapToObj(index -> cluster.addClient(new StreamId(index / 2, index % 2), 35, 8000))
            .toList();
    SimulatedClient largeClient = cluster.addClient(new StreamId(7, 0), 100_000_000, 1_000_000);
    cluster.getScheduler().runFor(3000);
    for (int second = 0; second < 6; second++) {
      if (hasLargeInstructions) {
        largeClient.createInstruction();
      }
      cluster.getScheduler().runFor(1000);
    }
    cluster.getScheduler().runFor(1000);
    assertThat(largeClient.getSavedCount()).isEqualTo(largeClient.getCreatedCount());
    List<Long> latenciesMs =
        clients.stream()
            .flatMap(client -> client.getLatenciesMs().stream().skip(60))
            .sorted()
            .toList();
    return latenciesMs.get(latenciesMs.size() * 99 / 100);
  }

  private static LoadResult runSplit(int recoveryS, long seed) {
    LoadFault fault = LoadFault.parse("split");
    LoadScenario scenario =
        new LoadScenario(16, 4, createNetwork(7), 0.2, 400, 30, fault, 3, 10, recoveryS);
    return new LoadSimulation(scenario, seed).runLoad();
  }

  private static NetworkProfile createNetwork(double bandwidthMbitS) {
    NetworkProfile base = LoadScenario.CONTINENTAL;
    return new NetworkProfile(
        base.regions(),
        base.memberRegions(),
        base.rttMs(),
        base.jitterPercent(),
        base.lossPercent(),
        bandwidthMbitS);
  }
}
