package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.stress.StressBench;
import org.zinnia.tierlog.lab.stress.StressCase;
import org.zinnia.tierlog.lab.stress.StressCases;
import org.zinnia.tierlog.lab.stress.StressResult;
import org.zinnia.tierlog.protocol.Checks;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierlog bench stress}. */
@Command(
    name = "stress",
    description = "Measure fixed cases of overload and failure, each in a temporary lab.",
    sortOptions = false,
    showDefaultValues = true)
final class BenchStressCommand implements Callable<Integer> {
  private static final int MAX_OVERLOAD_FACTOR = 20;

  @Parameters(
      paramLabel = "PREFIX",
      description = "Run the cases whose names start with one of these. Default: all.")
  List<String> prefixes = new ArrayList<>();

  @Option(names = "--list", description = "Only print the names of those cases.")
  boolean isList;

  @Option(names = "--network", paramLabel = "FILE", description = "The network file.")
  Path networkFile = Path.of("networks/continental.json");

  @Option(names = "--seed", paramLabel = "S", description = "Seeds committees and load.")
  long seed = 1;

  @Option(
      names = "--overload-factor",
      paramLabel = "X",
      description = "The multiple of the capacity that an overload offers.")
  double overloadFactor = 5;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "An existing directory for the temporary labs.")
  Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first port of each lab. Default: a free range.")
  @Nullable Integer basePort;

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Checks.checkArgument(
        overloadFactor >= 1 && overloadFactor <= MAX_OVERLOAD_FACTOR,
        "--overload-factor is %s, expected 1 to %d",
        overloadFactor,
        MAX_OVERLOAD_FACTOR);
    List<StressCase> cases =
        prefixes.isEmpty()
            ? StressCases.listCases()
            : prefixes.stream().flatMap(prefix -> findCases(prefix).stream()).distinct().toList();
    if (isList) {
      List<String> names = cases.stream().map(StressCase::name).toList();
      output.printResult(names, () -> String.join("\n", names));
      return ExitCodes.SUCCESS;
    }
    StressBench bench =
        new StressBench(
            directory,
            NetworkProfile.readFile(networkFile),
            seed,
            overloadFactor,
            basePort,
            output::printProgress);
    List<StressResult> results = new ArrayList<>();
    for (StressCase stressCase : cases) {
      output.printProgress("starting " + stressCase.name());
      results.add(bench.runCase(stressCase));
      output.printProgress("finished " + formatResult(results.getLast()));
    }
    output.printResult(
        results,
        () ->
            results.stream()
                .map(BenchStressCommand::formatResult)
                .collect(Collectors.joining("\n")));
    return results.stream().allMatch(StressResult::isCorrect)
        ? ExitCodes.SUCCESS
        : ExitCodes.FAILURE;
  }

  private static List<StressCase> findCases(String prefix) {
    List<StressCase> cases =
        StressCases.listCases().stream()
            .filter(stressCase -> stressCase.name().startsWith(prefix))
            .toList();
    Checks.checkArgument(!cases.isEmpty(), "no case starts with \"%s\"; see --list", prefix);
    return cases;
  }

  private static String formatResult(StressResult result) {
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%s: p99 %s ms (normal %s, worst second %s, send lag %s), %d unsaved, %d unsafe, %d late, %d deposed, %d failovers",
                result.name(),
                formatFigure(result.p99Ms()),
                formatFigure(result.normalP99Ms()),
                formatFigure(result.worstSecondP99Ms()),
                formatFigure(result.sendLagP99Ms()),
                result.unsavedCount(),
                result.safetyViolationCount(),
                result.lateCount(),
                result.deposedHonestLeaderCount(),
                result.failoverCount()));
    result.figures().forEach((name, value) -> text.append(", " + name + " " + formatFigure(value)));
    return text.toString();
  }

  private static String formatFigure(@Nullable Double value) {
    return value == null
        ? "infinite"
        : String.format(Locale.ROOT, value < 100 ? "%.1f" : "%.0f", value);
  }
}
