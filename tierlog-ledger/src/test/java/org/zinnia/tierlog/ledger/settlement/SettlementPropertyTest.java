package org.zinnia.tierlog.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerEventTypes;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Reservation;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.ledger.proof.AccountRowsProof;
import org.zinnia.tierlog.protocol.ledger.proof.AccountsProof;
import org.zinnia.tierlog.runtime.state.StateSnapshot;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester;

/** Compares the application with {@link ReferenceLedger}, through proofs and with restarts. */
class SettlementPropertyTest {
  private static final int OPENING_ACCOUNT_COUNT = 2;
  private static final long OPENING_BALANCE = 100;

  private final ReferenceLedger model = new ReferenceLedger();

  /** Opening balances plus the settled legs, which is how a statement derives balances. */
  private final Map<AccountId, BigInteger> derivedBalances = new HashMap<>();

  /** Opening balances plus what issuers have funded, minus what they have defunded. */
  private final Map<CurrencyCode, BigInteger> supplies = new HashMap<>();

  private final Set<Long> endedReservations = new HashSet<>();
  private final Set<Outcome> seenOutcomes = EnumSet.noneOf(Outcome.class);
  private int memberCount;

  private void addMember() {
    model.addMember(memberCount, OPENING_ACCOUNT_COUNT, OPENING_BALANCE);
    for (int index = 0; index < OPENING_ACCOUNT_COUNT; index++) {
      derivedBalances.put(new AccountId(memberCount, index), BigInteger.valueOf(OPENING_BALANCE));
      supplies.merge(ReferenceLedger.EUR, BigInteger.valueOf(OPENING_BALANCE), BigInteger::add);
    }
    memberCount++;
  }

  private ApplicationConfiguration createConfiguration() {
    Map<String, String> attributes =
        Map.of(
            MemberInfo.ACCOUNT_COUNT, Integer.toString(OPENING_ACCOUNT_COUNT),
            MemberInfo.OPENING_BALANCE, Long.toString(OPENING_BALANCE));
    return new ApplicationConfiguration(
        IntStream.range(0, memberCount)
            .mapToObj(
                id ->
                    new MemberInfo("bank", model.activeMembers.contains(id), List.of(), attributes))
            .toList(),
        Map.of(
            "default_currency", "EUR",
            "issuer.EUR", model.issuers.get(ReferenceLedger.EUR).toString(),
            "issuer.USD", model.issuers.get(ReferenceLedger.USD).toString(),
            "max_accounts_per_member", Integer.toString(ReferenceLedger.MAX_ACCOUNT_COUNT),
            "max_reserved_legs_per_member",
                Integer.toString(ReferenceLedger.MAX_RESERVED_LEG_COUNT)));
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, 20);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void moneyIsConservedAndNothingSettlesTwiceOrInPart(int seed) {
    Random random = new Random(seed);
    InstructionGenerator generator = new InstructionGenerator(random, model);
    IntStream.range(0, 4).forEach(_ -> addMember());
    ApplicationTester tester =
        new ApplicationTester(
            new SettlementFactory(), createConfiguration(), Duration.ofMinutes(2));
    long timestampMs = 100;

    for (int height = 1; height <= 200; height++) {
      timestampMs += 100L * random.nextInt(6);
      executeBlock(tester, generator, timestampMs, random.nextInt(40));
      if (height == 120) {
        model.activeMembers.remove(3);
        model.issuers.put(ReferenceLedger.USD, 2);
        addMember();
        tester.applyConfiguration(createConfiguration());
      }
      checkState(tester);
    }

    assertThat(tester.listExceptions()).isEmpty();
    assertThat(endedReservations).hasSizeGreaterThan(20);
    assertThat(seenOutcomes).hasSizeGreaterThanOrEqualTo(18);
  }

  private void executeBlock(
      ApplicationTester tester, InstructionGenerator generator, long timestampMs, int count) {
    List<ApplicationTester.Submission> submissions = new ArrayList<>();
    List<Outcome> expectedOutcomes = new ArrayList<>();
    for (int offset = 0; offset < count; offset++) {
      InstructionGenerator.SignedInstruction signed = generator.drawInstruction(timestampMs);
      submissions.add(
          new ApplicationTester.Submission(signed.signer(), signed.instruction().toBytes()));
      expectedOutcomes.add(
          model.executeInstruction(
              tester.getLogSize() + offset, signed.signer(), timestampMs, signed.instruction()));
    }

    ApplicationTester.StepResult result = tester.executeBlock(timestampMs, submissions);

    for (int offset = 0; offset < count; offset++) {
      Outcome outcome = Outcome.fromCode(result.outcomeCodes().getByte(offset));
      assertThat(outcome).as("%s", submissions.get(offset)).isEqualTo(expectedOutcomes.get(offset));
      seenOutcomes.add(outcome);
      if (!outcome.isRejection()) {
        recordEffects(submissions.get(offset));
      }
    }
    List<Long> expiredIds =
        result.events().stream()
            .flatMap(batch -> batch.decodeEvents().stream())
            .filter(event -> event.typeId() == LedgerEventTypes.RESERVATION_EXPIRED.id())
            .map(event -> event.payload().asByteBuffer().getLong())
            .distinct()
            .sorted()
            .toList();
    assertThat(expiredIds).isEqualTo(model.endBlock(timestampMs));
    expiredIds.forEach(this::recordEnd);
  }

  private void recordEffects(ApplicationTester.Submission submission) {
    LedgerInstruction instruction = LedgerInstruction.tryParse(submission.payload());
    List<Leg> legs;
    if (instruction == null) {
      Transfer plain = Transfer.parse(submission.payload());
      legs = List.of(new Leg(plain.payer(), plain.payee(), plain.amount(), ReferenceLedger.EUR));
    } else {
      legs = instruction.listSettledLegs(submission.member());
    }
    for (Leg leg : legs) {
      derivedBalances.merge(leg.payer(), BigInteger.valueOf(-leg.amount()), BigInteger::add);
      derivedBalances.merge(leg.payee(), BigInteger.valueOf(leg.amount()), BigInteger::add);
    }
    switch (instruction) {
      case LedgerInstruction.Fund fund ->
          supplies.merge(fund.currency(), BigInteger.valueOf(fund.amount()), BigInteger::add);
      case LedgerInstruction.Defund defund ->
          supplies.merge(defund.currency(), BigInteger.valueOf(-defund.amount()), BigInteger::add);
      case LedgerInstruction.PostReservation post -> recordEnd(post.reservationId());
      case LedgerInstruction.VoidReservation voided -> recordEnd(voided.reservationId());
      case null, default -> {}
    }
  }

  private void recordEnd(long reservationId) {
    assertThat(endedReservations.add(reservationId)).as("first end of %d", reservationId).isTrue();
  }

  private void checkState(ApplicationTester tester) {
    StateSnapshot snapshot = tester.getSnapshot();
    List<Account> accounts = new ArrayList<>();
    for (int member = 0; member < memberCount; member++) {
      AccountRange range = new AccountRange(member, 0, Integer.MAX_VALUE);
      Bytes proof = AccountRowsProof.encodeProof(range, snapshot::proveQuery);
      accounts.addAll(
          Decoder.decodeAll(proof, AccountsProof::decode)
              .verifyAccounts(range, snapshot.getDigest())
              .accounts());
    }
    assertThat(Set.copyOf(accounts)).isEqualTo(Set.copyOf(model.listAccounts()));

    Map<CurrencyCode, BigInteger> unaccounted = new HashMap<>(supplies);
    for (Account account : accounts) {
      BigInteger balance = BigInteger.valueOf(account.balance());
      assertThat(balance).isEqualTo(derivedBalances.getOrDefault(account.id(), BigInteger.ZERO));
      assertThat(account.reserved()).isBetween(0L, account.balance());
      unaccounted.merge(account.currency(), balance.negate(), BigInteger::add);
    }
    assertThat(unaccounted.values()).containsOnly(BigInteger.ZERO);

    assertThat(tester.listRows(Query.selectAll(LedgerTables.RESERVATIONS)))
        .map(row -> Reservation.parse(row.getValue()))
        .isEqualTo(List.copyOf(model.reservations.values()));
    assertThat(tester.listRows(Query.selectAll(LedgerTables.EXPIRIES)))
        .hasSize(model.reservations.size());
  }
}
