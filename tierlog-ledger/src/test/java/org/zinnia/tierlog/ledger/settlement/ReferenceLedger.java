package org.zinnia.tierlog.ledger.settlement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Reservation;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * The rules of docs/reference/ledger.md on plain maps. It stores whole balances and derives what is
 * held, where the application stores available and reserved amounts.
 */
final class ReferenceLedger {
  static final CurrencyCode EUR = CurrencyCode.parse("EUR");
  static final CurrencyCode USD = CurrencyCode.parse("USD");
  static final int MAX_ACCOUNT_COUNT = 6;
  static final int MAX_RESERVED_LEG_COUNT = 5;

  private record Entry(CurrencyCode currency, long balance, boolean isClosed) {}

  private static final class Rejection extends RuntimeException {
    private static final long serialVersionUID = 1;
    final Outcome outcome;

    Rejection(Outcome outcome) {
      super(null, null, false, false);
      this.outcome = outcome;
    }
  }

  final NavigableMap<Long, Reservation> reservations = new TreeMap<>();
  final Map<CurrencyCode, Integer> issuers = new HashMap<>(Map.of(EUR, 0, USD, 1));
  final Set<Integer> activeMembers = new TreeSet<>();
  private Map<AccountId, Entry> entries = new LinkedHashMap<>();

  void addMember(int member, int accountCount, long openingBalance) {
    activeMembers.add(member);
    for (int index = 0; index < accountCount; index++) {
      entries.put(new AccountId(member, index), new Entry(EUR, openingBalance, false));
    }
  }

  List<Account> listAccounts() {
    List<Account> accounts = new ArrayList<>();
    entries.forEach(
        (id, entry) ->
            accounts.add(
                new Account(id, entry.currency, entry.balance, sumHeld(id), entry.isClosed)));
    return accounts;
  }

  /** Returns the ids of the reservations that the end of a block releases. */
  List<Long> endBlock(long timestampMs) {
    List<Long> ids =
        reservations.keySet().stream()
            .filter(id -> reservations.get(id).expiresAtMs() / 1000 < timestampMs / 1000)
            .toList();
    ids.forEach(reservations::remove);
    return ids;
  }

  Outcome executeInstruction(long index, int signer, long nowMs, Encodable instruction) {
    Map<AccountId, Entry> savedEntries = new LinkedHashMap<>(entries);
    Map<Long, Reservation> savedReservations = Map.copyOf(reservations);
    try {
      if (instruction instanceof Transfer transfer) {
        Leg leg = new Leg(transfer.payer(), transfer.payee(), transfer.amount(), EUR);
        return applyRules(
            index,
            signer,
            nowMs,
            new LedgerInstruction.LinkedTransfers(transfer.expiresAtMs(), List.of(leg)));
      }
      return applyRules(index, signer, nowMs, (LedgerInstruction) instruction);
    } catch (Rejection rejection) {
      entries = savedEntries;
      reservations.clear();
      reservations.putAll(savedReservations);
      return rejection.outcome;
    }
  }

  private Outcome applyRules(long index, int signer, long nowMs, LedgerInstruction instruction) {
    switch (instruction) {
      case LedgerInstruction.OpenAccount(AccountId id, CurrencyCode currency) -> {
        checkRule(id.member() == signer, Outcome.NOT_ACCOUNT_OWNER);
        checkRule(issuers.containsKey(currency), Outcome.UNKNOWN_CURRENCY);
        checkRule(!entries.containsKey(id), Outcome.ACCOUNT_EXISTS);
        checkRule(id.index() < MAX_ACCOUNT_COUNT, Outcome.LIMIT_EXCEEDED);
        entries.put(id, new Entry(currency, 0, false));
        return Outcome.OPENED;
      }
      case LedgerInstruction.CloseAccount(AccountId id) -> {
        checkRule(id.member() == signer, Outcome.NOT_ACCOUNT_OWNER);
        checkRule(entries.containsKey(id), Outcome.UNKNOWN_ACCOUNT);
        checkRule(!entries.get(id).isClosed, Outcome.ACCOUNT_CLOSED);
        checkRule(entries.get(id).balance == 0, Outcome.ACCOUNT_NOT_EMPTY);
        entries.put(id, new Entry(entries.get(id).currency, 0, true));
        return Outcome.CLOSED;
      }
      case LedgerInstruction.Fund(AccountId id, long amount, CurrencyCode currency) -> {
        checkRule(issuers.getOrDefault(currency, -1) == signer, Outcome.NOT_ISSUER);
        checkAccounts(List.of(id), currency);
        addAmount(id, amount);
      }
      case LedgerInstruction.Defund(AccountId id, long amount, CurrencyCode currency) -> {
        checkRule(issuers.getOrDefault(currency, -1) == signer, Outcome.NOT_ISSUER);
        checkAccounts(List.of(id), currency);
        addAmount(id, -amount);
      }
      case LedgerInstruction.LinkedTransfers(long expiresAtMs, List<Leg> legs) -> {
        checkRule(collectPayers(legs).equals(Set.of(signer)), Outcome.NOT_PAYER_MEMBER);
        checkRule(nowMs <= expiresAtMs, Outcome.EXPIRED);
        legs.forEach(this::settleLeg);
      }
      case LedgerInstruction.Reserve(long expiresAtMs, List<Leg> legs) -> {
        checkRule(collectPayers(legs).contains(signer), Outcome.NOT_PAYER_MEMBER);
        checkRule(nowMs <= expiresAtMs, Outcome.EXPIRED);
        for (int count = 1; count <= legs.size(); count++) {
          Leg leg = legs.get(count - 1);
          checkAccounts(List.of(leg.payer(), leg.payee()), leg.currency());
          if (leg.payer().member() == signer) {
            long held = sumHeld(leg.payer());
            checkRule(
                leg.amount() <= entries.get(leg.payer()).balance - held,
                Outcome.INSUFFICIENT_FUNDS);
            checkRule(held + leg.amount() <= 1L << 62, Outcome.LIMIT_EXCEEDED);
          }
          reservations.put(index, new Reservation(signer, expiresAtMs, legs.subList(0, count), 0L));
        }
        checkRule(streamLegs(signer).count() <= MAX_RESERVED_LEG_COUNT, Outcome.LIMIT_EXCEEDED);
        return Outcome.RESERVED;
      }
      case LedgerInstruction.PostReservation(long id, List<Leg> legs, long _) -> {
        Reservation reservation = removeReservation(id, signer);
        checkRule(legs.equals(reservation.legs()), Outcome.RESERVATION_MISMATCH);
        checkRule(
            List.of(signer, reservation.member()).containsAll(collectPayers(legs)),
            Outcome.NOT_PAYER_MEMBER);
        checkRule(nowMs <= reservation.expiresAtMs(), Outcome.EXPIRED);
        legs.forEach(this::settleLeg);
      }
      case LedgerInstruction.AgentPayment _,
          LedgerInstruction.AssignAgent _,
          LedgerInstruction.ChooseAgentAccount _ ->
          throw new IllegalArgumentException("the model has no agents; see AgentRulesTest");
      case LedgerInstruction.VoidReservation(long id, long _) -> {
        removeReservation(id, signer);
        return Outcome.VOIDED;
      }
    }
    return Outcome.SETTLED;
  }

  private Reservation removeReservation(long id, int signer) {
    Reservation reservation = reservations.remove(id);
    checkRule(reservation != null, Outcome.UNKNOWN_RESERVATION);
    checkRule(
        reservation.legs().stream().anyMatch(leg -> leg.involvesMember(signer)), Outcome.NOT_PARTY);
    return reservation;
  }

  private void settleLeg(Leg leg) {
    checkAccounts(List.of(leg.payer(), leg.payee()), leg.currency());
    addAmount(leg.payer(), -leg.amount());
    addAmount(leg.payee(), leg.amount());
  }

  private void checkAccounts(List<AccountId> ids, CurrencyCode currency) {
    for (AccountId id : ids) {
      checkRule(
          entries.containsKey(id) && activeMembers.contains(id.member()), Outcome.UNKNOWN_ACCOUNT);
    }
    ids.forEach(id -> checkRule(!entries.get(id).isClosed, Outcome.ACCOUNT_CLOSED));
    ids.forEach(
        id -> checkRule(entries.get(id).currency.equals(currency), Outcome.CURRENCY_MISMATCH));
  }

  private void addAmount(AccountId id, long change) {
    Entry entry = entries.get(id);
    checkRule(change <= Long.MAX_VALUE - entry.balance, Outcome.BALANCE_OVERFLOW);
    checkRule(entry.balance + change >= sumHeld(id), Outcome.INSUFFICIENT_FUNDS);
    entries.put(id, new Entry(entry.currency, entry.balance + change, false));
  }

  private long sumHeld(AccountId id) {
    return streamLegs(id.member())
        .filter(leg -> leg.payer().equals(id))
        .mapToLong(Leg::amount)
        .sum();
  }

  private Stream<Leg> streamLegs(int member) {
    return reservations.values().stream()
        .filter(reservation -> reservation.member() == member)
        .flatMap(reservation -> reservation.legs().stream());
  }

  private static Set<Integer> collectPayers(List<Leg> legs) {
    return legs.stream().map(leg -> leg.payer().member()).collect(Collectors.toSet());
  }

  private static void checkRule(boolean condition, Outcome rejection) {
    if (!condition) {
      throw new Rejection(rejection);
    }
  }
}
