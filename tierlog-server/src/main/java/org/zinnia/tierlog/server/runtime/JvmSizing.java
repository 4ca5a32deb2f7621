package org.zinnia.tierlog.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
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

  /** The heap and the rows outside it leave the rest to the page cache. */
  private static final double MEMORY_SHARE = 0.8;

  private static final long MIN_HEAP_MIB = 64;
  private static final long MIN_INITIAL_HEAP_MIB = 32;
  private static final long MAX_HEAP_MIB = 4096;
  private static final long MIN_DIRECT_MEMORY_MIB = 256;

  private static final long MAX_SHARED_INITIAL_HEAP_MIB = 768;
  private static final long MAX_SHARED_YOUNG_MIB = 256;
  private static final int DEFAULT_TENURING_THRESHOLD = 15;

  /**
   * With the default inlining, the optimising compiler takes a third of a core for minutes. Without
   * uncommon traps, a failure or an overload does not discard its code. See journal/jvm-options.md.
   */
  private static final List<String> OWN_CORE_OPTIONS =
      List.of(
          "-XX:MaxInlineLevel=5",
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=700",
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0");

  /**
   * Where replicas share cores, the optimising compiler would starve them, and is off. C1 has no
   * SHA-256 intrinsic, so hashing moves to the native provider. Code that runs once in a long round
   * would stay interpreted for minutes at the default thresholds; see
   * journal/bugs/bug-74-packed-lab.md.
   */
  private static final List<String> SHARED_CORE_OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:CompileThresholdScaling=0.1",
          // Method profiles only help the optimising compiler, and their replay needs a thread.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-AOTReplayTraining",
          "-Djdk.virtualThreadScheduler.parallelism=1",
          // gRPC's buffer pool then grows by 512 KiB instead of 4 MiB.
          "-Dio.netty.allocator.maxOrder=6",
          "-Dtierlog.lab.nativeDigests=true");

  /**
   * Prints the settings of a machine's only replica, one per line, for the launcher: environment
   * variables, then options, including the part of this JVM's class path that a replica needs.
   */
  public static void main(String[] arguments) {
    ENVIRONMENT.forEach(
        (name, value) ->
            System.out.println(name + "=" + System.getenv().getOrDefault(name, value)));
    measureMachine(1).createOptions().forEach(System.out::println);
    ReplicaJars.createOptions(ReplicaJars.listClassPath()).forEach(System.out::println);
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
    List<String> options =
        new ArrayList<>(replicaCount > coreCount ? SHARED_CORE_OPTIONS : OWN_CORE_OPTIONS);
    options.addAll(createCollectorOptions(heapMib));
    Collections.addAll(
        options,
        "-XX:+UseTransparentHugePages",
        "-Xmx" + heapMib + "m",
        "-XX:MaxDirectMemorySize=" + computeNativeMib(heapMib) + "m",
        "-Xss512k",
        "-XX:MetaspaceSize=128m",
        "-XX:ActiveProcessorCount=" + Math.max(2, coreCount / replicaCount),
        "-XX:+UseCompactObjectHeaders",
        "-XX:-UsePerfData",
        // By default, each growth of the code cache by 15% causes a full collection.
        "-XX:SweeperThreshold=60",
        "-XX:+ExitOnOutOfMemoryError",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow");
    return options;
  }

  /** Returns the limit on network buffers and the state's rows, which are reserved as they grow. */
  private long computeNativeMib(long heapMib) {
    long remainingMib = (long) (MEMORY_SHARE * (memoryBytes >> 20) / replicaCount) - heapMib;
    return Math.max(remainingMib, Math.max(heapMib, MIN_DIRECT_MEMORY_MIB));
  }

  /**
   * The first write to a page is slow in a VM, so a growing heap causes long pauses. A machine's
   * only replica therefore has survivor spaces that hold a busy member's unordered bundles, and
   * touches its initial heap at the start, on all cores.
   */
  private List<String> createCollectorOptions(long heapMib) {
    if (replicaCount > 1) {
      return List.of(
          "-XX:+UseSerialGC",
          // A large young generation is collected seconds apart, so what survives twice is a cache.
          "-XX:MaxTenuringThreshold="
              + (heapMib / 8 >= MAX_SHARED_YOUNG_MIB ? 1 : DEFAULT_TENURING_THRESHOLD),
          "-Xms" + Math.clamp(heapMib / 4, MIN_INITIAL_HEAP_MIB, MAX_SHARED_INITIAL_HEAP_MIB) + "m",
          "-Xmn" + Math.min(heapMib / 8, MAX_SHARED_YOUNG_MIB) + "m");
    }
    return List.of(
        "-XX:+UseParallelGC",
        "-Xms" + heapMib / 4 + "m",
        "-Xmn" + heapMib * 3 / 16 + "m",
        "-XX:-UseAdaptiveSizePolicy",
        "-XX:SurvivorRatio=4",
        "-XX:MaxTenuringThreshold=3",
        "-XX:+AlwaysPreTouch");
  }
}
