package org.zinnia.tierlog.gateway.payment;

import java.io.IOException;
import java.lang.System.Logger;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Tells damage of a {@link RocksKeyTable} from a failure of its disk, such as a full one, after
 * which the table is intact. A rebuild reads all history, and needs blocks that may be lost.
 */
final class TableDamage {
  private static final Logger LOGGER = System.getLogger(TableDamage.class.getName());

  /** Created when a read or write finds corruption, so that the next start rebuilds the table. */
  private static final String MARKER_FILE = "DAMAGED";

  private TableDamage() {}

  static RocksDBException createCorruption(String message) {
    return new RocksDBException(
        message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
  }

  static void checkNoMarker(Path directory) throws RocksDBException {
    if (Files.exists(directory.resolve(MARKER_FILE))) {
      throw createCorruption("an earlier process found it corrupted");
    }
  }

  /** Deletes the table if {@code failure}, which opening it has caused, proves it damaged. */
  static void deleteOrRethrow(Path directory, RocksDBException failure)
      throws RocksDBException, IOException {
    if (!isCorruption(failure) && !lacksManifest(directory)) {
      throw failure;
    }
    try (Options options = new Options()) {
      // This fails, and deletes nothing, if another process holds the table's lock.
      RocksDB.destroyDB(directory.toString(), options);
    }
    Files.deleteIfExists(directory.resolve(MARKER_FILE));
    LOGGER.log(
        Logger.Level.WARNING,
        "rebuilding the key table in " + directory + " from the log: " + failure.getMessage());
  }

  static KeyTableException reportFailure(Path directory, RocksDBException cause) {
    KeyTableException failure =
        new KeyTableException(
            "the key table in " + directory + " failed: " + cause.getMessage(), cause);
    if (isCorruption(cause)) {
      try {
        Files.write(directory.resolve(MARKER_FILE), new byte[0]);
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    return failure;
  }

  /**
   * While it opens, RocksDB wraps any I/O error of a table file in a corruption. Among those, only
   * a missing file is damage.
   */
  private static boolean isCorruption(RocksDBException failure) {
    String message = String.valueOf(failure.getMessage());
    return failure.getStatus() != null
        && failure.getStatus().getCode() == Status.Code.Corruption
        && (!message.contains("IO error") || message.contains("No such file or directory"));
  }

  /** RocksDB reports this as an I/O error. */
  private static boolean lacksManifest(Path directory) throws IOException {
    Path current = directory.resolve("CURRENT");
    return Files.exists(current)
        && Files.notExists(directory.resolve(Files.readString(current).strip()));
  }
}
