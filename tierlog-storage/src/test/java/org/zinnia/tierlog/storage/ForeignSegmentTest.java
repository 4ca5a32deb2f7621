package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.storage.LogRecord.SegmentHeader;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 12: a segment of another log, or of another branch of this one, has a valid name. */
class ForeignSegmentTest {
  private final ModelReplica model = new ModelReplica(new SplittableRandom(12));
  private final MemoryDisk local = createFormattedDisk();
  private final MemoryDisk archive = new MemoryDisk();

  @Test
  void aLocalSegmentOfAnotherLogIsRestoredAndNotArchived() {
    MemoryDisk other = createFormattedDisk();
    appendSegments(other, new ModelReplica(new SplittableRandom(13)), 2);
    appendSegments(local, model, 4);
    String name = Positions.getFileName(0);
    TieredDisk disk = openDisk(local);
    try (SegmentStore store = openStore(disk)) {
      local.deleteFile(name);
      local.openFile(name).write(0, List.of(other.read(name, 0, 1 << 20)));

      restoreMissingBlocks(store, disk);
      archiveSegments(disk);

      new StoreChecker(model).checkLog(store);
      assertThat(archive.hasFile(name)).isFalse();
    }
  }

  @Test
  void aRestoredDirectoryLeavesNoSegmentOfTheOtherBranchInTheArchive() {
    MemoryDisk restored = createRestoredBranch(1);

    assertThat(Positions.listSegmentStarts(archive).getLast())
        .isLessThan(Positions.listSegmentStarts(restored).getLast());
  }

  /** Without the recorded ends, the directory is one that release 0.2.0 has written. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "1, false"})
  void theNewerDirectoryRestoresTheSegmentsThatAnOlderOneReplaced(
      int replacedCount, boolean hasRecordedEnds) {
    createRestoredBranch(replacedCount);
    if (!hasRecordedEnds) {
      local.deleteFile("segment-ends");
    }
    String replacedName = Positions.getFileName(3L << 32);

    TieredDisk disk = openDisk(local);
    try (SegmentStore store = openStore(disk)) {
      restoreMissingBlocks(store, disk);
      archiveSegments(disk);

      new StoreChecker(model).checkLog(store);
      assertThat(archive.hasFile(replacedName)).isFalse();
      assertThat(archive.hasFile(replacedName + ".replaced-2")).isTrue();
    }
  }

  /** Archives 8 segments, and then lets a copy that was made in segment 3 archive its own. */
  private MemoryDisk createRestoredBranch(int segmentCount) {
    archiveSegments(appendSegments(local, model, 3));
    MemoryDisk restored = local.copy();
    ModelReplica restoredModel = model.copy();
    archiveSegments(appendSegments(local, model, 5));
    archiveSegments(appendSegments(restored, restoredModel, segmentCount));
    return restored;
  }

  private TieredDisk appendSegments(MemoryDisk data, ModelReplica writer, int segmentCount) {
    TieredDisk disk = openDisk(data);
    try (SegmentStore store = openStore(disk)) {
      long endPosition = Positions.getSegmentStart(store.sync()) + ((long) segmentCount << 32);
      while (store.sync() < endPosition) {
        writer.appendSyncedRecords(store, 1);
      }
      writer.writeSnapshot(store);
    }
    return disk;
  }

  private void restoreMissingBlocks(SegmentStore store, TieredDisk disk) {
    Positions.listSegmentStarts(disk).forEach(_ -> store.checkFiles(disk.getFirstLocalPosition()));
    assertThat(store.getMissingBlockCount()).isPositive();
    model.restoreLostBlocks(store);
    store.sync();
  }

  private TieredDisk openDisk(MemoryDisk data) {
    return new TieredDisk(data, _ -> new DiskArchive(archive));
  }

  private static void archiveSegments(TieredDisk disk) {
    Archiver archiver = new Archiver(disk, 2, 1 << 20);
    while (archiver.runStep()) {}
  }

  /** Bug 103: an adopted segment has the secret of the log that wrote it. */
  @Test
  void aDamagedHeaderInAnAdoptedSegmentCostsOnlyItsRecord() {
    archiveSegments(appendSegments(local, model, 4));
    MemoryDisk adopter = new MemoryDisk();
    // The files that `archive adopt` of release 0.3.0 wrote.
    long ownStart = Positions.getNextSegmentStart(Positions.listSegmentStarts(archive).getLast());
    SegmentHeader owner = new SegmentHeader(ModelReplica.CLUSTER_ID, ModelReplica.MEMBER + 1);
    adopter.createEmptyFile(LogScan.ADOPTION_FILE_PREFIX + Positions.formatSegmentNumber(ownStart));
    try (SegmentWriter writer =
        new SegmentWriter(
            adopter,
            owner,
            StoreOptions.DEFAULT,
            new RecordStamp(103, ownStart, SafetyState.INITIAL.version()))) {
      writer.enqueueRecord(new LogRecord.SafetyEntry(SafetyState.INITIAL));
      writer.sync();
    }
    adopter.createEmptyFile(TieredDisk.LINK_PREFIX + "0".repeat(16));
    assertThat(
            SegmentStore.openReadOnly(openDisk(adopter), owner.clusterId(), owner.member())
                .getCommittedHeight())
        .isPositive();
    long position = (1L << 32) + LogBounds.SEGMENT_HEADER_BYTES;
    long nextPosition = new SegmentReader(archive).readRecord(position).nextPosition();

    archive.flipByte(Positions.getFileName(position), Positions.getOffset(position));

    assertThat(LogBounds.readBounds(openDisk(adopter)).findIntactRecord(position))
        .hasValue(nextPosition);
  }
}
