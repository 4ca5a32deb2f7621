package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.StatementReader;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import tools.jackson.databind.JsonNode;

/**
 * Runs docs/reference/ledger.md through the commands, on replicas with real sockets, keys and
 * disks.
 */
@Timeout(600)
class SettlementDayTest {
  private static final String EXCHANGE = " --leg 2:0,3:0,900,EUR --leg 3:5,2:5,990,usd";
  private static final String LATE_EXPIRY = " --expires-at 2999-01-01T00:00Z";

  @TempDir Path directory;
  private GovernanceCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private CommandResult runAs(int member, String command) {
    return CommandResult.runCommand(
        "%s --genesis %s --member %d --key %s/client.key",
        command, cluster.getGenesisFile(), member, cluster.getKeyDirectory(member));
  }

  private CommandResult runSubmit(int member, String options) {
    return runAs(
        member,
        "submit --wait-outcome --json --receipts " + directory.resolve("receipts") + " " + options);
  }

  private JsonNode submitAndCheck(int member, String options, Outcome expected) {
    CommandResult command = runSubmit(member, options);
    JsonNode result = Json.MAPPER.readTree(command.out()).at("/instructions/0");
    assertThat(result.path("outcome").asString())
        .as(command.err())
        .isEqualTo(expected.formatName());
    assertThat(command.exitCode()).isEqualTo(expected.isRejection() ? 1 : 0);
    return result;
  }

  private List<Integer> countOpenedAccounts(int member) throws IOException {
    List<Integer> counts = new ArrayList<>();
    try (ClientContext context =
        new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      TierlogClient client = context.newClient(0, cluster.readClientKey(0)).connect().join();
      long logSize = client.getFloor();
      StatementReader.readStatement(
          client, member, logSize, logSize, _ -> {}, () -> {}, counts::add);
    }
    return counts;
  }

  private static List<String> joinFields(JsonNode rows, String... names) {
    return rows.valueStream()
        .map(
            row ->
                Stream.of(names)
                    .map(name -> row.path(name).asString())
                    .collect(Collectors.joining(" ")))
        .toList();
  }

  @Test
  void aMigratedLedgerOpensFundsExchangesDefundsAndReconciles() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.APPLICATIONS - 1);
    JsonNode legacy = submitAndCheck(2, "--from 2:1 --to 2:0 --amount 7", Outcome.SETTLED);
    runSubmit(2, "--open-account 2:5 --currency USD")
        .assertInvalidInput("needs protocol version 4");
    cluster.applyChanges("--protocol-version 4 --app-setting default_currency=EUR");
    cluster
        .runGovernance("propose", "--out " + directory.resolve("x") + " --app-setting issuer.USD=9")
        .assertInvalidInput("an id below 4");
    cluster.applyChanges("--app-setting issuer.USD=1");

    submitAndCheck(2, "--open-account 2:5 --currency USD", Outcome.OPENED);
    submitAndCheck(3, "--open-account 3:5 --currency USD", Outcome.OPENED);
    long id =
        submitAndCheck(2, "--reserve" + EXCHANGE + LATE_EXPIRY, Outcome.RESERVED)
            .get("index")
            .asLong();
    assertThat(runAs(3, "read --reservation " + id).assertSuccess().out())
        .contains("900 EUR from 2:0 to 3:0 and 990 USD from 3:5 to 2:5");
    submitAndCheck(3, "--post " + id + EXCHANGE, Outcome.INSUFFICIENT_FUNDS);
    cluster.stopReplica(2);
    cluster.startReplica(2);
    assertThat(runAs(2, "read --balance 2:0").out())
        .contains("1007 minor units of EUR, of which 900 are reserved");
    submitAndCheck(1, "--fund 3:5 --amount 990 --currency USD", Outcome.SETTLED);
    JsonNode posted = submitAndCheck(3, "--post " + id + EXCHANGE, Outcome.SETTLED);
    submitAndCheck(2, "--void " + id, Outcome.UNKNOWN_RESERVATION);
    submitAndCheck(1, "--defund 2:5 --amount 90 --currency USD", Outcome.SETTLED);
    submitAndCheck(3, "--close-account 3:5", Outcome.CLOSED);
    submitAndCheck(2, "--leg 2:0,0:0,1,EUR --leg 2:5,3:5,1,USD", Outcome.ACCOUNT_CLOSED);

    assertThat(runAs(3, "read --reservation " + id).out()).contains("is not pending");
    runAs(2, "read --balance 2:6").assertInvalidInput("account 2:6 does not exist at log size");
    JsonNode statement = runAs(2, "statement --since 0 --json").parseJson();
    assertThat(joinFields(statement.get("accounts"), "account", "currency", "opening", "closing"))
        .containsExactly("2:0 EUR 1000 107", "2:1 EUR 1000 993", "2:5 USD 0 900");
    assertThat(
            joinFields(statement.get("payments"), "kind", "payer", "payee", "amount", "currency"))
        .containsExactly(
            "transfer 2:1 2:0 7 EUR",
            "open    USD",
            "reserve 2:0 3:0 900 EUR",
            "reserve 3:5 2:5 990 USD",
            "post 2:0 3:0 900 EUR",
            "post 3:5 2:5 990 USD",
            "defund 2:5 1:999999999 90 USD",
            "linked 2:0 0:0 1 EUR",
            "linked 2:5 3:5 1 USD");
    assertThat(
            joinFields(
                runAs(3, "feed --json").parseJson().get("lines"),
                "kind",
                "account",
                "currency",
                "outcome"))
        .containsSubsequence(
            "open 3:5 USD opened",
            "fund  USD settled",
            "close 3:5 USD closed",
            "linked  USD account_closed");
    // Bug 494: a gateway's quota did not count the opened accounts.
    assertThat(countOpenedAccounts(2)).containsExactly(1);
    // Bug 492: the CSV showed dollars and euros without a currency.
    assertThat(runAs(2, "statement --since 0").assertSuccess().out())
        .containsSubsequence(
            "index,id,time,payer,payee,amount,outcome,leg,currency,kind,account,reservation_id\n",
            ",2:1,2:0,7,settled,,EUR,transfer,,\n",
            ",2:0,3:0,900,settled,0,EUR,post,," + id + "\n",
            ",3:5,2:5,990,settled,1,USD,post,," + id + "\n",
            "account,opening,closing,currency\n",
            "2:1,1000,993,EUR\n2:5,0,900,USD\n");
    assertThat(
            CommandResult.runCommand(
                    "verify --genesis %s %s %s",
                    cluster.getGenesisFile(),
                    legacy.get("receipt").asString(),
                    posted.get("receipt").asString())
                .assertSuccess()
                .out())
        .contains("7 from 2:1 to 2:0", "post reservation " + id + ": 900 EUR from 2:0 to 3:0 and");
  }

  @Test
  void adjacentStatementsListEachReleaseOfAReservationOnce() throws Exception {
    cluster = new GovernanceCluster(directory);
    cluster.applyChanges("--app-setting default_currency=EUR");
    Instant expiry = Instant.now().plusSeconds(60);
    submitAndCheck(2, "--reserve --leg 2:0,3:0,5,EUR" + LATE_EXPIRY, Outcome.RESERVED);
    submitAndCheck(2, "--reserve --leg 2:0,3:0,6,EUR --expires-at " + expiry, Outcome.RESERVED);
    submitAndCheck(3, "--void 0", Outcome.VOIDED);
    cluster.setClockOffsetMs(62_000);
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(2),
                () -> runAs(3, "read --reservation 1").out().contains("is not pending")))
        .isTrue();

    String voided = "2 void 0 5 EUR";
    String expired = "3 expiry 1 6 EUR";
    assertThat(listLines("--since 2")).containsExactly(voided, expired);
    assertThat(listLines("--since 2 --as-of " + expiry)).containsExactly(voided);
    assertThat(listLines("--since " + expiry)).containsExactly(expired);
    assertThat(runAs(3, "feed --from 2").assertSuccess().out()).doesNotContain("expiry");

    submitAndCheck(3, "--from 3:0 --to 2:0 --amount 7", Outcome.SETTLED);
    assertThat(listLines("--since 2 --as-of 3")).containsExactly(voided);
    assertThat(listLines("--since 3")).containsExactly(expired, "3 transfer  7 EUR");
    assertThat(runAs(3, "feed --from 3").assertSuccess().out()).containsOnlyOnce("expiry");
  }

  private List<String> listLines(String bounds) {
    JsonNode statement = runAs(3, "statement --json " + bounds).assertSuccess().parseJson();
    return joinFields(
        statement.get("payments"), "index", "kind", "reservation_id", "amount", "currency");
  }

  @Test
  void optionsThatDescribeNoSingleInstructionAreRefused() throws IOException {
    cluster = new GovernanceCluster(directory);

    runSubmit(2, "--from 2:0 --to 3:0 --amount 1 --currency USD").assertInvalidInput("use --leg");
    runSubmit(2, "--reserve" + EXCHANGE).assertInvalidInput("the options are --reserve --leg,");
    runSubmit(2, "--void 1 --post 1" + EXCHANGE).assertInvalidInput("are --post --void --leg,");
    runSubmit(2, "--leg 2:0,3:0,1.50,EUR").assertInvalidInput("in minor units");
    runSubmit(2, "--fund 2:0 --amount -1 --currency EUR").assertInvalidInput("amount is -1");
    runSubmit(2, "--reserve --leg 1:0,2:0,1,EUR" + EXCHANGE + LATE_EXPIRY)
        .assertInvalidInput("number of paying members is 3");
  }
}
