package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

class PruningTest {
  private final RandomGenerator random = new SplittableRandom(1);
  private final PrunedStore replica = new PrunedStore(random);

  @ParameterizedTest(name = "with an archive: {0}")
  @ValueSource(booleans = {false, true})
  void diskAndArchiveStopGrowing(boolean hasArchive) {
    List<Long> sizes = new ArrayList<>();
    List<Integer> fileCounts = new ArrayList<>();
    replica.commitBlocks(10);
    for (int round = 0; round < 6; round++) {
      Horizon horizon = replica.addBase();
      replica.commitBlocks(300);
      replica.pruneTo(horizon);
      if (hasArchive) {
        replica.runArchiver();
      }
      sizes.add(countHistoryBytes(replica.local) + countHistoryBytes(replica.archive));
      fileCounts.add(replica.local.listFiles().size() + replica.archive.listFiles().size());
    }
    replica.runScrub();
    replica.checkReads();
    replica.store.close();
    replica.reopenStore();

    assertThat(replica.store.getRepairReport()).isEmpty();
    replica.checkReads();
    assertThat(sizes.getLast()).isLessThan(sizes.get(1) * 5 / 4);
    assertThat(fileCounts.getLast()).isLessThan(fileCounts.get(1) * 5 / 4);
  }

  @Test
  void survivesAPowerCutAtEachStepOfPruning() {
    boolean isComplete = false;
    for (int operationCount = 0; !isComplete; operationCount++) {
      PrunedStore crashed = new PrunedStore(new SplittableRandom(2));
      crashed.model.appendEngineState(crashed.store);
      crashed.commitBlocks(160);
      Horizon horizon = crashed.addBase();
      crashed.commitBlocks(20);
      long safetyVersion = crashed.store.getSafetyVersion();
      crashed.local.scheduleFailure(operationCount);
      isComplete = catchThrowable(() -> crashed.pruneTo(horizon)) == null;
      crashed.local.cutPower(random);
      crashed.reopenStore();

      assertThat(crashed.store.getHorizonHeight())
          .isIn(isComplete ? horizon.getHeight() : 0, horizon.getHeight());
      assertThat(crashed.store.getSafetyVersion()).isEqualTo(safetyVersion);
      assertThat(crashed.store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
      crashed.runScrub();
      crashed.checkReads();
    }
  }

  @Test
  void rebuildsAnyMissingDerivedFileFromTheHorizon() {
    pruneOnce(replica);
    for (String name :
        replica.local.listFiles().stream().filter(file -> !file.endsWith(".log")).toList()) {
      PrunedStore damaged = new PrunedStore(new SplittableRandom(1));
      Horizon horizon = pruneOnce(damaged);
      damaged.local.deleteFile(name);
      damaged.local.createEmptyFile("must-verify-indexes");
      damaged.reopenStore();
      damaged.executeBlocksAbove(horizon.getHeight());

      assertThat(damaged.store.getHorizonHeight()).as(name).isEqualTo(horizon.getHeight());
      assertThat(damaged.store.getRecoveredState().marker())
          .as(name)
          .isEqualTo(RecoveryMarker.NONE);
      damaged.runScrub();
      damaged.checkReads();
      assertThat(damaged.store.getRetention().isBaseDamaged())
          .as(name)
          .isEqualTo(name.startsWith("base-"));
    }
  }

  /**
   * The indexes of a pruned store lack the counters of idle streams, with which a retry would be
   * ordered again.
   */
  @Test
  void trustsNoIndexWithoutItsHorizon() {
    Horizon horizon = pruneOnce(replica);
    StoredHorizon.listNames(horizon.getHeight()).forEach(replica.local::deleteFile);
    replica.reopenStore();

    assertThat(replica.store.getCommittedHeight()).isZero();
    assertThat(replica.store.getSalvage().getTipLag()).isEqualTo(replica.model.getBlocks().size());
  }

  @Test
  void deletesNothingBehindADamagedBaseSnapshot() {
    replica.commitBlocks(100);
    Horizon horizon = replica.addBase();
    String name = BaseFile.formatName(horizon.getHeight());
    replica.local.flipByte(name, replica.local.getSize(name) - 1);

    assertThat(replica.store.getRetention().tryAdvanceHorizon(horizon, List.of())).isFalse();
    replica.store.getRetention().deletePrunedFiles();
    assertThat(replica.store.getHorizonHeight()).isZero();
    replica.checkReads();
  }

  /** Bug 632. */
  @Test
  void aCursorThatPruningOvertakesReportsNoDamage() {
    replica.commitBlocks(200);
    Horizon horizon = replica.addBase();
    replica.commitBlocks(20);
    LogCursor cursor = new LogCursor(replica.local, ModelReplica.CLUSTER_ID);
    assertThat(cursor.readNextBlock()).isNotNull();

    replica.pruneTo(horizon);

    assertThatThrownBy(cursor::readNextBlock)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("was pruned up to block " + horizon.getHeight());
    assertThat(cursor.getNewDamage()).isEmpty();
  }

  /** Bug 901: the outcomes move to a new horizon before the index does. */
  @Test
  void reportsNoMissingOutcomesWhileTheHorizonMoves() {
    PrunedStore prunedTwin = new PrunedStore(new SplittableRandom(1));
    pruneOnce(prunedTwin);
    replica.commitBlocks(200);
    replica.addBase();
    replica.commitBlocks(150);
    replica.store.close();
    replica.reopenStore();
    OutcomeStore outcomes = (OutcomeStore) replica.store.getOutcomeTransfer();

    outcomes.applyHorizon(Objects.requireNonNull(StoredHorizon.read(prunedTwin.local)));

    assertThat(outcomes.countBlocksWithoutOutcomes()).isZero();
    assertThat(outcomes.listMissingOutcomes()).isEmpty();
  }

  @Test
  void keepsAnOperatorsFiles() {
    List<String> names =
        List.of("12-snapshot", "12-heights.index", "heights-20270101.index", "00000000.log.copy");
    names.forEach(replica.local::createEmptyFile);
    pruneOnce(replica);

    assertThat(replica.local.listFiles())
        .containsAll(names)
        .doesNotContain("00000000.log", "heights.index");
  }

  @Test
  void anArchiveBoundsTheLocalFilesAndIsNotNeededForRecentBlocks() {
    replica.commitBlocks(1200);
    replica.runArchiver();
    long localBytes = countHistoryBytes(replica.local);
    int fileCount = replica.local.listFiles().size();
    replica.commitBlocks(1200);
    replica.runArchiver();
    replica.store.close();

    assertThat(countHistoryBytes(replica.local)).isLessThan(localBytes * 5 / 4);
    assertThat(replica.local.listFiles()).hasSizeLessThan(fileCount + 5);
    assertThat(replica.observedArchive.countReads(replica::reopenStore)).isLessThan(20);
    assertThat(replica.observedArchive.countReads(this::commitAndProveBlocks)).isZero();
    replica.runScrub();
    replica.checkReads();
  }

  private void commitAndProveBlocks() {
    SegmentStore store = replica.store;
    long firstHeight = store.getCommittedHeight() + 1;
    replica.commitBlocks(10);
    for (long height = firstHeight; height <= store.getCommittedHeight(); height++) {
      for (StoredRun run : store.readBlock(height).runs()) {
        assertThat(store.findHeightByIndex(run.run().firstIndex())).hasValue(height);
        assertThat(store.proveBlock(height, height).index())
            .isEqualTo(store.proveOutcomes(height, height).index());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"heights.index", "log-nodes-1.index", "streams-1.index", "outcome-nodes-2.index"})
  void repairsADamagedPartInTheArchive(String name) {
    replica.commitBlocks(700);
    replica.runArchiver();
    replica.archive.flipByte(name, 100);
    assertThatThrownBy(replica::runScrub)
        .isInstanceOf(DamagedStoreException.class)
        .hasMessageContaining(name);
    replica.reopenStore();
    replica.runArchiver();

    assertThat(replica.local.hasFile(name)).isFalse();
    replica.runScrub();
    replica.checkReads();
  }

  @Test
  void splitsTheFilesOfAnEarlierReleaseAcrossPowerCuts() {
    replica.store.close();
    replica.store = ModelReplica.openStore(replica.disk, StoreOptions.DEFAULT);
    replica.commitBlocks(500);
    replica.store.close();
    assertThat(replica.local.listFiles())
        .noneMatch(name -> name.startsWith("part-bytes-") || name.equals("heights-1.index"));

    Throwable failure;
    int operationCount = 0;
    do {
      replica.local.cutPower(random);
      replica.local.scheduleFailure(operationCount++);
      failure = catchThrowable(() -> ModelReplica.openStore(replica.local));
    } while (failure instanceof UncheckedIOException);
    replica.local.cutPower(random);
    replica.reopenStore();

    assertThat(replica.store.getRepairReport()).isEmpty();
    assertThat(replica.local.listFiles()).contains("heights-3.index", "outcomes-1.data");
    replica.runScrub();
    replica.checkReads();
  }

  private static Horizon pruneOnce(PrunedStore target) {
    target.commitBlocks(200);
    Horizon horizon = target.addBase();
    target.commitBlocks(150);
    target.pruneTo(horizon);
    target.store.close();
    return horizon;
  }

  /**
   * Leaves out the files that list the epoch boundaries, of which the model has one in every twelve
   * blocks.
   */
  private static long countHistoryBytes(MemoryDisk disk) {
    return disk.listFiles().stream()
        .filter(name -> name.matches(".*[.](log|index|data|snapshot)"))
        .mapToLong(disk::getSize)
        .sum();
  }

  /** Bug 1165: each archived Merkle node of a proof cost a listing of the data directory. */
  @Test
  void readsAnArchivedPartWithoutListingTheDataDirectory() {
    PrunedStore pruned = new PrunedStore(new SplittableRandom(1));
    pruned.commitBlocks(300);
    pruned.runArchiver();
    AtomicInteger listingCount = new AtomicInteger();
    Disk local =
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) -> {
              listingCount.addAndGet(method.getName().equals("listFiles") ? 1 : 0);
              return method.invoke(pruned.local, arguments);
            });
    TieredDisk disk = new TieredDisk(local, _ -> new DiskArchive(pruned.archive));
    listingCount.set(0);

    assertThat(pruned.local.hasFile("log-nodes.index")).isFalse();
    assertThat(disk.read("log-nodes.index", 0, 8).getLength()).isEqualTo(8);
    assertThat(listingCount).hasValue(0);
  }

  /** Bug 1166: audits and imports started at the horizon of the abandoned log. */
  @Test
  void aRestoredDirectorySetsTheHigherHorizonOfItsArchiveAside() {
    PrunedStore pruned = new PrunedStore(new SplittableRandom(1));
    pruned.commitBlocks(30);
    pruned.runArchiver();
    MemoryDisk backup = pruned.local.copy();
    pruned.commitBlocks(100);
    pruned.pruneTo(pruned.addBase());
    pruned.runArchiver();
    assertThat(StoredHorizon.read(pruned.archive)).isNotNull();

    TieredDisk restored = new TieredDisk(backup, _ -> new DiskArchive(pruned.archive));
    ModelReplica.openStore(restored, StoreOptions.TINY.withSegmentBytes(1)).close();
    Archiver archiver = new Archiver(restored, 2, 1 << 16);
    while (archiver.runStep()) {}

    assertThat(Positions.listSegmentStarts(pruned.archive)).isNotEmpty();
    assertThat(StoredHorizon.read(pruned.archive)).isNull();
  }

  /** Bug 1251: a peer's horizon releases no segment, but an abandoned one has deleted some. */
  @Test
  void anArchiveWithoutTheSegmentsBelowAnAdoptedHorizonIsNotDamaged() {
    PrunedStore pruned = new PrunedStore(new SplittableRandom(1));
    pruned.commitBlocks(130);
    Horizon horizon = pruned.addBase();
    pruned.commitBlocks(60);
    pruned.pruneTo(horizon);
    pruned.runArchiver();
    StoredHorizon own = StoredHorizon.read(pruned.archive);
    new StoredHorizon(
            own.base().withBounds(0, 0),
            own.expiry(),
            own.boundaries(),
            own.origin(),
            own.firstStreamEntry(),
            own.droppedHeights())
        .writeDurably(pruned.archive);
    LogCursor cursor = new LogCursor(pruned.archive, ModelReplica.CLUSTER_ID);

    assertThat(cursor.readNextCommit().getHeight()).isEqualTo(horizon.getHeight() + 1);
    assertThat(cursor.getNewDamage()).isEmpty();

    pruned.archive.deleteFile(Positions.getFileName(own.base().firstPosition()));
    LogCursor incomplete = new LogCursor(pruned.archive, ModelReplica.CLUSTER_ID);
    assertThatThrownBy(incomplete::readNextCommit).hasMessageContaining("is damaged");
  }
}
