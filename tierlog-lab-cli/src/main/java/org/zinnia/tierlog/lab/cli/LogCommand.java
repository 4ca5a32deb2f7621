package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.client.EvidenceFile;
import org.zinnia.tierlog.lab.cluster.LogReader;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tierlog log}. */
@Command(
    name = "log",
    description = "Inspect a replica's log on its disk.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {LogCommand.Dump.class, LogCommand.Evidence.class})
final class LogCommand {
  /** {@code tierlog log dump}. */
  @Command(
      name = "dump",
      description = "Print a replica's committed log as CSV, whether it is running or stopped.")
  static final class Dump implements Callable<Integer> {
    private static final int CHUNK_CHARS = 1 << 16;

    @Spec CommandSpec command;
    @Mixin LabLocation location = new LabLocation();

    @Option(
        names = "--member",
        paramLabel = "M",
        required = true,
        description = "The member whose disk is read.")
    int member;

    private final StringBuilder rows =
        new StringBuilder("index,member,stream,sequence,payload_sha256\n");

    @Override
    public Integer call() throws IOException {
      List<LogReader.BlockRange> omitted =
          LogReader.readLog(
              location.openLab(),
              member,
              entry -> {
                rows.append(entry.index())
                    .append(',')
                    .append(entry.member())
                    .append(',')
                    .append(entry.stream())
                    .append(',');
                rows.append(entry.sequence())
                    .append(',')
                    .append(entry.payloadSha256().toHex())
                    .append('\n');
                if (rows.length() >= CHUNK_CHARS) {
                  flushRows();
                }
              });
      flushRows();
      if (!omitted.isEmpty()) {
        command
            .commandLine()
            .getErr()
            .printf(
                "member %d is backfilling, so the dump ends at its first missing block%n", member);
      }
      return ExitCodes.SUCCESS;
    }

    /**
     * Stops the dump if the output is closed or full, which would otherwise truncate it silently.
     */
    private void flushRows() {
      PrintWriter out = command.commandLine().getOut();
      out.append(rows);
      rows.setLength(0);
      Checks.checkState(!Output.hasWriteFailed(out), "cannot write to standard output");
    }
  }

  /** {@code tierlog log evidence}. */
  @Command(
      name = "evidence",
      description = "Write each piece of evidence in a replica's log to a file, for verify.")
  static final class Evidence implements Callable<Integer> {
    record Report(List<String> files) {}

    @Mixin LabLocation location = new LabLocation();
    @Mixin Output output = new Output();

    @Option(
        names = "--member",
        paramLabel = "M",
        required = true,
        description = "The member whose disk is read.")
    int member;

    @Option(
        names = "--output-directory",
        paramLabel = "DIR",
        description = "Default: the working directory.")
    Path outputDirectory = Path.of(".");

    @Override
    public Integer call() throws IOException {
      List<String> files = new ArrayList<>();
      for (EvidenceFile content : LogReader.readEvidence(location.openLab(), member)) {
        EngineId lane = content.evidence().getEngine();
        Path file =
            Files.createDirectories(outputDirectory)
                .resolve("evidence-epoch-" + lane.epoch() + "-lane-" + lane.lane() + ".json");
        content.write(file);
        files.add(file.toString());
      }
      output.printResult(
          new Report(files),
          () -> files.isEmpty() ? "the log records no evidence" : String.join("\n", files));
      return ExitCodes.SUCCESS;
    }
  }
}
