package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadTimeoutExtensionTest {
  private static final int TIMEOUT_MS = 1000;

  private final StepClock clock = new StepClock(0, 0);
  private boolean isOverloaded = true;
  private final OverloadTimeoutExtension extension =
      new OverloadTimeoutExtension(TIMEOUT_MS, () -> isOverloaded, clock);

  @Test
  void extensionNeedsBothOverloadAndAViewChange() {
    assertThat(extension.pollExtensionMs()).isZero();

    extension.onNewRound();
    assertThat(extension.pollExtensionMs()).isEqualTo(TIMEOUT_MS / 2);

    isOverloaded = false;
    assertThat(extension.pollExtensionMs()).isZero();
  }

  @Test
  void extensionLastsAsLongAsTheOverloadAndIsThenForgotten() {
    extension.onNewRound();
    extension.onNewRound();
    for (int timeoutCount = 1; timeoutCount <= 100; timeoutCount++) {
      clock.setTime((long) timeoutCount * TIMEOUT_MS, 0);
      assertThat(extension.pollExtensionMs()).isEqualTo(TIMEOUT_MS);
    }

    clock.setTime(108L * TIMEOUT_MS, 0);

    assertThat(extension.pollExtensionMs()).isZero();
  }
}
