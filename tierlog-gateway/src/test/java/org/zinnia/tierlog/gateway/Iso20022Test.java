package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.IsoFiles.NAMESPACE;
import static org.zinnia.tierlog.gateway.IsoFiles.assertRejected;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.createTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.parseStatuses;
import static org.zinnia.tierlog.gateway.IsoFiles.readField;

import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class Iso20022Test {
  private static final String UETR = "8a562c67-ca16-48ba-b074-65581be6f011";

  private static GatewayFixture fixture;
  private static HttpCaller caller;

  @BeforeAll
  static void startGateway(@TempDir Path directory) throws Exception {
    fixture = GatewayFixture.createWithAgents(directory);
    caller = new HttpCaller(fixture.gateway);
  }

  @AfterAll
  static void stopGateway() {
    fixture.close();
  }

  @Test
  void usesTheUetrThenTheTransactionIdAsTheKey() {
    var statuses =
        postFile(
            createFile(
                "keys/1",
                createTransaction("<TxId>unused</TxId><UETR>" + UETR + "</UETR>"),
                createTransaction("<TxId>tx/2</TxId>")));

    assertThat(statuses).extracting(PaymentTransaction110::getTxSts).containsOnly("ACSC");
    assertThat(
            Stream.of(UETR, "tx/2")
                .map(
                    key ->
                        HttpCaller.parseJson(caller.sendGet("/v1/payments/" + key))
                            .required("index")
                            .asString()))
        .containsExactlyElementsOf(
            statuses.stream().map(PaymentTransaction110::getClrSysRef).toList());
  }

  @Test
  void treatsOrdinaryVariantsOfAFileAsRetries() {
    String file = createFile("variants", createTransaction("<TxId>variant</TxId>"));
    String index = postFile(file).getFirst().getClrSysRef();

    for (String variant :
        List.of(
            "\uFEFF" + file.replace("\n", "\r\n"),
            file.replace("><", ">\n\t<"),
            file.replaceAll("<(/?)", "<$1p:").replace("xmlns=", "xmlns:p="),
            file.replace("Müller &amp; Söhne", " <![CDATA[Müller & ]]><!-- x -->S&#246;hne\n"),
            file.replace("variants", "another-file"),
            "<Envelope><AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'/>"
                + file
                + "</Envelope>")) {
      assertThat(postFile(variant).getFirst().getClrSysRef())
          .as(variant)
          .isNotNull()
          .isEqualTo(index);
    }
    for (var charset : List.of(ISO_8859_1, UTF_16)) {
      byte[] body = ("<?xml version='1.0' encoding='" + charset + "'?>" + file).getBytes(charset);
      assertThat(parseStatuses(caller.postXml(body)).getFirst().getClrSysRef()).isEqualTo(index);
    }
    assertRejected(postFile(file.replace("Dupont", "Durand")).getFirst(), "AM05", "index " + index);
    assertRejected(
        postFile(file.replace("BBBBFRPP", "ZZZZFRPP")).getFirst(), "AM05", "index " + index);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          12.50     | 12.505                                              | AM12 | 2 decimals
          12.50     | 0.00                                                | AM12 | above 0
          12.50     | 1E+999999999                                        | FF01 | IntrBkSttlmAmt
          12.50     | 10000000000000000                                   | AM12 | 18 digits
          12.50     | 12,50                                               | FF01 | IntrBkSttlmAmt
          EUR       | USD                                                 | AM03 | expected EUR
          BBBBFRPP  | ZZZZFRPP                                            | RC01 | ZZZZFRPP
          AAAADEFF  | BBBBFRPP                                            | AG01 | member 0
          ChrgBr    | Charges                                             | FF01 | Charges
          <ChrgBr>  | <IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><ChrgBr>   | DT01 | future
          <ChrgBr>  | <IntrBkSttlmDt>01/02/2999</IntrBkSttlmDt><ChrgBr>   | FF01 | IntrBkSttlmDt
          <ChrgBr>  | <IntrBkSttlmAmt Ccy="EUR">9</IntrBkSttlmAmt><ChrgBr> | FF01 | repeated
          <ChrgBr>  | <SttlmTmReq><RjctTm>17:00:00</RjctTm></SttlmTmReq><ChrgBr> | DT01 | offset
          </TxId>   | é</TxId>                                            | FF01 | idempotency key
          """)
  void rejectsABadTransactionByPositionAndSettlesTheOthers(
      String original, String replacement, String code, String information) {
    String key = "bad" + replacement.hashCode();

    var statuses =
        postFile(
            createFile(
                key,
                createKeyedTransaction(key + "/1", ""),
                createKeyedTransaction(key + "/2", "").replace(original, replacement),
                createKeyedTransaction(key + "/3", "")));

    assertThat(statuses)
        .extracting(status -> status.getStsId() + status.getTxSts())
        .containsExactly("1ACSC", "2RJCT", "3ACSC");
    assertRejected(statuses.get(1), code, information);
  }

  @Test
  void settlesARepeatedTransactionOnce() {
    String transaction =
        createTransaction("<TxId>twice</TxId>")
            .replace("<BICFI>BBBBFRPP</BICFI>", "<ClrSysMmbId><MmbId>123456</MmbId></ClrSysMmbId>");

    var statuses = postFile(createFile("twice", transaction, transaction));

    assertThat(statuses.getFirst().getTxSts()).isEqualTo("ACSC");
    assertRejected(statuses.getLast(), "AM05", "transaction 1");
  }

  @Test
  void submitsNothingOfAFileThatIsInvalidAsAWhole() {
    String file = createFile("whole", createTransaction("<TxId>whole</TxId>"));
    Map<String, String> detailsByFile =
        Map.of(
            file.replace("</Document>", ""),
            "Unexpected EOF",
            file.replace("<NbOfTxs>1", "<NbOfTxs>2"),
            "NbOfTxs is 2",
            file.replace("001.08", "001.02"),
            "expected " + NAMESPACE,
            "<Files>" + file + file + "</Files>",
            "second message",
            file.replace("Dupont", "x".repeat(1 << 20)),
            "exceeds",
            file.replace("Dupont", "<a>".repeat(100)),
            "Depth",
            "<!DOCTYPE d [<!ENTITY e 'x'>]>" + file.replace("Dupont", "&e;"),
            "entity");

    detailsByFile.forEach(
        (invalid, detail) ->
            assertThat(caller.postXml(invalid.getBytes(UTF_8)).body())
                .contains("\"status\":400", detail));
    assertThat(caller.sendGet("/v1/payments/whole").statusCode()).isEqualTo(404);
  }

  @Test
  void showsTheMessageOnlyToBothBanks(@TempDir Path directory) throws Exception {
    String file = createFile("private", createTransaction("<TxId>private</TxId>"));
    long index = Long.parseLong(postFile(file).getFirst().getClrSysRef());
    String range = "?first_index=" + index + "&end_index=" + (index + 1);
    String feed = "/v1/members/1/incoming-payments" + range;

    assertThat(readField(fixture.gateway, "/v1/log" + range, "instruction"))
        .doesNotContain("Dupont");
    assertThat(readField(fixture.gateway, feed, "attachment")).isEqualTo(file.replace("\n", ""));
    try (Gateway payee = fixture.startGateway(1, directory.resolve("payee"));
        Gateway other = fixture.startGateway(2, directory.resolve("other"))) {
      assertThat(readField(payee, feed, "attachment")).isEqualTo(file.replace("\n", ""));
      assertThat(readField(other, feed, "attachment")).isEmpty();
    }
  }

  @Test
  void distinguishesARetryFromAConflictAfterRebuildingTheKeyTable(@TempDir Path directory)
      throws Exception {
    String file = createFile("rebuild", createKeyedTransaction("rebuild", ""));
    try (GatewayFixture own = GatewayFixture.createWithAgents(directory.resolve("first"))) {
      var statuses = IsoFiles.postFile(own.gateway, file);
      own.gateway.close();
      try (Gateway rebuilt = own.startGateway(0, directory.resolve("second"))) {
        assertThat(IsoFiles.postFile(rebuilt, file)).isEqualTo(statuses);
        assertRejected(
            IsoFiles.postFile(rebuilt, file.replace("Dupont", "Durand")).getFirst(),
            "AM05",
            "index");
      }
    }
  }

  private static List<PaymentTransaction110> postFile(String file) {
    return IsoFiles.postFile(fixture.gateway, file);
  }
}
