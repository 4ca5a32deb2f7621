package org.zinnia.tierlog.lab.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.simulation.Campaign;
import org.zinnia.tierlog.lab.simulation.LiarPlan;
import org.zinnia.tierlog.lab.simulation.LiarSimulation;
import org.zinnia.tierlog.lab.simulation.Scenario;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.invariant.InvariantViolation;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog simulate liars}. */
@Command(
    name = "liars",
    sortOptions = false,
    description = "Measure stalls and latency against f liars, on a healthy continental network.")
final class SimulateLiarsCommand implements Callable<Integer> {
  private static final int LATENCY_LIMIT_MS = ProgressResumes.BOUND_MS;
  private static final int MAX_INSTRUCTIONS_PER_S = 5000;
  private static final String ROW_FORMAT = "%-21s %-7s %17s %7s %17s %7s %9s%n";

  /**
   * The runs of one action and placement.
   *
   * @param maxStallMs of each run's longest time without a commit
   * @param worstP99Ms of each run's highest p99 of any client
   * @param failures the violated invariants, with their seeds
   */
  record Row(
      FaultAction action,
      LiarPlan.Placement placement,
      Campaign.Distribution maxStallMs,
      long lateStallCount,
      Campaign.Distribution worstP99Ms,
      long lateP99Count,
      long suspendingRunCount,
      List<String> failures) {}

  private record Measurement(long maxStallMs, long worstP99Ms, boolean hasSuspended) {}

  @Option(names = "--action", paramLabel = "A", description = "A lying action. Default: each.")
  List<String> actions = new ArrayList<>();

  @Option(
      names = "--placement",
      paramLabel = "P",
      description = "EVEN, PACKED, SPREAD or RANDOM. Default: each.")
  List<LiarPlan.Placement> placements = new ArrayList<>();

  @Option(names = "--members", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int memberCount = 28;

  @Option(names = "--committees", paramLabel = "K", description = "Default: ${DEFAULT-VALUE}.")
  int committeeCount = 4;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The first seed. Default: ${DEFAULT-VALUE}.")
  long firstSeed = 1;

  @Option(
      names = "--runs",
      paramLabel = "R",
      description = "Seeds for each row. Default: ${DEFAULT-VALUE}.")
  int runCount = 10;

  @Option(
      names = "--duration-s",
      paramLabel = "T",
      description = "Of each run. Default: ${DEFAULT-VALUE}.")
  int durationS = 30;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Instructions/s of all honest members. Default: a light load of eight.")
  int instructionsPerS;

  @Option(names = "--trace", description = "Print every event of one run to standard error.")
  boolean isTraced;

  @Mixin Output output = new Output();

  @Override
  public Integer call() {
    Checks.checkRange("--members", memberCount, Limits.MIN_MEMBERS, Limits.MAX_MEMBERS);
    Checks.checkRange("--committees", committeeCount, 1, memberCount / Limits.MIN_MEMBERS);
    Checks.checkRange("--seed", firstSeed, 0, Limits.MAX_COUNTER);
    Checks.checkRange("--runs", runCount, 1, isTraced ? 1 : Integer.MAX_VALUE);
    Checks.checkRange("--duration-s", durationS, 1, Integer.MAX_VALUE);
    Checks.checkRange("--rate", instructionsPerS, 0, MAX_INSTRUCTIONS_PER_S);
    List<Row> rows = new ArrayList<>();
    for (FaultAction action :
        actions.isEmpty()
            ? Arrays.stream(FaultAction.values()).filter(FaultAction::isLying).toList()
            : actions.stream().map(FaultAction::parse).toList()) {
      for (LiarPlan.Placement placement :
          placements.isEmpty() ? List.of(LiarPlan.Placement.values()) : placements) {
        rows.add(runSeeds(action, placement));
      }
    }
    output.printResult(rows, () -> formatTable(rows));
    return rows.stream().allMatch(row -> row.failures().isEmpty())
        ? ExitCodes.SUCCESS
        : ExitCodes.FAILURE;
  }

  private Row runSeeds(FaultAction action, LiarPlan.Placement placement) {
    Lie lie = action.getLie();
    if (lie == null) {
      throw new IllegalArgumentException("--action is " + action + ", expected a lying action");
    }
    LiarPlan plan = new LiarPlan(List.of(lie), placement);
    Map<Long, String> failures = new ConcurrentSkipListMap<>();
    List<Measurement> runs =
        LongStream.range(firstSeed, firstSeed + runCount)
            .parallel()
            .boxed()
            .flatMap(seed -> Stream.ofNullable(runSeed(plan, seed, failures)))
            .toList();
    return new Row(
        action,
        placement,
        summarizeTimes(runs, Measurement::maxStallMs),
        runs.stream().filter(run -> run.maxStallMs() >= LATENCY_LIMIT_MS).count(),
        summarizeTimes(runs, Measurement::worstP99Ms),
        runs.stream().filter(run -> run.worstP99Ms() >= LATENCY_LIMIT_MS).count(),
        runs.stream().filter(Measurement::hasSuspended).count(),
        List.copyOf(failures.values()));
  }

  private @Nullable Measurement runSeed(LiarPlan plan, long seed, Map<Long, String> failures) {
    ClusterSpec spec = ClusterSpec.create(memberCount, committeeCount, Scenario.CONTINENTAL);
    try {
      LiarSimulation.Result result =
          new LiarSimulation(spec, plan, seed, isTraced ? output::printProgress : null)
              .runLiars(1000L * durationS, instructionsPerS);
      if (Math.max(result.maxStallMs(), result.computeWorstP99Ms()) >= LATENCY_LIMIT_MS) {
        output.printProgress(
            "%s seed %d: stall %d ms, p99 %d ms"
                .formatted(plan, seed, result.maxStallMs(), result.computeWorstP99Ms()));
      }
      return new Measurement(
          result.maxStallMs(), result.computeWorstP99Ms(), !result.listEvidence().isEmpty());
    } catch (InvariantViolation e) {
      failures.put(
          seed,
          "%s seed %d violates %s: %s".formatted(plan, seed, e.getInvariantName(), e.getMessage()));
      return null;
    }
  }

  private static Campaign.Distribution summarizeTimes(
      List<Measurement> runs, ToLongFunction<Measurement> time) {
    Histogram histogram = new Histogram(4);
    runs.stream().mapToLong(time).forEach(histogram::recordValue);
    return Campaign.Distribution.create(histogram);
  }

  private static String formatTable(List<Row> rows) {
    StringBuilder text =
        new StringBuilder(
            ROW_FORMAT.formatted(
                "action",
                "liars",
                "stall ms p50/max",
                ">= 5 s",
                "p99 ms p50/max",
                ">= 5 s",
                "suspended"));
    for (Row row : rows) {
      text.append(
          ROW_FORMAT.formatted(
              row.action(),
              row.placement(),
              row.maxStallMs().p50() + "/" + row.maxStallMs().max(),
              row.lateStallCount(),
              row.worstP99Ms().p50() + "/" + row.worstP99Ms().max(),
              row.lateP99Count(),
              row.suspendingRunCount()));
    }
    rows.forEach(row -> row.failures().forEach(failure -> text.append(failure).append('\n')));
    return text.toString();
  }
}
