package org.zinnia.tierlog.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.ledger.settlement.ReferenceLedger.EUR;
import static org.zinnia.tierlog.ledger.settlement.ReferenceLedger.USD;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AgentHolder;
import org.zinnia.tierlog.protocol.ledger.AgentId;
import org.zinnia.tierlog.protocol.ledger.AgentRow;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction.AgentPayment;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction.AssignAgent;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction.ChooseAgentAccount;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.PaymentAgents;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester;

/** Bug 1500. Member 0 pays as agent A, and member 3 is the operator. */
class AgentRulesTest {
  private static final int OPERATOR = 3;

  private ApplicationTester tester = createTester(ProtocolVersion.AGENT_DIRECTORY);
  private long timestampMs = 1;

  private static ApplicationTester createTester(int protocolVersion) {
    return new ApplicationTester(
        new SettlementFactory(protocolVersion),
        createConfiguration(Map.of("agents.1", "B", "agents.2", "C=1")),
        Duration.ofMinutes(2),
        protocolVersion);
  }

  private static ApplicationConfiguration createConfiguration(Map<String, String> otherSettings) {
    Map<String, String> settings =
        new HashMap<>(
            Map.of("default_currency", "EUR", "issuer.USD", "0", "operator", "3", "agents.0", "A"));
    settings.putAll(otherSettings);
    Map<String, String> attributes =
        Map.of(MemberInfo.ACCOUNT_COUNT, "3", MemberInfo.OPENING_BALANCE, "100");
    return new ApplicationConfiguration(
        Collections.nCopies(4, new MemberInfo("bank", true, List.of(), attributes)), settings);
  }

  private Outcome executeAs(int member, Encodable instruction) {
    var submission = new ApplicationTester.Submission(member, instruction.toBytes());
    return Outcome.fromCode(
        tester.executeBlock(timestampMs, List.of(submission)).outcomeCodes().getByte(0));
  }

  private static AgentPayment createPayment(
      String payer, AgentId agent, String payee, CurrencyCode currency) {
    return new AgentPayment(
        Transfer.NO_EXPIRY,
        new Leg(AccountId.parse(payer), AccountId.parse(payee), 1, currency),
        new PaymentAgents(new AgentId("A", ""), agent));
  }

  private Outcome payAgent(String agent, String payee) {
    return executeAs(0, createPayment("0:0", new AgentId(agent, ""), payee, EUR));
  }

  private Outcome chooseAccount(String agent, String account, CurrencyCode currency) {
    AccountId id = AccountId.parse(account);
    return executeAs(id.member(), new ChooseAgentAccount(agent, id, currency));
  }

  @Test
  void aPaymentMovesMoneyOnlyBetweenTheAccountsOfItsAgents() {
    Query accounts = Query.selectAll(LedgerTables.ACCOUNTS);
    var rows = tester.listRows(accounts);

    assertThat(
            List.of(
                payAgent("B", "2:0"),
                payAgent("B", "1:1"),
                payAgent("C", "2:0"),
                payAgent("UNKNOWN", "1:0"),
                executeAs(0, createPayment("0:1", new AgentId("B", ""), "1:0", EUR)),
                executeAs(0, createPayment("0:0", new AgentId("B", "C"), "1:0", EUR)),
                executeAs(2, createPayment("2:0", new AgentId("B", ""), "1:0", EUR))))
        .containsOnly(Outcome.AGENT_MISMATCH);
    assertThat(executeAs(1, createPayment("0:0", new AgentId("B", ""), "1:0", EUR)))
        .isEqualTo(Outcome.NOT_PAYER_MEMBER);
    assertThat(tester.listRows(accounts)).isEqualTo(rows);

    assertThat(payAgent("C", "2:1")).isEqualTo(Outcome.SETTLED);
    assertThat(executeAs(0, createPayment("0:0", new AgentId("B", "UNKNOWN"), "1:0", EUR)))
        .isEqualTo(Outcome.SETTLED);
    assertThat(
            executeAs(2, new Transfer(new AccountId(2, 1), new AccountId(0, 0), 101, Bytes.EMPTY)))
        .isEqualTo(Outcome.SETTLED);
  }

  @Test
  void aPaymentHasTheRejectionsOfATransferAndTellsBothMembers() {
    AgentPayment valid = createPayment("0:0", new AgentId("B", ""), "1:0", EUR);
    Leg tooLarge = new Leg(valid.leg().payer(), valid.leg().payee(), 101, EUR);
    Encodable unreadable =
        (Encoder encoder) ->
            encoder
                .write(valid)
                .writeFixedBytes(Bytes.encodeUtf8("TLG1M"))
                .writeLong(0)
                .writeString("key")
                .writeByte(1)
                .writeByte(0);

    assertThat(executeAs(0, new AgentPayment(0, valid.leg(), valid.agents())))
        .isEqualTo(Outcome.EXPIRED);
    assertThat(executeAs(0, new AgentPayment(1, tooLarge, valid.agents())))
        .isEqualTo(Outcome.INSUFFICIENT_FUNDS);
    assertThat(executeAs(0, unreadable)).isEqualTo(Outcome.UNREADABLE_MESSAGE);
    var submission = new ApplicationTester.Submission(0, unreadable.toBytes());
    assertThat(tester.executeBlock(1, List.of(submission)).events())
        .extracting(batch -> batch.member())
        .containsExactly(0, 1);
  }

  @Test
  void aReassignmentRejectsAPaymentToTheFormerMemberAndEndsItsChoices() {
    chooseAccount("B", "1:2", EUR);
    tester.applyConfiguration(createConfiguration(Map.of("agents.2", "B")));

    assertThat(List.of(payAgent("B", "1:0"), payAgent("B", "1:2"), payAgent("B", "2:2")))
        .containsOnly(Outcome.AGENT_MISMATCH);
    assertThat(chooseAccount("B", "1:1", EUR)).isEqualTo(Outcome.AGENT_MISMATCH);
    assertThat(payAgent("B", "2:0")).isEqualTo(Outcome.SETTLED);

    tester.applyConfiguration(createConfiguration(Map.of("agents.1", "B")));
    assertThat(payAgent("B", "1:2")).isEqualTo(Outcome.AGENT_MISMATCH);
    assertThat(payAgent("B", "1:0")).isEqualTo(Outcome.SETTLED);
  }

  @Test
  void aMemberChoosesOnlyItsOwnOpenAccountForItsOwnAgent() {
    assertThat(chooseAccount("C", "1:0", EUR)).isEqualTo(Outcome.AGENT_MISMATCH);
    assertThat(chooseAccount("UNKNOWN", "1:0", EUR)).isEqualTo(Outcome.AGENT_MISMATCH);
    assertThat(executeAs(1, new ChooseAgentAccount("B", new AccountId(2, 0), EUR)))
        .isEqualTo(Outcome.NOT_ACCOUNT_OWNER);
    assertThat(chooseAccount("B", "1:9", EUR)).isEqualTo(Outcome.UNKNOWN_ACCOUNT);
    assertThat(chooseAccount("B", "1:1", USD)).isEqualTo(Outcome.CURRENCY_MISMATCH);

    AgentPayment dollars = createPayment("0:9", new AgentId("B", ""), "1:9", USD);
    executeAs(0, new LedgerInstruction.OpenAccount(new AccountId(0, 9), USD));
    executeAs(1, new LedgerInstruction.OpenAccount(new AccountId(1, 9), USD));
    executeAs(0, new LedgerInstruction.Fund(new AccountId(0, 9), 1, USD));
    assertThat(chooseAccount("A", "0:9", USD)).isEqualTo(Outcome.AGENT_UPDATED);
    assertThat(executeAs(0, dollars)).isEqualTo(Outcome.AGENT_MISMATCH);
    assertThat(chooseAccount("B", "1:9", USD)).isEqualTo(Outcome.AGENT_UPDATED);
    assertThat(executeAs(0, dollars)).isEqualTo(Outcome.SETTLED);
    assertThat(payAgent("B", "1:0")).isEqualTo(Outcome.SETTLED);
  }

  @Test
  void aReplacedAccountStaysValidForPaymentsInFlight() {
    chooseAccount("B", "1:2", EUR);
    chooseAccount("B", "1:2", EUR);

    timestampMs += AgentHolder.REPLACED_ACCOUNT_VALIDITY_MS;
    assertThat(List.of(payAgent("B", "1:0"), payAgent("B", "1:2"))).containsOnly(Outcome.SETTLED);
    timestampMs++;
    assertThat(payAgent("B", "1:0")).isEqualTo(Outcome.AGENT_MISMATCH);
    assertThat(payAgent("B", "1:2")).isEqualTo(Outcome.SETTLED);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1692: a choice remembers only one replaced account",
      withExceptions = AssertionError.class)
  void aReplacedAccountStaysValidAfterASecondChoice() {
    chooseAccount("B", "1:2", EUR);
    chooseAccount("B", "1:1", EUR);

    assertThat(payAgent("B", "1:0")).isEqualTo(Outcome.SETTLED);
  }

  @Test
  void onlyTheOperatorAssignsAndOnlyWhatGovernanceHasNot() {
    assertThat(executeAs(1, new AssignAgent("D", 1))).isEqualTo(Outcome.NOT_OPERATOR);
    assertThat(executeAs(OPERATOR, new AssignAgent("B", 2))).isEqualTo(Outcome.AGENT_GOVERNED);
    assertThat(executeAs(OPERATOR, new AssignAgent("D", 4))).isEqualTo(Outcome.UNKNOWN_ACCOUNT);

    assertThat(executeAs(OPERATOR, new AssignAgent("D", 1))).isEqualTo(Outcome.AGENT_UPDATED);
    assertThat(payAgent("D", "1:0")).isEqualTo(Outcome.SETTLED);
    chooseAccount("D", "1:1", EUR);
    executeAs(OPERATOR, new AssignAgent("D", 1));
    tester.applyConfiguration(createConfiguration(Map.of()));
    assertThat(payAgent("D", "1:1")).isEqualTo(Outcome.SETTLED);

    executeAs(OPERATOR, new AssignAgent("D", 2));
    assertThat(List.of(payAgent("D", "1:0"), payAgent("D", "1:1"), payAgent("D", "2:1")))
        .containsOnly(Outcome.AGENT_MISMATCH);
    assertThat(payAgent("D", "2:0")).isEqualTo(Outcome.SETTLED);
    executeAs(OPERATOR, new AssignAgent("D", AgentRow.NO_MEMBER));
    assertThat(payAgent("D", "2:0")).isEqualTo(Outcome.AGENT_MISMATCH);
    assertThat(tester.listRows(Query.selectAll(LedgerTables.AGENT_CHANGES)))
        .extracting(row -> AgentRow.parse(row.getValue()))
        .containsExactly(new AgentRow("D", 4, AgentRow.NO_MEMBER, false, List.of()));
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void anAssignmentOfTheOperatorDoesNotOutlastThatOfGovernance(int governedMember) {
    executeAs(OPERATOR, new AssignAgent("D", 1));
    tester.applyConfiguration(createConfiguration(Map.of("agents." + governedMember, "D")));
    assertThat(payAgent("D", governedMember + ":0")).isEqualTo(Outcome.SETTLED);

    tester.applyConfiguration(createConfiguration(Map.of()));

    assertThat(List.of(payAgent("D", "1:0"), payAgent("D", "2:0")))
        .containsOnly(Outcome.AGENT_MISMATCH);
  }

  @Test
  void theOperatorAddsABoundedNumberOfAgents() {
    tester.executeBlock(
        1,
        IntStream.range(0, AgentRules.MAX_ROW_COUNT)
            .mapToObj(number -> new AssignAgent("N" + number, 1).toBytes())
            .map(bytes -> new ApplicationTester.Submission(OPERATOR, bytes))
            .toList());

    assertThat(executeAs(OPERATOR, new AssignAgent("D", 1))).isEqualTo(Outcome.LIMIT_EXCEEDED);
    assertThat(executeAs(OPERATOR, new AssignAgent("N7", 2))).isEqualTo(Outcome.AGENT_UPDATED);
    assertThat(chooseAccount("B", "1:1", EUR)).isEqualTo(Outcome.AGENT_UPDATED);
  }

  /** Bug 1102. */
  @ParameterizedTest
  @CsvSource({
    "agents.2, b@USD=1, agent B is listed a second time",
    "agents.1, B;B@EUR=2, agent B is listed a second time",
    "agents.1, B=-1, expected NAME[@CURRENCY][=INDEX]",
    "agents.01, D, a member's id",
    "agents.4, D, there is no such member",
    "operator, 4, expected 0 to 3"
  })
  void refusesInvalidSettings(String name, String value, String message) {
    Map<String, String> settings = new HashMap<>(Map.of("agents.1", "B"));
    settings.put(name, value);

    assertThatThrownBy(
            () -> new SettlementFactory().checkConfiguration(null, createConfiguration(settings)))
        .hasMessageContaining(message);
  }

  @Test
  void anAgentThatARecordGivesTwoMembersHasNone() {
    tester.applyConfiguration(createConfiguration(Map.of("agents.1", "B;D", "agents.2", "B")));

    assertThat(List.of(payAgent("B", "1:0"), payAgent("B", "2:0")))
        .containsOnly(Outcome.AGENT_MISMATCH);
    assertThat(payAgent("D", "1:0")).isEqualTo(Outcome.SETTLED);
  }

  @Test
  void versionFiveHasTheOutcomesAndTheDigestOfItsRelease() {
    tester = createTester(ProtocolVersion.AGENT_DIRECTORY - 1);

    assertThat(
            List.of(
                payAgent("B", "1:0"),
                chooseAccount("B", "1:1", EUR),
                executeAs(OPERATOR, new AssignAgent("D", 1))))
        .containsOnly(Outcome.MALFORMED);
    // Release 0.5.0 computes this digest for the same settings and three malformed instructions.
    assertThat(tester.getSnapshot().getDigest().toHex())
        .isEqualTo("19b015e72a1b6003ede70d78ad9aca0eaa4f3a5856d001bc4fc86e1d0d71e9d3");
  }
}
