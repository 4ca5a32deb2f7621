package org.zinnia.tierlog.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.bench.ZipfDistribution;
import org.zinnia.tierlog.lab.fault.PausePattern;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.LoadClient;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.cluster.Usage;
import org.zinnia.tierlog.lab.simulation.invariant.LogsAgree;
import org.zinnia.tierlog.lab.simulation.invariant.NoFalseAccusation;
import org.zinnia.tierlog.lab.simulation.invariant.RoundsEndByRule;
import org.zinnia.tierlog.ordering.block.TopLayer;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.BundleHeader;

/** Runs a {@link LoadScenario}: the load, the fault and its end. */
public final class LoadSimulation {
  private static final int START_MS = 2000;

  /** The measurement starts this long before the fault. */
  private static final int LEAD_S = 1;

  /** The load goes on after the measurement until all of that is saved, for this long at most. */
  private static final int MAX_DRAIN_MS = 10_000;

  private static final int LATENCY_BOUND_MS = 2000;
  private static final double ZIPF_EXPONENT = 1.2;
  private static final int MEAN_PAUSE_GAP_MS = 5000;
  private static final int MAX_PAUSE_MS = 100;

  /** One pause in this many can be {@link #MAX_LONG_PAUSE_MS} long. */
  private static final int LONG_PAUSE_PERIOD = 50;

  private static final int MAX_LONG_PAUSE_MS = 700;
  private static final double BUSY_HOST_SLOWDOWN = 1.4;
  private static final double MEDIAN_UPLOAD_MBIT_S = 1920;
  private static final int SLOW_SYNC_MS = 250;
  private static final double THROTTLED_FRACTION = 0.1;

  private final LoadScenario scenario;
  private final long seed;
  private final long faultStartMs;
  private final long faultEndMs;
  private final List<Integer> faultyMembers;
  private final SimulatedLiars liars;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final StageTimer stageTimer;
  private final LeaderChangeLog leaderChanges;
  private final TrafficMeter trafficMeter;
  private final LatencyRecorder latencies;

  /** Apart from the cluster's, so that load and pauses do not depend on the protocol. */
  private final RandomGenerator random;

  private final ZipfDistribution memberRanks;
  private final List<LoadClient> clients = new ArrayList<>();
  private final List<Integer> busiestEntryReplicas = new ArrayList<>();
  private double instructionCredit;

  public LoadSimulation(LoadScenario scenario, long seed) {
    LoadFault fault = scenario.fault();
    this.scenario = scenario;
    this.seed = seed;
    this.faultStartMs = START_MS + 1000L * scenario.warmUpS();
    this.faultEndMs = faultStartMs + 1000L * scenario.faultS();
    ClusterSpec spec =
        ClusterSpec.create(scenario.memberCount(), scenario.committeeCount(), scenario.network())
            .withLeaderRegion();
    if (fault.action() == LoadFault.Action.END_EPOCH) {
      spec = spec.withEpochDurationMs(Machine.START_UNIX_TIME_MS + faultStartMs);
    }
    Epoch epoch = Epoch.createFirst(SimulatedKeys.createGenesis(spec, seed), SimulatedKeys.CRYPTO);
    this.faultyMembers = fault.selectMembers(epoch, new SplittableRandom(~seed));
    this.liars =
        fault.lie() == null
            ? new SimulatedLiars(List.of(), List.of(), spec)
            : new SimulatedLiars(List.of(fault.lie()), faultyMembers, spec);
    this.cluster = new Cluster(liars.getSpec(), seed);
    this.scheduler = cluster.getScheduler();
    this.stageTimer = new StageTimer(scheduler);
    this.leaderChanges = new LeaderChangeLog(cluster);
    this.trafficMeter = new TrafficMeter(cluster, faultyMembers);
    this.latencies =
        new LatencyRecorder(
            scenario.memberCount(),
            faultStartMs - 1000L * LEAD_S,
            LEAD_S + scenario.faultS() + scenario.recoveryS(),
            fault.action().getOutageS() > 0 ? faultEndMs : 0);
    this.random = new SplittableRandom(-seed);
    this.memberRanks = new ZipfDistribution(scenario.memberCount(), ZIPF_EXPONENT);
    double spread = scenario.capacitySpreadPercent() / 100.0;
    double capacity =
        scenario.capacityMegabytesPerS() / (scenario.hasBusyHosts() ? BUSY_HOST_SLOWDOWN : 1);
    cluster.limitProcessors(() -> capacity * random.nextDouble(1 - spread, 1 + spread));
    cluster.getMachines().forEach(this::restoreUpload);
    List.of(
            stageTimer,
            leaderChanges,
            trafficMeter,
            new LogsAgree(),
            new NoFalseAccusation(),
            new RoundsEndByRule(cluster))
        .forEach(cluster::addObserver);
  }

  public Cluster getCluster() {
    return cluster;
  }

  public LoadResult runLoad() {
    cluster.getMachines().forEach(Machine::startProcess);
    scheduler.runFor(START_MS);
    for (Machine machine : cluster.getMachines()) {
      clients.add(cluster.addLoadClient(machine.getMember(), this::onSaved));
      schedulePause(machine);
    }
    if (scenario.hasBusyHosts()) {
      startPauses(cluster.getMachines(), PausePattern.STALL, Long.MAX_VALUE);
    }
    createInstructions();
    scheduler.scheduleAt(faultStartMs, () -> setFault(true));
    if (scenario.recoveryS() > 0) {
      scheduler.scheduleAt(faultEndMs, () -> setFault(false));
    }
    scheduler.runFor(1000L * (scenario.warmUpS() - LEAD_S));
    trafficMeter.takeSample();
    List<LoadResult.Traffic> traffic = new ArrayList<>();
    for (int second = -LEAD_S; second < scenario.faultS() + scenario.recoveryS(); second++) {
      scheduler.runFor(1000);
      traffic.add(trafficMeter.takeSample());
      busiestEntryReplicas.add(clients.getFirst().getEntryReplica());
    }
    // The backlog of an overload takes many times its duration to drain.
    boolean isOverloaded = scenario.getFaultLoadMegabytesPerS() > scenario.loadMegabytesPerS();
    scheduler.runUntil(latencies::isAllSaved, isOverloaded ? 2 * LATENCY_BOUND_MS : MAX_DRAIN_MS);
    return createResult(traffic);
  }

  private void setFault(boolean isActive) {
    cluster.reportMilestone(
        (isActive ? "start " : "end ") + scenario.fault() + " " + faultyMembers);
    List<Machine> machines = cluster.getMachines();
    List<Machine> targets = faultyMembers.stream().map(machines::get).toList();
    switch (scenario.fault().action()) {
      case NONE, END_EPOCH, OVERLOAD_2X, OVERLOAD_5X -> {}
      case CRASH -> targets.forEach(isActive ? Machine::killProcess : Machine::startProcess);
      case CUT_POWER -> machines.forEach(isActive ? Machine::cutPower : Machine::startProcess);
      case PAUSE -> targets.forEach(isActive ? Machine::beginPause : Machine::endPause);
      case SLOW_DISK ->
          targets.forEach(machine -> machine.setMinSyncMs(isActive ? SLOW_SYNC_MS : 0));
      case THROTTLE_UPLOAD ->
          targets.forEach(isActive ? this::throttleUpload : this::restoreUpload);
      case THROTTLE_CPU, STALL -> {
        if (isActive) {
          startPauses(
              targets,
              PausePattern.valueOf(scenario.fault().action().name()),
              scenario.recoveryS() > 0 ? faultEndMs : Long.MAX_VALUE);
        }
      }
      case TRIPLE_ROUND_TRIPS -> cluster.getNetwork().setDelayFactor(isActive ? 3 : 1);
      case LIE -> liars.setLying(isActive);
      case SPLIT -> {
        if (isActive) {
          targets.forEach(Machine::killProcess);
          List<Machine> first = machines.subList(0, machines.size() / 2);
          List<Machine> second = machines.subList(first.size(), machines.size());
          scheduler.scheduleAt(faultEndMs, cluster.getNetwork().blockLinks(first, second));
          scheduler.scheduleAt(faultEndMs, cluster.getNetwork().blockLinks(second, first));
        }
      }
    }
  }

  /** On the measured machines, upload rates differ by about the square of their processors. */
  private void restoreUpload(Machine machine) {
    double speed = machine.getProcessor().getMegabytesPerS() / scenario.capacityMegabytesPerS();
    cluster
        .getNetwork()
        .limitUpload(
            machine,
            Objects.requireNonNullElse(
                scenario.network().bandwidthMbitS(), MEDIAN_UPLOAD_MBIT_S * speed * speed));
  }

  private void throttleUpload(Machine machine) {
    // The ramp makes the warm-up equivalent to three quarters of its duration at the full rate.
    double bytesPerS =
        machine.getProcessor().getUsage().getCount(Usage.Counter.SENT_BYTES)
            / (0.75 * scenario.warmUpS());
    cluster.getNetwork().limitUpload(machine, THROTTLED_FRACTION * bytesPerS * Byte.SIZE / 1e6);
  }

  /** Creates the instructions of one millisecond. */
  private void createInstructions() {
    long nowMs = scheduler.getNowMs();
    boolean isFaultActive =
        nowMs >= faultStartMs && (nowMs < faultEndMs || scenario.recoveryS() == 0);
    double megabytesPerS =
        isFaultActive
            ? scenario.getFaultLoadMegabytesPerS()
            : scenario.loadMegabytesPerS()
                * Math.min(1, 2.0 * (nowMs - START_MS) / (faultStartMs - START_MS));
    instructionCredit += megabytesPerS * 1000 / LoadClient.INSTRUCTION_BYTES;
    for (; instructionCredit >= 1; instructionCredit--) {
      int member = memberRanks.drawRank(random);
      clients.get(member).createInstruction();
      latencies.onCreated(member, nowMs);
    }
    scheduler.scheduleAfter(1, this::createInstructions);
  }

  private void schedulePause(Machine machine) {
    long gapMs = (long) (MEAN_PAUSE_GAP_MS * random.nextExponential());
    int pauseMs =
        random.nextInt(random.nextInt(LONG_PAUSE_PERIOD) == 0 ? MAX_LONG_PAUSE_MS : MAX_PAUSE_MS);
    scheduler.scheduleAfter(gapMs, machine::beginPause);
    scheduler.scheduleAfter(
        gapMs + pauseMs,
        () -> {
          machine.endPause();
          schedulePause(machine);
        });
  }

  private void startPauses(List<Machine> machines, PausePattern pattern, long endMs) {
    machines.forEach(
        machine -> schedulePause(machine, pattern, pattern.drawFirstRunMs(random), endMs));
  }

  private void schedulePause(Machine machine, PausePattern pattern, long runMs, long endMs) {
    if (scheduler.getNowMs() + runMs < endMs) {
      scheduler.scheduleAfter(runMs, machine::beginPause);
      scheduler.scheduleAfter(
          runMs + pattern.drawPauseMs(random),
          () -> {
            machine.endPause();
            schedulePause(machine, pattern, pattern.drawRunMs(random), endMs);
          });
    }
  }

  private void onSaved(BundleHeader bundle, long creationMs, long sealedMs) {
    latencies.onSaved(bundle.stream().member(), creationMs, scheduler.getNowMs());
    if (latencies.isMeasured(creationMs)) {
      stageTimer.recordInstruction(bundle, creationMs, sealedMs);
    }
  }

  private LoadResult createResult(List<LoadResult.Traffic> traffic) {
    long unsavedCount = latencies.recordUnsaved(scheduler.getNowMs());
    List<LoadResult.Second> seconds =
        IntStream.range(0, traffic.size())
            .mapToObj(
                index ->
                    new LoadResult.Second(
                        index - LEAD_S,
                        latencies.summarizeSecond(index),
                        traffic.get(index),
                        busiestEntryReplicas.get(index)))
            .toList();
    List<LoadResult.LeaderChange> changes = leaderChanges.listChanges(faultStartMs);
    Usage usage =
        Usage.compute(
            counter ->
                traffic.stream()
                    .skip(LEAD_S)
                    .mapToLong(second -> second.mean().getCount(counter))
                    .sum());
    long storedBytes = Math.max(1, usage.getCount(Usage.Counter.STORED_BYTES));
    return new LoadResult(
        scenario.fault(),
        seed,
        latencies.computeP50Ms(),
        seconds.stream().mapToLong(second -> second.latencies().p99Ms()).max().orElseThrow(),
        seconds.stream().mapToLong(second -> second.latencies().smallP99Ms()).max().orElseThrow(),
        latencies.computeFairP99Ms(),
        latencies.computeWorstMemberP99Ms(member -> !faultyMembers.contains(member)),
        findEndS(
            seconds,
            second -> second.latencies().p99Ms() > LATENCY_BOUND_MS,
            scenario.fault().action().getOutageS()),
        findEndS(
            seconds,
            second -> second.traffic().maxLagBlocks() > TopLayer.CATCH_UP_BLOCKS,
            scenario.faultS()),
        unsavedCount,
        countDeposedHonestLeaders(changes, false),
        countDeposedHonestLeaders(changes, true),
        seconds.subList(LEAD_S + scenario.faultS() / 2, LEAD_S + scenario.faultS()).stream()
            .collect(Collectors.averagingDouble(second -> second.latencies().savedMegabytes())),
        100.0
            * Math.max(0, usage.getCount(Usage.Counter.RECEIVED_BYTES) - storedBytes)
            / storedBytes,
        100.0 * usage.getCount(Usage.Counter.PULLED_BYTES) / storedBytes,
        faultyMembers,
        seconds,
        changes,
        stageTimer.computeLatencies());
  }

  /**
   * Returns from when on no second meets {@code condition}, counted from {@code originS}, or null
   * if the last one does.
   */
  private static @Nullable Integer findEndS(
      List<LoadResult.Second> seconds, Predicate<LoadResult.Second> condition, int originS) {
    int lastSecond =
        seconds.stream().filter(condition).mapToInt(LoadResult.Second::number).max().orElse(-1);
    return lastSecond == seconds.getLast().number() ? null : Math.max(0, lastSecond + 1 - originS);
  }

  private long countDeposedHonestLeaders(
      List<LoadResult.LeaderChange> changes, boolean isTopLayer) {
    return changes.stream()
        .filter(
            change ->
                change.engine().isTopLayer() == isTopLayer
                    && !change.isTransfer()
                    && !faultyMembers.contains(change.previousLeader()))
        .count();
  }
}
