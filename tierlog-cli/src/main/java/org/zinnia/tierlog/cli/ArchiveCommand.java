package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.core.port.PrunedStart;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.sync.ArchiveImport;
import org.zinnia.tierlog.runtime.jar.ApplicationDirectory;
import org.zinnia.tierlog.server.config.ArchiveConfig;
import org.zinnia.tierlog.server.config.ConfigValidator;
import org.zinnia.tierlog.server.config.MarkFile;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.LogCursor;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.TieredDisk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog archive}. */
@Command(
    name = "archive",
    description = "Work with a replica's archive.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = ArchiveCommand.Import.class)
final class ArchiveCommand {
  /** {@code tierlog archive import}. */
  @Command(
      name = "import",
      description = "Verify an archive's blocks, and copy those that a stopped replica lacks.",
      sortOptions = false)
  static final class Import implements Callable<Integer> {
    private static final int ARCHIVER_STEP_BYTES = 1 << 20;

    /** A horizon moves this often in two retention periods, so the log outgrows such an import. */
    private static final int MAX_ATTEMPTS = 16;

    /**
     * The state of the data directory after the import.
     *
     * @param missingBlockCount the blocks that it is known to lack
     */
    record Result(
        long importedBlockCount,
        long height,
        long missingBlockCount,
        List<ArchiveImport.Failure> failures) {}

    @Mixin ConfigOption configOption = new ConfigOption();
    @Mixin ArchiveOptions archive = new ArchiveOptions();

    @Option(
        names = "--end-height",
        paramLabel = "H",
        description = "Do not extend the log above this block.")
    long endHeight = Limits.MAX_COUNTER;

    @Mixin EpochOptions epochOptions = new EpochOptions();
    @Mixin Output output = new Output();

    @Override
    public Integer call() throws IOException {
      Checks.checkRange("--end-height", endHeight, 1, Limits.MAX_COUNTER);
      ReplicaConfig config = configOption.readConfig();
      Genesis genesis = GenesisFile.read(config.genesisFile());
      ConfigValidator.validateKeys(config, genesis);
      Hash clusterId = genesis.computeClusterId();
      TieredDisk disk = config.openDisk();
      ArchiveOptions.Source archived = archive.openSource(disk::isLinkedTo);
      Disk source = archived.segments();
      // Refuses a wrong source before the data directory is created.
      PrunedStart start = new LogCursor(source, clusterId).findPrunedStart();
      checkEndHeight(start);
      EpochChain epochs = fetchEpochs(genesis);
      try (SegmentStore store =
          SegmentStore.open(disk, clusterId, config.member(), config.createStoreOptions())) {
        store.compareMark(new MarkFile(config, clusterId));
        if (store.getRecoveredState().marker().isUnconfirmed() || store.getCommittedHeight() == 0) {
          // The archive shows that the cluster has run.
          var _ = store.markRestored();
        }
        // The history may be far larger than the data directory's volume. But archiving to the
        // source would rename its later segments, which differ from the new ones.
        ArchiveConfig own = config.archive();
        Optional<Archiver> archiver =
            own == null || archived.isArchiveOf(disk, own.location())
                ? Optional.empty()
                : Optional.of(new Archiver(disk, own.localSegmentCount(), ARCHIVER_STEP_BYTES));
        ArchiveImport importer =
            new ArchiveImport(
                config.member(),
                store,
                epochs,
                blockCount -> {
                  archiver.ifPresent(Import::archiveSealedSegments);
                  output.printPeriodicProgress(() -> "imported " + blockCount + " blocks");
                });
        List<ArchiveImport.Failure> failures =
            importLog(importer, store, source, start, genesis, config);
        Result result =
            new Result(
                importer.getImportedBlockCount(),
                store.getCommittedHeight(),
                store.getMissingBlockCount() + store.getSalvage().getTipLag(),
                failures);
        output.printResult(result, () -> formatResult(result));
        return failures.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
      }
    }

    private void checkEndHeight(@Nullable PrunedStart start) {
      Checks.checkArgument(
          getHorizonHeight(start) <= endHeight,
          "--end-height is %d, but the archive is pruned up to block %d",
          endHeight,
          getHorizonHeight(start));
    }

    private static long getHorizonHeight(@Nullable PrunedStart start) {
      return start == null ? 0 : start.horizon().getHeight();
    }

    /** The source may be in use. If its pruning overtakes the import, that continues above it. */
    private List<ArchiveImport.Failure> importLog(
        ArchiveImport importer,
        SegmentStore store,
        Disk source,
        @Nullable PrunedStart firstStart,
        Genesis genesis,
        ReplicaConfig config) {
      PrunedStart start = firstStart;
      for (int attempt = 1; ; attempt++) {
        List<ArchiveImport.Failure> failures =
            Optional.ofNullable(start)
                .flatMap(
                    pruned ->
                        importer.importHorizon(
                            pruned,
                            new SettlementLedger(
                                genesis, ApplicationDirectory.resolveBeside(config.genesisFile()))))
                .map(List::of)
                .orElseGet(() -> importBlocks(importer, store, source, genesis.computeClusterId()));
        if (failures.isEmpty() || attempt == MAX_ATTEMPTS) {
          return failures;
        }
        PrunedStart latest = SegmentStore.findPrunedStart(source);
        if (getHorizonHeight(latest) <= getHorizonHeight(start)) {
          return failures;
        }
        checkEndHeight(latest);
        output.printProgress("the archive is now pruned up to block " + getHorizonHeight(latest));
        start = latest;
      }
    }

    private List<ArchiveImport.Failure> importBlocks(
        ArchiveImport importer, SegmentStore store, Disk source, Hash clusterId) {
      List<LogCursor> cursors = new ArrayList<>();
      List<ArchiveImport.Failure> failures =
          importer.importBlocks(
              height -> {
                cursors.add(LogCursor.openAtHeight(source, clusterId, height));
                return cursors.getLast();
              },
              endHeight);
      return failures.isEmpty()
              && store.getCommittedHeight() < endHeight
              && cursors.stream().anyMatch(LogCursor::isEndDamaged)
          ? List.of(
              new ArchiveImport.Failure(
                  store.getCommittedHeight() + 1,
                  "the end of the archive is damaged or has disappeared, and may have held later blocks"))
          : failures;
    }

    /** A discarded log has valid certificates, so only the cluster's boundaries expose it. */
    private EpochChain fetchEpochs(Genesis genesis) throws IOException {
      EpochChain epochs = EpochOptions.createChain(genesis);
      epochOptions.bootstrapEpochs(epochs);
      if (!BoundaryFetcher.fetchFromQuorum(epochs)) {
        output.printProgress(
            "no quorum answers: the replica checks at its start whether a recovery plan has discarded this log");
      }
      return epochs;
    }

    private static void archiveSealedSegments(Archiver archiver) {
      while (archiver.runStep()) {}
    }

    private static String formatResult(Result result) {
      StringBuilder text =
          new StringBuilder(
              "imported %d blocks; the data directory ends at height %d, and lacks %d blocks"
                  .formatted(
                      result.importedBlockCount(), result.height(), result.missingBlockCount()));
      for (ArchiveImport.Failure failure : result.failures()) {
        text.append("\nFAILED at block %d: %s".formatted(failure.height(), failure.cause()));
      }
      return text.toString();
    }
  }
}
