package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.LoadScenario;
import org.zinnia.tierlog.lab.simulation.LoadSimulation;
import org.zinnia.tierlog.lab.simulation.Scenario;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog simulate load}. */
@Command(
    name = "load",
    sortOptions = false,
    description = "Measure latency and uploads at a real byte rate, on machines with limited CPU.")
final class SimulateLoadCommand implements Callable<Integer> {
  private static final int MAX_MEGABYTES_PER_S = 10_000;
  private static final int MAX_SPREAD_PERCENT = 90;
  private static final int MAX_DURATION_S = 3600;

  @Option(
      names = "--fault",
      paramLabel = "F",
      description = "One of ${COMPLETION-CANDIDATES}. Default: each, in parallel.")
  List<LoadScenario.Fault> faults = new ArrayList<>();

  @Option(names = "--members", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int memberCount = 300;

  @Option(names = "--committees", paramLabel = "K", description = "Default: ${DEFAULT-VALUE}.")
  int committeeCount = 12;

  @Option(
      names = "--network",
      paramLabel = "FILE",
      description = "Network file, without its bandwidth. Default: three continental regions.")
  @Nullable Path networkFile;

  @Option(
      names = "--load-mb-s",
      paramLabel = "L",
      description = "Offered MB/s of instructions. Default: ${DEFAULT-VALUE}.")
  int loadMegabytesPerS = 48;

  @Option(
      names = "--capacity-mb-s",
      paramLabel = "C",
      description = "MB/s in plus out that saturate the mean machine. Default: ${DEFAULT-VALUE}.")
  int capacityMegabytesPerS = 150;

  @Option(
      names = "--spread-percent",
      paramLabel = "P",
      description = "How far machines differ from that capacity. Default: ${DEFAULT-VALUE}.")
  int capacitySpreadPercent = 15;

  @Option(
      names = "--duration-s",
      paramLabel = "T",
      description = "Measured time from the fault on. Default: ${DEFAULT-VALUE}.")
  int durationS = 15;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Checks.checkRange("--members", memberCount, Limits.MIN_MEMBERS, Limits.MAX_MEMBERS);
    Checks.checkRange("--committees", committeeCount, 1, memberCount / Limits.MIN_MEMBERS);
    Checks.checkRange("--load-mb-s", loadMegabytesPerS, 1, MAX_MEGABYTES_PER_S);
    Checks.checkRange("--capacity-mb-s", capacityMegabytesPerS, 1, MAX_MEGABYTES_PER_S);
    Checks.checkRange("--spread-percent", capacitySpreadPercent, 1, MAX_SPREAD_PERCENT);
    Checks.checkRange("--duration-s", durationS, 1, MAX_DURATION_S);
    Checks.checkRange("--seed", seed, 0, Limits.MAX_COUNTER);
    NetworkProfile network =
        networkFile == null ? Scenario.CONTINENTAL : NetworkProfile.readFile(networkFile);
    List<LoadSimulation.Result> results =
        (faults.isEmpty() ? List.of(LoadScenario.Fault.values()) : faults)
            .parallelStream().map(fault -> runScenario(network, fault)).toList();
    output.printResult(results, () -> formatTable(results));
    return ExitCodes.SUCCESS;
  }

  private LoadSimulation.Result runScenario(NetworkProfile network, LoadScenario.Fault fault) {
    LoadScenario scenario =
        new LoadScenario(
            memberCount,
            committeeCount,
            network,
            loadMegabytesPerS,
            capacityMegabytesPerS,
            capacitySpreadPercent,
            fault,
            durationS);
    return new LoadSimulation(scenario, seed).runLoad();
  }

  private static String formatTable(List<LoadSimulation.Result> results) {
    Table table =
        new Table(
            "fault",
            "p50 ms",
            "p99 ms",
            "fair p99 ms",
            "saved MB/s",
            "over 2 s",
            "unsaved",
            "duplicate",
            "pulled",
            "upload MB/s",
            "CPU %",
            "stages ms",
            "p99 s by second");
    for (LoadSimulation.Result result : results) {
      table.addRow(
          result.fault(),
          result.p50Ms(),
          result.p99Ms(),
          result.fairP99Ms(),
          formatDecimal(
              result.savedMegabytesBySecond().stream()
                  .collect(Collectors.averagingDouble(Double::doubleValue))),
          formatDecimal(result.latePercent()) + "%",
          formatDecimal(result.unsavedPercent()) + "%",
          formatDecimal(result.duplicatePercent()) + "%",
          formatDecimal(result.pulledPercent()) + "%",
          formatSpread(result.uploadMegabytesPerS()),
          formatSpread(result.cpuPercent()),
          result.stages().values().stream()
              .map(stage -> Long.toString(stage.meanMs()))
              .collect(Collectors.joining("+")),
          result.p99BySecondMs().stream()
              .map(latencyMs -> formatDecimal(latencyMs / 1000.0))
              .collect(Collectors.joining(" ")));
    }
    return table.formatText()
        + "Upload and CPU are min/p50/p90/max of the honest replicas.\n"
        + "Stages are the mean times to the bundle, batch, lane commit, block, commit and receipt.";
  }

  private static String formatSpread(LoadSimulation.Spread spread) {
    return String.format(
        Locale.ROOT, "%.0f/%.0f/%.0f/%.0f", spread.min(), spread.p50(), spread.p90(), spread.max());
  }

  private static String formatDecimal(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
