package org.zinnia.tierlog.server;

import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.tierlog.core.service.ClockMonitor;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.config.ClockReferencePaths;
import org.zinnia.tierlog.server.config.MarkDirectories;
import org.zinnia.tierlog.server.config.ReplicaConfig;

/**
 * Hands the reference of the {@link ClockMonitor} to the next process on the same boot. Without it,
 * any restart would confirm a step of the wall clock. The file is never synced, since it is void
 * after a reboot. It describes the host, so it is stored beside the high-water mark, where
 * replacing or restoring the data directory does not affect it.
 */
public final class ClockReferenceFile {
  private static final Logger LOGGER = System.getLogger(ReplicaServer.class.getName());
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int SAVE_INTERVAL_MS = 1000;

  private final Path file;
  private final List<Path> sourceFiles;
  private final String bootId;
  private final Pattern contentPattern;
  private OptionalLong savedOffsetMs = OptionalLong.empty();

  /** The data directory must exist, since the mark's directory depends on its file system. */
  ClockReferenceFile(ReplicaConfig config, Hash clusterId) throws IOException {
    this.file = ClockReferencePaths.resolveFile(config, clusterId);
    this.sourceFiles = ClockReferencePaths.listFiles(config, clusterId);
    this.bootId = Files.readString(BOOT_ID_FILE).strip();
    this.contentPattern = Pattern.compile(Pattern.quote(bootId) + " (-?[0-9]{1,18})\n");
  }

  /** Deletes the member's references for all clusters, so that its next start has none. */
  public static void deleteFiles(ReplicaConfig config) throws IOException {
    Files.deleteIfExists(config.dataDirectory().resolve(ClockReferencePaths.LEGACY_NAME));
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            MarkDirectories.selectDirectory(config),
            ClockReferencePaths.getNamePrefix(config) + "*")) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** Returns the stored offset, unless it is missing, damaged or of another boot. */
  OptionalLong readOffsetMs() throws IOException {
    for (Path source : sourceFiles) {
      OptionalLong offsetMs = readOffsetMs(source);
      if (offsetMs.isPresent()) {
        return offsetMs;
      }
    }
    return OptionalLong.empty();
  }

  private OptionalLong readOffsetMs(Path path) throws IOException {
    try {
      Matcher content = contentPattern.matcher(Files.readString(path, StandardCharsets.ISO_8859_1));
      return content.matches()
          ? OptionalLong.of(Long.parseLong(content.group(1)))
          : OptionalLong.empty();
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    }
  }

  /** Stores each new reference of the replica, until the thread is interrupted. */
  void followReplica(ProtocolThread protocol) throws InterruptedException {
    BlockingQueue<OptionalLong> offsets = new ArrayBlockingQueue<>(1);
    while (true) {
      Thread.sleep(SAVE_INTERVAL_MS);
      protocol.queueEvent(replica -> offsets.add(replica.getClockMonitor().getReferenceOffsetMs()));
      saveOffset(offsets.take());
    }
  }

  private void saveOffset(OptionalLong offsetMs) {
    if (offsetMs.isEmpty() || offsetMs.equals(savedOffsetMs)) {
      return;
    }
    savedOffsetMs = offsetMs;
    try {
      // A crash or a full disk must leave the previous reference intact.
      Path draft = file.resolveSibling(file.getFileName() + ".draft");
      Files.writeString(draft, bootId + " " + offsetMs.getAsLong() + "\n");
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "cannot write the clock reference: " + e);
    }
  }
}
