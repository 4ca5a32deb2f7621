package org.zinnia.tierlog.server.s3;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.zinnia.tierlog.storage.Archive;
import org.zinnia.tierlog.storage.ArchiveLocation;
import software.amazon.awssdk.services.s3.model.CommonPrefix;

/** The bucket that an S3 file names. Each log has a key prefix in it. */
public record S3Location(Path file) implements ArchiveLocation {
  private static final Duration FIRST_PART_TIMEOUT = Duration.ofSeconds(30);

  @Override
  public Archive openArchive(String logId) {
    return new S3Archive(S3Settings.read(file).connect().resolveChild(logId), FIRST_PART_TIMEOUT);
  }

  @Override
  public List<String> listEntries() {
    S3Prefix root = S3Settings.read(file).connect();
    return root.call(
        "list",
        "",
        client ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(root.bucket()).prefix(root.prefix()).delimiter("/"))
                .commonPrefixes()
                .stream()
                .map(CommonPrefix::prefix)
                .map(key -> key.substring(root.prefix().length(), key.length() - 1))
                .toList());
  }

  @Override
  public void checkSettings() {
    var _ = S3Settings.read(file);
  }

  @Override
  public String toString() {
    return "the bucket of " + file;
  }
}
