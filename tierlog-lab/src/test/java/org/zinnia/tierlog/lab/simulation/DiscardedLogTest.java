package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.replica.DiscardedEpochException;
import org.zinnia.tierlog.replica.DiscardedLogException;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.DiskArchive;
import org.zinnia.tierlog.storage.TieredDisk;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/**
 * Bugs 102, 132 and 136: member 3 keeps presenting a log that a plan has discarded. The runs have
 * no invariants, since the plan gives up saved instructions.
 */
@Tag("slow")
class DiscardedLogTest {
  private static final int TIMEOUT_MS = 60_000;
  private static final int DISCARDED_BLOCKS = 200;

  private Cluster cluster;
  private SimulatedOperators operators;

  @ParameterizedTest(name = "boundaryCount={0}, usesSnapshots={1}")
  @CsvSource({"0, false", "0, true", "1, false", "2, true"})
  void aLiarMisleadsNeitherRestartedReplicasNorANewDisk(int boundaryCount, boolean usesSnapshots) {
    startCluster(createLiarHooks(), usesSnapshots);
    discardLog(boundaryCount).run();
    List<Machine> honest = getHonestMachines();
    assertInstructionsAreOrdered();

    honest.forEach(Machine::cutPower);
    honest.forEach(Machine::startProcess);
    assertInstructionsAreOrdered();

    // The new disk hears of the plan, and for a while gets blocks from the liar alone.
    Machine replaced = honest.getFirst();
    Runnable healPartition = Fixtures.partition(cluster, List.of(getSurvivor()));
    replaced.wipeDisk();
    cluster.getScheduler().runFor(1000);
    replaced.startProcess();
    cluster
        .getNetwork()
        .stallConnections(
            honest, List.of(replaced), TrafficClass.BULK, cluster.getScheduler().getNowMs() + 6000);
    cluster.getScheduler().runFor(200);
    healPartition.run();
    assertInstructionsAreOrdered();
    assertLogIsComplete(replaced);
  }

  @ParameterizedTest(name = "boundaryCount={0}")
  @ValueSource(ints = {0, 1, 2})
  void aRunningReplicaStopsAtAnyEpochOfTheDiscardedLog(int boundaryCount) {
    startCluster(ServerHooks.NONE, true);
    discardLog(boundaryCount).run();

    assertThatThrownBy(() -> cluster.getScheduler().runFor(5000))
        .isInstanceOf(DiscardedLogException.class);

    getSurvivor().wipeDisk();
    getSurvivor().startProcess();
    assertLogIsComplete(getSurvivor());
    Fixtures.getMachines(cluster, 0).forEach(Machine::killProcess);
    waitForInstructions(List.of(getSurvivor()));
  }

  @ParameterizedTest(name = "boundaryCount={0}")
  @ValueSource(ints = {0, 1})
  void anImportStopsAtTheFirstDiscardedBlock(int boundaryCount) {
    startCluster(createLiarHooks(), false);
    var _ = discardLog(boundaryCount);
    assertInstructionsAreOrdered();
    Machine replaced = getHonestMachines().getFirst();
    EpochChain epochs = new EpochChain(cluster.getEpoch(0));
    epochs.addVerifiedBoundaries(replaced.getLog().getBoundaries());
    replaced.wipeDisk();
    List<MemoryDisk> disks = new ArrayList<>();
    replaced.damageDisk(disks::add);
    getSurvivor().damageDisk(disks::add);

    assertThat(
            ArchiveImportTest.importArchive(
                disks.getFirst(), 0, disks.getLast(), epochs, Limits.MAX_COUNTER))
        .singleElement()
        .matches(failure -> failure.height() >= 20 && failure.cause().contains("discarded"));

    replaced.startProcess();
    assertLogIsComplete(replaced);
  }

  /** Bug 185: damage has detached the discarded blocks, and the first of them is archived. */
  @Test
  void anArchivedDiscardedBlockStopsAReplicaOnceItsArchiveIsBack() {
    AtomicBoolean isArchiveDown = new AtomicBoolean();
    Disk archive = RepairCluster.failDuringOutage(new MemoryDisk(), isArchiveDown::get);
    List<TieredDisk> disks = new ArrayList<>();
    startCluster(
        new ServerHooks() {
          @Override
          public Disk decorateDisk(Disk disk) {
            disks.add(new TieredDisk(disk, _ -> new DiskArchive(archive)));
            return disks.getLast();
          }
        },
        true);
    Runnable healPartition = discardLog(0);
    Archiver archiver = new Archiver(disks.getLast(), 2, 1 << 20);
    for (int stepCount = 0; archiver.runStep(); stepCount++) {
      assertThat(stepCount).isLessThan(100_000);
    }
    archive.deleteFile("00000000.log");
    RepairCluster.requestVerification(getSurvivor());
    getSurvivor().startProcess();
    isArchiveDown.set(true);
    List<Span> spans = getSurvivor().getLog().getSpans();
    assertThat(spans.getLast().endHeight()).isLessThan(20);

    healPartition.run();
    cluster.getScheduler().runFor(20_000);
    assertThat(getSurvivor().getLog().getSpans()).isEqualTo(spans);
    assertThat(getSurvivor().getStatus().isActive()).isFalse();

    isArchiveDown.set(false);
    assertThatThrownBy(() -> cluster.getScheduler().runFor(10_000))
        .isInstanceOf(DiscardedLogException.class);
  }

  @ParameterizedTest(name = "boundaryCount={0}, usesSnapshots={1}")
  @CsvSource({"0, false", "0, true", "1, false", "2, true"})
  void aNewDiskThatHasHeardOnlyTheDiscardedLogDoesNotCopyIt(
      int boundaryCount, boolean usesSnapshots) {
    Runnable healPartition = startNewDiskBesideDiscardedLog(boundaryCount, usesSnapshots);
    Machine replaced = getHonestMachines().getFirst();
    assertThat(replaced.getStatus().isActive()).isFalse();
    assertThat(replaced.getLog().getCommittedHeight()).isZero();

    healPartition.run();

    assertLogIsComplete(replaced);
    assertInstructionsAreOrdered();
    replaced.killProcess();
    waitForInstructions(getHonestMachines().subList(1, 6));
  }

  /** Bug 136. */
  @Test
  void newDisksThatFormAQuorumWithAHolderDoNotCopyItsLog() {
    assertThat(startNewDisksInQuorumWithHolder())
        .allMatch(machine -> machine.getLog().getCommittedHeight() == 0);
  }

  @Test
  void newDisksThatHaveCopiedADiscardedLogNeitherVoteNorAnswer() {
    assertThat(startNewDisksInQuorumWithHolder())
        .noneMatch(machine -> machine.getStatus().isActive());
  }

  private List<Machine> startNewDisksInQuorumWithHolder() {
    startCluster(createLiarHooks(), false);
    Runnable reconnectSurvivor = discardLog(0);
    List<Machine> replaced = getHonestMachines().subList(0, 4);
    replaced.forEach(Machine::wipeDisk);
    Fixtures.partition(cluster, getHonestMachines().subList(4, 6));
    reconnectSurvivor.run();
    cluster.getScheduler().runFor(1000);
    replaced.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(20_000);
    return replaced;
  }

  @Test
  void aLiarThatShowsCertificatesWithoutBlocksDoesNotBlockAPlan() {
    startClusterWithWithholdingLiar();
    Runnable healPartition = restoreBackups(0);
    healPartition.run();
    cluster.getScheduler().runFor(3000);
    long shownHeight = getSurvivor().createRecoveryReport().highest().getProposal().height();
    assertThatThrownBy(() -> operators.signPlan(getHonestMachines()))
        .hasMessageContaining("--give-up-height " + shownHeight);

    submitPlan(operators.signPlan(getHonestMachines(), shownHeight));

    cluster.addClient(new StreamId(1, 1), 500, 0);
    assertInstructionsAreOrdered();
  }

  /** Bug 102: under the first plan, the replicas have locked on the liar's certificate. */
  @Test
  void aSecondPlanGivesUpTheCertificateThatHasBlockedTheFirst() {
    startClusterWithWithholdingLiar();
    Runnable healPartition = restoreBackups(0);
    RecoveryCertificate first = operators.signPlan(getHonestMachines());
    healPartition.run();
    cluster.getScheduler().runFor(3000);
    getHonestMachines().forEach(machine -> machine.submitRecoveryPlan(first));
    cluster.getScheduler().runFor(TIMEOUT_MS);
    assertThat(getHonestMachines()).noneMatch(machine -> machine.getStatus().isActive());

    submitPlan(operators.signPlan(getHonestMachines(), 2L * DISCARDED_BLOCKS));

    cluster.addClient(new StreamId(1, 1), 500, 0);
    assertInstructionsAreOrdered();
  }

  /** Bug 102. */
  @Test
  void aLiarThatWithholdsOnlyUncommittedBlocksDoesNotBlockAPlan() {
    startClusterWithWithholdingLiar(DiscardedLogTest::isUncommittedBlock);
    restoreBackups(0).run();
    cluster.getScheduler().runFor(10_000);

    submitPlan(operators.signPlan(getHonestMachines(), Limits.MAX_COUNTER));
  }

  /** Bug 102: the first plan has the replicas copy the liar's log, whose end never arrives. */
  @ParameterizedTest(name = "boundaryCount={0}")
  @ValueSource(ints = {0, 1})
  void aSecondPlanKeepsWhatTheLyingSourceOfTheFirstHasSupplied(int boundaryCount) {
    startClusterWithWithholdingLiar(DiscardedLogTest::isUncommittedBlock);
    failPlanOfLyingSource(boundaryCount);
    long copiedHeight = getHonestMachines().getFirst().getLog().getCommittedHeight();
    assertThat(copiedHeight).isGreaterThan(DISCARDED_BLOCKS - 16);

    RecoveryCertificate second = operators.signPlan(getHonestMachines(), Limits.MAX_COUNTER);
    submitPlan(second);

    assertThat(second.statement().getHeight()).isGreaterThanOrEqualTo(copiedHeight);
  }

  /** Bug 102. */
  @Test
  void aSecondPlanNeedsNoRestoreAfterALyingSourceHasSuppliedOnlyItsSnapshot() {
    startClusterWithWithholdingLiar(
        message -> message instanceof OrderingMessage.BlockResponse || isUncommittedBlock(message),
        true);
    failPlanOfLyingSource(0);

    submitPlan(operators.signPlan(getHonestMachines(), Limits.MAX_COUNTER));
  }

  /** Bug 102. */
  @ParameterizedTest(name = "withholdsBlocks={0}")
  @ValueSource(booleans = {true, false})
  void aSnapshotIsNotInstalledUnderAPlanWithoutACertifiedBlockAboveIt(boolean withholdsBlocks) {
    startClusterWithWithholdingLiar(
        message ->
            message instanceof OrderingMessage.BlockResponse
                || isUncommittedBlock(message)
                || (message instanceof PeerMessage.Sync(SyncMessage answer)
                    && (withholdsBlocks
                        ? answer instanceof SyncMessage.Blocks
                        : answer instanceof SyncMessage.OrderedBatch)),
        true);
    failPlanOfLyingSource(0);

    submitPlan(operators.signPlan(getHonestMachines(), Limits.MAX_COUNTER));
  }

  private void failPlanOfLyingSource(int boundaryCount) {
    restoreBackups(boundaryCount).run();
    RecoveryCertificate first = operators.signPlan(cluster.getMachines(), Limits.MAX_COUNTER);
    getHonestMachines().forEach(machine -> machine.submitRecoveryPlan(first));
    cluster.getScheduler().runFor(TIMEOUT_MS);
    assertThat(getHonestMachines()).noneMatch(machine -> machine.getStatus().isActive());
  }

  private static boolean isUncommittedBlock(PeerMessage message) {
    return (message instanceof OrderingMessage.BlockResponse response
            && response.certificate() == null)
        || message instanceof OrderingMessage.GroupBroadcast
        || message instanceof PeerMessage.Agreement(EngineMessage.Propose _);
  }

  /** Bug 102. */
  @ParameterizedTest(name = "boundaryCount={0}, usesSnapshots={1}")
  @CsvSource({"0, false", "0, true", "1, false", "2, true"})
  void theBlocksOfAnIgnoredLiarAreNotCopiedAndOutdateNoDraft(
      int boundaryCount, boolean usesSnapshots) {
    startCluster(createLiarHooks(), usesSnapshots);
    restoreBackups(boundaryCount).run();
    cluster.getScheduler().runFor(3000);
    RecoveryCertificate plan = operators.signPlan(getHonestMachines(), Limits.MAX_COUNTER);
    assertThat(plan.statement().getHeight()).as("the backups end at about 20").isLessThan(32);
    cluster.getScheduler().runFor(10_000);

    submitPlan(plan);

    cluster.addClient(new StreamId(1, 1), 500, 0);
    assertInstructionsAreOrdered();
  }

  /** Bug 102: the server's shell fetches boundaries from any member while the log is stalled. */
  @Test
  void aPlanGivesUpABoundaryThatALiarHasSuppliedWithoutItsBlocks() {
    List<OrderCertificate> offered = new ArrayList<>();
    ServerHooks fetching =
        new ServerHooks() {
          @Override
          public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
            try {
              offered.forEach(replica.getEpochs()::addBoundary);
            } catch (InvalidProofException _) {
              // The shell ignores a boundary that the chain refuses.
            }
            return replica.poll();
          }
        };
    cluster =
        Fixtures.startCluster(
            Fixtures.addHooks(ClusterSpec.create(7, 1, NetworkProfile.LOCAL), fetching),
            _ -> List.of(),
            3);
    operators = new SimulatedOperators(cluster);
    var _ = restoreBackups(2);
    offered.addAll(getSurvivor().getLog().getBoundaries());
    cluster.getScheduler().runFor(3000);
    assertThatThrownBy(() -> operators.signPlan(getHonestMachines()))
        .hasMessageContaining("--give-up-height");

    submitPlan(operators.signPlan(getHonestMachines(), Limits.MAX_COUNTER));

    cluster.addClient(new StreamId(1, 1), 500, 0);
    assertInstructionsAreOrdered();
  }

  /** The run equals that of bug 136 up to the plan, which gives up the absent members' data. */
  @ParameterizedTest(name = "boundaryCount={0}, usesSnapshots={1}")
  @CsvSource({"0, false", "0, true", "2, false", "2, true"})
  void newDisksCopyTheLastReachableLogOnceAPlanNamesThem(int boundaryCount, boolean usesSnapshots) {
    startCluster(ServerHooks.NONE, usesSnapshots);
    IntStream.range(0, boundaryCount).forEach(_ -> operators.endEpoch());
    long height = cluster.getCommittedHeight() + 3 * DISCARDED_BLOCKS;
    IntStream.range(0, 3)
        .forEach(
            _ ->
                cluster
                    .getScheduler()
                    .runUntil(
                        () -> getSurvivor().getLog().getCommittedHeight() >= height, TIMEOUT_MS));
    Proposal saved = getSurvivor().getLog().readBlock(height).proposal();
    getHonestMachines().forEach(Machine::wipeDisk);
    cluster.getScheduler().runFor(1000);
    List<Machine> running = Fixtures.getMachines(cluster, 0, 1, 2, 3, 4);
    running.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(5000);

    operators.submitPlan(operators.signPlan(running));

    waitUntil(
        () ->
            running.stream()
                .allMatch(
                    machine ->
                        machine.getStatus().isActive()
                            && machine.getLog().getMissingBlockCount() == 0));
    assertThat(running)
        .allMatch(machine -> machine.getLog().readBlock(height).proposal().equals(saved));
  }

  /** Bug 473: the liar offers its whole log while the replicas wait for the term. */
  @ParameterizedTest(name = "boundaryCount={0}, usesSnapshots={1}")
  @CsvSource({"0, true", "1, false", "1, true", "2, true"})
  void anAcceptedPlanIsNotBlockedByTheLogThatItGivesUp(int boundaryCount, boolean usesSnapshots) {
    startCluster(createLiarHooks(), usesSnapshots);
    Runnable healPartition = restoreBackups(boundaryCount);
    RecoveryCertificate plan = operators.signPlan(getHonestMachines(), Limits.MAX_COUNTER);
    getHonestMachines().forEach(machine -> machine.submitRecoveryPlan(plan));
    cluster.getScheduler().runFor(1000);

    healPartition.run();

    submitPlan(plan);
    cluster.addClient(new StreamId(1, 1), 500, 0);
    assertInstructionsAreOrdered();
    assertThat(
            getHonestMachines()
                .getFirst()
                .getLog()
                .getBoundaries()
                .getFirst()
                .checkpoint()
                .height())
        .isEqualTo(plan.statement().getHeight() + 1);
  }

  /** The restarted process has no plan, and no quorum of witnesses either. */
  @ParameterizedTest(name = "usesSnapshots={0}")
  @ValueSource(booleans = {false, true})
  void aLostReplicaThatRestartsDuringAPlanCopiesNoGivenUpBlock(boolean usesSnapshots) {
    startCluster(createLiarHooks(), usesSnapshots);
    Runnable healPartition = restoreBackups(0);
    RecoveryCertificate plan = operators.signPlan(getHonestMachines(), Limits.MAX_COUNTER);
    getHonestMachines().forEach(machine -> machine.submitRecoveryPlan(plan));
    cluster.getScheduler().runFor(1000);
    Machine restarted = getHonestMachines().getLast();

    RepairCluster.restartProcess(restarted);
    healPartition.run();
    cluster.getScheduler().runFor(25_000);

    assertThat(restarted.getLog().getCommittedHeight())
        .isLessThanOrEqualTo(plan.statement().getHeight());
    assertLogIsComplete(restarted);
  }

  /**
   * Bug 1141. The restored replicas stand for a thief with four retired keys, and for two liars,
   * which can still reach member 3.
   */
  @Test
  void aTermOfRetiredKeysMisleadsNoReplicaAndNoClientThatKnowsTheirSuccessors() {
    startCluster(ServerHooks.NONE, false);
    List<Machine> thieves = getHonestMachines();
    waitUntil(() -> getSurvivor().getLog().getCommittedHeight() >= 20);
    thieves.forEach(Machine::backUpDisk);
    for (int member : List.of(0, 1, 2, 4)) {
      operators.changeMembers(
          List.of(
              new MemberChange(member, SimulatedKeys.createMember(cluster.getSpec(), member, 1))));
      cluster.getScheduler().runFor(10_000);
    }
    EpochChain known = readEpochs(getSurvivor());
    assertThat(known.getLatestEpoch().getConfiguration().number()).isEqualTo(4);
    EpochChain client = EpochChain.createReplaceable(cluster.getEpoch(0));
    client.adoptIfLater(known);
    Runnable healPartition = Fixtures.partition(cluster, List.of(getSurvivor()));
    thieves.forEach(Machine::restoreDataDirectory);
    cluster.getScheduler().runFor(2000);
    thieves.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(3000);
    submitPlan(operators.signPlan(thieves));

    healPartition.run();
    client.adoptIfLater(readEpochs(thieves.getFirst()));

    assertThatNoException().isThrownBy(() -> cluster.getScheduler().runFor(20_000));
    assertThat(client.getLatestTerm()).isZero();
  }

  private EpochChain readEpochs(Machine machine) {
    EpochChain epochs = new EpochChain(cluster.getEpoch(0));
    epochs.addVerifiedBoundaries(machine.getLog().getBoundaries());
    return epochs;
  }

  /** Bug 472: the survivor returned before the plan was submitted, and a liar has kept the plan. */
  @Test
  void anUnusedPlanDoesNotPreventALaterRecovery() {
    startCluster(ServerHooks.NONE, false);
    waitUntil(() -> getSurvivor().getLog().getCommittedHeight() >= 20);
    getSurvivor().killProcess();
    List<Machine> emptied = getHonestMachines().subList(0, 2);
    emptied.forEach(Machine::wipeDisk);
    cluster.getScheduler().runFor(2000);
    emptied.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(5000);
    RecoveryCertificate unused = operators.signPlan(getHonestMachines(), Limits.MAX_COUNTER);
    getSurvivor().startProcess();
    emptied.forEach(this::assertLogIsComplete);

    for (Machine replaced : Fixtures.getMachines(cluster, 0, 6)) {
      replaced.wipeDisk();
      replaced.startProcess();
      replaced.submitRecoveryPlan(unused);

      assertLogIsComplete(replaced);
    }
  }

  private void startClusterWithWithholdingLiar() {
    startClusterWithWithholdingLiar(message -> message.getTrafficClass() == TrafficClass.BULK);
  }

  private void startClusterWithWithholdingLiar(Predicate<PeerMessage> isWithheld) {
    startClusterWithWithholdingLiar(isWithheld, false);
  }

  private void startClusterWithWithholdingLiar(
      Predicate<PeerMessage> isWithheld, boolean usesSnapshots) {
    ServerHooks withholding =
        Fixtures.rewriteMessages(
            message -> isWithheld.test(message) ? new ReplyMessage.ReplyRequest(0) : message);
    startCluster(
        new ServerHooks() {
          @Override
          public Network decorateNetwork(Network network) {
            return withholding.decorateNetwork(network);
          }

          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return createLiarHooks().acceptMessage(sender, message);
          }
        },
        usesSnapshots);
  }

  /** Bug 102: until its blocks arrive, this survivor sends what the liar above does. */
  @ParameterizedTest(name = "maxDiscardedHeight={0}")
  @ValueSource(ints = {0, DISCARDED_BLOCKS / 2})
  void aPlanKeepsTheBlocksOfASurvivorThatShowsCertificatesFirst(int maxDiscardedHeight) {
    startCluster(ServerHooks.NONE, false);
    Runnable healPartition = restoreBackups(0);
    Proposal saved = getSurvivor().getLog().readBlock(DISCARDED_BLOCKS).proposal();
    RecoveryCertificate plan = operators.signPlan(getHonestMachines(), maxDiscardedHeight);
    cluster
        .getNetwork()
        .stallConnections(
            List.of(getSurvivor()),
            getHonestMachines(),
            TrafficClass.BULK,
            cluster.getScheduler().getNowMs() + 20_000);
    healPartition.run();
    cluster.getScheduler().runFor(3000);

    submitPlan(plan);

    LogStore log = getHonestMachines().getFirst().getLog();
    waitUntil(() -> log.getCommittedHeight() >= DISCARDED_BLOCKS);
    assertThat(log.readBlock(DISCARDED_BLOCKS).proposal()).isEqualTo(saved);
  }

  /** Bug 136. */
  @ParameterizedTest(name = "isRestarted={0}")
  @ValueSource(booleans = {true, false})
  void aTrustedReplicaThatMissedThePlanDoesNotFollowTheDiscardedLog(boolean isRestarted) {
    Runnable healPartition = startTrustedReplicaBesideDiscardedLog(isRestarted);
    Machine absent = getHonestMachines().getLast();
    assertThat(absent.getLog().getCommittedHeight()).isLessThan(20);

    healPartition.run();
    cluster.getScheduler().runFor(5000);

    assertLogIsComplete(absent);
    cluster.addClient(new StreamId(1, 1), 500, 0);
    waitForInstructions(getHonestMachines());
  }

  /** Bug 136. */
  @Test
  void aTermStartsOnlyAfterEveryLeaseOnTheDiscardedLogHasEnded() {
    startCluster(ServerHooks.NONE, false);
    restoreBackups(0);
    RecoveryCertificate plan = operators.signPlan(getHonestMachines());

    getHonestMachines().forEach(machine -> machine.submitRecoveryPlan(plan));
    cluster.getScheduler().runFor(FreshnessProof.LEASE_DURATION_MS);

    assertThat(getHonestMachines())
        .allMatch(machine -> machine.getLog().getCommittedHeight() <= plan.statement().getHeight());
    submitPlan(plan);
  }

  private Runnable startTrustedReplicaBesideDiscardedLog(boolean isRestarted) {
    startCluster(createLiarHooks(), false);
    Machine absent = getHonestMachines().getLast();
    List<Machine> restored = getHonestMachines().subList(0, 5);
    waitUntil(() -> absent.getLog().getCommittedHeight() >= 10);
    if (isRestarted) {
      absent.killProcess();
    }
    Runnable reconnectAbsent =
        isRestarted ? absent::startProcess : Fixtures.partition(cluster, List.of(absent));
    waitUntil(() -> getSurvivor().getLog().getCommittedHeight() >= 20);
    restored.forEach(Machine::backUpDisk);
    waitUntil(() -> getSurvivor().getLog().getCommittedHeight() >= DISCARDED_BLOCKS);
    Runnable healPartition = Fixtures.partition(cluster, List.of(absent, getSurvivor()));
    restored.forEach(Machine::restoreDataDirectory);
    cluster.getScheduler().runFor(2000);
    restored.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(3000);
    RecoveryCertificate plan = operators.signPlan(restored);
    restored.forEach(machine -> machine.submitRecoveryPlan(plan));
    waitUntil(() -> restored.stream().allMatch(machine -> machine.getStatus().isActive()));
    reconnectAbsent.run();
    cluster.getScheduler().runFor(20_000);
    return healPartition;
  }

  /** Bug 213: the shell can extend the epoch chain at any time. */
  @Test
  void aReplicaThatFetchesADiscardedBoundaryBeforeItCommitsThePlansRecovers() {
    Deque<OrderCertificate> fetched = new ArrayDeque<>();
    // The restart may lose the unsynced boundary, and the next process must hear of the term.
    AtomicBoolean acceptsTerms = new AtomicBoolean();
    AtomicBoolean hasRestarted = new AtomicBoolean();
    startCluster(
        new ServerHooks() {
          @Override
          public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
            if (!fetched.isEmpty()) {
              replica.getEpochs().addBoundary(fetched.remove());
            }
            try {
              return replica.poll();
            } catch (DiscardedEpochException e) {
              hasRestarted.set(true);
              throw e;
            } finally {
              if (!getSurvivor().getLog().getBoundaries().isEmpty()) {
                acceptsTerms.set(true);
              }
            }
          }

          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return !(message.getMessage() instanceof PeerMessage.TermNotice notice
                    && notice.term() > 0)
                || acceptsTerms.get();
          }
        },
        false);
    Runnable healPartition = restoreBackups(1);
    OrderCertificate discarded = getSurvivor().getLog().getBoundaries().getFirst();
    getSurvivor().wipeDisk();
    acceptsTerms.set(false);
    cluster.getScheduler().runFor(5000);
    healPartition.run();
    getSurvivor().startProcess();
    cluster.getScheduler().runFor(3000);
    RecoveryCertificate plan = operators.signPlan(cluster.getMachines());
    fetched.add(discarded);
    getSurvivor().submitRecoveryPlan(plan);

    submitPlan(plan);

    cluster.getScheduler().runFor(3000);
    assertLogIsComplete(getSurvivor());
    assertThat(hasRestarted).as("the boundary came before any notice of its term").isTrue();
  }

  /** Bug 1367: the liar's notice has the discarded boundary, and then a resumed one. */
  @Test
  void aNoticeWithBoundariesOfTwoLogsDoesNotRestartANewDisk() {
    List<Network> networks = new ArrayList<>();
    startCluster(
        new ServerHooks() {
          @Override
          public Network decorateNetwork(Network network) {
            networks.add(network);
            return network;
          }

          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return createLiarHooks().acceptMessage(sender, message);
          }
        },
        false);
    Runnable reconnectSurvivor = discardLog(1);
    Machine replaced = getHonestMachines().getFirst();
    operators.endEpoch();
    waitUntil(() -> replaced.getLog().getBoundaries().size() >= 2);
    OrderCertificate resumed = replaced.getLog().getBoundaries().get(1);
    List<OrderCertificate> joined =
        List.of(getSurvivor().getLog().getBoundaries().getFirst(), resumed);
    replaced.wipeDisk();
    Runnable healPartition = Fixtures.partition(cluster, List.of(replaced, getSurvivor()));
    reconnectSurvivor.run();
    cluster.getScheduler().runFor(1000);
    replaced.startProcess();
    cluster.getScheduler().runFor(5000);
    Nonce process = replaced.getProcessNonce();

    networks
        .getLast()
        .multicast(
            List.of(replaced.getMember()),
            new PeerMessage.TermNotice(resumed.certificate().getView().getTerm(), 0, joined));
    cluster.getScheduler().runFor(10_000);

    assertThat(replaced.getProcessNonce()).isEqualTo(process);
    healPartition.run();
    assertLogIsComplete(replaced);
  }

  /** Bug 1411: the liar's notice has the boundary that has started the first plan's term. */
  @Test
  void aNoticeOfADiscardedTermDoesNotRestartANewDisk() {
    List<Network> networks = new ArrayList<>();
    startCluster(
        new ServerHooks() {
          @Override
          public Network decorateNetwork(Network network) {
            networks.add(network);
            return network;
          }

          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return createLiarHooks().acceptMessage(sender, message);
          }
        },
        false);
    Runnable reconnectSurvivor = discardLog(0);
    List<Machine> honest = getHonestMachines();
    Machine replaced = honest.getFirst();
    waitUntil(() -> !replaced.getLog().getBoundaries().isEmpty());
    OrderCertificate discarded = replaced.getLog().getBoundaries().getFirst();
    long discardedTerm = discarded.certificate().getView().getTerm();
    honest.forEach(Machine::restoreDataDirectory);
    cluster.getScheduler().runFor(2000);
    honest.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(3000);
    submitPlan(operators.signPlan(honest));
    waitUntil(() -> !replaced.getLog().getBoundaries().isEmpty());
    assertThat(replaced.getLog().getBoundaries().getFirst().certificate().getView().getTerm())
        .isGreaterThan(discardedTerm);
    replaced.wipeDisk();
    Runnable healPartition = Fixtures.partition(cluster, List.of(replaced, getSurvivor()));
    reconnectSurvivor.run();
    cluster.getScheduler().runFor(1000);
    replaced.startProcess();
    cluster.getScheduler().runFor(5000);
    Nonce process = replaced.getProcessNonce();

    networks
        .getLast()
        .multicast(
            List.of(replaced.getMember()),
            new PeerMessage.TermNotice(discardedTerm, 0, List.of(discarded)));
    cluster.getScheduler().runFor(10_000);
    healPartition.run();

    assertLogIsComplete(replaced);
    assertThat(replaced.getProcessNonce()).isEqualTo(process);
  }

  private Runnable startNewDiskBesideDiscardedLog(int boundaryCount, boolean usesSnapshots) {
    startCluster(createLiarHooks(), usesSnapshots);
    Runnable reconnectSurvivor = discardLog(boundaryCount);
    Machine replaced = getHonestMachines().getFirst();
    replaced.wipeDisk();
    Runnable healPartition = Fixtures.partition(cluster, List.of(replaced, getSurvivor()));
    reconnectSurvivor.run();
    cluster.getScheduler().runFor(1000);
    replaced.startProcess();
    cluster.getScheduler().runFor(20_000);
    return healPartition;
  }

  /** Returns the hooks of a replica that never learns of a plan. */
  static ServerHooks createLiarHooks() {
    return new ServerHooks() {
      @Override
      public boolean acceptMessage(int sender, InboundMessage message) {
        return !(message.getMessage() instanceof PeerMessage.TermNotice
            || message.getMessage() instanceof OrderingMessage.BlockResponse
            || message.getMessage() instanceof PeerMessage.Sync(SyncMessage.SnapshotOffer _)
            || (message.getMessage() instanceof PeerMessage.Agreement(EngineMessage agreement)
                && agreement.toString().contains(" of term ")));
      }
    };
  }

  private void startCluster(ServerHooks survivorHooks, boolean usesSnapshots) {
    ClusterSpec spec =
        usesSnapshots
            ? SnapshotCluster.createSpec(7, 1, 1 << 20)
            : ClusterSpec.create(7, 1, NetworkProfile.LOCAL);
    cluster =
        Fixtures.startCluster(
            spec.withMachine(3, new ClusterSpec.MachineSpec(3, survivorHooks, true)),
            _ -> List.of(),
            3);
    operators = new SimulatedOperators(cluster);
  }

  /** Resumes the others from backups, and returns the action that reconnects member 3. */
  private Runnable discardLog(int boundaryCount) {
    Runnable healPartition = restoreBackups(boundaryCount);
    submitPlan(operators.signPlan(getHonestMachines()));
    cluster.addClient(new StreamId(1, 1), 500, 0);
    return healPartition;
  }

  private void submitPlan(RecoveryCertificate plan) {
    List<Machine> honest = getHonestMachines();
    honest.forEach(machine -> machine.submitRecoveryPlan(plan));
    waitUntil(() -> honest.stream().allMatch(machine -> machine.getStatus().isActive()));
  }

  private Runnable restoreBackups(int boundaryCount) {
    List<Machine> honest = getHonestMachines();
    waitUntil(() -> getSurvivor().getLog().getCommittedHeight() >= 20);
    honest.forEach(Machine::backUpDisk);
    for (int count = 0; count < boundaryCount; count++) {
      operators.endEpoch();
    }
    waitUntil(() -> getSurvivor().getLog().getCommittedHeight() >= DISCARDED_BLOCKS);
    Runnable healPartition = Fixtures.partition(cluster, List.of(getSurvivor()));
    honest.forEach(Machine::restoreDataDirectory);
    cluster.getScheduler().runFor(2000);
    honest.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(3000);

    return healPartition;
  }

  private void assertInstructionsAreOrdered() {
    waitForInstructions(getHonestMachines());
    assertThat(getHonestMachines())
        .allMatch(machine -> machine.getStatus().suspendedLanes().isEmpty());
  }

  private void waitForInstructions(List<Machine> machines) {
    long logSize = getLogSize(cluster.getMachines().get(1)) + 8;
    waitUntil(() -> machines.stream().allMatch(machine -> getLogSize(machine) >= logSize));
  }

  private void assertLogIsComplete(Machine machine) {
    waitUntil(() -> machine.getStatus().isActive() && machine.getLog().getMissingBlockCount() == 0);
    LogStore expected = cluster.getMachines().get(1).getLog();
    long lastHeight =
        Math.min(expected.getCommittedHeight(), machine.getLog().getCommittedHeight());
    for (long height = 1; height <= lastHeight; height++) {
      assertThat(machine.getLog().readBlock(height).proposal())
          .isEqualTo(expected.readBlock(height).proposal());
    }
  }

  private static long getLogSize(Machine machine) {
    return machine.getStatus().checkpoint().logSize();
  }

  private Machine getSurvivor() {
    return cluster.getMachines().get(3);
  }

  private List<Machine> getHonestMachines() {
    return Fixtures.getMachines(cluster, 0, 1, 2, 4, 5, 6);
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.getScheduler().runUntil(condition, TIMEOUT_MS)).isTrue();
  }
}
