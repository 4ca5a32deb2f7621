package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.server.config.ArchiveConfig;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.runtime.JvmSizing;

/** Starts one replica of a new lab, whose other members never run. */
public final class SingleReplicaLauncher {
  private static final int LOCAL_SEGMENTS = 4;

  private SingleReplicaLauncher() {}

  /** Returns once the replica, in a JVM sized for {@code coreCount} cores, listens. */
  public static ProcessId startReplica(
      LabDirectory lab,
      int member,
      int coreCount,
      List<String> jvmOptions,
      @Nullable Path archiveDirectory)
      throws IOException, InterruptedException {
    JvmSizing sizing = new JvmSizing(coreCount, JvmSizing.measureMachine(1).memoryBytes(), 1);
    ReplicaProvisioner.provisionReplica(lab, member, null);
    if (archiveDirectory != null) {
      Path file = lab.getReplica(member).getConfigFile();
      ReplicaConfig.read(file)
          .withArchive(new ArchiveConfig(archiveDirectory.toAbsolutePath(), LOCAL_SEGMENTS))
          .write(file);
    }
    ReplicaRuntime.installRuntime(lab, sizing.createOptions(), false, jvmOptions);
    ReplicaProcesses processes = new ReplicaProcesses(lab);
    processes.startReplicas(List.of(member));
    Checks.checkState(
        processes.waitUntilStarted(member),
        "the replica did not listen within %d s",
        ReplicaProcesses.START_TIMEOUT.toSeconds());
    return processes
        .findProcess(member)
        .orElseThrow(() -> new IllegalStateException("the replica exited"));
  }
}
