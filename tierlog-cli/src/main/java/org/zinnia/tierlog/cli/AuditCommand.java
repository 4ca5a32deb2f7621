package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.core.port.BlockSource;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.PrunedStart;
import org.zinnia.tierlog.execution.ApplicationFailedException;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.audit.AuditReport;
import org.zinnia.tierlog.replica.audit.Auditor;
import org.zinnia.tierlog.runtime.jar.MissingJarException;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.LogCursor;
import org.zinnia.tierlog.storage.TieredDisk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog audit}. */
@Command(
    name = "audit",
    description = "Verify a whole log and re-execute its application, trusting only the genesis.",
    sortOptions = false)
final class AuditCommand implements Callable<Integer> {
  /** How long the cluster has to show where its log ends. */
  private static final int END_TIMEOUT_S = 15;

  /**
   * The fields from {@code epoch} to {@code stateDigest} are those of the last verified checkpoint.
   *
   * @param firstHeight the first block that this audit has read
   * @param endConfirmed whether the audit has covered all that was committed before it started
   * @param uncertifiedBlockCount the blocks above {@code height}, which no certificate covers
   * @param unverifiedRecordCount see {@link LogCursor#getUnverifiedRecordCount}
   */
  record Report(
      boolean passed,
      long firstHeight,
      boolean endConfirmed,
      long epoch,
      long height,
      long timestampMs,
      long logSize,
      String logRoot,
      long executedHeight,
      String stateDigest,
      long uncertifiedBlockCount,
      long unverifiedRecordCount,
      AuditReport.@Nullable Violation violation,
      List<LogCursor.DamagedRange> damagedRanges) {}

  @Mixin GenesisOptions cluster = new GenesisOptions();
  @Mixin EpochOptions epochOptions = new EpochOptions();

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description =
          "A replica's data directory, with its --archive if it has one. The replica may be running.")
  @Nullable Path dataDirectory;

  @Mixin ArchiveOptions archive = new ArchiveOptions();

  @Option(
      names = "--replica",
      paramLabel = "M",
      description = "Download the log from this member's running replica.")
  @Nullable Integer replica;

  @Option(
      names = "--member",
      paramLabel = "M",
      description = "With --replica, the member to connect as. Default: the same.")
  @Nullable Integer member;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "With --replica, that member's client key. Optional with --lab.")
  @Nullable Path keyFile;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description = "Continue from this file if it exists, and record the progress in it.")
  @Nullable Path stateFile;

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Checks.checkArgument(
        (replica == null) != (dataDirectory == null && archive.findLocation() == null),
        "expected either --replica, or one or both of --data and --archive");
    Epoch epoch = Epoch.createFirst(cluster.readGenesis(), Crypto.createNative());
    Auditor auditor =
        new Auditor(
            epoch,
            new SettlementLedger(epoch.getGenesis(), cluster.resolveApplications()),
            List::parallelStream);
    Optional<AuditStateFile> state =
        stateFile == null ? Optional.empty() : Optional.of(new AuditStateFile(stateFile, auditor));
    Report report;
    try {
      report =
          replica == null
              ? auditDisk(auditor, state, epoch.getClusterId())
              : auditReplica(auditor, state, replica);
    } catch (ApplicationFailedException e) {
      throw e.getCause() instanceof MissingJarException missing
          ? missing
          : new IllegalStateException(
              "the application has failed on this machine: " + e.getMessage(), e);
    }
    if (report.passed()) {
      state.ifPresent(AuditStateFile::saveState);
    }
    output.printResult(report, () -> formatReport(report));
    return report.passed() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private Report auditDisk(Auditor auditor, Optional<AuditStateFile> state, Hash clusterId) {
    LogCursor cursor = new LogCursor(openDisk(), clusterId);
    startAtHorizon(auditor, cursor);
    long firstHeight = auditor.getFirstHeight();
    cursor.skipToHeight(firstHeight);
    // A state above damage would hide that from the next audit.
    AuditReport report =
        auditLog(
            auditor,
            cursor,
            () ->
                state
                    .filter(_ -> cursor.getNewDamage().isEmpty())
                    .ifPresent(AuditStateFile::saveIfDue));
    return createReport(
        report,
        firstHeight,
        /* isEndKnown= */ false,
        cursor.getUnverifiedRecordCount(),
        cursor.getNewDamage());
  }

  static void startAtHorizon(Auditor auditor, LogCursor cursor) {
    Optional.ofNullable(cursor.findPrunedStart())
        .ifPresent(start -> startAtHorizon(auditor, start, cursor::checkBaseNotPruned));
  }

  /** A running replica deletes the state at its horizon once it has a later one. */
  private static void startAtHorizon(Auditor auditor, PrunedStart start, Runnable checkNotPruned) {
    try {
      auditor.startFrom(start);
    } catch (IllegalStateException | HistoryUnavailableException | CompletionException e) {
      checkNotPruned.run();
      throw e;
    }
  }

  private Disk openDisk() {
    if (dataDirectory == null) {
      return archive.openSource(_ -> false).segments();
    }
    TieredDisk disk = TieredDisk.open(new FileDisk(dataDirectory), archive.findLocation());
    disk.checkSegmentsPresent();
    return disk;
  }

  private Report auditReplica(Auditor auditor, Optional<AuditStateFile> state, int source)
      throws IOException {
    ClientOptions options = new ClientOptions();
    options.cluster = cluster;
    options.member = Objects.requireNonNullElse(member, source);
    options.keyFile = keyFile;
    options.timeoutS = END_TIMEOUT_S;
    try (ClientContext context = options.createContext()) {
      // The source may have joined, moved or rotated its keys since the genesis.
      epochOptions.bootstrapEpochs(context.getEpochs());
      BoundaryFetcher.fetchLatest(context.getEpochs());
      TierlogClient client = options.newClient(context).createStatusClient();
      Checkpoint logEnd = fetchLogEnd(client, context.getEpochs());
      if (logEnd != null) {
        auditor.requireCheckpoint(logEnd);
      }
      ReplicaBaseSource base = new ReplicaBaseSource(client, source, context.getEpochs());
      base.findPrunedStart(
              new SettlementLedger(context.getGenesis(), cluster.resolveApplications()))
          .ifPresent(
              start ->
                  startAtHorizon(
                      auditor, start, () -> base.checkNotPruned(start.horizon().getHeight() + 1)));
      long firstHeight = auditor.getFirstHeight();
      BlockSource blocks =
          new ReplicaBlockSource(base, firstHeight, logEnd == null ? 0 : logEnd.height());
      return createReport(
          auditLog(auditor, blocks, () -> state.ifPresent(AuditStateFile::saveIfDue)),
          firstHeight,
          logEnd != null,
          /* unverifiedRecordCount= */ 0,
          List.of());
    }
  }

  /** Returns null for a log that has stopped. That can be audited too, but has no proven end. */
  private static @Nullable Checkpoint fetchLogEnd(TierlogClient client, EpochChain epochs)
      throws IOException {
    try {
      return client.refreshFloor().join();
    } catch (CompletionException e) {
      ValidatorSet validators = epochs.getLatestEpoch().getValidators();
      Checks.checkState(
          !Reports.collect(
                  validators,
                  StatusCommand.fetchAnswers(client, validators.getMembers(), END_TIMEOUT_S))
              .selectAnswers(
                  answer -> answer.response().getActive() && !answer.response().getLogStalled())
              .hasCorrectAnswer(),
          "the log commits, but no fresh checkpoint verifies: %s. Stop any replica whose log a recovery plan has discarded, and try again",
          String.valueOf(ErrorReporter.findRootCause(e).getMessage()));
      return null;
    }
  }

  private AuditReport auditLog(Auditor auditor, BlockSource source, Runnable afterEachBlock) {
    return auditor.auditLog(
        source,
        progress -> {
          afterEachBlock.run();
          output.printPeriodicProgress(() -> formatProgress(progress));
        });
  }

  private static String formatProgress(AuditReport progress) {
    return String.format(
        Locale.ROOT,
        "verified %,d instructions in %,d blocks, %.1f GB",
        progress.verified().logSize(),
        progress.verified().height(),
        progress.byteCount() / 1e9);
  }

  private static Report createReport(
      AuditReport audit,
      long firstHeight,
      boolean isEndKnown,
      long unverifiedRecordCount,
      List<LogCursor.DamagedRange> damagedRanges) {
    Checkpoint verified = audit.verified();
    AuditReport.Violation violation = audit.violation();
    return new Report(
        violation == null && damagedRanges.isEmpty(),
        firstHeight,
        violation == null && isEndKnown,
        verified.epoch(),
        verified.height(),
        verified.timestampMs(),
        verified.logSize(),
        verified.logRoot().toHex(),
        verified.executedHeight(),
        verified.stateDigest().toHex(),
        audit.uncertifiedBlockCount(),
        unverifiedRecordCount,
        violation,
        damagedRanges);
  }

  private static String formatReport(Report report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "verified %d instructions in %d blocks, up to %s in epoch %d"
            .formatted(
                report.logSize(),
                report.height(),
                Instant.ofEpochMilli(report.timestampMs()),
                report.epoch()));
    lines.add("log root " + report.logRoot());
    lines.add(
        "state digest %s at height %d".formatted(report.stateDigest(), report.executedHeight()));
    if (report.uncertifiedBlockCount() > 0) {
      lines.add(
          "not verified: blocks %d to %d, which no certificate covers"
              .formatted(report.height() + 1, report.height() + report.uncertifiedBlockCount()));
    }
    if (report.unverifiedRecordCount() > 0) {
      lines.add(
          "not verified: %d records of snapshots or repairs, which an import does not use"
              .formatted(report.unverifiedRecordCount()));
    }
    for (LogCursor.DamagedRange range : report.damagedRanges()) {
      lines.add(
          "damaged bytes in the record at offset %d of %s, stored at log size %d"
              .formatted(range.offset(), range.fileName(), range.logSize()));
    }
    AuditReport.Violation violation = report.violation();
    if (violation != null) {
      String bundle =
          violation.lastIndex() > violation.index()
              ? " (the bundle up to index " + violation.lastIndex() + ")"
              : "";
      lines.add(
          "FAILED at index %d%s, in block %d: %s"
              .formatted(violation.index(), bundle, violation.height(), violation.cause()));
    } else if (!report.passed()) {
      lines.add(
          "FAILED near index %d: stored bytes are damaged, though no verified instruction needs them"
              .formatted(report.damagedRanges().getFirst().logSize()));
    } else {
      lines.add(
          "PASSED for blocks %d to %d".formatted(report.firstHeight(), report.height())
              + (report.endConfirmed() ? "" : "; the log may have later ones"));
    }
    return String.join("\n", lines);
  }
}
