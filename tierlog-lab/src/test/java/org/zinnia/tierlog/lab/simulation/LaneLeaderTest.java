package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.replica.ReplicaStatus;

/** A correct lane leader is not blamed, and a dead one is not awaited. All times are virtual. */
class LaneLeaderTest {
  private static final int RARE_INTERVAL_MS = 100_000_000;
  private static final int EPOCH_DURATION_MS = 4000;

  /** Bug 195: an overload notice outlived its queue, and the idle leader was found too slow. */
  @ParameterizedTest
  @ValueSource(ints = {8, 40, 60, 90})
  void burstThatIsFollowedByNoLoadDeposesNoLeader(int instructionCount) {
    Cluster cluster =
        Fixtures.startCluster(
            ClusterSpec.create(8, 2, Scenario.CONTINENTAL), _ -> List.of(new NoViewChange()));
    SimulatedClient client = cluster.addClient(new StreamId(0, 0), RARE_INTERVAL_MS, 96 << 10);
    cluster.getScheduler().runFor(3000);

    for (int count = 0; count < instructionCount; count++) {
      client.createInstruction();
    }
    cluster.getScheduler().runFor(8000);

    assertThat(client.getSavedCount()).isEqualTo(instructionCount);
  }

  /**
   * Bug 72: bundles that a split had lost went to the whole committee, as if they were censored.
   */
  @Test
  void bundlesThatASplitHasLostAreNotEscalated() {
    Cluster cluster =
        Fixtures.startCluster(
            ClusterSpec.create(8, 2, Scenario.CONTINENTAL), Invariant::createSafetyInvariants);
    List<Integer> committee = cluster.getEpoch(0).getCommittees().getFirst().getMembers();
    cluster.addClient(new StreamId(committee.getFirst(), 0), 100, 0);
    // This stream's home lane is the other committee, which keeps its quorum and its leader.
    SimulatedClient client =
        cluster.addClient(new StreamId(committee.getFirst(), 1), RARE_INTERVAL_MS, 0);
    List<MempoolMessage.BundleForward.Route> routes = new ArrayList<>();
    cluster.getScheduler().runFor(3000);
    Runnable healing =
        Fixtures.partition(cluster, committee.stream().map(cluster.getMachines()::get).toList());

    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof MempoolMessage.BundleForward forward) {
              routes.add(forward.route());
            }
          }
        });
    client.createInstruction();
    cluster.getScheduler().runFor(2400);

    healing.run();
    cluster.getScheduler().runFor(3000);

    assertThat(client.getSavedCount()).isOne();
    assertThat(routes).containsOnly(MempoolMessage.BundleForward.Route.ENTRY);
  }

  /** Bug 822: a leader that had been replaced for its slow link relayed its successor's batches. */
  @Test
  void replacedLeaderRelaysNoBatchOfItsSuccessorAtFirst() {
    Cluster cluster =
        Fixtures.startCluster(
            ClusterSpec.create(14, 2, Scenario.CONTINENTAL).withLeaderRegion(),
            Invariant::createSafetyInvariants);
    cluster.addClient(new StreamId(0, 0), 100, 0);
    cluster.getScheduler().runFor(8000);
    Epoch epoch = cluster.getEpoch(0);
    ValidatorSet committee = epoch.getCommittees().get(epoch.getLane(0));
    int leader = committee.getLeader(View.FIRST);
    Set<Integer> relays = new HashSet<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof DisseminationMessage.BatchDelivery batch
                && batch.engine().equals(committee.getEngine())
                && batch.proposal().getView().isAbove(View.FIRST)) {
              relays.add(machine.getMember());
            }
          }
        });

    cluster
        .getNetwork()
        .stallConnections(
            List.of(cluster.getMachines().get(leader)),
            cluster.getMachines(),
            TrafficClass.BULK,
            cluster.getScheduler().getNowMs() + 5000);
    cluster.getScheduler().runUntil(() -> !relays.isEmpty(), 5000);
    cluster.getScheduler().runFor(2L * epoch.getParameters().laneTimeoutMs());

    assertThat(relays).hasSizeGreaterThan(1).doesNotContain(leader);
  }

  /** Bug 72: an epoch's first leader had its grace period although its process was down. */
  @Test
  void firstLeaderOfAnEpochIsReplacedAtOnceIfItRefusesConnections() {
    ClusterSpec spec =
        ClusterSpec.create(7, 1, Scenario.CONTINENTAL).withEpochDurationMs(EPOCH_DURATION_MS);
    Cluster cluster = Fixtures.startCluster(spec, Invariant::createSafetyInvariants);
    Scheduler scheduler = cluster.getScheduler();
    assertThat(scheduler.runUntil(() -> cluster.getLatestEpoch().getNumber() == 2, 20_000))
        .isTrue();
    int leader = cluster.getLatestEpoch().getCommittees().getFirst().getLeader(View.FIRST);
    Machine survivor = cluster.getMachines().get((leader + 1) % spec.memberCount());

    cluster.getMachines().get(leader).killProcess();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (members.contains(leader) && message.getTrafficClass() == TrafficClass.CONTROL) {
              scheduler.scheduleAfter(
                  spec.parameters().roundTripMs(), () -> machine.reportConnectionLost(leader));
            }
          }
        });
    scheduler.runFor(spec.parameters().laneTimeoutMs());

    ReplicaStatus status = Objects.requireNonNull(survivor.getStatus());
    assertThat(status.epoch()).isEqualTo(2);
    assertThat(status.laneLeaders()).doesNotContain(leader);
  }
}
