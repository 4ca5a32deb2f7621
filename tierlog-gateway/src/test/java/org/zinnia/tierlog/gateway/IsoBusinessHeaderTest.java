package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;

import com.prowidesoftware.swift.model.mx.BusinessAppHdrV02;
import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bug 1502. */
@Timeout(120)
class IsoBusinessHeaderTest {
  private static final String HEADER =
      """
      <h:AppHdr xmlns:h="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
        <h:Fr><h:FIId><h:FinInstnId><h:BICFI>AAAADEFF</h:BICFI></h:FinInstnId></h:FIId></h:Fr>
        <h:To><h:FIId><h:FinInstnId><h:BICFI>BBBBFRPP</h:BICFI></h:FinInstnId></h:FIId></h:To>
        <h:BizMsgIdr>Müller &amp; 1</h:BizMsgIdr><h:MsgDefIdr>pacs.008.001.08</h:MsgDefIdr>
        <h:BizSvc>instant</h:BizSvc><h:CreDt>2026-03-02T09:30:00Z</h:CreDt>
        <h:Sgntr><Signature xmlns="http://www.w3.org/2000/09/xmldsig#" Id="s"> c2ln </Signature></h:Sgntr>
      </h:AppHdr>\
      """;
  private static final String FILE =
      createFile("run", createKeyedTransaction("first", ""), createKeyedTransaction("second", ""))
          .replace("</FIToFI", IsoFiles.createSupplementaryData("<Note/>") + "</FIToFI");

  private GatewayFixture fixture;

  @BeforeEach
  void startGateway(@TempDir Path directory) throws Exception {
    fixture = GatewayFixture.createWithAgents(directory);
  }

  @AfterEach
  void stopGateway() {
    fixture.close();
  }

  private HttpResponse<String> postEnvelope(String content) {
    return new HttpCaller(fixture.gateway)
        .postXml(("<Request>" + content + "</Request>").getBytes(UTF_8));
  }

  @Test
  void eachPayeeGetsTheHeaderUnchangedAndTheAnswerRefersToIt() {
    HttpResponse<String> response = postEnvelope(HEADER + FILE);

    var statuses = IsoFiles.parseStatuses(response);
    assertThat(statuses).extracting(status -> status.getTxSts()).containsExactly("ACSC", "ACSC");
    for (var status : statuses) {
      String path = IsoFiles.formatFeedPath(status.getClrSysRef());
      assertThat(IsoFiles.readField(fixture.gateway, path, "attachment"))
          .startsWith("<Envelope>" + HEADER + "<Document ")
          .endsWith("</SplmtryData></FIToFICstmrCdtTrf></Document></Envelope>");
      assertThat(new HttpCaller(fixture.gateway).sendGet(path).body()).contains("\"agrees\"");
    }
    MxPacs00200110 report = MxPacs00200110.parse(response.body());
    BusinessAppHdrV02 answer = (BusinessAppHdrV02) report.getAppHdr();
    assertThat(answer.getFr().getFIId().getFinInstnId().getBICFI()).isEqualTo("BBBBFRPP");
    assertThat(answer.getTo().getFIId().getFinInstnId().getBICFI()).isEqualTo("AAAADEFF");
    assertThat(answer.getBizMsgIdr()).isEqualTo(report.getFIToFIPmtStsRpt().getGrpHdr().getMsgId());
    assertThat(answer.getMsgDefIdr()).isEqualTo("pacs.002.001.10");
    assertThat(answer.getBizSvc()).isEqualTo("instant");
    assertThat(answer.getRltd().getFirst().getBizMsgIdr()).isEqualTo("Müller & 1");
    assertThat(response.body()).doesNotContain("Sgntr");
  }

  @Test
  void aRetryMayHaveAnotherHeaderOrNone() {
    var first = IsoFiles.parseStatuses(postEnvelope(HEADER + FILE));
    HttpResponse<String> withoutHeader = postEnvelope(FILE);

    assertThat(IsoFiles.parseStatuses(withoutHeader)).isEqualTo(first);
    assertThat(withoutHeader.body()).doesNotContain("AppHdr", "Envelope");
    assertThat(IsoFiles.parseStatuses(postEnvelope(HEADER.replace("Müller", "x") + FILE)))
        .isEqualTo(first);
    assertThat(new HttpCaller(fixture.gateway).sendGet("/metrics").body())
        .contains("tierlog_gateway_payments_total{status=\"replayed\"} 4");
  }

  @Test
  void refusesAHeaderThatItCannotKeep() {
    Map.of(
            HEADER + HEADER + FILE, "at most one AppHdr, before Document",
            FILE + HEADER, "at most one AppHdr, before Document",
            HEADER.replace("c2ln", "é".repeat(8192)) + FILE, "bytes of AppHdr",
            HEADER.replace("c2ln", "<h:CdtTrfTxInf/>") + FILE, "holds an element of a payment")
        .forEach(
            (content, message) -> {
              HttpResponse<String> response = postEnvelope(content);
              assertThat(response.statusCode()).isEqualTo(400);
              assertThat(response.body()).contains(message);
            });
  }
}
