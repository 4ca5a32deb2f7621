package org.zinnia.tierlog.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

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
}
