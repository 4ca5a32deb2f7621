package org.zinnia.tierlog.lab.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.zinnia.tierlog.core.ReplicaStatus;
import org.zinnia.tierlog.lab.bench.ZipfDistribution;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.LoadClient;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.Processor;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.invariant.LogsAgree;
import org.zinnia.tierlog.lab.simulation.invariant.NoFalseAccusation;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.log.BundleHeader;

/** Runs a {@link LoadScenario}, and measures latency and the traffic of each honest replica. */
public final class LoadSimulation {
  private static final int START_MS = 2000;

  /** The rate rises during the first half of this time. */
  private static final int WARM_UP_MS = 7000;

  /** The load goes on after the measurement until all of that is saved, for this long at most. */
  private static final int MAX_DRAIN_MS = 5000;

  private static final int SPLIT_MS = 10_000;
  private static final int LATENCY_BOUND_MS = 2000;
  private static final double ZIPF_EXPONENT = 1.2;

  private static final int MEAN_PAUSE_GAP_MS = 5000;
  private static final int MAX_PAUSE_MS = 100;

  /** One pause in this many can be {@link #MAX_LONG_PAUSE_MS} long. */
  private static final int LONG_PAUSE_PERIOD = 50;

  private static final int MAX_LONG_PAUSE_MS = 700;
  private static final int MAX_DETECTION_MS = 100;

  private final LoadScenario scenario;
  private final long seed;
  private final SimulatedLiars liars;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final StageTimer stageTimer;

  /** Apart from the cluster's, so that load and pauses do not depend on the protocol. */
  private final RandomGenerator random;

  private final ZipfDistribution memberRanks;
  private final List<LoadClient> clients = new ArrayList<>();
  private final Map<Machine, Long> storedBytes = new HashMap<>();

  /** By the second of the measurement in which the instruction was created. */
  private final List<Histogram> latenciesMs;

  /** By member: the measured instructions that are unsaved, by creation time. */
  private final List<Map<Long, Integer>> unsavedCounts = new ArrayList<>();

  private final List<Histogram> memberLatenciesMs = new ArrayList<>();

  /** By the second of the measurement in which the instructions were saved. */
  private final long[] savedCounts;

  private double instructionCredit;

  /**
   * The least, the median, the 90th percentile and the greatest, of the running honest replicas.
   */
  public record Spread(double min, double p50, double p90, double max) {}

  /**
   * What one run measured.
   *
   * @param p99BySecondMs of the instructions created in each second after the fault
   * @param savedMegabytesBySecond in each second after the fault
   * @param fairP99Ms of the members that offer at most an equal share of what is saved
   * @param latePercent of the instructions, that took more than 2 s
   * @param unsavedPercent of the instructions; each has its age at the end as its latency
   * @param duplicatePercent the batch bytes that were received and not stored, of those stored
   * @param pulledPercent the batch bytes that were pulled, of those stored
   */
  public record Result(
      LoadScenario.Fault fault,
      long seed,
      long p50Ms,
      long p99Ms,
      List<Long> p99BySecondMs,
      List<Double> savedMegabytesBySecond,
      long fairP99Ms,
      double latePercent,
      double unsavedPercent,
      double duplicatePercent,
      double pulledPercent,
      Spread uploadMegabytesPerS,
      Spread cpuPercent,
      Map<StageTimer.Stage, StageTimer.Latency> stages) {}

  public LoadSimulation(LoadScenario scenario, long seed) {
    ClusterSpec spec =
        ClusterSpec.create(scenario.memberCount(), scenario.committeeCount(), scenario.network())
            .withLeaderRegion();
    if (scenario.fault() == LoadScenario.Fault.END_EPOCH) {
      spec = spec.withEpochDurationMs(Machine.START_UNIX_TIME_MS + START_MS + WARM_UP_MS);
    }
    this.scenario = scenario;
    this.seed = seed;
    this.liars = new SimulatedLiars(createLiarPlan(scenario.fault()), spec, seed);
    this.cluster = new Cluster(liars.getSpec(), seed);
    this.scheduler = cluster.getScheduler();
    this.stageTimer = new StageTimer(scheduler);
    this.random = new SplittableRandom(-seed);
    this.memberRanks = new ZipfDistribution(scenario.memberCount(), ZIPF_EXPONENT);
    this.latenciesMs =
        IntStream.range(0, scenario.durationS()).mapToObj(_ -> new Histogram(3)).toList();
    this.savedCounts = new long[scenario.durationS()];
    double spread = scenario.capacitySpreadPercent() / 100.0;
    cluster.limitProcessors(
        () -> scenario.capacityMegabytesPerS() * random.nextDouble(1 - spread, 1 + spread));
    cluster.addObserver(stageTimer);
    cluster.addObserver(new LogsAgree());
    cluster.addObserver(new NoFalseAccusation());
    cluster.addObserver(
        new Observer() {
          @Override
          public void onProposalAppended(Machine machine, Proposal proposal) {
            if (!proposal.getEngine().isTopLayer()
                && cluster.getValidators(proposal.getEngine()).getLeader(proposal.getView())
                    != machine.getMember()) {
              storedBytes.merge(machine, (long) proposal.getBatch().byteCount(), Long::sum);
            }
          }
        });
  }

  private static LiarPlan createLiarPlan(LoadScenario.Fault fault) {
    return switch (fault) {
      case WITHHOLD_THIRD -> new LiarPlan(List.of(Lie.WITHHOLD_DATA), LiarPlan.Placement.EVEN);
      case EQUIVOCATE_PACKED -> new LiarPlan(List.of(Lie.EQUIVOCATE), LiarPlan.Placement.PACKED);
      default -> LiarPlan.NONE;
    };
  }

  public Cluster getCluster() {
    return cluster;
  }

  public Result runLoad() {
    cluster.getMachines().forEach(Machine::startProcess);
    scheduler.runFor(START_MS);
    for (Machine machine : cluster.getMachines()) {
      int member = machine.getMember();
      clients.add(cluster.addLoadClient(member, this::onSaved));
      unsavedCounts.add(new HashMap<>());
      memberLatenciesMs.add(new Histogram(3));
      schedulePause(machine);
    }
    createInstructions();
    scheduler.runFor(WARM_UP_MS);

    applyFault();
    List<Machine> measured =
        cluster.getHonestMachines().stream().filter(each -> each.getStatus() != null).toList();
    List<Processor.Usage> before =
        measured.stream().map(machine -> machine.getProcessor().getUsage()).toList();
    storedBytes.clear();
    scheduler.runFor(1000L * scenario.durationS());
    List<Processor.Usage> usages =
        IntStream.range(0, measured.size())
            .mapToObj(i -> measured.get(i).getProcessor().getUsage().subtract(before.get(i)))
            .toList();
    long storedByteCount = measured.stream().mapToLong(m -> storedBytes.getOrDefault(m, 0L)).sum();
    scheduler.runUntil(() -> unsavedCounts.stream().allMatch(Map::isEmpty), MAX_DRAIN_MS);
    return createResult(usages, Math.max(1, storedByteCount));
  }

  private void applyFault() {
    ReplicaStatus status = Objects.requireNonNull(cluster.getMachines().getFirst().getStatus());
    List<Integer> victims =
        switch (scenario.fault()) {
          case KILL_TOP_LEADER -> List.of(status.topLayerLeader());
          case KILL_LANE_LEADERS -> status.laneLeaders();
          case KILL_THIRD, SILENCE_THIRD, HEAL_SPLIT ->
              LiarPlan.placeMembers(LiarPlan.Placement.EVEN, cluster.getLatestEpoch(), random);
          case NONE, WITHHOLD_THIRD, EQUIVOCATE_PACKED, END_EPOCH -> List.of();
        };
    liars.setLying(true);
    cluster.reportMilestone(scenario.fault() + " " + victims);
    for (int victim : victims) {
      cluster.getMachines().get(victim).killProcess();
      if (scenario.fault() != LoadScenario.Fault.SILENCE_THIRD) {
        for (Machine peer : cluster.getMachines()) {
          scheduler.scheduleAfter(
              random.nextInt(MAX_DETECTION_MS / 2, MAX_DETECTION_MS),
              () -> peer.reportConnectionLost(victim));
        }
      }
    }
    if (scenario.fault() == LoadScenario.Fault.HEAL_SPLIT) {
      runSplit();
    }
  }

  private void runSplit() {
    List<Machine> machines = cluster.getMachines();
    List<Machine> first = machines.subList(0, machines.size() / 2);
    List<Machine> second = machines.subList(first.size(), machines.size());
    List<Runnable> healActions =
        List.of(
            cluster.getNetwork().blockLinks(first, second),
            cluster.getNetwork().blockLinks(second, first));
    scheduler.runFor(SPLIT_MS);
    healActions.forEach(Runnable::run);
  }

  /** Creates the instructions of one millisecond. */
  private void createInstructions() {
    long nowMs = scheduler.getNowMs();
    double rateFraction = Math.min(1, 2.0 * (nowMs - START_MS) / WARM_UP_MS);
    instructionCredit +=
        rateFraction * scenario.loadMegabytesPerS() * 1000 / LoadClient.INSTRUCTION_BYTES;
    for (; instructionCredit >= 1; instructionCredit--) {
      int member = memberRanks.drawRank(random);
      clients.get(member).createInstruction();
      if (isMeasured(nowMs)) {
        unsavedCounts.get(member).merge(nowMs, 1, Integer::sum);
      }
    }
    scheduler.scheduleAfter(1, this::createInstructions);
  }

  private void schedulePause(Machine machine) {
    long gapMs = (long) (MEAN_PAUSE_GAP_MS * random.nextExponential());
    int pauseMs =
        random.nextInt(random.nextInt(LONG_PAUSE_PERIOD) == 0 ? MAX_LONG_PAUSE_MS : MAX_PAUSE_MS);
    scheduler.scheduleAfter(gapMs, () -> machine.setPaused(true));
    scheduler.scheduleAfter(
        gapMs + pauseMs,
        () -> {
          machine.setPaused(false);
          schedulePause(machine);
        });
  }

  private void onSaved(BundleHeader bundle, long creationMs, long sealedMs) {
    int member = bundle.stream().member();
    if (isMeasured(scheduler.getNowMs())) {
      savedCounts[(int) getSecond(scheduler.getNowMs())]++;
    }
    if (isMeasured(creationMs)) {
      unsavedCounts
          .get(member)
          .computeIfPresent(creationMs, (_, count) -> count == 1 ? null : count - 1);
      recordLatency(member, creationMs, 1);
      stageTimer.recordInstruction(bundle, creationMs, sealedMs);
    }
  }

  private void recordLatency(int member, long creationMs, int count) {
    memberLatenciesMs.get(member).recordValueWithCount(scheduler.getNowMs() - creationMs, count);
    latenciesMs
        .get((int) getSecond(creationMs))
        .recordValueWithCount(scheduler.getNowMs() - creationMs, count);
  }

  private boolean isMeasured(long creationMs) {
    return getSecond(creationMs) >= 0 && getSecond(creationMs) < scenario.durationS();
  }

  private long getSecond(long timeMs) {
    int outageMs = scenario.fault() == LoadScenario.Fault.HEAL_SPLIT ? SPLIT_MS : 0;
    return Math.floorDiv(timeMs - START_MS - WARM_UP_MS - outageMs, 1000);
  }

  private long computeFairP99Ms() {
    long shareCount = Arrays.stream(savedCounts).sum() / scenario.memberCount();
    Histogram fair = new Histogram(3);
    memberLatenciesMs.stream()
        .filter(latencies -> latencies.getTotalCount() <= shareCount)
        .forEach(fair::add);
    return fair.getValueAtPercentile(99);
  }

  private Result createResult(List<Processor.Usage> usages, long storedByteCount) {
    long unsavedCount = 0;
    for (int member = 0; member < unsavedCounts.size(); member++) {
      for (Map.Entry<Long, Integer> unsaved : unsavedCounts.get(member).entrySet()) {
        recordLatency(member, unsaved.getKey(), unsaved.getValue());
        unsavedCount += unsaved.getValue();
      }
    }
    Histogram total = new Histogram(3);
    latenciesMs.forEach(total::add);
    long receivedBytes = usages.stream().mapToLong(Processor.Usage::receivedBatchBytes).sum();
    return new Result(
        scenario.fault(),
        seed,
        total.getValueAtPercentile(50),
        total.getValueAtPercentile(99),
        latenciesMs.stream().map(second -> second.getValueAtPercentile(99)).toList(),
        Arrays.stream(savedCounts)
            .mapToObj(count -> count * LoadClient.INSTRUCTION_BYTES / 1e6)
            .toList(),
        computeFairP99Ms(),
        100 - total.getPercentileAtOrBelowValue(LATENCY_BOUND_MS),
        100.0 * unsavedCount / total.getTotalCount(),
        100.0 * Math.max(0, receivedBytes - storedByteCount) / storedByteCount,
        100.0 * usages.stream().mapToLong(Processor.Usage::pulledBytes).sum() / storedByteCount,
        computeSpread(usages, usage -> usage.sentBytes() / 1e6 / scenario.durationS()),
        computeSpread(usages, usage -> usage.busyMs() / 10.0 / scenario.durationS()),
        stageTimer.computeLatencies());
  }

  private static Spread computeSpread(
      List<Processor.Usage> usages, ToDoubleFunction<Processor.Usage> function) {
    double[] values = usages.stream().mapToDouble(function).toArray();
    Arrays.sort(values);
    int count = values.length;
    return new Spread(values[0], values[count / 2], values[count * 9 / 10], values[count - 1]);
  }
}
