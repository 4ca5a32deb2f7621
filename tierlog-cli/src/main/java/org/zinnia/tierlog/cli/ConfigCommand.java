package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.server.config.ConfigValidator;
import org.zinnia.tierlog.server.config.MarkDirectories;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tierlog config}. */
@Command(
    name = "config",
    description = "Work with a replica's config file.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = ConfigCommand.Validate.class)
final class ConfigCommand {
  /** {@code tierlog config validate}. */
  @Command(
      name = "validate",
      description = "Check the config file, the genesis and the keys, and change nothing.")
  static final class Validate implements Callable<Integer> {
    record Result(int member, String clusterId, boolean keysInGenesis, String markDirectory) {}

    @Mixin ConfigOption configOption = new ConfigOption();
    @Mixin Output output = new Output();

    @Override
    public Integer call() throws IOException {
      ReplicaConfig config = configOption.readConfig();
      Genesis genesis = GenesisFile.read(config.genesisFile());
      boolean areKeysInGenesis = ConfigValidator.validateKeys(config, genesis);
      Path markDirectory = MarkDirectories.selectDirectory(config);
      Optional.ofNullable(config.archive())
          .ifPresent(archive -> archive.location().checkSettings());
      Result result =
          new Result(
              config.member(),
              genesis.computeClusterId().toHex(),
              areKeysInGenesis,
              markDirectory.toString());
      output.printResult(
          result,
          () ->
              "valid: %s of cluster %s%s"
                  .formatted(
                      NodeIds.formatSite(result.member()),
                      result.clusterId(),
                      areKeysInGenesis
                          ? ""
                          : "\nThe keys are not in the genesis, so the replica needs a governance record that lists them."));
      return ExitCodes.SUCCESS;
    }
  }
}
