package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.core.audit.AuditReport;
import org.zinnia.tierlog.core.audit.Auditor;
import org.zinnia.tierlog.core.audit.BlockSource;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.crypto.Crypto;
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
    description = "Verify a whole log and re-execute its ledger, trusting only the genesis.",
    sortOptions = false)
final class AuditCommand implements Callable<Integer> {
  /** The fields up to {@code stateDigest} are those of the last verified checkpoint. */
  record Report(
      boolean passed,
      long epoch,
      long height,
      long timestampMs,
      long logSize,
      String logRoot,
      long executedHeight,
      String stateDigest,
      AuditReport.@Nullable Violation violation,
      List<LogCursor.DamagedRange> damagedRanges) {}

  @Mixin GenesisOptions cluster = new GenesisOptions();

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "A replica's data directory. The replica may be running.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--archive",
      paramLabel = "DIR",
      description = "A replica's archive directory, with --data or alone.")
  @Nullable Path archiveDirectory;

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

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Checks.checkArgument(
        (replica == null) != (dataDirectory == null && archiveDirectory == null),
        "expected either --replica, or one or both of --data and --archive");
    Epoch epoch = Epoch.createFirst(cluster.readGenesis(), Crypto.createNative());
    Report report = replica == null ? auditDisk(epoch) : auditReplica(epoch, replica);
    output.printResult(report, () -> formatReport(report));
    return report.passed() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private Report auditDisk(Epoch epoch) throws IOException {
    Disk disk =
        dataDirectory == null
            ? new FileDisk(findArchivedLog(Objects.requireNonNull(archiveDirectory)))
            : TieredDisk.open(new FileDisk(dataDirectory), archiveDirectory);
    LogCursor cursor = new LogCursor(disk, epoch.getClusterId());
    return createReport(auditLog(epoch, cursor), cursor.getNewDamage());
  }

  private Report auditReplica(Epoch epoch, int source) throws IOException {
    ClientOptions options = new ClientOptions();
    options.cluster = cluster;
    options.member = Objects.requireNonNullElse(member, source);
    options.keyFile = keyFile;
    try (ClientContext context = options.createContext()) {
      TierlogClient client = options.newClient(context).createStatusClient();
      return createReport(auditLog(epoch, new ReplicaBlockSource(client, source)), List.of());
    }
  }

  private AuditReport auditLog(Epoch epoch, BlockSource source) {
    return new Auditor(epoch, new SettlementLedger(epoch.getGenesis()), List::parallelStream)
        .auditLog(
            source,
            progress ->
                output.printPeriodicProgress(
                    () ->
                        String.format(
                            Locale.ROOT,
                            "verified %,d instructions in %,d blocks, %.1f GB",
                            progress.verified().logSize(),
                            progress.verified().height(),
                            progress.byteCount() / 1e9)));
  }

  /** An archive directory has a subdirectory for each log that has used it. */
  private static Path findArchivedLog(Path directory) throws IOException {
    List<Path> logs;
    try (Stream<Path> entries = Files.list(directory)) {
      logs =
          entries
              .filter(
                  entry ->
                      Files.isDirectory(entry)
                          && TieredDisk.isLogId(entry.getFileName().toString()))
              .sorted()
              .toList();
    }
    Checks.checkArgument(
        logs.size() <= 1, "%s holds several logs; give --archive one of %s", directory, logs);
    return logs.isEmpty() ? directory : logs.getFirst();
  }

  private static Report createReport(
      AuditReport audit, List<LogCursor.DamagedRange> damagedRanges) {
    Checkpoint verified = audit.verified();
    return new Report(
        audit.violation() == null && damagedRanges.isEmpty(),
        verified.epoch(),
        verified.height(),
        verified.timestampMs(),
        verified.logSize(),
        verified.logRoot().toHex(),
        verified.executedHeight(),
        verified.stateDigest().toHex(),
        audit.violation(),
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
      lines.add("PASSED");
    }
    return String.join("\n", lines);
  }
}
