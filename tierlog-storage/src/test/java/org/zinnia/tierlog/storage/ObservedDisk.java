package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Counts the reads of a memory disk, and can make it skip or fail syncs. */
final class ObservedDisk extends ForwardingDisk {
  private final MemoryDisk disk;
  private Consumer<DiskFile> syncAction = DiskFile::sync;
  private long readCount;
  private long logBytesWritten;

  ObservedDisk(MemoryDisk disk) {
    super(disk);
    this.disk = disk;
  }

  void setSyncAction(Consumer<DiskFile> action) {
    syncAction = action;
  }

  long countReads(Runnable action) {
    long start = readCount;
    action.run();
    return readCount - start;
  }

  long getLogBytesWritten() {
    return logBytesWritten;
  }

  @Override
  public Bytes read(String name, long offset, int length, IntFunction<byte[]> allocator) {
    readCount++;
    return disk.read(name, offset, length, allocator);
  }

  @Override
  public DiskFile openFile(String name, Access access) {
    DiskFile file = disk.openFile(name, access);
    return new DiskFile() {
      @Override
      public void write(long offset, List<Bytes> parts) {
        logBytesWritten += name.endsWith(".log") ? Frame.countBytes(parts) : 0;
        file.write(offset, parts);
      }

      @Override
      public void truncate(long size) {
        file.truncate(size);
      }

      @Override
      public void sync() {
        syncAction.accept(file);
      }

      @Override
      public void close() {
        file.close();
      }
    };
  }

  @Override
  public void renameFile(String source, String target) {
    disk.renameFile(source, target);
  }

  @Override
  public void deleteFile(String name) {
    disk.deleteFile(name);
  }

  @Override
  public void syncDirectory() {
    disk.syncDirectory();
  }
}
