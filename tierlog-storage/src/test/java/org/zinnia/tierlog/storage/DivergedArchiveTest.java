package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.ModelReplica.AppendedBatch;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 1250: two copies of a data directory store the same blocks at other positions. */
class DivergedArchiveTest {
  private final ModelReplica model = new ModelReplica(new SplittableRandom(1));
  private final MemoryDisk archive = new MemoryDisk();
  private final SplittableRandom secrets = new SplittableRandom(2);
  private int localSegmentCount;

  @ParameterizedTest(name = "padding of {0} and {1} records, {2} local segments")
  @CsvSource({"0, 0, 2", "0, 8, 8", "4, 0, 8", "0, 8, 60", "0, 8, 1000"})
  void theNewerCopyServesOrCountsAsMissingEachBlockAfterTheOlderOneHasArchived(
      int newerPaddingCount, int olderPaddingCount, int segmentCount) {
    localSegmentCount = segmentCount;
    MemoryDisk newer = createFormattedDisk();
    appendBlocks(newer, 50, 0);
    MemoryDisk older = newer.copy();
    appendBlocks(newer, 700, newerPaddingCount);
    Bytes firstPart = archive.read("heights.index", 0, 1 << 16);
    copyBlocks(older, olderPaddingCount);
    assertThat(archive.read("heights.index", 0, 1 << 16)).isNotEqualTo(firstPart);

    SegmentStore store = openCheckedStore(newer, 2);

    assertThat(store.getCommittedHeight() + store.getSalvage().getTipLag())
        .isEqualTo(model.getBlocks().size());
    for (CommittedBlock block : model.getBlocks()) {
      if (!isMissing(store, block.getHeight())) {
        assertThat(store.readBlock(block.getHeight())).isEqualTo(block);
      }
    }
  }

  @Test
  void eachCopyRebuildsItsIndexesOnceAfterTheOtherHasArchived() {
    localSegmentCount = 1000;
    MemoryDisk newer = createFormattedDisk();
    appendBlocks(newer, 50, 0);
    MemoryDisk older = newer.copy();
    appendBlocks(newer, 700, 0);
    copyBlocks(older, 8);

    for (MemoryDisk data : List.of(newer, older, newer)) {
      assertThatThrownBy(openDisk(data)::retryFailedReads)
          .isInstanceOf(DamagedStoreException.class);
      TieredDisk disk = openDisk(data);
      try (SegmentStore store = openStore(disk)) {
        runArchiver(disk);
        checkStore(store, disk);
        for (CommittedBlock block : model.getBlocks()) {
          assertThat(store.readBlock(block.getHeight()).proposal()).isEqualTo(block.proposal());
        }
      }
      openDisk(data).retryFailedReads();
    }
  }

  @Test
  void aCopyWithoutArchivedPartsRebuildsNothingForAnEarlierMarker() {
    localSegmentCount = 1000;
    MemoryDisk newer = createFormattedDisk();
    appendBlocks(newer, 50, 0);
    MemoryDisk firstRestore = newer.copy();
    MemoryDisk secondRestore = newer.copy();
    appendBlocks(newer, 700, 0);
    copyBlocks(firstRestore, 8);

    copyBlocks(secondRestore, 4);

    assertThatNoException().isThrownBy(openDisk(secondRestore)::retryFailedReads);
  }

  /** Bug 1382. One process replaces a part twice, and a backup precedes each time. */
  @Test
  void aBackupRebuildsItsIndexesAfterItsOriginalHasReplacedAnArchivedPart() {
    localSegmentCount = 1000;
    MemoryDisk data = createFormattedDisk();
    appendBlocks(data, 750, 0);
    TieredDisk disk = openDisk(data);
    Archiver archiver = new Archiver(disk, localSegmentCount, 1 << 20);

    for (String content : List.of("first repair", "second repair")) {
      MemoryDisk backup = data.copy();
      openDisk(backup).retryFailedReads();
      try (DiskFile part = disk.openFile("heights.index")) {
        part.write(0, List.of(Bytes.encodeUtf8(content)));
        part.sync();
      }
      while (archiver.runStep()) {}

      assertThat(data.hasFile("heights.index")).isFalse();
      assertThatNoException().isThrownBy(openDisk(data)::retryFailedReads);
      assertThatThrownBy(openDisk(backup)::retryFailedReads, "after the %s", content)
          .isInstanceOf(DamagedStoreException.class);
    }
  }

  /** Reopens the store after damage, as the server does. */
  private SegmentStore openCheckedStore(MemoryDisk data, int maxReopenCount) {
    TieredDisk disk = openDisk(data);
    SegmentStore store = openStore(disk);
    try {
      checkStore(store, disk);
      return store;
    } catch (DamagedStoreException e) {
      assertThat(maxReopenCount).as(e.getMessage()).isPositive();
      data.killProcess();
      return openCheckedStore(data, maxReopenCount - 1);
    }
  }

  private static boolean isMissing(SegmentStore store, long height) {
    return height > store.getCommittedHeight()
        || store.listGaps().stream().anyMatch(gap -> gap.containsHeight(height))
        || store.getSalvage().listLostRanges().stream()
            .anyMatch(lost -> lost.containsHeight(height));
  }

  private static void checkStore(SegmentStore store, TieredDisk disk) {
    disk.listSegmentStarts().forEach(_ -> store.checkFiles(disk.getFirstLocalPosition()));
    disk.retryFailedReads();
    Scrub scrub = store.startScrub();
    while (scrub.checkNextBytes(1 << 20)) {}
  }

  private void appendBlocks(MemoryDisk data, int blockCount, int paddingCount) {
    TieredDisk disk = openDisk(data);
    try (SegmentStore store = openStore(disk)) {
      for (int count = 0; count < blockCount; count++) {
        IntStream.range(0, paddingCount).forEach(store::appendNonceHeight);
        model.appendBatch(store);
        model.appendCommit(store);
        store.sync();
      }
      model.writeSnapshot(store);
    }
    runArchiver(disk);
  }

  /** Appends the model's later blocks, as the replica of a restored copy does. */
  private void copyBlocks(MemoryDisk data, int paddingCount) {
    Map<StoredBatch, BatchRecord> batches =
        model.getAppended(AppendedBatch.class).stream()
            .collect(Collectors.toMap(AppendedBatch::stored, AppendedBatch::record));
    TieredDisk disk = openDisk(data);
    try (SegmentStore store = openStore(disk)) {
      List<CommittedBlock> blocks = model.getBlocks();
      for (CommittedBlock block : blocks.subList((int) store.getCommittedHeight(), blocks.size())) {
        IntStream.range(0, paddingCount).forEach(store::appendNonceHeight);
        List<StoredBatch> copies =
            block.batches().stream()
                .map(
                    stored ->
                        new StoredBatch(
                            stored.lane(),
                            stored.ref(),
                            store.appendBatch(
                                batches.get(stored).proposal(), batches.get(stored).body())))
                .toList();
        store.appendCommit(
            new CommittedBlock(
                block.proposal(), block.certificate(), block.descendants(), copies, block.runs()));
        store.sync();
      }
      model.writeSnapshot(store);
    }
    runArchiver(disk);
  }

  private TieredDisk openDisk(MemoryDisk data) {
    // Every memory disk draws the same secret.
    Disk local =
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) ->
                method.getName().equals("drawSecret")
                    ? secrets.nextLong()
                    : method.invoke(data, arguments));
    return new TieredDisk(local, _ -> new DiskArchive(archive));
  }

  private void runArchiver(TieredDisk disk) {
    Archiver archiver = new Archiver(disk, localSegmentCount, 1 << 20);
    while (archiver.runStep()) {}
  }
}
