package org.zinnia.tierlog.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.ledger.LedgerEventTypes;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/**
 * Reads what the built-in ledger has done for one member in a range of the log, with a proof that
 * nothing is missing. It reads the {@link MemberFeed}, and scans the log only where that is from
 * before protocol version 4. Its calls block, so it must not be used in a client's callback. Not
 * thread-safe.
 */
public final class PaymentFeed implements AutoCloseable {
  /**
   * What follows the previous page, up to {@code nextCursor}, from which a new feed continues.
   *
   * @param payments incoming and outgoing, settled and rejected
   * @param otherEvents those that move no money, of accounts and reservations
   */
  public record Page(
      List<ExecutedPayment> payments, List<FeedEntry> otherEvents, FeedCursor nextCursor) {
    /** Returns the index of {@code nextCursor}. After a recovery plan, only the cursor resumes. */
    public long nextIndex() {
      return nextCursor.firstIndex();
    }
  }

  private final TierlogClient client;
  private final int member;
  private final long endIndex;
  private final long minHeight;
  private final boolean usesFollower;
  private final long startTerm;
  private final PaymentReader scanner;

  /** Those at {@link #nextIndex} wait for a later page, or a resumed feed would repeat them. */
  private final Deque<FeedEntry> pendingEvents = new ArrayDeque<>();

  private FeedCursor cursor;
  private long nextIndex;
  private boolean isAtEnd;

  /** The start of a jar's period, once everything before it has been delivered. */
  private long reachedJarIndex = -1;

  private @Nullable LogFollower follower;
  private @Nullable MemberFeed feed;

  /** Starts at an index of term 0, which is refused if a recovery plan has kept less. */
  public PaymentFeed(TierlogClient client, int member, long firstIndex, long endIndex) {
    this(client, member, FeedCursor.createAtIndex(firstIndex), endIndex);
  }

  /**
   * {@code endIndex} is exclusive, and may be {@link MemberFeed#NO_END_INDEX}.
   *
   * @throws DiscardedCursorException if a recovery plan has not kept the log before {@code start}
   */
  public PaymentFeed(TierlogClient client, int member, FeedCursor start, long endIndex) {
    this(client, member, start, endIndex, 0, /* usesFollower= */ true);
  }

  /**
   * Without {@code usesFollower}, a scan takes none of the member's few streaming calls, but cannot
   * wait for new instructions.
   */
  PaymentFeed(
      TierlogClient client,
      int member,
      FeedCursor start,
      long endIndex,
      long minHeight,
      boolean usesFollower) {
    this.startTerm = client.getLatestTerm();
    this.cursor = client.resolveCursor(start);
    Checks.checkRange("end index", endIndex, start.firstIndex(), MemberFeed.NO_END_INDEX);
    this.client = client;
    this.member = member;
    this.nextIndex = start.firstIndex();
    this.endIndex = endIndex;
    this.minHeight = minHeight;
    this.usesFollower = usesFollower;
    this.scanner = new PaymentReader(client, member);
  }

  public boolean hasNextPage() {
    return nextIndex < endIndex;
  }

  /**
   * Returns the next page. At the end of the log it waits for further blocks, and the page may be
   * empty.
   *
   * @throws IllegalArgumentException if an application jar has executed the next index
   * @throws CompletionException if a read fails, or a recovery plan has resumed the log since this
   *     feed was created
   */
  public Page readNextPage() {
    return readNextPage(CompletableFuture::join);
  }

  /** Waits for the page's download with {@code waiter}. After any exception, close the feed. */
  public Page readNextPage(Consumer<CompletableFuture<?>> waiter) {
    Checks.checkState(hasNextPage(), "the feed has ended at index %d", endIndex);

    if (reachedJarIndex >= 0) {
      throw createJarException(reachedJarIndex);
    }
    Page page = nextIndex < findFirstEventIndex() ? scanLog(waiter) : readEvents(waiter);
    client.checkTerm(startTerm);
    CursorCheck.checkKept(client.getCluster().getEpochs(), cursor, nextIndex);
    cursor = page.nextCursor();
    nextIndex = page.nextIndex();
    return page;
  }

  private FeedCursor createCursor(long index) {
    return cursor.moveToIndex(index).withTerm(startTerm);
  }

  /** Returns whether the last page has reached the end of a certified state. */
  boolean isAtEnd() {
    return isAtEnd;
  }

  /** Returns the events after the last page that have been read. */
  List<FeedEntry> listPendingEvents() {
    return List.copyOf(pendingEvents);
  }

  @Override
  public void close() {
    if (follower != null) {
      follower.close();
    }
  }

  private ApplicationHistory getHistory() {
    return ApplicationHistory.create(client.getCluster().getEpochs());
  }

  private long findFirstEventIndex() {
    Checkpoint activation = getHistory().findActivation();
    return activation == null ? Long.MAX_VALUE : activation.logSize();
  }

  /**
   * Returns the first index from {@link #nextIndex} on that is a jar's, which may give instructions
   * and events any meaning. It throws unless the ledger may still have an event to deliver.
   */
  private long findJarIndex() {
    ApplicationHistory history = getHistory();
    long jarIndex = history.findFirstJarIndex(nextIndex);
    if (jarIndex == nextIndex && (jarIndex == 0 || !history.isLedgerIndex(jarIndex - 1))) {
      throw createJarException(jarIndex);
    }
    return jarIndex;
  }

  private static IllegalArgumentException createJarException(long index) {
    return new IllegalArgumentException(
        "this read needs the built-in ledger, but index %d is of an application jar"
            .formatted(index));
  }

  private Page scanLog(Consumer<CompletableFuture<?>> waiter) {
    if (usesFollower && follower == null) {
      follower = client.follow(cursor);
    }
    CompletableFuture<LogPage> read =
        follower == null
            ? client.readRange(nextIndex, Math.clamp(endIndex - nextIndex, 1, Integer.MAX_VALUE))
            : follower.readNextPage();
    waiter.accept(read);
    List<LogEntry> entries = read.join().entries();
    int count =
        Math.clamp(Math.min(endIndex, findFirstEventIndex()) - nextIndex, 0, entries.size());
    return new Page(
        scanner.selectPayments(entries.subList(0, count)),
        List.of(),
        createCursor(nextIndex + count));
  }

  private Page readEvents(Consumer<CompletableFuture<?>> waiter) {
    if (feed == null) {
      close();
      feed = new MemberFeed(client, member, cursor, endIndex, minHeight);
    }
    // The answer can bring later boundaries, so this check is repeated after it.
    try {
      var _ = findJarIndex();
    } catch (IllegalArgumentException _) {
      // The ledger may have returned since the client's last answer.
      CompletableFuture<Checkpoint> refresh = client.refreshFloor();
      waiter.accept(refresh);
      refresh.join();
      var _ = findJarIndex();
    }
    CompletableFuture<FeedPage> read = feed.readNextPage();
    waiter.accept(read);
    FeedPage page = read.join();
    isAtEnd = page.isLast();
    long jarIndex = findJarIndex();
    List<ExecutedPayment> payments = new ArrayList<>();
    for (FeedEntry event : page.getEntries()) {
      // The ledger's last expiries have the position of the jar's first instruction.
      boolean isOfLedger =
          event.position() < jarIndex || (event.position() == jarIndex && event.isExpiry());
      if (isOfLedger && event.position() < endIndex) {
        addEvent(event, payments);
      }
    }
    long limitIndex = Math.min(endIndex, hasPendingEventAt(jarIndex) ? jarIndex + 1 : jarIndex);
    long pageEndIndex = Math.clamp(page.getNextIndex(), nextIndex, limitIndex);
    if (page.getNextIndex() > jarIndex
        || (limitIndex == jarIndex && endsUnderJar(page, jarIndex))) {
      reachedJarIndex = jarIndex;
      if (pageEndIndex == nextIndex) {
        throw createJarException(jarIndex);
      }
    }
    List<FeedEntry> otherEvents = new ArrayList<>();
    while (!pendingEvents.isEmpty() && pendingEvents.getFirst().position() < pageEndIndex) {
      otherEvents.add(pendingEvents.removeFirst());
    }
    return new Page(payments, otherEvents, createCursor(pageEndIndex));
  }

  private boolean hasPendingEventAt(long index) {
    return !pendingEvents.isEmpty() && pendingEvents.getLast().position() == index;
  }

  /** Returns whether the ledger can add no event at {@code jarIndex} after {@code page}. */
  private boolean endsUnderJar(FeedPage page, long jarIndex) {
    return page.isLast()
        && page.getSummary().logSize() == jarIndex
        && !getHistory().isLedgerState(page.getSummary().block().height());
  }

  private void addEvent(FeedEntry event, List<ExecutedPayment> payments) {
    LogEntry entry = event.instruction();
    boolean isRejected = event.typeId() == LedgerEventTypes.TRANSFER_REJECTED.id();
    List<ExecutedPayment> added =
        entry == null
            ? List.of()
            : ExecutedPayment.listPayments(
                member,
                entry,
                isRejected ? Outcome.fromCode(event.payload().getByte(0)) : Outcome.SETTLED,
                event.timestampMs());
    payments.addAll(added);
    if (added.isEmpty() && !isRejected) {
      pendingEvents.add(event);
    }
  }
}
