package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import picocli.CommandLine.Option;

/** A mixin for the directory of a lab. */
final class LabLocation {
  @Option(
      names = {"--dir", "--lab"},
      paramLabel = "D",
      required = true,
      description = "The lab's directory.")
  Path directory;

  LabDirectory openLab() throws IOException {
    return LabDirectory.open(directory);
  }
}
