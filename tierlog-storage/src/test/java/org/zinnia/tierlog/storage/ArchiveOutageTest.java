package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 1050: a restart while the archive is down. */
class ArchiveOutageTest {
  private final ModelReplica model = new ModelReplica(new SplittableRandom(11));
  private final MemoryDisk local = createFormattedDisk();
  private final MemoryDisk archive = new MemoryDisk();

  @Test
  @ExpectedToFail(
      value = "Bug 1050: the constructor of TieredDisk requires the archive",
      withExceptions = IllegalStateException.class)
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

  private TieredDisk openDisk(Disk archiveDisk) {
    return new TieredDisk(local, _ -> new DiskArchive(archiveDisk));
  }
}
