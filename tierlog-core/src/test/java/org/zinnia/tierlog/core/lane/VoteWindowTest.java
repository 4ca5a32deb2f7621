package org.zinnia.tierlog.core.lane;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Parameters;

class VoteWindowTest {
  private static final Parameters PARAMETERS = Parameters.derive(154, 2, 12);
  private static final int TIMEOUT_MS = PARAMETERS.laneTimeoutMs();

  private final VoteWindow window = new VoteWindow(PARAMETERS);
  private long height;
  private long nowMs;

  @Test
  void theWindowDoublesWithFastCertificatesAndHalvesWithSlowOnes() {
    long initialByteCount = startView(View.FIRST);

    assertThat(certifyFullWindow(TIMEOUT_MS / 2)).isEqualTo(2 * initialByteCount);
    assertThat(certifyFullWindow(TIMEOUT_MS * 2 / 3)).isEqualTo(2 * initialByteCount);
    assertThat(certifyFullWindow(TIMEOUT_MS)).isEqualTo(initialByteCount);
  }

  @Test
  void eachViewStartsWithTheInitialWindow() {
    long initialByteCount = startView(View.FIRST);
    certifyFullWindow(1);
    window.onProposed(++height, 1000, nowMs);

    assertThat(startView(new View(1, 0))).isEqualTo(initialByteCount);
  }

  private long startView(View view) {
    window.update(view, new Rank(View.FIRST, 0), nowMs);
    return window.getRoom();
  }

  private long certifyFullWindow(int delayMs) {
    window.onProposed(++height, window.getRoom(), nowMs);
    assertThat(window.getRoom()).isZero();
    nowMs += delayMs;
    window.update(View.FIRST, new Rank(View.FIRST, height), nowMs);
    return window.getRoom();
  }
}
