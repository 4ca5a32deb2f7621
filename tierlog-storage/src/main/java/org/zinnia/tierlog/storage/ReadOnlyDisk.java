package org.zinnia.tierlog.storage;

import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Lets a {@link LogCursor} read an archive that has no data directory. It hides any index
 * checkpoint, which could falsely state that damage has been repaired.
 */
public record ReadOnlyDisk(FileSource files) implements Disk {
  @Override
  public List<String> listFiles() {
    return files.listFiles().stream().filter(ReadOnlyDisk::isVisible).toList();
  }

  @Override
  public boolean hasFile(String name) {
    return isVisible(name) && files.hasFile(name);
  }

  @Override
  public long getSize(String name) {
    return isVisible(name) ? files.getSize(name) : 0;
  }

  @Override
  public Bytes read(String name, long offset, int length) {
    return isVisible(name) ? files.read(name, offset, length) : Bytes.EMPTY;
  }

  @Override
  public String toString() {
    return files.toString();
  }

  @Override
  public Lock acquireLock() {
    throw createRefusal();
  }

  @Override
  public DiskFile openFile(String name, Access access) {
    throw createRefusal();
  }

  @Override
  public void renameFile(String source, String target) {
    throw createRefusal();
  }

  @Override
  public void deleteFile(String name) {
    throw createRefusal();
  }

  @Override
  public void syncDirectory() {
    throw createRefusal();
  }

  @Override
  public long drawSecret() {
    throw createRefusal();
  }

  private static boolean isVisible(String name) {
    return Positions.isSegmentName(name)
        || name.equals(SyncWatermark.FILE_NAME)
        || StoredHorizon.parseHeight(name).isPresent()
        || BaseFile.parseHeight(name).isPresent();
  }

  private UnsupportedOperationException createRefusal() {
    return new UnsupportedOperationException(files + " is open for reading only");
  }
}
