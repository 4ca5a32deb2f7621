package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.bench.BenchOptions;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.fault.AppliedFault;
import org.zinnia.tierlog.lab.fault.Fault;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.fault.FaultRunner;
import org.zinnia.tierlog.lab.fault.FaultSchedule;
import org.zinnia.tierlog.lab.fault.FaultSelector;
import org.zinnia.tierlog.protocol.Checks;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierlog lab fault}. */
@Command(
    name = "fault",
    description = "Apply one fault or a schedule, and return when all of it is undone.")
final class LabFaultCommand implements Callable<Integer> {
  private static final double MAX_START_DISTANCE_S = 24 * 3600;

  /** One fault in the result. Times are microseconds from the start. */
  record FaultResult(
      FaultAction action, String selector, List<Integer> members, long startUs, long endUs) {
    static FaultResult create(AppliedFault applied) {
      Fault fault = applied.fault();
      return new FaultResult(
          fault.action(),
          fault.selector().toString(),
          applied.members(),
          applied.startUs(),
          applied.endUs());
    }

    String formatText() {
      return "%s %s: members %s, from %.1f s to %.1f s"
          .formatted(action, selector, members, startUs / 1e6, endUs / 1e6);
    }
  }

  @Mixin LabLocation location = new LabLocation();
  @Mixin Output output = new Output();

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "ACTION",
      description = "Such as crash, restart, pause or isolate; see docs/reference/lab.md.")
  @Nullable String action;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "SELECTOR",
      description = "Such as members:3,17 or leader:top_layer.")
  @Nullable String selector;

  @Option(
      names = "--duration-s",
      paramLabel = "S",
      description = "How long the fault lasts. With --schedule: when the run ends.")
  @Nullable Double durationS;

  @Option(
      names = "--schedule",
      paramLabel = "FILE",
      description = "A fault schedule, instead of ACTION and SELECTOR.")
  @Nullable Path scheduleFile;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "Act on this host's replicas. Run the same command on every host.")
  @Nullable String host;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "Time 0, in Unix seconds (default: now).")
  @Nullable Double startAtS;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description =
          "Seeds third:random and stalls, like that of bench (default: ${DEFAULT-VALUE}).")
  long seed = BenchOptions.DEFAULT_SEED;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FaultSchedule schedule = createSchedule();
    LabDirectory lab = location.openLab();
    List<Integer> members = lab.getHostMembers(host);
    Checks.checkArgument(
        lab.getLocalMembers().containsAll(members),
        "the replicas have never run in %s; run 'tierlog lab up' first",
        lab.getRoot());
    try (FaultRunner runner =
        FaultRunner.createForMembers(lab, schedule, members, seed, output::printProgress)) {
      double startDelayS = computeStartDelayS();
      runner.start(System.nanoTime() + Math.round(startDelayS * 1e9));
      runner.waitUntilDone(
          scheduleFile == null || durationS == null
              ? Long.MAX_VALUE
              : Math.round((startDelayS + durationS) * 1e9));
      List<FaultResult> results = runner.finish().stream().map(FaultResult::create).toList();
      output.printResult(
          Map.of("faults", results),
          () -> String.join("\n", results.stream().map(FaultResult::formatText).toList()));
    }
    return ExitCodes.SUCCESS;
  }

  private FaultSchedule createSchedule() throws IOException {
    Checks.checkArgument(
        durationS == null || durationS >= 0,
        "--duration-s is %s, expected 0 or more",
        String.valueOf(durationS));
    if (scheduleFile != null && action == null) {
      return FaultSchedule.readFile(scheduleFile);
    }
    if (scheduleFile != null || action == null || selector == null || durationS == null) {
      throw new IllegalArgumentException(
          "expected either ACTION SELECTOR --duration-s S, or --schedule FILE");
    }
    return new FaultSchedule(
        List.of(new Fault(0, FaultAction.parse(action), FaultSelector.parse(selector), durationS)));
  }

  private double computeStartDelayS() {
    double delayS = startAtS == null ? 0 : startAtS - System.currentTimeMillis() / 1e3;
    Checks.checkArgument(
        Math.abs(delayS) <= MAX_START_DISTANCE_S,
        "--start-at is %.0f s from now, expected Unix seconds within one day of now",
        delayS);
    return delayS;
  }
}
