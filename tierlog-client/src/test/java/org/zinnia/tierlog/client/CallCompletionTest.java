package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/** Bug 59: every call of the SDK completes, and holds nothing that it does not need. */
class CallCompletionTest extends ClientTestBase {
  @Test
  void anIdleClientEndsItsSubmitCallAndOpensAnother() throws Exception {
    TierlogClient client = connectFifoClient();
    saveText(client, "a");

    while (getOwnReplica().openSubmitCount.get() > 0) {
      Thread.sleep(50);
    }

    assertThat(saveText(client, "b").getIndex()).isOne();
    assertThat(getOwnReplica().arrivals).hasSize(2);
  }

  @Test
  void connectFailsOnceTheContextHasStartedToClose() throws Exception {
    ClientBuilder builder = newClient();
    CompletableFuture<Boolean> loopRelease = new CompletableFuture<>();
    EventLoop loop = context.selectEventLoop();
    loop.execute(loopRelease::join);
    Thread.ofPlatform().start(context::close);
    while (!loop.isShuttingDown()) {
      Thread.sleep(1);
    }

    CompletableFuture<TierlogClient> client = builder.connect();
    loopRelease.complete(true);

    assertThatThrownBy(client::get).hasMessageContaining("closed");
  }

  @Test
  void concurrentReadsStayWithinTheLimitOfAReplica() throws Exception {
    cluster.commitBundle("1:0:0", "a");
    TierlogClient client = connectFifoClient();
    CompletableFuture<Boolean> readRelease = new CompletableFuture<>();
    getOwnReplica().readCount.set(0);
    getOwnReplica().beforeRead = readRelease::join;

    List<CompletableFuture<Outcome>> outcomes =
        Stream.generate(() -> client.getOutcome(0)).limit(1000).toList();
    // It follows the reads on their connection.
    client.fetchReplicaStatus(0, 60_000).get();
    int concurrentCount = getOwnReplica().readCount.get();
    readRelease.complete(true);

    assertThat(concurrentCount).isLessThanOrEqualTo(256);
    assertThat(outcomes).map(CompletableFuture::join).containsOnly(Outcome.SETTLED);
  }

  @Test
  void theTimeoutOfFindBlockAfterStartsAtItsTime() {
    TierlogClient client = newClient().setReadTimeoutMs(100).createStatusClient();
    cluster.setBehaviorOfAll(FakeReplica.Behavior.PAUSED);

    CompletableFuture<BlockBounds> block =
        client.findBlockAfter(System.currentTimeMillis() + 3_600_000);

    assertThatThrownBy(client.findBlockAfter(0)::get).hasMessageContaining("within 100 ms");
    client.close();
    assertThatThrownBy(block::get).hasMessageContaining("closed");
  }

  /** Bug 202. Each answer takes a tenth of its timeout, and far longer than a block. */
  @Test
  void aFeedLeavesAReplicaThatDelaysTheReadsOfEachBlock() throws Exception {
    restartWithShortTimeouts();
    int blockCount = 30;
    Bytes transfer =
        new Transfer(new AccountId(1, 0), new AccountId(0, 0), 1, Bytes.EMPTY).toBytes();
    List<LogEntry> entries = new ArrayList<>();
    for (int index = 0; index < blockCount; index++) {
      cluster.commitBundle("1:0:" + index, "a");
      entries.add(new LogEntry(index, new InstructionId(1, 0, index), transfer));
    }
    cluster.getLog().timeOffsetMs = 3_600_000;
    TierlogClient client = connectFifoClient();
    Duration delay =
        Duration.ofMillis(cluster.getGenesis().parameters().resendTimeoutMs() * 3L / 20);
    getOwnReplica().readCount.set(0);
    getOwnReplica().beforeRead = () -> Uninterruptibles.sleepUninterruptibly(delay);

    assertThat(new PaymentReader(client, 0).selectPayments(entries)).hasSize(blockCount);

    assertThat(getOwnReplica().readCount).hasValueLessThan(2 * blockCount);
  }

  /** Bug 202. The reads take 70% of the log's time, and another replica may be slower. */
  @Test
  void aFeedStaysWithAReplicaOnWhichItGainsOnTheLog() throws Exception {
    cluster.commitBundle("1:0:0", "a");
    cluster.getLog().timeOffsetMs = 3_600_000;
    TierlogClient client = connectFifoClient();
    FeedLagMonitor monitor = new FeedLagMonitor(client);
    for (int index = 1; index <= 20; index++) {
      monitor.recordRead(
          new BlockBounds(index, index + 1L, index, 100_000L * index),
          System.nanoTime() - TimeUnit.SECONDS.toNanos(70));
    }
    getOwnReplica().readCount.set(0);

    client.getOutcome(0).get();

    assertThat(getOwnReplica().readCount).hasPositiveValue();
  }

  /** Bug 151. */
  @Test
  void findBlockAfterDoesNotWaitForASlowLocalClock() throws Exception {
    long timeMs = System.currentTimeMillis() + 3_600_000;
    cluster.getLog().timeOffsetMs = timeMs;

    assertThat(connectFifoClient().findBlockAfter(timeMs).get(20, TimeUnit.SECONDS).timestampMs())
        .isGreaterThan(timeMs);
  }
}
