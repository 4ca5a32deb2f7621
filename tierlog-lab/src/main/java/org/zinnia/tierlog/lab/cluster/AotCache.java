package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.server.runtime.JvmSizing;

/** Builds the JVM's ahead-of-time cache, from which replicas map their classes already linked. */
final class AotCache {
  private static final String TRAINING_CLASS = "org.zinnia.tierlog.lab.replica.LabTrainingRun";
  private static final int TIMEOUT_S = 300;
  private static final int MIN_OWN_CORE_MEMBERS = 24;
  private static final int MIN_REPLICAS = 64;
  private static final int MIN_REPLICAS_PER_CORE = 3;

  private AotCache() {}

  /**
   * Returns true for a machine's only replica and for a large lab's with a core each, which are to
   * run as they do from the tarball, and for so many that their starts save more time than the
   * build takes; see journal/lab.md.
   */
  static boolean isWorthwhile(int memberCount, int startCount, JvmSizing sizing) {
    return sizing.replicaCount() == 1
        || (memberCount >= MIN_OWN_CORE_MEMBERS && sizing.replicaCount() <= sizing.coreCount())
        || startCount >= Math.max(MIN_REPLICAS, MIN_REPLICAS_PER_CORE * sizing.coreCount());
  }

  /**
   * Builds the cache in {@code directory}, and returns the JVM options that use it.
   *
   * @param javaCommand has the replicas' collector, object layout and class path, which the cache
   *     must match
   */
  static List<String> buildCache(List<String> javaCommand, Path directory) throws IOException {
    Path cacheFile = directory.resolve("replica.aot");
    Path logFile = directory.resolve("training.log");
    Path scratchDirectory = Files.createDirectory(directory.resolve("training"));
    List<String> command = new ArrayList<>(javaCommand);
    command.addAll(
        List.of(
            // One JVM holds all replicas of the training run.
            "-Xmx1g",
            "-XX:MaxDirectMemorySize=4g",
            "-XX:AOTCacheOutput=" + cacheFile,
            "-Djava.io.tmpdir=" + scratchDirectory,
            TRAINING_CLASS,
            scratchDirectory.resolve("lab").toString()));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    process.onExit().completeOnTimeout(process, TIMEOUT_S, TimeUnit.SECONDS).join();
    process.destroyForcibly().onExit().join();
    if (process.exitValue() != 0 || !Files.exists(cacheFile)) {
      throw new IOException(
          "cannot build the AOT cache; see " + logFile + ", or pass --no-aot-cache");
    }
    FileTrees.deleteTree(scratchDirectory);
    // Without relocation the cache's pages stay clean, so all replicas share them.
    return List.of(
        "-XX:AOTCache=" + cacheFile,
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:ArchiveRelocationMode=0");
  }
}
