package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.zinnia.tierlog.server.runtime.JvmSizing;

/** One wait for replicas that were just started. */
final class ReadinessCheck {
  private static final long PROGRESS_INTERVAL_NS = 5_000_000_000L;

  private final LabDirectory lab;
  private final List<Integer> members;
  private final JvmSizing sizing;
  private final int commitCount;
  private final Consumer<String> progress;
  private final Map<ReplicaState, Integer> countByState = new EnumMap<>(ReplicaState.class);
  private long lastProgressNs = System.nanoTime();

  /** The committed height when all replicas first reported. A higher one is a new commit. */
  private long initialHeight = Long.MAX_VALUE;

  /** Creates a check that, on one machine, also waits for {@code commitCount} new blocks. */
  ReadinessCheck(
      LabDirectory lab,
      List<Integer> members,
      JvmSizing sizing,
      int commitCount,
      Consumer<String> progress) {
    this.lab = lab;
    this.members = members;
    this.sizing = sizing;
    this.commitCount = commitCount;
    this.progress = progress;
  }

  void waitUntilReady(Duration timeout) throws IOException, InterruptedException {
    if (!Polling.waitUntil(timeout, this::isReady)) {
      throw new IOException(
          "the lab is not ready after %d s: replicas by state are %s. They keep running; see %s"
              .formatted(
                  timeout.toSeconds(),
                  countByState,
                  lab.getReplica(members.getFirst()).getLogFile()));
    }
  }

  private boolean isReady() throws IOException {
    ResourceCheck.checkReserve(members.size(), ResourceCheck.readAvailableMib(sizing));
    countByState.clear();
    long height = 0;
    for (int member : members) {
      ReplicaObservation observation = ReplicaObservation.observeLocal(lab, member);
      if (observation.state() == ReplicaState.STOPPED) {
        throw new ReplicaExitedException(lab.getReplica(member));
      }
      countByState.merge(observation.state(), 1, Integer::sum);
      height =
          Math.max(
              height,
              observation
                  .findCurrentReport()
                  .map(report -> report.checkpoint().height())
                  .orElse(0L));
    }
    if (System.nanoTime() - lastProgressNs > PROGRESS_INTERVAL_NS) {
      lastProgressNs = System.nanoTime();
      progress.accept(
          "waiting: replicas by state are " + countByState + ", committed height is " + height);
    }
    if (countByState.containsKey(ReplicaState.UNREACHABLE)) {
      return false;
    }
    initialHeight = Math.min(initialHeight, height);
    return lab.hasSeveralHosts()
        || (!countByState.containsKey(ReplicaState.RECOVERING)
            && height - initialHeight >= commitCount);
  }
}
