package org.zinnia.tierlog.lab.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Linux's autogroup scheduling gives each session the same CPU share. Each replica has a session of
 * its own, so on a saturated machine the clients of all members together would get the share of one
 * replica. See journal/packed-machine.md.
 */
final class SessionPriority {
  private static final Path AUTOGROUP_FILE = Path.of("/proc/self/autogroup");
  private static final String NICE_VALUE = "19";
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_ATTEMPTS = 600;

  private SessionPriority() {}

  /** Gives this process's session the lowest priority, if the kernel has autogroups. */
  static void lowerPriority() {
    if (Files.isWritable(AUTOGROUP_FILE)) {
      Thread.ofPlatform().daemon().name("lab-priority").start(SessionPriority::writeNiceValue);
    }
  }

  private static void writeNiceValue() {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      try {
        Files.writeString(AUTOGROUP_FILE, NICE_VALUE);
        return;
      } catch (IOException _) {
        // EAGAIN: the kernel accepts ten unprivileged writes a second, from all processes together.
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }
}
