package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Bug 1381. */
class FollowerBufferTest extends ClientTestBase {
  private static final int INSTRUCTION_BYTES = 100_000;

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final List<Channel> channels = new CopyOnWriteArrayList<>();

  @Test
  void closingAFollowerReleasesTheUnreadPagesOfAClosedConnection() throws Exception {
    TierlogClient client = newClient().setConnectionHook(this::trackChannel).connect().get();
    LogFollower follower = client.follow(0);
    cluster.commitBundle("1:0:0", "first");
    follower.readNextPage().get();
    for (int sequence = 1; sequence <= 6; sequence++) {
      cluster.commitBundle("1:0:" + sequence, "x".repeat(INSTRUCTION_BYTES));
    }
    assertThat(waitUntil(() -> getUsedBytes() > 3 * INSTRUCTION_BYTES)).isTrue();

    for (int member = 0; member < FakeCluster.MEMBER_COUNT; member++) {
      cluster.stopReplica(member);
    }
    channels.forEach(channel -> channel.closeFuture().syncUninterruptibly());
    follower.close();

    assertThat(waitUntil(() -> getUsedBytes() < INSTRUCTION_BYTES)).isTrue();
  }

  private void trackChannel(int replica, Channel channel) {
    channels.add(channel);
    channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                context.channel().config().setAllocator(allocator);
                context.fireChannelActive();
              }
            });
  }

  private long getUsedBytes() {
    return allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory();
  }

  private static boolean waitUntil(BooleanSupplier condition) throws InterruptedException {
    for (int attempt = 0; attempt < 2000 && !condition.getAsBoolean(); attempt++) {
      Thread.sleep(10);
    }
    return condition.getAsBoolean();
  }
}
