package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.server.transport.TransportSettings.QueueBounds;

class SendQueuesTest {
  private final SendQueues queues =
      new SendQueues(4, new QueueBounds(25_000, 35_000), new TrafficCounters());

  @Test
  void countsAMulticastOnceUntilItsLastRecipientHasTakenIt() {
    queues.enqueueFrame(createFrame(20_000), List.of(1, 2, 3));
    takeChunk(1, 20_000);
    takeChunk(2, 20_000);
    assertThat(queues.getTotalBytes()).isBetween(20_000L, 21_000L);

    takeChunk(3, 20_000);
    assertThat(queues.getTotalBytes()).isZero();
  }

  @Test
  void clearsTheLongestQueueAtTheTotalBound() {
    queues.enqueueFrame(createFrame(20_000), List.of(1));
    queues.enqueueFrame(createFrame(10_000), List.of(2));
    queues.enqueueFrame(createFrame(10_000), List.of(3));

    assertThat(List.of(1, 2, 3)).filteredOn(queues::hasFrames).containsExactly(2, 3);
    assertThat(queues.isTruncated(1)).isFalse();
  }

  @Test
  void givesNothingMoreToAConnectionWhoseFrameWasDroppedHalfway() {
    queues.enqueueFrame(createFrame(20_000), List.of(1));
    takeChunk(1, 100);
    queues.enqueueFrame(createFrame(19_000), List.of(2));
    queues.enqueueFrame(createFrame(10), List.of(1));

    assertThat(queues.isTruncated(1)).isTrue();
    assertThat(queues.takeChunk(1, ByteBufAllocator.DEFAULT, 100)).isNull();
    queues.rewindQueue(1);
    assertThat(takeChunk(1, 100).getLength()).isEqualTo(10);
  }

  @Test
  void restartsAPartlyTakenFrameForANewConnection() {
    List<Bytes> parts = List.of(Bytes.parseHex("0102"), Bytes.EMPTY, Bytes.parseHex("030405"));
    queues.enqueueFrame(new Frame(Object.class, parts, 5, false), List.of(1));
    assertThat(takeChunk(1, 3).toHex()).isEqualTo("010203");
    assertThat(queues.isAtFrameBoundary(1)).isFalse();

    queues.rewindQueue(1);

    assertThat(takeChunk(1, 1).toHex()).isEqualTo("01");
    assertThat(takeChunk(1, 100).toHex()).isEqualTo("02030405");
  }

  private static Frame createFrame(int length) {
    return new Frame(Object.class, List.of(Bytes.wrap(new byte[length])), length, false);
  }

  private Bytes takeChunk(int peer, int maxBytes) {
    ByteBuf chunk = queues.takeChunk(peer, ByteBufAllocator.DEFAULT, maxBytes);
    Bytes bytes = Bytes.wrap(ByteBufUtil.getBytes(chunk));
    chunk.release();
    return bytes;
  }
}
