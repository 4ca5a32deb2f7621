package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.PrunedStart;
import org.zinnia.tierlog.core.port.RetentionStore;
import org.zinnia.tierlog.execution.LogExecutor;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.audit.AuditReport;
import org.zinnia.tierlog.replica.audit.Auditor;
import org.zinnia.tierlog.replica.sync.ArchiveImport;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.DiskArchive;
import org.zinnia.tierlog.storage.LogCursor;
import org.zinnia.tierlog.storage.ReadOnlyDisk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import org.zinnia.tierlog.storage.TieredDisk;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Simulated clusters that delete their old history. */
class RetentionTest {
  private static final long RETENTION_S = 16;
  private static final int RETENTION_BLOCKS = 320;

  private final SnapshotCluster run = new SnapshotCluster(createSpec(), 1);

  private static ClusterSpec createSpec() {
    ClusterSpec spec = SnapshotCluster.createSpec(4, 1, 32 << 20).withEpochDurationMs(5000);
    return spec.withParameters(spec.parameters().withRetentionS(RETENTION_S));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 64})
  void keepsEveryInvariantUnderRandomFaults(long seed) {
    Scenario scenario =
        Scenario.draw(seed, new Scenario.Overrides(7, 1, null, seed % 2 == 1, false, true, false));

    assertThat(new Simulation(scenario, null).runScenario().failure()).isNull();
  }

  @Test
  void retainsTheWholePeriodAndLittleMore() {
    for (int round = 0; round < 10; round++) {
      waitUntilHorizonMoves(0);
      LogStore log = run.getMachine(0).getLog();
      long ageMs =
          log.readBlock(log.getCommittedHeight()).getCheckpoint().timestampMs()
              - log.readBlock(log.getHorizonHeight() + 1).getCheckpoint().timestampMs();

      assertThat(ageMs).isBetween(RETENTION_S * 1000, RETENTION_S * 1250);
    }
  }

  /** Bug 1057: the import has the horizon, and ends below the block that has proven it. */
  @Test
  void aHorizonGetsANewProofIfAPlanHasDiscardedItsExpiry() {
    ClusterSpec spec = createSpec().withEpochDurationMs(3_600_000);
    // The period outlasts the plan, so the horizon does not move meanwhile.
    Cluster lost =
        Fixtures.startCluster(
            spec.withParameters(spec.parameters().withRetentionS(60L)), _ -> List.of(), 0);
    List<Machine> machines = lost.getMachines();
    assertThat(
            lost.getScheduler()
                .runUntil(() -> machines.getLast().getLog().getHorizonHeight() > 0, 120_000))
        .isTrue();
    List<MemoryDisk> disks = new ArrayList<>();
    machines.getLast().damageDisk(disks::add);
    machines.forEach(Machine::wipeDisk);
    machines.getFirst().damageDisk(disks::add);
    Hash clusterId = lost.getEpoch(0).getClusterId();
    PrunedStart start = new LogCursor(disks.getFirst(), clusterId).findPrunedStart();
    try (SegmentStore store = SegmentStore.open(disks.getLast(), clusterId, 0, StoreOptions.TINY)) {
      ArchiveImport importer =
          new ArchiveImport(0, store, new EpochChain(lost.getEpoch(0)), _ -> {});
      assertThat(importer.importHorizon(start, new SettlementLedger(lost.getEpoch(0).getGenesis())))
          .isEmpty();
      assertThat(
              importer.importBlocks(
                  height -> LogCursor.openAtHeight(disks.getFirst(), clusterId, height),
                  start.horizon().expiry().checkpoint().height() - 20))
          .isEmpty();
    }
    lost.getScheduler().runFor(2000);
    machines.forEach(Machine::startProcess);
    lost.getScheduler().runFor(5000);

    SimulatedOperators operators = new SimulatedOperators(lost);
    operators.submitPlan(operators.signPlan(machines));
    assertThat(
            lost.getScheduler().runUntil(() -> machines.getFirst().getStatus().isActive(), 90_000))
        .isTrue();
    lost.getScheduler().runFor(1500);

    Horizon horizon = RepairCluster.getStore(machines.getFirst()).getRetention().findHorizon();
    assertThat(horizon.getHeight()).isEqualTo(start.horizon().getHeight());
    assertThat(horizon.expiry().certificate().getView().getTerm()).isPositive();
  }

  /** Bug 1160: a replica whose backfill had stalled took the horizon of any single peer. */
  @Test
  void aNewDiskSkipsNothingThatOnlyOnePeerHasPruned() {
    AtomicBoolean isBackfillStalled = new AtomicBoolean(true);
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return !(isBackfillStalled.get()
                && message.getMessage() instanceof PeerMessage.Sync(SyncMessage.Blocks _));
          }
        };
    ClusterSpec spec = createSpec();
    SnapshotCluster ahead =
        new SnapshotCluster(
            spec.withParameters(spec.parameters().withRetentionS(90L))
                .withMachine(3, new ClusterSpec.MachineSpec(3, hooks, true)),
            1);
    ahead.commitBlocks(400);
    ahead.cluster.getMachines().forEach(machine -> machine.setClockSkewMs(100_000));
    ahead.commitBlocks(100);
    SegmentStore liar = RepairCluster.getStore(ahead.getMachine(1));
    OrderCertificate expiry = liar.getBoundaries().getLast();
    assertThat(
            liar.getRetention()
                .tryAdvanceHorizon(
                    new Horizon(liar.getRetention().listBases().get(1).manifest(), expiry),
                    liar.getBoundaries()))
        .isTrue();
    Machine machine = ahead.getMachine(3);

    machine.wipeDisk();
    machine.startProcess();
    ahead.cluster.getScheduler().runFor(40_000);

    assertThat(ahead.getMachine(0).getLog().getHorizonHeight()).isZero();
    assertThat(machine.getLog().getHorizonHeight()).isZero();
    assertThat(machine.getStatus().missingBlockCount()).isPositive();
    isBackfillStalled.set(false);
    ahead.waitUntil(() -> machine.getStatus().missingBlockCount() == 0, "it has backfilled");
    assertThat(machine.getLog().getHorizonHeight()).isZero();
  }

  /** Two replicas lack the same blocks, and only one running peer has pruned them. */
  @ParameterizedTest(name = "the horizon has passed their snapshots: {0}")
  @ValueSource(booleans = {false, true})
  void twoReplicasBelowTheHorizonOfTheOnlyPeerBecomeComplete(boolean isAboveSnapshots) {
    AtomicBoolean isBackfillStalled = new AtomicBoolean(true);
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return !(isBackfillStalled.get()
                && message.getMessage() instanceof PeerMessage.Sync(SyncMessage answer)
                && (answer instanceof SyncMessage.Blocks
                    || answer instanceof SyncMessage.BaseAnswer));
          }
        };
    SnapshotCluster behind =
        new SnapshotCluster(
            createSpec()
                .withMachine(1, new ClusterSpec.MachineSpec(1, hooks, true))
                .withMachine(2, new ClusterSpec.MachineSpec(2, hooks, true)),
            1);
    LogStore peer = behind.getMachine(0).getLog();
    behind.waitUntil(() -> peer.getHorizonHeight() > 0, "the peer has pruned");
    List<Machine> machines = List.of(behind.getMachine(1), behind.getMachine(2));
    for (Machine machine : machines) {
      machine.wipeDisk();
      machine.startProcess();
      behind.waitUntilActive(machine);
    }
    behind.getMachine(3).killProcess();
    long snapshotHeight = machines.getFirst().getLog().getSpans().getLast().baseHeight();
    if (isAboveSnapshots) {
      behind.waitUntil(() -> peer.getHorizonHeight() > snapshotHeight, "the horizon has passed");
    }

    isBackfillStalled.set(false);

    assertThat(
            behind
                .cluster
                .getScheduler()
                .runUntil(
                    () ->
                        machines.stream().allMatch(own -> own.getStatus().missingBlockCount() == 0),
                    RETENTION_S * 1000 * 3 / 4))
        .isTrue();
  }

  /** Bug 1310: a claim of blocks that its sender never supplied blocked the horizon. */
  @Test
  void aFalseClaimOfPrunedBlocksDoesNotBlockTheHorizonOfTheOnlyCompletePeer() {
    AtomicBoolean isBackfillStalled = new AtomicBoolean(true);
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return !(isBackfillStalled.get()
                && message.getMessage() instanceof PeerMessage.Sync(SyncMessage answer)
                && (answer instanceof SyncMessage.Blocks
                    || answer instanceof SyncMessage.BaseAnswer));
          }
        };
    ServerHooks falseClaims =
        new ServerHooks() {
          @Override
          public Network decorateNetwork(Network network) {
            return (members, message) ->
                network.multicast(
                    members,
                    message instanceof PeerMessage.Sync(SyncMessage.BaseAnswer answer)
                        ? new PeerMessage.Sync(
                            new SyncMessage.BaseAnswer(answer.request(), null, 1, null))
                        : message);
          }
        };
    // The period is long enough that the emptied replicas do not prune by themselves.
    ClusterSpec spec = createSpec();
    SnapshotCluster behind =
        new SnapshotCluster(
            spec.withParameters(spec.parameters().withRetentionS(90L))
                .withMachine(1, new ClusterSpec.MachineSpec(1, hooks, true))
                .withMachine(2, new ClusterSpec.MachineSpec(2, hooks, true))
                .withMachine(3, new ClusterSpec.MachineSpec(3, falseClaims, true)),
            1);
    Scheduler scheduler = behind.cluster.getScheduler();
    assertThat(
            scheduler.runUntil(() -> behind.getMachine(0).getLog().getHorizonHeight() > 0, 180_000))
        .isTrue();
    List<Machine> machines = List.of(behind.getMachine(1), behind.getMachine(2));
    for (Machine machine : machines) {
      machine.wipeDisk();
      machine.startProcess();
      behind.waitUntilActive(machine);
    }

    isBackfillStalled.set(false);

    assertThat(
            scheduler.runUntil(
                () -> machines.stream().allMatch(own -> own.getStatus().missingBlockCount() == 0),
                60_000))
        .isTrue();
  }

  /** The peers' horizons stay lower for as long as if the period had been set to 0. */
  @Test
  void repairsADamagedBaseAboveTheHorizonsOfAllPeers() throws TimeoutException {
    ClusterSpec spec = createSpec();
    SnapshotCluster ahead =
        new SnapshotCluster(spec.withParameters(spec.parameters().withRetentionS(90L)), 1);
    ahead.cluster.getScheduler().runFor(20_000);
    ahead.cluster.getMachines().forEach(machine -> machine.setClockSkewMs(100_000));
    ahead.commitBlocks(100);
    Machine machine = ahead.getMachine(1);
    SegmentStore store = RepairCluster.getStore(machine);
    Horizon horizon =
        new Horizon(
            store.getRetention().listBases().getFirst().manifest(),
            store.getBoundaries().getLast());
    assertThat(store.getRetention().tryAdvanceHorizon(horizon, store.getBoundaries())).isTrue();
    machine.damageDisk(disk -> disk.deleteFile("base-" + horizon.getHeight() + ".snapshot"));
    machine.startProcess();
    RetentionStore retention = RepairCluster.getStore(machine).getRetention();
    assertThat(RepairCluster.getStore(machine).startScrub().checkNextBytes(Long.MAX_VALUE))
        .isFalse();
    assertThat(retention.isBaseDamaged()).isTrue();

    if (!ahead.cluster.getScheduler().runUntil(() -> !retention.isBaseDamaged(), 30_000)) {
      throw new TimeoutException("the base snapshot is still damaged");
    }
  }

  /** The peers have pruned too, so the replay starts from a base and not from the genesis. */
  @Test
  void computesADamagedBaseFromTheLowerBaseOfAPeer() {
    ClusterSpec spec = createSpec();
    SnapshotCluster ahead =
        new SnapshotCluster(spec.withParameters(spec.parameters().withRetentionS(90L)), 1);
    ahead.cluster.getScheduler().runFor(30_000);
    ahead.cluster.getMachines().forEach(machine -> machine.setClockSkewMs(100_000));
    ahead.commitBlocks(100);
    Machine machine = ahead.getMachine(1);
    for (Machine other : ahead.cluster.getMachines()) {
      SegmentStore store = RepairCluster.getStore(other);
      RetentionStore.Base base = store.getRetention().listBases().get(other == machine ? 2 : 1);
      Horizon horizon = new Horizon(base.manifest(), store.getBoundaries().getLast());
      assertThat(store.getRetention().tryAdvanceHorizon(horizon, store.getBoundaries())).isTrue();
    }
    long height = machine.getLog().getHorizonHeight();
    List<Bytes> expected = List.copyOf(RepairCluster.getStore(machine).readBaseState(height));
    machine.damageDisk(disk -> disk.flipByte("base-" + height + ".snapshot", 100));
    machine.startProcess();
    SegmentStore store = RepairCluster.getStore(machine);
    assertThat(store.startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
    assertThat(store.getRetention().isBaseDamaged()).isTrue();

    assertThat(
            ahead
                .cluster
                .getScheduler()
                .runUntil(() -> !store.getRetention().isBaseDamaged(), 30_000))
        .isTrue();

    assertThat(store.getHorizonHeight()).isEqualTo(height);
    assertThat(store.readBaseState(height)).isEqualTo(expected);
  }

  /** A lying leader can move the log's time by this much too. */
  @Test
  void clocksThatJumpAheadDeleteNothingEarly() {
    run.commitBlocks(100);
    run.cluster.getMachines().forEach(machine -> machine.setClockSkewMs(100_000));
    run.commitBlocks(20);
    LogStore log = run.getMachine(0).getLog();
    assertThat(log.readBlock(log.getCommittedHeight()).getCheckpoint().timestampMs())
        .isGreaterThan(Machine.START_UNIX_TIME_MS + 100_000);
    waitUntilHorizonMoves(0);

    assertThat(run.cluster.getScheduler().getNowMs()).isGreaterThan(RETENTION_S * 1000);
  }

  @Test
  void aRestartOfAllReplicasAYearAheadDeletesNothingEarly() {
    run.commitBlocks(100);
    for (Machine machine : run.cluster.getMachines()) {
      machine.killProcess();
      machine.setClockSkewMs(Duration.ofDays(365).toMillis());
    }
    run.cluster.getMachines().forEach(Machine::startProcess);
    run.cluster.getMachines().forEach(machine -> machine.confirmDate(365));
    waitUntilHorizonMoves(0);

    assertThat(run.cluster.getScheduler().getNowMs()).isGreaterThan(RETENTION_S * 1000);
    assertThat(run.getMachine(0).getLog().getHorizonHeight()).isLessThan(50);
  }

  /** Bug 1144. The processes run for several periods, so only the log's time holds the horizon. */
  @Test
  void anUnconfirmedDateAYearAheadDeletesNothing() {
    run.commitBlocks(100);
    List<Machine> machines = run.cluster.getMachines();
    for (Machine machine : machines) {
      machine.killProcess();
      machine.setClockSkewMs(Duration.ofDays(365).toMillis());
    }
    machines.forEach(Machine::startProcess);

    run.cluster.getScheduler().runFor(4 * RETENTION_S * 1000);

    for (Machine machine : machines) {
      assertThat(machine.getLog().getHorizonHeight()).isZero();
      assertThat(machine.getLog().readBlock(1).getCheckpoint().height()).isOne();
      assertThat(machine.getStatus().clockFault()).contains("confirmed-date");
    }
    machines.forEach(machine -> machine.setClockSkewMs(0));
    waitUntilHorizonMoves(0);
  }

  @Test
  void everyDiskCanBeReplacedInTurnWithoutLosingRetainedHistory() {
    waitUntilHorizonMoves(0);
    run.commitBlocks(100);
    for (int member = 0; member < 4; member++) {
      run.getMachine(member).wipeDisk();
      run.getMachine(member).startProcess();
      checkRetainedHistory(run.getMachine(member), run.getMachine((member + 1) % 4));
    }
  }

  @Test
  void aReplicaThatWasDownForLongerThanThePeriodDropsItsOldSpan() {
    waitUntilHorizonMoves(3);
    Machine machine = run.getMachine(3);
    machine.killProcess();
    run.commitBlocks(2 * RETENTION_BLOCKS);
    machine.startProcess();
    checkRetainedHistory(machine, run.getMachine(0));
    run.waitUntil(() -> machine.getLog().getSpans().size() == 1, "one span is left");
    waitUntilHorizonMoves(3);

    machine.damageDisk(
        disk ->
            assertThat(disk.listFiles())
                .filteredOn(name -> name.endsWith("outcomes-checkpoint"))
                .hasSize(1));
  }

  @Test
  void anAuditStartsAtTheHorizonAndRefusesOneThatIsNotProven() {
    waitUntilHorizonMoves(0);
    run.commitBlocks(RETENTION_BLOCKS);
    LogCursor cursor = new LogCursor(copyDisk(), run.cluster.getEpoch(0).getClusterId());
    PrunedStart start = Objects.requireNonNull(cursor.findPrunedStart());
    Auditor auditor = createAuditor();
    auditor.startFrom(start);
    AuditReport report = auditor.auditLog(cursor, _ -> {});

    assertThat(report.violation()).isNull();
    assertThat(report.verified().executedHeight())
        .isGreaterThan(run.cluster.getCommittedHeight() - 20);
    Horizon early = new Horizon(start.horizon().base(), start.horizon().base().certificate());
    assertThatThrownBy(
            () ->
                createAuditor()
                    .startFrom(new PrunedStart(early, start.boundaries(), start.stateReader())))
        .hasMessageContaining("younger than the retention period");
    List<Bytes> chunks = start.stateReader().get();
    assertThatThrownBy(
            () ->
                createAuditor()
                    .startFrom(
                        new PrunedStart(
                            start.horizon(),
                            start.boundaries(),
                            () -> chunks.subList(0, chunks.size() - 1))))
        .hasMessageContaining("is invalid");
  }

  @Test
  void anEmptyDirectoryImportsAPrunedArchive() {
    waitUntilHorizonMoves(0);
    run.commitBlocks(RETENTION_BLOCKS);
    MemoryDisk archive = new MemoryDisk();
    long horizonHeight = run.getMachine(0).getLog().getHorizonHeight();
    Archiver archiver =
        new Archiver(new TieredDisk(copyDisk(), _ -> new DiskArchive(archive)), 2, 1 << 16);
    while (archiver.runStep()) {}
    Disk source = new ReadOnlyDisk(archive);
    Hash clusterId = run.cluster.getEpoch(0).getClusterId();
    SegmentStore store = SegmentStore.open(new MemoryDisk(), clusterId, 1, StoreOptions.TINY);
    ArchiveImport importer =
        new ArchiveImport(1, store, new EpochChain(run.cluster.getEpoch(0)), _ -> {});

    assertThat(
            importer.importHorizon(
                Objects.requireNonNull(new LogCursor(source, clusterId).findPrunedStart()),
                createLedger()))
        .isEmpty();
    assertThat(
            importer.importBlocks(
                height -> LogCursor.openAtHeight(source, clusterId, height), Limits.MAX_COUNTER))
        .isEmpty();
    LogExecutor executor =
        new LogExecutor(
            run.cluster.getEpoch(0).getGenesis(), store, store, this::createLedger, _ -> {});
    while (executor.executeNextBlock()) {}

    assertThat(store.getHorizonHeight()).isEqualTo(horizonHeight);
    assertThat(store.getMissingBlockCount()).isZero();
    assertThat(Objects.requireNonNull(executor.getCertifiedState()).summary().block().height())
        .isGreaterThan(run.cluster.getCommittedHeight() - 30);
  }

  private MemoryDisk copyDisk() {
    List<MemoryDisk> copies = new ArrayList<>();
    ((SegmentStore) run.getMachine(0).getLog()).sync();
    run.getMachine(0).damageDisk(disk -> copies.add(disk.copy()));
    return copies.getFirst();
  }

  private StateMachine createLedger() {
    return new SettlementLedger(run.cluster.getEpoch(0).getGenesis());
  }

  private Auditor createAuditor() {
    return new Auditor(run.cluster.getEpoch(0), createLedger(), List::stream);
  }

  private void waitUntilHorizonMoves(int member) {
    long height = run.getMachine(member).getLog().getHorizonHeight();
    run.waitUntil(
        () -> run.getMachine(member).getLog().getHorizonHeight() > height, "the horizon has moved");
  }

  /** Once {@code machine} reports nothing as missing, it must have the whole retention period. */
  private void checkRetainedHistory(Machine machine, Machine reference) {
    run.waitUntilActive(machine);
    run.waitUntil(
        () -> Objects.requireNonNull(machine.getStatus()).missingBlockCount() == 0,
        machine + " has backfilled");
    LogStore log = machine.getLog();
    assertThat(log.readBlock(log.getHorizonHeight() + 1).getCheckpoint().timestampMs())
        .isLessThanOrEqualTo(
            Machine.START_UNIX_TIME_MS
                + run.cluster.getScheduler().getNowMs()
                - RETENTION_S * 1000);
    long lastHeight = log.getCommittedHeight();
    run.commitBlocks(SnapshotCluster.LAG_BLOCKS);
    for (long height = Math.max(log.getHorizonHeight(), reference.getLog().getHorizonHeight()) + 1;
        height <= lastHeight;
        height++) {
      assertThat(readContent(machine, height, lastHeight))
          .isEqualTo(readContent(reference, height, lastHeight));
    }
  }

  private static List<Object> readContent(Machine machine, long height, long lastHeight) {
    LogStore log = machine.getLog();
    ExecutionStore outcomes = SnapshotCluster.getOutcomes(machine);
    CommittedBlock block = log.readBlock(height);
    return block.runs().isEmpty()
        ? List.of(block.proposal())
        : List.of(
            block.batches().stream().map(batch -> log.readBatch(batch.position())).toList(),
            log.proveBlock(height, lastHeight),
            outcomes.readOutcomes(height),
            outcomes.proveOutcomes(height, lastHeight));
  }
}
