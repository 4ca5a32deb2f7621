package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.IsoFiles.assertRejected;
import static org.zinnia.tierlog.gateway.IsoFiles.createAgent;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.createSupplementaryData;
import static org.zinnia.tierlog.gateway.IsoFiles.createTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.parseStatuses;
import static org.zinnia.tierlog.gateway.IsoFiles.postFile;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.payment.GatewayRecord;
import org.zinnia.tierlog.gateway.payment.Payments;
import org.zinnia.tierlog.gateway.payment.RejectionRecord;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/** A transaction that is sent again gets its first status, and no other transaction does. */
@Timeout(120)
class IsoRetryTest {
  private static final Bytes NEW_SECRET = FakeCluster.getClientSecret(100);

  private static final ApplicationSpec WITHOUT_PAYEE = GatewayFixture.createAgents("AAAADEFF");

  @TempDir Path directory;
  private GatewayFixture fixture;

  @BeforeEach
  void startGateway() throws Exception {
    fixture = GatewayFixture.createWithAgents(directory.resolve("first"));
  }

  @AfterEach
  void stopGateway() {
    fixture.close();
  }

  /** Bug 19. */
  @Test
  void repeatsTheFirstStatusWithAnotherExpiry() {
    byte[] file = createFile("run", createKeyedTransaction("key", "")).getBytes(UTF_8);
    HttpCaller caller = new HttpCaller(fixture.gateway);

    var first = parseStatuses(caller.postXml(file, "?expires_at=2999-01-01T00:00:00Z", "text/xml"));

    assertThat(first.getFirst().getTxSts()).isEqualTo("ACSC");
    assertThat(parseStatuses(caller.postXml(file, "?expires_at=2999-01-01T00:05:00Z", "text/xml")))
        .isEqualTo(first);
  }

  /** Bug 19. */
  @Test
  void repeatsTheFirstStatusBehindAnotherTransactionAndWithReorderedAttributes() {
    String transaction =
        createKeyedTransaction(
            "key", createSupplementaryData("<n xmlns:e='urn:e' a='1' b='2' e:c='3'/>"));
    String index =
        postFile(fixture.gateway, createFile("run", transaction)).getFirst().getClrSysRef();

    var statuses =
        postFile(
            fixture.gateway,
            createFile(
                "run",
                transaction.replace("c='3'", "c='4'"),
                transaction.replace("a='1' b='2'", "b='2' a='1'"),
                transaction));

    assertRejected(statuses.get(0), "AM05", "index " + index);
    assertThat(statuses.get(1).getTxSts() + statuses.get(1).getClrSysRef())
        .isEqualTo("ACSC" + index);
    assertRejected(statuses.get(2), "AM05", "repeats transaction 2");
    String otherPayee =
        createFile("run", transaction)
            .replace("</GrpHdr>", createAgent("InstdAgt", "AAAADEFF") + "</GrpHdr>");
    assertRejected(postFile(fixture.gateway, otherPayee).getFirst(), "AM05", "index " + index);
  }

  /** Bug 172: the request's expiry caused FF01, which no record makes final. */
  @Test
  void repeatsTheStatusOfARequestThatExpiredBefore1970() {
    String file = createFile("run", createKeyedTransaction("key", ""));
    var first =
        parseStatuses(
            new HttpCaller(fixture.gateway)
                .postXml(file.getBytes(UTF_8), "?expires_at=0001-01-01T00:00:00Z", "text/xml"));

    assertThat(postFile(fixture.gateway, file)).isEqualTo(first);
  }

  /** Bugs 172 and 178: a size depends on the header and the layout, so it is no final status. */
  @Test
  void refusesAFileWhoseTransactionGrowsTooLargeWithItsEscapes() {
    String file =
        createFile(
            "€".repeat(32_000),
            createKeyedTransaction("key", createSupplementaryData("<n>filler</n>")));
    byte[] oversized = file.replace("filler", ">".repeat(258_000)).getBytes(UTF_8);

    assertThat(new HttpCaller(fixture.gateway).postXml(oversized).body())
        .contains("\"status\":400", "transaction 1 exceeds");
    assertThat(
            postFile(fixture.gateway, file.replace("filler", ">".repeat(196_000)))
                .getFirst()
                .getTxSts())
        .isEqualTo("ACSC");
  }

  /** Bug 173: a repeated rejection by the ledger lasted only as long as the payment's key. */
  @Test
  void repeatsARejectedOutcomeAfterTheRetention() {
    fixture.cluster.setOutcome(Outcome.INSUFFICIENT_FUNDS);
    String file = createFile("run", createKeyedTransaction("key", ""));
    var first = postFile(fixture.gateway, file);
    assertRejected(first.getFirst(), "AM04", "insufficient_funds");
    assertThat(readRejectionRecords()).isEmpty();

    assertThat(postFile(fixture.gateway, file)).isEqualTo(first);
    assertThat(postFile(fixture.gateway, file.replace("Dupont", " Dupont"))).isEqualTo(first);
    assertThat(new HttpCaller(fixture.gateway).sendGet("/metrics").body())
        .contains("tierlog_gateway_payments_total{status=\"saved\"} 1");
  }

  /** Bug 174: version 0.2.0 stored a namespace without its outer spaces. */
  @Test
  void repeatsTheStatusOfWhatThePreviousVersionStoredWithAStrippedNamespace() throws Exception {
    String file =
        createFile(
            "run", createKeyedTransaction("key", createSupplementaryData("<n xmlns='urn:e '/>")));
    fixture.gateway.close();
    long index = fixture.orderMessage(256, "key", 1250, file.replace("urn:e ", "urn:e"));

    try (Gateway upgraded = fixture.startGateway(0, directory.resolve("first"))) {
      assertThat(postFile(upgraded, file))
          .extracting(status -> status.getTxSts() + status.getClrSysRef())
          .containsExactly("ACSC" + index);
    }
  }

  /** Bugs 4, 21, 22 and 26: version 0.2.0 settled these, and stored them in another form. */
  @Test
  void repeatsTheStatusOfWhatThePreviousVersionSettled() throws Exception {
    List<String> sent =
        List.of(
            createTransaction(""),
            createKeyedTransaction("unknown", "<CareOf>x</CareOf>"),
            createKeyedTransaction("repeated", "").replace("<BICFI>B", "<BICFI>Z</BICFI><BICFI>B"),
            createKeyedTransaction(
                "text",
                "<RmtInf><Ustrd> a&#13;\nb </Ustrd></RmtInf>"
                    + createSupplementaryData("<e:n xmlns:e='urn:e' e:a='1'/>")));
    List<String> keys = List.of("run#1", "unknown", "repeated", "text");
    fixture.gateway.close();
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < sent.size(); i++) {
      String stored =
          createFile("run", sent.get(i))
              .replace("\n", "")
              .replace(" a&#13;b ", "a\r\nb")
              .replace("<e:n xmlns:e='urn:e' e:a='1'/>", "<n xmlns=\"urn:e\"></n>");
      expected.add("ACSC" + fixture.orderMessage(256, keys.get(i), 1250, stored));
    }

    try (Gateway upgraded = fixture.startGateway(0, directory.resolve("first"))) {
      assertThat(postFile(upgraded, createFile("run", sent.toArray(String[]::new))))
          .extracting(status -> status.getTxSts() + status.getClrSysRef())
          .isEqualTo(expected);
    }
  }

  /**
   * Bug 19. No gateway can tell a delayed attempt from a later one, so the test sends it later: to
   * the writer, and to a successor that rebuilds its key table.
   */
  @Test
  void neverSettlesATransactionThatAnotherGatewayHasRejected() throws Exception {
    String file = createFile("run", createKeyedTransaction("key", ""));
    fixture.cluster.changeApplication(WITHOUT_PAYEE);
    try (Gateway standby = fixture.startGateway(0, directory.resolve("standby"))) {
      assertRejected(postFile(standby, file).getFirst(), "RC01", "BBBBFRPP");
    }
    fixture.cluster.changeApplication(GatewayFixture.AGENTS);

    assertRejected(postFile(fixture.gateway, file).getFirst(), "RC01", "earlier rejection");
    fixture.gateway.close();
    try (Gateway successor = fixture.startGateway(0, directory.resolve("successor"));
        Gateway standby = fixture.startGateway(0, directory.resolve("standby"))) {
      assertRejected(
          postFile(standby, file.replace("run", "other")).getFirst(), "RC01", "earlier rejection");
      assertThat(new HttpCaller(successor).sendGet("/v1/payments/key").statusCode()).isEqualTo(404);
      assertThat(postFile(standby, file.replace("BBBBFRPP", "AAAADEFF")).getFirst().getTxSts())
          .isEqualTo("ACSC");
    }
  }

  /** Bug 19. */
  @Test
  void repeatsTheFirstStatusAfterTheDirectoryHasChanged() throws Exception {
    String file =
        createFile(
            "run",
            createKeyedTransaction("removed", ""),
            createKeyedTransaction("moved", "").replace("BBBBFRPP", "AAAADEFF"));
    var first = postFile(fixture.gateway, file);
    fixture.cluster.changeApplication(GatewayFixture.createAgents("AAAADEFF=1"));

    try (Gateway standby = fixture.startGateway(0, directory.resolve("standby"))) {
      assertThat(postFile(standby, file)).isEqualTo(first);
    }
  }

  /** Bug 1691: the settled payment got AM05. */
  @Test
  void repeatsTheFirstStatusWithAnAliasInTheHeaderAfterTheAccountHasChanged() throws Exception {
    String agent = createAgent("InstdAgt", "BBBBFRPP");
    String file =
        createFile("run", createKeyedTransaction("key", ""))
            .replace("</GrpHdr>", agent + "</GrpHdr>");
    String agentWithAlias =
        agent.replace("</BICFI>", "</BICFI><ClrSysMmbId><MmbId>123456</MmbId></ClrSysMmbId>");
    var first = postFile(fixture.gateway, file);
    assertThat(first.getFirst().getTxSts()).isEqualTo("ACSC");
    fixture.cluster.changeApplication(GatewayFixture.createAgents("AAAADEFF", "BBBBFRPP=1"));

    assertThat(postFile(fixture.gateway, file.replace(agent, agentWithAlias))).isEqualTo(first);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1693: each member has its own idempotency keys",
      withExceptions = AssertionError.class)
  void paysOnceIfThePayingAgentRetriesThroughItsNewMember() throws Exception {
    String file = createFile("run", createKeyedTransaction("key", ""));
    String index = postFile(fixture.gateway, file).getFirst().getClrSysRef();
    fixture.cluster.changeApplication(GatewayFixture.createAgents("CCCCDEFF", "BBBBFRPP;AAAADEFF"));

    try (Gateway newMember = fixture.startGateway(1, directory.resolve("second"))) {
      assertThat(postFile(newMember, file).getFirst().getClrSysRef()).isEqualTo(index);
    }
  }

  /** Bug 120: AM05 lasted only as long as the other payment's key. */
  @Test
  void rejectsEachTransactionWhoseKeyIsInUseAfterTheRetention() {
    String paid = createKeyedTransaction("key", "");
    postFile(fixture.gateway, createFile("run", paid));

    for (int attempt = 0; attempt < 2; attempt++) {
      var conflicts =
          postFile(fixture.gateway, createFile("run", paid.replace("BBBBFRPP", "AAAADEFF")));
      var statuses =
          postFile(fixture.gateway, createFile("run", paid, paid.replace("BBBBFRPP", "CCCCFRPP")));

      assertRejected(conflicts.getFirst(), "AM05", "index");
      assertThat(statuses).extracting(status -> status.getTxSts()).containsExactly("ACSC", "RJCT");
    }
    assertThat(new HttpCaller(fixture.gateway).sendGet("/metrics").body())
        .contains("tierlog_gateway_payments_total{status=\"saved\"} 1");
  }

  /** Bug 127: a rejection relied on another transaction's older record, and expired with it. */
  @Test
  void reliesOnOneRecordForEachRejectionWithTheSameId() throws Exception {
    String file = createFile("run", createKeyedTransaction("key", ""));
    fixture.cluster.changeApplication(WITHOUT_PAYEE);
    try (Gateway standby = fixture.startGateway(0, directory.resolve("standby"))) {
      postFile(standby, file);
      postFile(standby, file.replace("Dupont", "Durand"));
    }
    fixture.cluster.changeApplication(GatewayFixture.AGENTS);

    var statuses = postFile(fixture.gateway, file.replace("Dupont", "Martin"));

    assertRejected(statuses.getFirst(), "RC01", "earlier rejection");
    assertThat(readRejectionRecords()).hasSize(1);
  }

  /** Bug 126: the group header's name for an agent gave one transaction several rejection ids. */
  @Test
  void neverSettlesARejectedTransactionUnderAHeaderWithAnotherNameOfAnAgent() throws Exception {
    String file =
        createFile("run", createKeyedTransaction("key", ""))
            .replace("</BICFI>", "</BICFI><ClrSysMmbId><MmbId>1</MmbId></ClrSysMmbId>");
    fixture.cluster.changeApplication(WITHOUT_PAYEE);
    try (Gateway standby = fixture.startGateway(0, directory.resolve("standby"))) {
      assertRejected(postFile(standby, file).getFirst(), "RC01", "BBBBFRPP");
    }
    fixture.cluster.changeApplication(GatewayFixture.AGENTS);

    for (String agent :
        List.of(createAgent("InstgAgt", "AAAADEFF"), createAgent("InstdAgt", "BBBBFRPP"))) {
      String retry = file.replace("</GrpHdr>", agent + "</GrpHdr>");
      assertRejected(postFile(fixture.gateway, retry).getFirst(), "RC01", "earlier rejection");
    }
  }

  /** Bug 121: a writer that was paused during its takeover ignored a later rejection. */
  @Test
  void keepsARejectionThatAWriterOfAnEarlierGenerationIgnores() throws Exception {
    String file =
        createFile("run", createKeyedTransaction("key", "").replace("BBBBFRPP", "CCCCFRPP"));
    assertRejected(postFile(fixture.gateway, file).getFirst(), "RC01", "CCCCFRPP");
    fixture.gateway.close();

    try (TierlogClient paused = fixture.connectClient(0)) {
      var payment = fixture.submitMessage(paused, 0, 256, "key", 1250, file.replace("\n", ""));
      // The replica handles a call's bundles in order, so it has sequenced the payment by then.
      paused
          .submitBundle(new RetryToken(new InstructionId(0, 0, 0), 0), List.of(Bytes.EMPTY))
          .getFirst()
          .get();
      assertThat(payment).isNotDone();
    }

    try (Gateway upgraded = fixture.startGateway(0, directory.resolve("first"))) {
      assertThat(postFile(upgraded, file).getFirst().getTxSts()).isEqualTo("RJCT");
    }
  }

  /** Bug 123: the group header's date gave one transaction several rejection ids. */
  @Test
  void neverSettlesARejectedTransactionUnderAHeaderWithAnotherDate() throws Exception {
    String file = createFile("run", createKeyedTransaction("key", ""));
    String dated =
        file.replace("<SttlmInf>", "<IntrBkSttlmDt>1970-01-01</IntrBkSttlmDt><SttlmInf>");
    fixture.cluster.changeApplication(WITHOUT_PAYEE);
    try (Gateway standby = fixture.startGateway(0, directory.resolve("standby"))) {
      assertRejected(postFile(standby, dated).getFirst(), "RC01", "BBBBFRPP");
    }
    fixture.cluster.changeApplication(GatewayFixture.AGENTS);

    assertRejected(postFile(fixture.gateway, file).getFirst(), "RC01", "earlier rejection");
  }

  /** Bug 20. {@link RecordEncryptionTest} has the case in which the key is encrypted too. */
  @Test
  void neverTakesAnotherMessageForARetryAfterAKeyRotation() throws Exception {
    fixture.close();
    fixture =
        new GatewayFixture(
            FakeCluster.createWithApplication(
                ProtocolVersion.ENCRYPTED_RECORDS - 1, GatewayFixture.AGENTS),
            directory.resolve("plain"),
            Duration.ofMinutes(1),
            null);
    String file = createFile("run", createKeyedTransaction("key", ""));
    String other = file.replace("Dupont", "Durand");
    var first = postFile(fixture.gateway, file);
    fixture.gateway.close();
    fixture.cluster.replaceClientKey(0, NEW_SECRET);
    fixture.connectClient(1).close();
    Path data = directory.resolve("second");

    try (Gateway gateway = fixture.startGatewayWithKeys(0, data, NEW_SECRET)) {
      // Bug 1153.
      var statuses =
          postFile(
              gateway,
              createFile(
                  "run",
                  createKeyedTransaction("key", "").replace("Dupont", "Durand"),
                  createKeyedTransaction("new", "")));
      assertThat(statuses).extracting(status -> status.getTxSts()).containsExactly("PDNG", "ACSC");
      assertThat(String.join("", statuses.getFirst().getStsRsnInf().getFirst().getAddtlInf()))
          .contains("--previous-key");
    }
    try (Gateway gateway =
        fixture.startGatewayWithKeys(0, data, NEW_SECRET, FakeCluster.getClientSecret(0))) {
      assertRejected(postFile(gateway, other).getFirst(), "AM05", "index");
      assertThat(postFile(gateway, file)).isEqualTo(first);
    }
  }

  private List<RejectionRecord> readRejectionRecords() {
    try (TierlogClient client = fixture.connectClient(1)) {
      return client.readRange(0, Integer.MAX_VALUE).join().entries().stream()
          .flatMap(entry -> Payments.readRecord(entry).map(GatewayRecord::rejection).stream())
          .toList();
    }
  }

  /** Bug 280. */
  @Test
  void repeatsTheFirstStatusWithAnotherPrefixInATypeName() {
    String element =
        "<n xmlns='urn:e' xmlns:p='urn:e' xmlns:q='urn:e' xmlns:other='urn:f' xmlns:i='http://www.w3.org/2001/XMLSchema-instance' i:type='p:Invoice'/>";
    String file =
        createFile("run", createKeyedTransaction("key", createSupplementaryData(element)));

    var first = postFile(fixture.gateway, file);

    assertThat(first.getFirst().getTxSts()).isEqualTo("ACSC");
    for (String type : List.of("q:Invoice", "Invoice")) {
      assertThat(postFile(fixture.gateway, file.replace("p:Invoice", type))).isEqualTo(first);
    }
    for (String type : List.of("other:Invoice", "p:Order", "undeclared:Invoice")) {
      assertRejected(
          postFile(fixture.gateway, file.replace("p:Invoice", type)).getFirst(), "AM05", "index");
    }
  }

  /** Bug 1154. */
  @Test
  void repeatsTheFirstStatusWithAnotherPrefixInAnyValue() {
    String element =
        "<n xmlns='urn:e' xmlns:p='urn:f' xmlns:other='urn:g' kind='p:Invoice'><m>p:Paid p:Final</m></n>";
    String file =
        createFile("run", createKeyedTransaction("key", createSupplementaryData(element)));

    var first = postFile(fixture.gateway, file);

    assertThat(first.getFirst().getTxSts()).isEqualTo("ACSC");
    assertThat(postFile(fixture.gateway, file.replace("xmlns:p", "xmlns:q").replace("p:", "q:")))
        .isEqualTo(first);
    assertThat(postFile(fixture.gateway, file.replace("xmlns:p='urn:f'", ""))).isEqualTo(first);
    for (String value : List.of("other:Paid", "p:Unpaid", "undeclared:Paid", "Paid")) {
      assertRejected(
          postFile(fixture.gateway, file.replace("p:Paid", value)).getFirst(), "AM05", "index");
    }
  }

  /** Bug 1155. */
  @Test
  void repeatsTheStatusOfAValueThatIsNowInvalidUnderAnotherNameOfItsPayee() throws Exception {
    String file =
        createFile(
            "run",
            createKeyedTransaction("key", "<CdtrAcct><Id><IBAN>FR76 1</IBAN></Id></CdtrAcct>"));
    fixture.gateway.close();
    long index = fixture.orderMessage(256, "key", 1250, file);
    String agent =
        "<InstdAgt><FinInstnId><ClrSysMmbId><MmbId>123456</MmbId></ClrSysMmbId></FinInstnId></InstdAgt>";

    try (Gateway upgraded = fixture.startGateway(0, directory.resolve("first"))) {
      assertThat(postFile(upgraded, file.replace("</GrpHdr>", agent + "</GrpHdr>")))
          .extracting(status -> status.getTxSts() + status.getClrSysRef())
          .containsExactly("ACSC" + index);
    }
  }

  /** Bug 1156. */
  @Test
  void doesNotPayAgainWhatThePreviousVersionSettledWithoutAnIdentifier() throws Exception {
    FakeCluster cluster = FakeCluster.createWithVersion(2);
    cluster.activateNextVersion();
    cluster.activateNextVersion();
    cluster.changeApplication(GatewayFixture.AGENTS);
    Path data = directory.resolve("upgraded");
    try (GatewayFixture old = new GatewayFixture(cluster, data, Duration.ofMinutes(1), null)) {
      old.gateway.close();
      old.orderMessage(256, "run#1", 1250, createFile("run", createTransaction("")));
      try (Gateway upgraded = old.startGateway(0, data)) {
        String file =
            createFile(
                "run", createKeyedTransaction("added", ""), createKeyedTransaction("new", ""));

        assertThat(postFile(upgraded, file))
            .extracting(status -> status.getTxSts())
            .containsExactly("PDNG", "ACSC");
        assertThat(new HttpCaller(upgraded).sendGet("/v1/payments/added").statusCode())
            .isEqualTo(404);
      }
    }
  }

  /** Bug 281. */
  @Test
  void settlesACorrectionThatOverridesTheAgentOfTheHeader() {
    String file =
        createFile("run", createKeyedTransaction("key", ""))
            .replace("</GrpHdr>", createAgent("InstdAgt", "ZZZZFRPP") + "</GrpHdr>");
    assertRejected(postFile(fixture.gateway, file).getFirst(), "RC01", "ZZZZFRPP");

    String corrected = file.replace("</ChrgBr>", "</ChrgBr>" + createAgent("InstdAgt", "BBBBFRPP"));

    assertThat(postFile(fixture.gateway, corrected).getFirst().getTxSts()).isEqualTo("ACSC");
  }

  /** Bug 282. */
  @Test
  void repeatsTheFirstStatusInAsciiWithCharacterReferences() {
    String file = createFile("run", createKeyedTransaction("key", ""));
    byte[] ascii = file.replace("ü", "&#252;").replace("ö", "&#246;").getBytes(UTF_8);

    var first = postFile(fixture.gateway, file);

    assertThat(first.getFirst().getTxSts()).isEqualTo("ACSC");
    assertThat(
            parseStatuses(
                new HttpCaller(fixture.gateway).postXml(ascii, "", "text/xml; charset=iso-8859-1")))
        .isEqualTo(first);
  }

  /** Bugs 286 and 1153: version 0.2.0 settled these files. */
  @Test
  void repeatsTheStatusesOfInvalidFilesThatWereSettledAndWritesNothing() throws Exception {
    Function<String, String> createValidFile =
        key -> createFile("run", createKeyedTransaction(key, ""));
    Map<String, UnaryOperator<String>> defectsByKey =
        Map.of(
            "header", file -> file.replaceAll("<SttlmInf>.*</SttlmInf>", ""),
            "long-header", file -> file.replace(">run<", ">" + "x".repeat(33_000) + "<"),
            "sum", file -> file.replace("</NbOfTxs>", "</NbOfTxs><CtrlSum>1</CtrlSum>"),
            "size", file -> file.replaceFirst("Dupont", ">".repeat(200_000)),
            "control", file -> "<?xml version='1.1'?>" + file.replace("Dupont", "a&#1;b"),
            "charset", file -> file);
    fixture.gateway.close();
    Map<String, Long> indexesByKey = new HashMap<>();
    defectsByKey.forEach(
        (key, defect) -> {
          String stored = defect.apply(createValidFile.apply(key)).replace("&#1;", "&#xFFFD;");
          indexesByKey.put(key, fixture.orderMessage(256, key, 1250, stored));
        });

    try (Gateway upgraded = fixture.startGateway(0, directory.resolve("first"))) {
      long logSize = fetchLogSize();
      String unknownPayee = createKeyedTransaction("rejected", "").replace("BBBBFRPP", "CCCCFRPP");
      defectsByKey.forEach(
          (key, defect) -> {
            String file =
                defect.apply(createFile("run", createKeyedTransaction(key, ""), unknownPayee));
            String contentType =
                key.equals("charset") ? "text/xml; charset=iso-8859-1" : "text/xml";
            HttpCaller caller = new HttpCaller(upgraded);
            assertThat(parseStatuses(caller.postXml(file.getBytes(UTF_8), "", contentType)))
                .as(key)
                .extracting(status -> status.getTxSts() + status.getClrSysRef())
                .containsExactly("ACSC" + indexesByKey.get(key), "PDNGnull");
            byte[] unsettled = file.replace("<TxId>", "<TxId>new-").getBytes(UTF_8);
            assertThat(caller.postXml(unsettled, "", contentType).body())
                .as(key)
                .contains("\"status\":400", "an earlier one may have");
          });
      assertThat(fetchLogSize()).isEqualTo(logSize);

      indexesByKey.forEach(
          (key, index) -> {
            var status = postFile(upgraded, createValidFile.apply(key)).getFirst();
            if (key.equals("size") || key.equals("control")) {
              assertRejected(status, "AM05", "index " + index);
            } else {
              assertThat(status.getTxSts() + status.getClrSysRef())
                  .as(key)
                  .isEqualTo("ACSC" + index);
            }
          });
    }
  }

  /** Bugs 286 and 324. */
  @Test
  void writesNothingForAnInvalidFileThatRepeatsASettledTransaction() {
    String settled = createKeyedTransaction("settled", "");
    postFile(fixture.gateway, createFile("run", settled));
    String file = createFile("run", settled, createKeyedTransaction("new", ""));
    HttpCaller caller = new HttpCaller(fixture.gateway);
    long logSize = fetchLogSize();

    String wrongDate =
        file.replace("<SttlmInf>", "<IntrBkSttlmDt>01.02.2026</IntrBkSttlmDt><SttlmInf>");
    assertThat(caller.postXml(wrongDate.getBytes(UTF_8)).body())
        .contains("<TxSts>ACSC", "<TxSts>PDNG", "IntrBkSttlmDt")
        .doesNotContain("<TxSts>RJCT");
    String wrongSum = file.replace("</NbOfTxs>", "</NbOfTxs><CtrlSum>1</CtrlSum>");
    assertThat(caller.postXml(wrongSum.getBytes(UTF_8)).body())
        .contains("<TxSts>ACSC", "<TxSts>PDNG", "CtrlSum is 1")
        .doesNotContain("<TxSts>RJCT");

    assertThat(fetchLogSize()).isEqualTo(logSize);
    assertThat(caller.sendGet("/v1/payments/new").statusCode()).isEqualTo(404);
    assertThat(postFile(fixture.gateway, file))
        .extracting(status -> status.getTxSts())
        .containsExactly("ACSC", "ACSC");
  }

  /** Bug 325. */
  @Test
  void repeatsTheFirstStatusWithControlCharactersAroundAValue() {
    String settled = createKeyedTransaction("settled", "");
    var first = postFile(fixture.gateway, createFile("run", settled)).getFirst();
    String padded = settled.replaceFirst("<Nm>([^<]*)<", "<Nm>&#xB;$1&#x1F; <");
    assertThat(padded).isNotEqualTo(settled);

    for (String file :
        List.of(
            createFile("run", padded),
            createFile("run", padded, createKeyedTransaction("new", "")))) {
      assertThat(postFile(fixture.gateway, "<?xml version='1.1'?>" + file).getFirst())
          .isEqualTo(first);
    }
  }

  /** Bug 286: 0.2.0 rejected this amount without a record, so its retry equals a first attempt. */
  @Test
  void settlesOnceWhatThePreviousVersionRejectedWithoutARecord() {
    String file =
        createFile("run", createKeyedTransaction("key", ""))
            .replace("12.50", "1.0000000000000000000");
    long logSize = fetchLogSize();

    var first = postFile(fixture.gateway, file);

    assertThat(first.getFirst().getTxSts()).isEqualTo("ACSC");
    assertThat(postFile(fixture.gateway, file)).isEqualTo(first);
    assertThat(fetchLogSize()).isEqualTo(logSize + 1);
  }

  /** Bug 323. */
  @Test
  void asksToRepeatAnUploadThatIsCutOffOrOutlastsTheGateway() throws Exception {
    byte[] file = createFile("run", createKeyedTransaction("key", "")).getBytes(UTF_8);
    String headers =
        "POST /v1/iso20022 HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/xml\r\nExpect: 100-continue\r\n";
    for (boolean isStopping : new boolean[] {false, true}) {
      try (Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), fixture.gateway.getHttpPort())) {
        socket
            .getOutputStream()
            .write((headers + "Content-Length: " + file.length + "\r\n\r\n").getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(12))
            .asString(UTF_8)
            .isEqualTo("HTTP/1.1 100");
        socket.getOutputStream().write(file, 0, file.length - 200);
        if (isStopping) {
          fixture.gateway.close();
        } else {
          socket.shutdownOutput();
        }

        assertThat(socket.getInputStream())
            .asString(UTF_8)
            .contains("HTTP/1.1 503", "repeat the same request");
      }
    }
  }

  private long fetchLogSize() {
    try (TierlogClient client = fixture.connectClient(1)) {
      return client.refreshFloor().join().logSize();
    }
  }
}
