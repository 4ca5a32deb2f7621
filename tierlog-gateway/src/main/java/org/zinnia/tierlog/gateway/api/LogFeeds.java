package org.zinnia.tierlog.gateway.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ExecutedPayment;
import org.zinnia.tierlog.client.FeedLagMonitor;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.LogFollower;
import org.zinnia.tierlog.client.MemberFeed;
import org.zinnia.tierlog.client.PaymentFeed;
import org.zinnia.tierlog.client.StatementLine;
import org.zinnia.tierlog.client.StatementLineReader;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.payment.LoggedRecord;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.StreamSet;
import org.zinnia.tierlog.gateway.writer.MemberIdentity;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AgentHistory;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;
import org.zinnia.tierlog.protocol.proof.BlockBounds;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/**
 * Follows the log for callers. A page is read only when the sink has taken the previous one, so a
 * slow caller fills no buffer. Thread-safe.
 */
public final class LogFeeds {
  /** The {@code endIndex} of a feed that does not end. */
  public static final long NO_END_INDEX = MemberFeed.NO_END_INDEX;

  /** Half of the streaming calls that a replica grants a member, whose submissions need some. */
  private static final int MAX_FEEDS = 8;

  /** Which of a member's transfers a feed lists. */
  public enum PaymentFilter {
    /** Those from and to the member, settled or rejected. */
    ALL,
    /** Those that have moved money to the member. */
    INCOMING;

    private boolean selectsPayment(int member, ExecutedPayment payment) {
      return this == ALL
          || (payment.outcome() == Outcome.SETTLED
              && payment.transfer().payee().member() == member);
    }
  }

  /**
   * The request for which a gateway has ordered an instruction. Its fields are null for any other
   * instruction.
   *
   * @param caller null unless the instruction is of this gateway's member, and names one
   * @param keyUnreadable true if no secret decrypts the key, and otherwise null
   */
  public record Origin(
      @Nullable String idempotencyKey, @Nullable String caller, @Nullable Boolean keyUnreadable) {
    static final Origin NONE = new Origin(null, null, null);
    static final Origin UNREADABLE = new Origin(null, null, true);
  }

  /**
   * A log entry, and the time of its block.
   *
   * @param origin {@link Origin#NONE} for another member's entry
   */
  public record FeedEntry(
      long index,
      InstructionId id,
      @JsonUnwrapped Origin origin,
      Bytes instruction,
      Instant time) {}

  /**
   * A statement line, with what the gateway knows about it.
   *
   * @param origin {@link Origin#NONE} unless the feed's member has ordered the line
   * @param expiryCursor for the first line of an expiry, the cursor of a feed that starts with it
   */
  public record FeedLine(
      @JsonUnwrapped StatementLine line,
      @JsonUnwrapped Origin origin,
      @JsonIgnore @Nullable FeedCursor expiryCursor) {}

  /** Entries that are consecutive in the log. A feed resumes at {@code nextCursor}. */
  public record EntryPage(List<FeedEntry> entries, long nextIndex, String nextCursor) {}

  /** A member's payments among some consecutive entries. A feed resumes at {@code nextCursor}. */
  public record PaymentPage(List<FeedPayment> payments, long nextIndex, String nextCursor) {}

  /** Like {@link PaymentPage}, for statement lines. */
  public record LinePage(List<FeedLine> lines, long nextIndex, String nextCursor) {}

  private final MemberIdentity identity;
  private final MessageCipher cipher;

  private final TierlogClient client;
  private final LogTermGuard termGuard;
  private final Duration timeout;
  private final Quota feeds = new Quota(MAX_FEEDS, "followers");
  private volatile Map.@Nullable Entry<Long, AgentHistory> agentHistoryByConfiguration;

  LogFeeds(
      MemberIdentity identity,
      MessageCipher cipher,
      TierlogClient client,
      LogTermGuard termGuard,
      Duration timeout) {
    this.identity = identity;
    this.cipher = cipher;

    this.client = client;
    this.termGuard = termGuard;
    this.timeout = timeout;
  }

  /**
   * Returns where a request starts that has {@code cursor}, unless empty, and {@code firstIndex}.
   */
  public static FeedCursor parseStart(String cursor, long firstIndex) {
    Checks.checkRange("first_index", firstIndex, 0, NO_END_INDEX);
    Checks.checkArgument(
        cursor.isEmpty() || firstIndex == 0, "expected only one of cursor and first_index");
    return cursor.isEmpty() ? FeedCursor.createAtIndex(firstIndex) : FeedCursor.parse(cursor);
  }

  /**
   * Blocks until {@code sink} has had every entry from {@code start} to {@code endIndex}.
   *
   * @param allowsUnreadableKeys if false, the feed fails at a record of this gateway's member that
   *     it cannot decrypt, so that no search takes that key for absent
   */
  public void followLog(
      FeedCursor start, long endIndex, boolean allowsUnreadableKeys, Consumer<EntryPage> sink) {
    FeedLagMonitor lagMonitor = new FeedLagMonitor(client);
    Runnable termCheck = termGuard.createTermCheck();
    readPages(
        start,
        endIndex,
        (entries, next) -> {
          EntryPage page =
              new EntryPage(
                  describeEntries(entries, allowsUnreadableKeys, lagMonitor),
                  next.firstIndex(),
                  next.toString());
          termCheck.run();
          sink.accept(page);
        });
  }

  /** Like {@link #followLog}, for the transfers of {@code member} that {@code filter} selects. */
  public void followPayments(
      int member,
      PaymentFilter filter,
      FeedCursor start,
      long endIndex,
      Consumer<PaymentPage> sink) {
    readPaymentPages(
        member,
        start,
        endIndex,
        page -> {
          CurrencyCode defaultCurrency = findDefaultCurrency();
          AgentHistory agentHistory = getAgentHistory();
          List<FeedPayment> payments =
              page.payments().stream()
                  .filter(payment -> filter.selectsPayment(member, payment))
                  .map(
                      payment ->
                          FeedPayment.fromExecuted(
                              member, payment, cipher, agentHistory, defaultCurrency))
                  .toList();
          sink.accept(new PaymentPage(payments, page.nextIndex(), page.nextCursor().toString()));
        });
  }

  /** Like {@link #followLog}, for everything that the ledger has done for {@code member}. */
  public void followStatementLines(
      int member,
      FeedCursor start,
      long endIndex,
      boolean allowsUnreadableKeys,
      Consumer<LinePage> sink) {
    StatementLineReader reader = new StatementLineReader(client, member);
    Runnable termCheck = termGuard.createTermCheck();
    readPaymentPages(
        member,
        start,
        endIndex,
        page -> {
          List<FeedLine> lines =
              describeLines(member, page, reader.readLines(page), allowsUnreadableKeys);
          termCheck.run();
          sink.accept(new LinePage(lines, page.nextIndex(), page.nextCursor().toString()));
        });
  }

  /**
   * Returns a feed page file, without the boundaries before {@code firstEpoch}. It does not wait
   * for new events.
   */
  public void readFeedPage(int member, String cursor, long firstEpoch, Consumer<String> sink) {
    checkMember(member);
    Checks.checkRange("first_epoch", firstEpoch, 0, Limits.MAX_COUNTER);
    MemberFeed feed = new MemberFeed(client, member, parseStart(cursor, 0), NO_END_INDEX);
    try (Quota.Lease _ = feeds.acquireLease(1)) {
      sink.accept(awaitRead(feed.readNextPage()).formatJson(firstEpoch));
    }
  }

  private void readPaymentPages(
      int member, FeedCursor start, long endIndex, Consumer<PaymentFeed.Page> sink) {
    checkMember(member);
    checkRange(start, endIndex);
    try (Quota.Lease _ = feeds.acquireLease(1);
        PaymentFeed feed = new PaymentFeed(client, member, start, endIndex)) {
      while (feed.hasNextPage()) {
        sink.accept(feed.readNextPage(this::awaitRead));
      }
    }
  }

  /** Only a governance record changes it, so the feeds share it between two of them. */
  private AgentHistory getAgentHistory() {
    long number = identity.getConfiguration().number();
    Map.Entry<Long, AgentHistory> cached = agentHistoryByConfiguration;
    if (cached == null || cached.getKey() != number) {
      cached = Map.entry(number, new AgentHistory(ApplicationHistory.create(identity.epochs())));
      agentHistoryByConfiguration = cached;
    }
    return cached.getValue();
  }

  private @Nullable CurrencyCode findDefaultCurrency() {
    String code = identity.epochs().getLatestEpoch().getDefaultCurrency();
    return code == null ? null : CurrencyCode.parse(code);
  }

  /** A discarded cursor may be above the end of the log, and must not be reported as such. */
  private void checkRange(FeedCursor start, long endIndex) {
    Checks.checkRange(
        "end_index", endIndex, client.resolveCursor(start).firstIndex(), NO_END_INDEX);
  }

  /** An unknown member may have joined since the last read. */
  private void checkMember(int member) {
    if (member >= identity.getConfiguration().memberships().size()) {
      awaitRead(client.refreshFloor());
    }
    Checks.checkRange("member", member, 0, identity.getConfiguration().memberships().size() - 1);
  }

  private void readPages(
      FeedCursor start, long endIndex, BiConsumer<List<LogEntry>, FeedCursor> sink) {
    checkRange(start, endIndex);
    try (Quota.Lease _ = feeds.acquireLease(1);
        LogFollower follower = client.follow(start)) {
      long index = start.firstIndex();
      while (index < endIndex) {
        List<LogEntry> entries = awaitRead(follower.readNextPage()).entries();
        int count = (int) Math.min(entries.size(), endIndex - index);
        index += count;
        sink.accept(entries.subList(0, count), follower.getNextCursor().moveToIndex(index));
      }
    }
  }

  private List<FeedEntry> describeEntries(
      List<LogEntry> entries, boolean allowsUnreadableKeys, FeedLagMonitor lagMonitor) {
    List<FeedEntry> timedEntries = new ArrayList<>();
    BlockBounds block = null;
    for (LogEntry entry : entries) {
      if (block == null || !block.containsIndex(entry.index())) {
        long startNs = System.nanoTime();
        block = awaitRead(client.findBlock(entry.index()));
        lagMonitor.recordRead(block, startNs);
      }
      timedEntries.add(
          new FeedEntry(
              entry.index(),
              entry.id(),
              readOrigin(identity.member(), entry, allowsUnreadableKeys),
              entry.instruction(),
              Instant.ofEpochMilli(block.timestampMs())));
    }
    return timedEntries;
  }

  private List<FeedLine> describeLines(
      int member, PaymentFeed.Page page, List<StatementLine> lines, boolean allowsUnreadableKeys) {
    Map<InstructionId, Origin> origins = new HashMap<>();
    Stream.concat(
            page.payments().stream().map(ExecutedPayment::entry),
            page.otherEvents().stream().flatMap(event -> Stream.ofNullable(event.instruction())))
        .forEach(
            entry ->
                origins.computeIfAbsent(
                    entry.id(), _ -> readOrigin(member, entry, allowsUnreadableKeys)));
    Map<Long, FeedCursor> expiryCursors = new HashMap<>();
    page.otherEvents().stream()
        .filter(event -> event.isExpiry())
        .forEach(event -> expiryCursors.put(event.getExpiredId(), event.cursor()));
    List<FeedLine> described = new ArrayList<>();
    for (StatementLine line : lines) {
      FeedCursor cursor =
          line.kind() == StatementLine.Kind.EXPIRY
              ? expiryCursors.remove(line.reservationId())
              : null;
      described.add(new FeedLine(line, origins.getOrDefault(line.id(), Origin.NONE), cursor));
    }
    return described;
  }

  /** Each member has its own keys, so another member's equal key must not match a search. */
  private Origin readOrigin(int member, LogEntry entry, boolean allowsUnreadableKeys) {
    if (entry.id().member() != member) {
      return Origin.NONE;
    }
    LoggedRecord logged = cipher.readRecord(entry.instruction());
    boolean isOwn = member == identity.member();
    if (!logged.isUnreadable()) {
      return new Origin(logged.findKey(), isOwn ? logged.caller() : null, null);
    }
    if (!StreamSet.isGatewayStream(entry.id().stream())) {
      return Origin.NONE;
    }
    if (isOwn && !allowsUnreadableKeys) {
      throw new ApiException(
          ApiException.Kind.OUTCOME_UNKNOWN,
          "no key decrypts the record at index %d, so it may have any idempotency key. Copy the decryption key of that time into the directory of --key, and restart. With allow_unreadable_keys=true the feed continues, but cannot show that a key is unused"
              .formatted(entry.index()));
    }
    return Origin.UNREADABLE;
  }

  private <T> T awaitRead(CompletableFuture<T> read) {
    return ApiException.awaitResult(read, System.nanoTime() + timeout.toNanos());
  }
}
