package org.zinnia.tierlog.storage;

import java.util.function.Predicate;

/**
 * One flat directory. A power loss keeps any subset of the changes that have not been synced: those
 * to a file's content by {@link DiskFile#sync}, and those to names by {@link #syncDirectory}.
 *
 * <p>Thread-safe. Every method reports a failure as an {@link java.io.UncheckedIOException}.
 */
public interface Disk extends FileSource {
  /** The exclusive right to change the directory. */
  interface Lock extends AutoCloseable {
    /** Returns false if the lock has been removed, so that another process could take it. */
    default boolean isHeld() {
      return true;
    }

    @Override
    void close();
  }

  /** How an open file is written. */
  enum Access {
    /** At any offset. */
    RANDOM,

    /**
     * At its end only, without truncation. A disk has at most one such file open. Until it is
     * closed, and after a crash, zeros may follow its end.
     */
    APPEND
  }

  /** Creates the directory if it is missing and locks it, or fails if it is already locked. */
  Lock acquireLock();

  /** Opens a file for writing, and creates it if it is missing. */
  DiskFile openFile(String name, Access access);

  default DiskFile openFile(String name) {
    return openFile(name, Access.RANDOM);
  }

  /** Durably creates a file whose name is all of its information. */
  default void createEmptyFile(String name) {
    try (DiskFile file = openFile(name)) {
      file.sync();
    }
    syncDirectory();
  }

  /** Atomically renames a file, replacing any file named {@code target}. */
  void renameFile(String source, String target);

  /** Deletes a file if it exists. */
  void deleteFile(String name);

  void syncDirectory();

  /**
   * Lets the archive, if there is one, delete the files whose names pass {@code isPruned}. It does
   * not wait for that.
   */
  default void releaseArchivedFiles(Predicate<String> isPruned) {}

  /** Returns the secret of a new log. No client can predict that of a real disk. */
  long drawSecret();
}
