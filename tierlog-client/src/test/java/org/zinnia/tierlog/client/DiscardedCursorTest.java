package org.zinnia.tierlog.client;

import static com.google.common.base.Throwables.getRootCause;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedEvent;

/** Bug 1022: each kind of reader resumes at a stored cursor after a recovery plan. */
class DiscardedCursorTest extends ClientTestBase {
  enum Reader {
    LOG,
    PAYMENTS,
    MEMBER_FEED,
    EVENTS
  }

  /** The cursor is stored as text, as a consumer would. */
  private record Result(List<Long> indexes, String cursor) {}

  private FakeLog backup;

  /** Every block has one payment to member 0. The backup has two. */
  @BeforeEach
  void takeBackup() {
    commitPayments(2);
    backup = cluster.copyLog();
  }

  @ParameterizedTest
  @EnumSource
  void aCursorAfterDiscardedEntriesIsRefusedAndTheRestartCursorIsExact(Reader reader) {
    commitPayments(2);
    String stored = readFeed(reader, "0").cursor();
    cluster.resumeLog(backup, 7, 0);

    // The resumed log is at first shorter than the cursor, then as long, and then longer.
    for (int round = 0; round < 3; round++) {
      commitPayments(1);
      assertThat(findRestartCursor(reader, stored)).isEqualTo("2:0:0@7");
    }
    Result restarted = readFeed(reader, "2:0:0@7");
    assertThat(restarted.indexes()).containsExactly(2L, 3L, 4L);
    commitPayments(1);
    assertThat(readFeed(reader, restarted.cursor()).indexes()).containsExactly(5L);
    assertThat(findRestartCursor(reader, "3")).isEqualTo("2:0:0@7");
    assertThat(readFeed(reader, "3@current").indexes()).containsExactly(3L, 4L, 5L);
  }

  @ParameterizedTest
  @EnumSource
  void aKeptCursorOfRelease040ResumesExactlyAcrossTwoPlans(Reader reader) {
    String stored = readFeed(reader, "0").cursor();
    assertThat(stored).isIn("2:0:0", "0:2:0");
    commitPayments(1);
    cluster.resumeLog(backup, 7, 0);
    commitPayments(1);
    String storedInTerm = readFeed(reader, stored).cursor();
    cluster.startTerm(9);
    commitPayments(1);

    assertThat(readFeed(reader, stored).indexes()).containsExactly(2L, 3L);
    assertThat(readFeed(reader, "2").indexes()).containsExactly(2L, 3L);
    assertThat(readFeed(reader, storedInTerm).indexes()).containsExactly(3L);
  }

  @ParameterizedTest
  @EnumSource
  void aCursorOfATermThatTheLogHasNotPassedThroughIsRefused(Reader reader) {
    cluster.resumeLog(backup, 9, 0);
    commitPayments(1);

    assertThat(findRestartCursor(reader, "1@7")).isEqualTo("0:0:0@9");
    assertThat(findRestartCursor(reader, "1@11")).isEqualTo("0:0:0@9");
  }

  @Test
  void aCursorWithinABatchDependsOnThatBatch() {
    cluster.resumeLog(backup, 7, 0);
    commitPayments(1);

    assertThat(readFeed(Reader.MEMBER_FEED, "0:1:1").indexes()).containsExactly(2L);
    assertThat(findRestartCursor(Reader.MEMBER_FEED, "0:2:1")).isEqualTo("2:0:0@7");
  }

  /** A hook's event at the first discarded index may be of a discarded block. */
  @Test
  void aCursorAfterAHooksEventEndsAboveItsPosition() {
    byte[] buffer = new byte[FeedEvent.MAX_HEADER_BYTES];
    int size = FeedEvent.writeEvent(buffer, 0, 0, FeedEvent.NO_INDEX, 1, new byte[0]);
    FeedBatch hookAtIndexTwo = new FeedBatch(0, 0, 2, 3, Bytes.wrap(buffer, 0, size));

    assertThat(
            FeedCursor.createAtBatch(1)
                .findPriorEndIndex(new EventPage(1, List.of(hookAtIndexTwo), 2, 3)))
        .isEqualTo(2);
    assertThat(FeedCursor.createAtBatch(2).findPriorEndIndex(new EventPage(2, List.of(), 2, 3)))
        .isEqualTo(3);
  }

  @Test
  void aClientThatPollsEventsThroughAPlanFails() {
    commitPayments(2);
    TierlogClient client = connectFifoClient();
    long nextBatch = client.readEvents(0, 0).join().value().getNextBatch();
    cluster.resumeLog(backup, 7, 0);
    commitPayments(4);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(catchThrowable(() -> client.readEvents(0, nextBatch).join()))
          .hasCauseInstanceOf(DiscardedCursorException.class);
    }
  }

  /** Bug 1385. A consumer that only skips to the horizon would keep the discarded entries. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void anOpenFollowerReportsAPlanBeforeItReportsPruning(int firstIndex) throws Exception {
    restartWithRetention(60);
    takeBackup();
    commitPayments(2);
    TierlogClient client = connectFifoClient();
    LogFollower follower = client.follow(firstIndex);
    cluster.resumeLog(backup, 7, 0);
    commitPayments(4);
    cluster.pruneHistory();

    assertThat(getRootCause(catchThrowable(() -> follower.readNextPage().join())))
        .isInstanceOf(
            firstIndex == 2 ? PrunedHistoryException.class : DiscardedCursorException.class);
  }

  @Test
  void aPrunedBatchOfAnEarlierTermIsDiscardedUnlessThePlanHasKeptTheHorizon() {
    cluster.resumeLog(backup, 7, 0);
    commitPayments(4);
    EpochChain epochs = connectFifoClient().getCluster().getEpochs();

    assertThat(explainPruning(epochs, "0:1:0", 2)).isInstanceOf(PrunedHistoryException.class);
    assertThat(explainPruning(epochs, "0:1:0", 3)).isInstanceOf(DiscardedCursorException.class);
    assertThat(explainPruning(epochs, "0:1:0@7", 3)).isInstanceOf(PrunedHistoryException.class);
  }

  private static Throwable explainPruning(EpochChain epochs, String cursor, long horizonIndex) {
    CompletableFuture<Void> read =
        CompletableFuture.failedFuture(
            new PrunedHistoryException("a batch", FeedCursor.createAtIndex(horizonIndex), 0, 0));
    return getRootCause(
        catchThrowable(CursorCheck.checkFailure(epochs, FeedCursor.parse(cursor), read)::join));
  }

  private String findRestartCursor(Reader reader, String cursor) {
    Throwable error = getRootCause(catchThrowable(() -> readFeed(reader, cursor)));
    assertThat(error).isInstanceOf(DiscardedCursorException.class);
    return ((DiscardedCursorException) error).getRestartCursor().toString();
  }

  private Result readFeed(Reader reader, String cursor) {
    FeedCursor start = FeedCursor.parse(cursor);
    try (TierlogClient client = connectFifoClient()) {
      return switch (reader) {
        case LOG -> {
          try (LogFollower follower = client.follow(start)) {
            List<Long> indexes = new ArrayList<>();
            while (follower.getNextCursor().firstIndex() < client.getFloor()) {
              follower.readNextPage().join().entries().forEach(entry -> indexes.add(entry.index()));
            }
            yield new Result(indexes, follower.getNextCursor().toString());
          }
        }
        case PAYMENTS -> {
          try (PaymentFeed feed = new PaymentFeed(client, 0, start, MemberFeed.NO_END_INDEX)) {
            PaymentFeed.Page page = feed.readNextPage();
            yield new Result(
                page.payments().stream().map(payment -> payment.entry().index()).toList(),
                page.nextCursor().toString());
          }
        }
        case MEMBER_FEED -> {
          FeedPage page =
              new MemberFeed(client, 0, start, MemberFeed.NO_END_INDEX).readNextPage().join();
          yield new Result(
              page.getEntries().stream().map(FeedEntry::position).toList(),
              page.getNextCursor().toString());
        }
        case EVENTS -> {
          EventBatches batches = client.readEvents(0, start).join().value();
          yield new Result(
              LongStream.range(batches.page().firstBatch(), batches.page().getNextBatch())
                  .mapToObj(batches::selectEvents)
                  .flatMap(List::stream)
                  .map(event -> event.position())
                  .toList(),
              batches.getNextCursor().toString());
        }
      };
    }
  }

  private void commitPayments(int count) {
    List<Bytes> transfers =
        List.of(new Transfer(new AccountId(1, 0), new AccountId(0, 0), 1, Bytes.EMPTY).toBytes());
    for (int number = 0; number < count; number++) {
      FakeLog log = cluster.getLog();
      Epoch epoch = log.getLatest().epoch;
      BundleHeader header =
          Bundle.createHeader(epoch, new StreamId(1, 0), log.getLogSize(), transfers);
      Bytes signature =
          FakeCluster.getKeys(1).client().sign(header.createMessage(epoch.getClusterId()));
      log.commitBlock(List.of(Bundle.assemble(header, 0, signature, transfers)));
    }
  }
}
