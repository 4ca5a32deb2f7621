package org.zinnia.tierlog.storage;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** An archive on a file system. An upload is a draft that is synced and renamed. */
public record DiskArchive(Disk disk) implements Archive {
  /** Tells an archive without segments from a bare mount point. */
  private static final String MARKER_FILE = "created";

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
  public Bytes read(String name, long offset, int length) {
    return disk.read(name, offset, length);
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  @Override
  public boolean hasSegments() {
    return !Positions.listSegmentStarts(disk).isEmpty();
  }

  @Override
  public boolean isPresent() {
    // Releases before 0.3.0 left only the lock file.
    return disk.hasFile(MARKER_FILE) || disk.hasFile(FileDisk.LOCK_FILE) || hasSegments();
  }

  @Override
  public void create() {
    // Taking the lock creates the directory.
    disk.acquireLock().close();
    disk.createEmptyFile(MARKER_FILE);
  }

  @Override
  public Upload startUpload(String name) {
    Checks.checkState(
        isPresent(),
        "%s is lost, or is not mounted. If it never had a segment, create it with an empty file named %s",
        disk,
        MARKER_FILE);
    String draftName = name + ".draft";
    disk.deleteFile(draftName);
    DiskFile draft = disk.openFile(draftName, Disk.Access.APPEND);
    return new Upload() {
      private long size;

      @Override
      public void appendBytes(Bytes bytes) {
        draft.write(size, List.of(bytes));
        size += bytes.getLength();
      }

      @Override
      public void complete() {
        // Only a descriptor that was open during a write is sure to report its failure.
        draft.sync();
        // Closing removes the padding of a direct write, which must be durable too.
        draft.close();
        try (DiskFile file = disk.openFile(draftName)) {
          file.sync();
        }
        disk.renameFile(draftName, name);
      }

      @Override
      public void abort() {
        draft.close();
      }
    };
  }

  @Override
  public void syncNames() {
    disk.syncDirectory();
  }

  @Override
  public void renameFile(String source, String target) {
    disk.renameFile(source, target);
  }

  @Override
  public void deleteFile(String name) {
    disk.deleteFile(name);
  }
}
