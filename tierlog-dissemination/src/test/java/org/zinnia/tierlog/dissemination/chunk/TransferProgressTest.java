package org.zinnia.tierlog.dissemination.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.codec.Bytes;

class TransferProgressTest {
  private static final int TIMEOUT_MS = 700;
  private static final int CHUNKS_PER_BUNDLE = 32;
  private static final Bytes CHUNK = Bytes.wrap(new byte[Limits.CHUNK_BYTES]);

  private final StepClock clock = new StepClock(0, 0);
  private final TransferProgress progress = new TransferProgress(clock, TIMEOUT_MS);

  @Test
  void aTransferAtTheMinimumSpeedIsCoveredUntilATimeoutAfterItsEnd() {
    assertThat(progress.isArriving()).isFalse();

    assertThat(receiveBundle(32)).isTrue();

    advanceTime(TIMEOUT_MS);
    assertThat(progress.isArriving()).isFalse();
  }

  @Test
  void aTrickleEarnsLittleMoreThanOneTimeout() {
    assertThat(receiveBundle(300)).isFalse();
    assertThat(clock.getNowMs()).isLessThan(1000);
  }

  @Test
  void bundlesThatAreNeverOrderedStopEarningTime() {
    while (receiveBundle(32)) {
      assertThat(clock.getNowMs()).isLessThan(3000);
    }
  }

  @Test
  void eachViewThatEndsDuringASlowTransferHalvesTheSpeedForALimitedTime() {
    assertThat(receiveBundle(128)).isFalse();
    progress.onNewView();
    assertThat(receiveBundle(128)).isFalse();
    progress.onNewView();
    assertThat(receiveBundle(128)).isTrue();

    advanceTime(128 * TIMEOUT_MS);
    assertThat(receiveBundle(128)).isFalse();
  }

  /** Returns whether the bundle counted as arriving throughout, and stops when it does not. */
  private boolean receiveBundle(int chunkIntervalMs) {
    for (int index = 0; index < CHUNKS_PER_BUNDLE; index++) {
      progress.onChunk(
          new DisseminationMessage.PulledChunk(
              new EngineId(0, 0), index * Limits.CHUNK_BYTES, CHUNK),
          0);
      advanceTime(chunkIntervalMs);
      if (!progress.isArriving()) {
        return false;
      }
    }
    return true;
  }

  private void advanceTime(int durationMs) {
    clock.setTime(clock.getNowMs() + durationMs, 0);
  }
}
