package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.ArchiveUnavailableException;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 1050: a restart while the archive is down. */
class ArchiveOutageTest {
  private final ModelReplica model = new ModelReplica(new SplittableRandom(11));
  private final MemoryDisk local = createFormattedDisk();
  private final MemoryDisk archive = new MemoryDisk();

  @Test
  void opensAndAppendsWhileTheArchiveIsUnmounted() {
    TieredDisk disk = openDisk(archive);
    try (SegmentStore store = openStore(disk)) {
      model.appendSyncedRecords(store, 70);
      model.writeSnapshot(store);
      Archiver archiver = new Archiver(disk, 2, 5000);
      while (archiver.runStep()) {}
    }

    try (SegmentStore store = openStore(openDisk(new MemoryDisk()))) {
      assertThatThrownBy(() -> store.readBlock(1)).isInstanceOf(HistoryUnavailableException.class);
      model.appendSyncedRecords(store, 10);
      assertThat(store.getMissingBlockCount()).isZero();
    }

    new StoreChecker(model).checkLog(openStore(openDisk(archive)));
  }

  @Test
  void keepsTheSegmentsThatARestartReadsUntilTheNextSnapshot() {
    TieredDisk disk = openDisk(archive);
    SegmentStore store = openStore(disk);
    Archiver archiver = new Archiver(disk, 2, 5000, store::tryReleaseSegment);
    model.appendSyncedRecords(store, 70);

    while (archiver.runStep()) {}
    assertThat(disk.getFirstLocalPosition()).isZero();
    assertThat(store.isSnapshotRequested()).isTrue();

    model.writeSnapshot(store);
    model.appendSyncedRecords(store, 70);
    while (archiver.runStep()) {}
    assertThat(disk.getFirstLocalPosition()).isPositive();
    TieredDisk unmounted = new TieredDisk(local.copy(), _ -> new DiskArchive(new MemoryDisk()));
    try (SegmentStore restarted = openStore(unmounted)) {
      for (long height = restarted.getSnapshotHeight(0);
          height <= restarted.getCommittedHeight();
          height++) {
        restarted
            .readBlock(height)
            .batches()
            .forEach(batch -> restarted.readBatch(batch.position()));
      }
    }
  }

  @Test
  void reportsAnOutageOfAnArchiveThatHasOnlyParts() {
    TieredDisk disk = openDisk(archive);
    model.appendSyncedRecords(openStore(disk), 1500);
    Archiver archiver = new Archiver(disk, Integer.MAX_VALUE, 5000);
    while (archiver.runStep()) {}
    assertThat(FilePart.listParts(archive)).isNotEmpty();
    disk.retryFailedReads();

    archive.listFiles().forEach(archive::deleteFile);

    assertThatThrownBy(disk::retryFailedReads).isInstanceOf(ArchiveUnavailableException.class);
  }

  @Test
  void reportsAnUnreadableSectorAfterARestart() {
    TieredDisk disk = openDisk(archive);
    model.appendSyncedRecords(openStore(disk), 70);
    Archiver archiver = new Archiver(disk, 2, 5000);
    while (archiver.runStep()) {}
    Disk failing =
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) -> {
              if (method.getName().equals("read") && arguments[1].equals(777L)) {
                throw new UncheckedIOException(new IOException("Input/output error"));
              }
              return method.invoke(archive, arguments);
            });
    TieredDisk first = openDisk(failing);
    assertThatThrownBy(() -> first.read(Positions.getFileName(0), 777, 1))
        .hasMessageContaining("Input/output");
    assertThatThrownBy(first::retryFailedReads).hasMessageContaining("Input/output");

    assertThatThrownBy(openDisk(failing)::retryFailedReads).hasMessageContaining("Input/output");

    openDisk(archive).retryFailedReads();
    openDisk(failing).retryFailedReads();
  }

  private TieredDisk openDisk(Disk archiveDisk) {
    return new TieredDisk(local, _ -> new DiskArchive(archiveDisk));
  }

  /** Bug 1162: a client may have read that secret from the archive, and could plant a record. */
  @Test
  void appendsNothingUnderTheSecretOfSealedSegments() {
    try (SegmentStore store = openStore(local)) {
      model.appendSyncedRecords(store, 70);
    }
    // Release 0.2.0 used one secret for all segments, and did not record it.
    local.listFiles().stream()
        .filter(name -> name.startsWith("segment-secrets"))
        .forEach(local::deleteFile);
    long openStart = Positions.listSegmentStarts(local).getLast();

    try (SegmentStore store = openStore(local, StoreOptions.DEFAULT)) {
      model.appendSyncedRecords(store, 1);

      assertThat(Positions.getSegmentStart(store.getAppendedPosition()))
          .isEqualTo(Positions.getNextSegmentStart(openStart));
    }
    new StoreChecker(model).checkLog(openStore(local));
  }

  /** Bug 1252: one later segment of the default size counted as proof that execution is stuck. */
  @Test
  void requestsASnapshotBeforeItReleasesASegmentOfTheDefaultSize() {
    try (SegmentStore store = openStore(local)) {
      model.appendSyncedRecords(store, 70);
    }
    SegmentStore store = openStore(local, StoreOptions.DEFAULT);

    assertThat(store.tryReleaseSegment(0)).isFalse();
    assertThat(store.isSnapshotRequested()).isTrue();
  }

  @Test
  void releasesSegmentsWhileExecutionIsStuck() {
    SegmentStore store = openStore(local);
    model.appendSyncedRecords(store, 70);
    assertThat(store.tryReleaseSegment(0)).isFalse();
    long endBytes = store.getAppendedBytes() + 4 * StoreOptions.TINY.checkpointIntervalBytes();

    while (store.getAppendedBytes() < endBytes) {
      model.appendSyncedRecords(store, 1);
    }

    assertThat(store.tryReleaseSegment(0)).isTrue();
    assertThat(store.tryReleaseSegment(Positions.getNextSegmentStart(0))).isTrue();
  }
}
