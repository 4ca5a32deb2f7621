package org.zinnia.tierlog.lab.simulation;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.AllReplicasRecover;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * Lists and starts a run's observers, and during the faults promotes standbys and empties
 * observers' disks at random.
 */
final class SimulatedObservers {
  /**
   * Two standbys, an observer that a standby feeds, one that a voter feeds, and an independent one.
   */
  static final List<Integer> SITE_IDS = List.of(1000, 1001, 2000, 2002, NodeIds.FIRST_INDEPENDENT);

  private static final int STEP_MS = 200;
  private static final int MEAN_STEPS_PER_PROMOTION = 5;
  private static final int MEAN_STEPS_PER_WIPE = 100;
  private static final int TIMEOUT_IN_BASE_TIMEOUTS = 60;

  private final Cluster cluster;
  private final List<Integer> siteIds;
  private boolean isRunning = true;

  SimulatedObservers(Cluster cluster) {
    this.cluster = cluster;
    this.siteIds =
        cluster.getMachines().stream()
            .map(Machine::getSiteId)
            .filter(NodeIds::isObserver)
            .distinct()
            .toList();
  }

  /** Runs until the configuration lists all observers, and starts them. */
  void admitObservers() {
    List<Integer> governedIds =
        siteIds.stream().filter(id -> !NodeIds.isMemberAuthorized(id)).toList();
    runUntilEmpty(
        "are not listed",
        () -> {
          List<Integer> unlistedIds =
              siteIds.stream()
                  .filter(id -> !cluster.getLatestEpoch().getConfiguration().hasNode(id))
                  .toList();
          if (unlistedIds.stream().anyMatch(governedIds::contains)) {
            new SimulatedOperators(cluster).admitObservers(governedIds);
          }
          unlistedIds.stream()
              .filter(NodeIds::isMemberAuthorized)
              .forEach(this::submitAuthorization);
          return unlistedIds;
        });
    siteIds.forEach(id -> cluster.getSite(id).startProcess());
  }

  void runSteps() {
    if (!isRunning) {
      return;
    }

    for (Machine machine : listFollowers()) {
      if (cluster.getRandom().nextInt(MEAN_STEPS_PER_PROMOTION) == 0) {
        machine.requestPromotion();
      }
      // A standby's promotion may be in flight, and its lost disk would then exceed the fault
      // budget.
      if (NodeIds.isObserver(machine.getMember())
          && cluster.getRandom().nextInt(MEAN_STEPS_PER_WIPE) == 0) {
        machine.wipeDisk();
        machine.startProcess();
      }
    }
    cluster.getScheduler().scheduleAfter(STEP_MS, this::runSteps);
  }

  void stopSteps() {
    isRunning = false;
  }

  /** Runs until every standby and observer has executed the whole present log, and returns them. */
  List<Machine> waitUntilCurrent() {
    long height = cluster.getCommittedHeight();
    runUntilEmpty(
        "have not reached height " + height,
        () ->
            listFollowers().stream()
                .filter(machine -> !hasReached(machine.getStatus(), height))
                .map(Machine::getSiteId)
                .toList());
    return listFollowers().stream()
        .filter(machine -> hasReached(machine.getStatus(), height))
        .toList();
  }

  private static boolean hasReached(@Nullable ReplicaStatus status, long height) {
    return status != null
        && status.isServing()
        && status.missingBlockCount() == 0
        && status.executedHeight() >= height;
  }

  private void submitAuthorization(int id) {
    ObserverChange change =
        new ObserverChange(id, SimulatedKeys.createMember(cluster.getSpec(), id, 0));
    cluster
        .getHonestMachines()
        .forEach(machine -> machine.submitObserverChange(NodeIds.getOwner(id), change));
  }

  private List<Machine> listFollowers() {
    Configuration configuration = cluster.getLatestEpoch().getConfiguration();
    return configuration.observers().listIds().stream()
        .map(id -> cluster.getSite(configuration.getNodeId(id)))
        .filter(Machine::isHonest)
        .toList();
  }

  private void runUntilEmpty(String failure, Supplier<List<Integer>> step) {
    long deadlineMs =
        cluster.getScheduler().getNowMs()
            + (long) TIMEOUT_IN_BASE_TIMEOUTS * cluster.getSpec().parameters().blockTimeoutMs();
    for (List<Integer> pendingIds = step.get(); !pendingIds.isEmpty(); pendingIds = step.get()) {
      if (cluster.getScheduler().getNowMs() >= deadlineMs) {
        throw new AllReplicasRecover(cluster)
            .createViolation(
                "the observers %s %s after %d base timeouts: %s",
                pendingIds,
                failure,
                TIMEOUT_IN_BASE_TIMEOUTS,
                String.valueOf(cluster.getSite(pendingIds.getFirst()).getStatus()));
      }
      cluster.getScheduler().runFor(STEP_MS);
    }
  }
}
