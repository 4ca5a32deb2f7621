package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BlockSource;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.OrderedBlock;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.replica.audit.AuditReport;
import org.zinnia.tierlog.replica.audit.AuditState;
import org.zinnia.tierlog.replica.audit.Auditor;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.DiskArchive;
import org.zinnia.tierlog.storage.LogCursor;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import org.zinnia.tierlog.storage.TieredDisk;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Audits the disks of a simulated cluster that has passed through several epochs. */
@Execution(value = ExecutionMode.SAME_THREAD, reason = "the tests share one log")
class AuditTest {
  private static final int LOCAL_SEGMENTS = 2;
  private static final SnapshotCluster RUN =
      new SnapshotCluster(SnapshotCluster.createSpec(8, 2, 1 << 20).withEpochDurationMs(3000), 4);

  /** Of a replica that has every block in order, and of one that has backfilled. */
  private static final List<MemoryDisk> DISKS = new ArrayList<>();

  private static LogStore log;

  @BeforeAll
  static void runCluster() {
    RUN.commitBlocks(70);
    RUN.waitUntil(() -> RUN.getMachine(0).getLog().getBoundaries().size() > 1, "two boundaries");
    RUN.commitBlocks(4);
    Machine wiped = RUN.getMachine(3);
    wiped.wipeDisk();
    wiped.startProcess();
    RUN.checkEquivalence(wiped, RUN.getMachine(0));
    assertThat(wiped.getLog().getSpans()).hasSizeGreaterThan(1);
    for (Machine machine : List.of(RUN.getMachine(0), wiped)) {
      ((SegmentStore) machine.getLog()).sync();
      machine.damageDisk(disk -> DISKS.add(disk.copy()));
    }
    log = SegmentStore.openReadOnly(DISKS.getFirst(), RUN.cluster.getEpoch(0).getClusterId(), 0);
  }

  @Test
  void passesOnAPartlyArchivedLogAndOnItsArchiveAlone() {
    for (MemoryDisk original : DISKS) {
      MemoryDisk local = original.copy();
      MemoryDisk archive = new MemoryDisk();
      TieredDisk disk = new TieredDisk(local, _ -> new DiskArchive(archive));
      Archiver archiver = new Archiver(disk, LOCAL_SEGMENTS, 1 << 16);
      while (archiver.runStep()) {
        assertThat(local.listFiles()).isNotEmpty();
      }
      assertThat(local.hasFile("00000000.log")).isFalse();

      AuditReport whole = auditLog(createCursor(disk));
      AuditReport archived = auditLog(createCursor(archive));

      assertThat(whole.violation()).isNull();
      assertThat(whole.verified().height()).isGreaterThan(log.getCommittedHeight() - 3);
      assertThat(whole.verified().epoch()).isGreaterThan(1);
      assertThat(whole.verified().executedHeight()).isGreaterThan(70);
      assertThat(archived.violation()).isNull();
      assertThat(archived.verified().height()).isBetween(70L, whole.verified().height());
    }
  }

  @Test
  void namesTheBundleOfAChangedInstructionByte() {
    for (long height = 1; height <= log.getCommittedHeight(); height += 3) {
      CommittedBlock block = log.readBlock(height);
      for (StoredRun run : block.runs()) {
        long position = block.batches().get(run.batchIndex()).position();
        String name = "%08x.log".formatted(position >>> 32);
        MemoryDisk disk = DISKS.getFirst().copy();
        long offset = position & 0xffff_ffffL;
        int payloadBytes = disk.read(name, offset, Integer.BYTES).asByteBuffer().getInt();
        long bodyOffset =
            offset
                + DamagedDisksTest.FRAME_HEADER_BYTES
                + payloadBytes
                - log.readBatch(position).body().getLength();
        disk.flipByte(name, bodyOffset + run.offset() + run.length() - 1);

        AuditReport.Violation violation =
            Objects.requireNonNull(auditLog(createCursor(disk)).violation());

        assertThat(violation.height()).isEqualTo(height);
        assertThat(violation.index()).isEqualTo(run.run().firstIndex());
        assertThat(violation.lastIndex()).isGreaterThanOrEqualTo(run.run().getEndIndex() - 1);
      }
    }
  }

  @Test
  void reportsAChangeOfAnyStoredByte() {
    RandomGenerator random = new SplittableRandom(1);
    List<String> names =
        DISKS.getFirst().listFiles().stream().filter(name -> name.endsWith(".log")).toList();
    for (int trial = 0; trial < 150; trial++) {
      MemoryDisk disk = DISKS.getFirst().copy();
      String name = names.get(random.nextInt(names.size()));
      disk.flipByte(name, random.nextLong(disk.getSize(name)));
      LogCursor cursor = createCursor(disk);

      AuditReport report = auditLog(cursor);

      assertThat(cursor.getNewDamage())
          .singleElement()
          .extracting(LogCursor.DamagedRange::fileName)
          .isEqualTo(name);
      assertThat(
              report.violation() != null
                  || report.verified().height() > log.getCommittedHeight() - 3)
          .isTrue();
    }
  }

  @Test
  void rejectsForgeriesThatHaveValidChecksums() {
    long height = log.findHeightByIndex(40).orElseThrow();
    CommittedBlock other = log.readBlock(height + 1);

    checkForgery(
        height,
        block -> new OrderedBlock(block.block(), List.of()),
        "not those that the block's cut names");
    checkForgery(
        height, _ -> new OrderedBlock(other, List.of()), "does not extend the previous one");
    checkForgery(
        height,
        block ->
            new OrderedBlock(
                new CommittedBlock(
                    block.block().proposal(),
                    other.proposal().getJustify(),
                    List.of(),
                    List.of(),
                    List.of()),
                block.batches()),
        "not committed by a quorum");
    checkForgery(
        height,
        block ->
            new OrderedBlock(
                block.block(), block.batches().stream().map(AuditTest::removeBody).toList()),
        "differs from its digest");
  }

  /** Bug 241: a replica serves the runs of its commit records. */
  @Test
  void rejectsACommitRecordWithFalseRunsOrBatchNames() {
    long height = log.findHeightByIndex(40).orElseThrow();
    CommittedBlock block = log.readBlock(height);
    StoredRun run = block.runs().getFirst();
    StoredBatch batch = block.batches().getFirst();

    for (StoredRun forged :
        List.of(
            new StoredRun(run.run(), run.batchIndex(), run.offset() + 1, run.length()),
            new StoredRun(run.run(), run.batchIndex() + 1, run.offset(), run.length()),
            new StoredRun(
                new Run(run.run().bundle(), 0, 0), run.batchIndex(), run.offset(), run.length()))) {
      List<StoredRun> runs = new ArrayList<>(block.runs());
      runs.set(0, forged);
      checkForgery(height, replaceLayout(block.batches(), runs), "has other runs");
    }
    checkForgery(height, replaceLayout(block.batches(), List.of()), "has other runs");
    List<StoredBatch> batches = new ArrayList<>(block.batches());
    batches.set(0, new StoredBatch(batch.lane(), block.proposal().getRef(), batch.position()));
    checkForgery(height, replaceLayout(batches, block.runs()), "names other batches");
  }

  /** Bug 241: a store uses the last commit record of a height, and the audit read the first. */
  @Test
  void rejectsALaterCommitRecordUnlessItIsAnEqualCopy() {
    CommittedBlock block = log.readBlock(log.findHeightByIndex(40).orElseThrow());
    Bytes body = log.readBatch(block.batches().getFirst().position()).body();
    QuorumCertificate certificate = block.certificate();

    assertThat(auditAfterAppend(store -> appendCopy(store, block, certificate, body))).isNull();
    assertThat(
            auditAfterAppend(
                store -> appendCopy(store, block, certificate, Bytes.wrap(new byte[1]))))
        .contains("contradicts another record of block " + block.getHeight());
    assertThat(
            auditAfterAppend(
                store -> appendCopy(store, block, block.proposal().getJustify(), body)))
        .contains("contradicts another record of block " + block.getHeight());
  }

  /** Bug 241: a replica takes the boundaries of its snapshot records as verified. */
  @Test
  void rejectsASnapshotRecordWithAFalseBoundary() {
    OrderCertificate boundary = log.getBoundaries().getFirst();
    OrderCertificate forged =
        new OrderCertificate(boundary.checkpoint(), Hash.ZERO, boundary.certificate());
    RUN.commitBlocks(8);

    assertThat(auditWithSnapshot(boundary, true)).isNull();
    assertThat(auditWithSnapshot(forged, true)).contains("contradicts");
    assertThat(auditWithSnapshot(forged, false)).contains("not been backfilled");
  }

  /** Bug 241: a snapshot's counters and ledger may be false, and no import uses them. */
  @Test
  void reportsASnapshotRecordAsNotVerified() {
    LogCursor inOrder = createCursor(DISKS.getFirst());
    LogCursor backfilled = createCursor(DISKS.getLast());

    assertThat(auditLog(inOrder).violation()).isNull();
    assertThat(auditLog(backfilled).violation()).isNull();

    assertThat(inOrder.getUnverifiedRecordCount()).isZero();
    assertThat(backfilled.getUnverifiedRecordCount()).isEqualTo(1);
  }

  private static String auditWithSnapshot(OrderCertificate boundary, boolean isBackfilled) {
    LogStore later = RUN.getMachine(1).getLog();
    long height = log.getCommittedHeight() + 1;
    CommittedBlock block = later.readBlock(height);
    return auditAfterAppend(
        store -> {
          store.appendSnapshot(
              new CertifiedSnapshot(
                  block.proposal(),
                  List.of(boundary),
                  later.readAccumulator(height),
                  later.readAccumulator(height),
                  Map.of(),
                  List.of()));
          if (isBackfilled) {
            appendNextBlock(store, true);
          }
        });
  }

  /** Bug 287. */
  @Test
  void reportsTheBlocksAboveTheLastCertificateAsNotVerified() {
    RUN.commitBlocks(8);

    AuditReport report = auditChangedCopy(store -> appendNextBlock(store, false));

    assertThat(report.verified().height()).isEqualTo(log.getCommittedHeight());
    assertThat(report.uncertifiedBlockCount()).isEqualTo(1);
  }

  /** Bug 400: the true block, listed as a descendant, lent its certificate to a made-up one. */
  @Test
  void rejectsABlockThatIsNoAncestorOfItsDescendants() {
    CommittedBlock block = log.readBlock(log.getCommittedHeight());
    Proposal original = block.proposal();
    Proposal forged =
        new Proposal(
            original.getView(),
            original.getParent(),
            original.getJustify(),
            List.of(Nonce.draw(new SplittableRandom(1))),
            original.getPayload());

    checkForgery(
        block.getHeight(),
        ordered ->
            new OrderedBlock(
                new CommittedBlock(
                    forged, block.certificate(), List.of(original), block.batches(), block.runs()),
                ordered.batches()),
        "no ancestor");
  }

  private static void appendNextBlock(SegmentStore store, boolean isCertified) {
    LogStore later = RUN.getMachine(1).getLog();
    CommittedBlock block = later.readBlock(log.getCommittedHeight() + 1);
    List<StoredBatch> batches = new ArrayList<>();
    for (StoredBatch stored : block.batches()) {
      BatchRecord batch = later.readBatch(stored.position());
      long position = store.appendBatch(batch.proposal(), batch.body());
      batches.add(new StoredBatch(stored.lane(), stored.ref(), position));
    }
    store.appendCommit(
        new CommittedBlock(
            block.proposal(),
            isCertified ? block.certificate() : null,
            isCertified ? block.descendants() : List.of(),
            batches,
            block.runs()));
  }

  private static void appendCopy(
      SegmentStore store, CommittedBlock block, QuorumCertificate certificate, Bytes firstBody) {
    List<StoredBatch> batches = new ArrayList<>(block.batches());
    StoredBatch first = batches.getFirst();
    long position = store.appendBatch(log.readBatch(first.position()).proposal(), firstBody);
    batches.set(0, new StoredBatch(first.lane(), first.ref(), position));
    store.appendCertifiedCommit(
        new CommittedBlock(
            block.proposal(), certificate, block.descendants(), batches, block.runs()));
  }

  /** Returns the cause of the violation on a changed copy of the first disk, or null. */
  private static String auditAfterAppend(Consumer<SegmentStore> append) {
    AuditReport.Violation violation = auditChangedCopy(append).violation();
    return violation == null ? null : violation.cause();
  }

  private static AuditReport auditChangedCopy(Consumer<SegmentStore> append) {
    MemoryDisk disk = DISKS.getFirst().copy();
    try (SegmentStore store =
        SegmentStore.open(disk, RUN.cluster.getEpoch(0).getClusterId(), 0, StoreOptions.TINY)) {
      append.accept(store);
    }
    return auditLog(createCursor(disk));
  }

  private static UnaryOperator<OrderedBlock> replaceLayout(
      List<StoredBatch> batches, List<StoredRun> runs) {
    return ordered -> {
      CommittedBlock block = ordered.block();
      return new OrderedBlock(
          new CommittedBlock(
              block.proposal(), block.certificate(), block.descendants(), batches, runs),
          ordered.batches());
    };
  }

  @Test
  void rejectsALedgerThatComputesAnotherState() {
    Genesis other = SimulatedKeys.createGenesis(SnapshotCluster.createSpec(12, 2, 1), 4);

    AuditReport report = createAuditor(other).auditLog(createCursor(DISKS.getFirst()), _ -> {});

    assertThat(Objects.requireNonNull(report.violation()).cause()).contains("gives another state");
  }

  @Test
  void followsChangesOfMembersKeysAndCommitteesFromTheGenesis() {
    Cluster cluster =
        new Cluster(ClusterSpec.create(8, 2, NetworkProfile.LOCAL).withLaterMembers(2), 1);
    cluster.getMachines().subList(0, 8).forEach(Machine::startProcess);
    cluster.addClient(new StreamId(0, 0), 60, 0);
    new SimulatedGovernance(cluster).start();
    BooleanSupplier hasChanged =
        () -> {
          Configuration latest = cluster.getLatestEpoch().getConfiguration();
          return latest.number() >= 12
              && latest.listActiveMembers().size() < latest.memberships().size();
        };
    assertThat(cluster.getScheduler().runUntil(hasChanged, SnapshotCluster.TIMEOUT_MS)).isTrue();
    long epoch = cluster.getLatestEpoch().getNumber();
    cluster.getScheduler().runFor(2000);
    Epoch first = cluster.getEpoch(0);
    List<MemoryDisk> disks = new ArrayList<>();
    cluster.getMachines().getFirst().damageDisk(disks::add);

    AuditReport report =
        new Auditor(first, new SettlementLedger(first.getGenesis()), List::stream)
            .auditLog(new LogCursor(disks.getFirst(), first.getClusterId()), _ -> {});

    assertThat(report.violation()).isNull();
    assertThat(report.verified().epoch()).isGreaterThanOrEqualTo(epoch);
  }

  @Test
  void passesOnceTheReplicaHasRepairedItsDamage() {
    SnapshotCluster run = new SnapshotCluster(SnapshotCluster.createSpec(4, 1, 1 << 20), 2);
    run.commitBlocks(12);
    Machine machine = run.getMachine(3);
    long position =
        machine
            .getLog()
            .readBlock(machine.getLog().findHeightByIndex(3).orElseThrow())
            .batches()
            .getFirst()
            .position();
    List<MemoryDisk> disks = new ArrayList<>();
    machine.damageDisk(
        disk -> {
          disk.flipByte("%08x.log".formatted(position >>> 32), position & 0xffff_ffffL);
          disk.deleteFile("index-checkpoint");
          disks.add(disk);
        });
    machine.startProcess();
    run.checkEquivalence(machine, run.getMachine(0));
    Epoch first = run.cluster.getEpoch(0);
    LogCursor cursor = new LogCursor(disks.getFirst(), first.getClusterId());

    AuditReport report =
        new Auditor(first, new SettlementLedger(first.getGenesis()), List::stream)
            .auditLog(cursor, _ -> {});

    assertThat(report.violation()).isNull();
    assertThat(report.verified().height()).isGreaterThan(12);
    assertThat(cursor.getNewDamage()).isEmpty();
  }

  /** Bugs 28 and 200. A log that a recovery plan has discarded has valid certificates. */
  @Test
  void passesOnlyIfTheSourceContainsTheRequiredCheckpoint() {
    SnapshotCluster other = new SnapshotCluster(SnapshotCluster.createSpec(4, 1, 1 << 20), 5);
    other.commitBlocks(20);
    Checkpoint foreign = other.getMachine(0).getLog().readBlock(10).getCheckpoint();
    Auditor finished = createAuditor(RUN.cluster.getEpoch(0).getGenesis());
    finished.requireCheckpoint(log.readBlock(10).getCheckpoint());
    assertThat(finished.auditLog(createCursor(DISKS.getFirst()), _ -> {}).violation()).isNull();

    assertThat(findCause(null, foreign, () -> null)).contains("the source ends here");
    assertThat(findCause(null, foreign, createCursor(DISKS.getFirst()))).contains("another log");
    LogCursor resumed = createCursor(DISKS.getFirst());
    resumed.skipToHeight(finished.getFirstHeight());
    assertThat(findCause(finished.getLastState(), foreign, resumed)).contains("another log");
  }

  private static String findCause(
      @Nullable AuditState state, Checkpoint required, BlockSource source) {
    Auditor auditor = createAuditor(RUN.cluster.getEpoch(0).getGenesis());
    if (state != null) {
      auditor.resumeFrom(state);
    }
    auditor.requireCheckpoint(required);
    AuditReport.Violation violation = auditor.auditLog(source, _ -> {}).violation();
    return violation == null ? "passed" : violation.cause();
  }

  private static Bytes removeBody(Bytes batch) {
    return OrderedBlock.encodeBatch(
        new BatchRecord(Proposal.decode(new Decoder(batch)), Bytes.EMPTY));
  }

  private static void checkForgery(long height, UnaryOperator<OrderedBlock> forge, String cause) {
    LogCursor cursor = createCursor(DISKS.getFirst());
    AuditReport report =
        auditLog(
            () -> {
              OrderedBlock block = cursor.readNextBlock();
              return block != null && block.block().getHeight() == height
                  ? forge.apply(block)
                  : block;
            });

    AuditReport.Violation violation = Objects.requireNonNull(report.violation());
    assertThat(violation.cause()).contains(cause);
    assertThat(violation.index()).isEqualTo(log.readBlock(height - 1).getCheckpoint().logSize());
  }

  private static LogCursor createCursor(Disk disk) {
    return new LogCursor(disk, RUN.cluster.getEpoch(0).getClusterId());
  }

  private static AuditReport auditLog(BlockSource source) {
    return createAuditor(RUN.cluster.getEpoch(0).getGenesis()).auditLog(source, _ -> {});
  }

  private static Auditor createAuditor(Genesis ledgerGenesis) {
    return new Auditor(RUN.cluster.getEpoch(0), new SettlementLedger(ledgerGenesis), List::stream);
  }
}
