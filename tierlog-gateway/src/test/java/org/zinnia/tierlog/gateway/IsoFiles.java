package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Writes pacs.008 files, sends them, and reads the answers. */
final class IsoFiles {
  static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08";

  private IsoFiles() {}

  /** Returns the path of member 1's feed of the payment at {@code index}. */
  static String formatFeedPath(String index) {
    return "/v1/members/1/incoming-payments?first_index=%s&end_index=%d"
        .formatted(index, Long.parseLong(index) + 1);
  }

  static String createAgent(String name, String bic) {
    return "<%s><FinInstnId><BICFI>%s</BICFI></FinInstnId></%1$s>".formatted(name, bic);
  }

  static String createSupplementaryData(String content) {
    return "<SplmtryData><Envlp>" + content + "</Envlp></SplmtryData>";
  }

  /** Returns a transaction whose {@code TxId} is {@code key}, with {@code suffix} at its end. */
  static String createKeyedTransaction(String key, String suffix) {
    return createTransaction("<TxId>" + key + "</TxId>").replace("</Cdtr>", "</Cdtr>" + suffix);
  }

  static String readField(Gateway gateway, String path, String name) {
    JsonNode page = HttpCaller.parseJson(new HttpCaller(gateway).sendGet(path));
    return new String(Base64.getDecoder().decode(page.findValue(name).stringValue()), UTF_8);
  }

  static void assertRejected(PaymentTransaction110 status, String code, String information) {
    assertThat(status.getTxSts()).isEqualTo("RJCT");
    assertThat(status.getStsRsnInf().getFirst().getAddtlInf().getFirst()).contains(information);
    assertThat(status.getStsRsnInf().getFirst().getRsn().getCd()).isEqualTo(code);
  }

  static List<PaymentTransaction110> postFile(Gateway gateway, String file) {
    return parseStatuses(new HttpCaller(gateway).postXml(file.getBytes(UTF_8)));
  }

  static List<PaymentTransaction110> parseStatuses(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return MxPacs00200110.parse(response.body()).getFIToFIPmtStsRpt().getTxInfAndSts();
  }

  static String createFile(String messageId, String... transactions) {
    return """
        <Document xmlns="%s"><FIToFICstmrCdtTrf>
        <GrpHdr><MsgId>%s</MsgId><CreDtTm>2026-03-02T09:30:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs>
        <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
        %s</FIToFICstmrCdtTrf></Document>
        """
        .formatted(NAMESPACE, messageId, transactions.length, String.join("", transactions));
  }

  static String createTransaction(String identifiers) {
    return """
        <CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId>%s</PmtId>
        <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
        <Dbtr><Nm>Müller &amp; Söhne</Nm></Dbtr>
        <DbtrAgt><FinInstnId><BICFI>AAAADEFFXXX</BICFI></FinInstnId></DbtrAgt>
        <CdtrAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></CdtrAgt>
        <Cdtr><Nm>Dupont</Nm></Cdtr></CdtTrfTxInf>
        """
        .formatted(identifiers);
  }
}
