package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.failover.ReplicaRanking;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Bugs 49 and 106: a slow link must not stop a transfer, and a slow liar must not hold it. */
class SlowTransferTest extends ClientTestBase {
  private static final String LARGE_TEXT = "a".repeat(900_000);

  @Test
  void aFollowerGetsAPageThatTakesSeveralTimeouts() throws Exception {
    restartWithShortTimeouts();
    cluster.commitBundle("1:0:0", LARGE_TEXT);

    assertThat(connectOverSlowLink().follow(0).readNextPage().get().entries()).hasSize(1);
  }

  @Test
  void aRetryGetsALookUpThatTakesSeveralTimeouts() throws Exception {
    restartWithShortTimeouts();
    cluster.commitBundle("0:0:0", LARGE_TEXT, "b");

    Receipt receipt =
        connectOverSlowLink()
            .retry(FakeCluster.createToken("0:0:0"), Bytes.encodeUtf8(LARGE_TEXT))
            .get();

    assertThat(receipt.getIndex()).isZero();
  }

  @Test
  void aRetryStartsFewLookUpsBeforeOneIsAnswered() throws Exception {
    Map<RetryToken, Bytes> instructions = new HashMap<>();
    for (int sequence = 0; sequence < 48; sequence += 2) {
      cluster.commitBundle("0:0:" + sequence, "a", "b");
      instructions.put(FakeCluster.createToken("0:0:" + sequence), Bytes.encodeUtf8("a"));
    }
    // Its result follows those that start the look-ups.
    RetryToken lastToken = FakeCluster.createToken("0:0:48");
    instructions.put(lastToken, Bytes.EMPTY);
    TierlogClient client = connectFifoClient();
    int member = new ReplicaRanking(0, context.getEpochs()).rankReplicas(0).get(1);
    CompletableFuture<Boolean> readRelease = new CompletableFuture<>();
    cluster.getReplica(member).beforeRead = readRelease::join;

    Map<RetryToken, CompletableFuture<Receipt>> receipts = client.retryAll(instructions);
    receipts.get(lastToken).get();
    client.fetchReplicaStatus(member, 60_000).get();
    int lookUpCount = cluster.getReplica(member).readCount.get();
    readRelease.complete(true);

    assertThat(lookUpCount).isLessThanOrEqualTo(2);
    receipts.forEach((token, receipt) -> assertThat(receipt.join().getId()).isEqualTo(token.id()));
  }

  @Test
  void aFollowerLeavesAReplicaThatTricklesValidPages() throws Exception {
    restartWithShortTimeouts();
    int entryCount = 200;
    cluster
        .getLog()
        .commitBlock(
            IntStream.range(0, entryCount)
                .mapToObj(
                    sequence ->
                        cluster.createBundle(FakeCluster.createToken("1:0:" + sequence), "a"))
                .toList());
    getOwnReplica().behavior = FakeReplica.Behavior.TRICKLING;
    LogFollower follower = newClient().createStatusClient().follow(0);

    LogPage page;
    do {
      page = follower.readNextPage().get();
    } while (page.entries().getLast().index() < entryCount - 1);

    assertThat(page.replica()).isNotZero();
  }

  /** A download of {@link #LARGE_TEXT} takes six times the cluster's resend timeout. */
  private TierlogClient connectOverSlowLink() {
    long timeoutMs = context.getConfiguration().computeEffectiveParameters().resendTimeoutMs();
    long bytesPerS = LARGE_TEXT.length() * 1000L / (6 * timeoutMs);
    return newClient()
        .setConnectionHook((_, channel) -> channel.pipeline().addFirst(new SlowDownload(bytesPerS)))
        .connect()
        .join();
  }

  private static final class SlowDownload extends ChannelInboundHandlerAdapter {
    private final long bytesPerS;
    private final Queue<Object> messages = new ArrayDeque<>();
    private long idleAtNs = System.nanoTime();

    SlowDownload(long bytesPerS) {
      this.bytesPerS = bytesPerS;
    }

    @Override
    public void channelRead(ChannelHandlerContext channel, Object message) {
      long nowNs = System.nanoTime();
      idleAtNs =
          Math.max(idleAtNs, nowNs)
              + ((ByteBuf) message).readableBytes() * 1_000_000_000L / bytesPerS;
      messages.add(message);
      var _ =
          channel
              .executor()
              .schedule(
                  () -> channel.fireChannelRead(messages.remove()),
                  idleAtNs - nowNs,
                  TimeUnit.NANOSECONDS);
    }
  }
}
