package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.config.ArchiveConfig;
import org.zinnia.tierlog.server.config.ConfigValidator;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.ArchiveAdoption;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog archive}. */
@Command(
    name = "archive",
    description = "Work with a replica's archive.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = ArchiveCommand.Adopt.class)
final class ArchiveCommand {
  /** {@code tierlog archive adopt}. */
  @Command(
      name = "adopt",
      description = "Fill an empty data directory from an archive, instead of from the peers.")
  static final class Adopt implements Callable<Integer> {
    record Result(String logId, long height, long missingBlockCount) {}

    @Mixin ConfigOption configOption = new ConfigOption();
    @Mixin Output output = new Output();

    @Option(
        names = "--log",
        paramLabel = "ID",
        description = "The log to adopt, if the archive holds several.")
    @Nullable String logId;

    @Override
    public Integer call() throws IOException {
      ReplicaConfig config = configOption.readConfig();
      ArchiveConfig archive = config.archive();
      if (archive == null) {
        throw new IllegalArgumentException(
            configOption.file + " has neither archive_directory nor archive_s3_file");
      }
      Genesis genesis = GenesisFile.read(config.genesisFile());
      ConfigValidator.validateKeys(config, genesis);
      Hash clusterId = genesis.computeClusterId();
      String id = archive.location().selectLogId(logId);
      ArchiveAdoption.adoptArchive(
          new FileDisk(config.dataDirectory()),
          archive.location().openArchive(id),
          id,
          clusterId,
          config.member());
      // Opening builds the indexes, which would otherwise delay the first start.
      try (SegmentStore store =
          SegmentStore.open(config.openDisk(), clusterId, config.member(), StoreOptions.DEFAULT)) {
        Result result =
            new Result(
                id,
                store.getCommittedHeight(),
                store.getMissingBlockCount() + store.getSalvage().getTipLag());
        output.printResult(
            result,
            () ->
                "adopted log %s up to height %d, with %d blocks to backfill"
                    .formatted(id, result.height(), result.missingBlockCount()));
      }
      return ExitCodes.SUCCESS;
    }
  }
}
