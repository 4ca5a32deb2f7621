package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.zinnia.tierlog.cli.LabExtension;
import org.zinnia.tierlog.lab.cluster.LabDirectory;

/** The lab's part of the command line, which {@code tierlog} loads as a service. */
public final class LabCommands implements LabExtension {
  @Override
  public List<Class<?>> listCommands() {
    return List.of(
        DemoCommand.class,
        SimulateCommand.class,
        LabCommand.class,
        LogCommand.class,
        BenchCommand.class,
        CheckCommand.class);
  }

  @Override
  public Path resolveGenesisFile(Path labDirectory) throws IOException {
    return LabDirectory.open(labDirectory).getGenesisFile();
  }

  @Override
  public Path resolveKeyDirectory(Path labDirectory, int member) {
    LabDirectory.checkLab(labDirectory);
    return LabDirectory.resolveReplica(labDirectory, member).getKeyDirectory();
  }
}
