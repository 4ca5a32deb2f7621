package org.zinnia.tierlog.lab.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.zinnia.tierlog.lab.cluster.FaultEffect;
import org.zinnia.tierlog.lab.cluster.SyncedSizes;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.DiskFile;
import org.zinnia.tierlog.storage.ForwardingDisk;

/**
 * A real disk that can be slow, throttled, hung or full, and that records what a power cut would
 * discard.
 */
final class FaultyDisk extends ForwardingDisk {
  private static final Duration SLOW_SYNC_DELAY = Duration.ofMillis(250);
  private static final Duration HANG_POLL_INTERVAL = Duration.ofMillis(20);

  /** 2 MB/s. */
  private static final long THROTTLED_NS_PER_BYTE = 500;

  private interface IoAction {
    void run() throws IOException;
  }

  private final Disk disk;
  private final SyncedSizes syncedSizes;
  private final Predicate<FaultEffect> hasEffect;

  /** When a throttled disk will have written the bytes of all syncs so far. */
  private final AtomicLong idleAtNs = new AtomicLong(System.nanoTime());

  FaultyDisk(Disk disk, SyncedSizes syncedSizes, Predicate<FaultEffect> hasEffect) {
    super(disk);
    this.disk = disk;
    this.syncedSizes = syncedSizes;
    this.hasEffect = hasEffect;
  }

  @Override
  public DiskFile openFile(String name, Access access) {
    DiskFile file = disk.openFile(name, access);
    try {
      return new FaultyFile(name, file, syncedSizes.trackFile(name));
    } catch (IOException e) {
      file.close();
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void renameFile(String source, String target) {
    runUnchecked(
        () -> syncedSizes.recordRename(source, target, () -> disk.renameFile(source, target)));
  }

  @Override
  public void deleteFile(String name) {
    runUnchecked(() -> syncedSizes.forgetFile(name));
    disk.deleteFile(name);
  }

  @Override
  public void syncDirectory() {
    delaySync();
    disk.syncDirectory();
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  private void delaySync() {
    waitWhileHung();
    if (hasEffect.test(FaultEffect.SLOW_DISK)) {
      sleepThread(SLOW_SYNC_DELAY);
    }
  }

  /** The files share one queue, so a small sync waits for an earlier large one. */
  private void throttleSync(long byteCount) {
    if (hasEffect.test(FaultEffect.THROTTLED_DISK)) {
      long nowNs = System.nanoTime();
      long endNs =
          idleAtNs.updateAndGet(
              idleNs -> Math.max(idleNs, nowNs) + byteCount * THROTTLED_NS_PER_BYTE);
      sleepThread(Duration.ofNanos(endNs - nowNs));
    }
  }

  private void waitWhileHung() {
    while (hasEffect.test(FaultEffect.HUNG_DISK) && !Thread.currentThread().isInterrupted()) {
      sleepThread(HANG_POLL_INTERVAL);
    }
  }

  private static void sleepThread(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void runUnchecked(IoAction action) {
    try {
      action.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class FaultyFile implements DiskFile {
    private final String name;
    private final DiskFile file;
    private final SyncedSizes.Tracker tracker;
    private final AtomicLong unsyncedBytes = new AtomicLong();

    FaultyFile(String name, DiskFile file, SyncedSizes.Tracker tracker) {
      this.name = name;
      this.file = file;
      this.tracker = tracker;
    }

    @Override
    public void write(long offset, List<Bytes> parts) {
      waitWhileHung();
      if (hasEffect.test(FaultEffect.FULL_DISK)) {
        IOException cause = new IOException("No space left on device (injected by fill_disk)");
        throw new UncheckedIOException("cannot write " + name + ": " + cause.getMessage(), cause);
      }
      file.write(offset, parts);
      long byteCount = parts.stream().mapToLong(Bytes::getLength).sum();
      tracker.recordWrite(offset, byteCount);
      unsyncedBytes.addAndGet(byteCount);
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
      runUnchecked(() -> tracker.recordTruncation(size));
    }

    @Override
    public void sync() {
      delaySync();
      throttleSync(unsyncedBytes.getAndSet(0));
      runUnchecked(() -> tracker.recordSync(file::sync));
    }

    @Override
    public void close() {
      file.close();
      runUnchecked(tracker::close);
    }
  }
}
