package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.protocol.SmallFiles;

/** The file in which {@code submit --token-file} keeps a run's retry token. */
final class TokenFile {
  private static final int MAX_BYTES = 256;

  private TokenFile() {}

  /** Returns null if the file does not exist. */
  static @Nullable RetryToken readToken(Path file) throws IOException {
    if (Files.notExists(file)) {
      return null;
    }
    // The run that created it may have been killed before it synced the name.
    SmallFiles.syncParentDirectory(file);
    return RetryToken.parse(SmallFiles.readText(file, "token file", MAX_BYTES).strip());
  }

  /** Creates the file durably and atomically. A link, unlike a rename, fails if another run has. */
  static void storeToken(Path file, RetryToken token) throws IOException {
    Path temporary = Path.of(file + "." + Long.toHexString(token.writerId()));
    SmallFiles.createFile(temporary, token + "\n");
    try {
      Files.createLink(file, temporary);
    } finally {
      Files.delete(temporary);
    }
    SmallFiles.syncParentDirectory(file);
  }
}
