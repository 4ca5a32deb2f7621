package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog migrate}. */
@Command(
    name = "migrate",
    description = "State whether a data directory is its member's latest, or may be an old copy.")
final class MigrateCommand implements Callable<Integer> {
  record Result(int member, String dataDirectory, boolean migrated) {}

  @Mixin ConfigOption configOption = new ConfigOption();
  @Mixin Output output = new Output();

  @Option(
      names = "--restored",
      description =
          "The directory, of any release, may be an old copy, so the replica catches up before it votes.")
  boolean isRestored;

  @Option(
      names = "--latest",
      description = "It is the directory on which this member's replica last ran.")
  boolean isLatest;

  @Override
  public Integer call() throws IOException {
    Checks.checkArgument(
        isLatest != isRestored,
        "expected either --latest, for the directory on which this member's replica last ran, or --restored, for a backup or if in doubt");
    ReplicaConfig config = configOption.readConfig();
    boolean isMigrated =
        DataDirectory.migrate(config, GenesisFile.read(config.genesisFile()), isRestored);

    Result result = new Result(config.member(), config.dataDirectory().toString(), isMigrated);
    output.printResult(
        result,
        () ->
            isMigrated
                ? "migrated " + result.dataDirectory()
                : result.dataDirectory() + " needs no migration");
    return ExitCodes.SUCCESS;
  }
}
