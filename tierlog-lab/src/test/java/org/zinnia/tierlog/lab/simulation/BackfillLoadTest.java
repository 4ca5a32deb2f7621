package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * A replica that lost its disk returns under load. Links and the backfill limit are an eighth of
 * the continental network's and of the production value, and the load is 2 MB/s.
 */
class BackfillLoadTest {
  private static final int MEMBER_COUNT = 14;
  private static final double BANDWIDTH_MBIT_S = 250;
  private static final int BACKFILL_BYTES_PER_SECOND = 4 << 20;
  private static final int SNAPSHOT_LAG_BLOCKS = 64;
  private static final int CLIENT_COUNT = 5;
  private static final int MEAN_SUBMIT_INTERVAL_MS = 25;
  private static final int ATTACHMENT_BYTES = 10_000;
  private static final int MEASURED_MS = 4000;
  private static final int TIMEOUT_MS = 30_000;

  private final Cluster cluster = Fixtures.startCluster(createSpec(), _ -> List.of());
  private final Scheduler scheduler = cluster.getScheduler();

  @Test
  void backfillDoesNotSlowTheOtherMembers() {
    List<Integer> followers = listFollowers();
    Machine victim = cluster.getMachines().get(followers.getLast());
    scheduler.runFor(MEASURED_MS);
    followers.stream()
        .limit(CLIENT_COUNT)
        .forEach(
            member ->
                cluster.addClient(
                    new StreamId(member, 0), MEAN_SUBMIT_INTERVAL_MS, ATTACHMENT_BYTES));
    scheduler.runFor(MEASURED_MS);
    long healthyP99Ms = measureP99Ms();
    victim.wipeDisk();
    // The gap must be long enough for the backfill to outlast the measurement.
    scheduler.runFor(3 * MEASURED_MS);
    cluster.addObserver(new NoViewChange());

    victim.startProcess();
    assertThat(scheduler.runUntil(() -> victim.getLog().getMissingBlockCount() > 0, TIMEOUT_MS))
        .isTrue();
    // Until the replica votes again, the nearest quorum is further away.
    assertThat(scheduler.runUntil(() -> isVoting(victim), TIMEOUT_MS)).isTrue();
    scheduler.runFor(cluster.getSpec().parameters().resendTimeoutMs());
    long missingCount = victim.getLog().getMissingBlockCount();
    long backfillP99Ms = measureP99Ms();

    assertThat(victim.getLog().getMissingBlockCount()).isStrictlyBetween(0L, missingCount);
    assertThat((double) backfillP99Ms).isLessThan(1.2 * healthyP99Ms);
    assertThat(scheduler.runUntil(() -> victim.getLog().getMissingBlockCount() == 0, TIMEOUT_MS))
        .isTrue();
  }

  private static boolean isVoting(Machine machine) {
    ReplicaStatus status = machine.getStatus();
    return status != null && status.isActive() && status.isLaneActive();
  }

  private List<Integer> listFollowers() {
    Epoch epoch = cluster.getEpoch(0);
    return IntStream.range(0, MEMBER_COUNT)
        .filter(member -> member != epoch.getValidators().getLeader(View.FIRST))
        .filter(
            member ->
                member != epoch.getCommittees().get(epoch.getLane(member)).getLeader(View.FIRST))
        .boxed()
        .toList();
  }

  /** Covers the instructions that are saved in the next period. */
  private long measureP99Ms() {
    List<SimulatedClient> clients = cluster.getClients();
    int[] savedCounts = clients.stream().mapToInt(SimulatedClient::getSavedCount).toArray();
    scheduler.runFor(MEASURED_MS);
    Histogram histogram = new Histogram(3);
    for (int index = 0; index < clients.size(); index++) {
      assertThat(clients.get(index).getSavedCount()).isGreaterThan(savedCounts[index]);
      clients.get(index).getLatenciesMs().stream()
          .skip(savedCounts[index])
          .forEach(histogram::recordValue);
    }
    return histogram.getValueAtPercentile(99);
  }

  private static ClusterSpec createSpec() {
    NetworkProfile links = Scenario.CONTINENTAL;
    ClusterSpec spec =
        ClusterSpec.create(
            MEMBER_COUNT,
            2,
            new NetworkProfile(
                links.regions(),
                links.memberRegions(),
                links.rttMs(),
                links.jitterPercent(),
                0,
                BANDWIDTH_MBIT_S));
    return spec.withSyncOptions(
        spec.syncOptions()
            .withSnapshots(
                SNAPSHOT_LAG_BLOCKS,
                spec.syncOptions().stateRangeBytes(),
                BACKFILL_BYTES_PER_SECOND));
  }
}
