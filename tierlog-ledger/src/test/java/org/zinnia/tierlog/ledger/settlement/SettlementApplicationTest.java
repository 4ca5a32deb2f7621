package org.zinnia.tierlog.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.ledger.settlement.ReferenceLedger.EUR;
import static org.zinnia.tierlog.ledger.settlement.ReferenceLedger.USD;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester;
import org.zinnia.tierlog.runtime.testkit.DeterminismScanner;

/** The cases that the generator of {@link SettlementPropertyTest} does not produce. */
class SettlementApplicationTest {
  private static final AccountId PAYER = new AccountId(0, 0);
  private static final List<Leg> LEGS = List.of(new Leg(PAYER, new AccountId(1, 0), 1, EUR));
  private static final Map<String, String> SETTINGS =
      Map.of("default_currency", "EUR", "issuer.EUR", "0", "max_reserved_legs_per_member", "20000");
  private static final List<LedgerInstruction> SAMPLES =
      List.of(
          new LedgerInstruction.Reserve(500, LEGS),
          new LedgerInstruction.OpenAccount(new AccountId(0, 1), EUR),
          new LedgerInstruction.Fund(PAYER, 1, EUR),
          new LedgerInstruction.Defund(PAYER, 1, EUR),
          new LedgerInstruction.LinkedTransfers(500, LEGS),
          new LedgerInstruction.CloseAccount(new AccountId(0, 1)),
          new LedgerInstruction.PostReservation(0, LEGS),
          new LedgerInstruction.VoidReservation(0));

  private ApplicationTester tester = createTester(SETTINGS);

  private static ApplicationConfiguration createConfiguration(Map<String, String> settings) {
    Map<String, String> attributes =
        Map.of(MemberInfo.ACCOUNT_COUNT, "1", MemberInfo.OPENING_BALANCE, "100000");
    return new ApplicationConfiguration(
        Collections.nCopies(2, new MemberInfo("bank", true, List.of(), attributes)), settings);
  }

  private static ApplicationTester createTester(Map<String, String> settings) {
    return new ApplicationTester(
        new SettlementFactory(), createConfiguration(settings), Duration.ofMinutes(2));
  }

  private List<Outcome> executePayloads(Stream<Bytes> payloads) {
    Bytes codes =
        tester
            .executeBlock(
                1, payloads.map(payload -> new ApplicationTester.Submission(0, payload)).toList())
            .outcomeCodes();
    return IntStream.range(0, codes.getLength())
        .mapToObj(index -> Outcome.fromCode(codes.getByte(index)))
        .toList();
  }

  private List<Outcome> executeInstructions(List<LedgerInstruction> instructions) {
    return executePayloads(instructions.stream().map(LedgerInstruction::toBytes));
  }

  @Test
  void everyTruncatedInstructionIsMalformedAndAnAttachmentIsIgnored() {
    for (LedgerInstruction sample : SAMPLES) {
      Bytes bytes = sample.toBytes();
      Stream<Bytes> prefixes =
          IntStream.range(0, bytes.getLength()).mapToObj(length -> bytes.slice(0, length));

      assertThat(executePayloads(prefixes)).containsOnly(Outcome.MALFORMED);
      assertThat(LedgerInstruction.tryParse(Bytes.wrap(Arrays.copyOf(bytes.toArray(), 5000))))
          .isEqualTo(sample);
    }
  }

  @Test
  void everyMutationOfOneByteHasANamedOutcome() {
    List<Bytes> mutations = new ArrayList<>();
    for (LedgerInstruction sample : SAMPLES) {
      for (int offset = 0; offset < sample.toBytes().getLength(); offset++) {
        for (int value = 0; value < 256; value++) {
          byte[] mutated = sample.toBytes().toArray();
          mutated[offset] = (byte) value;
          mutations.add(Bytes.wrap(mutated));
        }
      }
    }

    assertThat(executePayloads(mutations.stream()))
        .contains(Outcome.SETTLED, Outcome.MALFORMED)
        .doesNotContain(Outcome.APPLICATION_ERROR);
  }

  @Test
  void aLegWithAMessageThatThePayeeCannotDecryptMovesNothing() {
    Query accounts = Query.selectAll(LedgerTables.ACCOUNTS);
    var rows = tester.listRows(accounts);
    Bytes payment =
        new Encoder()
            .write(new LedgerInstruction.LinkedTransfers(500, LEGS))
            .writeFixedBytes(Bytes.encodeUtf8("TLG1M"))
            .writeLong(0)
            .writeString("key")
            .writeByte(1)
            .writeByte(0)
            .toBytes();

    assertThat(executePayloads(Stream.of(payment))).containsExactly(Outcome.UNREADABLE_MESSAGE);
    assertThat(tester.listRows(accounts)).isEqualTo(rows);
  }

  @Test
  void theLargestReservationSettles() {
    List<Leg> legs = Collections.nCopies(Leg.MAX_COUNT, LEGS.getFirst());

    assertThat(
            executeInstructions(
                List.of(
                    new LedgerInstruction.Reserve(Transfer.NO_EXPIRY, legs),
                    new LedgerInstruction.PostReservation(0, legs))))
        .containsExactly(Outcome.RESERVED, Outcome.SETTLED);
  }

  @Test
  void noCurrencyIsKnownUntilTheDefaultIsNamedAndItsNameIsFinal() {
    tester = createTester(Map.of("issuer.EUR", "0", "unknown", "x"));
    assertThat(executeInstructions(SAMPLES.subList(0, 5))).containsOnly(Outcome.UNKNOWN_CURRENCY);

    tester.applyConfiguration(createConfiguration(SETTINGS));
    tester.applyConfiguration(
        createConfiguration(
            Map.of("default_currency", "USD", "issuer.EUR", "0", "issuer.USD", "0")));

    assertThat(
            executeInstructions(
                List.of(
                    new LedgerInstruction.Fund(PAYER, 1, USD),
                    new LedgerInstruction.Fund(PAYER, 1, EUR))))
        .containsExactly(Outcome.CURRENCY_MISMATCH, Outcome.SETTLED);
  }

  @Test
  void oneBlockReleasesABoundedNumberOfReservations() {
    executeInstructions(
        Collections.nCopies(ReservationRules.MAX_EXPIRED_LEGS_PER_BLOCK + 3, SAMPLES.getFirst()));
    Query reservations = Query.selectAll(LedgerTables.RESERVATIONS);

    tester.executeBlock(1000, List.of());
    assertThat(tester.listRows(reservations)).hasSize(3);
    tester.executeBlock(1000, List.of());

    assertThat(tester.listRows(reservations)).isEmpty();
    assertThat(tester.listRows(Query.selectAll(LedgerTables.RESERVED_AMOUNTS))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "issuer.EUR, 2, expected 0 to 1",
    "issuer.eur, 0, the name is unknown",
    "issuer.USD, 0, an issuer needs the setting default_currency",
    "default_currency, EURO, expected three letters",
    "default_currency, USD, 'is EUR, which cannot change'",
    "max_reserved_legs_per_member, 1048577, expected 0 to 1048576",
    "max_accounts_per_member, -1, expected 0 to 16777216"
  })
  void invalidSettingsAreRefusedBeforeMembersSign(String name, String value, String message) {
    assertThatThrownBy(
            () ->
                new SettlementFactory()
                    .checkConfiguration(
                        createConfiguration(SETTINGS), createConfiguration(Map.of(name, value))))
        .hasMessageContaining(message);
  }

  @Test
  void theRulesPassTheDeterminismScanner() throws Exception {
    Path classFile =
        Path.of(SettlementFactory.class.getResource("SettlementFactory.class").toURI());

    assertThat(DeterminismScanner.scanClasses(classFile.getParent())).isEmpty();
  }
}
