package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.server.s3.S3Location;
import org.zinnia.tierlog.storage.ArchiveDirectory;
import org.zinnia.tierlog.storage.ArchiveLocation;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.ReadOnlyDisk;
import org.zinnia.tierlog.storage.TieredDisk;
import picocli.CommandLine.Option;

/** A mixin for a command that reads an archive. */
final class ArchiveOptions {
  @Option(
      names = "--archive",
      paramLabel = "DIR",
      description = "An archive directory, or the subdirectory of one log.")
  @Nullable Path directory;

  @Option(
      names = "--archive-s3",
      paramLabel = "FILE",
      description = "The S3 file of an archive, instead of --archive.")
  @Nullable Path s3File;

  @Option(
      names = "--log",
      paramLabel = "ID",
      description = "The log to read, if the archive holds several.")
  @Nullable String logId;

  /** Returns null if no option names an archive. */
  @Nullable ArchiveLocation findLocation() {
    Checks.checkArgument(
        directory == null || s3File == null, "expected either --archive or --archive-s3");
    if (s3File != null) {
      return new S3Location(s3File);
    }
    return directory == null ? null : new ArchiveDirectory(directory);
  }

  /**
   * One archived log.
   *
   * @param logId is the name of the directory if that was given directly
   * @param directory null on S3
   */
  record Source(Disk segments, String logId, @Nullable Path directory) {
    /** Returns whether {@code disk} archives to this log in {@code location}, by whatever path. */
    boolean isArchiveOf(TieredDisk disk, ArchiveLocation location) throws IOException {
      if (directory != null && location instanceof ArchiveDirectory(Path path)) {
        for (String entry : location.listEntries()) {
          if (disk.isLinkedTo(entry) && Files.isSameFile(path.resolve(entry), directory)) {
            return true;
          }
        }
      }
      return disk.isLinkedTo(logId);
    }
  }

  /**
   * Opens the segments of one archived log, without a data directory.
   *
   * @param isDestination matches the id of a log that the command writes, which is the default only
   *     if there is no other
   */
  Source openSource(Predicate<String> isDestination) {
    ArchiveLocation location = findLocation();
    if (location == null) {
      throw new IllegalArgumentException("expected either --archive or --archive-s3");
    }
    List<String> ids = location.listLogIds();
    List<String> sourceIds = ids.stream().filter(isDestination.negate()).toList();
    String sourceId = logId == null && sourceIds.size() == 1 ? sourceIds.getFirst() : logId;
    if (directory != null && ids.isEmpty()) {
      return new Source(
          new ReadOnlyDisk(new FileDisk(directory)), readRealName(directory), directory);
    }
    String selectedId = location.selectLogId(sourceId);
    return new Source(
        new ReadOnlyDisk(location.openArchive(selectedId)),
        selectedId,
        directory == null ? null : directory.resolve(selectedId));
  }

  private static String readRealName(Path path) {
    try {
      return String.valueOf(path.toRealPath().getFileName());
    } catch (IOException _) {
      // The first read of the directory reports the cause.
      return path.toString();
    }
  }
}
