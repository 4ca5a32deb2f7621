package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.AllReplicasRecover;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.log.LaneEvidence;

/** Bug 1174: a quorum of a committee loses its disks, while tier 2 needs no plan. */
class LostLaneTest {
  private static final int VERSION = ProtocolVersion.LOST_QUORUMS;

  private Cluster cluster;

  @ParameterizedTest(name = "lostCount={0}")
  @CsvSource({"2, 0", "3, 1", "4, 1"})
  void aLaneResumesWithoutAnOperatorAndEndsTheEpochOnlyIfItMust(int lostCount, long expectedEpoch) {
    startCluster(12, 3, VERSION);

    wipeCommittee(lostCount);

    new AllReplicasRecover(cluster).waitForRecovery(_ -> {});
    new ProgressResumes(cluster).measureRecoveryMs();
    assertThat(cluster.getLatestEpoch().getNumber()).isEqualTo(expectedEpoch);
  }

  /** Each disk is emptied as soon as the one before votes in tier 2 again. */
  @Test
  void theOnlyLaneResumesAfterItsDisksAreEmptiedOneByOne() {
    startCluster(4, 1, VERSION);

    for (Machine machine : cluster.getMachines()) {
      machine.wipeDisk();
      machine.startProcess();
      assertThat(cluster.getScheduler().runUntil(() -> machine.getStatus().isActive(), 30_000))
          .isTrue();
    }

    new AllReplicasRecover(cluster).waitForRecovery(_ -> {});
    new ProgressResumes(cluster).measureRecoveryMs();
  }

  @Test
  void aLostLaneEndsNoEpochInItsFirstMinute() {
    startCluster(12, 3, VERSION);
    new SimulatedOperators(cluster).endEpoch();

    wipeCommittee(4);
    cluster.getScheduler().runFor(LaneEvidence.LostQuorum.MIN_EPOCH_DURATION_MS - 5000);
    assertThat(cluster.getLatestEpoch().getNumber()).isOne();

    new AllReplicasRecover(cluster).waitForRecovery(_ -> {});
    assertThat(cluster.getLatestEpoch().getNumber()).isEqualTo(2);
  }

  @Test
  void anEarlierVersionKeepsItsEpoch() {
    startCluster(12, 3, VERSION - 1);

    wipeCommittee(4);
    cluster.getScheduler().runFor(20_000);

    assertThat(cluster.getLatestEpoch().getNumber()).isZero();
    assertThat(signEvidence(3).verify(cluster.getEpoch(0))).isFalse();
  }

  @Test
  void theEvidenceNeedsAQuorumOfItsOwnCommittee() {
    startCluster(12, 3, VERSION);
    Epoch epoch = cluster.getEpoch(0);
    LaneEvidence.LostQuorum valid = signEvidence(3);

    assertThat(Decoder.decodeAll(valid.toBytes(), LaneEvidence::decode).verify(epoch)).isTrue();
    assertThat(signEvidence(2).verify(epoch)).isFalse();
    assertThat(List.of(epoch.getCommittees().getLast(), epoch.getValidators()))
        .noneMatch(
            other ->
                new LaneEvidence.LostQuorum(other.getEngine(), valid.signature()).verify(epoch));
  }

  private LaneEvidence.LostQuorum signEvidence(int signerCount) {
    Epoch epoch = cluster.getEpoch(0);
    ValidatorSet committee = epoch.getCommittees().getFirst();
    Bytes message =
        committee.createMessage(new LaneEvidence.LostQuorum.Claim(committee.getEngine()));
    Map<Integer, Bytes> signatures =
        committee.getMembers().stream()
            .limit(signerCount)
            .collect(
                Collectors.toMap(
                    member -> member,
                    member ->
                        SimulatedKeys.findVoteSigner(member, epoch.getConfiguration())
                            .sign(message)));
    return new LaneEvidence.LostQuorum(committee.getEngine(), committee.aggregate(signatures));
  }

  private void wipeCommittee(int lostCount) {
    List<Machine> machines =
        cluster.getLatestEpoch().getCommittees().getFirst().getMembers().stream()
            .limit(lostCount)
            .map(cluster::getSite)
            .toList();
    machines.forEach(Machine::wipeDisk);
    machines.forEach(Machine::startProcess);
  }

  private void startCluster(int memberCount, int committeeCount, int version) {
    cluster =
        Fixtures.startCluster(
            ClusterSpec.create(memberCount, committeeCount, NetworkProfile.LOCAL)
                .withProtocolVersion(version),
            Invariant::createSafetyInvariants,
            0,
            1,
            2);
    cluster.getScheduler().runFor(3000);
  }
}
