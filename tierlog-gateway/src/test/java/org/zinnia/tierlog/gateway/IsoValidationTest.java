package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.IsoFiles.assertRejected;
import static org.zinnia.tierlog.gateway.IsoFiles.createAgent;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.createSupplementaryData;
import static org.zinnia.tierlog.gateway.IsoFiles.createTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.formatFeedPath;
import static org.zinnia.tierlog.gateway.IsoFiles.postFile;
import static org.zinnia.tierlog.gateway.IsoFiles.readField;

import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** An invalid or ambiguous transaction moves nothing, and a valid one arrives unchanged. */
@Timeout(120)
class IsoValidationTest {
  private static GatewayFixture fixture;
  private static Gateway gateway;

  @BeforeAll
  static void startGateway(@TempDir Path directory) throws Exception {
    fixture = GatewayFixture.createWithAgents(directory);
    gateway = fixture.gateway;
  }

  @AfterAll
  static void stopGateway() {
    fixture.close();
  }

  /** Bug 4: only the first ten were rejected. The file spans several chunks. */
  @Test
  void rejectsEveryTransactionWithAnUnknownElement() {
    String misspelled = createAgent("InstdAgnt", "AAAADEFF") + "<Dbtr>";
    String file =
        createFile(
            "unknown",
            IntStream.range(0, 2000)
                .mapToObj(
                    i ->
                        createKeyedTransaction("unknown/" + i, "")
                            .replace("<Dbtr>", i % 100 == 99 ? "<Dbtr>" : misspelled))
                .toArray(String[]::new));

    var statuses = postFile(gateway, file);

    assertThat(statuses).hasSize(2000);
    for (int i = 0; i < statuses.size(); i++) {
      if (i % 100 == 99) {
        assertThat(statuses.get(i).getTxSts()).isEqualTo("ACSC");
      } else {
        assertRejected(statuses.get(i), "FF01", "InstdAgnt");
      }
    }
  }

  /** Bug 22. The test cluster's time is in the first minutes of 1970. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BBBBFRPP</BICFI> | BBBBFRPP</BICFI><BICFI>AAAADEFF</BICFI> | FF01 | BICFI is repeated
          </Cdtr> | </Cdtr><Cdtr><Nm>Durand</Nm></Cdtr> | FF01 | Cdtr is repeated
          <ChrgBr>SLEV</ChrgBr> | '' | FF01 | ChrgBr
          <EndToEndId>NOTPROVIDED</EndToEndId> | '' | FF01 | EndToEndId
          SLEV | XXXX | FF01 | XXXX
          12.50 | 1.5E1 | FF01 | 1.5E1
          Dupont | Dupont</Nm><PstlAdr><AdrTp><Cd>XXXX</Cd></AdrTp></PstlAdr><Nm> | FF01 | XXXX
          </Cdtr> | </Cdtr><CdtrAcct><Id><IBAN>FR001</IBAN><Othr><Id>2</Id></Othr></Id></CdtrAcct> | FF01 | Othr
          </Cdtr> | </Cdtr><CdtrAcct><Id/></CdtrAcct> | FF01 | element Id
          <Cdtr> | <Cdtr>Durand | FF01 | Cdtr
          <Cdtr> | <Cdtr role="x"> | FF01 | role
          Ccy= | xmlns:e="urn:e" e:Ccy="USD" Ccy= | FF01 | Ccy
          <BICFI>BBBBFRPP</BICFI> | <ClrSysMmbId><ClrSysId><Cd>GBDSC</Cd></ClrSysId><MmbId>123456</MmbId></ClrSysMmbId> | RC01 | GBDSC:123456
          XXX</BICFI> | XXX</BICFI><ClrSysMmbId><MmbId>123456</MmbId></ClrSysMmbId> | RC01 | two members
          <ChrgBr> | <IntrBkSttlmDt>1970-01-01</IntrBkSttlmDt><SttlmTmReq><FrTm>23:00:00Z</FrTm></SttlmTmReq><ChrgBr> | DT01 | FrTm
          """)
  void rejectsAnInvalidOrAmbiguousTransaction(
      String original, String replacement, String code, String information) {
    String key = "invalid" + (original + replacement).hashCode();

    var status =
        postFile(
                gateway,
                createFile(key, createKeyedTransaction(key, "").replace(original, replacement)))
            .getFirst();

    assertThat(status.getTxSts()).isEqualTo("RJCT");
    assertThat(status.getStsRsnInf().getFirst().getRsn().getCd()).isEqualTo(code);
    assertThat(String.join("", status.getStsRsnInf().getFirst().getAddtlInf()))
        .contains(information);
    assertThat(new HttpCaller(gateway).sendGet("/v1/payments/" + key).statusCode()).isEqualTo(404);
  }

  /** Bug 22. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          </GrpHdr>  | <InstdAgt><FinInstnId/></InstdAgt><InstdAgt><FinInstnId/></InstdAgt> | InstdAgt is repeated
          <SttlmInf> | <CtrlSum>12.51</CtrlSum> | CtrlSum is 12.51
          <SttlmInf> | <TtlIntrBkSttlmAmt Ccy="EUR">1250</TtlIntrBkSttlmAmt> | TtlIntrBkSttlmAmt is 1250
          <SttlmInf> | <TtlIntrBkSttlmAmt Ccy="USD">12.5</TtlIntrBkSttlmAmt> | Ccy USD
          """)
  void refusesAnInvalidGroupHeader(String nextTag, String elements, String detail) {
    assertRefused(
        createFile("header", createKeyedTransaction("header", ""))
            .replace(nextTag, elements + nextTag),
        detail);
  }

  /** Bug 22: the valid counterparts. */
  @Test
  void settlesByClearingSystemWithRightTotalsAfterTheFromTime() {
    String file =
        createFile("valid", createKeyedTransaction("valid", ""))
            .replace(
                "<SttlmInf>",
                "<CtrlSum>12.5</CtrlSum><TtlIntrBkSttlmAmt Ccy='EUR'>12.500</TtlIntrBkSttlmAmt>"
                    + "<IntrBkSttlmDt>1970-01-01Z</IntrBkSttlmDt><SttlmInf>")
            .replace("<ChrgBr>", "<SttlmTmReq><FrTm>01:00:00+01:00</FrTm></SttlmTmReq><ChrgBr>")
            .replace(
                "<BICFI>BBBBFRPP</BICFI>",
                "<ClrSysMmbId><ClrSysId><Cd>CHSIC</Cd></ClrSysId><MmbId>200000</MmbId></ClrSysMmbId>");

    assertThat(readPayment(settleFile(file)).required("to").asString()).isEqualTo("1:0");
  }

  /** Bug 21: a position changes when a file is corrected. */
  @Test
  void rejectsATransactionWithoutAStableIdentifier() {
    assertRejected(
        postFile(gateway, createFile("position", createTransaction(""))).getFirst(),
        "FF01",
        "UETR or TxId");
  }

  /** Bug 26. */
  @Test
  void readsHour24AsTheEndOfTheDay() {
    String file =
        createFile("midnight", createKeyedTransaction("midnight", ""))
            .replace(
                "<ChrgBr>",
                "<IntrBkSttlmDt>1970-01-01</IntrBkSttlmDt>"
                    + "<SttlmTmReq><RjctTm>24:00:00+01:00</RjctTm></SttlmTmReq><ChrgBr>");

    assertThat(readPayment(settleFile(file)).required("expires_at").asString())
        .isEqualTo("1970-01-01T23:00:00Z");
  }

  /** Bug 26. */
  @Test
  void deliversValuesAndSupplementaryDataUnchanged() {
    String data =
        createSupplementaryData(
            "<e:Invoice xmlns=\"\" xmlns:e=\"urn:e\" e:number=\" 1&#xA;\">"
                + "<b>a</b> <TxId>b</TxId><e:TxId>c</e:TxId></e:Invoice>");
    String remittance =
        "<RmtInf><Ustrd>1001 </Ustrd><Ustrd> </Ustrd><Ustrd>a&#xD;b</Ustrd></RmtInf>";
    String file =
        createFile("text", createKeyedTransaction("text", remittance + data + data))
            .replace("</FIToFI", data + "</FIToFI");

    assertThat(readField(gateway, formatFeedPath(settleFile(file)), "attachment"))
        .isEqualTo(file.replace("\n", ""));
  }

  /** Bug 26: a value may use a prefix that the message's root declares. */
  @Test
  void keepsTheNamespacesInScopeOfSupplementaryData() throws Exception {
    String file =
        createFile(
                "scope", createKeyedTransaction("scope", createSupplementaryData("<e:a>t:b</e:a>")))
            .replace("<Document ", "<Document xmlns:e='urn:e' xmlns:t='urn:t' ");

    String message = readField(gateway, formatFeedPath(settleFile(file)), "attachment");

    var document =
        DocumentBuilderFactory.newDefaultNSInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(message.getBytes(UTF_8)));
    assertThat(document.getElementsByTagNameNS("urn:e", "a").item(0).lookupNamespaceURI("t"))
        .isEqualTo("urn:t");
  }

  /** Bug 26. */
  @Test
  void refusesTextThatItCannotDeliverUnchanged() {
    String file = createFile("charset", createKeyedTransaction("charset", ""));
    String declared = "<?xml version='1.0' encoding='ISO-8859-1'?>" + file;
    HttpCaller caller = new HttpCaller(gateway);
    String type = "application/xml; Charset=\"utf-8\"";

    assertThat(caller.postXml(declared.getBytes(UTF_8), "", type).body())
        .contains("\"status\":400", "charset UTF-8");
    assertRefused("<?xml version='1.1'?>" + file.replace("Dupont", "a&#1;b"), "control character");
    assertThat(caller.postXml(declared.replaceAll("[üö]", "e").getBytes(UTF_8), "", type).body())
        .contains("<TxSts>ACSC");
  }

  /** Bug 26. */
  @Test
  void reportsOnlyIdentifiersThatThePacs002SchemaAllows() {
    String uetr = "eb6305c9-1f7f-49de-aed0-16487c27b42d";
    String identifiers = "<TxId>" + uetr + "</TxId><UETR>" + uetr.replace('e', 'E') + "</UETR>";
    String file = createFile(uetr, createTransaction(identifiers).replace("NOTPROVIDED", " "));

    assertThat(new HttpCaller(gateway).postXml(file.getBytes(UTF_8)).body())
        .contains("<TxSts>ACSC", "<OrgnlUETR>" + uetr, "<OrgnlMsgId>" + uetr.substring(0, 35) + "<")
        .doesNotContain("OrgnlTxId", "OrgnlEndToEndId");
  }

  /** Bug 53: each element repeated the namespace. */
  @Test
  void storesASharedNamespaceOnce() {
    String list =
        "<List xmlns:e=\"urn:" + "n".repeat(2000) + "\">" + "<e:a></e:a>".repeat(200) + "</List>";
    String file =
        createFile("namespace", createKeyedTransaction("namespace", createSupplementaryData(list)));

    assertThat(readField(gateway, formatFeedPath(settleFile(file)), "attachment").length())
        .isLessThan(file.length());
  }

  /** Bug 53. */
  @Test
  void boundsWhatEveryMessageRepeats() {
    String file =
        createFile("shared", createKeyedTransaction("shared", createSupplementaryData("<a/>")));
    String text = "n".repeat(40_000);

    assertRefused(file.replace("</MsgId>", text + "</MsgId>"), "GrpHdr");
    assertRefused(
        file.replace("<Document ", "<Document xmlns:e='urn:" + text + "' "), "namespaces");
    assertRefused(
        file.replace("</FIToFI", createSupplementaryData("<a>" + text + "</a>") + "</FIToFI"),
        "SplmtryData");
  }

  /** Returns the index of the file's only transaction. */
  private static String settleFile(String file) {
    PaymentTransaction110 status = postFile(gateway, file).getFirst();
    assertThat(status.getTxSts()).as(status.toString()).isEqualTo("ACSC");
    return status.getClrSysRef();
  }

  private static JsonNode readPayment(String index) {
    return HttpCaller.parseJson(new HttpCaller(gateway).sendGet(formatFeedPath(index)))
        .required("payments")
        .required(0);
  }

  private static void assertRefused(String file, String detail) {
    assertThat(new HttpCaller(gateway).postXml(file.getBytes(UTF_8)).body())
        .contains("\"status\":400", detail);
  }
}
