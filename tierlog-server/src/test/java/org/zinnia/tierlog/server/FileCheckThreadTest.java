package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.server.Conditions.waitUntil;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.storage.Archive;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.DiskArchive;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import org.zinnia.tierlog.storage.TieredDisk;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FileCheckThreadTest {
  @TempDir Path directory;

  /** Bug 43. */
  @Test
  void aHungArchiveIsReportedAndBlocksNeitherLocalChecksNorOtherReads() throws Exception {
    FileDisk local = new FileDisk(directory.resolve("data"));
    Archive archive = new DiskArchive(new FileDisk(directory.resolve("archive")));
    Semaphore mountPermit = new Semaphore(1);
    Archive mounted =
        Reflection.newProxy(
            Archive.class,
            (_, method, arguments) -> {
              mountPermit.acquire();
              mountPermit.release();
              return method.invoke(archive, arguments);
            });
    TieredDisk disk = new TieredDisk(local, _ -> mounted);
    disk.setArchiveReadRunner(new TimedArchiveReads(Duration.ofSeconds(10)));
    StoreOptions options = new StoreOptions(1, 1 << 20, 1 << 16, 1 << 20, 8192, 16);
    try (SegmentStore store = SegmentStore.open(disk, Hash.ZERO, 0, options)) {
      for (int count = 0; count < 4; count++) {
        store.appendRecoveryMarker(RecoveryMarker.NONE);
      }
      store.sync();
      Archiver archiver = new Archiver(disk, 2, 1 << 20);
      while (archiver.runStep()) {}

      try (FileCheckThread check = new FileCheckThread(store, disk, new Lifecycle())) {
        waitUntil("the archive is checked", () -> check.findArchiveFailure().isEmpty());
        mountPermit.acquire();
        try {
          waitUntil("the hang is reported", () -> check.findArchiveFailure().isPresent());
          local.deleteFile("synced");
          waitUntil("the local file is restored", () -> local.hasFile("synced"));
          assertThatThrownBy(() -> disk.read("00000000.log", 0, 1))
              .isInstanceOf(HistoryUnavailableException.class);
        } finally {
          mountPermit.release();
        }
        waitUntil("the archive is back", () -> check.findArchiveFailure().isEmpty());
      }
    }
  }
}
