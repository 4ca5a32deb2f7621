package org.zinnia.tierlog.server;

import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.TieredDisk;

/** Looks every second for files of the store that another process has deleted or changed. */
final class FileCheckThread implements AutoCloseable {

  private static final System.Logger LOGGER = System.getLogger(FileCheckThread.class.getName());

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("file-check").daemon().factory());
  private volatile Optional<String> archiveFailure;
  private boolean hasLoggedFailure;

  FileCheckThread(SegmentStore store, TieredDisk disk, Lifecycle lifecycle) {

    archiveFailure =
        Optional.of("the archive has not been checked yet").filter(_ -> disk.needsArchive());
    var _ =
        thread.scheduleWithFixedDelay(
            lifecycle.guardTask("the check of the files", () -> checkFiles(store, disk)),
            0,
            1,
            TimeUnit.SECONDS);
  }

  Optional<String> findArchiveFailure() {
    return archiveFailure;
  }

  /** Waits for the current check, since an interrupt would close a file channel. */
  @Override
  public void close() {
    thread.close();
  }

  private void checkFiles(SegmentStore store, TieredDisk disk) {
    try {
      store.checkFiles(disk.getFirstLocalPosition());
      disk.retryFailedReads();
      archiveFailure = Optional.empty();
      hasLoggedFailure = false;
    } catch (HistoryUnavailableException e) {
      if (!hasLoggedFailure) {
        LOGGER.log(System.Logger.Level.WARNING, e.getMessage());
      }
      hasLoggedFailure = true;
      archiveFailure = Optional.ofNullable(e.getMessage());
    }
  }
}
