package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.runtime.jar.ApplicationDirectory;
import picocli.CommandLine.Option;

/** A mixin that names the cluster: its genesis file, or a lab that has one. */
final class GenesisOptions {
  @Option(names = "--genesis", paramLabel = "FILE", description = "The cluster's genesis file.")
  @Nullable Path genesisFile;

  @Option(
      names = "--lab",
      paramLabel = "DIR",
      description = "A lab directory, which supplies the genesis and keys.")
  @Nullable Path labDirectory;

  /** Returns {@code keyFile}, the value of {@code --key}, or else the member's key in the lab. */
  Path resolveKeyFile(@Nullable Path keyFile, int member, KeyFile.Kind kind) {
    if (keyFile != null) {
      return keyFile;
    }
    if (labDirectory == null) {
      throw new IllegalArgumentException(
          "--genesis needs --key, the member's "
              + kind.name().toLowerCase(Locale.ROOT)
              + " key file");
    }
    return kind.resolveFile(getLab().resolveKeyDirectory(labDirectory, member));
  }

  Genesis readGenesis() throws IOException {
    return GenesisFile.read(resolveGenesisFile());
  }

  ApplicationDirectory resolveApplications() throws IOException {
    return ApplicationDirectory.resolveBeside(resolveGenesisFile());
  }

  private Path resolveGenesisFile() throws IOException {
    if (genesisFile != null && labDirectory == null) {
      return genesisFile;
    }
    if (labDirectory != null && genesisFile == null) {
      return getLab().resolveGenesisFile(labDirectory);
    }
    throw new IllegalArgumentException("expected exactly one of --genesis and --lab");
  }

  private static LabExtension getLab() {
    return LabExtension.findInstalled()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--lab is not available in the production package: pass --genesis and --key"));
  }
}
