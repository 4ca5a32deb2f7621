package org.zinnia.tierlog.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.Set;
import java.util.UUID;

/**
 * Reads and creates the files that operators handle, each in one piece. A {@code label} names the
 * kind of file in error messages, such as "config file".
 */
public final class SmallFiles {
  private SmallFiles() {}

  /**
   * Reads a file or a pipe to its end.
   *
   * @throws IllegalArgumentException if it is a directory or has more than {@code maxBytes}
   */
  public static byte[] readBytes(Path file, String label, int maxBytes) throws IOException {
    Checks.checkArgument(!Files.isDirectory(file), "%s %s is a directory", label, file);
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(maxBytes + 1);
      Checks.checkArgument(
          bytes.length <= maxBytes,
          "%s %s is larger than the limit of %d bytes",
          label,
          file,
          maxBytes);
      return bytes;
    }
  }

  /** Like {@link #readBytes}, for UTF-8 text that may start with a byte order mark. */
  public static String readText(Path file, String label, int maxBytes) throws IOException {
    String text = new String(readBytes(file, label, maxBytes), StandardCharsets.UTF_8);
    Checks.checkArgument(
        text.indexOf(0) < 0, "%s %s contains NUL bytes, expected UTF-8 text", label, file);
    return text.replaceFirst("^\uFEFF", "");
  }

  /** Creates a file that must not exist, and syncs its content but not its name. */
  public static void createFile(Path file, String text, FileAttribute<?>... attributes)
      throws IOException {
    writeNewFile(file, StandardCharsets.UTF_8.encode(text), attributes);
  }

  /**
   * Creates or replaces a file durably. After a failure or a crash it has its old content, or all
   * of the new. It keeps the permissions, and follows a symbolic link.
   */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    boolean exists = Files.exists(file);
    if (exists && !Files.isRegularFile(file)) {
      // A pipe or a device has no content to protect.
      Files.write(file, content);
      return;
    }
    Path target = exists ? file.toRealPath() : file;
    // Shell patterns skip what a crash leaves under this name.
    Path draft = target.resolveSibling(".draft-" + UUID.randomUUID());
    try {
      writeNewFile(draft, ByteBuffer.wrap(content));
      if (exists) {
        Files.setPosixFilePermissions(draft, Files.getPosixFilePermissions(target));
      }
      Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    syncParentDirectory(target);
  }

  private static void writeNewFile(Path file, ByteBuffer content, FileAttribute<?>... attributes)
      throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE), attributes)) {
      while (content.hasRemaining()) {
        channel.write(content);
      }
      channel.force(true);
    }
  }

  /** Makes the names of {@code path} and its siblings durable. */
  public static void syncParentDirectory(Path path) throws IOException {
    try (FileChannel directory = FileChannel.open(path.toAbsolutePath().resolveSibling("."))) {
      directory.force(true);
    }
  }
}
