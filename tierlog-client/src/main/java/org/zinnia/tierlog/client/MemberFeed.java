package org.zinnia.tierlog.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/**
 * Reads one member's events with their instructions, under any application, at a cost that depends
 * only on that member's traffic. It needs protocol version 4, and has nothing from before that.
 * Only one read may be in progress at a time.
 */
public final class MemberFeed {
  /** The {@code endIndex} of a feed that does not end. */
  public static final long NO_END_INDEX = Limits.MAX_COUNTER;

  private final TierlogClient client;
  private final int member;
  private final FeedCursor start;
  private final long endIndex;
  private final long minHeight;
  private final long startTerm;
  private final FeedLagMonitor lagMonitor;
  private volatile @Nullable FeedPage lastPage;

  /**
   * Pages have no instruction from {@code endIndex} on.
   *
   * @throws DiscardedCursorException if a recovery plan has not kept the index of {@code start}
   */
  public MemberFeed(TierlogClient client, int member, FeedCursor start, long endIndex) {
    this(client, member, start, endIndex, 0);
  }

  /** Every page is of a state of at least {@code minHeight}. */
  MemberFeed(TierlogClient client, int member, FeedCursor start, long endIndex, long minHeight) {
    Checks.checkRange("member", member, 0, Limits.MAX_MEMBERS - 1);
    Checks.checkRange("endIndex", endIndex, 1, NO_END_INDEX);
    this.client = client;
    this.member = member;
    this.startTerm = client.getLatestTerm();
    this.start = client.resolveCursor(start);
    this.endIndex = endIndex;
    this.minHeight = minHeight;
    this.lagMonitor = new FeedLagMonitor(client);
  }

  /**
   * Returns the events that follow the last page, about 2 MiB at most. After a page that {@link
   * FeedPage#isLast is the last}, it waits for the next certified state, which may have none.
   *
   * <p>The future fails after the read timeout, with a {@link PrunedHistoryException} or {@link
   * DiscardedCursorException}, or if a recovery plan has resumed the log since this feed was
   * created.
   */
  public CompletableFuture<FeedPage> readNextPage() {
    long startNs = System.nanoTime();
    FeedPage previous = lastPage;
    FeedCursor cursor = previous == null ? start : previous.getNextCursor();
    return CursorCheck.checkFailure(
            client.getCluster().getEpochs(), cursor, client.runForMember(member, this::requestPage))
        .thenApply(
            page -> {
              CursorCheck.checkKept(
                  client.getCluster().getEpochs(), cursor, page.getPriorEndIndex());
              client.checkTerm(startTerm);
              if (!page.isLast() && !page.getEntries().isEmpty()) {
                lagMonitor.recordRead(page.getEntries().getLast().timestampMs(), startNs);
              }
              lastPage = page;
              return page;
            });
  }

  /**
   * Events are final, so a feed that is behind does not wait until the floor is executed. At the
   * end, only the floor keeps a replica from serving old states.
   */
  private CompletableFuture<FeedPage> requestPage() {
    FeedPage previous = lastPage;
    FeedCursor cursor = previous == null ? start : previous.getNextCursor();
    long minIndex =
        previous == null || previous.isLast() ? client.getFloor() : previous.getSummary().logSize();
    long nextHeight =
        previous == null
            ? minHeight
            : previous.getSummary().block().height() + (previous.isLast() ? 1 : 0);
    // A state that has reached endIndex has all of the feed's events, whatever its height is.
    boolean needsFloorHeight = (previous == null || previous.isLast()) && minIndex < endIndex;
    client.getReader().refreshFloorIfDue();
    return client
        .getReader()
        .readFeedPage(
            ReadEventsRequest.newBuilder()
                .setMember(member)
                .setFirstIndex(cursor.firstIndex())
                .setFirstBatch(cursor.batch())
                .setEventOffset(cursor.offset())
                .setEndIndex(endIndex)
                .setMinIndex(Math.min(minIndex, endIndex))
                .setMinHeight(
                    Math.max(
                        nextHeight, needsFloorHeight ? client.getCluster().getFloorHeight() : 0))
                .build());
  }
}
