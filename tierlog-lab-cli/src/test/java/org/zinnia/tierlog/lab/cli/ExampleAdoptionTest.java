package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import example.queue.QueueFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.ledger.settlement.SettlementFactory;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester;

/** Bug 1525. A configuration without settings selects the example. */
class ExampleAdoptionTest {
  private static final Map<String, String> LEDGER_SETTINGS =
      Map.of("default_currency", "EUR", "issuer.EUR", "0", "issuer.USD", "0");

  private final ApplicationTester tester =
      new ApplicationTester(
          configuration ->
              configuration.settings().isEmpty()
                  ? new QueueFactory().createApplication(configuration)
                  : new SettlementFactory().createApplication(configuration),
          createConfiguration(2, LEDGER_SETTINGS),
          Duration.ofMinutes(2));

  private static ApplicationConfiguration createConfiguration(
      int memberCount, Map<String, String> settings) {
    Map<String, String> attributes =
        Map.of(MemberInfo.ACCOUNT_COUNT, "1", MemberInfo.OPENING_BALANCE, "100");
    return new ApplicationConfiguration(
        Collections.nCopies(memberCount, new MemberInfo("bank", true, List.of(), attributes)),
        settings);
  }

  private Outcome executeInstruction(Encodable instruction) {
    var submission = new ApplicationTester.Submission(0, instruction.toBytes());
    return Outcome.fromCode(tester.executeBlock(1, List.of(submission)).outcomeCodes().getByte(0));
  }

  private Outcome payAccount(String payee, long amount) {
    return executeInstruction(
        new Transfer(new AccountId(0, 0), AccountId.parse(payee), amount, Bytes.EMPTY));
  }

  @Test
  void balancesSurviveAChangeToTheExampleAndBack() {
    AccountId dollars = new AccountId(0, 1);
    executeInstruction(new LedgerInstruction.OpenAccount(dollars, CurrencyCode.parse("USD")));
    executeInstruction(new LedgerInstruction.Fund(dollars, 7, CurrencyCode.parse("USD")));
    payAccount("1:0", 10);

    tester.applyConfiguration(createConfiguration(3, Map.of()));
    assertThat(payAccount("2:0", 20)).isEqualTo(Outcome.SETTLED);
    assertThat(payAccount("0:1", 1)).isEqualTo(Outcome.UNKNOWN_ACCOUNT);
    tester.applyConfiguration(createConfiguration(3, LEDGER_SETTINGS));

    assertThat(tester.listRows(Query.selectAll(LedgerTables.ACCOUNTS)))
        .extracting(row -> LongCodec.decodeValue(row.getValue()))
        .containsExactly(70L, ~7L, 110L, 120L);
  }

  @Test
  void theExampleMovesNoMoneyIfABalanceCouldOverflow() {
    executeInstruction(
        new LedgerInstruction.Fund(
            new AccountId(1, 0), Long.MAX_VALUE - 100, CurrencyCode.parse("EUR")));

    tester.applyConfiguration(createConfiguration(2, Map.of()));

    assertThat(payAccount("1:0", 1)).isEqualTo(Outcome.BALANCE_OVERFLOW);
  }
}
