package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.server.ServerHooks;

/** Bug 2: an old disk comes back together with a high-water mark that matches it, or needs none. */
class SupersededDiskTest {
  private static final int STALL_MS = 10_000;

  private Cluster cluster;

  /** None of the replica's committee runs during its move, and no certificate has a later vote. */
  @ParameterizedTest(name = "usesSnapshot={0}")
  @ValueSource(booleans = {false, true})
  void anEarlierHostCompletesNoQuorumButRecoversByItsNonce(boolean usesSnapshot) {
    startCluster(usesSnapshot);
    List<Machine> committee = getCommittee(0);
    Machine mover = committee.getFirst();
    committee.forEach(Machine::killProcess);
    mover.backUpDisk();
    commitBlocks(4);
    mover.copyMark();
    startAndWaitUntilActive(mover);
    mover.killProcess();
    commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);
    committee.subList(1, 4).forEach(this::startAndWaitUntilActive);
    getCommittee(1).forEach(Machine::killProcess);

    mover.rollBackDisk();

    assertAbstains(mover);
    assertThat(mover.getLog().getSpans()).hasSize(usesSnapshot ? 2 : 1);
    getCommittee(1).forEach(Machine::startProcess);
    startAndWaitUntilActive(mover);
  }

  @Test
  void aDiskThatIsFormattedOnANewHostCompletesNoQuorum() {
    startCluster(true);
    Machine machine = getCommittee(0).getFirst();
    machine.killProcess();
    commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);
    getCommittee(1).forEach(Machine::killProcess);

    machine.rollBackDisk();

    assertAbstains(machine);
  }

  @Test
  void aSnapshotOfARunningMachineIsExposedByAnEarlierCertificate() {
    startCluster(false);
    Machine machine = getCommittee(0).getFirst();
    // Their absence puts its votes in the log, and their restart renews its lane's certificates.
    List<Machine> absent = new ArrayList<>(getCommittee(0).subList(1, 4));
    absent.add(getCommittee(1).getFirst());
    machine.backUpDisk();
    absent.forEach(Machine::killProcess);
    commitBlocks(4);
    machine.killProcess();
    absent.forEach(this::startAndWaitUntilActive);
    commitBlocks(16);
    getCommittee(2).forEach(Machine::killProcess);

    machine.rollBackDisk();

    assertAbstains(machine);
  }

  /** Bug 230: the second time, no certificate that it sees has a later vote. */
  @Test
  void aMachineThatHasRecoveredFromARollbackSupersedesItsSnapshot() {
    startCluster(true);
    Machine machine = getCommittee(0).getFirst();
    machine.backUpDisk();
    getCommittee(1).forEach(Machine::killProcess);
    commitBlocks(4);
    machine.rollBackDisk();
    assertAbstains(machine);
    getCommittee(1).forEach(Machine::startProcess);
    startAndWaitUntilActive(machine);
    machine.killProcess();
    commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);
    getCommittee(1).forEach(Machine::killProcess);

    machine.rollBackDisk();

    assertAbstains(machine);
  }

  @Test
  void aReplacementThatSkipsBlocksByASnapshotCompletesABareQuorum() {
    startCluster(true);
    Machine machine = getCommittee(0).getFirst();
    machine.copyMark();
    startAndWaitUntilActive(machine);
    commitBlocks(4);
    machine.killProcess();
    commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);
    cluster.getMachines().forEach(Machine::cutPower);

    getCommittee(0).forEach(Machine::startProcess);
    getCommittee(2).forEach(Machine::startProcess);

    new ProgressResumes(cluster).measureRecoveryMs();
  }

  /** Bug 183: machines 6 and 7 are the new hosts of members 1 and 2, whose processes never end. */
  @ParameterizedTest(name = "usesSnapshot={0}")
  @ValueSource(booleans = {false, true})
  void replacedProcessesThatWakeCompleteNoQuorum(boolean usesSnapshot) {
    ClusterSpec spec =
        usesSnapshot
            ? SnapshotCluster.createSpec(6, 1, 1 << 20)
            : ClusterSpec.create(6, 1, NetworkProfile.LOCAL);
    cluster =
        new Cluster(
            spec.withMachine(6, new ClusterSpec.MachineSpec(1, ServerHooks.NONE, true))
                .withMachine(7, new ClusterSpec.MachineSpec(2, ServerHooks.NONE, true)),
            Fixtures.SEED);
    cluster.getMachines().subList(0, 6).forEach(Machine::startProcess);
    List<Machine> frozen = Fixtures.getMachines(cluster, 1, 2);
    List<Runnable> heals = new ArrayList<>();
    commitBlocks(8);
    for (Machine machine : frozen) {
      heals.add(Fixtures.partition(cluster, List.of(machine)));
      machine.setPaused(true);
      Machine replacement = cluster.getMachines().get(5 + machine.getMember());
      replacement.wipeDisk();
      startAndWaitUntilActive(replacement);
    }
    commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);
    Fixtures.getMachines(cluster, 4, 5).forEach(Machine::killProcess);
    commitBlocks(8);
    Fixtures.getMachines(cluster, 0, 3, 6, 7).forEach(Machine::killProcess);
    cluster.getScheduler().runFor(STALL_MS);
    long height = cluster.getCommittedHeight();

    heals.forEach(Runnable::run);
    frozen.forEach(machine -> machine.setPaused(false));
    Fixtures.getMachines(cluster, 4, 5).forEach(Machine::startProcess);
    cluster.getScheduler().runFor(2 * STALL_MS);

    assertThat(cluster.getCommittedHeight()).isEqualTo(height);
    assertThat(frozen).allMatch(machine -> machine.getFenceCount() == 1);

    Fixtures.getMachines(cluster, 0, 3).forEach(Machine::startProcess);
    frozen.forEach(this::startAndWaitUntilActive);
  }

  /** Otherwise one liar could stop any replica that has ever been restarted. */
  @ParameterizedTest(name = "isDiskEmptied={0}")
  @ValueSource(booleans = {false, true})
  void aRepeatedNonceOfAnEarlierProcessDoesNotFenceTheLaterOne(boolean isDiskEmptied) {
    List<Nonce> nonces = new ArrayList<>();
    ServerHooks recorder =
        Fixtures.rewriteMessages(
            message -> {
              if (message instanceof PeerMessage.Agreement(EngineMessage.RecoveryQuery query)
                  && query.engine().isTopLayer()) {
                nonces.add(query.nonce());
              }
              return message;
            });
    ServerHooks forger =
        Fixtures.rewriteMessages(
            message ->
                message instanceof PeerMessage.Agreement(EngineMessage.NonceRequest request)
                        && cluster.getCommittedHeight() >= 8
                    ? new PeerMessage.Agreement(
                        new EngineMessage.NonceRequest(request.engine(), nonces.getFirst(), false))
                    : message);
    cluster =
        Fixtures.startCluster(
            ClusterSpec.create(4, 1, NetworkProfile.LOCAL)
                .withMachine(0, new ClusterSpec.MachineSpec(0, recorder, true))
                .withMachine(3, new ClusterSpec.MachineSpec(3, forger, false)),
            _ -> List.of());
    commitBlocks(8);
    Machine victim = cluster.getMachines().getFirst();
    victim.killProcess();
    if (isDiskEmptied) {
      victim.wipeDisk();
    }
    startAndWaitUntilActive(victim);

    cluster.getMachines().get(3).killProcess();
    cluster.getMachines().get(3).startProcess();
    commitBlocks(16);

    LogStore log = cluster.getMachines().getFirst().getLog();
    assertThat(LongStream.rangeClosed(8, log.getCommittedHeight()))
        .anyMatch(
            height -> log.readBlock(height).proposal().getNonces().contains(nonces.getFirst()));
    assertThat(victim.getStatus().isActive()).isTrue();
  }

  /**
   * Bugs 2 and 133: two of the machines are rolled back, which is more than f. With the lagging
   * ones they are a quorum, and no intact replica is among the first to answer.
   */
  @ParameterizedTest(name = "memberCount={0}")
  @ValueSource(ints = {4, 6})
  void rolledBackMachinesAndLaggingReplicasKeepTheBlocksOfOneThatAnswersLate(int memberCount) {
    Proposal committed = rollBackMachines(memberCount, 2);

    cluster
        .getMachines()
        .subList(memberCount - Quorums.getQuorum(memberCount), memberCount)
        .forEach(Machine::startProcess);
    cluster.getScheduler().runFor(cluster.getSpec().parameters().roundTripMs());
    cluster.getMachines().getFirst().startProcess();

    assertEveryLogHas(committed);
  }

  @Test
  @ExpectedToFail(
      value =
          "Bug 1177: with more than f unnoticed rollbacks, only the grace protects saved blocks",
      withExceptions = IllegalStateException.class)
  void rolledBackMachinesKeepTheBlocksOfOneThatStartsThreeSecondsLate() {
    Proposal committed = rollBackMachines(4, 2);

    cluster.getMachines().subList(1, 4).forEach(Machine::startProcess);
    cluster.getScheduler().runFor(3000);
    cluster.getMachines().getFirst().startProcess();

    assertEveryLogHas(committed);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1177: a grace that covers a second makes more recoveries take over 5 s",
      withExceptions = IllegalStateException.class)
  void rolledBackMachinesKeepTheBlocksOfOneThatStartsOneSecondLate() {
    Proposal committed = rollBackMachines(4, 2);

    cluster.getMachines().subList(1, 4).forEach(Machine::startProcess);
    cluster.getScheduler().runFor(1000);
    cluster.getMachines().getFirst().startProcess();

    assertEveryLogHas(committed);
  }

  /** Bugs 2 and 133: one intact replica is in every quorum, whichever the others are. */
  @ParameterizedTest(name = "memberCount={0}")
  @ValueSource(ints = {4, 6, 7})
  void upToFRolledBackMachinesInABareQuorumDoNotForkTheLog(int memberCount) {
    Proposal committed = rollBackMachines(memberCount, Quorums.getFaultTolerance(memberCount));

    cluster
        .getMachines()
        .subList(memberCount - Quorums.getQuorum(memberCount), memberCount)
        .forEach(Machine::startProcess);

    assertThat(assertEveryLogHas(committed)).as("needs a plan").isFalse();
  }

  /** Bug 2: it used to vote once its committee had answered. */
  @Test
  void aRestartedMachineWaitsForItsNonceWhileTheLogCommits() {
    AtomicBoolean isNonceDropped = new AtomicBoolean();
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return !(isNonceDropped.get()
                && message.getMessage()
                    instanceof PeerMessage.Agreement(EngineMessage.NonceRequest _));
          }
        };
    cluster =
        Fixtures.startCluster(
            Fixtures.addHooks(ClusterSpec.create(4, 1, NetworkProfile.LOCAL), hooks),
            Invariant::createSafetyInvariants);
    commitBlocks(8);
    Machine machine =
        cluster
            .getMachines()
            .get((cluster.getMachines().getFirst().getStatus().topLayerLeader() + 1) % 4);

    isNonceDropped.set(true);
    machine.killProcess();
    machine.startProcess();

    assertThat(
            cluster
                .getScheduler()
                .runUntil(
                    () -> machine.getStatus().isActive() || machine.getStatus().isLaneActive(),
                    STALL_MS))
        .isFalse();
    isNonceDropped.set(false);
    startAndWaitUntilActive(machine);
  }

  /**
   * Has a bare quorum of the first machines commit blocks, rolls its last {@code rollbackCount}
   * back, stops all, and returns one of those blocks.
   */
  private Proposal rollBackMachines(int memberCount, int rollbackCount) {
    cluster =
        Fixtures.startCluster(
            ClusterSpec.create(memberCount, 1, NetworkProfile.LOCAL), _ -> List.of());
    int quorum = Quorums.getQuorum(memberCount);
    List<Machine> rolledBack = cluster.getMachines().subList(quorum - rollbackCount, quorum);
    commitBlocks(8);
    cluster.getMachines().subList(quorum, memberCount).forEach(Machine::killProcess);
    rolledBack.forEach(Machine::backUpDisk);
    commitBlocks(8);
    Proposal committed =
        rolledBack.getFirst().getLog().readBlock(cluster.getCommittedHeight() - 2).proposal();

    cluster.getMachines().forEach(Machine::killProcess);
    cluster.getScheduler().runFor(STALL_MS);
    rolledBack.forEach(Machine::rollBackDisk);
    return committed;
  }

  /**
   * A rolled-back machine that meets its own vote abstains, so the log may wait for the other
   * machines, or for a plan. Returns whether it took a plan.
   */
  private boolean assertEveryLogHas(Proposal committed) {
    cluster.getScheduler().runFor(STALL_MS);
    assertThat(cluster.getMachines())
        .filteredOn(
            machine ->
                machine.getStatus() != null
                    && machine.getLog().getCommittedHeight() >= committed.getHeight())
        .isNotEmpty()
        .allMatch(
            machine ->
                machine.getLog().readBlock(committed.getHeight()).proposal().equals(committed));

    cluster.getMachines().forEach(Machine::startProcess);
    boolean needsPlan = new SimulatedOperators(cluster).recoverTopLayer();
    assertThat(cluster.getMachines())
        .allMatch(
            machine ->
                machine.getLog().readBlock(committed.getHeight()).proposal().equals(committed));
    return needsPlan;
  }

  /** Starts three committees of four, of which any two are a bare quorum. */
  private void startCluster(boolean usesSnapshots) {
    cluster =
        usesSnapshots
            ? new SnapshotCluster(SnapshotCluster.createSpec(12, 3, 1 << 20), Fixtures.SEED).cluster
            : Fixtures.startCluster(
                ClusterSpec.create(12, 3, NetworkProfile.LOCAL),
                Invariant::createSafetyInvariants,
                0);
    commitBlocks(8);
  }

  private List<Machine> getCommittee(int lane) {
    return cluster.getEpoch(0).getCommittees().get(lane).getMembers().stream()
        .map(cluster.getMachines()::get)
        .toList();
  }

  private void commitBlocks(int blockCount) {
    long height = cluster.getCommittedHeight() + blockCount;
    assertThat(
            cluster
                .getScheduler()
                .runUntil(() -> cluster.getCommittedHeight() >= height, SnapshotCluster.TIMEOUT_MS))
        .isTrue();
  }

  private void startAndWaitUntilActive(Machine machine) {
    machine.startProcess();
    assertThat(
            cluster
                .getScheduler()
                .runUntil(() -> machine.getStatus().isActive(), SnapshotCluster.TIMEOUT_MS))
        .isTrue();
  }

  private void assertAbstains(Machine machine) {
    cluster.getScheduler().runFor(1000);
    long height = cluster.getCommittedHeight();
    machine.startProcess();
    cluster.getScheduler().runFor(STALL_MS);
    assertThat(cluster.getCommittedHeight()).isEqualTo(height);
    assertThat(machine.getStatus().isActive()).isFalse();
  }
}
