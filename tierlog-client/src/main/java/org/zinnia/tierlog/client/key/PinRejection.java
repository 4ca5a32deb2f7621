package org.zinnia.tierlog.client.key;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.SmallFiles;

/**
 * Remembers the version of a PIN file that a token has rejected, since a token locks after a few
 * wrong PINs. Writing the file again allows one more attempt, also with the same PIN.
 */
final class PinRejection {
  private static final int MAX_RECORD_BYTES = 1024;

  private final @Nullable Path recordFile;
  private @Nullable String rejectedVersion;

  /** {@code recordFile} carries the rejection to later processes. It holds nothing of the PIN. */
  PinRejection(@Nullable Path recordFile) throws IOException {
    this.recordFile = recordFile;
    if (recordFile != null && Files.exists(recordFile)) {
      rejectedVersion =
          SmallFiles.readText(recordFile, "record of a rejected PIN", MAX_RECORD_BYTES);
    }
  }

  static String readVersion(Path pinFile) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(pinFile, BasicFileAttributes.class);
    return attributes.fileKey() + " " + attributes.lastModifiedTime();
  }

  boolean isRejected(String version) {
    return version.equals(rejectedVersion);
  }

  void recordRejection(String version) throws IOException {
    rejectedVersion = version;
    if (recordFile != null) {
      SmallFiles.replaceFile(recordFile, version.getBytes(StandardCharsets.UTF_8));
    }
  }
}
