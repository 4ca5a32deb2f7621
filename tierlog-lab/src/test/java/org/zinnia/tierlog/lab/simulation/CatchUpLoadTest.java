package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.ordering.block.TopLayer;

/** Slow machines catch up with a busy log. */
@Tag("slow")
class CatchUpLoadTest {
  private static final int MEMBER_COUNT = 28;
  private static final List<Integer> SLOW_MEMBERS = List.of(14, 16, 22, 23, 26);
  private static final int CRASH_MS = 5000;
  private static final int OUTAGE_MS = 5000;
  private static final int PAUSE_START_MS = 9000;
  private static final int PAUSE_END_MS = 14_000;

  /** Bug 699. */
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

  /** A replica restarts just as a quarter of the cluster crashes or falls silent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayOutrunsTheLogWhileOtherPeersFail(boolean isSilent) {
    LoadSimulation simulation =
        new LoadSimulation(
            new LoadScenario(
                MEMBER_COUNT,
                4,
                LoadScenario.CONTINENTAL,
                48,
                400,
                10,
                LoadFault.parse("none"),
                3,
                10,
                0),
            1);
    Cluster cluster = simulation.getCluster();
    Scheduler scheduler = cluster.getScheduler();
    List<Machine> targets =
        LoadFault.parse("crash:even")
            .selectMembers(cluster.getEpoch(0), new SplittableRandom(1))
            .stream()
            .map(cluster.getMachines()::get)
            .toList();
    Machine restarted = targets.getFirst();

    scheduler.scheduleAt(CRASH_MS, restarted::killProcess);
    scheduler.scheduleAt(CRASH_MS + OUTAGE_MS, restarted::startProcess);
    scheduler.scheduleAt(
        CRASH_MS + OUTAGE_MS,
        () ->
            targets.stream()
                .skip(1)
                .forEach(isSilent ? Machine::beginPause : Machine::killProcess));
    List<Long> lags = new ArrayList<>();
    scheduler.scheduleAt(
        CRASH_MS + 2 * OUTAGE_MS,
        () -> lags.add(cluster.getCommittedHeight() - restarted.getLog().getCommittedHeight()));

    simulation.runLoad();

    assertThat(lags.getFirst()).isLessThanOrEqualTo(TopLayer.CATCH_UP_BLOCKS);
  }

  /** Renews the pause in each millisecond, since the end of a random pause would cancel it. */
  private static void schedulePause(Cluster cluster, Machine machine) {
    for (int timeMs = PAUSE_START_MS; timeMs <= PAUSE_END_MS; timeMs++) {
      boolean isPaused = timeMs < PAUSE_END_MS;
      cluster.getScheduler().scheduleAfter(timeMs, () -> machine.setPaused(isPaused));
    }
  }

  /** Bug 57: answers of 4 MiB, one for each round trip, were slower than the log. */
  @Test
  void replayGainsOnTheLogWithoutNearPeers() {
    assertThat(measureDistantReplayGain(24)).isPositive();
  }

  /** Bug 57. */
  @Test
  void replayGainsOnTheTargetLoadInOneLaneWithoutNearPeers() {
    assertThat(measureDistantReplayGain(48)).isPositive();
  }

  /**
   * Returns how many blocks a restarted replica, 140 ms from all others, gains on the log in 4 s.
   */
  private static long measureDistantReplayGain(int megabytesPerS) {
    NetworkProfile network =
        new NetworkProfile(
            List.of("near", "far"),
            List.of("near", "near", "near", "near", "near", "near", "far"),
            List.of(List.of(2.0, 140.0), List.of(140.0, 2.0)),
            0,
            0,
            null);
    LoadSimulation simulation =
        new LoadSimulation(
            new LoadScenario(
                7, 1, network, megabytesPerS, 400, 10, LoadFault.parse("none"), 3, 11, 0),
            1);
    Cluster cluster = simulation.getCluster();
    Machine restarted = cluster.getMachines().getLast();
    cluster.getScheduler().scheduleAt(3000, restarted::killProcess);
    cluster.getScheduler().scheduleAt(6500, restarted::startProcess);
    List<Long> lags = new ArrayList<>();
    for (int timeMs : List.of(9500, 13_500)) {
      cluster
          .getScheduler()
          .scheduleAt(
              timeMs,
              () ->
                  lags.add(cluster.getCommittedHeight() - restarted.getLog().getCommittedHeight()));
    }
    simulation.runLoad();

    return lags.getFirst() - lags.getLast();
  }
}
