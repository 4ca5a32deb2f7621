package org.zinnia.tierlog.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/** Reports a failed file operation as an {@link UncheckedIOException} that names the path. */
final class FileOperations {
  interface IoAction {
    void run() throws IOException;
  }

  interface IoCall<T> {
    T call() throws IOException;
  }

  private FileOperations() {}

  static void run(String verb, Path path, IoAction action) {
    try {
      action.run();
    } catch (IOException e) {
      throw createFailure(verb, path, e);
    }
  }

  static <T> T call(String verb, Path path, IoCall<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw createFailure(verb, path, e);
    }
  }

  static UncheckedIOException createFailure(String verb, Path path, IOException cause) {
    return new UncheckedIOException("cannot " + verb + " " + path + ": " + cause, cause);
  }

  /** Returns the device and inode of {@code path}, or null if it is missing. */
  static @Nullable Object findFileKey(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw createFailure("read the attributes of", path, e);
    }
  }
}
