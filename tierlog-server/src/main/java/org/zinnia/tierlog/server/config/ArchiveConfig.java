package org.zinnia.tierlog.server.config;

import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Where a replica archives its sealed segments.
 *
 * @param localSegmentCount how many of the newest segments stay in the data directory
 */
public record ArchiveConfig(Path directory, int localSegmentCount) {
  /** At the target load this is six minutes, which covers restarts, execution and most catch-up. */
  public static final int DEFAULT_LOCAL_SEGMENTS = 16;

  static final String DIRECTORY_KEY = "archive_directory";
  static final String LOCAL_SEGMENTS_KEY = "local_segments";

  public ArchiveConfig {
    Checks.checkRange(LOCAL_SEGMENTS_KEY, localSegmentCount, 2, Integer.MAX_VALUE);
  }

  /** The directory is never created, since a missing one may be a volume that is not mounted. */
  public void checkDirectory() {
    Checks.checkArgument(
        Files.isDirectory(directory),
        "%s %s is not an existing directory",
        DIRECTORY_KEY,
        directory);
  }
}
