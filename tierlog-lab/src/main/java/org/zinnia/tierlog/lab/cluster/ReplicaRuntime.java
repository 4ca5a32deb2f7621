package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.server.runtime.ReplicaJars;

/**
 * The code and the JVM command of a lab's replicas. The lab keeps its own copy of the class path,
 * so a rebuild of the checkout affects neither running replicas nor those that a fault restarts.
 */
final class ReplicaRuntime {
  static final String MAIN_CLASS = "org.zinnia.tierlog.lab.replica.LabReplica";

  private ReplicaRuntime() {}

  /** Deletes every copy. No replica may be running, since it loads classes lazily. */
  static void deleteRuntimes(LabDirectory lab) throws IOException {
    FileTrees.deleteTree(getRuntimeDirectory(lab));
  }

  /** Makes later starts use this JVM's code. The caller holds the lab's lock. */
  static void installRuntime(
      LabDirectory lab, List<String> jvmOptions, boolean usesAotCache, List<String> userOptions)
      throws IOException {
    Path directory =
        Files.createTempDirectory(Files.createDirectories(getRuntimeDirectory(lab)), "jars-");
    List<Path> jars = new ArrayList<>();
    for (Path source : ReplicaJars.listClassPath()) {
      Path jar =
          directory.resolve(
              jars.size() + "-" + source.getFileName().toString().replace(".jar", "") + ".jar");
      copyAsJar(source, jar);
      ReplicaJars.prepareJar(jar);
      jars.add(jar);
    }
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(ReplicaJars.createOptions(jars));
    if (usesAotCache) {
      command.addAll(AotCache.buildCache(command, directory));
    }
    command.addAll(userOptions);
    Json.writeFile(getCommandFile(lab), command);
  }

  /** Returns the command line of a replica, up to its main class. */
  static List<String> readJavaCommand(LabDirectory lab) throws IOException {
    return List.of(Json.readFile(getCommandFile(lab), String[].class));
  }

  private static Path getCommandFile(LabDirectory lab) {
    return getRuntimeDirectory(lab).resolve("java-command.json");
  }

  private static Path getRuntimeDirectory(LabDirectory lab) {
    return lab.getRoot().resolve("runtime");
  }

  private static void copyAsJar(Path source, Path jar) throws IOException {
    if (Files.isDirectory(source)) {
      int exitCode =
          ToolProvider.findFirst("jar")
              .orElseThrow()
              .run(
                  System.err,
                  System.err,
                  "--create",
                  "--file",
                  jar.toString(),
                  "-C",
                  source.toString(),
                  ".");
      Checks.checkState(exitCode == 0, "cannot pack %s into %s", source, jar);
    } else {
      Files.copy(source, jar);
    }
  }
}
