package org.zinnia.tierlog.dissemination.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.RelayRoles;

class RelayWeightsTest {
  private static final int RELAY_COUNT = 24;
  private static final int INTERVAL_MS = 50;
  private static final int ROUND_TRIP_MS = 150;
  private static final BitSet RELAY_SLOTS = BitSet.valueOf(new long[] {(1L << RELAY_COUNT) - 1});

  private final RelayWeights weights =
      new RelayWeights(Collections.nCopies(RELAY_COUNT, RelayRoles.MAX_WEIGHT), ROUND_TRIP_MS, 0);
  private final double[] queueDelaysMs = new double[RELAY_COUNT];
  private long nowMs;

  @Test
  void queuesDrainAndStayShortOnUplinksThatDifferThreefold() {
    runProposals(1000, this::advanceQueue);
    assertThat(queueDelaysMs[0]).isGreaterThan(ROUND_TRIP_MS / 2.0);
    runProposals(3000, this::advanceQueue);
    for (int second = 0; second < 60; second++) {
      runProposals(1000, this::advanceQueue);
      assertThat(Arrays.stream(queueDelaysMs)).allMatch(delayMs -> delayMs < 2 * ROUND_TRIP_MS);
    }
  }

  @Test
  void settledWeightsRarelyNeedANewTopology() {
    runProposals(4000, this::advanceQueue);
    int changeCount = 0;
    for (int elapsedMs = 0; elapsedMs < 60_000; elapsedMs += INTERVAL_MS) {
      List<Integer> previousWeights = weights.listWeights();
      runProposals(INTERVAL_MS, this::advanceQueue);
      changeCount += weights.listWeights().equals(previousWeights) ? 0 : 1;
    }
    assertThat(changeCount).isLessThanOrEqualTo(18);
  }

  @Test
  void aSaturatedMajorityDoesNotOverloadTheOthers() {
    runProposals(20_000, slot -> slot < 10 ? 0 : 100 * slot);
    assertThat(computeMeanWeight()).isGreaterThanOrEqualTo(10);
    assertThat(weights.computeCommonDelayMs(nowMs)).isEqualTo(1200);
  }

  @Test
  void aThirdThatReportsNoQueueGainsNoCopies() {
    runProposals(20_000, slot -> slot < RELAY_COUNT / 3 ? 0 : 500);
    assertThat(weights.listWeights()).containsOnly(RelayRoles.MAX_WEIGHT);
    assertThat(weights.computeCommonDelayMs(nowMs)).isEqualTo(500);
  }

  @Test
  void aMinorityThatFeignsQueuesNeitherSlowsTheLaneNorOverloadsTheOthers() {
    runProposals(20_000, slot -> slot < RELAY_COUNT / 2 - 1 ? Integer.MAX_VALUE : 0);
    assertThat(weights.computeCommonDelayMs(nowMs)).isZero();
    assertThat(computeMeanWeight()).isEqualTo(10);
  }

  @Test
  void aShortQueueChangesNothing() {
    runProposals(20_000, slot -> slot == 0 ? ROUND_TRIP_MS / 2 : 0);
    assertThat(weights.listWeights()).containsOnly(RelayRoles.MAX_WEIGHT);
  }

  @Test
  void reportsExpire() {
    runProposals(1000, _ -> 500);
    assertThat(weights.computeCommonDelayMs(nowMs + 2 * ROUND_TRIP_MS)).isZero();
  }

  @Test
  void onlyAnAbsenceDuringCongestionHalvesAWeightWhichThenRecovers() {
    weights.onAbsence(0, nowMs);
    weights.onReport(1, ROUND_TRIP_MS / 4, nowMs);
    weights.onAbsence(0, nowMs);
    runProposals(5000, _ -> 0);
    assertThat(weights.listWeights().getFirst()).isEqualTo(RelayRoles.MAX_WEIGHT / 2);
    runProposals(30_000, _ -> 0);
    assertThat(weights.listWeights()).containsOnly(RelayRoles.MAX_WEIGHT);
  }

  private void runProposals(int durationMs, IntUnaryOperator reportedDelaysMs) {
    for (int count = 0; count < durationMs / INTERVAL_MS; count++) {
      nowMs += INTERVAL_MS;
      RELAY_SLOTS.stream()
          .forEach(slot -> weights.onReport(slot, reportedDelaysMs.applyAsInt(slot), nowMs));
      weights.updateWeights(RELAY_SLOTS, nowMs);
    }
  }

  /** Relays send 140 MB/s on average, over uplinks of 100 to 307 MB/s. */
  private int advanceQueue(int slot) {
    double load = 140 * weights.listWeights().get(slot) / computeMeanWeight() / (100 + 9 * slot);
    queueDelaysMs[slot] = Math.max(0, queueDelaysMs[slot] + (load - 1) * INTERVAL_MS);
    return (int) queueDelaysMs[slot];
  }

  private double computeMeanWeight() {
    return weights.listWeights().stream().mapToInt(weight -> weight).average().orElseThrow();
  }
}
