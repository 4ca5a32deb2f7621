package org.zinnia.tierlog.storage;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.zinnia.tierlog.protocol.Checks;

/** A directory with a subdirectory for each log. */
public record ArchiveDirectory(Path path) implements ArchiveLocation {
  /** Small, since nothing reads a draft. */
  private static final long RING_BYTES = 8 << 20;

  @Override
  public Archive openArchive(String logId) {
    return new DiskArchive(new FileDisk(path.resolve(logId), RING_BYTES));
  }

  @Override
  public List<String> listEntries() {
    return new FileDisk(path).listFiles();
  }

  /** The directory is never created, since a missing one may be a volume that is not mounted. */
  @Override
  public void checkSettings() {
    Checks.checkArgument(
        Files.isDirectory(path), "archive_directory %s is not an existing directory", path);
  }

  @Override
  public void checkMounted() {
    Checks.checkState(
        Files.exists(path), "archive_directory %s does not exist, or is not mounted", path);
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
