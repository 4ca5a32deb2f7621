package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

class ArchiveTest {
  private static final int LOCAL_SEGMENTS = 2;
  private static final int STEP_BYTES = 5000;

  private final RandomGenerator random = new SplittableRandom(11);
  private final ModelReplica model = new ModelReplica(random);
  private final MemoryDisk local = createFormattedDisk();
  private final MemoryDisk archive = new MemoryDisk();

  @Test
  void keepsOnlyTheNewestSegmentsLocalAndStillAnswersEveryRead(@TempDir Path directory)
      throws IOException {
    Disk data = new FileDisk(directory.resolve("data"));
    ArchiveLocation archiveDirectory =
        new ArchiveDirectory(Files.createDirectory(directory.resolve("archive")));
    SegmentStore.format(data, ModelReplica.CLUSTER_ID, ModelReplica.MEMBER);
    TieredDisk disk = TieredDisk.open(data, archiveDirectory);
    Archiver archiver = new Archiver(disk, LOCAL_SEGMENTS, STEP_BYTES);
    try (SegmentStore store = openStore(disk)) {
      model.appendSyncedRecords(store, 20);
      LogStore earlyView =
          SegmentStore.openReadOnly(
              TieredDisk.open(new FileDisk(directory.resolve("data")), archiveDirectory),
              ModelReplica.CLUSTER_ID,
              ModelReplica.MEMBER);
      StoreChecker earlyChecker = new StoreChecker(model.copy());
      for (int round = 0; round < 8; round++) {
        model.appendSyncedRecords(store, 10);
        runUntilIdle(archiver);
        assertThat(Positions.listSegmentStarts(data)).hasSizeLessThanOrEqualTo(LOCAL_SEGMENTS);
      }
      assertThat(data.hasFile(Positions.getFileName(0))).isFalse();
      new StoreChecker(model).checkLog(store);
      earlyChecker.checkLog(earlyView);
    }
    VerifyFlag.setDurably(data);

    try (SegmentStore store =
        openStore(TieredDisk.open(new FileDisk(directory.resolve("data")), archiveDirectory))) {
      assertThat(store.getRepairReport().orElseThrow()).doesNotContain("damaged");
      new StoreChecker(model).checkOpenedStore(store);
    }
  }

  /** Bug 62: a client that has read the archive puts a frame with its secret into a batch. */
  @Test
  void rejectsARecordThatIsPlantedWithAnArchivedSecret() {
    appendSegments();
    runUntilIdle(createArchiver(local, archive));
    long secret =
        new SegmentReader(archive)
            .readStamp(Positions.listSegmentStarts(archive).getLast())
            .secret();
    long position = Positions.listSegmentStarts(local).getLast() + LogBounds.SEGMENT_HEADER_BYTES;
    long plantedPosition = position + 1;
    local
        .openFile(Positions.getFileName(position))
        .write(
            Positions.getOffset(plantedPosition),
            Frame.encode(
                plantedPosition,
                new RecordStamp(secret, 0, 0),
                RecordCodec.encodeRecord(new LogRecord.SafetyEntry(SafetyState.INITIAL))));

    assertThat(LogBounds.readBounds(local).findIntactRecord(position))
        .isNotEqualTo(OptionalLong.of(plantedPosition));
  }

  /** Bug 62: the archive has no file of secrets, and a truncated segment no end record. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 32})
  void findsTheRecordsOfASegmentWhoseFirstFramesAreDamaged(long start) {
    appendSegments();
    MemoryDisk truncated = local.copy();
    runUntilIdle(createArchiver(local, archive));
    String name = Positions.getFileName(start);
    long expected =
        new SegmentReader(archive)
            .readRecord(start + LogBounds.SEGMENT_HEADER_BYTES)
            .nextPosition();
    truncated.openFile(name).truncate(truncated.getSize(name) - 1);

    for (MemoryDisk disk : List.of(truncated, archive)) {
      disk.flipByte(name, 0);
      disk.flipByte(name, LogBounds.SEGMENT_HEADER_BYTES);
      assertThat(LogBounds.readBounds(disk).findIntactRecord(start)).hasValue(expected);
    }
  }

  /** Bug 226: the file of secrets has no entry for an adopted segment. */
  @Test
  void findsTheRecordsOfASegmentWithDamageAtBothEndsByItsRecordedIdentity() {
    appendSegments();
    TieredDisk disk = new TieredDisk(local, _ -> new DiskArchive(archive));
    try (SegmentStore _ = openStore(disk)) {
      runUntilIdle(new Archiver(disk, LOCAL_SEGMENTS, 1 << 16));
    }
    local.deleteFile("segment-secrets");
    long start = Positions.getNextSegmentStart(0);
    String name = Positions.getFileName(start);
    long expected =
        new SegmentReader(archive)
            .readRecord(start + LogBounds.SEGMENT_HEADER_BYTES)
            .nextPosition();

    archive.flipByte(name, 0);
    archive.flipByte(name, LogBounds.SEGMENT_HEADER_BYTES);
    archive.flipByte(name, archive.getSize(name) - 1);

    assertThat(LogBounds.readBounds(disk).findIntactRecord(start)).hasValue(expected);
  }

  /** Bug 222: a power cut can keep the watermark of an earlier segment. */
  @Test
  void continuesASegmentWithItsOwnSecretAfterAStaleWatermark() {
    appendSegments();
    RecordStamp stale = SyncWatermark.readStamp(local);
    Bytes staleFile = local.read("synced", 0, (int) local.getSize("synced"));
    appendSegments();
    local.openFile("synced").write(0, List.of(staleFile));
    long start = Positions.listSegmentStarts(local).getLast();
    long end = start + local.getSize(Positions.getFileName(start));

    appendSegments();

    SegmentReader reader = new SegmentReader(local);
    assertThat(reader.readStamp(end).secret())
        .isEqualTo(reader.readStamp(start).secret())
        .isNotEqualTo(stale.secret());
  }

  /** Bug 186: the lowest local segment counted as the end of the archive. */
  @Test
  void readsTheArchiveAboveASegmentThatIsPutBack() {
    appendSegments();
    runUntilIdle(createArchiver(local, archive));
    String name = Positions.getFileName(0);
    Bytes backup = archive.read(name, 0, (int) archive.getSize(name));
    archive.flipByte(name, 500);
    local.openFile(name).write(0, List.of(backup));
    VerifyFlag.setDurably(local);

    try (SegmentStore store = openStore(new TieredDisk(local, _ -> new DiskArchive(archive)))) {
      assertThat(store.getRepairReport().orElseThrow()).doesNotContain("damaged or missing");
      new StoreChecker(model).checkLog(store);
    }
    runUntilIdle(createArchiver(local, archive));

    assertThat(local.hasFile(name)).isFalse();
    assertThat(archive.read(name, 0, backup.getLength())).isEqualTo(backup);
    new StoreChecker(model)
        .checkLog(openStore(new TieredDisk(local, _ -> new DiskArchive(archive))));
  }

  /** Bug 62. */
  @Test
  void archivedSegmentDoesNotRevealTheSecretOfTheOpenSegment() {
    appendSegments();
    runUntilIdle(createArchiver(local, archive));
    String openName = Positions.getFileName(Positions.listSegmentStarts(local).getLast());

    assertThat(archive.read(Positions.getFileName(0), RecordStamp.SECRET_OFFSET, Long.BYTES))
        .isNotEqualTo(local.read(openName, RecordStamp.SECRET_OFFSET, Long.BYTES));
  }

  @Test
  void losesNothingWhicheverStepLosesPower() {
    appendSegments();
    for (int trial = 0; trial < 300; trial++) {
      MemoryDisk localCopy = local.copy();
      MemoryDisk archiveCopy = new MemoryDisk();
      (trial % 3 == 0 ? localCopy : archiveCopy)
          .scheduleFailure(random.nextInt(trial % 3 == 0 ? 16 : 48));
      try {
        runUntilIdle(createArchiver(localCopy, archiveCopy));
      } catch (UncheckedIOException e) {
        assertThat(e).hasMessage("scheduled disk failure");
      }
      localCopy.cutPower(random);
      archiveCopy.cutPower(random);
      checkSegments(localCopy, archiveCopy);

      runUntilIdle(createArchiver(localCopy, archiveCopy));

      checkSegments(localCopy, archiveCopy);
      assertThat(Positions.listSegmentStarts(localCopy)).hasSize(LOCAL_SEGMENTS);
    }
  }

  @Test
  void deletesNothingWhileTheArchiveCorruptsItsCopies() {
    appendSegments();
    ObservedDisk corrupting = new ObservedDisk(archive);
    corrupting.setSyncAction(
        file -> file.write(STEP_BYTES + 1, List.of(Bytes.encodeUtf8("wrong"))));

    assertThatThrownBy(() -> runUntilIdle(createArchiver(local, corrupting)))
        .hasMessageContaining("differs from the segment");

    assertThat(local.hasFile(Positions.getFileName(0))).isTrue();
    assertThat(Positions.listSegmentStarts(archive)).isEmpty();
  }

  @Test
  void countsOnlySegmentsWithoutACopyAsPending() {
    appendSegments();
    Archiver first = createArchiver(local, archive);
    first.runStep();
    assertThat(first.getPendingSegmentCount())
        .isEqualTo(Positions.listSegmentStarts(local).size() - 1);
    runUntilIdle(first);

    Archiver restarted = createArchiver(local, archive);

    assertThat(restarted.runStep()).isTrue();
    assertThat(restarted.getPendingSegmentCount()).isZero();
  }

  @Test
  void keepsADifferentEarlierCopyUnderAnotherName() {
    appendSegments();
    String name = Positions.getFileName(0);
    archive.openFile(name).write(0, List.of(Bytes.encodeUtf8("earlier")));
    MemoryDisk localCopy = local.copy();

    runUntilIdle(createArchiver(localCopy, archive));

    checkSegments(localCopy, archive);
    assertThat(archive.read(name + ".replaced-1", 0, 100)).isEqualTo(Bytes.encodeUtf8("earlier"));
  }

  @Test
  void treatsAMissingArchiveAsUnavailableAndNotAsDamage() {
    appendSegments();
    TieredDisk disk = new TieredDisk(local, _ -> new DiskArchive(archive));
    Archiver archiver = new Archiver(disk, LOCAL_SEGMENTS, STEP_BYTES);
    runUntilIdle(archiver);
    SegmentStore store = openStore(disk);

    archive.listFiles().forEach(archive::deleteFile);

    assertThatThrownBy(() -> store.readBlock(1)).isInstanceOf(HistoryUnavailableException.class);
    assertThat(store.startScrub().checkNextBytes(Long.MAX_VALUE)).isTrue();
    model.appendSyncedRecords(store, 40);
    assertThatThrownBy(() -> runUntilIdle(archiver)).hasMessageContaining("is not mounted");
    assertThat(VerifyFlag.isSet(local)).isFalse();
    assertThatThrownBy(
            () -> new TieredDisk(local, _ -> new DiskArchive(archive)).checkSegmentsPresent())
        .hasMessageContaining("has none");
    assertThatThrownBy(() -> new TieredDisk(local, null))
        .hasMessageContaining("no archive directory is configured");
  }

  /** Bug 242: the scrub stayed at that sector, and only the ends of segments decided readiness. */
  @Test
  void reportsAnUnreadableSectorUntilItIsReadAndScrubsBeyondIt() {
    appendSegments();
    runUntilIdle(createArchiver(local, archive));
    List<Long> positions =
        model.getBlocks().stream()
            .flatMap(block -> block.batches().stream())
            .map(StoredBatch::position)
            .sorted()
            .toList();
    long unreadable = positions.getFirst();
    long nextStart = Positions.getNextSegmentStart(unreadable);
    long damaged = positions.stream().filter(next -> next > nextStart).findFirst().orElseThrow();
    AtomicBoolean isFailing = new AtomicBoolean();
    Disk failing =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  if (isFailing.get()
                      && method.getName().equals("read")
                      && arguments[0].equals(Positions.getFileName(unreadable))
                      && arguments[1].equals(Positions.getOffset(unreadable))) {
                    throw new UncheckedIOException(new IOException("Input/output error"));
                  }
                  return method.invoke(archive, arguments);
                });
    TieredDisk disk = new TieredDisk(local, _ -> new DiskArchive(failing));
    SegmentStore store = openStore(disk);
    isFailing.set(true);
    archive.flipByte(Positions.getFileName(unreadable), Positions.getOffset(unreadable) + 50);
    archive.flipByte(Positions.getFileName(damaged), Positions.getOffset(damaged) + 50);
    Scrub scrub = store.startScrub();

    for (int step = 0; step < 4; step++) {
      assertThat(scrub.checkNextBytes(Long.MAX_VALUE)).isTrue();
      assertThatThrownBy(disk::retryFailedReads).hasMessageContaining("Input/output error");
    }
    assertThat(store.getSalvage().getDamageCount()).isEqualTo(1);
    assertThat(scrub.isStalled()).isTrue();

    isFailing.set(false);
    disk.retryFailedReads();
    assertThat(scrub.checkNextBytes(Long.MAX_VALUE)).isFalse();
    assertThat(store.getSalvage().getDamageCount()).isEqualTo(2);
  }

  @Test
  void restoresADamagedBatchOfTheArchive() {
    appendSegments();
    runUntilIdle(createArchiver(local, archive));
    SegmentStore store = openStore(new TieredDisk(local, _ -> new DiskArchive(archive)));
    long position =
        model.getBlocks().stream()
            .flatMap(block -> block.batches().stream())
            .findFirst()
            .orElseThrow()
            .position();

    archive.flipByte(Positions.getFileName(position), Positions.getOffset(position) + 50);
    assertThatThrownBy(() -> store.readBatch(position))
        .isInstanceOf(HistoryUnavailableException.class);

    model.restoreLostBlocks(store);
    new StoreChecker(model).checkLog(store);

    assertThat(local.hasFile(Positions.getFileName(position))).isFalse();
    assertThat(store.startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
  }

  @Test
  void restoresALostArchiveIntoANewOneWhicheverStepLosesPower() {
    appendSegments();
    runUntilIdle(createArchiver(local, archive));
    local.deleteFile(findLink());
    local.syncDirectory();
    MemoryDisk newArchive = new MemoryDisk();

    for (int stepCount = 0; stepCount < 12; stepCount++) {
      TieredDisk disk = new TieredDisk(local, _ -> new DiskArchive(newArchive));
      SegmentStore store = openStore(disk);
      Archiver archiver = new Archiver(disk, LOCAL_SEGMENTS, STEP_BYTES);
      IntStream.range(0, stepCount).forEach(_ -> archiver.runStep());
      store.checkFiles(disk.getFirstLocalPosition());
      assertThat(store.getMissingBlockCount()).isPositive();
      assertThat(store.getCommittedHeight()).isEqualTo(model.getBlocks().size());
      local.cutPower(random);
      newArchive.cutPower(random);
    }

    try (SegmentStore store = openStore(new TieredDisk(local, _ -> new DiskArchive(newArchive)))) {
      store.checkFiles(0);
      model.restoreLostBlocks(store);
    }
    runUntilIdle(createArchiver(local, newArchive));
    new StoreChecker(model)
        .checkOpenedStore(openStore(new TieredDisk(local, _ -> new DiskArchive(newArchive))));
  }

  @Test
  void restoresALinkThatIsDeletedWhileItRuns() {
    appendSegments();
    Archiver archiver = createArchiver(local, archive);
    runUntilIdle(archiver);
    String link = findLink();
    local.deleteFile(link);

    archiver.runStep();

    assertThat(local.hasFile(link)).isTrue();
  }

  /** Bug 13. */
  @Test
  void archivesNothingToABareMountPointEvenAfterARestart(@TempDir Path directory)
      throws IOException {
    Path mountPoint = Files.createDirectory(directory.resolve("archive"));
    ArchiveLocation location = new ArchiveDirectory(mountPoint);
    runUntilIdle(new Archiver(TieredDisk.open(local, location), LOCAL_SEGMENTS, STEP_BYTES));
    Path volume = Files.move(mountPoint, directory.resolve("volume"));
    Files.createDirectory(mountPoint);
    appendSegments();
    Archiver archiver = new Archiver(TieredDisk.open(local, location), LOCAL_SEGMENTS, STEP_BYTES);

    assertThatThrownBy(() -> runUntilIdle(archiver)).hasMessageContaining("is not mounted");

    assertThat(mountPoint).isEmptyDirectory();
    Files.move(volume, mountPoint, StandardCopyOption.REPLACE_EXISTING);
    runUntilIdle(archiver);
    assertThat(Positions.listSegmentStarts(local)).hasSize(LOCAL_SEGMENTS);
  }

  /** Bug 43. Invalid input gives exit code 2, after which no service manager starts it again. */
  @Test
  void anArchiveThatIsLateForACommandIsAFailureAndNotInvalidInput() {
    appendSegments();
    runUntilIdle(createArchiver(local, archive));

    assertThatThrownBy(
            () ->
                new TieredDisk(local, _ -> new DiskArchive(new MemoryDisk()))
                    .checkSegmentsPresent())
        .isInstanceOf(IllegalStateException.class);
  }

  /** Bug 43. */
  @Test
  void countsSegmentsThatAreSealedWhileAStepHangs() {
    TieredDisk disk = new TieredDisk(local, _ -> new DiskArchive(archive));
    Archiver archiver = new Archiver(disk, LOCAL_SEGMENTS, STEP_BYTES);
    runUntilIdle(archiver);

    model.appendSyncedRecords(openStore(disk), 70);

    assertThat(archiver.getPendingSegmentCount())
        .isEqualTo(Positions.listSegmentStarts(local).size() - 1);
  }

  /** Bug 152: the earlier releases left a link and a locked directory, but no marker file. */
  @Test
  void resumesTheFirstUploadOfAnEarlierRelease(@TempDir Path directory) {
    appendSegments();
    String logId = "0".repeat(16);
    local.createEmptyFile(TieredDisk.LINK_PREFIX + logId);
    new FileDisk(directory.resolve(logId)).acquireLock().close();

    runUntilIdle(
        new Archiver(
            TieredDisk.open(local, new ArchiveDirectory(directory)), LOCAL_SEGMENTS, STEP_BYTES));

    assertThat(Positions.listSegmentStarts(local)).hasSize(LOCAL_SEGMENTS);
  }

  private String findLink() {
    return local.listFiles().stream()
        .filter(name -> name.startsWith("archive-"))
        .findAny()
        .orElseThrow();
  }

  private void appendSegments() {
    try (SegmentStore store = openStore(local)) {
      model.appendSyncedRecords(store, 70);
      model.writeSnapshot(store);
    }
    assertThat(Positions.listSegmentStarts(local)).hasSizeGreaterThan(LOCAL_SEGMENTS + 2);
  }

  /** Compares the segments of both tiers with those of {@link #local}. */
  private void checkSegments(Disk localCopy, Disk archiveCopy) {
    Disk disk = new TieredDisk(localCopy, _ -> new DiskArchive(archiveCopy));
    assertThat(Positions.listSegmentStarts(disk)).isEqualTo(Positions.listSegmentStarts(local));
    for (long start : Positions.listSegmentStarts(local)) {
      String name = Positions.getFileName(start);
      assertThat(disk.read(name, 0, 1 << 16)).as(name).isEqualTo(local.read(name, 0, 1 << 16));
    }
  }

  private static Archiver createArchiver(Disk localDisk, Disk archiveDisk) {
    return new Archiver(
        new TieredDisk(localDisk, _ -> new DiskArchive(archiveDisk)), LOCAL_SEGMENTS, STEP_BYTES);
  }

  private static void runUntilIdle(Archiver archiver) {
    for (int stepCount = 0; archiver.runStep(); stepCount++) {
      assertThat(stepCount).isLessThan(1000);
    }
  }
}
