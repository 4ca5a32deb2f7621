package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.CLUSTER_ID;
import static org.zinnia.tierlog.storage.ModelReplica.MEMBER;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import java.io.UncheckedIOException;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

class PowerLossTest {
  /** Only a sync writes the log, so that an append cannot fail before the model has recorded it. */
  private static final StoreOptions QUEUING =
      new StoreOptions(4 << 10, 1 << 20, 64, 8 << 10, 16, 2);

  static IntStream listSeeds() {
    return IntStream.range(0, 150);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void keepsAPrefixWithAllSyncedRecordsAcrossRandomCrashes(int seed) {
    MemoryDisk disk = createFormattedDisk();
    runCrashes(disk, disk, seed);
  }

  @Test
  void checkerFailsOnADiskThatIgnoresSyncs() {
    MemoryDisk disk = createFormattedDisk();
    ObservedDisk lyingDisk = new ObservedDisk(disk);
    lyingDisk.setSyncAction(_ -> {});

    assertThatThrownBy(() -> runCrashes(disk, lyingDisk, 1)).isInstanceOf(AssertionError.class);
  }

  @Test
  void cutsATailThatEndsAtAnyByte() {
    ModelReplica model = new ModelReplica(new SplittableRandom(1));
    MemoryDisk disk = createFormattedDisk();
    SegmentStore store = openStore(disk, new StoreOptions(1 << 20, 0, 64, 1 << 20, 8, 2));
    model.appendSyncedRecords(store, 8);
    long syncedPosition = store.sync();
    model.appendBatch(store);
    model.appendEngineState(store);
    model.appendCommit(store);

    for (long size = syncedPosition; size <= store.getAppendedPosition(); size++) {
      MemoryDisk torn = disk.copy();
      torn.openFile(Positions.getFileName(0)).truncate(size);
      ModelReplica expected = model.copy();
      expected.truncateHistory(size);

      SegmentStore reopened = openStore(torn);

      assertThat(reopened.getAppendedPosition()).isEqualTo(expected.getEndPositions().getLast());
      assertThat(reopened.getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
      new StoreChecker(expected).checkOpenedStore(reopened);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void neverResurrectsARecordThatFollowedTheCut(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    StoreOptions unqueued = new StoreOptions(1 << 20, 0, 64, 1 << 20, 1000, 2);
    MemoryDisk original = createFormattedDisk();
    SegmentStore store = openStore(original, unqueued);
    store.appendRecoveryMarker(RecoveryMarker.NONE);
    long firstEnd = store.getAppendedPosition();
    store.appendRecoveryMarker(RecoveryMarker.BOTH);
    MemoryDisk disk = original.copy();
    disk.flipByte(Positions.getFileName(0), firstEnd - 1);

    // The same record again ends exactly where the stale one began.
    openStore(disk, unqueued).appendRecoveryMarker(RecoveryMarker.NONE);
    disk.cutPower(random);

    assertThat(openStore(disk).getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
  }

  @Test
  void rewritesTheRecordsOfAFailedSyncWhenItOpens() {
    MemoryDisk disk = createFormattedDisk();
    SegmentStore store = openStore(disk);
    long syncedPosition = store.getAppendedPosition();
    store.appendRecoveryMarker(RecoveryMarker.NONE);
    disk.scheduleFailure(2);
    assertThatThrownBy(store::sync).isInstanceOf(UncheckedIOException.class);
    disk.killProcess();
    ObservedDisk observed = new ObservedDisk(disk);

    openStore(observed);

    assertThat(observed.getLogBytesWritten())
        .isEqualTo(store.getAppendedPosition() - syncedPosition);
  }

  @Test
  void startsUnmarkedOnlyIfFormattingCompleted() {
    RandomGenerator random = new SplittableRandom(1);
    for (int operationCount = 0; operationCount < 4; operationCount++) {
      MemoryDisk disk = new MemoryDisk();
      disk.scheduleFailure(operationCount);
      assertThatThrownBy(() -> SegmentStore.format(disk, CLUSTER_ID, MEMBER))
          .isInstanceOf(UncheckedIOException.class);
      disk.cutPower(random);

      assertThat(openStore(disk).getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
    }
  }

  /** Crashes at random operations of appending, syncing, checkpointing, executing and opening. */
  private static void runCrashes(MemoryDisk disk, Disk storeDisk, int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    ModelReplica model = new ModelReplica(random);
    long syncedPosition = 0;
    long snapshotHeight = 0;
    for (int crash = 0; crash < 16; crash++) {
      disk.scheduleFailure(random.nextInt(100));
      try {
        SegmentStore store = openStore(storeDisk, QUEUING);
        assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
        assertThat(store.getRepairReport().orElse("")).matches("|cut a torn tail[^;]*");
        assertThat(ModelReplica.readSnapshotHeight(store)).isGreaterThanOrEqualTo(snapshotHeight);
        new StoreChecker(model).checkPrefix(store, syncedPosition);
        syncedPosition = store.getAppendedPosition();
        while (true) {
          model.appendRandomRecords(store, random.nextInt(5));
          if (random.nextInt(8) == 0) {
            model.writeSnapshot(store);
            snapshotHeight = store.getCommittedHeight();
          } else {
            model.executeBlocks(store);
            syncedPosition = store.sync();
          }
        }
      } catch (UncheckedIOException e) {
        assertThat(e).hasMessage("scheduled disk failure");
      }
      if (random.nextInt(3) == 0) {
        disk.killProcess();
      } else {
        disk.cutPower(random);
      }
    }
  }
}
