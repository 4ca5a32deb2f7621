package org.zinnia.tierlog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.client.FakeLog.Snapshot;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/** Bug 1001: blocks without instructions change the state too, so a log size is no floor for it. */
@Timeout(20)
class StateFloorTest extends ClientTestBase {
  private static final AccountId ACCOUNT = new AccountId(0, 0);

  private TierlogClient client;

  @BeforeEach
  void connectClient() {
    cluster.commitBundle("1:0:0", "a");
    client = connectFifoClient();
  }

  @ParameterizedTest
  @CsvSource({
    "refreshFloor, getAccount",
    "refreshFloor, readEvents",
    "refreshFloor, readFeed",
    "getAccount, getAccount",
    "readEvents, getAccount",
    "readRange, getAccount",
    "follow, getAccount",
    "lookUp, getAccount",
    "findBlockAfter, getAccount"
  })
  void noStateIsAcceptedFromBeforeABlockThatTheClientHasSeen(String first, String second) {
    getOwnReplica().lastSnapshot = cluster.getLog().getLatest();
    cluster.getLog().commitEmptyBlocks(1);
    client.setReadReplica(1);
    callMethod(first);
    client.setReadReplica(0);
    int initialCount = countReadsOfOtherReplicas();

    callMethod(second);

    assertThat(countReadsOfOtherReplicas()).isGreaterThan(initialCount);
  }

  @Test
  void aReplicaBelowTheFloorsHeightFailsItsProbe() throws InterruptedException {
    getOwnReplica().log = cluster.copyLog();
    client.setReadReplica(1);
    client.refreshFloor().join();
    ClusterAccess access = client.getCluster();

    access.getExecutor().execute(() -> access.probeReplica(0, _ -> {}));

    waitForFailure("behind");
  }

  /** Release 0.4.0 does not wait for {@code min_height}, and its state trails its latest block. */
  @Test
  void aReadNeedsNoBlockThatTheClientHasSeenOnlyAfterItsStart() throws InterruptedException {
    answerFrom(cluster.getLog().getLatest());
    Snapshot seenBefore = showEmptyBlock();
    CompletableFuture<?> read = client.getAccount(ACCOUNT);
    waitForFailure("stale");

    showEmptyBlock();
    answerFrom(seenBefore);

    assertThat(read).succeedsWithin(Duration.ofSeconds(15));
  }

  @Test
  void theHeightOfADiscardedBlockDoesNotBindTheNextTerm() {
    FakeLog backup = cluster.copyLog();
    cluster.getLog().commitEmptyBlocks(30);
    client.refreshFloor().join();

    cluster.resumeLog(backup, 7, 0);

    assertThat(client.getAccount(ACCOUNT).join().logSize()).isOne();
  }

  private void waitForFailure(String text) throws InterruptedException {
    while (!client
        .runOnLoop(() -> completedFuture(client.getCluster().getLastFailure()))
        .join()
        .contains(text)) {
      Thread.sleep(5);
    }
  }

  private void answerFrom(Snapshot snapshot) {
    for (int member = 0; member < FakeCluster.MEMBER_COUNT; member++) {
      cluster.getReplica(member).lastSnapshot = snapshot;
    }
  }

  /** Commits a block, and passes its certificate to the client as a follower's page does. */
  private Snapshot showEmptyBlock() {
    cluster.getLog().commitEmptyBlocks(1);
    Snapshot latest = cluster.getLog().getLatest();
    client
        .runOnLoop(() -> client.getCluster().verifyOrder(0, WireBytes.encodeField(latest.order), 0))
        .join();
    return latest;
  }

  private void callMethod(String method) {
    long latestTimeMs = cluster.getLog().getLatest().order.checkpoint().timestampMs();
    var _ =
        (switch (method) {
              case "refreshFloor" -> client.refreshFloor();
              case "getAccount" -> client.getAccount(ACCOUNT);
              case "readEvents" -> client.readEvents(0, 0);
              case "readRange" -> client.readRange(0, 1);
              case "follow" -> client.follow(0).readNextPage();
              case "lookUp" -> client.lookUp(InstructionId.parse("1:0:0"));
              case "findBlockAfter" -> client.findBlockAfter(latestTimeMs - 1);
              default ->
                  new MemberFeed(client, 0, FeedCursor.createAtIndex(0), MemberFeed.NO_END_INDEX)
                      .readNextPage();
            })
            .join();
  }

  private int countReadsOfOtherReplicas() {
    return IntStream.range(1, FakeCluster.MEMBER_COUNT)
        .map(member -> cluster.getReplica(member).readCount.get())
        .sum();
  }
}
