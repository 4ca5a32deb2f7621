package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.json.Json;
import tools.jackson.databind.JsonNode;

/**
 * Runs the commands of docs/reference/receipts.md and docs/reference/reconciliation.md on replicas,
 * across epochs.
 */
@Timeout(180)
class ReconciliationCommandsTest {
  @TempDir Path directory;
  private GovernanceCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void receiptsStatusesAndBothMembersStatementsAgree() throws IOException {
    cluster = new GovernanceCluster(directory);
    Path message = Files.writeString(directory.resolve("message"), "<Document/>");
    JsonNode first = pay("--amount 100 --public-attachment --attachment " + message);
    cluster.applyChanges("--parameter bundle_linger_ms=60");
    JsonNode rejected = pay("--amount 5000");
    pay("--amount 20 --expires-at 2999-01-01T00:00+01:00");
    pay("--amount 3 --expires-at 2001-01-01T00:00Z");

    JsonNode verified = verifyReceipt(first, "--message " + message).assertSuccess().parseJson();
    checkExport(rejected);
    assertThat(verifyReceipt(rejected, "--message " + message).out())
        .contains("not of a payment with the --message file");

    Path ids = Files.writeString(directory.resolve("ids"), "\uFEFF0:7:1\r\n\r\n0:7:9\r\n0:7:0");
    assertThat(runAs(1, "read --ids " + ids).assertSuccess().out().lines())
        .containsExactly(
            "id,index,outcome", "0:7:1,1,insufficient_funds", "0:7:9,,", "0:7:0,0,settled");
    runAs(1, "read --ids " + Files.writeString(ids, "0:7:1\n\n0:7:2,"))
        .assertInvalidInput("line 3: identifier is \"0:7:2,\"");

    Instant firstTime = Instant.parse(verified.at("/receipts/0/time").stringValue());
    assertThat(
            runAs(
                    0,
                    "statement --since %s --as-of %s"
                        .formatted(firstTime.minusMillis(1), firstTime))
                .assertSuccess()
                .out()
                .lines())
        .containsExactly(
            "index,id,time,payer,payee,amount,outcome",
            "0,0:7:0," + firstTime + ",0:0,1:1,100,settled",
            "",
            "account,opening,closing",
            "0:0,1000,900",
            "0:1,1000,1000");
    JsonNode statement = runAs(1, "statement --since 1 --json").assertSuccess().parseJson();
    assertThat(statement.findValuesAsString("outcome"))
        .containsExactly("insufficient_funds", "settled", "expired");
    assertThat(statement.findValuesAsString("opening")).containsExactly("1000", "1100");
    assertThat(statement.findValuesAsString("closing")).containsExactly("1000", "1120");
    runAs(1, "statement --as-of 2999-01-01T00:00Z").assertInvalidInput("the log has only reached");
  }

  /** Bug 25. */
  @Test
  void readWithWaitOutcomeFailsForARejectedPayment() throws IOException {
    cluster = new GovernanceCluster(directory);
    pay("--amount 5000");

    CommandResult read =
        runAs(0, "read --id 0:7:0 --wait-outcome --receipt " + directory.resolve("receipt"));

    assertThat(read.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(read.err()).contains("insufficient_funds");
  }

  /** Bug 27. */
  @Test
  void aMemberHasNoMoneyBeforeItJoins() throws IOException {
    cluster = new GovernanceCluster(directory);
    String timeBeforeJoining =
        verifyReceipt(pay("--amount 1"), "").parseJson().at("/receipts/0/time").stringValue();
    cluster.generateKeys(4);
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");

    assertThat(runAs(4, "statement --as-of 0").assertSuccess().out()).contains("4:0,0,0");
    assertThat(runAs(4, "statement --since 0").assertSuccess().out()).contains("4:0,0,1000");
    assertThat(runAs(4, "statement --since 1").assertSuccess().out()).contains("4:0,1000,1000");
    runAs(4, "statement --as-of " + timeBeforeJoining).assertInvalidInput("member 4 joined");
  }

  /** Bug 28. */
  @Test
  void aReplicaIsAuditedToAFreshCheckpointAfterItHasRotatedItsKeys() throws Exception {
    cluster = new GovernanceCluster(directory);
    pay("--amount 1");
    cluster.updateMember(2, "--rotate replica");
    cluster.waitUntilActive(2);

    JsonNode report = runAs(0, "audit --replica 2 --json").parseJson();

    assertThat(report.get("log_size").intValue()).isOne();
    assertThat(report.get("end_confirmed").booleanValue()).isTrue();
  }

  /** Bug 28. */
  @Test
  void anAuditFailsIfTheReplicaEndsBeforeTheLog() throws Exception {
    cluster = new GovernanceCluster(directory);
    pay("--amount 1");
    cluster.waitUntilActive(2);
    cluster.isolateReplica(2);
    pay("--amount 2");

    CommandResult audit = runAs(0, "audit --replica 2");

    assertThat(audit.out()).contains("FAILED at index 1", "the source ends");
    assertThat(audit.exitCode()).isEqualTo(ExitCodes.FAILURE);
  }

  /** Bug 23. */
  @Test
  void verifiesAMessageOnlyIfItAgreesWithItsPayment() throws IOException {
    cluster = new GovernanceCluster(directory);
    Path message =
        Files.writeString(
            directory.resolve("message"),
            """
            <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
            <GrpHdr><MsgId>1</MsgId><CreDtTm>2026-03-02T09:30:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>
            <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
            <CdtTrfTxInf><PmtId><EndToEndId>1</EndToEndId></PmtId>
            <IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr/>
            <DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
            <CdtrAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></CdtrAgt><Cdtr/>
            </CdtTrfTxInf></FIToFICstmrCdtTrf></Document>
            """);
    cluster.applyChanges(
        "--app-setting default_currency=EUR --agent AAAADEFF=0 --agent BBBBFRPP=1:1");
    String options = "--message " + message + " --check-agents";
    JsonNode payment = pay("--amount 100 --public-attachment --attachment " + message);

    assertThat(
            verifyReceipt(
                    pay("--amount 1 --public-attachment --attachment " + message),
                    "--message " + message)
                .out())
        .contains("another amount");
    verifyReceipt(payment, options).assertSuccess();
    cluster.applyChanges("--agent BBBBFRPP=2");
    assertThat(
            verifyReceipt(pay("--amount 100 --public-attachment --attachment " + message), options)
                .out())
        .contains("or bank than the payment");
  }

  private void checkExport(JsonNode rejected) throws IOException {
    Path compact =
        Files.copy(Path.of(rejected.get("receipt").stringValue()), directory.resolve("alone.json"));
    verifyFiles(compact.toString()).assertInvalidInput("needs 1 epoch boundaries");
    Path edited =
        Files.writeString(
            directory.resolve("edited.json"),
            Files.readString(compact).replace("insufficient_funds", "paid"));
    verifyFiles(edited.toString())
        .assertInvalidInput("field outcome: \"paid\" is unknown, expected one of [settled,");

    verifyReceipt(rejected, "--export " + directory).assertSuccess();

    assertThat(verifyFiles(directory + "/0-7-1.json").assertSuccess().out())
        .contains("5000 from 0:0 to 1:1", "outcome insufficient_funds");
  }

  private JsonNode pay(String options) {
    CommandResult result =
        runAs(
            0,
            "submit --stream 7 --from 0:0 --to 1:1 --wait-outcome --json --receipts %s/receipts %s"
                .formatted(directory, options));
    return Json.MAPPER.readTree(result.out()).at("/instructions/0");
  }

  private CommandResult verifyReceipt(JsonNode payment, String options) {
    return verifyFiles(payment.get("receipt").stringValue() + " --json " + options);
  }

  private CommandResult verifyFiles(String arguments) {
    return CommandResult.runCommand("verify --genesis %s %s", cluster.getGenesisFile(), arguments);
  }

  private CommandResult runAs(int member, String command) {
    return CommandResult.runCommand(
        "%s --genesis %s --member %d --key %s/client.key",
        command, cluster.getGenesisFile(), member, cluster.getKeyDirectory(member));
  }
}
