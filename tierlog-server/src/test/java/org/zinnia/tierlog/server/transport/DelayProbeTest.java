package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.server.egress.EgressScheduler;
import org.zinnia.tierlog.server.transport.TransportSettings.QueueBounds;

class DelayProbeTest implements EgressScheduler.Timer {
  private static final int FRAME_BYTES = 100_000;

  private long nowNs = System.nanoTime();

  /** Bug 1107: one observer lowered every voter's estimate of its upload to the minimum. */
  @ParameterizedTest
  @CsvSource({"1, true", "1001, false", "2000, false"})
  void onlyAMemberIsAskedForItsDelay(int peer, boolean isProbed) {
    SendQueues queues =
        new SendQueues(peer + 1, new QueueBounds(1 << 20, 2 << 20), new TrafficCounters());
    queues.enqueueFrame(
        Frame.create(Object.class, List.of(Bytes.wrap(new byte[FRAME_BYTES])), false),
        List.of(peer));
    // In the middle of a frame, a probe is only queued, and needs no connection.
    queues.takeChunk(peer, ByteBufAllocator.DEFAULT, 1).release();
    long queuedBytes = queues.getQueuedBytes(peer);
    EgressScheduler egress = new EgressScheduler(this);
    var _ = egress.requestTurn(0);

    new DelayProbe(egress, queues, peer).sendIfDue(null);

    assertThat(queues.getQueuedBytes(peer) > queuedBytes).isEqualTo(isProbed);
  }

  /** Bug 1107: by asking for batches, one member became the only peer with large transfers. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void onePeerLowersTheEstimateOnlyIfItHasNotAskedForItsTransfer(
      boolean isPulled, boolean isLowered) throws InterruptedException {
    EgressScheduler egress = new EgressScheduler(this);
    var _ = egress.requestTurn(0);
    double initialBytesPerS = egress.getCapacityBytesPerS();
    nowNs++;
    List.of(2, 3).forEach(peer -> egress.onDelaySample(peer, false, nowNs, 0));
    SendQueues queues = new SendQueues(2, new QueueBounds(1 << 20, 2 << 20), new TrafficCounters());
    queues.enqueueFrame(Frame.encodeMessage(createChunk(isPulled)), List.of(1));
    queues.takeChunk(1, ByteBufAllocator.DEFAULT, 1).release();
    DelayProbe probe = new DelayProbe(egress, queues, 1);

    probe.sendIfDue(null);
    // An answer cannot claim a longer delay than the time since its probe.
    Thread.sleep(50);
    probe.onFrame(new Encoder(10).writeByte(0).writeByte(3).writeLong(Long.MAX_VALUE).toBytes());

    assertThat(egress.getCapacityBytesPerS() < initialBytesPerS).isEqualTo(isLowered);
  }

  private static PeerMessage createChunk(boolean isPulled) {
    Bytes bytes = Bytes.wrap(new byte[Limits.CHUNK_BYTES]);
    return isPulled
        ? new DisseminationMessage.PulledChunk(TransportFixture.LANE, 0, bytes)
        : new DisseminationMessage.PushedChunk(
            TransportFixture.LANE, View.FIRST, 1, 0, bytes, Bytes.wrap(new byte[64]));
  }

  @Override
  public long getNowNs() {
    return nowNs;
  }

  @Override
  public void scheduleTask(Runnable task, long delayNs) {}
}
