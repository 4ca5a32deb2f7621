package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.tierlog.server.config.ReplicaConfig;

/** The files of one member in a lab. It is also the working directory of the member's replica. */
public record ReplicaDirectory(int member, Path root) {
  /**
   * Returns whether this machine has the replica's data. The config is written after formatting.
   */
  public boolean isLocal() {
    return Files.exists(getConfigFile());
  }

  public Path getConfigFile() {
    return root.resolve("replica.toml");
  }

  public Path getKeyDirectory() {
    return root.resolve("keys");
  }

  /** Reads the data directory's path from the config, since it may lie outside the lab. */
  public Path findDataDirectory() throws IOException {
    return ReplicaConfig.read(getConfigFile()).dataDirectory().normalize();
  }

  /** Returns the file that collects standard output and standard error of all starts. */
  public Path getLogFile() {
    return root.resolve("replica.log");
  }

  /** Returns the directory for state that describes only the latest process. A start empties it. */
  public Path getRunDirectory() {
    return root.resolve("run");
  }

  public Path getProcessFile() {
    return getRunDirectory().resolve("process.json");
  }

  public Path getReportFile() {
    return getRunDirectory().resolve("report");
  }

  /** Returns the file that resumes a suspended {@link StartupClock}. */
  public Path getResumeFile() {
    return getRunDirectory().resolve("resume");
  }

  public Path getSyncedSizeDirectory() {
    return getRunDirectory().resolve("synced-sizes");
  }
}
