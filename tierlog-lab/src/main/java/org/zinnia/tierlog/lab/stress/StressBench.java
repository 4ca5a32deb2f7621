package org.zinnia.tierlog.lab.stress;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.bench.Bench;
import org.zinnia.tierlog.lab.bench.BenchOptions;
import org.zinnia.tierlog.lab.bench.BenchResult;
import org.zinnia.tierlog.lab.bench.Load;
import org.zinnia.tierlog.lab.cluster.LabCreator;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LabLauncher;
import org.zinnia.tierlog.lab.cluster.LabOptions;
import org.zinnia.tierlog.lab.cluster.LaunchOptions;
import org.zinnia.tierlog.lab.cluster.MeasuredProcess;
import org.zinnia.tierlog.lab.cluster.ProcessId;
import org.zinnia.tierlog.lab.cluster.ReplicaProcesses;
import org.zinnia.tierlog.lab.cluster.TemporaryLab;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.fault.FaultSchedule;
import org.zinnia.tierlog.lab.history.CheckReport;
import org.zinnia.tierlog.lab.history.HistoryChecker;
import org.zinnia.tierlog.lab.history.HistoryReader;
import org.zinnia.tierlog.lab.history.LabLogs;
import org.zinnia.tierlog.lab.history.Promise;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.stress.StressCase.EpochChange;
import org.zinnia.tierlog.lab.stress.StressCase.Failure;
import org.zinnia.tierlog.lab.stress.StressCase.Followers;
import org.zinnia.tierlog.lab.stress.StressCase.LargeInstructions;
import org.zinnia.tierlog.lab.stress.StressCase.Layout;
import org.zinnia.tierlog.lab.stress.StressCase.Overload;
import org.zinnia.tierlog.lab.stress.StressCase.SmallBundles;
import org.zinnia.tierlog.lab.stress.StressCase.Stress;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.CommitteeAssignment;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;

/**
 * Runs cases, each in a temporary lab of its own.
 *
 * @param directory the parent of the labs
 * @param overloadFactor the offered multiple of the capacity in an overload
 */
public record StressBench(
    Path directory,
    NetworkProfile network,
    long seed,
    double overloadFactor,
    @Nullable Integer basePort,
    Consumer<String> progress) {
  /** Queues fill during the first seconds of an overload, which its figures omit. */
  private static final int OVERLOAD_TRANSIENT_S = 4;

  /** A fault also delays the instructions that are in flight at its start. */
  private static final int FAULT_LEAD_S = 2;

  /** Fixes the lab's intervals and timeouts, whatever the machine's size. */
  private static final double CORES_PER_REPLICA = 1;

  private static final int MEMBER_WINDOW_S = 10;
  private static final int DRAIN_S = 120;

  private record Run(BenchResult result, HistoryFigures figures, Path historyFile) {}

  public StressResult runCase(StressCase stressCase) throws IOException, InterruptedException {
    StressPlan plan = new StressPlan(stressCase, overloadFactor);
    try (TemporaryLab temporary = new TemporaryLab(directory, "tierlog-stress-")) {
      LabDirectory lab = startLab(temporary.getRoot(), plan);
      Run normal = runLoad(lab, plan.createNormalLoad(), FaultSchedule.EMPTY, 0, seed);
      Run stress =
          runLoad(
              lab, plan.createStressLoad(), plan.createFaults(), plan.getReaderCount(), seed + 1);
      new LabLauncher(lab, progress).stopLab();
      progress.accept("checking the history");
      Genesis genesis = lab.getGenesis();
      CheckReport report =
          HistoryChecker.checkHistory(
              stress.historyFile(),
              CommitteeAssignment.assignCommittees(
                  Configuration.createFirst(genesis), genesis.seed()),
              new LabLogs(lab));
      report
          .violations()
          .forEach(violation -> progress.accept(violation.promise() + ": " + violation.message()));
      return createResult(plan, normal, stress, report);
    }
  }

  private LabDirectory startLab(Path root, StressPlan plan)
      throws IOException, InterruptedException {
    Layout layout = plan.stressCase().layout();
    Integer bandwidthMbitS = layout.bandwidthMbitS();
    Integer cpuCount = layout.cpuCount();
    LabDirectory lab =
        LabCreator.createLab(
            root,
            new LabOptions(
                layout.memberCount(),
                layout.committeeCount(),
                bandwidthMbitS == null ? network : network.withBandwidthMbitS(bandwidthMbitS),
                /* isEmulated= */ true,
                seed,
                plan.getEpochS(),
                /* retentionS= */ null,
                /* segmentMib= */ null,
                /* accountsPerMember= */ null,
                cpuCount == null ? CORES_PER_REPLICA : (double) cpuCount / layout.memberCount(),
                basePort,
                List.of(),
                /* application= */ null));
    // The cache takes half a minute to build, and matters only to a replica that starts under load.
    boolean usesAotCache =
        plan.stressCase().stress() instanceof Failure failure
            && (failure.action() == FaultAction.CRASH || failure.action() == FaultAction.CUT_POWER);
    new LabLauncher(lab, progress)
        .startLab(new LaunchOptions(null, null, List.of(), usesAotCache, null, null));
    if (cpuCount != null) {
      for (ProcessId id : new ReplicaProcesses(lab).findProcesses(lab.getMembers())) {
        MeasuredProcess replica = new MeasuredProcess(id);
        replica.pinThreads(replica.readAllowedCpus().stream().limit(cpuCount).toList());
      }
    }
    return lab;
  }

  private Run runLoad(
      LabDirectory lab, Load load, FaultSchedule faults, int readerCount, long loadSeed)
      throws IOException, InterruptedException {
    Path historyFile = lab.getRoot().resolve("history-" + loadSeed + ".jsonl");
    BenchResult result =
        Bench.runBench(
            lab,
            new BenchOptions(
                load,
                /* warmUpS= */ 0,
                BenchOptions.DEFAULT_ZIPF_EXPONENT,
                loadSeed,
                /* isFifo= */ false,
                /* waitsForOutcomes= */ false,
                faults,
                readerCount,
                DRAIN_S,
                historyFile,
                /* shard= */ null,
                /* startAt= */ null),
            progress);
    Checks.checkState(result.faultErrors().isEmpty(), "a fault failed: %s", result.faultErrors());
    HistoryFigures figures = new HistoryFigures();
    new HistoryReader(lab.getMemberCount())
        .readEvents(historyFile, (event, _) -> figures.addEvent(event));
    return new Run(result, figures, historyFile);
  }

  private static StressResult createResult(
      StressPlan plan, Run normal, Run stress, CheckReport report) {
    IntPredicate members = member -> plan.isMeasured(member) && !report.liars().contains(member);
    Stress kind = plan.stressCase().stress();
    int startS = StressPlan.START_S + (kind instanceof Overload ? OVERLOAD_TRANSIENT_S : 0);
    List<Integer> faultyMembers =
        kind instanceof Failure ? stress.result().faults().getFirst().members() : List.of();
    long lateCount = report.violationCounts().getOrDefault(Promise.P4, 0L);
    return new StressResult(
        plan.stressCase().name(),
        Stream.of(normal.result(), stress.result())
            .mapToLong(result -> result.offeredCount() - result.savedCount())
            .sum(),
        report.violationCounts().values().stream().mapToLong(Long::longValue).sum() - lateCount,
        lateCount,
        stress.result().depositions().stream()
            .filter(deposition -> !faultyMembers.contains(deposition.leader()))
            .count(),
        stress.result().failoverCount(),
        stress.result().sendLagP99Ms(),
        normal.figures().computeP99Ms(members, StressPlan.WARM_UP_S, Integer.MAX_VALUE),
        stress.figures().computeP99Ms(members, startS, plan.getEndS()),
        stress.figures().computeWorstP99Ms(List.of(members), StressPlan.START_S - FAULT_LEAD_S, 1),
        computeOwnFigures(plan, stress, members, startS));
  }

  private static Map<String, @Nullable Double> computeOwnFigures(
      StressPlan plan, Run stress, IntPredicate members, int startS) {
    StressCase stressCase = plan.stressCase();
    Layout layout = stressCase.layout();
    HistoryFigures history = stress.figures();
    int endS = plan.getEndS();
    Map<String, @Nullable Double> figures = new LinkedHashMap<>();
    switch (stressCase.stress()) {
      case Overload _ -> {
        figures.put("goodput_per_s", history.computeReceiptsPerS(startS, endS));
        figures.put("drain_per_s", history.computeReceiptsPerS(endS, 2 * endS - startS));
      }
      case Followers _ -> {
        double linkPerS =
            Objects.requireNonNull(layout.bandwidthMbitS())
                * 1e6
                / Byte.SIZE
                / Load.DEFAULT_PAYLOAD_BYTES;
        double sparePerS = layout.memberCount() * (linkPerS - stressCase.ratePerS());
        figures.put(
            "follower_percent_of_spare",
            100 * history.computeReadEntriesPerS(startS, endS) / sparePerS);
      }
      case Failure _ -> {
        List<IntPredicate> eachMember =
            IntStream.range(0, layout.memberCount())
                .filter(members)
                .<IntPredicate>mapToObj(member -> other -> other == member)
                .toList();
        figures.put(
            "worst_member_window_p99_ms",
            history.computeWorstP99Ms(eachMember, startS, MEMBER_WINDOW_S));
        figures.put(
            "backlog_s", history.computeBacklogS(stress.result().faults().getFirst().endUs()));
        figures.put("backlog_from_schedule_s", history.computeBacklogS(endS * 1_000_000L));
        figures.put(
            "recovered_p99_ms",
            history.computeP99Ms(members, endS + StressPlan.RECOVERY_S, Integer.MAX_VALUE));
      }
      case LargeInstructions _, SmallBundles _, EpochChange _ -> {}
    }
    return figures;
  }
}
