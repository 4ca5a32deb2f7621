package org.zinnia.tierlog.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunEpochsTest {
  /** Bug 75. */
  @Test
  void aSkewedLeaderCannotMoveAnEpochAwayFromWhenTheClientsSawIt() {
    RunEpochs epochs = new RunEpochs();
    epochs.recordEpoch(1, 40_000_000);
    epochs.recordEpoch(1, 41_000_000);

    assertThat(epochs.computeStartUs(1, 39_500_000)).isEqualTo(39_500_000);
    assertThat(epochs.computeStartUs(1, 69_500_000)).isEqualTo(40_000_000);
    assertThat(epochs.computeStartUs(1, 9_500_000)).isEqualTo(38_000_000);
  }
}
