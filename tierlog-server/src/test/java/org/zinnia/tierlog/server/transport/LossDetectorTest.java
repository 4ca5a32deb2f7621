package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossDetectorTest {
  private static final long SMALL_WINDOW_BYTES_PER_S = 400_000;

  private final LossDetector detector = new LossDetector();

  @ParameterizedTest
  @CsvSource({"0, true, false", "1, true, true", "2, false, false", "3, false, true"})
  void findsLossAtTheFirstRetransmissionOnlyWithABacklog(
      int lossCount, boolean isSendBufferFull, boolean expected) {
    for (int loss = 1; loss <= lossCount; loss++) {
      addSamples(1, loss, isSendBufferFull, SMALL_WINDOW_BYTES_PER_S);
    }
    addSamples(1, lossCount, isSendBufferFull, SMALL_WINDOW_BYTES_PER_S);

    assertThat(detector.isLossy()).isEqualTo(expected);
  }

  @Test
  void ignoresLossWhileTheWindowCarriesSeveralLanes() {
    addSamples(2, 70, true, 50_000_000);

    assertThat(detector.isLossy()).isFalse();
  }

  /** Bug 1521. */
  @Test
  void ignoresTheRetransmissionsOfAnOutageUnlessABacklogLasts() {
    addSamples(1, 1, true, SMALL_WINDOW_BYTES_PER_S);
    detector.addSample(3, /* isTimedOut= */ true, true, SMALL_WINDOW_BYTES_PER_S);
    addSamples(1, 90, true, SMALL_WINDOW_BYTES_PER_S);
    addSamples(5, 91, false, SMALL_WINDOW_BYTES_PER_S);
    assertThat(detector.isLossy()).isFalse();

    addSamples(2, 91, true, SMALL_WINDOW_BYTES_PER_S);
    assertThat(detector.isLossy()).isTrue();
  }

  /** Bug 1521. */
  @Test
  void lossEndsAfterHalfAMinuteWithoutARetransmission() {
    addSamples(LossDetector.MAX_CLEAN_SAMPLES, 3, true, SMALL_WINDOW_BYTES_PER_S);
    assertThat(detector.isLossy()).isTrue();

    addSamples(1, 3, false, SMALL_WINDOW_BYTES_PER_S);
    assertThat(detector.isLossy()).isFalse();
  }

  private void addSamples(
      int count, long totalRetransmissions, boolean isSendBufferFull, long windowBytesPerS) {
    for (int i = 0; i < count; i++) {
      detector.addSample(
          totalRetransmissions, /* isTimedOut= */ false, isSendBufferFull, windowBytesPerS);
    }
  }
}
