package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadSlackTest {
  private static final int TIMEOUT_MS = 1000;

  private final StepClock clock = new StepClock(0, 0);
  private boolean isOverloaded = true;
  private final OverloadSlack slack = new OverloadSlack(TIMEOUT_MS, () -> isOverloaded, clock);

  @Test
  void slackNeedsBothOverloadAndAViewChange() {
    assertThat(slack.pollSlackMs()).isZero();

    slack.onNewRound();
    assertThat(slack.pollSlackMs()).isEqualTo(TIMEOUT_MS / 2);

    isOverloaded = false;
    assertThat(slack.pollSlackMs()).isZero();
  }

  @Test
  void slackLastsAsLongAsTheOverloadAndIsThenForgotten() {
    slack.onNewRound();
    slack.onNewRound();
    for (int timeoutCount = 1; timeoutCount <= 100; timeoutCount++) {
      clock.setTime((long) timeoutCount * TIMEOUT_MS, 0);
      assertThat(slack.pollSlackMs()).isEqualTo(TIMEOUT_MS);
    }

    clock.setTime(108L * TIMEOUT_MS, 0);

    assertThat(slack.pollSlackMs()).isZero();
  }
}
