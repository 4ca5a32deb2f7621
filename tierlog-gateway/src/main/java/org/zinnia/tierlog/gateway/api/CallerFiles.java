package org.zinnia.tierlog.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.SmallFiles;

/** The durable record of who has paid, in one file for each day in UTC. Not thread-safe. */
final class CallerFiles {
  private final Path directory;

  /** The file that is known to be in the directory durably, and to end with a whole line. */
  private @Nullable Path intactFile;

  CallerFiles(Path directory) {
    this.directory = directory;
  }

  /** Returns once {@code messages} are synced. After a failure, any of them may be in the file. */
  void appendLines(List<String> messages) throws IOException {
    Instant now = Instant.now();
    Path file = directory.resolve(LocalDate.ofInstant(now, ZoneOffset.UTC) + ".log");
    boolean isIntact = file.equals(intactFile) && Files.exists(file);
    intactFile = null;
    StringBuilder text = new StringBuilder();
    if (!isIntact) {
      Files.createDirectories(directory);
      text.append(Files.exists(file) ? "\n" : "");
    }
    messages.forEach(message -> text.append(now).append(' ').append(message).append('\n'));
    try (FileOutputStream out = new FileOutputStream(file.toFile(), /* append= */ true)) {
      out.write(text.toString().getBytes(UTF_8));
      out.getFD().sync();
    }
    if (!isIntact) {
      SmallFiles.syncParentDirectory(file);
      SmallFiles.syncParentDirectory(directory);
    }
    intactFile = file;
  }
}
