package org.zinnia.tierlog.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * Generates every kind of {@link LedgerInstruction}, so that none is rejected. Accounts follow a
 * Zipf distribution, and the busy ones are scattered over the pages.
 */
final class MixedWorkload {
  static final ApplicationSpec SPEC =
      new ApplicationSpec(
          Map.of(
              "default_currency", "EUR",
              "issuer.EUR", "0",
              "issuer.USD", "1",
              "max_accounts_per_member", "16777216",
              "max_reserved_legs_per_member", "1000000"));

  private static final CurrencyCode EUR = CurrencyCode.parse("EUR");
  private static final CurrencyCode USD = CurrencyCode.parse("USD");
  private static final int MEMBER_COUNT = LedgerCluster.MEMBER_COUNT;
  private static final int USD_ACCOUNTS_PER_MEMBER = 3000;
  private static final double ZIPF_EXPONENT = 1.2;
  private static final int POST_DELAY_MS = 500;

  private record Pending(long id, long dueAtMs, List<Leg> legs) {}

  private final Random random;
  private final int accountsPerMember;

  /** For each member, the reservations that it will post or void. */
  private final List<Deque<Pending>> pending = new ArrayList<>();

  private final int[] openedCounts = new int[MEMBER_COUNT];
  private final int[] closedCounts = new int[MEMBER_COUNT];
  private int fundedCount;

  MixedWorkload(Random random, int accountsPerMember) {
    this.random = random;
    this.accountsPerMember = accountsPerMember;
    for (int member = 0; member < MEMBER_COUNT; member++) {
      pending.add(new ArrayDeque<>());
    }
  }

  LedgerInstruction createInstruction(int member, long index, long timestampMs) {
    if (openedCounts[member] < USD_ACCOUNTS_PER_MEMBER) {
      return openAccount(member);
    }
    if (fundedCount < MEMBER_COUNT * USD_ACCOUNTS_PER_MEMBER) {
      return member == 1 ? fundNextAccount() : linkTransfers(member);
    }
    Pending due = pending.get(member).peekFirst();
    if (due != null && due.dueAtMs() <= timestampMs && random.nextBoolean()) {
      pending.get(member).removeFirst();
      return random.nextInt(9) == 0
          ? new LedgerInstruction.VoidReservation(due.id())
          : new LedgerInstruction.PostReservation(due.id(), due.legs());
    }
    int percentile = random.nextInt(100);
    if (percentile < 40) {
      return reserveLegs(member, index, timestampMs, /* isExchange= */ percentile < 13);
    }
    if (percentile < 44) {
      return openAccount(member);
    }
    if (percentile < 46 && USD_ACCOUNTS_PER_MEMBER + closedCounts[member] < openedCounts[member]) {
      return new LedgerInstruction.CloseAccount(
          new AccountId(
              member, accountsPerMember + USD_ACCOUNTS_PER_MEMBER + closedCounts[member]++));
    }
    return percentile < 80 && member <= 1 ? changeSupply(member) : linkTransfers(member);
  }

  private LedgerInstruction openAccount(int member) {
    return new LedgerInstruction.OpenAccount(
        new AccountId(member, accountsPerMember + openedCounts[member]++), USD);
  }

  private LedgerInstruction fundNextAccount() {
    AccountId account =
        new AccountId(fundedCount % MEMBER_COUNT, accountsPerMember + fundedCount / MEMBER_COUNT);
    fundedCount++;
    return new LedgerInstruction.Fund(account, 1_000_000_000, USD);
  }

  private LedgerInstruction changeSupply(int issuer) {
    CurrencyCode currency = issuer == 0 ? EUR : USD;
    AccountId account = drawAccount(random.nextInt(MEMBER_COUNT), currency);
    return random.nextBoolean()
        ? new LedgerInstruction.Fund(account, 5, currency)
        : new LedgerInstruction.Defund(account, 5, currency);
  }

  private LedgerInstruction linkTransfers(int member) {
    return new LedgerInstruction.LinkedTransfers(
        Transfer.NO_EXPIRY,
        List.of(
            drawLeg(member, random.nextInt(MEMBER_COUNT), EUR),
            drawLeg(member, random.nextInt(MEMBER_COUNT), EUR)));
  }

  /** One reservation in ten is left to expire. */
  private LedgerInstruction reserveLegs(
      int member, long index, long timestampMs, boolean isExchange) {
    int other = (member + random.nextInt(1, MEMBER_COUNT)) % MEMBER_COUNT;
    Leg first = drawLeg(member, other, EUR);
    List<Leg> legs = isExchange ? List.of(first, drawLeg(other, member, USD)) : List.of(first);
    if (random.nextInt(10) > 0) {
      pending.get(other).addLast(new Pending(index, timestampMs + POST_DELAY_MS, legs));
    }
    return new LedgerInstruction.Reserve(timestampMs + random.nextInt(2000, 5000), legs);
  }

  private Leg drawLeg(int payer, int payee, CurrencyCode currency) {
    return new Leg(
        drawAccount(payer, currency), drawAccount(payee, currency), random.nextInt(1, 9), currency);
  }

  private AccountId drawAccount(int member, CurrencyCode currency) {
    // Rounding a Pareto variate down approximates the Zipf distribution.
    long rank = (long) Math.pow(1 - random.nextDouble(), -1 / (ZIPF_EXPONENT - 1));
    long scattered = rank * 1_000_003L * 7919;
    return new AccountId(
        member,
        currency.equals(EUR)
            ? Math.floorMod(scattered, accountsPerMember)
            : accountsPerMember + Math.floorMod(scattered, USD_ACCOUNTS_PER_MEMBER));
  }
}
