package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.protocol.log.StreamId;

/** A leader is replaced if it is slower than the others, but not if all are slow. */
class SlowLeaderTest {
  private static final int ROUND_TRIP_MS = 140;
  private static final NetworkProfile NETWORK =
      new NetworkProfile(
          List.of("all"), List.of("all"), List.of(List.of((double) ROUND_TRIP_MS)), 0, 0, null);

  private Cluster cluster;
  private LeaderChangeLog changes;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aThrottledLeaderIsReplacedOnceUnlessAllAreThrottled(boolean areAllThrottled) {
    startCluster(7);
    int leader = cluster.getMachines().getFirst().getStatus().topLayerLeader();
    List<Machine> throttled =
        areAllThrottled ? cluster.getMachines() : List.of(cluster.getSite(leader));

    runThrottled(throttled, 5000);
    int successor = cluster.getMachines().getFirst().getStatus().topLayerLeader();
    runThrottled(throttled, 10_000);

    assertThat(successor == leader).isEqualTo(areAllThrottled);
    assertThat(cluster.getMachines().getFirst().getStatus().topLayerLeader()).isEqualTo(successor);
  }

  /** Bug 1511. */
  @ParameterizedTest
  @ValueSource(ints = {4, 13})
  void leaderChangesEndAfterAllRoundTripsHaveTripled(int memberCount) {
    startCluster(memberCount);
    SimulatedClient client = cluster.addClient(new StreamId(0, 0), 50, 0);

    cluster.getNetwork().setDelayFactor(3);
    cluster.getScheduler().runFor(10_000);
    int earlyCount = client.getSavedCount();
    long settledMs = cluster.getScheduler().getNowMs();
    cluster.getScheduler().runFor(20_000);

    assertThat(changes.listChanges(settledMs)).allMatch(change -> change.timeMs() < 0);
    assertThat(client.getLatenciesMs().stream().skip(earlyCount))
        .hasSizeGreaterThan(300)
        .allMatch(latencyMs -> latencyMs < 10 * 3 * ROUND_TRIP_MS);
  }

  private void startCluster(int memberCount) {
    cluster =
        Fixtures.startCluster(
            ClusterSpec.create(memberCount, 1, NETWORK), Invariant::createSafetyInvariants);
    changes = new LeaderChangeLog(cluster);
    cluster.addObserver(changes);
    cluster.getScheduler().runFor(5000);
  }

  /** Lets {@code machines} run for 12 of each 30 ms. */
  private void runThrottled(List<Machine> machines, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 30) {
      machines.forEach(machine -> machine.setPaused(true));
      cluster.getScheduler().runFor(18);
      machines.forEach(machine -> machine.setPaused(false));
      cluster.getScheduler().runFor(12);
    }
  }
}
