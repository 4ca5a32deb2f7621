package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.gateway.iso20022.MessageCheck;
import org.zinnia.tierlog.gateway.iso20022.Participants;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.Transfer;

@Timeout(120)
class IsoCurrencyTest {
  private static final Participants DOLLARS =
      new Participants("USD", Map.of("AAAADEFF", "0:1", "BBBBFRPP", "1:1"));

  /** Bug 1102. */
  @Test
  void rejectsAnAgentWhoseOtherNameIsAnotherMembersInAnyCurrency(@TempDir Path directory)
      throws Exception {
    Participants participants =
        new Participants("EUR", Map.of("AAAADEFF", "0:0", "123456", "2:0"), List.of(DOLLARS));
    String file =
        IsoFiles.createFile("file", IsoFiles.createTransaction("<TxId>dollars</TxId>"))
            .replace("EUR", "USD")
            .replace(
                "BBBBFRPP</BICFI>",
                "BBBBFRPP</BICFI><ClrSysMmbId><MmbId>123456</MmbId></ClrSysMmbId>");
    Transfer transfer = new Transfer(new AccountId(0, 1), new AccountId(1, 1), 1250, Bytes.EMPTY);
    try (GatewayFixture fixture =
            new GatewayFixture(directory.resolve("writer"), Duration.ofMinutes(1), null);
        Gateway gateway =
            fixture.startGateway(
                0, directory.resolve("standby"), participants, FakeCluster.getClientSecret(0))) {
      IsoFiles.assertRejected(IsoFiles.postFile(gateway, file).getFirst(), "RC01", "two members");
    }
    assertThat(
            MessageCheck.checkAttachment(
                transfer, CurrencyCode.parse("USD"), Bytes.encodeUtf8(file), participants))
        .isEqualTo(MessageCheck.DISAGREES);
  }

  /** Bug 1102. */
  @Test
  void refusesParticipantsWhoseOtherCurrenciesGiveOneNameToTwoMembers() {
    Participants francs = new Participants("CHF", Map.of("BBBBFRPP", "2:1"));

    assertThatThrownBy(() -> new Participants("EUR", Map.of(), List.of(DOLLARS, francs)))
        .hasMessageContaining("different members for USD and CHF");
  }

  @Test
  void refusesFilesOnceGovernanceHasNamedAnotherDefaultCurrency(@TempDir Path directory)
      throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null)) {
      HttpCaller caller = new HttpCaller(fixture.gateway);
      fixture.cluster.changeApplication(new ApplicationSpec(Map.of("default_currency", "USD")));
      String file = IsoFiles.createFile("file", IsoFiles.createTransaction("<TxId>euros</TxId>"));

      HttpResponse<String> response = caller.postXml(file.getBytes(StandardCharsets.UTF_8));

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body())
          .contains("currency EUR, expected the ledger's default_currency USD");
      assertThat(caller.sendGet("/v1/payments/euros").statusCode()).isEqualTo(404);
    }
  }
}
