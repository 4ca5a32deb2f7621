package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.server.Conditions;
import org.zinnia.tierlog.server.runtime.EventLoops;

class VerificationQueueTest {
  private static final int LARGE_BYTES = 100_000;
  private static final PeerMessage DEFERRABLE = new PeerMessage.ReplyRequest(1);
  private static final PeerMessage URGENT = new PeerMessage.ReplyRequest(2);

  private final EventLoops loops = new EventLoops(2);
  private final VerificationQueue queue =
      new VerificationQueue(loops, DEFERRABLE::equals, 2 * LARGE_BYTES);
  private final Channel channel = new EpollSocketChannel();
  private final CompletableFuture<Boolean> verifierRelease = new CompletableFuture<>();
  private final List<String> verified = new CopyOnWriteArrayList<>();

  @BeforeEach
  void blockVerifier() {
    EventLoop loop = loops.getBulkLoops().getFirst();
    var _ = loop.register(channel).syncUninterruptibly();
    loops.getVerifier(loop).execute(verifierRelease::join);
  }

  @AfterEach
  void closeLoops() {
    verifierRelease.complete(true);
    loops.close();
  }

  @Test
  void urgentAndSmallMessagesOvertakeOnlyThoseOfOtherSenders() throws Exception {
    verifyMessage("deferred", 1, DEFERRABLE, LARGE_BYTES);
    verifyMessage("same sender", 1, URGENT, 10);
    verifyMessage("urgent", 2, URGENT, LARGE_BYTES);
    verifyMessage("small", 3, DEFERRABLE, 10);
    verifierRelease.complete(true);

    Conditions.waitUntil("four verifications", () -> verified.size() == 4);
    assertThat(verified).containsExactly("urgent", "small", "deferred", "same sender");
  }

  @Test
  void blocksTheCallerWhileItIsFull() throws Exception {
    verifyMessage("above the bound", 1, DEFERRABLE, 3 * LARGE_BYTES);
    Thread caller =
        Thread.ofPlatform().start(() -> verifyMessage("next", 2, DEFERRABLE, LARGE_BYTES));
    Conditions.waitUntil("a blocked caller", () -> caller.getState() == Thread.State.WAITING);
    verifierRelease.complete(true);

    Conditions.waitUntil("two verifications", () -> verified.size() == 2);
    assertThat(verified).containsExactly("above the bound", "next");
  }

  @Test
  void reportsALaterFailureToTheConnection() {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                failure.complete(cause);
              }
            });
    DecodeException expected = new DecodeException("body does not match the digest");
    queue.runVerification(
        1,
        channel,
        DEFERRABLE,
        LARGE_BYTES,
        () -> {
          throw expected;
        });
    verifierRelease.complete(true);

    assertThat(failure).succeedsWithin(Conditions.TIMEOUT).isSameAs(expected);
  }

  private void verifyMessage(String name, int sender, PeerMessage message, int byteCount) {
    queue.runVerification(sender, channel, message, byteCount, () -> verified.add(name));
  }
}
