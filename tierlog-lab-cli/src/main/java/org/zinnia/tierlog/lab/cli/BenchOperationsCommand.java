package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.bench.OperationBench;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog bench operations}. */
@Command(
    name = "operations",
    description = "Time each operation of the SDK on an otherwise idle lab.",
    sortOptions = false,
    showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli sets the required option.
final class BenchOperationsCommand implements Callable<Integer> {
  record Report(List<OperationBench.Timing> timings) {}

  @Option(
      names = "--lab",
      paramLabel = "DIR",
      required = true,
      description = "The directory of a running lab.")
  Path labDirectory;

  @Option(
      names = "--bulk-mb",
      paramLabel = "MB",
      description = "Data submitted for each throughput figure.")
  int bulkMb = 150;

  @Option(
      names = "--calls",
      paramLabel = "N",
      description = "Sequential calls for each latency figure.")
  int callCount = 20;

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    List<OperationBench.Timing> timings =
        OperationBench.runBench(
            LabDirectory.open(labDirectory), bulkMb, callCount, output::printProgress);
    output.printResult(
        new Report(timings),
        () ->
            timings.stream()
                .map(BenchOperationsCommand::formatTiming)
                .collect(Collectors.joining("\n")));
    return ExitCodes.SUCCESS;
  }

  private static String formatTiming(OperationBench.Timing timing) {
    return String.format(
        Locale.ROOT,
        "%-48s %,9.0f instructions/s, p50 %,7.1f ms, max %,7.1f ms",
        timing.operation(),
        timing.perS(),
        timing.p50Ms(),
        timing.maxMs());
  }
}
