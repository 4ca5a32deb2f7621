package org.zinnia.tierlog.gateway.access;

import java.io.IOException;
import java.lang.System.Logger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** The last valid content of files that change together. One thread reloads, and any may read. */
final class ReloadedFiles<T> {
  static final int MAX_FILE_BYTES = 1 << 20;

  private static final Logger LOGGER = System.getLogger(ReloadedFiles.class.getName());

  /** Reads the files, and throws {@link IllegalArgumentException} if they are unusable. */
  interface Loader<T> {
    T loadValue() throws IOException;
  }

  private final String option;
  private final List<Path> files;
  private final Loader<T> loader;

  /** A pipe can be read only once. */
  private final boolean isReloadable;

  private List<Bytes> loadedContents;
  private volatile T value;
  private volatile @Nullable String failure;
  private volatile @Nullable String repeatedFailure;

  /** {@code option} is the command's option that names {@code files}. */
  ReloadedFiles(String option, List<Path> files, Loader<T> loader) throws IOException {
    this.option = option;
    this.files = files;
    this.loader = loader;
    isReloadable = files.stream().allMatch(Files::isRegularFile);
    loadedContents = readContents();
    value = loader.loadValue();
  }

  T getValue() {
    return value;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Returns the cause once two reloads in a row have failed. One may meet a half-written file. */
  Optional<String> findRepeatedFailure() {
    return Optional.ofNullable(repeatedFailure).map(cause -> option + " is unusable: " + cause);
  }

  /** Tries unusable files again each time, because a certificate may become valid. */
  void reloadIfChanged() {
    try {
      List<Bytes> contents = readContents();
      if (!contents.equals(loadedContents)) {
        value = loader.loadValue();
        loadedContents = contents;
        LOGGER.log(Logger.Level.INFO, "reloaded " + option + " " + files.getFirst());
      }
      failure = null;
      repeatedFailure = null;
    } catch (IOException | RuntimeException e) {
      String cause =
          e instanceof IllegalArgumentException ? String.valueOf(e.getMessage()) : e.toString();
      if (!cause.equals(failure)) {
        LOGGER.log(Logger.Level.WARNING, "cannot reload " + option + ": " + cause);
      }
      repeatedFailure = failure == null ? null : cause;
      failure = cause;
    }
  }

  private List<Bytes> readContents() throws IOException {
    List<Bytes> contents = new ArrayList<>();
    for (Path file : isReloadable ? files : List.<Path>of()) {
      contents.add(Bytes.wrap(SmallFiles.readBytes(file, option, MAX_FILE_BYTES)));
    }
    return contents;
  }
}
