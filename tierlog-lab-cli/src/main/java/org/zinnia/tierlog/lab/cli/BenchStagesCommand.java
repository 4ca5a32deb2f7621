package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.stage.StageBreakdown;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog bench stages}. */
@Command(name = "stages", description = "Print the latency of each stage in a lab's last run.")
final class BenchStagesCommand implements Callable<Integer> {
  @Option(
      names = "--lab",
      required = true,
      paramLabel = "DIR",
      description = "The lab's directory.")
  Path labDirectory = Path.of("");

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    StageBreakdown breakdown = StageBreakdown.readTraces(labDirectory);
    output.printResult(breakdown, () -> formatBreakdown(breakdown));
    return ExitCodes.SUCCESS;
  }

  private static String formatBreakdown(StageBreakdown breakdown) {
    StringBuilder text =
        new StringBuilder(
            "stage            samples  mean ms   p50 ms   p99 ms   max ms  tail ms\n");
    for (StageBreakdown.Stage stage : breakdown.stages()) {
      text.append(
          String.format(
              Locale.ROOT,
              "%-15s %,8d %,8.0f %,8d %,8d %,8d %,8.0f%n",
              stage.name(),
              stage.sampleCount(),
              stage.meanMs(),
              stage.p50Ms(),
              stage.p99Ms(),
              stage.maxMs(),
              stage.tailMeanMs()));
    }
    return text.toString();
  }
}
