package org.zinnia.tierlog.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Finds the deposed leaders in the statuses of several replicas, which may lag. Thread-safe. */
final class LeaderHistory {
  /** For this long, a lane's deposed leader in a status is taken for that replica's lag. */
  private static final long MAX_LAG_US = 3_000_000;

  private final List<BenchResult.Deposition> depositions = new ArrayList<>();
  private @Nullable GetStatusResponse topLayerStatus;
  private List<Integer> laneLeaders = List.of();
  private long height;

  synchronized void addSample(GetStatusResponse status, long nowUs) {
    if (topLayerStatus == null || status.getEpoch() > topLayerStatus.getEpoch()) {
      topLayerStatus = status;
      laneLeaders = new ArrayList<>(status.getLaneLeadersList());
    }
    if (status.getEpoch() < topLayerStatus.getEpoch()) {
      return;
    }
    if (getView(status).isAbove(getView(topLayerStatus))) {
      if (status.getTopLayerRound() > topLayerStatus.getTopLayerRound()) {
        depositions.add(
            new BenchResult.Deposition(nowUs, null, topLayerStatus.getTopLayerLeader()));
      }
      topLayerStatus = status;
    }
    long statusHeight = WireBytes.decodeField(status.getCheckpoint(), Checkpoint::decode).height();
    if (statusHeight > height) {
      height = statusHeight;
      for (int lane = 0; lane < laneLeaders.size(); lane++) {
        updateLaneLeader(lane, status.getLaneLeaders(lane), nowUs);
      }
    }
  }

  synchronized List<BenchResult.Deposition> listDepositions() {
    return List.copyOf(depositions);
  }

  private void updateLaneLeader(int lane, int leader, long nowUs) {
    if (leader != laneLeaders.get(lane)
        && depositions.stream()
            .noneMatch(
                earlier ->
                    Objects.equals(earlier.lane(), lane)
                        && earlier.leader() == leader
                        && nowUs - earlier.timeUs() < MAX_LAG_US)) {
      depositions.add(new BenchResult.Deposition(nowUs, lane, laneLeaders.set(lane, leader)));
    }
  }

  private static View getView(GetStatusResponse status) {
    return new View(status.getTopLayerRound(), status.getTopLayerCandidate());
  }
}
