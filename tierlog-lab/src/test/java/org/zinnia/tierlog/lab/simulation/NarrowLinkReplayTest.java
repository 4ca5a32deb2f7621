package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.cluster.Usage;
import org.zinnia.tierlog.ordering.block.TopLayer;

/** Bug 1512: a replica whose link has twice the log's rate is cut off for 20 s. */
class NarrowLinkReplayTest {
  private static final int OUTAGE_START_MS = 5000;
  private static final int OUTAGE_MS = 20_000;

  /** The spare bandwidth repays the outage in 20 s. */
  private static final int MAX_CATCH_UP_S = 30;

  /** The pause of pushes outlasts the replay by two timeouts, and their gap is then fetched. */
  private static final int MAX_RESUME_S = 35;

  @ParameterizedTest
  @CsvSource({"4, 1, 1, 140", "8, 2, 4, 140", "10, 1, 2, 20"})
  void catchesUpAtTheSpeedOfItsLink(
      int memberCount, int laneCount, int megabytesPerS, double roundTripMs) {
    List<String> regions =
        IntStream.range(0, memberCount)
            .mapToObj(member -> member < memberCount - 1 ? "near" : "far")
            .toList();
    NetworkProfile network =
        new NetworkProfile(
            List.of("near", "far"),
            regions,
            List.of(List.of(2.0, roundTripMs), List.of(roundTripMs, 2.0)),
            0,
            0,
            null);
    LoadSimulation simulation =
        new LoadSimulation(
            new LoadScenario(
                memberCount,
                laneCount,
                network,
                megabytesPerS,
                400,
                10,
                LoadFault.parse("none"),
                2,
                25 + MAX_RESUME_S,
                0),
            1);
    Cluster cluster = simulation.getCluster();
    Scheduler scheduler = cluster.getScheduler();
    List<Machine> peers = cluster.getMachines().subList(0, memberCount - 1);
    Machine replica = cluster.getMachines().getLast();
    cluster.getNetwork().limitDownload(replica, 2 * megabytesPerS * Byte.SIZE);
    scheduler.scheduleAt(
        OUTAGE_START_MS,
        () -> {
          scheduler.scheduleAfter(
              OUTAGE_MS, cluster.getNetwork().blockLinks(peers, List.of(replica)));
          scheduler.scheduleAfter(
              OUTAGE_MS, cluster.getNetwork().blockLinks(List.of(replica), peers));
        });
    List<Long> lags = new ArrayList<>();
    for (int second = 0; second <= MAX_CATCH_UP_S; second++) {
      scheduler.scheduleAt(
          OUTAGE_START_MS + OUTAGE_MS + 1000L * second,
          () ->
              lags.add(
                  cluster.getCommittedHeight()
                      - replica.getLog().getCommittedHeight()
                      + Objects.requireNonNull(replica.getStatus()).missingBlockCount()));
    }
    List<Long> pulledBytes = new ArrayList<>();
    for (int second : List.of(MAX_RESUME_S, MAX_RESUME_S + 2)) {
      scheduler.scheduleAt(
          OUTAGE_START_MS + OUTAGE_MS + 1000L * second,
          () ->
              pulledBytes.add(
                  replica.getProcessor().getUsage().getCount(Usage.Counter.PULLED_BYTES)));
    }

    LoadResult result = simulation.runLoad();

    assertThat(result.unsavedCount()).isZero();
    assertThat(Collections.min(lags))
        .as("lags in blocks: %s", lags)
        .isLessThanOrEqualTo(TopLayer.CATCH_UP_BLOCKS);
    assertThat(pulledBytes.getLast() - pulledBytes.getFirst())
        .as("bytes fetched in 2 s, once pushes should have resumed")
        .isLessThan(megabytesPerS * 500_000L);
  }
}
