package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 1111: a local file is damaged after its copy in the archive has been verified. */
class DamagedLocalCopyTest {
  enum Damage {
    HEADER,
    MIDDLE,
    END_RECORD,
    TRUNCATION
  }

  private final ModelReplica model = new ModelReplica(new SplittableRandom(11));
  private final MemoryDisk local = createFormattedDisk();
  private final MemoryDisk archive = new MemoryDisk();

  @ParameterizedTest
  @EnumSource
  void aRestartKeepsTheIntactCopyOfASegment(Damage damage) {
    TieredDisk disk = openDisk();
    try (SegmentStore store = openStore(disk)) {
      model.appendSyncedRecords(store, 70);
      runArchiver(disk, /* retainedSegmentCount= */ 100);
    }
    String name = Positions.getFileName(Positions.getNextSegmentStart(0));
    int size = (int) local.getSize(name);
    Bytes expected = local.read(name, 0, size);
    switch (damage) {
      case HEADER -> local.flipByte(name, 0);
      case MIDDLE -> local.flipByte(name, size / 2);
      case END_RECORD -> local.flipByte(name, size - 1);
      case TRUNCATION -> local.openFile(name).truncate(size / 2);
    }

    runArchiver(openDisk(), /* retainedSegmentCount= */ 2);

    assertThat(archive.listFiles()).noneMatch(other -> other.contains("replaced"));
    assertThat(archive.read(name, 0, size)).isEqualTo(expected);
    assertThat(Positions.listSegmentStarts(local)).hasSize(2);
    new StoreChecker(model).checkLog(openStore(openDisk()));
  }

  @Test
  void aRestartKeepsTheIntactCopyOfABaseSnapshot() {
    PrunedStore replica = new PrunedStore(new SplittableRandom(11));
    replica.commitBlocks(100);
    replica.pruneTo(replica.addBase());
    replica.runArchiver();
    long height = replica.store.getHorizonHeight();
    String name = BaseFile.formatName(height);
    replica.local.flipByte(name, replica.local.getSize(name) - 1);

    replica.runArchiver();

    assertThat(new BaseFile(replica.archive, height).isIntact()).isTrue();
  }

  private TieredDisk openDisk() {
    return new TieredDisk(local, _ -> new DiskArchive(archive));
  }

  private static void runArchiver(TieredDisk disk, int retainedSegmentCount) {
    Archiver archiver = new Archiver(disk, retainedSegmentCount, 5000);
    for (int stepCount = 0; archiver.runStep(); stepCount++) {
      assertThat(stepCount).isLessThan(1000);
    }
  }
}
