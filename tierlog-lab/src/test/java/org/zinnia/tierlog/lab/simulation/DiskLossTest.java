package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.governance.LossConsent;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanner;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.replica.DiscardedLogException;
import org.zinnia.tierlog.server.ServerHooks;

/** More than f data directories are emptied or restored, at once or over time. */
class DiskLossTest {
  private static final int STALL_MS = 20_000;

  private Cluster cluster;
  private SimulatedOperators operators;

  @Test
  void everyInvariantHoldsInASampleOfSeeds() throws InterruptedException {
    Campaign campaign = new Campaign(new Scenario.Overrides(8, null, null, false, true), null);

    assertThat(campaign.runSeeds(1, 6, 1).failures())
        .as("replay with: tierlog simulate --disk-loss --members 8 --trace --seed SEED")
        .isEmpty();
  }

  @Test
  void twoRestoredDirectoriesAndALaggingReplicaCommitNothingWithoutAPlan() {
    startCluster(4, 1);
    getMachines(3).forEach(Machine::killProcess);
    getMachines(1, 2).forEach(Machine::backUpDisk);
    assertProgress();
    getMachines(0).forEach(Machine::killProcess);
    getMachines(1, 2).forEach(Machine::restoreDataDirectory);
    getMachines(1, 2, 3).forEach(Machine::startProcess);

    assertStall();
    assertThat(getMachines(1, 2)).noneMatch(machine -> machine.getStatus().isActive());
    getMachines(0).forEach(Machine::startProcess);
    assertThat(operators.recoverTopLayer()).as("needs a plan").isTrue();
    waitUntilActive();
    assertProgress();
  }

  @Test
  void aPlanDoesNotApplyToALaterLoss() {
    startCluster(4, 1);
    restartMachines(getMachines(1, 2), Machine::wipeDisk);
    assertStall();
    RecoveryCertificate plan = operators.signPlan();
    operators.submitPlan(plan);
    waitUntilActive();

    restartMachines(getMachines(1, 2), Machine::wipeDisk);
    operators.submitPlan(plan);
    assertStall();
  }

  @Test
  void aPlanKeepsACommittedBlockOfWhichTheSurvivorHasOnlyTheLock() {
    startCluster(4, 1);
    int leader = getMachines(0).getFirst().getStatus().topLayerLeader();
    Machine survivor = cluster.getMachines().get((leader + 1) % 4);
    LogStore leaderLog = cluster.getMachines().get(leader).getLog();
    long height = leaderLog.getCommittedHeight() + 1;
    cluster.getScheduler().runUntil(() -> leaderLog.getCommittedHeight() >= height, STALL_MS);
    Proposal block = leaderLog.readBlock(height).proposal();
    wipeAllDisksExcept(survivor);
    assertThat(survivor.getLog().getCommittedHeight()).isLessThan(height);

    operators.recoverTopLayer();
    assertThat(survivor.getLog().readBlock(height).proposal()).isEqualTo(block);
    waitUntilActive();
    assertProgress();
  }

  @Test
  void aPlanStillAppliesIfItsEpochEndsBeforeTheNoncesCommit() {
    startCluster(ClusterSpec.create(4, 1, NetworkProfile.LOCAL).withEpochDurationMs(3000));
    Machine leader =
        cluster.getMachines().get(cluster.getEpoch(0).getValidators().getLeader(View.FIRST));
    Machine survivor = cluster.getMachines().get((leader.getMember() + 1) % 4);
    cluster.getScheduler().runUntil(() -> cluster.getLatestEpoch().getNumber() == 1, STALL_MS);
    wipeAllDisksExcept(survivor);
    assertThat(survivor.getStatus().epoch()).isZero();

    operators.recoverTopLayer();
    assertThat(survivor.getStatus().epoch()).isPositive();
  }

  /**
   * Every quorum needs member 1 or 2, whose nonces reach no leader in the term's first two epochs.
   */
  @Test
  void aPlanCoversTheLaterEpochsOfItsTermUntilTheNoncesCommit() {
    AtomicBoolean dropsNonces = new AtomicBoolean();
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return !(dropsNonces.get()
                && message.getMessage()
                    instanceof PeerMessage.Agreement(EngineMessage.NonceRequest _));
          }
        };
    startCluster(
        Fixtures.addHooks(
            ClusterSpec.create(4, 1, NetworkProfile.LOCAL).withEpochDurationMs(3000), hooks));
    dropsNonces.set(true);
    restartMachines(getMachines(1, 2), Machine::wipeDisk);
    assertStall();
    long planEpoch = cluster.getLatestEpoch().getNumber();

    operators.submitPlan(operators.signPlan());
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS);
    assertThat(operators.waitUntilAll(status -> status.epoch() > planEpoch + 2)).isTrue();

    dropsNonces.set(false);
    waitUntilActive();
    assertProgress();
  }

  /** Bug 8. */
  @Test
  void noPlanIsDraftedBelowTheLockOfAReplicaThatRestoresItsTip() {
    startCluster(4, 1);
    getMachines(3).forEach(Machine::killProcess);
    assertProgress();
    damageLastCopyOfABatch(getMachines(0).getFirst().getLog().getCommittedHeight() + 8);

    assertThatThrownBy(operators::signPlan).hasMessageContaining("holds the certified block");
  }

  /** Bug 234: the damage detaches the boundary, so the lock is of a later epoch than the log. */
  @Test
  void noPlanIsDraftedBelowAnEpochThatDamageHasDetached() {
    damageLastCopyOfTheLog(0, 1);

    Map<Integer, RecoveryReport> reports =
        cluster.getMachines().stream()
            .collect(Collectors.toMap(Machine::getMember, Machine::createRecoveryReport));
    assertThatThrownBy(
            () ->
                new RecoveryPlanner(cluster.getEpoch(0), reports)
                    .draftPlan(LossConsent.NONE, Instant.EPOCH))
        .hasMessageContaining("member 0 reports epoch 1");
    long knownHeight = reports.get(3).highest().getProposal().height();
    RecoveryPlan plan = operators.signPlan(getMachines(1, 2, 3), knownHeight).statement();
    assertThatThrownBy(() -> new RecoveryPlanner(cluster.getEpoch(0), reports).checkPlan(plan))
        .hasMessageContaining("member 0 has a higher certificate");
  }

  /** Bug 235. */
  @ParameterizedTest(name = "boundariesBelow={0}, boundariesAbove={1}")
  @CsvSource({"0, 0", "0, 1", "2, 0"})
  void aPlanThatGivesUpDamagedBlocksKeepsThoseBelowTheDamage(
      int boundariesBelow, int boundariesAbove) {
    Proposal intact = damageLastCopyOfTheLog(boundariesBelow, boundariesAbove);
    List<Machine> emptied = getMachines(1, 2, 3);
    operators.submitPlan(operators.signPlan(cluster.getMachines(), Limits.MAX_COUNTER));
    cluster.getScheduler().runFor(STALL_MS);
    getMachines(0).forEach(Machine::killProcess);

    waitForHeight(emptied, intact.getHeight() + 64);
    assertThat(emptied)
        .allMatch(
            machine -> machine.getLog().readBlock(intact.getHeight()).proposal().equals(intact));
  }

  /** Leaves only member 0 with a log, and returns a block of it just below a damaged batch. */
  private Proposal damageLastCopyOfTheLog(int boundariesBelow, int boundariesAbove) {
    cluster =
        Fixtures.startCluster(ClusterSpec.create(4, 1, NetworkProfile.LOCAL), _ -> List.of(), 0);
    operators = new SimulatedOperators(cluster);
    Machine survivor = getMachines(0).getFirst();
    IntStream.range(0, boundariesBelow).forEach(_ -> operators.endEpoch());
    long height = cluster.getCommittedHeight() + 100;
    waitForHeight(List.of(survivor), height + 16);
    Proposal intact = survivor.getLog().readBlock(height).proposal();
    IntStream.range(0, boundariesAbove).forEach(_ -> operators.endEpoch());
    damageLastCopyOfABatch(height + 1, getMachines(1, 2, 3));
    return intact;
  }

  /** Bug 181: its discarded blocks are detached by the damage, and so in no span. */
  @Test
  void aReplicaThatRestoresItsTipStopsIfAPlanHasIgnoredIt() {
    cluster =
        Fixtures.startCluster(
            ClusterSpec.create(4, 1, NetworkProfile.LOCAL), _ -> List.of(), 0, 1, 2);
    operators = new SimulatedOperators(cluster);
    assertProgress();
    Machine lagging = getMachines(3).getFirst();
    long height = lagging.createRecoveryReport().highest().getProposal().height();
    lagging.killProcess();
    // The lagging member may hold the batches of the next block.
    damageBatch(height + 2, getMachines(1, 2));
    // A certificate from the survivor's intact prefix would make the plan need consent to a loss.
    Runnable healPartition = Fixtures.partition(cluster, getMachines(0));
    restartIntoStall();

    operators.submitPlan(operators.signPlan(getMachines(1, 2, 3)));
    healPartition.run();
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS);

    assertThatThrownBy(() -> cluster.getScheduler().runFor(STALL_MS))
        .isInstanceOf(DiscardedLogException.class);
    getMachines(0).forEach(Machine::killProcess);
    waitForHeight(getMachines(1, 2, 3), cluster.getCommittedHeight() + 8);
  }

  private void damageLastCopyOfABatch(long firstHeight) {
    damageLastCopyOfABatch(firstHeight, getMachines(1, 2));
  }

  private void damageLastCopyOfABatch(long firstHeight, List<Machine> emptied) {
    damageBatch(firstHeight, emptied);
    restartIntoStall();
  }

  private void damageBatch(long firstHeight, List<Machine> emptied) {
    Machine survivor = getMachines(0).getFirst();
    LogStore log = survivor.getLog();

    cluster.getScheduler().runUntil(() -> log.getCommittedHeight() > firstHeight + 16, STALL_MS);
    long position =
        LongStream.iterate(firstHeight, height -> height + 1)
            .mapToObj(log::readBlock)
            .flatMap(block -> block.batches().stream())
            .findFirst()
            .orElseThrow()
            .position();
    survivor.damageDisk(disk -> disk.flipByte("00000000.log", position));
    emptied.forEach(Machine::wipeDisk);
  }

  private void restartIntoStall() {
    cluster.getScheduler().runFor(1000);
    cluster.getMachines().forEach(Machine::startProcess);
    assertStall();
  }

  /** Bug 102. The run has no invariants, since the plan gives up saved instructions. */
  @ParameterizedTest(name = "isRestarted={0}")
  @ValueSource(booleans = {false, true})
  void aReplicaWithALogThatAPlanDiscardedStopsAndLeavesTheOthersUnchanged(boolean isRestarted) {
    Runnable healPartition = discardLogOfMemberThree(ServerHooks.NONE);
    List<Machine> restored = getMachines(0, 1, 2);
    Machine survivor = getMachines(3).getFirst();
    Proposal resumed = restored.getFirst().getLog().readBlock(20).proposal();
    if (isRestarted) {
      restartMachines(cluster.getMachines(), Machine::cutPower);
    }

    healPartition.run();

    assertThatThrownBy(() -> cluster.getScheduler().runFor(STALL_MS))
        .isInstanceOf(DiscardedLogException.class);
    restartMachines(List.of(survivor), Machine::wipeDisk);
    waitUntilActive();
    waitForHeight(cluster.getMachines(), 120);
    assertThat(cluster.getMachines())
        .allMatch(machine -> machine.getLog().readBlock(20).proposal().equals(resumed));
  }

  /** Bug 102. */
  @Test
  void aFaultyReplicaCannotSpreadALogThatAPlanDiscarded() {
    discardLogOfMemberThree(DiscardedLogTest.createLiarHooks()).run();

    waitForHeight(getMachines(0, 1, 2), 120);
  }

  /** Bug 130. */
  @Test
  void aNewDiskCompletesABareQuorumAfterAPowerCut() {
    cluster = Fixtures.startCluster(ClusterSpec.create(4, 1, NetworkProfile.LOCAL), _ -> List.of());
    operators = new SimulatedOperators(cluster);
    waitForHeight(getMachines(0), 8);
    restartMachines(getMachines(3), Machine::killProcess);
    waitForHeight(getMachines(0), 16);

    restartMachines(getMachines(3), Machine::wipeDisk);

    waitUntilActive();
    cluster.getScheduler().runFor(1000);
    cluster.getMachines().forEach(Machine::cutPower);
    getMachines(1, 2, 3).forEach(Machine::startProcess);
    waitForHeight(getMachines(3), cluster.getCommittedHeight() + 4);
  }

  /** Bug 132. */
  @ParameterizedTest(name = "areOthersRestarted={0}")
  @ValueSource(booleans = {false, true})
  void aDiscardedLogAlsoStopsAfterItsMemberHasConfirmedFromAnotherDisk(boolean areOthersRestarted) {
    Runnable healPartition = discardLogOfMemberThree(ServerHooks.NONE);
    Machine survivor = getMachines(3).getFirst();
    survivor.backUpDisk();
    survivor.wipeDisk();
    cluster.getScheduler().runFor(1000);
    healPartition.run();
    survivor.startProcess();
    waitUntilActive();
    if (areOthersRestarted) {
      restartMachines(getMachines(0, 1, 2), Machine::cutPower);
    }

    restartMachines(List.of(survivor), Machine::restoreDataDirectory);

    assertThatThrownBy(() -> cluster.getScheduler().runFor(STALL_MS))
        .isInstanceOf(DiscardedLogException.class);
    survivor.killProcess();
    waitForHeight(getMachines(0, 1, 2), 120);
  }

  /** Bug 134. */
  @Test
  void aDiscardedLogAlsoStopsAfterEveryOtherDiskHasBeenReplaced() {
    Runnable healPartition = discardLogOfMemberThree(ServerHooks.NONE);
    Machine survivor = getMachines(3).getFirst();
    survivor.backUpDisk();
    survivor.wipeDisk();
    cluster.getScheduler().runFor(1000);
    healPartition.run();
    survivor.startProcess();
    waitUntilActive();
    for (Machine machine : getMachines(0, 1, 2)) {
      restartMachines(List.of(machine), Machine::wipeDisk);
      waitUntilActive();
      cluster.getScheduler().runFor(2000);
    }

    restartMachines(List.of(survivor), Machine::restoreDataDirectory);

    assertThatThrownBy(() -> cluster.getScheduler().runFor(STALL_MS))
        .isInstanceOf(DiscardedLogException.class);
    survivor.killProcess();
    waitForHeight(getMachines(0, 1, 2), 200);
  }

  /** Bug 136. */
  @Test
  void aNewDiskThatIsCatchingUpTakesNoBlockOfADiscardedLog() {
    Runnable healPartition = discardLogOfMemberThree(ServerHooks.NONE);
    Machine replaced = getMachines(0).getFirst();
    restartMachines(List.of(replaced), Machine::wipeDisk);
    // The proof arrives, and the blocks that it must be compared with do not.
    cluster
        .getNetwork()
        .stallConnections(
            getMachines(1, 2),
            List.of(replaced),
            TrafficClass.BULK,
            cluster.getScheduler().getNowMs() + 2L * STALL_MS);
    cluster.getScheduler().runFor(2000);
    cluster.getNetwork().blockLinks(getMachines(1, 2), getMachines(0, 3));

    healPartition.run();
    restartMachines(getMachines(3), Machine::killProcess);
    try {
      cluster.getScheduler().runFor(STALL_MS);
    } catch (DiscardedLogException _) {
      // Member 3 may stop.
    }

    assertThat(replaced.getLog().getCommittedHeight()).isLessThan(90);
  }

  /** Bug 131. */
  @Test
  void theProofOfAnEarlierPlanStopsNoReplicaOfALaterPlansLog() {
    Runnable healPartition = discardLogOfMemberThree(ServerHooks.NONE);
    Machine survivor = getMachines(0).getFirst();
    List<Machine> restored = getMachines(1, 2, 3);
    survivor.killProcess();
    restored.forEach(Machine::restoreDataDirectory);
    cluster.getScheduler().runFor(1000);
    healPartition.run();
    restored.forEach(Machine::startProcess);
    assertStall();
    operators.submitPlan(operators.signPlan(restored));
    waitForHeight(restored, 20);

    // It hears nothing, so it keeps running and presenting the first proof.
    cluster.getNetwork().blockLinks(restored, List.of(survivor));
    survivor.startProcess();

    waitForHeight(restored, 60);
  }

  /** Bug 54. */
  @ParameterizedTest(name = "isSubmittedFirst={0}")
  @ValueSource(booleans = {false, true})
  void aPlanOutlastsTheInstallationOfASnapshot(boolean isSubmittedFirst) {
    SnapshotCluster run =
        new SnapshotCluster(SnapshotCluster.createSpec(4, 1, 1 << 20), Fixtures.SEED);
    cluster = run.cluster;
    operators = new SimulatedOperators(cluster);
    run.commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);
    getMachines(1, 2).forEach(Machine::wipeDisk);
    assertStall();
    getMachines(1, 2).forEach(Machine::startProcess);
    Runnable healPartition = Fixtures.partition(cluster, getMachines(1, 2));
    assertStall();
    RecoveryCertificate plan = operators.signPlan();
    healPartition.run();
    if (!isSubmittedFirst) {
      assertStall();
    }

    operators.submitPlan(plan);

    waitUntilActive();
    assertThat(getMachines(1, 2)).allMatch(machine -> machine.getLog().getSpans().size() > 1);
  }

  /** Bug 182: a snapshot's block comes without a certificate, so no view can start from it. */
  @Test
  void noPlanIsDraftedBelowASnapshotThatEndsALog() {
    SnapshotCluster run =
        new SnapshotCluster(SnapshotCluster.createSpec(4, 1, 1 << 20), Fixtures.SEED);
    cluster = run.cluster;
    operators = new SimulatedOperators(cluster);
    Machine survivor = getMachines(2).getFirst();
    survivor.killProcess();
    run.commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);
    survivor.startProcess();
    run.waitUntil(() -> survivor.getLog().getSpans().size() > 1, "a snapshot is installed");
    survivor.setPaused(true);
    ((ReplicaStore) survivor.getLog()).sync();

    wipeAllDisksExcept(survivor);
    assertStall();

    assertThatThrownBy(operators::signPlan).hasMessageContaining("holds the certified block");
  }

  @Test
  void aPlanResumesAClusterWhoseHostsAreAllCopies() {
    startCluster(4, 1);
    restartMachines(cluster.getMachines(), Machine::copyMark);

    assertThat(operators.recoverTopLayer()).as("needs a plan").isTrue();
    waitUntilActive();
    assertProgress();
  }

  @Test
  void aNewEpochRestoresALaneThatHasLostAllItsDisks() {
    startCluster(12, 3);
    restartMachines(
        cluster.getEpoch(0).getCommittees().getFirst().getMembers().stream()
            .map(cluster.getMachines()::get)
            .toList(),
        Machine::wipeDisk);
    assertProgress();
    assertThat(operators.recoverTopLayer()).as("needs a plan").isFalse();

    operators.endEpoch();
    waitUntilActive();
    assertThat(cluster.getLatestEpoch().getNumber()).isOne();
  }

  @Test
  void fiveIntactReplicasOfEightResumeByAPlan() {
    startCluster(8, 2);

    restartMachines(getMachines(1, 2, 3), Machine::wipeDisk);
    assertThat(operators.recoverTopLayer()).as("needs a plan").isTrue();

    waitUntilActive();
    assertProgress();
    restartMachines(getMachines(4, 5, 6, 7), Machine::wipeDisk);
    assertStall();
  }

  @Test
  void eachLaneResumesInItsEpochAfterHalfOfItsDisksAreEmptied() {
    startCluster(8, 2);
    for (ValidatorSet committee : cluster.getEpoch(0).getCommittees()) {
      restartMachines(
          getMachines(committee.getMembers().get(0), committee.getMembers().get(1)),
          Machine::wipeDisk);
      waitUntilActive();
    }

    assertProgress();
    assertThat(cluster.getLatestEpoch().getNumber()).isZero();
  }

  /** With a paused peer, the lane shows the old disk only after tier 2 has recovered. */
  @Test
  void disksThatWereReplacedInTurnAreTrustedAfterAPowerCutOfAll() {
    startCluster(8, 2);
    for (ValidatorSet committee : cluster.getEpoch(0).getCommittees()) {
      Machine peer = cluster.getMachines().get(committee.getMembers().getLast());
      for (int member : committee.getMembers().subList(0, 3)) {
        peer.setPaused(true);
        cluster.getScheduler().runFor(1000);
        restartMachines(getMachines(member), Machine::wipeDisk);
        cluster.getScheduler().runFor(3000);
        peer.setPaused(false);
        waitUntilActive();
      }
    }
    assertProgress();

    restartMachines(cluster.getMachines(), Machine::cutPower);
    assertThat(cluster.getMachines())
        .allMatch(machine -> machine.createRecoveryReport().isDiskTrusted());
    assertThat(new ProgressResumes(cluster).measureRecoveryMs())
        .isLessThan(2L * cluster.getSpec().parameters().blockTimeoutMs());
  }

  private void startCluster(int memberCount, int committeeCount) {
    startCluster(ClusterSpec.create(memberCount, committeeCount, NetworkProfile.LOCAL));
  }

  private void startCluster(ClusterSpec spec) {
    cluster = Fixtures.startCluster(spec, Invariant::createSafetyInvariants, 0, 1, 2);
    operators = new SimulatedOperators(cluster);
    assertProgress();
  }

  private List<Machine> getMachines(int... members) {
    return Fixtures.getMachines(cluster, members);
  }

  private static void restartMachines(List<Machine> machines, Consumer<Machine> fault) {
    machines.forEach(fault);
    machines.forEach(Machine::startProcess);
  }

  /** All stay down until the messages in flight are lost. */
  private void wipeAllDisksExcept(Machine survivor) {
    survivor.killProcess();
    cluster.getMachines().stream()
        .filter(machine -> !machine.equals(survivor))
        .forEach(Machine::wipeDisk);
    cluster.getScheduler().runFor(1000);
    cluster.getMachines().forEach(Machine::startProcess);
  }

  /** Resumes the others from backups, and returns the action that reconnects member 3. */
  private Runnable discardLogOfMemberThree(ServerHooks survivorHooks) {
    cluster =
        Fixtures.startCluster(
            ClusterSpec.create(4, 1, NetworkProfile.LOCAL)
                .withMachine(3, new ClusterSpec.MachineSpec(3, survivorHooks, true)),
            _ -> List.of());
    operators = new SimulatedOperators(cluster);
    List<Machine> restored = getMachines(0, 1, 2);
    Machine survivor = getMachines(3).getFirst();
    waitForHeight(cluster.getMachines(), 4);
    restored.forEach(Machine::backUpDisk);
    waitForHeight(cluster.getMachines(), 100);
    Runnable healPartition = Fixtures.partition(cluster, List.of(survivor));
    restored.forEach(Machine::restoreDataDirectory);
    assertStall();
    restored.forEach(Machine::startProcess);
    assertStall();
    RecoveryCertificate plan = operators.signPlan(restored);
    restored.forEach(machine -> machine.submitRecoveryPlan(plan));
    waitForHeight(restored, 20);
    return healPartition;
  }

  private void waitForHeight(List<Machine> machines, long height) {
    assertThat(
            cluster
                .getScheduler()
                .runUntil(
                    () ->
                        machines.stream()
                            .allMatch(machine -> machine.getLog().getCommittedHeight() >= height),
                    SnapshotCluster.TIMEOUT_MS))
        .isTrue();
  }

  private void waitUntilActive() {
    assertThat(operators.waitUntilAll(status -> status.isActive() && status.isLaneActive()))
        .isTrue();
  }

  private void assertProgress() {
    new ProgressResumes(cluster).measureRecoveryMs();
  }

  /** Votes that were sent before the fault may still commit in its first second. */
  private void assertStall() {
    cluster.getScheduler().runFor(1000);
    long height = cluster.getCommittedHeight();
    cluster.getScheduler().runFor(STALL_MS);
    assertThat(cluster.getCommittedHeight()).isEqualTo(height);
  }
}
