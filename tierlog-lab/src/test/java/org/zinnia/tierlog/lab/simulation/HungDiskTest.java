package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.replica.ReplicaStatus;

/** Leaders that certify no state, and disks that hang: bugs 41 and 42. All times are virtual. */
class HungDiskTest {
  private static final int DETECTION_TIMEOUT_MS = 12_000;

  private final Cluster cluster =
      Fixtures.startCluster(
          ClusterSpec.create(4, 1, Scenario.CONTINENTAL), Invariant::createSafetyInvariants);
  private final List<Machine> machines = cluster.getMachines();
  private final Machine leader;
  private final Machine follower;

  HungDiskTest() {
    cluster.getScheduler().runFor(4000);
    leader = machines.get(machines.getFirst().getStatus().topLayerLeader());
    follower = machines.get((leader.getMember() + 1) % machines.size());
  }

  /** Bug 41. A leader whose execution alone stops does not resign, just as a liar would not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdleLogReplacesALeaderThatCertifiesNoState(boolean isDiskHung) {
    if (isDiskHung) {
      leader.setDiskHung(true);
    } else {
      leader.setExtraExecutionMs(600_000);
    }
    long height = cluster.getCommittedHeight();
    cluster.getScheduler().runFor(DETECTION_TIMEOUT_MS);

    assertThat(follower.getStatus().checkpoint().executedHeight()).isGreaterThan(height + 8);
    assertThat(follower.getStatus().topLayerLeader()).isNotEqualTo(leader.getMember());
  }

  /** Bug 240: a restart cleared the samples. */
  @ParameterizedTest
  @ValueSource(ints = {1500, 3000})
  void aRestartedReplicaWithASlowDiskIsNeverReady(int syncMs) {
    follower.setMinSyncMs(syncMs);
    cluster.getScheduler().runFor(20_000);
    follower.killProcess();
    follower.startProcess();
    BooleanSupplier isReady =
        () -> {
          ReplicaStatus status = follower.getStatus();
          return status.isVoting()
              && status.isLaneActive()
              && status.caughtUpAtMs() != Long.MIN_VALUE
              && !status.isDiskSlow();
        };

    assertThat(cluster.getScheduler().runUntil(isReady, 30_000)).isFalse();

    follower.setMinSyncMs(0);
    assertThat(cluster.getScheduler().runUntil(isReady, syncMs + 2000)).isTrue();
  }

  /** Bug 42. */
  @Test
  void aHungDiskIsReportedAndCostsTheLeadershipOfALane() {
    Machine laneLeader = machines.get(follower.getStatus().laneLeaders().getFirst());
    laneLeader.setDiskHung(true);
    cluster.getScheduler().runFor(DETECTION_TIMEOUT_MS);

    ReplicaStatus status = laneLeader.getStatus();
    assertThat(status.isVoting()).isFalse();
    assertThat(status.diskFault()).contains("no sync");
    assertThat(status.laneLeaders()).doesNotContain(laneLeader.getMember());

    laneLeader.setDiskHung(false);
    cluster.getScheduler().runFor(1000);
    assertThat(laneLeader.getStatus().isVoting()).isTrue();
  }

  /** Bug 42. */
  @Test
  void executionThatHangsAloneIsReported() {
    follower.setExtraExecutionMs(600_000);
    cluster.getScheduler().runFor(DETECTION_TIMEOUT_MS);

    assertThat(follower.getStatus().executionFault()).contains("execution has not advanced");
  }

  /** Bug 100. */
  @Test
  void aReplicaThatExecutesItsLogAgainDoesNotCountAsVoting() {
    cluster.getScheduler().runFor(60_000);
    follower.killProcess();
    follower.setExtraExecutionMs(200);
    follower.startProcess();
    cluster.getScheduler().runFor(DETECTION_TIMEOUT_MS);

    assertThat(follower.getStatus().isActive()).isTrue();
    assertThat(follower.getStatus().isVoting()).isFalse();

    follower.setExtraExecutionMs(0);
    assertThat(cluster.getScheduler().runUntil(() -> follower.getStatus().isVoting(), 2000))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderWithASlowDiskStays(boolean hasLoad) {
    cluster.addObserver(new NoViewChange());
    if (hasLoad) {
      cluster.addClient(new StreamId(follower.getMember(), 0), 200, 0);
    }
    leader.setMinSyncMs(5000);

    assertThat(cluster.getScheduler().runUntil(() -> !leader.getStatus().isVoting(), 40_000))
        .isFalse();
  }

  /** Bug 117. */
  @ParameterizedTest
  @CsvSource({"250, false", "750, false", "1500, true", "3000, true"})
  void aDiskIsReportedAsSlowWhileItsSyncsTakeASecond(int syncMs, boolean isSlow) {
    follower.setMinSyncMs(syncMs);
    assertThat(
            cluster
                .getScheduler()
                .runUntil(() -> follower.getStatus().isDiskSlow(), DETECTION_TIMEOUT_MS))
        .isEqualTo(isSlow);
    assertThat(
            cluster
                .getScheduler()
                .runUntil(() -> follower.getStatus().isDiskSlow() != isSlow, 20_000))
        .isFalse();

    follower.setMinSyncMs(0);
    cluster.getScheduler().runFor(syncMs + 2000L);
    assertThat(follower.getStatus().isDiskSlow()).isFalse();
  }

  /** Bug 117. */
  @ParameterizedTest
  @ValueSource(ints = {250, 1500, 3000, 6000})
  void aQuorumThatNeedsASlowDiskOrdersInstructionsInOneView(int syncMs) {
    follower.setMinSyncMs(syncMs);
    cluster.getScheduler().runFor(30_000);
    machines.get((follower.getMember() + 1) % machines.size()).killProcess();
    cluster.addClient(new StreamId(leader.getMember(), 0), 1000, 0);
    ReplicaStatus before = leader.getStatus();
    cluster.getScheduler().runFor(10_000 + 20L * syncMs);

    assertThat(leader.getStatus().checkpoint().logSize()).isPositive();
    assertThat(leader.getStatus().topLayerView()).isEqualTo(before.topLayerView());
  }

  /** Bug 117: a commit needs two votes in series, and each must be durable before it leaves. */
  @Test
  void aQuorumThatNeedsASlowDiskSavesOnlyAfterItsSyncs() {
    follower.setMinSyncMs(3000);
    cluster.getScheduler().runFor(30_000);
    machines.get((follower.getMember() + 1) % machines.size()).killProcess();
    cluster.addClient(new StreamId(leader.getMember(), 0), 1000, 0);

    assertThat(new ProgressResumes(cluster).waitUntilSaved()).isBetween(2 * 3000L, 7 * 3000L);
  }

  @Test
  void aPauseDuringASyncIsNotAHungDisk() {
    follower.setMinSyncMs(1000);
    cluster.getScheduler().runFor(2000);
    follower.setDiskHung(true);
    follower.setPaused(true);
    cluster.getScheduler().runFor(30_000);
    follower.setPaused(false);

    assertThat(cluster.getScheduler().runUntil(() -> !follower.getStatus().isVoting(), 2000))
        .isFalse();
  }

  /** Bug 100. */
  @Test
  void executionThatStillLagsAfterAPauseIsReported() {
    follower.setPaused(true);
    cluster.getScheduler().runFor(60_000);
    follower.setExtraExecutionMs(200);
    follower.setPaused(false);
    cluster.getScheduler().runFor(3500);

    assertThat(follower.getStatus().executionFault()).contains("below the certified state");
  }

  /** Bug 135. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1500})
  void addingAFifthMemberMakesNoQuorumWaitForASlowDisk(int syncMs) {
    Cluster growing =
        Fixtures.startCluster(
            ClusterSpec.create(4, 1, Scenario.CONTINENTAL).withLaterMembers(1),
            Invariant::createSafetyInvariants);
    growing.getMachines().get(3).setMinSyncMs(syncMs);
    growing.getScheduler().runFor(2L * DETECTION_TIMEOUT_MS);

    growing.getMachines().getFirst().submitGovernance(Fixtures.signFifthMember(growing));
    growing.getScheduler().runFor(DETECTION_TIMEOUT_MS);

    assertThat(growing.getLatestEpoch().getConfiguration().number()).isOne();
    growing.addClient(new StreamId(0, 0), 100, 0);
    assertThat(new ProgressResumes(growing).waitUntilSaved()).isLessThan(1500);

    growing.getMachines().get(4).startProcess();
    growing.getScheduler().runFor(2L * DETECTION_TIMEOUT_MS);
    assertThat(growing.getLatestEpoch().getConfiguration().isVoter(4)).isTrue();
    assertThat(new ProgressResumes(growing).waitUntilSaved()).isLessThan(1500);
  }
}
