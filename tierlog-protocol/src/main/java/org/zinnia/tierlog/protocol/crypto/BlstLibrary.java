package org.zinnia.tierlog.protocol.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.System.Logger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import supranational.blst.P1;

/** The native library, which its binding extracts to a temporary directory on first use. */
final class BlstLibrary {
  private static final Pattern MAPPED_FILE =
      Pattern.compile("/.*/blst@[0-9]+/[^/\\n]+\\.so$", Pattern.MULTILINE);

  private BlstLibrary() {}

  /** The binding deletes the file only on a normal exit, so each kill would leave one behind. */
  static void loadAndUnlink() {
    var _ = P1.generator();
    try {
      Matcher mapping =
          MAPPED_FILE.matcher(new String(Files.readAllBytes(Path.of("/proc/self/maps")), UTF_8));
      if (mapping.find()) {
        Path file = Path.of(mapping.group());
        Files.delete(file);
        Files.delete(file.getParent());
      }
    } catch (IOException e) {
      System.getLogger(BlstLibrary.class.getName())
          .log(Logger.Level.WARNING, "cannot delete the extracted blst library: " + e);
    }
  }
}
