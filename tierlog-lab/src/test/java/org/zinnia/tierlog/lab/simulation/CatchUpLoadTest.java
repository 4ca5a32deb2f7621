package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;

/** Slow machines catch up with a busy log. */
class CatchUpLoadTest {
  private static final int MEMBER_COUNT = 28;
  private static final List<Integer> SLOW_MEMBERS = List.of(14, 16, 22, 23, 26);
  private static final int PAUSE_START_MS = 9000;
  private static final int PAUSE_END_MS = 14_000;

  @Test
  void pullsFewBatchesTwice() throws IOException {
    NetworkProfile network = NetworkProfile.readFile(Path.of("../networks/continental.json"));
    LoadSimulation simulation =
        new LoadSimulation(
            new LoadScenario(
                MEMBER_COUNT, 4, network, 16, 80, 10, LoadFault.parse("none"), 7, 25, 0),
            1);
    Cluster cluster = simulation.getCluster();
    PrimitiveIterator.OfDouble capacities =
        IntStream.range(0, MEMBER_COUNT)
            .mapToDouble(member -> SLOW_MEMBERS.contains(member) ? 34 : 80)
            .iterator();
    cluster.limitProcessors(capacities::nextDouble);
    SLOW_MEMBERS.forEach(member -> schedulePause(cluster, cluster.getMachines().get(member)));

    assertThat(simulation.runLoad().duplicatePercent()).isLessThan(5);
  }

  /** Renews the pause in each millisecond, since the end of a random pause would cancel it. */
  private static void schedulePause(Cluster cluster, Machine machine) {
    for (int timeMs = PAUSE_START_MS; timeMs <= PAUSE_END_MS; timeMs++) {
      boolean isPaused = timeMs < PAUSE_END_MS;
      cluster.getScheduler().scheduleAfter(timeMs, () -> machine.setPaused(isPaused));
    }
  }
}
