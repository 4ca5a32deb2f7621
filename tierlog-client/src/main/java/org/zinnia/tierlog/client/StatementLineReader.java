package org.zinnia.tierlog.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.StatementLine.Kind;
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
  private final TierlogClient client;
  private final int member;

  /** The legs of the pending reservations that these pages have created, by id. */
  private final Map<Long, List<Leg>> reservedLegs = new HashMap<>();

  public StatementLineReader(TierlogClient client, int member) {
    this.client = client;
    this.member = member;
  }

  /** Returns the lines of {@code page} in the order of execution. */
  public List<StatementLine> readLines(PaymentFeed.Page page) {
    List<StatementLine> lines = new ArrayList<>();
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
          case LedgerInstruction.LinkedTransfers _ -> Kind.LINKED;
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
          ? describeRelease(event, Kind.EXPIRY, null, event.payload().asByteBuffer().getLong())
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
                  findCurrency(close.account(), entry.index()),
                  close.account(),
                  null));
      case LedgerInstruction.Reserve reserve -> {
        reservedLegs.put(entry.index(), reserve.legs());
        yield describeLegs(event, Kind.RESERVE, Outcome.RESERVED, entry.index(), reserve.legs());
      }
      case LedgerInstruction.VoidReservation voided ->
          describeRelease(event, Kind.VOID, Outcome.VOIDED, voided.reservationId());
      case null, default -> List.of();
    };
  }

  private List<StatementLine> describeRelease(
      FeedEntry event, Kind kind, @Nullable Outcome outcome, long reservationId) {
    List<Leg> legs =
        Objects.requireNonNullElseGet(
            reservedLegs.remove(reservationId), () -> readLegs(reservationId));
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

  /** Returns no legs if the reservation's instruction has been pruned. */
  private List<Leg> readLegs(long reservationId) {
    try {
      List<LogEntry> entries = client.readRange(reservationId, 1).join().entries();
      return !entries.isEmpty()
              && LedgerInstruction.tryParse(entries.getFirst().instruction())
                  instanceof LedgerInstruction.Reserve reserve
          ? reserve.legs()
          : List.of();
    } catch (CompletionException e) {
      if (PrunedHistoryException.findIn(e).isEmpty()) {
        throw e;
      }
      return List.of();
    }
  }

  /** A closed account keeps its row, unless a jar has run since {@code index}. */
  private @Nullable CurrencyCode findCurrency(AccountId account, long index) {
    if (ApplicationHistory.create(client.getCluster().getEpochs()).findFirstJarIndex(index)
        != Long.MAX_VALUE) {
      return null;
    }
    List<Account> accounts =
        client.getAccounts(AccountRange.selectAccount(account), index).join().value().accounts();
    return accounts.isEmpty() ? null : accounts.getFirst().currency();
  }
}
