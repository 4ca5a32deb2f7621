package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.execution.query.BlockCache;
import org.zinnia.tierlog.execution.query.ProofBuilder;
import org.zinnia.tierlog.lab.simulation.RepairCluster.Item;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.replica.sync.Backfill;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Repair and disk replacement after every replica has lost the same part of the log. */
class LostBlockTest {
  private static final long LOST_INDEX = 40;

  /** Bug 30: a rebuild deleted the execution snapshots, which replay could not reproduce. */
  @ParameterizedTest(name = "isWholeSegment={0}, deleting {1}")
  @CsvSource({
    "false,heights.index",
    "true,streams.index",
    "true,index-checkpoint",
    "false,outcomes.index",
    "true,outcome-nodes.index"
  })
  void keepsTheLedgerAndAllItemsWhenEveryReplicaRebuilds(boolean isWholeSegment, String fileName) {
    RepairCluster cluster = new RepairCluster(1);
    Map<Item, Object> expected = loseEverywhere(cluster, isWholeSegment);

    for (Machine machine : cluster.machines) {
      machine.damageDisk(disk -> disk.deleteFile(fileName));
      RepairCluster.requestVerification(machine);
    }
    cluster.machines.forEach(Machine::startProcess);

    cluster.waitUntilCurrent();
    cluster.machines.forEach(machine -> cluster.checkItems(machine, expected));
  }

  /** Bug 30: the earlier span was executed again, which failed at the lost block. */
  @Test
  void keepsItsOutcomesAboveALostBlockWhenItInstallsASnapshot() {
    RepairCluster cluster = new RepairCluster(2);
    Machine paused = cluster.machines.getLast();
    cluster.loseBatchEverywhere(LOST_INDEX);
    Map<Item, Object> expected = cluster.readItems(paused);

    paused.setPaused(true);
    cluster.run.commitBlocks(200);
    paused.setPaused(false);
    cluster.waitUntilCurrent();

    assertThat(paused.getLog().getSpans()).hasSizeGreaterThan(1);
    assertThat(cluster.readItems(paused)).isEqualTo(expected);
  }

  /** Bugs 9 and 10: entries needed more than f sources, and outcomes were never copied. */
  @ParameterizedTest(name = "isWholeSegment={0}")
  @ValueSource(booleans = {false, true})
  void eachNewDiskGetsEveryItemFromThePreviousOneAlone(boolean isWholeSegment) {
    RepairCluster cluster = new RepairCluster(3);
    Map<Item, Object> expected = loseEverywhere(cluster, isWholeSegment);

    Machine source = cluster.machines.getLast();
    // Segments end at different records, so it may first have to restore what only others kept.
    cluster.checkItems(source, expected);

    for (Machine machine : cluster.machines) {
      cluster.replaceDisk(machine, source, expected);
      source = machine;
    }
  }

  @Test
  void keepsEventsAboveALostBlockWhileOneOldDiskRemains() {
    checkEventsAfterDiskReplacement(3);
  }

  @Test
  void keepsEventsAboveALostBlockWhenEveryDiskIsReplaced() {
    checkEventsAfterDiskReplacement(4);
  }

  /** Replaces each disk once the previous new one lists no member as a source. */
  private static void checkEventsAfterDiskReplacement(int diskCount) {
    RepairCluster cluster = new RepairCluster(3);
    Machine last = cluster.machines.getLast();
    long lostHeight = last.getLog().findHeightByIndex(LOST_INDEX).orElseThrow();
    long lostEndIndex = last.getLog().readBlock(lostHeight).getCheckpoint().logSize();
    long batchNumber = 0;
    while (readFeedBatch(last, batchNumber).previousEndIndex() < lostEndIndex) {
      batchNumber++;
    }
    FeedBatch expected = readFeedBatch(last, batchNumber);
    loseEverywhere(cluster, /* isWholeSegment= */ false);

    for (Machine machine : cluster.machines.subList(0, diskCount)) {
      machine.wipeDisk();
      machine.startProcess();
      cluster.waitUntilCurrent();
      cluster.waitUntil(
          () -> machine.getStatus().possibleSources().isEmpty(), machine + " has no source left");
    }

    assertThat(readFeedBatch(last, batchNumber)).isEqualTo(expected);
  }

  private static FeedBatch readFeedBatch(Machine machine, long batchNumber) {
    return RepairCluster.getStore(machine)
        .getEventStore()
        .openReader(SnapshotCluster.BUSY_STREAM.member(), MerkleAccumulator.EMPTY)
        .readBatch(batchNumber);
  }

  /** Bug 9: nothing told an operator whose disks still held the last copy of an item. */
  @Test
  void listsAMemberAsASourceUntilItHasEveryItemOfThatMember() {
    RepairCluster cluster = new RepairCluster(7);
    loseEverywhere(cluster, /* isWholeSegment= */ true);
    // Segments end at different records on each replica, so each has lost different items.
    Map<Item, Object> expected = cluster.readItems(cluster.machines.get(1));
    Machine wiped = cluster.machines.getFirst();
    cluster.restrictSourcesTo(cluster.machines.get(1));

    wiped.wipeDisk();
    wiped.startProcess();
    cluster.run.waitUntilActive(wiped);
    cluster.run.waitUntil(
        () -> !wiped.getStatus().possibleSources().contains(1), "member 1 is exhausted");

    assertThat(cluster.readItems(wiped)).isEqualTo(expected);
    cluster.runFor(10_000);
    assertThat(wiped.getStatus().possibleSources()).containsExactly(2, 3);
  }

  /** Bug 46: one lost block failed a whole page, including the intact entries before it. */
  @Test
  void rangeReadEndsBeforeALostBatch() {
    RepairCluster cluster = new RepairCluster(8);
    loseEverywhere(cluster, /* isWholeSegment= */ false);
    Machine machine = cluster.machines.getFirst();
    SegmentStore store = RepairCluster.getStore(machine);
    ProofBuilder proofs = new ProofBuilder(store, store, new BlockCache(store));
    Checkpoint checkpoint = machine.getStatus().checkpoint();

    long nextIndex = proofs.readRange(0, cluster.getLogSize(), checkpoint).nextIndex();

    assertThat(store.findHeightByIndex(nextIndex)).isEqualTo(store.findHeightByIndex(LOST_INDEX));
  }

  /** Bug 9: one source suffices only because nothing that it sends is trusted. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void newDiskGetsEveryItemAlthoughAllSourcesButOneLie(int seed) {
    RepairCluster cluster = new RepairCluster(seed, 6000, Set.of(1, 2));
    Map<Item, Object> expected = loseEverywhere(cluster, seed % 2 == 0);
    cluster.checkItems(cluster.machines.getLast(), expected);
    if (seed == 4) {
      cluster.simulateOversizedOutcomes();
    }
    cluster.machines.subList(1, 3).forEach(cluster::forgeAnswersOf);
    Machine wiped = cluster.machines.getFirst();

    wiped.wipeDisk();
    wiped.startProcess();

    cluster.checkItems(wiped, expected);
  }

  /** Bugs 10 and 31: a restored block left outcomes missing, and made spans overlap. */
  @Test
  void everyReplicaIsWholeOnceALostBlockIsRestored() {
    RepairCluster cluster = new RepairCluster(4);
    Machine restored = cluster.machines.getFirst();
    Map<Item, Object> expected = cluster.readItems(restored);
    long position = RepairCluster.findBatchPosition(restored, LOST_INDEX);
    cluster.loseBatchEverywhere(LOST_INDEX);
    // Without a quorum, the peers' certified state stays below this replica's earlier tip.
    cluster.machines.getLast().setPaused(true);
    RepairCluster.requestVerification(restored);
    restored.startProcess();
    cluster.run.commitBlocks(8);
    cluster.machines.getLast().wipeDisk();
    cluster.machines.getLast().startProcess();
    cluster.waitUntilCurrent();

    RepairCluster.requestVerification(restored);
    cluster.flipLogByte(restored, position);
    restored.startProcess();

    cluster.machines.forEach(machine -> cluster.checkWholeOnceReady(machine, expected));
  }

  /** Bug 11: a certificate was stored only with the last block of an answer. */
  @Test
  void repeatedlyKilledBackfillLeavesACopyThatSuppliesANewDisk() {
    RepairCluster cluster = new RepairCluster(5, Integer.MAX_VALUE);
    Machine killed = cluster.machines.getFirst();
    for (int round = 0; round < 13; round++) {
      cluster.run.commitBlocks(100);
    }
    cluster.extendHistory();
    Map<Item, Object> expected = cluster.readItems(killed);

    killed.wipeDisk();
    killed.startProcess();
    for (int round = 1; round <= 12; round++) {
      long height = 100L * round;
      cluster.run.waitUntil(
          () -> killed.getLog().getContiguousHeight(0) >= height, "backfill reaches " + height);
      RepairCluster.getStore(killed).sync();
      RepairCluster.restartProcess(killed);
    }

    cluster.checkWholeOnceReady(killed, expected);
    cluster.waitUntilCurrent();
    cluster.replaceDisk(cluster.machines.getLast(), killed, expected);
  }

  /** Bug 10: with earlier releases, some outcomes and their hashes have died with the old disks. */
  @Test
  void newDiskGetsTheOutcomesAboveThoseThatAllHaveLost() {
    RepairCluster cluster = new RepairCluster(9);
    loseEverywhere(cluster, /* isWholeSegment= */ false);
    deleteEverywhere(cluster, List.of("outcomes.data", "outcome-nodes.index"));
    cluster.run.commitBlocks(200);
    cluster.extendHistory();
    Map<Item, Object> expected = cluster.readSurvivingItems();
    assertThat(expected)
        .containsKey(new Item(RepairCluster.ItemKind.OUTCOME, cluster.getLogSize() - 1));
    cluster.checkItems(cluster.machines.getLast(), expected);

    cluster.replaceDisk(cluster.machines.getFirst(), cluster.machines.getLast(), expected);
  }

  /** Bug 49: quick answers must not reset the timeout of slow ones. */
  @Test
  void newDiskGetsEveryItemFromSlowSources() {
    RepairCluster cluster = new RepairCluster(13);
    Map<Item, Object> expected = loseEverywhere(cluster, /* isWholeSegment= */ true);
    cluster.setLeavesDelayMs(3 * cluster.run.cluster.getSpec().parameters().blockTimeoutMs());
    Machine wiped = cluster.machines.getFirst();

    wiped.wipeDisk();
    wiped.startProcess();

    cluster.checkItems(wiped, expected);
  }

  /** Bug 108: any exception of execution stopped the replica. */
  @ParameterizedTest(name = "isBackfilling={0}")
  @ValueSource(booleans = {false, true})
  void executionWaitsForAnArchiveThatIsDown(boolean isBackfilling) {
    RepairCluster cluster = new RepairCluster(10);
    Machine machine = cluster.machines.getFirst();
    Map<Item, Object> expected = cluster.readItems(machine);
    machine.setExtraExecutionMs(isBackfilling ? 40 : 1000);
    cluster.run.commitBlocks(200);
    if (isBackfilling) {
      machine.wipeDisk();
      machine.startProcess();
      cluster.waitUntil(
          () -> machine.getLog().getContiguousHeight(0) > 200, "blocks are backfilled");
    }
    cluster.archiveSegments(machine);

    cluster.setArchiveDown(true);
    machine.setExtraExecutionMs(0);
    cluster.runFor(5000);
    cluster.setArchiveDown(false);

    cluster.archiveSegments(machine);
    cluster.waitUntilCurrent();
    cluster.checkWholeOnceReady(machine, expected);
  }

  /** Bug 109: the search failed if any block that it probed was lost. */
  @Test
  void findsEachIntactBlockByTime() {
    RepairCluster cluster = new RepairCluster(11);
    Machine machine = cluster.machines.getFirst();
    SegmentStore store = RepairCluster.getStore(machine);
    Checkpoint last = machine.getStatus().checkpoint();
    List<Checkpoint> checkpoints =
        LongStream.rangeClosed(1, last.height())
            .mapToObj(height -> store.readBlock(height).getCheckpoint())
            .toList();
    loseEverywhere(cluster, /* isWholeSegment= */ true);
    Span lost = store.getSalvage().listLostRanges().getFirst();
    ProofBuilder proofs = new ProofBuilder(store, store, new BlockCache(store));

    for (int index = 1; index < checkpoints.size(); index++) {
      Checkpoint before = checkpoints.get(index - 1);
      Checkpoint expected = checkpoints.get(index);
      if (before.timestampMs() < expected.timestampMs()
          && !lost.containsHeight(before.height())
          && !lost.containsHeight(expected.height())) {
        assertThat(proofs.proveBlockAfter(before.timestampMs(), last).current().verifyChain())
            .isEqualTo(expected);
      }
    }
  }

  /** Bug 187: the block kept the time of the one above the gap. */
  @Test
  void refusesATimeSearchThatEndsAtABlockWhichArrivedDuringIt() {
    Machine machine = new RepairCluster(11).machines.getFirst();
    SegmentStore store = RepairCluster.getStore(machine);
    Checkpoint last = machine.getStatus().checkpoint();
    LogStore backfilling =
        Reflection.newProxy(
            LogStore.class,
            (_, method, arguments) ->
                method.getName().equals("readNextBlock")
                    ? store.readBlock(last.height())
                    : method.invoke(store, arguments));
    ProofBuilder proofs = new ProofBuilder(backfilling, store, new BlockCache(store));

    assertThatThrownBy(() -> proofs.proveBlockAfter(last.timestampMs() - 1, last))
        .isInstanceOf(HistoryUnavailableException.class);
  }

  /** Bug 9: the proofs of other entries need the root of each lost block. */
  @Test
  void keepsOtherEntriesAfterALostBlocksRootIsLostEverywhere() {
    RepairCluster cluster = new RepairCluster(12);
    Map<Item, Object> expected = loseEverywhere(cluster, /* isWholeSegment= */ true);

    deleteEverywhere(cluster, List.of("log-nodes.index"));
    cluster.runFor(10_000);

    assertThat(cluster.readSurvivingItems()).containsAllEntriesOf(expected);
  }

  /** Bug 9. */
  @Test
  void copiesBlocksWhoseCertificateIsLostFromMoreThanFSources() {
    checkCopyOfUncertifiedBlocks(/* hasOneSource= */ false);
  }

  /** Bug 9: nothing proves one source's proposals. */
  @Test
  void copiesBlocksWhoseCertificateIsLostFromOneSource() {
    checkCopyOfUncertifiedBlocks(/* hasOneSource= */ true);
  }

  private static void checkCopyOfUncertifiedBlocks(boolean hasOneSource) {
    RepairCluster cluster = new RepairCluster(14);
    Map<Item, Object> expected = loseEverywhere(cluster, /* isWholeSegment= */ true);
    cluster.checkItems(cluster.machines.getLast(), expected);
    Machine wiped = cluster.machines.getFirst();
    Salvage salvage = RepairCluster.getStore(wiped).getSalvage();
    cluster.removeCertificatesUpTo(
        LongStream.iterate(salvage.listLostRanges().getFirst().baseHeight(), height -> height + 1)
            .filter(height -> salvage.findBlock(height + 1) == null)
            .findFirst()
            .orElseThrow());
    if (hasOneSource) {
      cluster.restrictSourcesTo(cluster.machines.getLast());
    }

    wiped.wipeDisk();
    wiped.startProcess();

    cluster.checkItems(wiped, expected);
    cluster.waitUntil(
        () -> !wiped.getStatus().possibleSources().contains(3), "member 3 is exhausted");
    RepairCluster.getStore(wiped).sync();
    RepairCluster.requestVerification(wiped);
    wiped.startProcess();
    cluster.waitUntilCurrent();
    cluster.replaceDisk(cluster.machines.getLast(), wiped, expected);
  }

  /** Bug 9: nothing above those roots was copied, not even what the old disks still served. */
  @Test
  void copiesTheBlocksAboveRootsThatWereLostWithTheirBlocks() {
    RepairCluster cluster = new RepairCluster(15);
    Machine source = cluster.machines.getLast();
    List<CommittedBlock> blocks =
        LongStream.rangeClosed(1, source.getLog().getCommittedHeight())
            .mapToObj(source.getLog()::readBlock)
            .toList();
    // This makes each replica store its state.
    cluster.loseBatchEverywhere(0);
    cluster.waitUntilCurrent();
    for (Machine machine : cluster.machines) {
      String name =
          RepairCluster.getSegmentName(RepairCluster.findBatchPosition(machine, LOST_INDEX));
      machine.damageDisk(disk -> disk.deleteFile(name));
    }
    deleteEverywhere(cluster, List.of("log-nodes.index"));
    List<BatchRecord> expected = readDetachedBatches(source, blocks);
    assertThat(expected).hasSizeGreaterThan(20);
    cluster.extendHistory();
    Map<Item, Object> served = cluster.readSurvivingItems();
    assertThat(served)
        .containsKey(new Item(RepairCluster.ItemKind.ENTRY, cluster.getLogSize() - 1));
    // Bug 1623: an old disk may serve the outcomes of the gap's last block from a
    // detached record, although its batches are lost.
    CommittedBlock gapEnd = blocks.get((int) source.getLog().getSpans().get(1).baseHeight() - 1);
    for (StoredRun stored : gapEnd.runs()) {
      LongStream.range(stored.run().firstIndex(), stored.run().getEndIndex())
          .filter(index -> !served.containsKey(new Item(RepairCluster.ItemKind.ENTRY, index)))
          .forEach(index -> served.remove(new Item(RepairCluster.ItemKind.OUTCOME, index)));
    }

    for (Machine wiped : cluster.machines) {
      wiped.wipeDisk();
      wiped.startProcess();
      cluster.run.waitUntilActive(wiped);
      cluster.waitUntil(
          () -> wiped.getStatus().possibleSources().isEmpty(), wiped + " needs no other disk");

      assertThat(readDetachedBatches(wiped, blocks)).containsAll(expected);
      assertThat(cluster.readItems(wiped)).containsAllEntriesOf(served);
    }
  }

  private static List<BatchRecord> readDetachedBatches(
      Machine machine, List<CommittedBlock> blocks) {
    SegmentStore store = RepairCluster.getStore(machine);
    return blocks.stream()
        .flatMap(
            block ->
                block.batches().stream()
                    .map(batch -> store.getSalvage().findBatch(block.getHeight(), batch.ref()))
                    .filter(
                        batch ->
                            batch != null
                                && store.getSalvage().findBlock(block.getHeight()) != null))
        .map(batch -> store.readBatch(batch.position()))
        .filter(batch -> !batch.body().isEmpty())
        .toList();
  }

  /** Bug 188: a source offered only the batches that an intact commit record listed. */
  @Test
  void newDisksKeepAnIntactBatchWhoseBlockIsLost() {
    RepairCluster cluster = new RepairCluster(18);
    Machine first = cluster.machines.getFirst();
    long height = first.getLog().findHeightByIndex(LOST_INDEX).orElseThrow();
    BatchRecord expected =
        first.getLog().readBatch(RepairCluster.findBatchPosition(first, LOST_INDEX));
    cluster.machines.forEach(
        machine -> cluster.damageRecordsBetween(machine, LOST_INDEX, LOST_INDEX + 10));
    cluster.waitUntilCurrent();

    for (Machine wiped : cluster.machines) {
      wiped.wipeDisk();
      wiped.startProcess();
      cluster.run.waitUntilActive(wiped);
      cluster.waitUntil(
          () -> wiped.getStatus().possibleSources().isEmpty(), wiped + " needs no other disk");
      RepairCluster.getStore(wiped).sync();
      RepairCluster.requestVerification(wiped);
      wiped.startProcess();
      cluster.waitUntilCurrent();

      SegmentStore store = RepairCluster.getStore(wiped);
      assertThat(store.getSalvage().findBlock(height)).isNull();
      assertThat(store.getSalvage().findBatch(height, expected.proposal().getRef()))
          .isNotNull()
          .extracting(batch -> store.readBatch(batch.position()))
          .isEqualTo(expected);
    }
  }

  /** Bug 185: backfill read archived records on the protocol thread, which the cluster refuses. */
  @Test
  void restoresArchivedBlocksWithoutReadingThemOnTheProtocolThread() {
    RepairCluster cluster = new RepairCluster(16);
    // The newest segments stay local.
    cluster.extendHistory();
    Machine machine = cluster.machines.getFirst();
    Map<Item, Object> expected = cluster.readItems(machine);
    long position = RepairCluster.findBatchPosition(machine, LOST_INDEX);
    cluster.archiveSegments(machine);
    assertThat(cluster.getDisk(machine).hasFile(RepairCluster.getSegmentName(position))).isFalse();

    cluster.flipLogByte(machine, position);
    cluster.scrubStore(machine);
    cluster.runFor(200);

    cluster.checkWholeOnceReady(machine, expected);
  }

  /** Bug 185: a new term makes a replica read the boundary block of every earlier plan. */
  @ParameterizedTest(name = "isArchiveDown={0}")
  @ValueSource(booleans = {false, true})
  void followsASecondPlanWithoutReadingTheArchiveOnTheProtocolThread(boolean isArchiveDown) {
    RepairCluster cluster = new RepairCluster(16);
    cluster.machines.getLast().killProcess();
    List<Machine> survivors = cluster.machines.subList(0, 3);
    moveToNewHosts(cluster, survivors);
    resumeByPlan(cluster, survivors);
    cluster.run.commitBlocks(200);
    moveToNewHosts(cluster, survivors);
    cluster.archiveSegments(survivors.getFirst());
    assertThatNoException().isThrownBy(() -> cluster.runFor(1000));
    cluster.setArchiveDown(isArchiveDown);

    resumeByPlan(cluster, survivors);
  }

  private static void moveToNewHosts(RepairCluster cluster, List<Machine> machines) {
    machines.forEach(Machine::copyMark);
    cluster.runFor(2000);
    machines.forEach(Machine::startProcess);
    cluster.runFor(3000);
  }

  private static void resumeByPlan(RepairCluster cluster, List<Machine> machines) {
    RecoveryCertificate plan = new SimulatedOperators(cluster.run.cluster).signPlan(machines);
    machines.forEach(machine -> machine.submitRecoveryPlan(plan));
    cluster.run.commitBlocks(20);
  }

  /** Bug 189: a replica that replayed a block has its certificate only in the blocks above it. */
  @Test
  void provesTheLastReplayedBlockBelowALostOneIfAPeerDoes() {
    RepairCluster cluster = new RepairCluster(16);
    Machine peer = cluster.machines.getFirst();
    Machine replayer = cluster.machines.getLast();
    long firstHeight = cluster.run.cluster.getCommittedHeight();
    replayer.killProcess();
    cluster.run.commitBlocks(12);
    replayer.startProcess();
    cluster.run.commitBlocks(100);
    LogStore log = replayer.getLog();
    CommittedBlock block =
        LongStream.range(firstHeight, log.getCommittedHeight())
            .mapToObj(log::readBlock)
            .filter(stored -> stored.certificate() == null && !stored.runs().isEmpty())
            .findFirst()
            .orElseThrow();
    long height = block.getHeight();
    long index = block.runs().getFirst().run().firstIndex();
    assertThatNoException().isThrownBy(() -> proveBlockAt(replayer, index));

    Bytes nextProposal = peer.getLog().readBlock(height + 1).proposal().toBytes();
    cluster.machines.forEach(machine -> damageCopies(cluster.getDisk(machine), nextProposal));
    cluster.machines.forEach(cluster::scrubStore);
    cluster.runFor(10_000);
    assertThatNoException().isThrownBy(() -> proveBlockAt(peer, index));
    assertThatNoException().isThrownBy(() -> replayer.getLog().readBlock(height));

    assertThat(proveBlockAt(replayer, index)).isEqualTo(proveBlockAt(peer, index));
    SegmentStore store = RepairCluster.getStore(replayer);
    BlockCache staleCache = new BlockCache(store);
    staleCache.addBlock(block);
    assertThat(
            new ProofBuilder(store, store, staleCache).proveBlockAt(index).current().verifyChain())
        .isEqualTo(block.getCheckpoint());
    store.sync();
    RepairCluster.restartProcess(replayer);
    assertThat(proveBlockAt(replayer, index)).isEqualTo(block.getCheckpoint());

    Map<Item, Object> expected = cluster.readItems(replayer);
    RepairCluster.requestVerification(replayer);
    replayer.startProcess();
    cluster.waitUntilCurrent();
    cluster.checkItems(replayer, expected);
    assertThat(proveBlockAt(replayer, index)).isEqualTo(block.getCheckpoint());
  }

  private static Checkpoint proveBlockAt(Machine machine, long index) {
    SegmentStore store = RepairCluster.getStore(machine);
    return new ProofBuilder(store, store, new BlockCache(store))
        .proveBlockAt(index)
        .current()
        .verifyChain();
  }

  /** Flips one byte of each occurrence of {@code content} in the segments of {@code disk}. */
  private static void damageCopies(MemoryDisk disk, Bytes content) {
    for (String name : disk.listFiles().stream().filter(file -> file.endsWith(".log")).toList()) {
      Bytes segment = disk.read(name, 0, (int) disk.getSize(name));
      for (int offset = 0; offset + content.getLength() <= segment.getLength(); offset++) {
        if (segment.slice(offset, content.getLength()).equals(content)) {
          disk.flipByte(name, offset);
        }
      }
    }
  }

  private static void deleteEverywhere(RepairCluster cluster, List<String> fileNames) {
    cluster.machines.forEach(
        machine -> machine.damageDisk(disk -> fileNames.forEach(disk::deleteFile)));
    cluster.machines.forEach(Machine::startProcess);
    cluster.waitUntilCurrent();
  }

  /** Bug 47: no intact byte determines the ledger after the lost batch, so the replicas wait. */
  @Test
  void reportsARecentBatchThatAllHaveLostAndResumesFromOneBackup() {
    RepairCluster cluster = new RepairCluster(17);
    Machine first = cluster.machines.getFirst();
    Map<Item, Object> expected = cluster.readItems(first);
    long index = cluster.getLogSize() - 1;
    long lostHeight = first.getLog().findHeightByIndex(index).orElseThrow();
    long firstPosition = RepairCluster.findBatchPosition(first, index);
    for (Machine machine : cluster.machines) {
      long position = RepairCluster.findBatchPosition(machine, index);
      machine.damageDisk(_ -> cluster.flipLogByte(machine, position));
    }
    List<String> messages = new CopyOnWriteArrayList<>();
    Logger logger = Logger.getLogger(Backfill.class.getName());
    logger.setFilter(record -> messages.add(record.getMessage()));
    cluster.machines.forEach(Machine::startProcess);
    cluster.runFor(10_000);
    logger.setFilter(null);

    assertThat(messages)
        .anyMatch(
            message ->
                message.startsWith("no member has supplied the damaged block " + lostHeight + ","));
    assertThat(cluster.machines).noneMatch(machine -> machine.getStatus().isActive());

    RepairCluster.requestVerification(first);
    cluster.flipLogByte(first, firstPosition);
    first.startProcess();
    cluster.waitUntilCurrent();
    cluster.machines.forEach(machine -> cluster.checkWholeOnceReady(machine, expected));
  }

  private static Map<Item, Object> loseEverywhere(RepairCluster cluster, boolean isWholeSegment) {
    if (isWholeSegment) {
      cluster.loseSegmentEverywhere(LOST_INDEX);
    } else {
      cluster.loseBatchEverywhere(LOST_INDEX);
    }
    Map<Item, Object> items = cluster.readSurvivingItems();
    assertThat(items)
        .doesNotContainKey(new Item(RepairCluster.ItemKind.ENTRY, LOST_INDEX))
        .hasSizeGreaterThan((int) cluster.getLogSize());
    cluster.waitUntilCurrent();
    return items;
  }
}
