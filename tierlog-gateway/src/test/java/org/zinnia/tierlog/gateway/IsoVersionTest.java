package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.IsoFiles.assertRejected;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.formatFeedPath;
import static org.zinnia.tierlog.gateway.IsoFiles.postFile;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The versions of pacs.008 after 08. */
@Timeout(240)
class IsoVersionTest {
  private GatewayFixture fixture;
  private HttpCaller caller;

  @BeforeEach
  void startGateway(@TempDir Path directory) throws Exception {
    fixture = GatewayFixture.createWithAgents(directory);
    caller = new HttpCaller(fixture.gateway);
  }

  @AfterEach
  void stopGateway() {
    fixture.close();
  }

  private static String createFile(String version, String transaction) {
    return IsoFiles.createFile("run", transaction).replace("001.08", "001." + version);
  }

  @Test
  void settlesEachVersionAndGivesThePayeeThatVersion() {
    for (String version : List.of("09", "10", "11", "12", "13")) {
      String transaction = createKeyedTransaction(version, "");
      HttpResponse<String> response =
          caller.postXml(createFile(version, transaction).getBytes(UTF_8));

      var status = IsoFiles.parseStatuses(response).getFirst();
      assertThat(status.getTxSts()).isEqualTo("ACSC");
      assertThat(response.body()).contains("<OrgnlMsgNmId>pacs.008.001." + version);
      String path = formatFeedPath(status.getClrSysRef());
      assertThat(IsoFiles.readField(fixture.gateway, path, "attachment"))
          .contains("pacs.008.001." + version);
      assertThat(caller.sendGet(path).body()).contains("\"agrees\"");
      assertThat(postFile(fixture.gateway, createFile("08", transaction))).containsExactly(status);
    }
  }

  @Test
  void validatesWithTheElementsAndLengthsOfTheVersion() {
    String longTown = createAddress("long", "<TwnNm>" + "a".repeat(140) + "</TwnNm>");
    String careOf = createAddress("care", "<CareOf>a</CareOf>");

    assertRejected(postFile(fixture.gateway, createFile("11", longTown)).getFirst(), "FF01", "35");
    assertRejected(
        postFile(fixture.gateway, createFile("11", careOf)).getFirst(), "FF01", "CareOf");
    assertRejected(
        postFile(fixture.gateway, createFile("12", longTown.replace("a</T", "aa</T"))).getFirst(),
        "FF01",
        "140");
    for (String transaction : List.of(longTown, careOf)) {
      assertThat(postFile(fixture.gateway, createFile("12", transaction)).getFirst().getTxSts())
          .isEqualTo("ACSC");
    }
  }

  private static String createAddress(String key, String content) {
    return createKeyedTransaction(key, "")
        .replace("</Cdtr>", "<PstlAdr>" + content + "</PstlAdr></Cdtr>");
  }

  @Test
  void aPaymentOfVersion13ExpiresAtItsEarlierXpryDtTm() {
    assertThat(
            readExpiry(createExpiring("own", "2040-01-01T00:00:00Z", "2030-01-01T01:00:00+01:00")))
        .isEqualTo("2030-01-01T00:00:00Z");
    assertThat(readExpiry(createExpiring("group", "2031-01-01T00:00:00Z", "2040-01-01T00:00:00Z")))
        .isEqualTo("2031-01-01T00:00:00Z");
    // Bug 1694.
    assertThat(readExpiry(createExpiring("end", "2040-01-01T24:00:00Z", "2030-01-31T24:00:00Z")))
        .isEqualTo("2030-02-01T00:00:00Z");

    assertRejected(
        postFile(
                fixture.gateway,
                createExpiring("local", "2040-01-01T00:00:00Z", "2040-01-01T00:00:00"))
            .getFirst(),
        "FF01",
        "XpryDtTm");
    String localHeader = createExpiring("local", "2040-01-01T00:00:00", "2040-01-01T00:00:00Z");
    assertThat(caller.postXml(localHeader.getBytes(UTF_8)).statusCode()).isEqualTo(400);
  }

  private static String createExpiring(String key, String groupExpiry, String ownExpiry) {
    return createFile("13", createKeyedTransaction(key, ""))
        .replace("</CreDtTm>", "</CreDtTm><XpryDtTm>" + groupExpiry + "</XpryDtTm>")
        .replace(
            "<ChrgBr>", "<AddtlDtTm><XpryDtTm>" + ownExpiry + "</XpryDtTm></AddtlDtTm><ChrgBr>");
  }

  private String readExpiry(String file) {
    String index = postFile(fixture.gateway, file).getFirst().getClrSysRef();
    return HttpCaller.parseJson(caller.sendGet(formatFeedPath(index)))
        .findValue("expires_at")
        .asString();
  }
}
