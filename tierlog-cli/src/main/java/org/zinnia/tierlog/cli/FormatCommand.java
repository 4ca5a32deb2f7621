package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.server.config.ConfigValidator;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog format}. */
@Command(
    name = "format",
    description = "Create a member's data directory, once, before its first start.")
final class FormatCommand implements Callable<Integer> {
  record Result(int member, String dataDirectory) {}

  @Mixin ConfigOption configOption = new ConfigOption();
  @Mixin Output output = new Output();

  @Option(
      names = "--cluster-id",
      required = true,
      paramLabel = "HEX",
      description = "The cluster id that the founders have agreed on.")
  String clusterId;

  @Option(
      names = "--allow-absent-founders",
      description =
          "Start the log with any quorum of the founders, instead of all. The log can fork if this member has run before.")
  boolean allowsAbsentFounders;

  @Override
  public Integer call() throws IOException {
    ReplicaConfig config = configOption.readConfig();
    Genesis genesis = GenesisFile.read(config.genesisFile());
    String actualId = genesis.computeClusterId().toHex();
    Checks.checkArgument(
        actualId.equalsIgnoreCase(clusterId.strip()),
        "genesis file %s has cluster id %s, but --cluster-id is %s",
        config.genesisFile(),
        actualId,
        clusterId);
    ConfigValidator.validateKeys(config, genesis);

    // The marker is beside the config, since it must outlive the data directory and a key rotation.
    Path marker = configOption.file.resolveSibling("formatted-" + config.member() + "-" + actualId);
    Checks.checkArgument(
        !Files.exists(marker),
        "%s records that this member has formatted before. After a lost disk, start the replica on an empty directory without formatting",
        marker);
    DataDirectory.formatWithMark(config, genesis, allowsAbsentFounders);
    SmallFiles.createFile(marker, "");
    SmallFiles.syncParentDirectory(marker);
    Result result = new Result(config.member(), config.dataDirectory().toString());
    output.printResult(
        result,
        () -> "formatted %s for member %d".formatted(result.dataDirectory(), result.member()));
    return ExitCodes.SUCCESS;
  }
}
