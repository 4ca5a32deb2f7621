package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.TestGateway.createMessage;
import static org.zinnia.tierlog.cli.TestGateway.parseJson;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AgentId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.PaymentAgents;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import tools.jackson.databind.JsonNode;

/** Bug 1500: a running gateway pays the member that the log's directory names. */
@Timeout(600)
class AgentDirectoryTest {
  @TempDir Path directory;
  private GovernanceCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void aGatewayFollowsGovernanceTheOperatorAndTheMemberWithoutARestart() throws Exception {
    cluster = new GovernanceCluster(directory);
    cluster.applyChanges(TestGateway.AGENT_OPTIONS + " --app-setting operator=3");
    try (TestGateway payer = startGateway(0);
        TestGateway payee = startGateway(2)) {
      assertThat(payAgent(payer, "first", "B001DEFF")).isEqualTo("1:0");
      assertThat(payAgent(payer, "unknown", "B009DEFF")).isEqualTo("RC01");

      cluster.applyChanges("--agent B001DEFF=2");
      assertThat(payAgent(payer, "moved", "B001DEFF")).isEqualTo("2:0");
      assertThat(payAgent(payer, "first", "B001DEFF")).isEqualTo("1:0");
      assertThat(
              payee
                  .postJson(
                      "instructions?wait=outcome",
                      "choice",
                      "{'choose_agent_account':{'agent':'b001deffxxx','account':'2:1','currency':'EUR'}}")
                  .body())
          .contains("agent_updated");
      assertThat(payAgent(payer, "chosen", "B001DEFF")).isEqualTo("2:1");

      assertThat(submitAs(1, "--assign-agent B009DEFF=1").out()).contains("not_operator");
      submitAs(3, "--assign-agent B009DEFF=1").assertSuccess();
      submitAs(1, "--agent-account B009DEFF=1:1 --currency EUR").assertSuccess();
      assertThat(payAgent(payer, "assigned", "B009DEFF")).isEqualTo("1:1");
      assertThat(payAgent(payer, "unknown", "B009DEFF")).isEqualTo("RC01");
      assertThat(payer.sendGet("agents").body().replace('"', '\''))
          .contains(
              "{'agent':'B001DEFF','member':2,'assigned_by':'governance','accounts':{'EUR':'2:1'}}",
              "{'agent':'B009DEFF','member':1,'assigned_by':'operator','accounts':{'EUR':'1:1'}}");
      submitAs(3, "--assign-agent B009DEFF=").assertSuccess();
      assertThat(payAgent(payer, "ended", "B009DEFF")).isEqualTo("RC01");

      // This payment was signed before the reassignment, and is ordered after it.
      assertThat(submitAs(0, "--allow-transfers " + writePaymentToMemberOne()).out())
          .contains("agent_mismatch");
      long endIndex = parseJson(payer.sendGet("accounts/0:0/balance")).get("log_size").asLong();
      assertThat(listValues(payee, "2/incoming-payments", endIndex, "message_check"))
          .containsExactly("agrees", "agrees");
      assertThat(listValues(payee, "1/incoming-payments", endIndex, "message_check"))
          .containsExactly("unreadable", "unreadable");
      assertThat(listValues(payer, "1/statement-lines", endIndex, "outcome"))
          .containsExactly("settled", "settled", "agent_mismatch");
      assertThat(listValues(payer, "1/statement-lines", endIndex, "kind")).containsOnly("transfer");
    }
  }

  /** The first payment is in a second currency, whose statement kind was bug 1526. */
  @Test
  void agentsThatAreRegisteredUnderVersionFiveStayValid() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.AGENT_DIRECTORY - 1);
    cluster.applyChanges(
        TestGateway.AGENT_OPTIONS
            + " --app-setting issuer.JPY=0 --agent B000DEFF@JPY=0:50 --agent B001DEFF@JPY=1:50");
    submitAs(0, "--open-account 0:50 --currency JPY").assertSuccess();
    submitAs(1, "--open-account 1:50 --currency JPY").assertSuccess();
    submitAs(0, "--fund 0:50 --amount 1 --currency JPY").assertSuccess();
    try (TestGateway payer = startGateway(0)) {
      String yen = createMessage("yen", "1", "JPY");
      assertThat(payer.postMessage(yen).body()).contains("<TxSts>ACSC");
      assertThat(payAgent(payer, "before", "B001DEFF")).isEqualTo("1:0");

      cluster.applyChanges("--protocol-version " + ProtocolVersion.AGENT_DIRECTORY);
      assertThat(payAgent(payer, "after", "B001DEFF")).isEqualTo("1:0");
      cluster.applyChanges("--agent B001DEFF=2");

      assertThat(payer.postMessage(yen).body()).contains("<TxSts>ACSC");
      assertThat(payAgent(payer, "before", "B001DEFF")).isEqualTo("1:0");
      long endIndex = parseJson(payer.sendGet("accounts/0:0/balance")).get("log_size").asLong();
      assertThat(listValues(payer, "1/incoming-payments", endIndex, "message_check"))
          .containsExactly("agrees", "agrees", "agrees");
      assertThat(listValues(payer, "1/statement-lines", endIndex, "kind"))
          .containsExactly("open", "transfer", "transfer", "transfer");
      assertThat(payer.sendGet("payments/after/receipt").statusCode()).isEqualTo(200);
    }
  }

  /** Returns the account that has received the payment, or the reason of its rejection. */
  private static String payAgent(TestGateway gateway, String key, String agent) throws Exception {
    String report =
        gateway.postMessage(createMessage(key, "0.01", "EUR").replace("B001DEFF", agent)).body();
    if (!report.contains("<TxSts>ACSC")) {
      return report.replaceFirst("(?s).*?<Cd>(.*?)</Cd>.*", "$1");
    }
    long index = Long.parseLong(report.replaceFirst("(?s).*<ClrSysRef>([0-9]+).*", "$1"));
    return listValues(gateway, "0/payments", index + 1, "to").getLast();
  }

  private static List<String> listValues(
      TestGateway gateway, String feed, long endIndex, String field) throws Exception {
    return gateway
        .sendGet("members/" + feed + "?end_index=" + endIndex)
        .body()
        .lines()
        .flatMap(page -> Json.MAPPER.readTree(page).findValues(field).stream())
        .map(JsonNode::asString)
        .toList();
  }

  private Path writePaymentToMemberOne() throws IOException {
    var payment =
        new LedgerInstruction.AgentPayment(
            Transfer.NO_EXPIRY,
            new Leg(new AccountId(0, 0), new AccountId(1, 0), 1, CurrencyCode.parse("EUR")),
            new PaymentAgents(new AgentId("B000DEFF", ""), new AgentId("B001DEFF", "")));
    return Files.write(directory.resolve("instruction"), payment.toBytes().toArray());
  }

  private CommandResult submitAs(int member, String options) {
    return CommandResult.runCommand(
        "submit --genesis %s --member %d --key %s/client.key --wait-outcome %s",
        cluster.getGenesisFile(), member, cluster.getKeyDirectory(member), options);
  }

  private TestGateway startGateway(int member) throws IOException {
    return new TestGateway(cluster, member, directory.resolve("gateway-" + member));
  }
}
