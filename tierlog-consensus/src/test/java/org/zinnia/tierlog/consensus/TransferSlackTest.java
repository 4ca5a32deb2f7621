package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TransferSlackTest {
  private static final int TIMEOUT_MS = 500;
  private static final int BATCH_BYTES = 1 << 20;

  private final StepClock clock = new StepClock(0, 0);
  private final TransferSlack slack = new TransferSlack(TIMEOUT_MS, clock);

  @Test
  void onlyRoundsThatEndDuringATransferEarnSlack() {
    slack.onNewRound();
    slack.onKeepalive(BATCH_BYTES);
    assertThat(slack.getSlackMs()).isZero();

    assertThat(LongStream.range(0, 7).map(_ -> loseRound(BATCH_BYTES)))
        .containsExactly(250L, 750L, 2250L, 6750L, 20_250L, 32_000L, 32_000L);
  }

  @Test
  void theBatchSizeLimitsTheSlack() {
    assertThat(LongStream.range(0, 3).map(_ -> loseRound(1600))).containsOnly(100L);
  }

  @Test
  void aLeaderWithoutKeepalivesGetsNoSlack() {
    loseRound(BATCH_BYTES);
    assertThat(slack.getSlackMs()).isZero();
    slack.onKeepalive(BATCH_BYTES);
    assertThat(slack.getSlackMs()).isPositive();
    clock.setTime(2 * TIMEOUT_MS, 0);
    assertThat(slack.getSlackMs()).isZero();
  }

  @Test
  void onlyATimelyBatchOfASimilarSizeResetsTheSlack() {
    loseRound(BATCH_BYTES);
    slack.onCommitted(BATCH_BYTES);
    clock.setTime(10 * TIMEOUT_MS, 0);
    slack.onCommitted(BATCH_BYTES / 4);
    assertThat(slack.getEarnedSlackMs()).isPositive();
    slack.onCommitted(BATCH_BYTES);
    assertThat(slack.getEarnedSlackMs()).isZero();
  }

  @Test
  void unusedSlackExpires() {
    loseRound(BATCH_BYTES);
    clock.setTime(128 * TIMEOUT_MS, 0);
    slack.onKeepalive(BATCH_BYTES);
    assertThat(slack.getSlackMs()).isZero();
  }

  private long loseRound(int byteCount) {
    slack.onKeepalive(byteCount);
    slack.onNewRound();
    return slack.getEarnedSlackMs();
  }
}
