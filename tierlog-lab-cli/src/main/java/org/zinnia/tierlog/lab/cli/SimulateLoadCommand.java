package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.LoadFault;
import org.zinnia.tierlog.lab.simulation.LoadResult;
import org.zinnia.tierlog.lab.simulation.LoadScenario;
import org.zinnia.tierlog.lab.simulation.LoadSimulation;
import org.zinnia.tierlog.lab.simulation.invariant.InvariantViolation;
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
  private static final int MAX_RUN_COUNT = 10_000;
  private static final long RUN_HEAP_BYTES = 3L << 30;

  @Option(
      names = "--fault",
      paramLabel = "F",
      split = ",",
      description =
          "Faults such as pause:even, censor:packed or split. Default: all standard ones.")
  List<String> faultNames = new ArrayList<>();

  @Option(names = "--members", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int memberCount = 300;

  @Option(names = "--committees", paramLabel = "K", description = "Default: ${DEFAULT-VALUE}.")
  int committeeCount = 12;

  @Option(
      names = "--network",
      paramLabel = "FILE",
      description = "Network file. Default: networks/continental.json without its bandwidth.")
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
  int capacityMegabytesPerS = 400;

  @Option(
      names = "--spread-percent",
      paramLabel = "P",
      description = "How far machines differ from that capacity. Default: ${DEFAULT-VALUE}.")
  int capacitySpreadPercent = 30;

  @Option(
      names = "--busy-hosts",
      description = "All machines are 1.4 times slower, and stall throughout.")
  boolean hasBusyHosts;

  @Option(
      names = "--warm-up-s",
      paramLabel = "T",
      description = "Load before the fault. Default: ${DEFAULT-VALUE}.")
  int warmUpS = 5;

  @Option(
      names = "--duration-s",
      paramLabel = "T",
      description = "Duration of the fault. Default: ${DEFAULT-VALUE}.")
  int durationS = 12;

  @Option(
      names = "--recovery-s",
      paramLabel = "T",
      description = "Measured time after the fault; 0 never undoes it. Default: ${DEFAULT-VALUE}.")
  int recoveryS = 6;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--runs",
      paramLabel = "R",
      description = "Seeds for each fault. Default: ${DEFAULT-VALUE}.")
  int runCount = 1;

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "Concurrent runs. Default: as many as the cores and the heap allow.")
  int threadCount =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / RUN_HEAP_BYTES,
          1,
          Runtime.getRuntime().availableProcessors());

  @Option(names = "--details", description = "Also print each second, leader change and stage.")
  boolean hasDetails;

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
    Checks.checkRange("--warm-up-s", warmUpS, 2, MAX_DURATION_S);
    Checks.checkRange("--recovery-s", recoveryS, 0, MAX_DURATION_S);
    Checks.checkRange("--runs", runCount, 1, MAX_RUN_COUNT);
    Checks.checkRange("--threads", threadCount, 1, MAX_RUN_COUNT);
    NetworkProfile network =
        networkFile == null ? LoadScenario.CONTINENTAL : NetworkProfile.readFile(networkFile);
    List<LoadFault> faults =
        faultNames.isEmpty()
            ? LoadFault.listStandardFaults()
            : faultNames.stream().map(LoadFault::parse).toList();
    printText(LoadReport.HEADING);
    List<CompletableFuture<LoadResult>> runs = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (long runSeed : LongStream.range(seed, seed + runCount).toArray()) {
        for (LoadFault fault : faults) {
          runs.add(
              CompletableFuture.supplyAsync(() -> runScenario(network, fault, runSeed), executor));
        }
      }
    }
    output.printResult(
        runs.stream().map(CompletableFuture::join).toList(),
        () ->
            "Deposed counts honest leaders, of lanes + of tier 2. See docs/internals/simulator.md.");
    return ExitCodes.SUCCESS;
  }

  private LoadResult runScenario(NetworkProfile network, LoadFault fault, long runSeed) {
    LoadScenario scenario =
        new LoadScenario(
            memberCount,
            committeeCount,
            network,
            loadMegabytesPerS,
            capacityMegabytesPerS,
            capacitySpreadPercent,
            fault,
            warmUpS,
            durationS,
            recoveryS,
            hasBusyHosts);
    try {
      LoadResult result = new LoadSimulation(scenario, runSeed).runLoad();
      printText(
          LoadReport.formatSummary(result)
              + (hasDetails ? "\n" + LoadReport.formatDetails(result, network) : ""));
      return result;
    } catch (InvariantViolation e) {
      printText(
          "%s seed %d violates %s: %s"
              .formatted(fault, runSeed, e.getInvariantName(), e.getMessage()));
      throw e;
    } catch (RuntimeException e) {
      StringWriter trace = new StringWriter();
      e.printStackTrace(new PrintWriter(trace));
      output.printProgress("%s fails with seed %d: %s".formatted(fault, runSeed, trace));
      throw e;
    }
  }

  private synchronized void printText(String text) {
    if (!output.isJson) {
      output.getOut().println(text);
      output.getOut().flush();
    }
  }
}
