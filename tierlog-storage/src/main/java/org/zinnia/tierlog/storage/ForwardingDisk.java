package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * The base of a decorator that intercepts a disk's changes, and passes its lock and reads through.
 */
public abstract class ForwardingDisk implements Disk {
  private final Disk disk;

  protected ForwardingDisk(Disk disk) {
    this.disk = disk;
  }

  @Override
  public Lock acquireLock() {
    return disk.acquireLock();
  }

  @Override
  public List<String> listFiles() {
    return disk.listFiles();
  }

  @Override
  public boolean hasFile(String name) {
    return disk.hasFile(name);
  }

  @Override
  public long getSize(String name) {
    return disk.getSize(name);
  }

  @Override
  public final Bytes read(String name, long offset, int length) {
    return read(name, offset, length, byte[]::new);
  }

  @Override
  public Bytes read(String name, long offset, int length, IntFunction<byte[]> allocator) {
    return disk.read(name, offset, length, allocator);
  }

  @Override
  public long drawSecret() {
    return disk.drawSecret();
  }

  @Override
  public List<Long> listSegmentStarts() {
    return disk.listSegmentStarts();
  }

  @Override
  public void releaseArchivedFiles(Predicate<String> isPruned) {
    disk.releaseArchivedFiles(isPruned);
  }
}
