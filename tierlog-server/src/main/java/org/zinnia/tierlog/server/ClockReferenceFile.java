package org.zinnia.tierlog.server;

import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.tierlog.core.service.ClockMonitor;

/**
 * Hands the reference of the {@link ClockMonitor} to the next process on the same boot. Without it,
 * any restart would confirm a step of the wall clock. The file is never synced, since it is void
 * after a reboot.
 */
public final class ClockReferenceFile {
  public static final String NAME = "clock-reference";

  private static final Logger LOGGER = System.getLogger(ReplicaServer.class.getName());
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int SAVE_INTERVAL_MS = 1000;

  private final Path file;
  private final String bootId;
  private final Pattern contentPattern;
  private OptionalLong savedOffsetMs = OptionalLong.empty();

  ClockReferenceFile(Path dataDirectory) throws IOException {
    this.file = dataDirectory.resolve(NAME);
    this.bootId = Files.readString(BOOT_ID_FILE).strip();
    this.contentPattern = Pattern.compile(Pattern.quote(bootId) + " (-?[0-9]{1,18})\n");
  }

  /** Returns the stored offset, unless it is missing, damaged or of another boot. */
  OptionalLong readOffsetMs() throws IOException {
    try {
      Matcher content = contentPattern.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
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
      Files.writeString(file, bootId + " " + offsetMs.getAsLong() + "\n");
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "cannot write the clock reference: " + e);
    }
  }
}
