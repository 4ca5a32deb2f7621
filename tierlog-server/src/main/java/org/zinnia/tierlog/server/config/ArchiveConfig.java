package org.zinnia.tierlog.server.config;

import java.nio.file.Path;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.storage.ArchiveDirectory;
import org.zinnia.tierlog.storage.ArchiveLocation;

/**
 * Where a replica archives its sealed segments.
 *
 * @param localSegmentCount how many of the newest segments stay in the data directory
 */
public record ArchiveConfig(ArchiveLocation location, int localSegmentCount) {
  /** At the target load this is six minutes, which covers restarts, execution and most catch-up. */
  public static final int DEFAULT_LOCAL_SEGMENTS = 16;

  static final String DIRECTORY_KEY = "archive_directory";
  static final String S3_FILE_KEY = "archive_s3_file";
  static final String LOCAL_SEGMENTS_KEY = "local_segments";

  public ArchiveConfig {
    Checks.checkRange(LOCAL_SEGMENTS_KEY, localSegmentCount, 2, Integer.MAX_VALUE);
  }

  public ArchiveConfig(Path directory, int localSegmentCount) {
    this(new ArchiveDirectory(directory), localSegmentCount);
  }
}
