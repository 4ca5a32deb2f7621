package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;

/** Creates the data directory of a replica that has never signed anything. */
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
   * Returns when the files were created, which for a copy is after the last block of their log.
   * Returns {@link Long#MAX_VALUE} if they are missing, or if their times were set after their last
   * write, as by a copy over an earlier one. Opening the store writes them.
   */
  public static long readCreationTimeMs(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(SegmentStore.WATERMARK_FILE_NAME);
    return Files.exists(file)
            && Files.getAttribute(file, "unix:ctime").equals(Files.getLastModifiedTime(file))
        ? Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis()
        : Long.MAX_VALUE;
  }

  /**
   * Formats a missing or empty directory, so that the replica may vote from the genesis on. Never
   * use it to replace a lost disk: a replica that starts on an unformatted one catches up first.
   *
   * @param genesis has passed {@link Genesis#verifyKeys}, which is needed once for all members
   */
  public static void format(Path dataDirectory, Genesis genesis, int member) {
    SegmentStore.format(new FileDisk(dataDirectory), genesis.computeClusterId(), member);
  }

  /** Also writes the first high-water mark, so that no copy of the directory is trusted. */
  public static void formatWithMark(ReplicaConfig config, Genesis genesis) throws IOException {
    Hash clusterId = genesis.computeClusterId();
    format(config.dataDirectory(), genesis, config.member());
    try (SegmentStore store =
        SegmentStore.open(
            new FileDisk(config.dataDirectory()),
            clusterId,
            config.member(),
            StoreOptions.DEFAULT)) {
      MarkFile mark = MarkFile.createInDataDirectory(config, clusterId);
      store.attachMark(mark, /* mayBeOfFirstRelease= */ false);
      mark.bindToKeys(config.keyDirectory());
    }
  }
}
