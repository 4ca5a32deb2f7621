package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * Once all faults have ended, every honest replica catches up, backfills, executes, and votes in
 * both tiers.
 */
public final class AllReplicasRecover implements Invariant {
  private static final int TIMEOUT_IN_BASE_TIMEOUTS = 30;
  private static final int CHECK_INTERVAL_MS = 50;

  private final Cluster cluster;

  public AllReplicasRecover(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Runs until all replicas are active together with the present log executed, and then until they
   * have also executed what committed meanwhile. {@code onRecovered} then sees each.
   */
  public void waitForRecovery(Consumer<Machine> onRecovered) {
    long timeoutMs =
        (long) TIMEOUT_IN_BASE_TIMEOUTS * cluster.getSpec().parameters().blockTimeoutMs();
    long deadlineMs = cluster.getScheduler().getNowMs() + timeoutMs;
    waitForHeight(cluster.getCommittedHeight(), deadlineMs);
    waitForHeight(cluster.getCommittedHeight(), deadlineMs);
    cluster.getHonestMachines().forEach(onRecovered);
  }

  private void waitForHeight(long height, long deadlineMs) {
    Scheduler scheduler = cluster.getScheduler();
    for (Machine machine = findLagging(height); machine != null; machine = findLagging(height)) {
      if (scheduler.getNowMs() >= deadlineMs) {
        throw createViolation(
            "%s has not recovered to height %d after %d base timeouts: %s",
            machine, height, TIMEOUT_IN_BASE_TIMEOUTS, String.valueOf(machine.getStatus()));
      }
      scheduler.runFor(CHECK_INTERVAL_MS);
    }
  }

  private @Nullable Machine findLagging(long height) {
    return cluster.getHonestMachines().stream()
        .filter(machine -> !hasRecovered(machine.getStatus(), height))
        .findFirst()
        .orElse(null);
  }

  /** Nothing is promised of a corrupted lane, even after its liars have stopped. */
  private boolean hasRecovered(@Nullable ReplicaStatus status, long height) {
    return status != null
        && status.isActive()
        && status.missingBlockCount() == 0
        && (status.isLaneActive()
            || cluster.isCorrupted(new EngineId(status.epoch(), status.lane())))
        && status.executedHeight() >= height;
  }
}
