package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;

/** Bug 220: a restarted replica buffers new batches while it fetches those that it has missed. */
class OrphanEvictionTest {
  private static final int MAX_LAG_BLOCKS = 5;
  private static final double ROUND_TRIP_MS = 140;
  private static final double BANDWIDTH_MBIT_S = 1000;

  @Test
  void catchesUpIfTheGapClosesBeforeTheBufferIsFull() {
    assertThat(measureLagBlocks(1000)).isLessThanOrEqualTo(MAX_LAG_BLOCKS);
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 6000})
  void catchesUpAfterTheBufferHasFilled(int lossMs) {
    assertThat(measureLagBlocks(lossMs)).isLessThanOrEqualTo(MAX_LAG_BLOCKS);
  }

  /** Returns the lag 30 s after batch requests were lost for {@code lossMs} from the restart. */
  private static long measureLagBlocks(int lossMs) {
    AtomicBoolean areRequestsLost = new AtomicBoolean();
    ServerHooks hooks =
        Fixtures.rewriteMessages(
            message ->
                areRequestsLost.get() && message instanceof DisseminationMessage.BatchRequest
                    ? new ReplyMessage.ReplyRequest(0)
                    : message);
    NetworkProfile base = Scenario.CONTINENTAL;
    int regionCount = base.regions().size();
    NetworkProfile network =
        new NetworkProfile(
            base.regions(),
            base.memberRegions(),
            Collections.nCopies(regionCount, Collections.nCopies(regionCount, ROUND_TRIP_MS)),
            base.jitterPercent(),
            0,
            BANDWIDTH_MBIT_S);
    Cluster cluster =
        Fixtures.startCluster(
            ClusterSpec.create(4, 1, network)
                .withMachine(1, new ClusterSpec.MachineSpec(1, hooks, true)),
            _ -> List.of());
    Scheduler scheduler = cluster.getScheduler();
    Machine restarted = cluster.getMachines().get(1);
    IntStream.of(0, 2, 3).forEach(member -> cluster.addClient(new StreamId(member, 0), 20, 0));
    scheduler.runFor(3000);
    restarted.killProcess();
    scheduler.runFor(5000);
    restarted.startProcess();
    areRequestsLost.set(true);
    scheduler.runFor(lossMs);
    areRequestsLost.set(false);
    scheduler.runFor(30_000);
    return cluster.getCommittedHeight() - restarted.getLog().getCommittedHeight();
  }
}
