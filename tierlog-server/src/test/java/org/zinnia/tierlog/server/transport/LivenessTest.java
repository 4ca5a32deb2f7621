package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.Parameters;

class LivenessTest {
  private static final TransportSettings SETTINGS =
      TransportSettings.derive(Parameters.derive(100, 2, 1), 4, 1 << 30);

  private final Liveness liveness = new Liveness(SETTINGS);

  @Test
  void sendsNothingAndNeverExpiresOnceIdle() {
    liveness.onDataReceived();
    liveness.onDataSent();
    liveness.onAckReceived();

    advanceTime(3_600_000);

    assertThat(liveness.isAckDue()).isFalse();
    assertThat(liveness.isExpired()).isFalse();
  }

  @Test
  void countsSilenceFromTheFirstUnansweredSend() {
    liveness.onDataSent();
    advanceTime(SETTINGS.silenceTimeoutMs());
    liveness.onDataSent();
    assertThat(liveness.isExpired()).isFalse();

    liveness.onTick();

    assertThat(liveness.isExpired()).isTrue();
  }

  @Test
  void expectsNoAnswerToAnAcknowledgement() {
    liveness.onDataReceived();
    advanceTime(SETTINGS.ackDelayMs());
    assertThat(liveness.isAckDue()).isTrue();

    liveness.onAckSent();
    advanceTime(3_600_000);

    assertThat(liveness.isAckDue()).isFalse();
    assertThat(liveness.isExpired()).isFalse();
  }

  private void advanceTime(int durationMs) {
    for (int tick = 0; tick < durationMs / SETTINGS.tickMs(); tick++) {
      liveness.onTick();
    }
  }
}
