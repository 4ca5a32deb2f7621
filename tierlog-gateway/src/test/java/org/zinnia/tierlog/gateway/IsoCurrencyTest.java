package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.gateway.iso20022.MessageCheck;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;
import org.zinnia.tierlog.protocol.ledger.AgentId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.GovernedAgents;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.PaymentAgents;
import org.zinnia.tierlog.protocol.ledger.SingleTransfer;
import org.zinnia.tierlog.protocol.ledger.Transfer;

@Timeout(120)
class IsoCurrencyTest {
  private static final ApplicationSpec DOLLARS =
      GatewayFixture.createAgents("AAAADEFF;AAAADEFF@USD=1", "BBBBFRPP@USD=1", "123456");
  private static final String DOLLAR_FILE =
      IsoFiles.createFile("file", IsoFiles.createTransaction("<TxId>dollars</TxId>"))
          .replace("EUR", "USD");
  private static final String AMBIGUOUS_FILE =
      DOLLAR_FILE.replace(
          "BBBBFRPP</BICFI>", "BBBBFRPP</BICFI><ClrSysMmbId><MmbId>123456</MmbId></ClrSysMmbId>");

  /** Bug 1102. */
  @Test
  void rejectsAnAgentWhoseOtherNameIsAnotherMembersInAnyCurrency(@TempDir Path directory)
      throws Exception {
    try (GatewayFixture fixture = GatewayFixture.createWithAgents(directory)) {
      fixture.cluster.changeApplication(DOLLARS);

      IsoFiles.assertRejected(
          IsoFiles.postFile(fixture.gateway, AMBIGUOUS_FILE).getFirst(), "RC01", "two members");
    }
    assertThat(checkMessage(DOLLAR_FILE, null, null)).isEqualTo(MessageCheck.AGREES);
    assertThat(checkMessage(AMBIGUOUS_FILE, null, null)).isEqualTo(MessageCheck.DISAGREES);
  }

  /** Bug 1500. */
  @Test
  void aMessageAgreesOnlyWithTheAgentsThatReplicasHaveConfirmed() {
    PaymentAgents agents =
        new PaymentAgents(new AgentId("AAAADEFF", ""), new AgentId("BBBBFRPP", ""));

    assertThat(checkMessage(DOLLAR_FILE, agents, Outcome.SETTLED)).isEqualTo(MessageCheck.AGREES);
    assertThat(checkMessage(DOLLAR_FILE, agents, null)).isEqualTo(MessageCheck.AMOUNT_ONLY);
    assertThat(checkMessage(DOLLAR_FILE, agents, Outcome.AGENT_MISMATCH))
        .isEqualTo(MessageCheck.DISAGREES);
    assertThat(checkMessage(AMBIGUOUS_FILE, agents, Outcome.SETTLED))
        .isEqualTo(MessageCheck.DISAGREES);
    assertThat(checkMessage(DOLLAR_FILE.replace("BBBB", "CCCC"), agents, Outcome.SETTLED))
        .isEqualTo(MessageCheck.DISAGREES);
  }

  private static MessageCheck checkMessage(String file, PaymentAgents agents, Outcome outcome) {
    Transfer transfer = new Transfer(new AccountId(0, 1), new AccountId(1, 1), 1250, Bytes.EMPTY);
    return MessageCheck.checkAttachment(
        new SingleTransfer(transfer, CurrencyCode.parse("USD"), agents),
        outcome,
        Bytes.encodeUtf8(file),
        new AgentDirectory(new GovernedAgents(DOLLARS.settings())),
        CurrencyCode.parse("EUR"));
  }

  /** Bug 851. */
  @Test
  void paysNoEurosFromAccountsInAnotherDefaultCurrency(@TempDir Path directory) throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null)) {
      fixture.cluster.changeApplication(
          new ApplicationSpec(
              Map.of("default_currency", "USD", "agents.0", "AAAADEFF", "agents.1", "BBBBFRPP")));
      String file = IsoFiles.createFile("file", IsoFiles.createTransaction("<TxId>euros</TxId>"));

      IsoFiles.assertRejected(
          IsoFiles.postFile(fixture.gateway, file).getFirst(), "AM03", "Ccy is EUR, expected USD");
      assertThat(new HttpCaller(fixture.gateway).sendGet("/v1/payments/euros").statusCode())
          .isEqualTo(404);
    }
  }

  @Test
  void rejectsNothingBeforeGovernanceHasAssignedAgents(@TempDir Path directory) throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null)) {
      String file = IsoFiles.createFile("file", IsoFiles.createTransaction("<TxId>early</TxId>"));

      HttpResponse<String> response =
          new HttpCaller(fixture.gateway).postXml(file.getBytes(StandardCharsets.UTF_8));

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).contains("the directory has no agent");
      fixture.cluster.changeApplication(GatewayFixture.AGENTS);
      assertThat(IsoFiles.postFile(fixture.gateway, file).getFirst().getTxSts()).isEqualTo("ACSC");
    }
  }
}
