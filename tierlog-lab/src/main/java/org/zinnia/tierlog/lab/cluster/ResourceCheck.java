package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.server.runtime.JvmSizing;

/** Refuses replicas that the machine cannot hold, which would otherwise fail only after minutes. */
final class ResourceCheck {
  /** What an idle JVM with the smallest heap occupies. See journal/packed-machine.md. */
  private static final long MIN_REPLICA_MIB = 110;

  private static final long MIN_REPLICA_THREADS = 30;

  /** With less, the kernel evicts the JVMs' code, and the machine stops responding. */
  private static final long MIN_REPLICA_RESERVE_MIB = 5;

  /** The replicas that are starting have left too little memory. */
  static final class MemoryExhaustedException extends IOException {
    MemoryExhaustedException(String message) {
      super(message);
    }
  }

  private ResourceCheck() {}

  /** Returns the memory that new processes can get without swapping, within a container's limit. */
  static long readAvailableMib(JvmSizing sizing) throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/meminfo")).stream()
            .filter(candidate -> candidate.startsWith("MemAvailable:"))
            .findFirst()
            .orElseThrow();
    return Math.min(Long.parseLong(line.replaceAll("\\D", "")) >> 10, sizing.memoryBytes() >> 20);
  }

  /** Returns how many process ids are unused. Each thread needs one. */
  static long readAvailableThreads() throws IOException {
    // The fourth field of /proc/loadavg is "runnable/total".
    String threadCount =
        Files.readAllLines(Path.of("/proc/loadavg")).getFirst().split("[ /]", -1)[4];
    String maxPid = Files.readAllLines(Path.of("/proc/sys/kernel/pid_max")).getFirst();
    return Long.parseLong(maxPid) - Long.parseLong(threadCount);
  }

  static void checkThreads(int replicaCount, long availableThreads) {
    Checks.checkArgument(
        replicaCount * MIN_REPLICA_THREADS <= availableThreads,
        "starting %d replicas needs at least %d threads (%d each), but only %d process ids are"
            + " unused; raise the sysctl kernel.pid_max, or use fewer members",
        replicaCount,
        replicaCount * MIN_REPLICA_THREADS,
        MIN_REPLICA_THREADS,
        availableThreads);
  }

  static void checkMemory(int replicaCount, long availableMib) {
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

  static void checkReserve(int replicaCount, long availableMib) throws MemoryExhaustedException {
    if (availableMib < replicaCount * MIN_REPLICA_RESERVE_MIB) {
      throw new MemoryExhaustedException(
          "the start was aborted: %d replicas have left only %d MiB of memory available; free memory, or use fewer members"
              .formatted(replicaCount, availableMib));
    }
  }
}
