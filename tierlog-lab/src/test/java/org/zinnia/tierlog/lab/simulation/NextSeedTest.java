package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.cluster.Epoch;

class NextSeedTest {
  @Test
  void everyReplicaKnowsTheNextCommitteesAndLeadersBeforeTheBoundary() {
    ClusterSpec spec =
        ClusterSpec.create(16, 2, Scenario.CONTINENTAL)
            .withLeaderRegion()
            .withEpochDurationMs(Machine.START_UNIX_TIME_MS + 12_000);
    Cluster cluster = Fixtures.startCluster(spec, _ -> List.of());
    cluster.getScheduler().runFor(11_000);
    List<Epoch> predictions =
        cluster.getMachines().stream()
            .map(machine -> cluster.getEpoch(0).predictNext(machine.getStatus().nextEpochSeed()))
            .toList();

    cluster.getScheduler().runFor(3000);

    assertThat(predictions)
        .map(NextSeedTest::listRoles)
        .containsOnly(listRoles(cluster.getEpoch(1)));
  }

  private static String listRoles(Epoch epoch) {
    return Stream.concat(Stream.of(epoch.getValidators()), epoch.getCommittees().stream())
        .map(validators -> validators.getMembers() + " " + validators.getCandidates(0))
        .toList()
        .toString();
  }
}
