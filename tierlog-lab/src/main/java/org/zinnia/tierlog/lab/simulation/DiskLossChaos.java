package org.zinnia.tierlog.lab.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.invariant.AllReplicasRecover;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Empties and restores the data directories of any machines, in any order, and cuts the power of
 * all in between. It runs beside {@link Chaos} and continues after it.
 */
public final class DiskLossChaos {
  /** How many data directories a run may lose, besides those of {@link Chaos}. */
  public enum Extent {
    NONE,
    /** Any number, while one member of every quorum is intact. Progress must resume. */
    RECOVERABLE,
    /** Any number, beside liars and rollbacks. Only safety is demanded. */
    UNLIMITED
  }

  private static final int MAX_INTERVAL_IN_BASE_TIMEOUTS = 16;
  private static final int EXTRA_PERIOD_IN_BASE_TIMEOUTS = 30;

  private final Cluster cluster;
  private final Extent extent;
  private final RandomGenerator random;
  private final int baseTimeoutMs;
  private boolean isStopped;

  /** Whether a committee has been without an intact member in some quorum. */
  private boolean mayLaneLackData;

  DiskLossChaos(Cluster cluster, Extent extent) {
    this.cluster = cluster;
    this.extent = extent;
    this.random = cluster.getRandom();
    this.baseTimeoutMs = cluster.getSpec().parameters().blockTimeoutMs();
  }

  private void scheduleNextFault() {
    int delayMs = random.nextInt(1 + random.nextInt(MAX_INTERVAL_IN_BASE_TIMEOUTS * baseTimeoutMs));
    cluster
        .getScheduler()
        .scheduleAfter(
            delayMs,
            () -> {
              if (!isStopped) {
                injectFault();
                scheduleNextFault();
              }
            });
  }

  void runFaults(Chaos chaos) {
    scheduleNextFault();
    chaos.runFaults();
    cluster.getScheduler().runFor((long) EXTRA_PERIOD_IN_BASE_TIMEOUTS * baseTimeoutMs);
    isStopped = true;
  }

  /** Demands that every replica recovers, and then restarts all, which must need no operator. */
  void recoverCluster() {
    SimulatedOperators operators = new SimulatedOperators(cluster);
    operators.recoverTopLayer();
    if (!operators.waitUntilAll(
            status -> status.isLaneActive() && status.suspendedLanes().isEmpty())
        && mayLaneLackData) {
      operators.endEpoch();
    }
    new AllReplicasRecover(cluster).waitForRecovery(_ -> {});
    restartMachines("power cut", cluster.getMachines(), Machine::cutPower);
  }

  private void injectFault() {
    List<Machine> targets = new ArrayList<>(cluster.getHonestMachines());
    targets.addAll(listStandbys());
    Collections.shuffle(targets, random);
    targets = targets.subList(0, 1 + random.nextInt(1 + random.nextInt(targets.size())));
    switch (random.nextInt(5)) {
      case 0 -> targets.forEach(Machine::backUpDisk);
      case 1 -> restartMachines("power cut", cluster.getMachines(), Machine::cutPower);
      case 2 -> loseDisks("empty directory", targets, Machine::wipeDisk);
      case 3 -> loseDisks("restored directory", targets, Machine::restoreDataDirectory);
      default -> loseDisks("copied mark", targets, Machine::copyMark);
    }
  }

  private List<Machine> listStandbys() {
    Configuration configuration = cluster.getLatestEpoch().getConfiguration();
    return configuration.observers().listIds().stream()
        .filter(NodeIds::isStandby)
        .map(id -> cluster.getSite(configuration.getNodeId(id)))
        .filter(Machine::isHonest)
        .toList();
  }

  private void loseDisks(String description, List<Machine> targets, Consumer<Machine> loss) {
    Epoch epoch = cluster.getLatestEpoch();
    for (Machine target : targets) {
      if (extent == Extent.UNLIMITED
          || hasIntactMemberInEveryQuorum(epoch.getValidators(), target)) {
        mayLaneLackData |=
            !hasIntactMemberInEveryQuorum(
                epoch.getCommittees().get(epoch.getLane(target.getMember())), target);
        restartMachines(description, List.of(target), loss);
      }
    }
  }

  private boolean hasIntactMemberInEveryQuorum(ValidatorSet validators, Machine excluded) {
    long intactCount =
        validators.getMembers().stream()
            .filter(member -> member != excluded.getMember())
            .map(member -> cluster.getVotingSite(member).getStatus())
            .filter(
                status ->
                    status != null
                        && status.isActive()
                        && status.isLaneActive()
                        && status.missingBlockCount() == 0)
            .count();
    return intactCount > validators.getSize() - validators.getQuorum();
  }

  private void restartMachines(
      String description, List<Machine> machines, Consumer<Machine> fault) {
    cluster.reportMilestone(description + " of " + machines);
    machines.forEach(fault);
    machines.forEach(Machine::startProcess);
  }
}
