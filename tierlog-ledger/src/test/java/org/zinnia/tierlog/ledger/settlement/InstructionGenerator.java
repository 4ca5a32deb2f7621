package org.zinnia.tierlog.ledger.settlement;

import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Reservation;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Draws instructions that are mostly valid in a model's state, with each field sometimes wrong. */
final class InstructionGenerator {
  record SignedInstruction(int signer, Encodable instruction) {}

  private static final List<CurrencyCode> CURRENCIES =
      List.of(ReferenceLedger.EUR, ReferenceLedger.USD, CurrencyCode.parse("CHF"));

  private final Random random;
  private final ReferenceLedger model;

  /** Includes the reservations that have ended, so that some are posted or voided again. */
  private final NavigableMap<Long, Reservation> knownReservations = new TreeMap<>();

  InstructionGenerator(Random random, ReferenceLedger model) {
    this.random = random;
    this.model = model;
  }

  SignedInstruction drawInstruction(long nowMs) {
    knownReservations.putAll(model.reservations);
    int member = drawMember();
    long expiresAtMs = nowMs + 100L * random.nextInt(-1, 15);
    CurrencyCode currency = drawCurrency();
    int issuer = model.issuers.getOrDefault(currency, member);
    AccountId account = drawAccount(member, currency);
    Leg leg = drawLeg(member, drawMember());
    return switch (random.nextInt(knownReservations.isEmpty() ? 9 : 13)) {
      case 0 -> signAs(member, new LedgerInstruction.OpenAccount(drawId(member), currency));
      case 1 ->
          random.nextInt(4) == 0
              ? signAs(member, new LedgerInstruction.CloseAccount(account))
              : signAs(issuer, new LedgerInstruction.Defund(account, drawAmount(), currency));
      case 2, 3 -> signAs(issuer, new LedgerInstruction.Fund(account, drawAmount(), currency));
      case 4 ->
          signAs(
              member,
              new Transfer(leg.payer(), leg.payee(), leg.amount(), Bytes.EMPTY, expiresAtMs));
      case 5, 6 ->
          signAs(member, new LedgerInstruction.LinkedTransfers(expiresAtMs, drawLegs(leg, member)));
      case 7, 8 ->
          signAs(member, new LedgerInstruction.Reserve(expiresAtMs, drawLegs(leg, drawMember())));
      default -> drawPostOrVoid(leg);
    };
  }

  private SignedInstruction drawPostOrVoid(Leg otherLeg) {
    long id =
        drawElement(
            isFaulty() || model.reservations.isEmpty()
                ? knownReservations.descendingKeySet().stream().limit(5).toList()
                : List.copyOf(model.reservations.keySet()));
    List<Leg> legs = knownReservations.get(id).legs();
    int signer =
        (random.nextInt(3) == 0 ? legs.getFirst().payee() : legs.getLast().payer()).member();
    List<Leg> wrongLegs = random.nextBoolean() ? legs.subList(0, 1) : List.of(otherLeg);
    return random.nextInt(4) == 0
        ? signAs(signer, new LedgerInstruction.VoidReservation(id))
        : signAs(signer, new LedgerInstruction.PostReservation(id, isFaulty() ? wrongLegs : legs));
  }

  private SignedInstruction signAs(int member, Encodable instruction) {
    boolean canSign = model.activeMembers.contains(member) && !isFaulty();
    return new SignedInstruction(canSign ? member : drawMember(), instruction);
  }

  private List<Leg> drawLegs(Leg first, int laterPayer) {
    return Stream.concat(
            Stream.of(first),
            Stream.generate(() -> drawLeg(laterPayer, random.nextInt(5))).limit(random.nextInt(3)))
        .toList();
  }

  private Leg drawLeg(int payer, int payee) {
    CurrencyCode currency = drawCurrency();
    return new Leg(
        drawAccount(payer, currency), drawAccount(payee, currency), drawAmount(), currency);
  }

  private AccountId drawAccount(int member, CurrencyCode currency) {
    List<AccountId> ids =
        model.listAccounts().stream()
            .filter(account -> account.id().member() == member && !account.isClosed())
            .filter(account -> currency.equals(account.currency()))
            .map(Account::id)
            .toList();
    return ids.isEmpty() || isFaulty() ? drawId(member) : drawElement(ids);
  }

  private AccountId drawId(int member) {
    return new AccountId(member, random.nextInt(ReferenceLedger.MAX_ACCOUNT_COUNT + 1));
  }

  private long drawAmount() {
    return isFaulty() ? (1L << 62) + random.nextInt(-200, 200) : random.nextInt(1, 80);
  }

  private CurrencyCode drawCurrency() {
    return CURRENCIES.get(random.nextInt(isFaulty() ? 3 : 2));
  }

  private int drawMember() {
    return drawElement(List.copyOf(model.activeMembers));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private boolean isFaulty() {
    return random.nextInt(12) == 0;
  }
}
