package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import picocli.CommandLine.Option;

/** A mixin that names a replica's config file. */
final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The replica's config file.")
  Path file;

  ReplicaConfig readConfig() throws IOException {
    return ReplicaConfig.read(file);
  }
}
