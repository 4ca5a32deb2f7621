package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.GatewayFixture.waitUntil;
import static org.zinnia.tierlog.gateway.HttpCaller.parseJson;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.postFile;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.payment.GatewayRecord;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import tools.jackson.databind.JsonNode;

/** Bugs 1501 and 1505: keys, attachments and callers are in the log, but only for their banks. */
@Timeout(180)
class RecordEncryptionTest {
  private static final Bytes OLD_SECRET = FakeCluster.getClientSecret(100);
  private static final Bytes NEW_SECRET = FakeCluster.getClientSecret(101);
  private static final String ATTACHMENT = "salary of Jane Example";
  private static final String FILE = createFile("run", createKeyedTransaction("wire-7", ""));
  private static final String REJECTED_FILE =
      createFile("run", createKeyedTransaction("refused-7", "").replace("EUR", "JPY"));

  @TempDir private Path directory;
  private GatewayFixture fixture;

  @AfterEach
  void stopGateway() {
    fixture.close();
  }

  @Test
  void aThirdMemberReadsNoKeyAttachmentOrCaller() throws Exception {
    startCluster(ProtocolVersion.LATEST);
    long index = submitPayment(fixture.gateway, "payroll-7", ATTACHMENT).required("index").asLong();
    String callerName = readLines(fixture.gateway, index).findValue("caller").asString();
    postFile(fixture.gateway, FILE);
    postFile(fixture.gateway, REJECTED_FILE);
    new HttpCaller(fixture.gateway)
        .postJson(
            "/v1/instruction-batches",
            "{\"instructions\":[{\"idempotency_key\":\"closing-7\",\"close_account\":{\"account\":\"0:1\"}}]}");

    List<LogEntry> entries = readLog();
    assertThat(formatText(entries))
        .contains("TLG1p", "TLG1M", "TLG1i", "TLG1x")
        .doesNotContain("payroll-7", "wire-7", "closing-7", ATTACHMENT, callerName);
    // A rejection's id is a hash of its key and of values that can be guessed.
    assertThat(entries)
        .noneMatch(
            entry ->
                GatewayRecord.parse(entry.instruction()).map(GatewayRecord::rejection).isPresent());
    try (Gateway third = fixture.startGateway(2, directory.resolve("third"))) {
      JsonNode payment = readIncoming(third, index);
      assertThat(payment.has("idempotency_key")).isFalse();
      assertThat(payment.required("attachment").asString()).isEmpty();
      assertThat(payment.required("message_check").asString()).isEqualTo("unreadable");
      JsonNode line = readLines(third, index).at("/lines/0");
      assertThat(line.propertyNames()).doesNotContain("idempotency_key", "caller");
      assertThat(line.required("key_unreadable").asBoolean()).isTrue();
    }
  }

  @Test
  void thePayeeReadsTheKeyAndTheAttachmentButNotTheCaller() throws Exception {
    startCluster(ProtocolVersion.LATEST);
    long index = submitPayment(fixture.gateway, "payroll-7", ATTACHMENT).required("index").asLong();

    try (Gateway payee = fixture.startGateway(1, directory.resolve("payee"))) {
      JsonNode payment = readIncoming(payee, index);
      assertThat(payment.required("idempotency_key").asString()).isEqualTo("payroll-7");
      assertThat(payment.required("attachment").asString()).isEqualTo(encodeBase64(ATTACHMENT));
      assertThat(payment.required("message_check").asString()).isEqualTo("no_message");
      assertThat(readLines(payee, index).findValue("caller")).isNull();
    }
  }

  @Test
  void theCallerOfAStandbySurvivesTheLossOfEveryDisk() throws Exception {
    startCluster(ProtocolVersion.LATEST);
    List<String> auditLines = new CopyOnWriteArrayList<>();
    fixture.auditSink = auditLines::add;
    long index;
    try (Gateway standby = fixture.startGateway(0, directory.resolve("standby"))) {
      index = submitPayment(standby, "payroll-7", ATTACHMENT).required("index").asLong();
    }
    fixture.gateway.close();

    try (Gateway rebuilt = fixture.startGateway(0, directory.resolve("rebuilt"))) {
      String callerName = readLines(rebuilt, index).findValue("caller").asString();
      assertThat(auditLines.getFirst()).contains("\"caller\":\"" + callerName + "\"");
      assertThat(
              parseJson(new HttpCaller(rebuilt).sendGet("/v1/log" + formatRange(index)))
                  .findValuesAsString("caller"))
          .containsExactly(callerName);
    }
  }

  @Test
  void aRebuildAfterARotationKnowsEveryKey() throws Exception {
    long index = payAndRotateKey();

    try (Gateway rebuilt = startGateway("rebuilt", NEW_SECRET, OLD_SECRET)) {
      assertEarlierRequestsAreKnown(rebuilt, index);
      assertThat(readLines(rebuilt, index).findValuesAsString("idempotency_key"))
          .containsExactly("payroll-7");
    }
  }

  @Test
  void aLostKeyDoesNotMatterToATableThatHasReadItsRecords() throws Exception {
    long index = payAndRotateKey();

    try (Gateway restarted = startGateway("old", NEW_SECRET)) {
      assertEarlierRequestsAreKnown(restarted, index);
    }
  }

  @Test
  void aLostDiskAndALostKeyGiveUnknownOutcomesUntilTheKeyIsFound() throws Exception {
    long index = payAndRotateKey();
    String prefixedKey;

    try (Gateway rebuilt = startGateway("rebuilt", NEW_SECRET)) {
      HttpCaller caller = new HttpCaller(rebuilt);
      assertThat(submitPayment(rebuilt, "payroll-7", ATTACHMENT).required("status").asString())
          .isEqualTo("outcome_unknown");
      assertThat(caller.sendGet("/v1/payments/payroll-7").statusCode()).isEqualTo(410);
      assertThat(postFile(rebuilt, FILE).getFirst().getTxSts()).isEqualTo("PDNG");
      for (String path : List.of("/v1/log", "/v1/members/0/statement-lines")) {
        assertThat(caller.sendGet(path + formatRange(index)).statusCode()).isEqualTo(410);
        assertThat(
                parseJson(caller.sendGet(path + formatRange(index) + "&allow_unreadable_keys=true"))
                    .findValuesAsString("key_unreadable"))
            .containsExactly("true");
      }
      waitUntil(() -> readStates(caller).has("new_key_prefix"));
      prefixedKey = readStates(caller).required("new_key_prefix").asString() + "1";
      assertThat(submitPayment(rebuilt, prefixedKey, "").required("status").asString())
          .isEqualTo("saved");
    }

    try (Gateway restored = startGateway("rebuilt", NEW_SECRET, OLD_SECRET)) {
      waitUntil(() -> !readStates(new HttpCaller(restored)).has("new_key_prefix"));
      assertEarlierRequestsAreKnown(restored, index);
      assertThat(submitPayment(restored, prefixedKey, "").required("status").asString())
          .isEqualTo("replayed");
    }
  }

  @Test
  void recordsOfVersion5StayPlainAndAreKnownAfterTheUpgrade() throws Exception {
    startCluster(ProtocolVersion.ENCRYPTED_RECORDS - 1);
    long index = submitPayment(fixture.gateway, "payroll-7", ATTACHMENT).required("index").asLong();
    postFile(fixture.gateway, FILE);
    fixture.cluster.activateNextVersion();
    new HttpCaller(fixture.gateway).sendGet("/v1/accounts/0:0/balance");
    submitPayment(fixture.gateway, "later-7", "later attachment");
    fixture.gateway.close();

    assertThat(formatText(readLog())).contains("payroll-7", ATTACHMENT).doesNotContain("later");
    try (Gateway rebuilt = fixture.startGateway(0, directory.resolve("rebuilt"))) {
      assertEarlierRequestsAreKnown(rebuilt, index);
      assertThat(
              submitPayment(rebuilt, "later-7", "later attachment").required("status").asString())
          .isEqualTo("replayed");
    }
  }

  private void startCluster(int protocolVersion) throws Exception {
    fixture =
        new GatewayFixture(
            FakeCluster.createWithApplication(protocolVersion, GatewayFixture.AGENTS),
            directory.resolve("first"),
            Duration.ofMinutes(1),
            null);
  }

  /** Returns the index of a payment that only {@link #OLD_SECRET} decrypts for its payer. */
  private long payAndRotateKey() throws Exception {
    startCluster(ProtocolVersion.LATEST);
    fixture.gateway.close();
    fixture.cluster.replaceDecryptionKey(0, OLD_SECRET);
    long index;
    try (Gateway gateway = startGateway("old", OLD_SECRET)) {
      index = submitPayment(gateway, "payroll-7", ATTACHMENT).required("index").asLong();
      postFile(gateway, FILE);
    }
    fixture.cluster.replaceDecryptionKey(0, NEW_SECRET);
    return index;
  }

  private Gateway startGateway(String name, Bytes... decryptionSecrets) throws IOException {
    Bytes[] secrets = new Bytes[1 + decryptionSecrets.length];
    secrets[0] = FakeCluster.getClientSecret(0);
    System.arraycopy(decryptionSecrets, 0, secrets, 1, decryptionSecrets.length);
    return fixture.startGatewayWithKeys(0, directory.resolve(name), secrets);
  }

  private static void assertEarlierRequestsAreKnown(Gateway gateway, long index) {
    JsonNode retry = submitPayment(gateway, "payroll-7", ATTACHMENT);
    assertThat(retry.required("status").asString()).isEqualTo("replayed");
    assertThat(retry.required("index").asLong()).isEqualTo(index);
    assertThat(submitPayment(gateway, "payroll-7", "another").required("status").asString())
        .isEqualTo("conflict");
    assertThat(postFile(gateway, FILE).getFirst().getClrSysRef()).isEqualTo("" + (index + 1));
    assertThat(new HttpCaller(gateway).sendGet("/v1/payments/unused").statusCode()).isEqualTo(404);
  }

  private static JsonNode submitPayment(Gateway gateway, String key, String attachment) {
    String body =
        """
        {"payments":[{"idempotency_key":"%s","from":"0:0","to":"1:0","amount":5,"attachment":"%s"}]}
        """
            .formatted(key, encodeBase64(attachment));
    return parseJson(new HttpCaller(gateway).postJson("/v1/payment-batches", body))
        .requiredAt("/results/0");
  }

  private static JsonNode readStates(HttpCaller caller) {
    return parseJson(caller.postJson("/v1/payment-states", "{\"idempotency_keys\":[\"unused\"]}"));
  }

  private static JsonNode readIncoming(Gateway gateway, long index) {
    return parseJson(new HttpCaller(gateway).sendGet(IsoFiles.formatFeedPath("" + index)))
        .requiredAt("/payments/0");
  }

  private static JsonNode readLines(Gateway gateway, long index) {
    return parseJson(
        new HttpCaller(gateway).sendGet("/v1/members/0/statement-lines" + formatRange(index)));
  }

  private static String formatRange(long index) {
    return "?first_index=%d&end_index=%d".formatted(index, index + 1);
  }

  private List<LogEntry> readLog() {
    try (TierlogClient client = fixture.connectClient(2)) {
      client.refreshFloor().join();
      return client.readRange(0, Integer.MAX_VALUE).join().entries();
    }
  }

  private static String formatText(List<LogEntry> entries) {
    return entries.stream()
        .map(entry -> new String(entry.instruction().toArray(), ISO_8859_1))
        .collect(Collectors.joining());
  }

  private static String encodeBase64(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
  }
}
