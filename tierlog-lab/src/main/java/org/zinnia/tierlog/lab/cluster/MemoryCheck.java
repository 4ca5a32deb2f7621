package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.server.runtime.JvmSizing;

/** Refuses replicas that cannot fit in memory, which would otherwise thrash for many minutes. */
final class MemoryCheck {
  /** What an idle JVM with the smallest heap occupies. See journal/packed-machine.md. */
  private static final long MIN_REPLICA_MIB = 110;

  private MemoryCheck() {}

  /** Returns the memory that new processes can get without swapping, within a container's limit. */
  static long readAvailableMib(JvmSizing sizing) throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/meminfo")).stream()
            .filter(candidate -> candidate.startsWith("MemAvailable:"))
            .findFirst()
            .orElseThrow();
    return Math.min(Long.parseLong(line.replaceAll("\\D", "")) >> 10, sizing.memoryBytes() >> 20);
  }

  static void checkFits(int replicaCount, long availableMib) {
    Checks.checkArgument(
        replicaCount * MIN_REPLICA_MIB <= availableMib,
        "starting %d replicas needs at least %d MiB of memory (%d each), but %d MiB are available,"
            + " enough for %d; free memory, use fewer members, or spread them with `lab init --hosts`",
        replicaCount,
        replicaCount * MIN_REPLICA_MIB,
        MIN_REPLICA_MIB,
        availableMib,
        availableMib / MIN_REPLICA_MIB);
  }
}
