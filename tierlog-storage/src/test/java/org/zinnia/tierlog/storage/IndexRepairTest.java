package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 57: one damaged index entry cost a replay of the whole log. */
class IndexRepairTest {
  private static final StoreOptions OPTIONS =
      new StoreOptions(2 << 10, 2 << 10, 256, 2 << 10, 8, 2);

  private final RandomGenerator random = new SplittableRandom(57);
  private final ModelReplica model = new ModelReplica(random);
  private final MemoryDisk disk = ModelReplica.createFormattedDisk();
  private final Set<Object> readSegments = new HashSet<>();

  IndexRepairTest() {
    try (SegmentStore store = openStore(disk)) {
      while (Positions.getSegmentNumber(store.sync()) < 4 * IndexHistory.INTERVAL_SEGMENTS) {
        model.appendRandomRecords(store, 1);
      }
      model.writeSnapshot(store);
    }
  }

  @Test
  void repairsATruncatedIndexWithoutReplayingTheWholeLog() {
    disk.openFile("heights.index").truncate(disk.getSize("heights.index") - 1);

    checkPartialReplay(disk);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"heights.index", "log-nodes.index", "streams.index", "outcome-nodes.index"})
  void repairsAFlippedByteWithoutReplayingTheWholeLog(String name) {
    for (int trial = 0; trial < 10; trial++) {
      if (trial == 5) {
        // A rebuild writes the history again, also for a store of an earlier release.
        disk.listFiles().stream()
            .filter(file -> file.startsWith("index-"))
            .forEach(disk::deleteFile);
        openStore(disk).close();
      }
      checkPartialReplay(flipAndScrub(name));
    }
  }

  @Test
  void repairsTheIndexWhicheverStepLosesPower() {
    for (int stepCount = 0; stepCount < 40; stepCount++) {
      MemoryDisk damaged = flipAndScrub("streams.index");
      damaged.scheduleFailure(stepCount);
      try {
        openStore(damaged);
      } catch (UncheckedIOException | IllegalStateException e) {
        assertThat(e).hasMessageEndingWith("scheduled disk failure");
      }
      damaged.cutPower(random);

      new StoreChecker(model).checkOpenedStore(openStore(damaged));
    }
  }

  @Test
  void replaysTheWholeLogIfTheHistoryIsNotThatOfTheLog() {
    List<IndexCheckpoint> history =
        IndexHistory.readCheckpoints(disk, 0, IndexCheckpoint.read(disk).position()).toList();
    new IndexHistory(disk, 0)
        .writeCheckpoint(
            new IndexCheckpoint(history.getLast().position(), history.getFirst().encodedState()));
    disk.openFile("heights.index").truncate(disk.getSize("heights.index") - 1);

    SegmentStore store = openStore(disk);

    assertThat(store.getRepairReport().orElseThrow()).contains("whole log");
    new StoreChecker(model).checkOpenedStore(store);
  }

  private MemoryDisk flipAndScrub(String name) {
    MemoryDisk damaged = disk.copy();
    try (SegmentStore store = openStore(damaged)) {
      damaged.flipByte(name, random.nextLong(damaged.getSize(name)));
      assertThatThrownBy(() -> store.startScrub().checkNextBytes(Long.MAX_VALUE))
          .isInstanceOf(DamagedStoreException.class);
    }
    return damaged;
  }

  private void checkPartialReplay(MemoryDisk damaged) {
    readSegments.clear();
    SegmentStore store = openStore(damaged);

    assertThat(readSegments).hasSizeLessThan(2 * IndexHistory.INTERVAL_SEGMENTS);
    assertThat(store.getRepairReport().orElseThrow()).doesNotContain("whole log");
    assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
    assertThat(store.startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
    new StoreChecker(model).checkOpenedStore(store);
  }

  private SegmentStore openStore(MemoryDisk files) {
    return ModelReplica.openStore(
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) -> {
              if (method.getName().equals("read")
                  && Positions.isSegmentName((String) arguments[0])) {
                readSegments.add(arguments[0]);
              }
              try {
                return method.invoke(files, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }),
        OPTIONS);
  }
}
