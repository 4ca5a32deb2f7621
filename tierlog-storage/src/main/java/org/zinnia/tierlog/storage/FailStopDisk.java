package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Refuses every change after one has failed. After a failed sync the kernel may drop the dirty
 * pages and report success for the next sync, so a retry would confirm data that is not on disk.
 */
final class FailStopDisk extends ForwardingDisk {
  private final Disk disk;
  private volatile @Nullable RuntimeException stopCause;

  FailStopDisk(Disk disk) {
    super(disk);
    this.disk = disk;
  }

  boolean isStopped() {
    return stopCause != null;
  }

  /**
   * Passes the unguarded disk to {@code action} if damage, and no failure of it, stopped changes.
   */
  void runIfDamaged(Consumer<Disk> action) {
    if (stopCause instanceof DamagedStoreException) {
      action.accept(disk);
    }
  }

  void checkNotStopped() {
    RuntimeException cause = stopCause;
    if (cause instanceof DamagedStoreException) {
      throw new DamagedStoreException(String.valueOf(cause.getMessage()));
    }
    if (cause != null) {
      throw new IllegalStateException(
          "the store in " + disk + " has stopped: " + cause.getMessage(), cause);
    }
  }

  /** Refuses all later changes, reporting the first cause given. */
  synchronized void stopChanges(RuntimeException cause) {
    if (stopCause == null) {
      stopCause = cause;
    }
  }

  @Override
  public DiskFile openFile(String name, Access access) {
    DiskFile file = callChange(() -> disk.openFile(name, access));
    return new DiskFile() {
      @Override
      public void write(long offset, List<Bytes> parts) {
        runChange(() -> file.write(offset, parts));
      }

      @Override
      public void truncate(long size) {
        runChange(() -> file.truncate(size));
      }

      @Override
      public void sync() {
        runChange(file::sync);
      }

      @Override
      public void close() {
        file.close();
      }
    };
  }

  @Override
  public void renameFile(String source, String target) {
    runChange(() -> disk.renameFile(source, target));
  }

  @Override
  public void deleteFile(String name) {
    runChange(() -> disk.deleteFile(name));
  }

  @Override
  public void syncDirectory() {
    runChange(disk::syncDirectory);
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  private void runChange(Runnable change) {
    callChange(
        () -> {
          change.run();
          return change;
        });
  }

  private <T> T callChange(Supplier<T> change) {
    checkNotStopped();
    try {
      return change.get();
    } catch (HistoryUnavailableException | FastReads.SlowReadException e) {
      // An archived part could not be read, and nothing has changed.
      throw e;
    } catch (RuntimeException e) {
      stopChanges(e);
      throw e;
    }
  }
}
