package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.server.egress.EgressScheduler;
import org.zinnia.tierlog.server.transport.TransportSettings.QueueBounds;

class DelayProbeTest implements EgressScheduler.Timer {
  private static final int FRAME_BYTES = 100_000;

  /** Bug 1107: one observer lowered every voter's estimate of its upload to the minimum. */
  @ParameterizedTest
  @CsvSource({"1, true", "1001, false", "2000, false"})
  void onlyAMemberIsAskedForItsDelay(int peer, boolean isProbed) {
    SendQueues queues =
        new SendQueues(peer + 1, new QueueBounds(1 << 20, 2 << 20), new TrafficCounters());
    queues.enqueueFrame(
        Frame.create(Object.class, List.of(Bytes.wrap(new byte[FRAME_BYTES]))), List.of(peer));
    // In the middle of a frame, a probe is only queued, and needs no connection.
    queues.takeChunk(peer, ByteBufAllocator.DEFAULT, 1).release();
    long queuedBytes = queues.getQueuedBytes(peer);
    EgressScheduler egress = new EgressScheduler(this);
    var _ = egress.requestTurn(0);

    new DelayProbe(egress, queues, peer).sendIfDue(null);

    assertThat(queues.getQueuedBytes(peer) > queuedBytes).isEqualTo(isProbed);
  }

  @Override
  public long getNowNs() {
    return 0;
  }

  @Override
  public void scheduleTask(Runnable task, long delayNs) {}
}
