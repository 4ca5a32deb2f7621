package org.zinnia.tierlog.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.StatementLine.Kind;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;

/**
 * Turns the successive pages of one {@link PaymentFeed} into statement lines, and reads what their
 * instructions omit: currencies, and the legs of a released reservation. Its calls block. Not
 * thread-safe.
 */
public final class StatementLineReader {
  /** The most indexes that one read of reservations covers. */
  private static final int MAX_RANGE_LENGTH = 1024;

  /** Bounds how many other instructions such a read downloads for each reservation. */
  private static final int MAX_RANGE_GAP = 16;

  private final TierlogClient client;
  private final int member;

  /** The legs of the pending reservations that these pages have created, by id. */
  private final Map<Long, List<Leg>> reservedLegs = new HashMap<>();

  /** The row, if any, of each account that the current page closes. */
  private Map<AccountId, List<Account>> closedAccountRows = Map.of();

  public StatementLineReader(TierlogClient client, int member) {
    this.client = client;
    this.member = member;
  }

  /** Returns the lines of {@code page} in the order of execution. */
  public List<StatementLine> readLines(PaymentFeed.Page page) {
    List<StatementLine> lines = new ArrayList<>();
    readOmittedFields(page.otherEvents());
    page.otherEvents().forEach(event -> lines.addAll(describeEvent(event)));
    page.payments().forEach(payment -> lines.add(describePayment(payment)));
    lines.stream()
        .filter(line -> line.kind() == Kind.POST)
        .map(StatementLine::reservationId)
        .forEach(reservedLegs::remove);
    // The sort is stable, so an expiry stays before the instruction whose index it has.
    lines.sort(Comparator.comparingLong(StatementLine::index));
    return lines;
  }

  private StatementLine describePayment(ExecutedPayment payment) {
    LedgerInstruction instruction = LedgerInstruction.tryParse(payment.entry().instruction());
    Kind kind =
        switch (instruction) {
          case LedgerInstruction.Fund _ -> Kind.FUND;
          case LedgerInstruction.Defund _ -> Kind.DEFUND;
          // A single leg is how a payment names its currency.
          case LedgerInstruction.LinkedTransfers linked when linked.legs().size() > 1 ->
              Kind.LINKED;
          case LedgerInstruction.PostReservation _ -> Kind.POST;
          case null, default -> Kind.TRANSFER;
        };
    ExecutedPayment.LegInfo leg = payment.leg();
    return new StatementLine(
        payment.entry().index(),
        payment.entry().id(),
        Instant.ofEpochMilli(payment.timestampMs()),
        payment.transfer().payer(),
        payment.transfer().payee(),
        payment.transfer().amount(),
        payment.outcome(),
        leg == null ? null : leg.index(),
        leg == null
            ? client.getCluster().getEpochs().getLatestEpoch().getDefaultCurrency()
            : leg.currency().toString(),
        kind,
        null,
        instruction instanceof LedgerInstruction.PostReservation post
            ? post.reservationId()
            : null);
  }

  private List<StatementLine> describeEvent(FeedEntry event) {
    LogEntry entry = event.instruction();
    if (entry == null) {
      // The last hooks of a jar have the position of the ledger's first instruction after it.
      return event.isExpiry()
          ? describeRelease(event, Kind.EXPIRY, null, event.getExpiredId())
          : List.of();
    }
    return switch (LedgerInstruction.tryParse(entry.instruction())) {
      case LedgerInstruction.OpenAccount open ->
          List.of(
              createLineWithoutLeg(
                  event, Kind.OPEN, Outcome.OPENED, open.currency(), open.account(), null));
      case LedgerInstruction.CloseAccount close ->
          List.of(
              createLineWithoutLeg(
                  event,
                  Kind.CLOSE,
                  Outcome.CLOSED,
                  findCurrency(close.account()),
                  close.account(),
                  null));
      case LedgerInstruction.Reserve reserve ->
          describeLegs(event, Kind.RESERVE, Outcome.RESERVED, entry.index(), reserve.legs());
      case LedgerInstruction.VoidReservation voided ->
          describeRelease(event, Kind.VOID, Outcome.VOIDED, voided.reservationId());
      case null, default -> List.of();
    };
  }

  private List<StatementLine> describeRelease(
      FeedEntry event, Kind kind, @Nullable Outcome outcome, long reservationId) {
    List<Leg> legs = Objects.requireNonNull(reservedLegs.remove(reservationId));
    return legs.isEmpty()
        ? List.of(createLineWithoutLeg(event, kind, outcome, null, null, reservationId))
        : describeLegs(event, kind, outcome, reservationId, legs);
  }

  private List<StatementLine> describeLegs(
      FeedEntry event, Kind kind, @Nullable Outcome outcome, long reservationId, List<Leg> legs) {
    List<StatementLine> lines = new ArrayList<>();
    for (int index = 0; index < legs.size(); index++) {
      Leg leg = legs.get(index);
      if (leg.involvesMember(member)) {
        lines.add(
            new StatementLine(
                event.position(),
                findId(event),
                Instant.ofEpochMilli(event.timestampMs()),
                leg.payer(),
                leg.payee(),
                leg.amount(),
                outcome,
                index,
                leg.currency().toString(),
                kind,
                null,
                reservationId));
      }
    }
    return lines;
  }

  private static StatementLine createLineWithoutLeg(
      FeedEntry event,
      Kind kind,
      @Nullable Outcome outcome,
      @Nullable CurrencyCode currency,
      @Nullable AccountId account,
      @Nullable Long reservationId) {
    return new StatementLine(
        event.position(),
        findId(event),
        Instant.ofEpochMilli(event.timestampMs()),
        null,
        null,
        null,
        outcome,
        null,
        currency == null ? null : currency.toString(),
        kind,
        account,
        reservationId);
  }

  private static @Nullable InstructionId findId(FeedEntry event) {
    return event.instruction() == null ? null : event.instruction().id();
  }

  /** Reads in bulk what {@link #describeEvent} needs, since a page can have many such events. */
  private void readOmittedFields(List<FeedEntry> events) {
    NavigableSet<Long> releasedIds = new TreeSet<>();
    List<AccountId> closedAccounts = new ArrayList<>();
    for (FeedEntry event : events) {
      LogEntry entry = event.instruction();
      if (event.isExpiry()) {
        releasedIds.add(event.getExpiredId());
      } else if (entry != null) {
        switch (LedgerInstruction.tryParse(entry.instruction())) {
          case LedgerInstruction.Reserve reserve -> reservedLegs.put(entry.index(), reserve.legs());
          case LedgerInstruction.VoidReservation voided -> releasedIds.add(voided.reservationId());
          case LedgerInstruction.CloseAccount close when keepsClosedAccount(entry.index()) ->
              closedAccounts.add(close.account());
          case null, default -> {}
        }
      }
    }
    releasedIds.removeIf(reservedLegs::containsKey);
    reservedLegs.putAll(
        readValues(
            List.copyOf(releasedIds), Comparator.naturalOrder(), id -> readLegs(id, releasedIds)));
    closedAccountRows =
        readValues(
            closedAccounts,
            Comparator.comparingInt(AccountId::index),
            account -> readAccount(account, events.getLast().position()));
  }

  private <K, V> Map<K, V> readValues(
      List<K> keys,
      Comparator<K> order,
      Function<K, CompletableFuture<BulkRead.Answer<K, V>>> reader) {
    Map<K, V> valuesByKey = new HashMap<>();
    if (!keys.isEmpty()) {
      List<V> values = client.runOnLoop(() -> BulkRead.readValues(keys, order, reader)).join();
      for (int offset = 0; offset < keys.size(); offset++) {
        valuesByKey.put(keys.get(offset), values.get(offset));
      }
    }
    return valuesByKey;
  }

  /** Reads {@code firstId} and its close successors in {@code ids}. A pruned one has no legs. */
  private CompletableFuture<BulkRead.Answer<Long, List<Leg>>> readLegs(
      long firstId, NavigableSet<Long> ids) {
    long lastId = firstId;
    for (long id : ids.subSet(firstId, firstId + MAX_RANGE_LENGTH)) {
      if (id - lastId > MAX_RANGE_GAP) {
        break;
      }
      lastId = id;
    }
    return client
        .getReader()
        .readRange(firstId, (int) (lastId - firstId) + 1)
        .handle(
            (page, error) -> {
              if (error != null) {
                long firstIndex =
                    PrunedHistoryException.findIn(error)
                        .orElseThrow(
                            () ->
                                error instanceof CompletionException wrapped
                                    ? wrapped
                                    : new CompletionException(error))
                        .getFirstIndex();
                return new BulkRead.Answer<>(id -> id < firstIndex, _ -> List.of());
              }
              List<LogEntry> entries = page.entries();
              Checks.checkState(!entries.isEmpty(), "the log ends before reservation %d", firstId);
              return new BulkRead.Answer<>(
                  id -> id - firstId < entries.size(),
                  id ->
                      LedgerInstruction.tryParse(entries.get((int) (id - firstId)).instruction())
                              instanceof LedgerInstruction.Reserve reserve
                          ? reserve.legs()
                          : List.of());
            });
  }

  private CompletableFuture<BulkRead.Answer<AccountId, List<Account>>> readAccount(
      AccountId account, long minIndex) {
    return client
        .getReader()
        .getAccounts(AccountRange.selectAccount(account), minIndex)
        .thenApply(
            proven -> new BulkRead.Answer<>(account::equals, _ -> proven.value().accounts()));
  }

  /** A closed account keeps its row, unless a jar has run since {@code index}. */
  private boolean keepsClosedAccount(long index) {
    return ApplicationHistory.create(client.getCluster().getEpochs()).findFirstJarIndex(index)
        == Long.MAX_VALUE;
  }

  private @Nullable CurrencyCode findCurrency(AccountId account) {
    List<Account> rows = closedAccountRows.getOrDefault(account, List.of());
    return rows.isEmpty() ? null : rows.getFirst().currency();
  }
}
