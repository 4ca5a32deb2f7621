package org.zinnia.tierlog.core.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Parameters;

class VoteWindowTest {
  private static final Parameters PARAMETERS = Parameters.derive(154, 2, 12);
  private static final int TIMEOUT_MS = PARAMETERS.laneTimeoutMs();

  private double recentBytesPerMs;
  private final VoteWindow window = new VoteWindow(PARAMETERS, () -> recentBytesPerMs);
  private long height;
  private long nowMs;

  @Test
  void theWindowDoublesWithFastCertificatesAndShrinksInProportionToSlowOnes() {
    startView(View.FIRST);
    long initialByteCount = certifyFullWindow(TIMEOUT_MS / 10);

    assertThat(certifyFullWindow(TIMEOUT_MS / 2)).isEqualTo(2 * initialByteCount);
    assertThat(certifyFullWindow(TIMEOUT_MS)).isEqualTo(2 * initialByteCount);
    assertThat(certifyFullWindow(TIMEOUT_MS)).isCloseTo(initialByteCount, withinPercentage(1));
  }

  @Test
  void theWindowIsSpreadOverTheIntervalsOfACertificateDelay() {
    startView(View.FIRST);
    int intervalCount = TIMEOUT_MS / 2 / PARAMETERS.laneIntervalMs();
    long byteCount = certifyFullWindow(TIMEOUT_MS / 2);

    assertThat(window.getRoom())
        .isBetween(byteCount / intervalCount, 2 * byteCount / intervalCount);
  }

  @Test
  void eachViewStartsWithTheInitialWindow() {
    long initialByteCount = startView(View.FIRST);
    certifyFullWindow(1);
    window.onProposed(++height, 1000, nowMs);

    assertThat(startView(new View(1, 0))).isEqualTo(initialByteCount);
  }

  @Test
  void aViewStartsSlightlyAboveTheRateThatTheLaneHasJustCarried() {
    recentBytesPerMs = 8000;
    long batchByteCount = 8000L * PARAMETERS.laneIntervalMs();

    assertThat(startView(new View(1, 0))).isBetween(batchByteCount, batchByteCount * 3 / 2);
  }

  private long startView(View view) {
    window.update(view, new Rank(View.FIRST, 0), nowMs);
    return window.getRoom();
  }

  /** Proposes until the window is full, certifies all of that, and returns its size. */
  private long certifyFullWindow(int delayMs) {
    long byteCount = 0;
    while (window.getRoom() > 0) {
      byteCount += window.getRoom();
      window.onProposed(++height, window.getRoom(), nowMs);
    }
    nowMs += delayMs;
    window.update(View.FIRST, new Rank(View.FIRST, height), nowMs);
    return byteCount;
  }
}
