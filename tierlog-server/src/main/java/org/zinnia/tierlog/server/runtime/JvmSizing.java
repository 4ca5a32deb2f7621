package org.zinnia.tierlog.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;

/**
 * The settings of every replica's JVM, in the lab and under {@code tierlog start}. It divides a
 * machine among its replicas.
 */
public record JvmSizing(int coreCount, long memoryBytes, int replicaCount) {
  /** Each glibc arena keeps its own freed memory, and the default is eight per core. */
  public static final Map<String, String> ENVIRONMENT = Map.of("MALLOC_ARENA_MAX", "2");

  /** The rest is for each JVM's code and native memory, the page cache and the load generator. */
  private static final double HEAP_SHARE = 0.5;

  private static final long MIN_HEAP_MIB = 64;
  private static final long MAX_HEAP_MIB = 4096;
  private static final long MIN_DIRECT_MEMORY_MIB = 256;

  /**
   * Above this, the optimising compiler would take most of the machine for minutes, and is turned
   * off. C1 has no SHA-256 intrinsic, so hashing then moves to the native provider. See
   * journal/packed-machine.md.
   */
  private static final int MAX_OPTIMISED_REPLICAS_PER_CORE = 3;

  /**
   * Prints the settings of a machine's only replica, one per line, for the launcher: environment
   * variables, then options.
   */
  public static void main(String[] arguments) {
    ENVIRONMENT.forEach(
        (name, value) ->
            System.out.println(name + "=" + System.getenv().getOrDefault(name, value)));
    measureMachine(1).createOptions().forEach(System.out::println);
  }

  public static JvmSizing measureMachine(int replicaCount) {
    return new JvmSizing(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        replicaCount);
  }

  public List<String> createOptions() {
    long heapMib =
        Math.clamp(
            (long) (HEAP_SHARE * (memoryBytes >> 20) / replicaCount), MIN_HEAP_MIB, MAX_HEAP_MIB);
    boolean isPacked = replicaCount > MAX_OPTIMISED_REPLICAS_PER_CORE * coreCount;
    return List.of(
        "-XX:+UseSerialGC",
        "-XX:+UseTransparentHugePages",
        "-Xms" + heapMib / 4 + "m",
        "-Xmx" + heapMib + "m",
        "-XX:MaxDirectMemorySize=" + Math.max(heapMib, MIN_DIRECT_MEMORY_MIB) + "m",
        "-Xss512k",
        "-XX:MetaspaceSize=128m",
        "-XX:TieredStopAtLevel=" + (isPacked ? 1 : 4),
        "-Dtierlog.lab.nativeDigests=" + isPacked,
        "-XX:ActiveProcessorCount=" + Math.max(2, coreCount / replicaCount),
        "-XX:+UseCompactObjectHeaders",
        "-XX:-UsePerfData",
        "-XX:+ExitOnOutOfMemoryError",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow");
  }
}
