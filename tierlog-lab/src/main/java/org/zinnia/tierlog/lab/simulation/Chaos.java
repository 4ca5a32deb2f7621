package org.zinnia.tierlog.lab.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedNetwork;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * Injects a scenario's faults at random times, each undone by the end of the period. Any number of
 * machines may crash or be cut off. Only the <em>expendable</em> ones may lose their disk or stay
 * down: at most f of each committee, in every epoch.
 */
final class Chaos {
  private static final int MAX_CLOCK_SKEW_MS = 30_000;
  private static final int MAX_FAULT_MS = 8000;
  private static final int MAX_HANG_MS = 30_000;
  private static final int MAX_SYNC_MS = 1500;
  private static final int MAX_EXECUTION_MS = 800;
  private static final int MAX_DISK_OPERATIONS = 24;

  private final Cluster cluster;
  private final Scenario scenario;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final List<Machine> expendableMachines;
  private long endMs;

  Chaos(Cluster cluster, Scenario scenario) {
    this.cluster = cluster;
    this.scenario = scenario;
    this.scheduler = cluster.getScheduler();
    this.network = cluster.getNetwork();
    this.random = cluster.getRandom();
    this.expendableMachines = chooseExpendableMachines();
  }

  List<Machine> getExpendableMachines() {
    return expendableMachines;
  }

  /** Runs the period of faults, and returns when all have been undone. */
  void runFaults() {
    endMs = scheduler.getNowMs() + scenario.chaosMs();
    if (!scenario.faultKinds().isEmpty()) {
      scheduleNextFault();
    }
    scheduler.runFor(scenario.chaosMs() + 1L);
  }

  private void scheduleNextFault() {
    long timeMs = scheduler.getNowMs() + random.nextInt(2 * scenario.meanFaultIntervalMs());
    if (timeMs < endMs) {
      scheduler.scheduleAt(
          timeMs,
          () -> {
            injectFault(pickValue(scenario.faultKinds()));
            scheduleNextFault();
          });
    }
  }

  private void injectFault(FaultKind kind) {
    boolean losesDisk = kind == FaultKind.WIPED_DISK || kind == FaultKind.ROLLED_BACK_DISK;
    List<Machine> targets = losesDisk ? pickSubset(expendableMachines, 1) : chooseTargets();
    int maxFaultMs = kind == FaultKind.HUNG_DISK ? MAX_HANG_MS : MAX_FAULT_MS;
    long undoMs =
        Math.min(endMs, scheduler.getNowMs() + random.nextInt(1 + random.nextInt(maxFaultMs)));
    String description = kind + " of " + targets.stream().map(Machine::getMember).sorted().toList();
    cluster.reportMilestone(description + " until " + undoMs);
    Runnable undo = applyFault(kind, targets, undoMs);
    scheduler.scheduleAt(
        undoMs,
        () -> {
          cluster.reportMilestone("end of " + description);
          undo.run();
        });
  }

  /** Starts a fault, and returns the action that ends it. */
  private Runnable applyFault(FaultKind kind, List<Machine> targets, long undoMs) {
    List<Machine> others =
        cluster.getMachines().stream().filter(machine -> !targets.contains(machine)).toList();
    return switch (kind) {
      case LOSS -> {
        network.setLossProbability(pickValue(List.of(0.01, 0.1, 0.3, 0.6)));
        yield () -> network.setLossProbability(0);
      }
      case PARTITION -> {
        List<Runnable> undos =
            List.of(network.blockLinks(targets, others), network.blockLinks(others, targets));
        yield () -> undos.forEach(Runnable::run);
      }
      case ONE_WAY_PARTITION ->
          random.nextBoolean()
              ? network.blockLinks(targets, cluster.getMachines())
              : network.blockLinks(cluster.getMachines(), targets);
      case STALL -> {
        boolean isOutbound = random.nextBoolean();
        network.stallConnections(
            isOutbound ? targets : cluster.getMachines(),
            isOutbound ? cluster.getMachines() : targets,
            pickValue(List.of(TrafficClass.values())),
            undoMs);
        yield () -> {};
      }
      case PAUSE ->
          applyToEach(
              targets, machine -> machine.setPaused(true), machine -> machine.setPaused(false));
      case CRASH -> applyToEach(targets, Machine::killProcess, Machine::startProcess);
      case POWER_CUT ->
          applyToEach(
              targets,
              random.nextBoolean()
                  ? Machine::cutPower
                  : machine -> machine.cutPowerAfter(random.nextInt(MAX_DISK_OPERATIONS)),
              machine -> {
                machine.cutPower();
                machine.startProcess();
              });
      case WIPED_DISK -> applyToEach(targets, Machine::wipeDisk, Machine::startProcess);
      case ROLLED_BACK_DISK ->
          applyToEach(
              targets,
              random.nextInt(4) == 0 ? Machine::killProcess : Machine::backUpDisk,
              machine -> {
                machine.rollBackDisk();
                machine.startProcess();
              });
      case SLOW_SYNC ->
          applyToEach(
              targets,
              machine -> machine.setExtraSyncMs(random.nextInt(MAX_SYNC_MS)),
              machine -> machine.setExtraSyncMs(0));
      case SLOW_EXECUTION ->
          applyToEach(
              targets,
              machine -> machine.setExtraExecutionMs(random.nextInt(MAX_EXECUTION_MS)),
              machine -> machine.setExtraExecutionMs(0));
      case HUNG_DISK ->
          applyToEach(
              targets, machine -> machine.setDiskHung(true), machine -> machine.setDiskHung(false));
      case CLOCK_SKEW ->
          applyToEach(
              targets,
              machine ->
                  machine.setClockSkewMs(random.nextInt(-MAX_CLOCK_SKEW_MS, MAX_CLOCK_SKEW_MS + 1)),
              _ -> {});
    };
  }

  private static Runnable applyToEach(
      List<Machine> targets, Consumer<Machine> fault, Consumer<Machine> undo) {
    targets.forEach(fault);
    return () -> targets.forEach(undo);
  }

  /** Favours leaders and whole committees, whose loss a uniform choice would seldom cause. */
  private List<Machine> chooseTargets() {
    List<Machine> machines = cluster.getMachines();
    ReplicaStatus status = pickValue(machines).getStatus();
    return switch (random.nextInt(status == null ? 5 : 8)) {
      case 0 -> pickSubset(machines, 1);
      case 1 -> pickSubset(machines, Quorums.getFaultTolerance(machines.size()));
      case 2 -> pickSubset(machines, 1 + random.nextInt(machines.size()));
      case 3 -> machines;
      case 4 -> getMachines(pickValue(cluster.getLatestEpoch().getCommittees()));
      case 5 -> List.of(machines.get(pickValue(Objects.requireNonNull(status).laneLeaders())));
      default -> List.of(machines.get(Objects.requireNonNull(status).topLayerLeader()));
    };
  }

  /**
   * If committees are reshuffled during the run, all expendable machines may meet in the smallest.
   */
  private List<Machine> chooseExpendableMachines() {
    List<ValidatorSet> committees = cluster.getEpoch(0).getCommittees();
    List<Machine> liars =
        cluster.getMachines().stream().filter(machine -> !machine.isHonest()).toList();
    if (!liars.isEmpty()) {
      // They have used up the fault budget.
      return pickSubset(
          liars, Math.min(liars.size(), Quorums.getFaultTolerance(committees.getLast().getSize())));
    }
    if (cluster.getSpec().hasGovernance()
        || cluster.getSpec().hasObservers()
        || cluster.getSpec().parameters().epochDurationMs() < Duration.ofHours(1).toMillis()) {
      return pickSubset(
          cluster.getMachines(), Quorums.getFaultTolerance(committees.getLast().getSize()));
    }
    return committees.stream()
        .flatMap(
            committee ->
                pickSubset(getMachines(committee), Quorums.getFaultTolerance(committee.getSize()))
                    .stream())
        .toList();
  }

  private List<Machine> getMachines(ValidatorSet validators) {
    return validators.getMembers().stream().map(cluster.getMachines()::get).toList();
  }

  private List<Machine> pickSubset(List<Machine> machines, int count) {
    List<Machine> shuffled = new ArrayList<>(machines);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, count));
  }

  private <T> T pickValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
