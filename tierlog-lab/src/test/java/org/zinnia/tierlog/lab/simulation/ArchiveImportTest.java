package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommitReader;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.sync.ArchiveImport;
import org.zinnia.tierlog.storage.LogCursor;
import org.zinnia.tierlog.storage.ReadOnlyDisk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bugs 12, 241 and 287: a replica imports honest, incomplete and forged archives. */
class ArchiveImportTest {
  private static final int IMPORTER = 3;

  private final RepairCluster cluster = new RepairCluster(1, 3000);
  private final Machine source = cluster.machines.getFirst();
  private final Machine importer = cluster.machines.get(IMPORTER);
  private final Epoch firstEpoch = cluster.run.cluster.getEpoch(0);
  private final MemoryDisk archive = copyLog(source);
  private final LogStore log = SegmentStore.openReadOnly(archive, firstEpoch.getClusterId(), 0);

  /** A block with instructions. */
  private final long targetHeight = log.findHeightByIndex(40).orElseThrow();

  @Test
  void aNewDiskGetsTheHistoryWithoutAnyPeerAndVotesOnlyAfterItsRecovery() {
    Map<RepairCluster.Item, Object> expected = cluster.readItems(source);
    assertThat(log.getBoundaries()).isNotEmpty();
    cluster.restrictSourcesTo(importer);
    importer.wipeDisk();
    MemoryDisk disk = stopImporter();

    assertThat(importArchive(disk, archive)).isEmpty();

    try (SegmentStore store = openStore(disk, IMPORTER)) {
      assertThat(store.getCommittedHeight()).isEqualTo(log.getCommittedHeight());
      assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
      assertThat(store.getRecoveredState().engineStates()).isEmpty();
    }
    importer.startProcess();
    cluster.checkWholeOnceReady(importer, expected);
    cluster.run.checkEquivalence(importer, source);
  }

  @ParameterizedTest(name = "hasNewDisk={0}")
  @ValueSource(booleans = {false, true})
  void restoresASegmentThatEveryReplicaHasLost(boolean hasNewDisk) {
    Map<RepairCluster.Item, Object> expected = cluster.readItems(source);
    cluster.loseSegmentEverywhere(40);
    assertThat(cluster.readSurvivingItems()).hasSizeLessThan(expected.size());
    if (hasNewDisk) {
      cluster.replaceDisk(importer, source, cluster.readSurvivingItems());
    }
    cluster.waitUntilCurrent();

    assertThat(importArchive(stopImporter(), archive)).isEmpty();

    importer.startProcess();
    cluster.machines.forEach(machine -> cluster.checkWholeOnceReady(machine, expected));
  }

  /** The run has no invariants, since the plan gives up the blocks above the archive. */
  @ParameterizedTest(name = "endHeight={0}, isRepeated={1}")
  @CsvSource({"26, false", Limits.MAX_COUNTER + ", false", Limits.MAX_COUNTER + ", true"})
  void aClusterThatHasLostEveryDiskResumesFromOneArchiveByAPlan(
      long endHeight, boolean isRepeated) {
    Cluster lost =
        Fixtures.startCluster(ClusterSpec.create(4, 1, NetworkProfile.LOCAL), _ -> List.of(), 3);
    lost.addClient(new StreamId(2, 7), 20, 0);
    Machine first = lost.getMachines().getFirst();
    waitUntil(lost, machine -> machine.getLog().getCommittedHeight() >= 30);
    Proposal expected = first.getLog().readBlock(25).proposal();
    List<MemoryDisk> disks = new ArrayList<>();
    lost.getMachines().getLast().damageDisk(disks::add);
    lost.getMachines().forEach(Machine::wipeDisk);
    first.damageDisk(disks::add);
    lost.getScheduler().runFor(2000);
    if (isRepeated) {
      // Bug 481: every committed block is stored, but not the certified one above them.
      interruptImport(
          disks.getLast(), 0, disks.getFirst(), lost.getEpoch(0), "findNearbyProposal"::equals);
    }

    assertThat(
            importArchive(
                disks.getLast(), 0, disks.getFirst(), new EpochChain(lost.getEpoch(0)), endHeight))
        .isEmpty();

    lost.getMachines().forEach(Machine::startProcess);
    lost.getScheduler().runFor(10_000);
    RecoveryCertificate plan = new SimulatedOperators(lost).signPlan(lost.getMachines());
    lost.getMachines().forEach(machine -> machine.submitRecoveryPlan(plan));
    waitUntil(
        lost,
        machine -> machine.getStatus().isActive() && machine.getLog().getMissingBlockCount() == 0);
    assertThat(lost.getMachines())
        .allMatch(machine -> machine.getLog().readBlock(25).proposal().equals(expected));
  }

  private static void waitUntil(Cluster running, Predicate<Machine> condition) {
    assertThat(
            running
                .getScheduler()
                .runUntil(
                    () -> running.getMachines().stream().allMatch(condition),
                    SnapshotCluster.TIMEOUT_MS))
        .isTrue();
  }

  @ParameterizedTest(name = "readCount={0}")
  @ValueSource(ints = {3, 20, 21, 22, 100, 101, 102})
  void aReplicaStartsAfterAnInterruptedImport(int readCount) {
    importer.wipeDisk();
    AtomicInteger remainingCount = new AtomicInteger(readCount);

    interruptImport(
        stopImporter(), IMPORTER, archive, firstEpoch, _ -> remainingCount.decrementAndGet() < 0);

    importer.startProcess();
    cluster.run.checkEquivalence(importer, source);
  }

  @ParameterizedTest(name = "index={0}")
  @ValueSource(ints = {5, 25, 45})
  void restoresSeveralRangesOfANewDisk(int index) {
    // The block against which items are proven must lie above the lost ranges.
    cluster.extendHistory();
    Map<RepairCluster.Item, Object> expected = cluster.readItems(source);
    // A lost segment may have blocks above the end of the first archive.
    MemoryDisk laterArchive = copyLog(source);
    cluster.loseSegmentEverywhere(index + 20);
    cluster.loseSegmentEverywhere(index);
    cluster.replaceDisk(importer, source, cluster.readItems(source));
    cluster.waitUntilCurrent();

    assertThat(importArchive(stopImporter(), laterArchive)).isEmpty();

    importer.startProcess();
    cluster.machines.forEach(machine -> cluster.checkWholeOnceReady(machine, expected));
    MemoryDisk repaired = copyLog(importer);
    Machine other = cluster.machines.get(2);
    other.wipeDisk();
    other.damageDisk(
        disk ->
            assertThat(
                    importArchive(
                        disk, 2, repaired, new EpochChain(firstEpoch), Limits.MAX_COUNTER))
                .isEmpty());
    other.startProcess();
    cluster.run.checkEquivalence(other, source);
  }

  /** Backfill has appended the archive's first blocks after later ones. */
  @Test
  void continuesAtEachHeightOfABackfilledArchive() {
    importer.wipeDisk();
    importer.startProcess();
    cluster.run.checkEquivalence(importer, source);
    MemoryDisk backfilled = copyLog(importer);
    MemoryDisk disk = new MemoryDisk();

    for (long height = 1; height <= importer.getLog().getCommittedHeight(); height++) {
      assertThat(importArchive(disk, IMPORTER, backfilled, new EpochChain(firstEpoch), height))
          .isEmpty();
      assertThat(readHeight(disk)).isEqualTo(height);
    }
  }

  @Test
  void doesNotExtendATrustedDisk() {
    MemoryDisk disk = stopImporter();
    long height = readHeight(disk);
    cluster.run.commitBlocks(8);

    assertThat(importArchive(disk, copyLog(source))).isEmpty();

    assertThat(readHeight(disk)).isEqualTo(height);
  }

  /** Bug 287. */
  @Test
  void ignoresAForgedLastBlockWithoutACertificate() {
    long lastHeight = log.getCommittedHeight();
    MemoryDisk forged =
        forgeArchive(
            lastHeight,
            (store, block) ->
                store.appendCommit(
                    new CommittedBlock(
                        addNonce(block.proposal()),
                        null,
                        List.of(),
                        block.batches(),
                        block.runs())));
    importer.wipeDisk();
    MemoryDisk disk = stopImporter();

    assertThat(importArchive(disk, forged)).isEmpty();

    assertThat(readHeight(disk)).isEqualTo(lastHeight - 1);
    importer.startProcess();
    cluster.run.checkEquivalence(importer, source);
  }

  /** Bug 241. */
  @Test
  void ignoresFalseRunsAndASnapshotWithAFalseCounterAndLedger() {
    MemoryDisk forged =
        forgeArchive(
            targetHeight,
            (store, block) -> {
              appendFalseSnapshot(store, block);
              List<StoredRun> runs =
                  block.runs().stream()
                      .map(
                          run ->
                              new StoredRun(
                                  run.run(), run.batchIndex(), run.offset() + 1, run.length()))
                      .toList();
              store.appendCommit(
                  new CommittedBlock(
                      block.proposal(),
                      block.certificate(),
                      block.descendants(),
                      block.batches(),
                      runs));
            });
    importer.wipeDisk();

    assertThat(importArchive(stopImporter(), forged)).isEmpty();

    importer.startProcess();
    cluster.run.checkEquivalence(importer, source);
    assertThat(importer.getLog().getSpans()).hasSize(1);
  }

  /** Bug 12: the archive's disk was lost during a backfill. */
  @Test
  void stopsAtAGapAndLeavesTheRestToThePeers() {
    MemoryDisk incomplete = forgeArchive(targetHeight, this::appendFalseSnapshot);
    importer.wipeDisk();

    checkFailure(stopImporter(), incomplete, "has not been backfilled");

    importer.startProcess();
    cluster.run.checkEquivalence(importer, source);
  }

  @Test
  void stopsAtEachForgeryAndContinuesFromAnHonestArchive() {
    QuorumCertificate otherCertificate = log.readBlock(log.getCommittedHeight()).certificate();
    importer.wipeDisk();
    MemoryDisk disk = stopImporter();

    checkFailure(
        disk,
        forgeCommit(
            block ->
                new CommittedBlock(
                    block.proposal(), otherCertificate, List.of(), block.batches(), block.runs())),
        "does not commit it");
    checkFailure(
        disk,
        forgeCommit(
            block ->
                new CommittedBlock(
                    block.proposal(),
                    new QuorumCertificate(
                        block.certificate().statement(), otherCertificate.signature()),
                    List.of(),
                    block.batches(),
                    block.runs())),
        "does not commit it");
    checkFailure(
        disk,
        forgeCommit(
            block ->
                new CommittedBlock(
                    addNonce(block.proposal()),
                    block.certificate(),
                    List.of(block.proposal()),
                    block.batches(),
                    block.runs())),
        "does not commit it");
    checkFailure(
        disk,
        forgeCommit(
            block ->
                new CommittedBlock(
                    addNonce(block.proposal()), null, List.of(), block.batches(), block.runs())),
        "does not commit it");
    checkFailure(
        disk,
        forgeBatch(batch -> new BatchRecord(batch.proposal(), flipLastByte(batch.body()))),
        "does not match the digest");
    checkFailure(
        disk,
        forgeBatch(batch -> new BatchRecord(addNonce(batch.proposal()), batch.body())),
        "its batches are not those");
    checkFailure(
        disk,
        forgeBatch(batch -> new BatchRecord(log.readBlock(1).proposal(), batch.body())),
        "wrong tier");
    assertThat(importArchive(disk, archive)).isEmpty();

    assertThat(readHeight(disk)).isEqualTo(log.getCommittedHeight());
    importer.startProcess();
    cluster.run.checkEquivalence(importer, source);
  }

  private void checkFailure(MemoryDisk disk, MemoryDisk forged, String cause) {
    List<ArchiveImport.Failure> failures = importArchive(disk, forged);

    assertThat(failures).extracting(ArchiveImport.Failure::height).containsExactly(targetHeight);
    assertThat(failures.getFirst().cause()).contains(cause);
    assertThat(readHeight(disk)).isEqualTo(targetHeight - 1);
  }

  private MemoryDisk forgeCommit(UnaryOperator<CommittedBlock> forge) {
    return forgeArchive(targetHeight, (store, block) -> store.appendCommit(forge.apply(block)));
  }

  private MemoryDisk forgeBatch(UnaryOperator<BatchRecord> forge) {
    return forgeArchive(
        targetHeight,
        (store, block) -> {
          int index = block.runs().getFirst().batchIndex();
          List<StoredBatch> batches = new ArrayList<>(block.batches());
          StoredBatch stored = batches.get(index);
          batches.set(
              index, appendBatch(store, stored, forge.apply(store.readBatch(stored.position()))));
          store.appendCommit(replaceBatches(block, batches));
        });
  }

  /**
   * Writes the log again with valid checksums. {@code append} stores the block at {@code
   * forgedHeight}.
   */
  private MemoryDisk forgeArchive(
      long forgedHeight, BiConsumer<SegmentStore, CommittedBlock> append) {
    MemoryDisk disk = new MemoryDisk();
    try (SegmentStore store = openStore(disk, 0)) {
      for (long height = 1; height <= log.getCommittedHeight(); height++) {
        CommittedBlock block = log.readBlock(height);
        CommittedBlock copy =
            replaceBatches(
                block,
                block.batches().stream()
                    .map(stored -> appendBatch(store, stored, log.readBatch(stored.position())))
                    .toList());
        if (height == forgedHeight) {
          append.accept(store, copy);
        } else {
          store.appendCommit(copy);
        }
      }
    }
    return disk;
  }

  private void appendFalseSnapshot(SegmentStore store, CommittedBlock block) {
    MerkleAccumulator accumulator = log.readAccumulator(block.getHeight());
    store.appendSnapshot(
        new CertifiedSnapshot(
            block.proposal(),
            List.of(),
            accumulator,
            accumulator,
            Map.of(SnapshotCluster.BUSY_STREAM, 1L << 40),
            List.of(Bytes.encodeUtf8("false ledger"))));
  }

  private static StoredBatch appendBatch(SegmentStore store, StoredBatch name, BatchRecord batch) {
    return new StoredBatch(
        name.lane(), name.ref(), store.appendBatch(batch.proposal(), batch.body()));
  }

  private static CommittedBlock replaceBatches(CommittedBlock block, List<StoredBatch> batches) {
    return new CommittedBlock(
        block.proposal(), block.certificate(), block.descendants(), batches, block.runs());
  }

  private static Proposal addNonce(Proposal proposal) {
    return new Proposal(
        proposal.getView(),
        proposal.getParent(),
        proposal.getJustify(),
        List.of(Nonce.draw(new SplittableRandom(1))),
        proposal.getPayload());
  }

  private static Bytes flipLastByte(Bytes bytes) {
    byte[] copy = bytes.toArray();
    copy[copy.length - 1] ^= 1;
    return Bytes.wrap(copy);
  }

  private MemoryDisk copyLog(Machine machine) {
    RepairCluster.getStore(machine).sync();
    return cluster.getDisk(machine).copy();
  }

  private MemoryDisk stopImporter() {
    List<MemoryDisk> disks = new ArrayList<>();
    importer.damageDisk(disks::add);
    return disks.getFirst();
  }

  private long readHeight(MemoryDisk disk) {
    try (SegmentStore store = openStore(disk, IMPORTER)) {
      return store.getCommittedHeight();
    }
  }

  private SegmentStore openStore(MemoryDisk disk, int member) {
    return SegmentStore.open(disk, firstEpoch.getClusterId(), member, StoreOptions.TINY);
  }

  private List<ArchiveImport.Failure> importArchive(MemoryDisk disk, MemoryDisk segments) {
    return importArchive(disk, IMPORTER, segments, new EpochChain(firstEpoch), Limits.MAX_COUNTER);
  }

  /** Fails the first call of the {@link CommitReader} whose name passes {@code isFailing}. */
  private static void interruptImport(
      MemoryDisk disk, int member, MemoryDisk segments, Epoch epoch, Predicate<String> isFailing) {
    CommitReader cursor = new LogCursor(new ReadOnlyDisk(segments), epoch.getClusterId());
    CommitReader failing =
        Reflection.newProxy(
            CommitReader.class,
            (_, method, arguments) -> {
              if (isFailing.test(method.getName())) {
                throw new IllegalStateException("the import is interrupted");
              }
              return method.invoke(cursor, arguments);
            });
    try (SegmentStore store =
        SegmentStore.open(disk, epoch.getClusterId(), member, StoreOptions.TINY)) {
      ArchiveImport archiveImport =
          new ArchiveImport(member, store, new EpochChain(epoch), _ -> {});
      assertThatThrownBy(() -> archiveImport.importBlocks(_ -> failing, Limits.MAX_COUNTER))
          .hasMessage("the import is interrupted");
    }
  }

  static List<ArchiveImport.Failure> importArchive(
      MemoryDisk disk, int member, MemoryDisk segments, EpochChain epochs, long endHeight) {
    Hash clusterId = epochs.getEpoch(0).getClusterId();
    try (SegmentStore store = SegmentStore.open(disk, clusterId, member, StoreOptions.TINY)) {
      return new ArchiveImport(member, store, epochs, _ -> {})
          .importBlocks(
              height -> LogCursor.openAtHeight(new ReadOnlyDisk(segments), clusterId, height),
              endHeight);
    }
  }
}
