package org.zinnia.tierlog.storage;

import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Lets a {@link LogCursor} read an archive that has no data directory. It shows only segments,
 * since other files could misstate where the log ends and which damage has been repaired.
 */
public record ReadOnlyDisk(FileSource files) implements Disk {
  @Override
  public List<String> listFiles() {
    return files.listFiles().stream().filter(Positions::isSegmentName).toList();
  }

  @Override
  public boolean hasFile(String name) {
    return Positions.isSegmentName(name) && files.hasFile(name);
  }

  @Override
  public long getSize(String name) {
    return Positions.isSegmentName(name) ? files.getSize(name) : 0;
  }

  @Override
  public Bytes read(String name, long offset, int length) {
    return Positions.isSegmentName(name) ? files.read(name, offset, length) : Bytes.EMPTY;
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

  private UnsupportedOperationException createRefusal() {
    return new UnsupportedOperationException(files + " is open for reading only");
  }
}
