package org.zinnia.tierlog.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.ledger.proof.AccountsProof;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/**
 * Derives a member's past balances from certified data alone. Replicas keep only the latest state,
 * so it reads that, and takes back every settled transfer since. It therefore reads the member's
 * {@link PaymentFeed} from the start of the statement to the present.
 */
public final class StatementReader {
  private final TierlogClient client;
  private final int member;
  private final StatementBound start;
  private final StatementBound end;
  private final long firstIndex;
  private final long endIndex;

  /** By the first account index that they cover. */
  private final NavigableMap<Integer, AccountGroup> groups = new TreeMap<>();

  /** The accounts of one answer, which is of the state that was certified when it was read. */
  private static final class AccountGroup {
    final long logSize;
    final int[] indexes;
    final @Nullable String[] currencies;
    final long[] openingBalances;
    final long[] closingBalances;

    AccountGroup(List<Account> accounts, long logSize) {
      this.logSize = logSize;
      this.indexes = accounts.stream().mapToInt(account -> account.id().index()).toArray();
      this.openingBalances = accounts.stream().mapToLong(Account::balance).toArray();
      this.closingBalances = openingBalances.clone();
      this.currencies = new String[indexes.length];
      Map<CurrencyCode, String> names = new HashMap<>();
      for (int offset = 0; offset < indexes.length; offset++) {
        CurrencyCode currency = accounts.get(offset).currency();
        currencies[offset] =
            currency == null ? null : names.computeIfAbsent(currency, CurrencyCode::toString);
      }
    }
  }

  private StatementReader(
      TierlogClient client, int member, StatementBound start, StatementBound end) {
    this.client = client;
    this.member = member;
    this.start = start;
    this.end = end;
    this.firstIndex = start.index();
    this.endIndex = end.index();
  }

  /**
   * Passes the member's payments from {@code firstIndex} to {@code endIndex}, exclusive, to {@code
   * paymentSink}, and returns all of its accounts. Before it joined or opened one, that has the
   * balance 0. It blocks, so it must not run in a client's callback.
   *
   * @throws IllegalArgumentException if the log has not reached {@code endIndex}, or if an
   *     application jar has run since {@code firstIndex}
   */
  public static List<AccountStatement> readStatement(
      TierlogClient client,
      int member,
      long firstIndex,
      long endIndex,
      Consumer<ExecutedPayment> paymentSink) {
    return readStatement(client, member, firstIndex, endIndex, paymentSink, () -> {});
  }

  /**
   * Also runs {@code onPage} before it reads each page of the log, which may throw to end the call.
   */
  public static List<AccountStatement> readStatement(
      TierlogClient client,
      int member,
      long firstIndex,
      long endIndex,
      Consumer<ExecutedPayment> paymentSink,
      Runnable onPage) {
    return readStatement(client, member, firstIndex, endIndex, paymentSink, onPage, _ -> {});
  }

  /**
   * Also passes the number of opened accounts in each answer to {@code onOpenedAccounts}, which may
   * throw to bound the memory. The configuration gives only the number of the other accounts.
   */
  public static List<AccountStatement> readStatement(
      TierlogClient client,
      int member,
      long firstIndex,
      long endIndex,
      Consumer<ExecutedPayment> paymentSink,
      Runnable onPage,
      IntConsumer onOpenedAccounts) {
    return readPages(
        client,
        member,
        StatementBound.createAtIndex(firstIndex),
        StatementBound.createAtIndex(endIndex),
        page -> page.payments().forEach(paymentSink),
        onPage,
        onOpenedAccounts);
  }

  /** Passes everything between two bounds to {@code lineSink}, including what moves no money. */
  public static List<AccountStatement> readStatement(
      TierlogClient client,
      int member,
      StatementBound start,
      StatementBound end,
      Consumer<StatementLine> lineSink) {
    StatementLineReader lines = new StatementLineReader(client, member);
    return readPages(
        client,
        member,
        start,
        end,
        page -> lines.readLines(page).forEach(lineSink),
        () -> {},
        _ -> {});
  }

  private static List<AccountStatement> readPages(
      TierlogClient client,
      int member,
      StatementBound start,
      StatementBound end,
      Consumer<PaymentFeed.Page> pageSink,
      Runnable onPage,
      IntConsumer onOpenedAccounts) {
    long firstIndex = start.index();
    long endIndex = end.index();
    long startTerm = client.getLatestTerm();
    if (client.getFloor() < endIndex) {
      client.refreshFloor().join();
    }
    Checks.checkRange("end index", endIndex, 0, client.getFloor());
    Checks.checkRange("first index", firstIndex, 0, endIndex);
    Configuration configuration = client.getConfigurationWith(member).join();
    int accountCount = configuration.getMember(member).accountCount();
    StatementReader reader = new StatementReader(client, member, start, end);
    if (accountCount > 0) {
      reader.readAccounts(new AccountRange(member, 0, accountCount - 1), _ -> {});
    }
    boolean mayHaveAddedRows =
        ApplicationHistory.create(client.getCluster().getEpochs()).mayHaveAddedRows();
    if (mayHaveAddedRows) {
      reader.readAccounts(
          new AccountRange(member, accountCount, Integer.MAX_VALUE), onOpenedAccounts);
    }
    reader.checkLedgerPeriod();
    reader.readFeed(pageSink, onPage, mayHaveAddedRows);
    client.checkTerm(startTerm);
    return reader.listStatements(client.findJoiningBoundary(member).logSize());
  }

  /**
   * Returns the index of the {@link FeedCursor} that {@code value} is, or the size of the log as of
   * the time that it is. It blocks.
   *
   * @throws IllegalArgumentException naming {@code name}, also if the log has not passed the time,
   *     or if {@code member} joined later but before the next instruction, which no index can
   *     express
   */
  public static long resolveIndex(TierlogClient client, int member, String name, String value) {
    return resolveBound(client, member, name, value).index();
  }

  /** Like {@link #resolveIndex(TierlogClient, int, String, String)}, but keeps the time. */
  public static StatementBound resolveBound(
      TierlogClient client, int member, String name, String value) {
    if (FeedCursor.isCursor(value)) {
      FeedCursor cursor = client.resolveCursor(FeedCursor.parse(value));
      if (cursor.term() != client.getLatestTerm()) {
        client.refreshFloor().join();
        CursorCheck.checkKept(client.getCluster().getEpochs(), cursor, cursor.firstIndex());
      }
      return StatementBound.createAtIndex(cursor.getLogIndex());
    }
    long timeMs = Times.parseTimeMs(name, value);
    Checkpoint latest = client.refreshFloor().join();
    long logTimeMs = latest.timestampMs();
    Checks.checkArgument(
        timeMs < logTimeMs,
        "%s is %s, but the log has only reached %s",
        name,
        value,
        Instant.ofEpochMilli(logTimeMs));
    long index = client.findBlockAfter(timeMs).join().firstIndex();
    Checkpoint joining = client.findJoiningBoundary(member);
    Checks.checkArgument(
        timeMs >= joining.timestampMs() || index < joining.logSize(),
        "%s is %s, but member %d joined at %s",
        name,
        value,
        member,
        Instant.ofEpochMilli(joining.timestampMs()));
    Checkpoint lastReturn = findLastReturnToLedger(client);
    if (lastReturn != null && timeMs < lastReturn.timestampMs()) {
      throw createJarPeriodException(lastReturn);
    }
    return new StatementBound(index, timeMs, latest.height());
  }

  /**
   * Like {@link #resolveIndex(TierlogClient, int, String, String)}, for a member of the genesis.
   */
  public static long resolveIndex(TierlogClient client, String name, String value) {
    return resolveIndex(client, 0, name, value);
  }

  private static @Nullable Checkpoint findLastReturnToLedger(TierlogClient client) {
    return ApplicationHistory.create(client.getCluster().getEpochs()).findLastReturnToLedger();
  }

  private static IllegalArgumentException createJarPeriodException(Checkpoint lastReturn) {
    return new IllegalArgumentException(
        "a statement needs the built-in ledger from its start to the present, but an application jar ran until index %d at %s"
            .formatted(lastReturn.logSize(), Instant.ofEpochMilli(lastReturn.timestampMs())));
  }

  /**
   * A jar can change balances without an instruction, so the index at which its period ends denotes
   * several states. A statement may end there only if that is the present. The boundaries reach the
   * accounts' states only after those have been read.
   */
  private void checkLedgerPeriod() {
    LogReader.checkLedger(client.getCluster().getConfiguration().application().jarSha256() == null);
    Checkpoint lastReturn = findLastReturnToLedger(client);
    if (lastReturn != null
        && (firstIndex < lastReturn.logSize()
            || (endIndex == lastReturn.logSize() && endIndex < client.getFloor()))) {
      throw createJarPeriodException(lastReturn);
    }
  }

  private void readAccounts(AccountRange range, IntConsumer onAccounts) {
    for (AccountRange next = range; next != null; ) {
      Proven<AccountsProof.Result> proven = client.getAccounts(next, endIndex).join();
      List<Account> accounts = proven.value().accounts();
      if (!accounts.isEmpty()) {
        onAccounts.accept(accounts.size());
        groups.put(next.firstIndex(), new AccountGroup(accounts, proven.logSize()));
      }
      next = proven.value().remainder();
    }
  }

  private void readFeed(
      Consumer<PaymentFeed.Page> pageSink, Runnable onPage, boolean hasReservations) {
    long limitIndex =
        groups.values().stream().mapToLong(group -> group.logSize).max().orElse(endIndex);
    // The expiries directly before the end have its index, which the log may not have passed.
    boolean needsLastExpiries = hasReservations && end.timeMs() >= 0 && !start.equals(end);
    try (PaymentFeed feed =
        new PaymentFeed(
            client,
            member,
            FeedCursor.createInCurrentTerm(firstIndex),
            needsLastExpiries ? Math.max(limitIndex, endIndex + 1) : limitIndex,
            needsLastExpiries ? end.height() : 0,
            /* usesFollower= */ false)) {
      for (long index = firstIndex;
          index < limitIndex || (feed.hasNextPage() && !feed.isAtEnd()); ) {
        onPage.run();
        PaymentFeed.Page page = feed.readNextPage();
        page.payments().forEach(this::revertPayment);
        pageSink.accept(selectPeriod(page));
        index = page.nextIndex();
      }
      pageSink.accept(
          selectPeriod(
              new PaymentFeed.Page(
                  List.of(), feed.listPendingEvents(), FeedCursor.createInCurrentTerm(endIndex))));
    }
  }

  private PaymentFeed.Page selectPeriod(PaymentFeed.Page page) {
    return new PaymentFeed.Page(
        page.payments().stream().filter(payment -> payment.entry().index() < endIndex).toList(),
        page.otherEvents().stream()
            .filter(event -> end.followsEvent(event) && !start.followsEvent(event))
            .toList(),
        page.nextCursor().moveToIndex(Math.min(page.nextIndex(), endIndex)));
  }

  private void revertPayment(ExecutedPayment payment) {
    if (payment.outcome() == Outcome.SETTLED) {
      Transfer transfer = payment.transfer();
      revertChange(transfer.payer(), -transfer.amount(), payment.entry().index());
      revertChange(transfer.payee(), transfer.amount(), payment.entry().index());
    }
  }

  /** Ignores an issuance account, and an account that was opened after its range was read. */
  private void revertChange(AccountId account, long change, long index) {
    Map.Entry<Integer, AccountGroup> entry = groups.floorEntry(account.index());
    if (account.member() != member || entry == null) {
      return;
    }
    AccountGroup group = entry.getValue();
    int offset = Arrays.binarySearch(group.indexes, account.index());
    if (offset >= 0 && index < group.logSize) {
      group.openingBalances[offset] -= change;
      if (index >= endIndex) {
        group.closingBalances[offset] -= change;
      }
    }
  }

  private List<AccountStatement> listStatements(long joinIndex) {
    List<AccountStatement> statements = new ArrayList<>();
    for (AccountGroup group : groups.values()) {
      for (int offset = 0; offset < group.indexes.length; offset++) {
        statements.add(
            new AccountStatement(
                new AccountId(member, group.indexes[offset]),
                firstIndex < joinIndex ? 0 : group.openingBalances[offset],
                endIndex < joinIndex ? 0 : group.closingBalances[offset],
                group.currencies[offset]));
      }
    }
    return statements;
  }
}
