package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;

/** Creates a data directory, or migrates an existing one, so that its replica trusts it. */
public final class DataDirectory {
  private DataDirectory() {}

  /** Returns whether {@code dataDirectory} is missing or has no entries. */
  public static boolean isEmpty(Path dataDirectory) throws IOException {
    try (Stream<Path> entries = Files.list(dataDirectory)) {
      return entries.findAny().isEmpty();
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  /**
   * Formats a missing or empty directory, so that the replica may vote from the genesis on, with
   * any quorum of the founders. Never use it to replace a lost disk: a replica that starts on an
   * unformatted one catches up first.
   *
   * @param genesis has passed {@link Genesis#verifyKeys}, which is needed once for all members
   */
  public static void format(Path dataDirectory, Genesis genesis, int member) {
    try {
      // Only the data directory of this config is used.
      writeStoreAndMark(
          new ReplicaConfig(member, dataDirectory, dataDirectory, dataDirectory),
          genesis,
          /* allowsAbsentFounders= */ true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Also binds the first mark to the key file, so that no snapshot of the directory is trusted.
   *
   * @param allowsAbsentFounders if false, the directory is {@link RecoveryMarker#UNCONFIRMED}
   */
  public static void formatWithMark(
      ReplicaConfig config, Genesis genesis, boolean allowsAbsentFounders) throws IOException {
    // An unsuitable mark_directory is refused before anything is written.
    MarkDirectories.selectDirectory(config);
    MarkFile mark = writeStoreAndMark(config, genesis, allowsAbsentFounders);
    // Keys on a volatile file system are copied there anew before each start.
    if (config.markDirectory() == null
        && !MarkDirectories.isVolatile(config.keyDirectory(), config)) {
      mark.bindToKeys(config.keyDirectory());
    }
    // It is from an earlier log, whose clocks the founders may have corrected since.
    Files.deleteIfExists(ClockReferencePaths.resolveFile(config, genesis.computeClusterId()));
  }

  /** Migrates a directory that is its member's latest. */
  public static boolean migrate(ReplicaConfig config, Genesis genesis) throws IOException {
    return migrate(config, genesis, /* isRestored= */ false);
  }

  /**
   * Gives a stopped replica's directory of release 0.1.0 or 0.2.0 a high-water mark, and returns
   * whether it needed one.
   *
   * @param isRestored whether it may be an old copy, whose replica must catch up before it votes.
   *     This applies to a directory of any release
   * @throws IllegalArgumentException if {@code isRestored} is false, and a mark shows otherwise
   */
  public static boolean migrate(ReplicaConfig config, Genesis genesis, boolean isRestored)
      throws IOException {
    Checks.checkArgument(
        !isEmpty(config.dataDirectory()),
        "%s is missing or empty, expected a data directory",
        config.dataDirectory());
    Hash clusterId = genesis.computeClusterId();
    try (SegmentStore store =
        SegmentStore.open(
            config.openDisk(), clusterId, config.member(), config.createStoreOptions())) {
      if (isRestored) {
        return store.markRestored();
      }
      if (!store.needsMigration()) {
        store.compareMark(new MarkFile(config, clusterId));
        return false;
      }
      Optional<String> mismatch = store.migrateMark(new MarkFile(config, clusterId));
      Checks.checkArgument(
          mismatch.isEmpty(),
          "%s is not the member's latest data directory: %s. Migrate it with --restored",
          config.dataDirectory(),
          mismatch.orElse(""));
      return true;
    }
  }

  private static MarkFile writeStoreAndMark(
      ReplicaConfig config, Genesis genesis, boolean allowsAbsentFounders) throws IOException {
    Hash clusterId = genesis.computeClusterId();
    SegmentStore.format(
        new FileDisk(config.dataDirectory()),
        clusterId,
        config.member(),
        allowsAbsentFounders ? RecoveryMarker.NONE : RecoveryMarker.UNCONFIRMED);
    try (SegmentStore store =
        SegmentStore.open(
            new FileDisk(config.dataDirectory()),
            clusterId,
            config.member(),
            config.createStoreOptions())) {
      MarkFile mark = MarkFile.createFirstMark(config, clusterId);
      // The mark of an earlier directory of this member makes the new one untrusted.
      if (store.migrateMark(mark).isPresent()) {
        store.attachMark(mark);
      }
      return mark;
    }
  }
}
