package org.zinnia.tierlog.core.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.RelayRoles;

class RelayWeightsTest {
  private static final int RELAY_COUNT = 24;
  private static final int INTERVAL_MS = 100;
  private static final BitSet RELAY_SLOTS = BitSet.valueOf(new long[] {(1L << RELAY_COUNT) - 1});

  private final RelayWeights weights =
      new RelayWeights(Collections.nCopies(RELAY_COUNT, RelayRoles.MAX_WEIGHT), 0);
  private final BitSet lateSlots = new BitSet();
  private long nowMs;

  @Test
  void weightsSettleOnMachinesThatDifferTwofold() {
    assertThat(computeCpuPercent(0)).isEqualTo(100);

    runProposals(5 * RelayWeights.PERIOD_MS, this::computeCpuPercent);
    List<Integer> settled = weights.listWeights();
    assertThat(RELAY_SLOTS.stream().map(this::computeCpuPercent)).allMatch(load -> load <= 85);

    runProposals(3 * RelayWeights.HOLD_MS, this::computeCpuPercent);
    assertThat(weights.listWeights()).isEqualTo(settled);
  }

  @Test
  void aThirdThatReportsNoLoadGainsNoCopies() {
    runProposals(RelayWeights.HOLD_MS, slot -> slot < RELAY_COUNT / 3 ? 0 : 95);

    assertThat(weights.listWeights()).containsOnly(RelayRoles.MAX_WEIGHT);
  }

  @Test
  void aSaturatedMajorityDoesNotOverloadTheOthers() {
    runProposals(RelayWeights.HOLD_MS, slot -> slot < 10 ? 70 : 100);

    assertThat(weights.listWeights().stream().mapToInt(weight -> weight).average().orElseThrow())
        .isBetween(12.0, 13.0);
  }

  @Test
  void aShortPauseChangesNothing() {
    lateSlots.set(0);
    runProposals(1000, _ -> 50);
    lateSlots.clear();
    runProposals(RelayWeights.PERIOD_MS, _ -> 50);

    assertThat(weights.listWeights()).containsOnly(RelayRoles.MAX_WEIGHT);
  }

  @Test
  void anEighthIsRelievedForBeingLateAndRecoversAfterTheHoldTime() {
    lateSlots.set(0, RELAY_COUNT / 3);
    runProposals(RelayWeights.PERIOD_MS, _ -> 50);
    lateSlots.clear();

    runProposals(RelayWeights.HOLD_MS - INTERVAL_MS, _ -> 50);
    assertThat(Collections.frequency(weights.listWeights(), RelayRoles.MAX_WEIGHT / 2))
        .isEqualTo(3);
    runProposals(RelayWeights.HOLD_MS, _ -> 50);
    assertThat(weights.listWeights()).containsOnly(RelayRoles.MAX_WEIGHT);
  }

  private void runProposals(int durationMs, IntUnaryOperator cpuPercents) {
    for (int count = 0; count < durationMs / INTERVAL_MS; count++) {
      nowMs += INTERVAL_MS;
      RELAY_SLOTS.stream()
          .forEach(slot -> weights.onLoadReport(slot, cpuPercents.applyAsInt(slot)));
      weights.onProposal(lateSlots, RELAY_SLOTS, nowMs);
    }
  }

  /** Each machine receives 50 MB/s, sends as much on average, and can handle 92 to 184 MB/s. */
  private int computeCpuPercent(int slot) {
    List<Integer> current = weights.listWeights();
    double meanWeight = current.stream().mapToInt(weight -> weight).average().orElseThrow();
    return (int) Math.min(100, 100 * (50 + 50 * current.get(slot) / meanWeight) / (92 + 4 * slot));
  }
}
