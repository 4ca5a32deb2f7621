package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.StreamId;

/** One stall of a correct leader that is shorter than the base timeout. All times are virtual. */
class LeaderStallTest {
  private static final ClusterSpec SPEC =
      ClusterSpec.create(7, 1, LoadScenario.CONTINENTAL).withLeaderRegion();

  private final Cluster cluster = Fixtures.startCluster(SPEC, Invariant::createSafetyInvariants, 0);
  private final LeaderChangeLog changes = new LeaderChangeLog(cluster);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneStallOfAQuarterTimeoutDeposesNoLeader(boolean isTopLayer) {
    cluster.addObserver(changes);
    cluster.getScheduler().runFor(8000);

    stallLeader(isTopLayer, 25);

    assertThat(changes.listChanges(0)).isEmpty();
  }

  /** Bug 1191. Waiting for the leader would add the whole stall to the latency. */
  @ParameterizedTest
  @CsvSource({"false, 60", "true, 60", "false, 90", "true, 90"})
  void replacingAStalledLeaderCostsHardlyMoreThanWaiting(boolean isTopLayer, int timeoutPercent) {
    cluster.addObserver(changes);
    cluster.getScheduler().runFor(5000);
    int member = (getFirstLeader(isTopLayer) + 1) % SPEC.memberCount();
    SimulatedClient client = cluster.addClient(new StreamId(member, 1), 20, 0);
    cluster.getScheduler().runFor(3000);
    long normalMs = Collections.max(client.getLatenciesMs());

    long stallMs = stallLeader(isTopLayer, timeoutPercent);

    assertThat(changes.listChanges(0)).hasSizeLessThanOrEqualTo(1);
    assertThat(client.getCreatedCount() - client.getSavedCount()).isLessThan(50);
    assertThat(Collections.max(client.getLatenciesMs()))
        .isLessThan(normalMs + stallMs + SPEC.parameters().roundTripMs() / 2);
  }

  /** Returns the duration of the stall, 3 s after its end. */
  private long stallLeader(boolean isTopLayer, int timeoutPercent) {
    Machine machine = cluster.getMachines().get(getFirstLeader(isTopLayer));
    int stallMs = SPEC.parameters().blockTimeoutMs() * timeoutPercent / 100;
    machine.setPaused(true);
    cluster.getScheduler().runFor(stallMs);
    machine.setPaused(false);
    cluster.getScheduler().runFor(3000);
    return stallMs;
  }

  private int getFirstLeader(boolean isTopLayer) {
    Epoch epoch = cluster.getEpoch(0);
    return (isTopLayer ? epoch.getValidators() : epoch.getCommittees().getFirst())
        .getLeader(View.FIRST);
  }
}
