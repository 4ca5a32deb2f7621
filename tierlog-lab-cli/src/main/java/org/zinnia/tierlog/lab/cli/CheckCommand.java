package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.history.CheckReport;
import org.zinnia.tierlog.lab.history.HistoryChecker;
import org.zinnia.tierlog.lab.history.LabLogs;
import org.zinnia.tierlog.lab.history.LogSource;
import org.zinnia.tierlog.lab.history.Promise;
import org.zinnia.tierlog.protocol.cluster.CommitteeAssignment;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierlog check history}. */
@Command(
    name = "check",
    description = "Check the record of a run.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = CheckCommand.History.class)
final class CheckCommand {
  @Command(
      name = "history",
      description = "Check a history against the promises P1 to P4 and the honest replicas' logs.")
  @SuppressWarnings("NullAway.Init") // picocli sets the required arguments.
  static final class History implements Callable<Integer> {
    @Option(
        names = "--lab",
        paramLabel = "DIR",
        required = true,
        description = "The lab of the run, running or stopped.")
    Path labDirectory;

    @Parameters(paramLabel = "FILE", description = "The file that 'bench --history' wrote.")
    Path historyFile;

    @Option(names = "--all-logs", description = "Also check the logs of the replicas that lied.")
    boolean includesLiars;

    @Mixin Output output;

    @Override
    public Integer call() throws IOException {
      LabDirectory lab = LabDirectory.open(labDirectory);
      Genesis genesis = lab.getGenesis();
      List<List<Integer>> committees =
          CommitteeAssignment.assignCommittees(Configuration.createFirst(genesis), genesis.seed());
      CheckReport report =
          HistoryChecker.checkHistory(
              historyFile,
              committees,
              new ProgressLogSource(new LabLogs(lab), output),
              includesLiars);
      output.printResult(report, () -> formatReport(report));
      return report.passed() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }
  }

  /** Reports how many entries the checker has read from all logs. */
  private record ProgressLogSource(LogSource logs, Output output, LongAdder entryCount)
      implements LogSource {
    private static final int ENTRIES_PER_CHECK = 1 << 14;

    ProgressLogSource(LogSource logs, Output output) {
      this(logs, output, new LongAdder());
    }

    @Override
    public List<Range> readLog(int member, Consumer<Entry> consumer) throws IOException {
      return logs.readLog(member, consumer.andThen(this::countEntry));
    }

    @Override
    public long readFirstIndex(int member) throws IOException {
      return logs.readFirstIndex(member);
    }

    @Override
    public boolean isRemote(int member) {
      return logs.isRemote(member);
    }

    private void countEntry(Entry entry) {
      entryCount.increment();
      if (entry.index() % ENTRIES_PER_CHECK == 0) {
        output.printPeriodicProgress(() -> "compared %,d log entries".formatted(entryCount.sum()));
      }
    }
  }

  private static String formatReport(CheckReport report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Checked %d instructions, %d reads and %d faults against %d honest logs of size up to %d."
            .formatted(
                report.instructionCount(),
                report.readCount(),
                report.faultCount(),
                report.honestLogCount(),
                report.logSize()));
    for (Map.Entry<Promise, Long> count : report.violationCounts().entrySet()) {
      Promise promise = count.getKey();
      String verdict = count.getValue() == 0 ? "holds" : "VIOLATED (" + count.getValue() + ")";
      lines.add(promise + " " + verdict + ": " + promise.getDescription());
      report.violations().stream()
          .filter(violation -> violation.promise() == promise)
          .forEach(violation -> lines.add("    " + violation.message()));
    }
    if (report.extendedDeadlineCount() > 0) {
      lines.add(
          "Note: faults extended the 5 s deadline of "
              + report.extendedDeadlineCount()
              + " instructions");
    }
    if (!report.liars().isEmpty()) {
      lines.add("Note: the logs of the lying members " + report.liars() + " were ignored");
    }
    report.notes().forEach(note -> lines.add("Note: " + note));
    lines.add(report.passed() ? "PASSED" : "FAILED");
    return String.join("\n", lines);
  }
}
