package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.CLUSTER_ID;
import static org.zinnia.tierlog.storage.ModelReplica.MEMBER;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.storage.ModelReplica.AppendedBatch;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

class DamageTest {
  private final RandomGenerator random = new SplittableRandom(7);
  private final ModelReplica model = new ModelReplica(random);

  @Test
  void losesOnlyTheDamagedRecordWhicheverByteIsFlipped() {
    MemoryDisk disk = createFormattedDisk();
    SegmentStore store = openStore(disk, new StoreOptions(1 << 10, 1 << 20, 64, 1 << 20, 1000, 2));
    model.appendEngineState(store);
    model.appendSyncedRecords(store, 4);
    assertThat(Positions.listSegmentStarts(disk)).hasSizeGreaterThan(1);

    for (long start : Positions.listSegmentStarts(disk)) {
      for (long offset = 0; offset < disk.getSize(Positions.getFileName(start)); offset++) {
        MemoryDisk damaged = disk.copy();
        damaged.flipByte(Positions.getFileName(start), offset);
        checkSalvage(damaged, start + offset, start + offset + 1);
      }
    }
  }

  @Test
  void remembersDamageWhoseOnlyEvidenceIsInTheTornTail() {
    MemoryDisk disk = createFormattedDisk();
    SegmentStore store = openStore(disk);
    model.appendEngineState(store);
    long damagedPosition = store.sync() - 1;
    model.appendEngineState(store);
    long endPosition = store.sync();
    disk.deleteFile(SyncWatermark.FILE_NAME);
    disk.flipByte(Positions.getFileName(0), damagedPosition);
    disk.flipByte(Positions.getFileName(0), endPosition - 1);

    checkInterruptedRepairs(disk, damagedPosition, endPosition);
  }

  @Test
  void marksTheStoreWhenTheLogLosesWholeRecordsOrSegments() {
    MemoryDisk disk = createClosedStore();
    for (long position : model.getEndPositions().subList(0, model.getEndPositions().size() - 1)) {
      MemoryDisk damaged = disk.copy();
      damaged.openFile(Positions.getFileName(position)).truncate(Positions.getOffset(position));
      Positions.listSegmentStarts(disk).stream()
          .filter(start -> start > position)
          .forEach(start -> damaged.deleteFile(Positions.getFileName(start)));

      SegmentStore store = openStore(damaged);
      assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
      assertThat(store.getRepairReport().orElseThrow()).contains("synced data is damaged");
      createChecker(position).checkOpenedStore(store);
    }
  }

  @Test
  void keepsEveryOtherSegmentWhenOneIsMissingOrZeroed() {
    MemoryDisk disk = createClosedStore();
    for (long start : Positions.listSegmentStarts(disk).reversed().stream().skip(1).toList()) {
      String name = Positions.getFileName(start);
      MemoryDisk missing = disk.copy();
      missing.deleteFile(name);
      MemoryDisk zeroed = disk.copy();
      zeroed.openFile(name).write(0, List.of(Bytes.wrap(new byte[4096])));

      for (MemoryDisk damaged : List.of(missing, zeroed)) {
        VerifyFlag.setDurably(damaged);
        checkSalvage(
            damaged,
            start,
            damaged.hasFile(name) ? start + 4096 : Positions.getNextSegmentStart(start));
      }
    }
  }

  @Test
  void reachesTheSameResultWhicheverStepOfTheRepairCrashes() {
    MemoryDisk original = createClosedStore();
    long damagedPosition = model.getEndPositions().get(20) - 1;
    damageLog(original, damagedPosition);

    checkInterruptedRepairs(original, damagedPosition, damagedPosition + 1);
  }

  @Test
  void keepsTheSafetyStateOfAClosedStoreWhicheverRecordIsDamaged() {
    MemoryDisk disk = createFormattedDisk();
    try (SegmentStore store = openStore(disk)) {
      model.appendEngineState(store);
    }
    for (long offset = 0; offset < disk.getSize(Positions.getFileName(0)); offset++) {
      MemoryDisk damaged = disk.copy();
      damaged.flipByte(Positions.getFileName(0), offset);
      VerifyFlag.setDurably(damaged);

      RecoveredState state = openStore(damaged).getRecoveredState();

      assertThat(state.marker()).isEqualTo(RecoveryMarker.NONE);
      assertThat(state.engineStates()).isEqualTo(model.getAppended(EngineState.class));
    }
  }

  @Test
  void ignoresARecordThatAClientPlantedInABatch() {
    MemoryDisk disk = createFormattedDisk();
    SegmentStore store = openStore(disk);
    Proposal proposal = ModelReplica.createProposal(new EngineId(0, 0), 1, new Batch(Hash.ZERO, 0));
    long position = store.getAppendedPosition();
    long bodyPosition =
        position
            + Frame.getHeaderBytes(RecordStamp.BYTES)
            + Frame.countBytes(
                RecordCodec.encodeRecord(
                    new LogRecord.BatchEntry(new BatchRecord(proposal, Bytes.EMPTY))));
    Encoder body = new Encoder();
    Frame.encode(
            bodyPosition,
            new RecordStamp(disk.drawSecret() + 1, 0, 0),
            RecordCodec.encodeRecord(new LogRecord.SafetyEntry(SafetyState.INITIAL)))
        .forEach(body::writeFixedBytes);
    store.appendBatch(proposal, body.toBytes());
    store.sync();
    disk.killProcess();
    assertThat(new SegmentReader(disk).readRecord(bodyPosition)).isNotNull();

    disk.flipByte(Positions.getFileName(0), position);

    assertThat(openStore(disk).getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
  }

  @Test
  void continuesNormallyAfterALostCommitHasBeenAppendedAgain() {
    MemoryDisk disk = createClosedStore();
    List<CommittedBlock> blocks = model.getBlocks();
    long damagedPosition = model.getEndPosition(blocks.get(4)) - 1;
    damageLog(disk, damagedPosition);
    SegmentStore repaired = openStore(disk);
    assertThat(repaired.getSalvage().getTipLag()).isEqualTo(blocks.size() - 4);

    blocks.subList(4, blocks.size()).forEach(repaired::appendCommit);

    new StoreChecker(model).checkOpenedStore(repaired);
    model.appendSyncedRecords(repaired, 5);
    assertThat(repaired.startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
    disk.cutPower(random);
    VerifyFlag.setDurably(disk);
    SegmentStore store = openStore(disk);
    assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
    new StoreChecker(model).checkOpenedStore(store);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void prefersTheCommitRecordOfAHeightWhoseBatchesAreIntact(int damagedIndex) {
    MemoryDisk disk = createClosedStore();
    List<CommittedBlock> blocks = model.getBlocks();
    CommittedBlock original =
        blocks.stream()
            .skip(1)
            .filter(block -> !block.batches().isEmpty())
            .findFirst()
            .orElseThrow();
    CommittedBlock parent = blocks.get(blocks.indexOf(original) - 1);
    damageLog(disk, model.getEndPosition(parent) - 1);
    List<CommittedBlock> records;
    long parentEndPosition;
    try (SegmentStore store = openStore(disk)) {
      store.appendCommit(parent);
      parentEndPosition = store.getAppendedPosition();
      records = List.of(original, appendCopy(store, original));
    }
    CommittedBlock expected = records.get(1 - damagedIndex);

    damageLog(disk, records.get(damagedIndex).batches().getFirst().position());
    LogCursor cursor = new LogCursor(disk, CLUSTER_ID);
    assertThat(
            Stream.generate(cursor::readNextBlock)
                .limit(original.getHeight())
                .toList()
                .getLast()
                .block())
        .isEqualTo(expected);

    damageLog(disk, parentEndPosition - 1);
    assertThat(openStore(disk).getSalvage().findBlock(original.getHeight())).isEqualTo(expected);
  }

  @Test
  void neverServesAFlippedByteOfAnyFileAndRepairsIt() {
    MemoryDisk disk = createClosedStore();
    List<String> filesFoundByReads = new ArrayList<>();
    for (String name : disk.listFiles()) {
      for (int trial = 0; trial < 30; trial++) {
        long offset = random.nextLong(disk.getSize(name));
        MemoryDisk damaged = disk.copy();
        damaged.flipByte(name, offset);
        long position =
            name.endsWith(".log") ? (Long.parseLong(name, 0, 8, 16) << 32) + offset : -1;
        SegmentStore store = openStore(damaged);
        try {
          if (!store.getRepairReport().orElse("").contains("synced data is damaged")) {
            checkWithRestoration(store);
            continue;
          }
        } catch (DamagedStoreException e) {
          assertThat(e).hasMessageContaining(name);
          filesFoundByReads.add(name);
        }
        store.close();
        if (position < 0) {
          SegmentStore repaired = openStore(damaged);
          assertThat(repaired.getSnapshotHeight(0)).isEqualTo(repaired.getCommittedHeight());
          assertThat(repaired.getOutcomeTransfer().countBlocksWithoutOutcomes())
              .isEqualTo(name.equals("outcomes.data") ? 1 : 0);
          new StoreChecker(model).checkOpenedStore(repaired, name.equals("outcomes.data") ? 1 : 0);
        } else {
          checkSalvage(damaged, position, position + 1);
        }
      }
    }
    assertThat(filesFoundByReads)
        .contains(
            "heights.index",
            "log-nodes.index",
            "streams.index",
            "outcomes.data",
            "outcomes.index",
            "outcome-nodes.index");
  }

  @Test
  void rebuildsAnyMissingDerivedFileWithoutSettingTheMarker() {
    MemoryDisk disk = createClosedStore();
    List<String> derivedFiles =
        disk.listFiles().stream().filter(name -> !name.endsWith(".log")).toList();
    assertThat(derivedFiles).hasSize(12);
    for (String name : derivedFiles) {
      MemoryDisk damaged = disk.copy();
      damaged.deleteFile(name);

      SegmentStore store = openStore(damaged);

      assertThat(store.getRecoveredState().marker()).as(name).isEqualTo(RecoveryMarker.NONE);
      assertThat(store.lacksOutcomes(0, Long.MAX_VALUE)).isEqualTo(name.equals("outcomes.data"));
      long leafCount = store.readAccumulator(store.getCommittedHeight()).leafCount();
      new StoreChecker(model).checkOpenedStore(store, name.equals("outcomes.data") ? leafCount : 0);
      model.executeBlocks(store);
      new StoreChecker(model).checkOutcomes(store, store.getCommittedHeight());
    }
  }

  @Test
  void keepsTheMarkerUntilTheReplicaClearsIt() {
    MemoryDisk disk = new MemoryDisk();
    openStore(disk).close();
    try (SegmentStore store = openStore(disk)) {
      assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
      store.appendRecoveryMarker(new RecoveryMarker(false, true));
    }
    disk.cutPower(random);

    assertThat(openStore(disk).getRecoveredState().marker())
        .isEqualTo(new RecoveryMarker(false, true));
  }

  @Test
  void scrubFindsDamageInEveryIndexAndInTheOutcomes() {
    MemoryDisk disk = createClosedStore();
    assertThat(openStore(disk.copy()).startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
    List<String> names =
        disk.listFiles().stream().filter(name -> name.matches(".*[.](index|data)")).toList();
    assertThat(names).hasSize(6);

    for (String name : names) {
      MemoryDisk damaged = disk.copy();
      SegmentStore store = openStore(damaged);

      damaged.flipByte(name, damaged.getSize(name) / 2);
      Scrub scrub = store.startScrub();

      assertThatThrownBy(() -> scrub.checkNextBytes(Long.MAX_VALUE))
          .isInstanceOf(DamagedStoreException.class)
          .hasMessageContaining(name);
      store.close();
      assertThat(openStore(damaged).startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
    }
  }

  @Test
  void scrubLosesExactlyTheBlockOfEachDamagedRecordInExecutedHistory() {
    MemoryDisk disk = createClosedStore();
    for (CommittedBlock block : model.getBlocks().subList(0, model.getBlocks().size() - 1)) {
      List<Long> positions = new ArrayList<>(List.of(model.getEndPosition(block) - 1));
      block.batches().forEach(batch -> positions.add(batch.position()));
      for (long position : positions) {
        MemoryDisk damaged = disk.copy();
        damaged.flipByte(Positions.getFileName(position), Positions.getOffset(position));
        // A segment's header belongs to no block.
        damaged.flipByte(Positions.getFileName(0), 30);
        try (SegmentStore store = openStore(damaged)) {
          assertThat(store.startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
        }

        SegmentStore store = openStore(damaged);
        assertThat(store.getSalvage().listLostRanges())
            .containsExactly(new Span(block.getHeight() - 1, block.getHeight()));
        ModelReplica expected = model.copy();
        expected.restoreLostBlocks(store);
        store.sync();
        damaged.cutPower(random);

        SegmentStore restored = openStore(damaged);
        assertThat(restored.getMissingBlockCount()).isZero();
        new StoreChecker(expected).checkOpenedStore(restored);
      }
    }
  }

  /** Bug 31: the search for a hole's blocks ended 256 blocks after the last one that it found. */
  @Test
  void findsEveryBlockOfAHoleAfterAnEarlierRepair() {
    MemoryDisk disk = createFormattedDisk();
    try (SegmentStore store = openStore(disk)) {
      model.appendCommit(store);
      model.appendSyncedRecords(store, 10);
      for (int count = 0; count < 300; count++) {
        model.appendCommit(store);
      }
      model.appendSyncedRecords(store, 10);
      for (int count = 0; count < 10; count++) {
        model.appendCommit(store);
      }
    }
    List<Long> starts = Positions.listSegmentStarts(disk);
    SegmentStore store = repairFirstCommit(disk);
    starts
        .subList(0, starts.size() - 1)
        .forEach(start -> disk.deleteFile(Positions.getFileName(start)));
    List<CommittedBlock> expected =
        model.getBlocks().stream()
            .filter(
                block ->
                    block.batches().stream().anyMatch(batch -> batch.position() < starts.getLast()))
            .toList();
    assertThat(expected.getLast().getHeight()).isGreaterThan(300);

    store.checkFiles(0);

    assertThat(store.getMissingBlockCount()).isEqualTo(expected.size());
  }

  /**
   * Bug 30: after a repair, a hole without any block caused a rebuild, which deleted the snapshot.
   */
  @Test
  void isolatesHarmlessDamageAfterAnEarlierRepair() {
    MemoryDisk disk = createClosedStore();
    SegmentStore store = repairFirstCommit(disk);
    // A segment's header belongs to no block.
    disk.flipByte(Positions.getFileName(0), 30);

    assertThat(store.startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
    assertThat(store.getMissingBlockCount()).isZero();
  }

  /**
   * Bug 31: the overlap was counted twice, so that the number of missing blocks became negative.
   */
  @Test
  void restoredRecordDoesNotMakeSpansOverlap() {
    MemoryDisk disk = createClosedStore();
    List<CommittedBlock> blocks = model.getBlocks();
    int height = blocks.size() - 3;
    CertifiedSnapshot snapshot;
    try (SegmentStore store = openStore(disk)) {
      LogTip tip = store.readTip(height);
      snapshot =
          new CertifiedSnapshot(
              blocks.get(height - 1).proposal(),
              store.getBoundaries().stream()
                  .filter(boundary -> boundary.checkpoint().height() <= height)
                  .toList(),
              tip.logAccumulator(),
              store
                  .getOutcomeTransfer()
                  .getNodes()
                  .getAccumulator(tip.logAccumulator().leafCount()),
              tip.nextSequences(),
              ModelReplica.computeSnapshot(height));
    }
    long damagedPosition = model.getEndPosition(blocks.getFirst()) - 1;
    damageLog(disk, damagedPosition);
    try (SegmentStore store = openStore(disk)) {
      store.appendSnapshot(snapshot);
      blocks.subList(height, blocks.size()).forEach(store::appendCommit);
    }

    // The second flip restores the byte.
    damageLog(disk, damagedPosition);
    SegmentStore store = openStore(disk);

    assertThat(store.getSpans())
        .containsExactly(new Span(0, height), new Span(height, blocks.size()));
    assertThat(store.getMissingBlockCount()).isZero();
    new StoreChecker(model).checkLog(store);
  }

  /** Bug 32: any name that began with a number and a dash counted as the file of a lost span. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08-backup.log",
        "20270108-00000000.log",
        "20270108-snapshot",
        "old-snapshot",
        "20270108-heights.index"
      })
  void keepsAnOperatorsFile(String name) {
    MemoryDisk disk = createClosedStore();
    Bytes content = Bytes.encodeUtf8("a backup");
    disk.openFile(name).write(0, List.of(content));
    VerifyFlag.setDurably(disk);

    openStore(disk).close();

    assertThat(disk.read(name, 0, content.getLength())).isEqualTo(content);
  }

  /** Bug 32: a dated copy of a checkpoint must not make its siblings the files of a span. */
  @Test
  void ignoresDatedCopiesOfAllItsFiles() {
    MemoryDisk disk = createClosedStore();
    for (String name : disk.listFiles()) {
      disk.openFile("20270108-" + name)
          .write(0, List.of(disk.read(name, 0, (int) disk.getSize(name))));
    }
    MemoryDisk before = disk.copy();

    try (SegmentStore store = openStore(disk)) {
      assertThat(store.getOutcomeTransfer().findNextOutcomes(0)).isZero();
    }
    disk.deleteFile("outcomes.data");

    assertThat(openStore(disk).getOutcomeTransfer().findNextOutcomes(0)).isEqualTo(Long.MAX_VALUE);
    assertThat(disk.listFiles()).containsAll(before.listFiles());
  }

  /** Bug 140: execution resumed above the recorded outcomes, and failed at every start. */
  @Test
  void opensABackupWhoseSnapshotIsLaterThanItsOutcomes() {
    MemoryDisk disk = createClosedStore();
    MemoryDisk earlier = disk.copy();
    try (SegmentStore store = openStore(disk)) {
      model.appendSyncedRecords(store, 20);
      model.writeSnapshot(store);
    }
    for (String name : earlier.listFiles()) {
      if (name.startsWith("outcome")) {
        disk.deleteFile(name);
        disk.openFile(name).write(0, List.of(earlier.read(name, 0, (int) earlier.getSize(name))));
      }
    }

    SegmentStore store = openStore(disk);

    assertThat(store.getOutcomeTransfer().countBlocksWithoutOutcomes()).isPositive();
    model.restoreLostOutcomes(store);
    new StoreChecker(model).checkOpenedStore(store);
  }

  /** Bug 184: a recovery plan may order other blocks there, whose outcomes differ. */
  @Test
  void dropsTheOutcomesAboveTheLogOfABackup() {
    MemoryDisk later = createClosedStore();
    MemoryDisk backup = later.copy();
    ModelReplica backupModel = model.copy();
    try (SegmentStore store = openStore(later)) {
      model.appendSyncedRecords(store, 20);
      model.writeSnapshot(store);
    }
    for (String name : later.listFiles()) {
      if (name.startsWith("outcome")) {
        backup.deleteFile(name);
        backup.openFile(name).write(0, List.of(later.read(name, 0, (int) later.getSize(name))));
      }
    }

    SegmentStore store = openStore(backup);

    long leafCount = store.readAccumulator(store.getCommittedHeight()).leafCount();
    assertThat(store.getOutcomeTransfer().findCodes(leafCount)).isNull();
    new StoreChecker(backupModel).checkOpenedStore(store);
  }

  /**
   * Bug 141: a date of eight digits counted as the number of a segment, below which all was lost.
   */
  @ParameterizedTest
  @ValueSource(strings = {"20270108.log", "08012027.log"})
  void doesNotTakeADatedFileForASegment(String name) {
    MemoryDisk disk = createClosedStore();
    disk.openFile(name).write(0, List.of(Bytes.encodeUtf8("saved output".repeat(100))));

    SegmentStore store = openStore(new TieredDisk(disk, _ -> new DiskArchive(new MemoryDisk())));

    assertThat(store.getRepairReport()).isEmpty();
    assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
    model.appendSyncedRecords(store, 20);
    new StoreChecker(model).checkLog(store);
  }

  /** Damages the first commit record, and appends every block again as backfill does. */
  private SegmentStore repairFirstCommit(MemoryDisk disk) {
    damageLog(disk, model.getEndPosition(model.getBlocks().getFirst()) - 1);
    SegmentStore store = openStore(disk);
    model.getBlocks().forEach(store::appendCommit);
    model.writeSnapshot(store);
    return store;
  }

  @Test
  void scrubCompletesAcrossRestartsAndThenStartsOver() {
    MemoryDisk disk = createClosedStore();
    int segmentCount = Positions.listSegmentStarts(disk).size();
    for (int pass = 0; pass < 2; pass++) {
      int restartCount = 0;
      // A record costs 1 KiB besides its bytes, so this is more than one segment, but not all.
      while (openStore(disk).startScrub().checkNextBytes(80 << 10)) {
        disk.cutPower(random);
        assertThat(++restartCount).isLessThanOrEqualTo(segmentCount);
      }
      disk.cutPower(random);
      assertThat(restartCount).isPositive();
    }
  }

  @Test
  void readOnlyViewReportsDamageAndLeavesItAlone() {
    MemoryDisk disk = createFormattedDisk();
    SegmentStore store = openStore(disk);
    model.appendCommit(store);
    model.appendCommit(store);
    store.sync();
    disk.flipByte(Positions.getFileName(0), model.getEndPositions().getFirst() - 1);
    disk.scheduleFailure(0);

    assertThatThrownBy(() -> SegmentStore.openReadOnly(disk, CLUSTER_ID, MEMBER))
        .isInstanceOf(DamagedStoreException.class)
        .hasNoSuppressedExceptions();
  }

  /** Supplies the blocks that a read finds lost, as a peer would. */
  private void checkWithRestoration(SegmentStore store) {
    ModelReplica expected = model.copy();
    try {
      new StoreChecker(expected).checkOpenedStore(store);
    } catch (HistoryUnavailableException _) {
      expected.restoreLostBlocks(store);
      new StoreChecker(expected).checkOpenedStore(store);
    }
  }

  /** Flips one byte, and has the next opening verify the whole log. */
  private static void damageLog(MemoryDisk disk, long position) {
    disk.flipByte(Positions.getFileName(position), Positions.getOffset(position));
    VerifyFlag.setDurably(disk);
  }

  /** Appends a block again, with new copies of its batches. */
  private static CommittedBlock appendCopy(SegmentStore store, CommittedBlock block) {
    List<StoredBatch> batches = new ArrayList<>();
    for (StoredBatch stored : block.batches()) {
      BatchRecord batch = store.readBatch(stored.position());
      batches.add(
          new StoredBatch(
              stored.lane(), stored.ref(), store.appendBatch(batch.proposal(), batch.body())));
    }
    CommittedBlock copy =
        new CommittedBlock(
            block.proposal(), block.certificate(), block.descendants(), batches, block.runs());
    store.appendCommit(copy);
    return copy;
  }

  private MemoryDisk createClosedStore() {
    MemoryDisk disk = createFormattedDisk();
    try (SegmentStore store = openStore(disk)) {
      model.appendSyncedRecords(store, 40);
      model.writeSnapshot(store);
    }
    assertThat(Positions.listSegmentStarts(disk)).hasSizeGreaterThan(2);
    return disk;
  }

  /** Stops the repair at each of its steps, and half the time also a second attempt. */
  private void checkInterruptedRepairs(MemoryDisk original, long start, long end) {
    int stepCount = 0;
    while (!tryRepair(original.copy(), stepCount)) {
      stepCount++;
    }
    for (int trial = 0; trial < 16 * (stepCount + 1); trial++) {
      MemoryDisk disk = original.copy();
      tryRepair(disk, trial / 16);
      if (random.nextBoolean()) {
        disk.killProcess();
        tryRepair(disk, random.nextInt(stepCount));
      }
      disk.cutPower(random);

      checkSalvage(disk, start, end);
    }
  }

  private static boolean tryRepair(MemoryDisk disk, int operationCount) {
    disk.scheduleFailure(operationCount);
    try {
      openStore(disk);
      return true;
    } catch (UncheckedIOException e) {
      assertThat(e).hasMessage("scheduled disk failure");
      return false;
    }
  }

  /** Opens a disk whose log is damaged from {@code start} up to {@code end}, and nowhere else. */
  private void checkSalvage(MemoryDisk disk, long start, long end) {
    MemoryDisk before = disk.copy();
    SegmentStore store = openStore(disk);
    Predicate<Object> isLost = value -> model.overlaps(value, start, end);

    for (long segment : Positions.listSegmentStarts(before)) {
      String name = Positions.getFileName(segment);
      int size = (int) before.getSize(name);
      assertThat(disk.read(name, 0, size)).as(name).isEqualTo(before.read(name, 0, size));
    }
    checkAttachedBlocks(store, isLost);
    for (CommittedBlock block : model.getBlocks()) {
      long height = block.getHeight();
      assertThat(
              height <= store.getCommittedHeight()
                  ? store.readBlock(height)
                  : store.getSalvage().findBlock(height))
          .isEqualTo(isLost.test(block) ? null : block);
    }
    for (AppendedBatch batch : model.getAppended(AppendedBatch.class)) {
      for (CommittedBlock block : model.getBlocks()) {
        if (block.getHeight() > store.getCommittedHeight()
            && block.batches().contains(batch.stored())) {
          assertThat(store.getSalvage().findBatch(block.getHeight(), batch.stored().ref()))
              .isEqualTo(isLost.test(batch) ? null : batch.stored());
        }
      }
    }
    EngineState latest = model.getAppended(EngineState.class).getLast();
    RecoveredState state = store.getRecoveredState();
    assertThat(state.marker())
        .isEqualTo(isLost.test(latest) ? RecoveryMarker.BOTH : RecoveryMarker.NONE);
    if (!isLost.test(latest) && latest.getEngine().epoch() >= store.getBoundaries().size()) {
      assertThat(state.engineStates().contains(latest) || store.getSalvage().getTipLag() > 0)
          .isTrue();
    }
  }

  /** The log ends before the first block that has lost a record, and answers every read below. */
  private void checkAttachedBlocks(SegmentStore store, Predicate<Object> isLost) {
    List<StoredBatch> lostBatches =
        model.getAppended(AppendedBatch.class).stream()
            .filter(isLost)
            .map(AppendedBatch::stored)
            .toList();
    List<CommittedBlock> attached =
        model.getBlocks().stream()
            .takeWhile(
                block -> !isLost.test(block) && Collections.disjoint(block.batches(), lostBatches))
            .toList();
    for (CommittedBlock block : model.getBlocks()) {
      assertThat(store.getSalvage().hasAllBatches(block))
          .isEqualTo(Collections.disjoint(block.batches(), lostBatches));
    }
    ModelReplica expected = model.copy();
    expected.retainBlocks(attached);
    new StoreChecker(expected).checkLog(store);
  }

  private StoreChecker createChecker(long intactEnd) {
    ModelReplica expected = model.copy();
    expected.truncateHistory(intactEnd);
    return new StoreChecker(expected);
  }
}
