package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.invariant.AllReplicasRecover;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.ServerHooks;

/**
 * Failures that other replicated logs have had. All times are virtual, and every safety invariant
 * is on.
 */
class KnownFailureTest {
  private static final int WARM_UP_MS = 4000;
  private static final int LATENCY_TARGET_MS = 2000;

  /**
   * While it is set, no proposal arrives in either tier, so that rounds advance by timeouts alone.
   */
  private boolean dropsProposals;

  private Cluster cluster;
  private List<Invariant> invariants;

  enum Role {
    TOP_LAYER_LEADER,
    LANE_LEADER,
    FOLLOWER_AND_RELAY,
    A_THIRD_OF_EACH_COMMITTEE
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 600_000, 3_600_000})
  void commitsResumeAfterAnOutageOfAnyLength(int outageMs) {
    startCluster(4, 1);
    Runnable heal = Fixtures.partition(cluster, Fixtures.getMachines(cluster, 0, 1));
    cluster.getScheduler().runFor(outageMs);
    heal.run();

    assertRecovery();
  }

  @Test
  void theMessageRateStaysFlatWhileNoCommitteeHasAQuorum() {
    startCluster(12, 3);
    Runnable heal = Fixtures.partition(cluster, selectFromEachCommittee(2));

    assertFlatMessageRate(10 * getBaseTimeoutMs());
    heal.run();
    assertRecovery();
  }

  @Test
  void aHundredFailedRoundsCauseNoStorm() {
    startCluster(8, 2);
    failRounds(20);

    assertFlatMessageRate(80 * getBaseTimeoutMs());
    assertThat(getStatus(0).topLayerView().round()).isGreaterThan(100);
    dropsProposals = false;

    assertRecovery();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasThatRestartAfterFailedRoundsVoteAgain(boolean isWholeCluster) {
    startCluster(14, 2);
    failRounds(4);
    for (Machine machine : isWholeCluster ? cluster.getMachines() : selectFromEachCommittee(3)) {
      machine.cutPower();
      machine.startProcess();
    }
    dropsProposals = false;

    assertRecovery();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatLostItsVotesAbstainsUntilItsNonceCommits(boolean isWiped) {
    startCluster(4, 1);
    Machine victim = cluster.getMachines().get(3);
    victim.backUpDisk();
    cluster.getScheduler().runFor(WARM_UP_MS);
    // Without member 2, the latest certificates have the victim's signature, and nothing commits
    // without it.
    cluster.getMachines().get(2).killProcess();
    cluster.getScheduler().runFor(WARM_UP_MS);
    List<Statement> signed = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onSignatureSent(Machine machine, Statement statement) {
            if (machine.equals(victim)) {
              signed.add(statement);
            }
          }
        });

    (isWiped ? (Runnable) victim::wipeDisk : (Runnable) victim::rollBackDisk).run();
    victim.startProcess();
    cluster.getScheduler().runFor(30_000);
    assertThat(signed).isEmpty();

    cluster.getMachines().get(2).startProcess();
    assertRecovery();
    cluster.getScheduler().runFor(WARM_UP_MS);
    assertThat(signed).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void latencyStaysWithinTheTargetWhenReplicasDie(Role role) {
    assertLatencyUnderFault(role, Machine::killProcess);
  }

  /**
   * The restarted leader proposes nothing and announces its queue, while the other lanes are idle.
   */
  @Test
  void aStreamLeavesALaneThatRestartsWithoutAQuorum() {
    Cluster idle =
        Fixtures.startCluster(
            ClusterSpec.create(12, 3, Scenario.CONTINENTAL), Invariant::createSafetyInvariants);
    idle.getScheduler().runFor(2000);
    List<Integer> candidates = idle.getEpoch(0).getCommittees().getFirst().getCandidates(0);
    candidates.subList(0, 3).forEach(member -> idle.getMachines().get(member).killProcess());
    idle.getMachines().get(candidates.getFirst()).startProcess();
    idle.getScheduler().runFor(2000);
    idle.addClient(new StreamId(candidates.getLast(), 0), 1500, 0);

    assertThat(new ProgressResumes(idle).measureRecoveryMs()).isLessThan(2000);
  }

  @ParameterizedTest
  @EnumSource
  void latencyStaysWithinTheTargetWhenDisksTurnSlow(Role role) {
    assertLatencyUnderFault(role, machine -> machine.setExtraSyncMs(3000));
  }

  /** Neither size is 3f + 1, so a quorum of 2f + 1 would let each half of the honest commit. */
  @ParameterizedTest
  @ValueSource(ints = {24, 26})
  void twinsCannotCommitInBothHalvesOfTheMembership(int memberCount) {
    ClusterSpec spec = ClusterSpec.create(memberCount, 1, Scenario.CONTINENTAL);
    LiarPlan plan = new LiarPlan(List.of(Lie.TWIN), LiarPlan.Placement.RANDOM);

    LiarSimulation.Result result =
        new LiarSimulation(spec, plan, Fixtures.SEED, null).runLiars(2000);

    assertThat(result.liars()).hasSize(Quorums.getFaultTolerance(memberCount));
    assertThat(result.blocks().getLast().getCheckpoint().logSize()).isPositive();
  }

  @Test
  void anEntryReplicaThatCannotReachTheOnlyLaneLeaderKeepsUp() {
    cluster =
        Fixtures.startCluster(
            ClusterSpec.create(7, 1, Scenario.CONTINENTAL), Invariant::createSafetyInvariants);
    cluster.getScheduler().runFor(WARM_UP_MS);
    int leader = getStatus(0).laneLeaders().getFirst();
    int entry = (leader + 1) % 7;
    cluster
        .getNetwork()
        .blockLinks(Fixtures.getMachines(cluster, entry), Fixtures.getMachines(cluster, leader));
    cluster.addClient(new StreamId(entry, 0), 100, 0);
    cluster.getScheduler().runFor(10_000);

    assertThat(new ProgressResumes(cluster).waitUntilSaved()).isLessThan(ProgressResumes.BOUND_MS);
  }

  /** The fault spares the clients' entry replicas: a client's own failover is not measured here. */
  private void assertLatencyUnderFault(Role role, Consumer<Machine> fault) {
    ClusterSpec spec = ClusterSpec.create(30, 3, Scenario.CONTINENTAL);
    cluster = Fixtures.startCluster(spec, Invariant::createSafetyInvariants);
    cluster.getScheduler().runFor(WARM_UP_MS);
    List<Machine> victims =
        switch (role) {
          case TOP_LAYER_LEADER -> Fixtures.getMachines(cluster, getStatus(0).topLayerLeader());
          case LANE_LEADER -> Fixtures.getMachines(cluster, getStatus(0).laneLeaders().getFirst());
          case FOLLOWER_AND_RELAY -> selectFromEachCommittee(1).subList(0, 1);
          case A_THIRD_OF_EACH_COMMITTEE -> selectFromEachCommittee(3);
        };
    cluster.getMachines().stream()
        .filter(machine -> !victims.contains(machine))
        .forEach(machine -> cluster.addClient(new StreamId(machine.getMember(), 0), 400, 0));
    cluster.getScheduler().runFor(WARM_UP_MS);

    victims.forEach(fault);
    cluster.getScheduler().runFor(6000);
    new ProgressResumes(cluster).measureRecoveryMs();

    List<Long> latenciesMs =
        cluster.getClients().stream()
            .flatMap(client -> client.getLatenciesMs().stream())
            .sorted()
            .toList();
    assertThat(latenciesMs.get(latenciesMs.size() * 99 / 100))
        .as("p99 in ms")
        .isLessThanOrEqualTo(LATENCY_TARGET_MS);
  }

  private void startCluster(int memberCount, int committeeCount) {
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage inbound) {
            return !dropsProposals
                || !(inbound.getMessage() instanceof DisseminationMessage.BatchDelivery
                    || inbound.getMessage()
                        instanceof PeerMessage.Agreement(EngineMessage.Propose _));
          }
        };
    cluster =
        Fixtures.startCluster(
            Fixtures.addHooks(
                ClusterSpec.create(memberCount, committeeCount, Scenario.CONTINENTAL), hooks),
            created -> {
              invariants = Invariant.createSafetyInvariants(created);
              return invariants;
            },
            0,
            1);
    cluster.getScheduler().runFor(WARM_UP_MS);
  }

  private void failRounds(int roundCount) {
    dropsProposals = true;
    assertThat(
            cluster
                .getScheduler()
                .runUntil(() -> getStatus(0).topLayerView().round() >= roundCount, 600_000))
        .isTrue();
  }

  /** Compares ten periods with the one before them. */
  private void assertFlatMessageRate(int periodMs) {
    long baseline = countMessages(periodMs);
    for (int period = 0; period < 10; period++) {
      assertThat(countMessages(periodMs))
          .as("messages in period %d", period)
          .isBetween(1L, baseline * 3 / 2);
    }
  }

  private long countMessages(int durationMs) {
    long previousCount = cluster.getNetwork().getMessageCount();
    cluster.getScheduler().runFor(durationMs);
    return cluster.getNetwork().getMessageCount() - previousCount;
  }

  private void assertRecovery() {
    assertThat(new ProgressResumes(cluster).measureRecoveryMs())
        .isLessThanOrEqualTo(ProgressResumes.BOUND_MS);
    new AllReplicasRecover(cluster)
        .waitForRecovery(
            machine -> invariants.forEach(invariant -> invariant.checkFinalLog(machine)));
  }

  private List<Machine> selectFromEachCommittee(int count) {
    return cluster.getEpoch(0).getCommittees().stream()
        .flatMap(committee -> committee.getMembers().stream().limit(count))
        .map(cluster.getMachines()::get)
        .toList();
  }

  private ReplicaStatus getStatus(int member) {
    return cluster.getMachines().get(member).getStatus();
  }

  private int getBaseTimeoutMs() {
    return cluster.getSpec().parameters().blockTimeoutMs();
  }
}
