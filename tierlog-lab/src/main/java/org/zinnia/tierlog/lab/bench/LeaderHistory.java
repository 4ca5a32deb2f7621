package org.zinnia.tierlog.lab.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;

/**
 * Finds the deposed leaders in the statuses of several replicas. Any of them may lag or lie, so a
 * leader is one that most of them name. Thread-safe.
 */
final class LeaderHistory {
  private static final long MAX_SAMPLE_AGE_US = 2_000_000;
  private static final int TOP_LAYER = -1;

  private record Sample(GetStatusResponse status, long timeUs) {}

  /** A status has no round for a lane. */
  private record Leadership(long round, int leader) {}

  private final List<BenchResult.Deposition> depositions = new ArrayList<>();
  private final Map<Integer, Sample> samplesByReplica = new HashMap<>();
  private final Map<Integer, Leadership> leadershipsByLane = new HashMap<>();
  private long epoch;

  synchronized void addSample(int replica, GetStatusResponse status, long nowUs) {
    samplesByReplica.put(replica, new Sample(status, nowUs));
    samplesByReplica.values().removeIf(sample -> nowUs - sample.timeUs() > MAX_SAMPLE_AGE_US);
    for (int lane = TOP_LAYER; lane < status.getLaneLeadersCount(); lane++) {
      if (status.getEpoch() >= epoch && isConfirmed(status, lane)) {
        if (status.getEpoch() > epoch) {
          epoch = status.getEpoch();
          leadershipsByLane.clear();
        }
        updateLeadership(lane, getLeadership(status, lane), nowUs);
      }
    }
  }

  synchronized List<BenchResult.Deposition> listDepositions() {
    return List.copyOf(depositions);
  }

  private boolean isConfirmed(GetStatusResponse status, int lane) {
    long count =
        samplesByReplica.values().stream()
            .map(Sample::status)
            .filter(
                other ->
                    other.getEpoch() == status.getEpoch()
                        && lane < other.getLaneLeadersCount()
                        && getLeadership(other, lane).equals(getLeadership(status, lane)))
            .count();
    return count > Math.max(1, samplesByReplica.size() / 2);
  }

  private void updateLeadership(int lane, Leadership next, long nowUs) {
    Leadership previous = leadershipsByLane.getOrDefault(lane, next);
    if (next.round() < previous.round()) {
      return;
    }
    leadershipsByLane.put(lane, next);
    if (lane == TOP_LAYER ? next.round() > previous.round() : next.leader() != previous.leader()) {
      depositions.add(
          new BenchResult.Deposition(nowUs, lane == TOP_LAYER ? null : lane, previous.leader()));
    }
  }

  private static Leadership getLeadership(GetStatusResponse status, int lane) {
    return lane == TOP_LAYER
        ? new Leadership(status.getTopLayerRound(), status.getTopLayerLeader())
        : new Leadership(0, status.getLaneLeaders(lane));
  }
}
