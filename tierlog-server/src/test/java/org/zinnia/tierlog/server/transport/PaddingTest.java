package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class PaddingTest {
  private final Semaphore permits = new Semaphore(0);
  private final Padding sender = new Padding(permits);
  private final Padding receiver = new Padding(permits);

  @Test
  void waitsForAPermitAndThenSendsOneWindowOnce() {
    assertThat(transferFrames(1 << 20)).isZero();

    permits.release(2);
    assertThat(transferFrames(1 << 20)).isEqualTo(32);
    assertThat(transferFrames(1 << 20)).isZero();
  }

  @Test
  void anInflatedRoundTripCausesNoMoreThanAReceiverAccepts() {
    permits.release();

    assertThat(transferFrames(1L << 40)).isEqualTo(Padding.MAX_FRAME_COUNT);
  }

  private int transferFrames(long windowBytes) {
    sender.tryStart(() -> windowBytes);
    int frameCount = 0;
    for (; sender.isFrameDue(); frameCount++) {
      assertThat(receiver.acceptFrame(sender.takeFrame())).isTrue();
    }
    return frameCount;
  }
}
