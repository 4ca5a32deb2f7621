package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TransferTimeoutExtensionTest {
  private static final int TIMEOUT_MS = 500;
  private static final int BATCH_BYTES = 1 << 20;

  private final StepClock clock = new StepClock(0, 0);
  private final TransferTimeoutExtension extension =
      new TransferTimeoutExtension(TIMEOUT_MS, clock);

  @Test
  void onlyRoundsThatEndDuringATransferEarnExtension() {
    extension.onNewRound();
    extension.onKeepalive(BATCH_BYTES);
    assertThat(extension.getExtensionMs()).isZero();

    assertThat(LongStream.range(0, 7).map(_ -> loseRound(BATCH_BYTES)))
        .containsExactly(250L, 750L, 2250L, 6750L, 20_250L, 32_000L, 32_000L);
  }

  @Test
  void theBatchSizeLimitsTheExtension() {
    assertThat(LongStream.range(0, 3).map(_ -> loseRound(1600))).containsOnly(100L);
  }

  @Test
  void aLeaderWithoutKeepalivesGetsNoExtension() {
    loseRound(BATCH_BYTES);
    assertThat(extension.getExtensionMs()).isZero();
    extension.onKeepalive(BATCH_BYTES);
    assertThat(extension.getExtensionMs()).isPositive();
    clock.setTime(2 * TIMEOUT_MS, 0);
    assertThat(extension.getExtensionMs()).isZero();
  }

  @Test
  void onlyATimelyBatchOfASimilarSizeResetsTheExtension() {
    loseRound(BATCH_BYTES);
    extension.onCommitted(BATCH_BYTES);
    clock.setTime(10 * TIMEOUT_MS, 0);
    extension.onCommitted(BATCH_BYTES / 4);
    assertThat(extension.getEarnedExtensionMs()).isPositive();
    extension.onCommitted(BATCH_BYTES);
    assertThat(extension.getEarnedExtensionMs()).isZero();
  }

  @Test
  void unusedExtensionExpires() {
    loseRound(BATCH_BYTES);
    clock.setTime(128 * TIMEOUT_MS, 0);
    extension.onKeepalive(BATCH_BYTES);
    assertThat(extension.getExtensionMs()).isZero();
  }

  private long loseRound(int byteCount) {
    extension.onKeepalive(byteCount);
    extension.onNewRound();
    return extension.getEarnedExtensionMs();
  }
}
