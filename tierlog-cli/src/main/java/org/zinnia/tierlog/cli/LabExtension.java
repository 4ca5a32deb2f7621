package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/** What the lab adds to the command line if its jars are on the class path. */
public interface LabExtension {
  static Optional<LabExtension> findInstalled() {
    return ServiceLoader.load(LabExtension.class).findFirst();
  }

  List<Class<?>> listCommands();

  Path resolveGenesisFile(Path labDirectory) throws IOException;

  Path resolveKeyDirectory(Path labDirectory, int member);
}
