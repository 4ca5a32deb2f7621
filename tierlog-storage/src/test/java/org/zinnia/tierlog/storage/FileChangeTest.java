package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.StoredBatch;

/** Another process changes the files of an open store. */
class FileChangeTest {
  enum Change {
    DELETE,
    TRUNCATE,
    REPLACE;

    void applyTo(Path file) throws IOException {
      byte[] prefix =
          Arrays.copyOf(Files.readAllBytes(file), (int) Math.min(100, Files.size(file) / 2));
      if (this != TRUNCATE) {
        Files.delete(file);
      }
      if (this != DELETE) {
        Files.write(file, prefix);
      }
    }
  }

  private final ModelReplica model = new ModelReplica(new SplittableRandom(5));
  @TempDir private Path directory;
  private SegmentStore store;

  @BeforeEach
  void fillStore() {
    SegmentStore.format(new FileDisk(directory), ModelReplica.CLUSTER_ID, ModelReplica.MEMBER);
    store = openStore(new FileDisk(directory));
    model.appendSyncedRecords(store, 45);
    model.writeSnapshot(store);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "REPLACE"})
  void confirmsNothingMoreAndLosesNothingWhenTheOpenSegmentLosesItsName(Change change)
      throws IOException {
    change.applyTo(directory.resolve(Positions.getFileName(store.sync())));
    model.appendEngineState(store);

    assertThatThrownBy(store::sync).isInstanceOf(DamagedStoreException.class);
    assertThatThrownBy(store::sync).isInstanceOf(DamagedStoreException.class);

    reopenStore();
    assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
    new StoreChecker(model).checkOpenedStore(store);
  }

  @Test
  void setsTheMarkerWhenTheOpenSegmentIsTruncatedAndItsWatermarkDeleted() throws IOException {
    Change.TRUNCATE.applyTo(directory.resolve(Positions.getFileName(store.sync())));
    Files.delete(directory.resolve(SyncWatermark.FILE_NAME));
    Files.delete(directory.resolve("index-checkpoint"));
    model.appendEngineState(store);

    assertThatThrownBy(store::sync).hasMessageContaining("was truncated to 100 bytes");

    reopenStore();
    assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
  }

  @ParameterizedTest
  @EnumSource
  void countsTheBlocksOfEachChangedSealedSegmentAsMissing(Change change) throws IOException {
    List<Long> starts = Positions.listSegmentStarts(new FileDisk(directory));
    // The last of them is then still in the ring.
    while (Positions.getSegmentStart(store.sync()) == starts.getLast()
        || !model.getUnorderedBatches().isEmpty()) {
      model.appendCommit(store);
    }
    model.appendCommit(store);
    model.writeSnapshot(store);
    for (long start : starts.reversed()) {
      change.applyTo(directory.resolve(Positions.getFileName(start)));

      store.checkFiles(0);

      assertThat(store.getMissingBlockCount()).isPositive();
      model.restoreLostBlocks(store);
      assertThat(store.getMissingBlockCount()).isZero();
    }
    reopenStore();
    new StoreChecker(model).checkOpenedStore(store);
  }

  /** Bug 1014: the bytes before the position of the read were never recorded as a hole. */
  @ParameterizedTest
  @EnumSource
  void repairsAllOfAChangedSegmentThatAReadHasFoundFirst(Change change) throws IOException {
    model.appendSyncedRecords(store, 100);
    while (!model.getUnorderedBatches().isEmpty()) {
      model.appendCommit(store);
    }
    model.appendCommit(store);
    model.writeSnapshot(store);
    reopenStore();
    long start = Positions.getNextSegmentStart(0);
    long lastBatchPosition =
        model.getBlocks().stream()
            .flatMap(block -> block.batches().stream())
            .mapToLong(StoredBatch::position)
            .filter(position -> Positions.getSegmentStart(position) == start)
            .max()
            .orElseThrow();
    change.applyTo(directory.resolve(Positions.getFileName(start)));
    assertThatThrownBy(() -> store.readBatch(lastBatchPosition))
        .isInstanceOf(HistoryUnavailableException.class);
    model.restoreLostBlocks(store);

    store.checkFiles(0);
    model.restoreLostBlocks(store);
    reopenStore();

    LogCursor cursor = new LogCursor(new FileDisk(directory), ModelReplica.CLUSTER_ID);
    model.getBlocks().forEach(_ -> assertThat(cursor.readNextBlock()).isNotNull());
    assertThat(cursor.getNewDamage()).isEmpty();
    new StoreChecker(model).checkOpenedStore(store);
  }

  @ParameterizedTest
  @EnumSource
  void rebuildsEachChangedIndexOrOutcomeFile(Change change) throws IOException {
    List<String> names =
        new FileDisk(directory)
            .listFiles().stream().filter(name -> name.matches(".*[.](index|data)")).toList();
    assertThat(names).hasSize(6);
    for (String name : names) {
      reopenStore();
      model.writeSnapshot(store);
      change.applyTo(directory.resolve(name));

      assertThatThrownBy(() -> store.checkFiles(0))
          .isInstanceOf(DamagedStoreException.class)
          .hasMessageContaining(name);

      reopenStore();
      assertThat(store.getSnapshotHeight(0)).isEqualTo(store.getCommittedHeight());
      assertThat(store.lacksOutcomes(0, Long.MAX_VALUE)).isEqualTo(name.equals("outcomes.data"));
      model.restoreLostOutcomes(store);
      new StoreChecker(model).checkOpenedStore(store);
    }
  }

  @ParameterizedTest
  @EnumSource
  void rewritesAChangedWatermark(Change change) throws IOException {
    Path file = directory.resolve(SyncWatermark.FILE_NAME);
    byte[] expected = Files.readAllBytes(file);
    change.applyTo(file);

    store.checkFiles(0);

    assertThat(file).hasBinaryContent(expected);
  }

  @Test
  void stopsWhenItsLockFileIsDeleted() throws IOException {
    Files.delete(directory.resolve("lock"));

    assertThatThrownBy(() -> store.checkFiles(0)).hasMessageContaining("the lock file");
    assertThatThrownBy(store::sync).isInstanceOf(DamagedStoreException.class);
  }

  private void reopenStore() {
    store.close();
    store = openStore(new FileDisk(directory));
  }
}
