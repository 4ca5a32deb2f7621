package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.Hash;

class ClusterStatusTest {
  private static final long NOW_MS = 100_000;
  private static final Epoch EPOCH = new SigningCluster(8, 2).getEpoch();

  private final Map<Integer, ClusterStatus.Answer> answers = new HashMap<>();

  @BeforeEach
  void addHealthyAnswers() {
    for (int member = 0; member < 8; member++) {
      setAnswer(member, 50, NOW_MS - 200, createResponse());
    }
  }

  @Test
  void twoOfEightHealthyReplicasAreSpare() {
    ClusterStatus status = ClusterStatus.create(EPOCH, answers);

    assertThat(status.spareCount()).isEqualTo(2);
    assertThat(status.lanes())
        .containsExactly(
            new ClusterStatus.Lane(0, "ok", 3, 4, 4, 3, 0),
            new ClusterStatus.Lane(1, "ok", 4, 4, 4, 3, 0));
    assertThat(status.replicas().getFirst())
        .isEqualTo(
            new ClusterStatus.Replica(
                0, EPOCH.getMember(0).name(), EPOCH.getLane(0), "active", 50L, 200L, 2L, 0L));
  }

  @Test
  void unreachableRecoveringAndLaggingReplicasDoNotCount() {
    List<Integer> committee = EPOCH.getCommittees().get(1).getMembers();
    answers.remove(committee.get(0));
    setAnswer(committee.get(1), 50, NOW_MS, createResponse().setActive(false));
    setAnswer(committee.get(2), 5, NOW_MS - 11_000, createResponse());
    ClusterStatus status = ClusterStatus.create(EPOCH, answers);

    assertThat(committee.stream().map(member -> status.replicas().get(member).state()))
        .containsExactly("unreachable", "recovering", "behind", "active");
    assertThat(status.lanes()).map(ClusterStatus.Lane::state).containsExactly("ok", "no_quorum");
    assertThat(status.spareCount()).isEqualTo(-1);
  }

  /** Bug 28. */
  @Test
  void aReplicaThatRecoversOnlyInItsLaneCountsInTier2() {
    List<Integer> committee = EPOCH.getCommittees().get(1).getMembers();
    answers.remove(committee.get(0));
    answers.remove(committee.get(1));
    setAnswer(committee.get(2), 50, NOW_MS, createResponse().setLaneActive(false));
    ClusterStatus status = ClusterStatus.create(EPOCH, answers);

    assertThat(status.spareCount()).isZero();
    assertThat(status.replicas().get(committee.get(2)).state()).isEqualTo("lane_recovering");
    assertThat(status.lanes()).map(ClusterStatus.Lane::activeCount).containsExactly(4, 1);
    assertThat(status.lanes()).map(ClusterStatus.Lane::state).containsExactly("ok", "no_quorum");
  }

  @Test
  void twoLiarsCannotRaiseTheHeightOrSuspendALane() {
    for (int liar : List.of(0, 1)) {
      setAnswer(liar, 9999, NOW_MS, createResponse().clearLaneLeaders().addSuspendedLanes(0));
    }
    ClusterStatus status = ClusterStatus.create(EPOCH, answers);

    assertThat(status.height()).as("no answer proves a height").isNull();
    assertThat(status.withFreshCheckpoint(answers.get(2).checkpoint()).height()).isEqualTo(50);
    assertThat(status.lanes()).map(ClusterStatus.Lane::state).containsOnly("ok");
  }

  @Test
  void aSuspendedAndAStalledLaneAreNamed() {
    for (int member = 0; member < 8; member++) {
      setAnswer(member, 50, NOW_MS, createResponse().addSuspendedLanes(0));
    }
    for (int member : List.of(2, 5, 7)) {
      setAnswer(member, 50, NOW_MS, createResponse().addSuspendedLanes(0).addStalledLanes(1));
    }

    assertThat(ClusterStatus.create(EPOCH, answers).lanes())
        .map(ClusterStatus.Lane::state)
        .containsExactly("suspended", "stalled");
  }

  @Test
  void noTwoLiarsChangeAClusterWideValueWhateverHeightTheyClaim() {
    ClusterStatus expected = ClusterStatus.create(EPOCH, answers);
    for (int firstLiar = 0; firstLiar < 8; firstLiar++) {
      for (long height : List.of(49L, 50L, 51L)) {
        addHealthyAnswers();
        GetStatusResponse response =
            createResponse()
                .setTopLayerLeader(7)
                .setTopLayerRound(666)
                .addSuspendedLanes(0)
                .addStalledLanes(1)
                .build();
        Checkpoint checkpoint =
            new Checkpoint(0, height, NOW_MS, 777, Hash.ZERO, 0, Hash.ZERO, null);
        for (int liar : List.of(firstLiar, (firstLiar + 1) % 8)) {
          answers.put(liar, new ClusterStatus.Answer(response, checkpoint, NOW_MS));
        }

        assertThat(ClusterStatus.create(EPOCH, answers))
            .usingRecursiveComparison()
            .ignoringFields("replicas", "lanes.stallReportCount")
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void valuesThatOnlyPossibleLiarsSupportAreNull() {
    answers.keySet().retainAll(List.of(0));
    for (int liar : List.of(1, 2)) {
      setAnswer(liar, 1, NOW_MS, createResponse().setTopLayerRound(666));
    }
    ClusterStatus status = ClusterStatus.create(EPOCH, answers);

    assertThat(status.height()).isNull();
    assertThat(status.topLayerRound()).isNull();
    assertThat(status.logSize()).as("all three may hold a discarded log").isNull();
  }

  @Test
  void aSlowClockOfTheLeaderPutsNobodyBehindButAStalledLogDoes() {
    IntStream.range(0, 8)
        .forEach(member -> setAnswer(member, 50, NOW_MS - 30_000, createResponse()));
    assertThat(ClusterStatus.create(EPOCH, answers).activeCount()).isEqualTo(8);

    IntStream.range(0, 8)
        .forEach(member -> setAnswer(member, 50, NOW_MS, createResponse().setCommitAgeMs(11_000)));
    assertThat(ClusterStatus.create(EPOCH, answers).activeCount()).isZero();
  }

  @Test
  void backfillingReplicasCountTowardTheQuorumButAreNotSpare() {
    IntStream.range(0, 3)
        .forEach(member -> setAnswer(member, 50, NOW_MS, createResponse().setMissingBlockCount(9)));
    ClusterStatus status = ClusterStatus.create(EPOCH, answers);

    assertThat(status.replicas().getFirst().state()).isEqualTo("backfilling");
    assertThat(status.activeCount()).isEqualTo(8);
    assertThat(status.spareCount()).isZero();
  }

  /** Bug 117. */
  @Test
  void replicasWithSlowDisksCountTowardTheQuorumButAreNotSpare() {
    IntStream.range(0, 3)
        .forEach(member -> setAnswer(member, 50, NOW_MS, createResponse().setDiskSlow(true)));
    ClusterStatus status = ClusterStatus.create(EPOCH, answers);

    assertThat(status.replicas().getFirst().state()).isEqualTo("slow_disk");
    assertThat(status.activeCount()).isEqualTo(8);
    assertThat(status.spareCount()).isZero();
  }

  private static GetStatusResponse.Builder createResponse() {
    return GetStatusResponse.newBuilder()
        .setActive(true)
        .setLaneActive(true)
        .addAllLaneLeaders(List.of(3, 4))
        .setCommitAgeMs(200)
        .setExecutedHeight(48);
  }

  private void setAnswer(
      int member, long height, long timestampMs, GetStatusResponse.Builder response) {
    Checkpoint checkpoint =
        new Checkpoint(0, height, timestampMs, 0, Hash.ZERO, 0, Hash.ZERO, null);
    answers.put(member, new ClusterStatus.Answer(response.build(), checkpoint, NOW_MS));
  }
}
