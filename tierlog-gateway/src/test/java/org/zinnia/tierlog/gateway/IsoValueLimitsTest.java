package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.postFile;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bug 1155: a value that the schema forbids settled. */
@Timeout(120)
class IsoValueLimitsTest {
  /** {@code template} follows {@code anchor} in a transaction. */
  private record Case(String anchor, String template, String valid, String invalid) {}

  private static final String ADDRESS_LINE = "<AdrLine>a</AdrLine>";
  private static final String ACCOUNT = "<CdtrAcct><Id><Othr><Id>1</Id></Othr></Id>%s</CdtrAcct>";
  private static final List<Case> CASES =
      List.of(
          createLengthCase("<RmtInf><Ustrd>%s</Ustrd></RmtInf>", 140),
          createLengthCase("<UltmtCdtr><Nm>%s</Nm></UltmtCdtr>", 140),
          createLengthCase(ACCOUNT.formatted("<Nm>%s</Nm>"), 70),
          createLengthCase(ACCOUNT.formatted("<Prxy><Id>%s</Id></Prxy>"), 2048),
          createLengthCase("<CdtrAcct><Id><Othr><Id>%s</Id></Othr></Id></CdtrAcct>", 34),
          createLengthCase(
              "<UltmtCdtr><Id><OrgId><Othr><Id>%s</Id></Othr></OrgId></Id></UltmtCdtr>", 35),
          createLengthCase("<Purp><Cd>%s</Cd></Purp>", 4),
          new Case(
              "</Cdtr>",
              "<CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct>",
              "de02120300000000202051",
              "DE02 1203"),
          new Case(
              "Dupont</Nm>",
              "<PstlAdr>%s</PstlAdr>",
              ADDRESS_LINE.repeat(7),
              ADDRESS_LINE.repeat(8)),
          new Case("</IntrBkSttlmAmt>", "<InstdAmt Ccy='EUR'>%s</InstdAmt>", "0.00001", "-1"),
          new Case("</IntrBkSttlmAmt>", "<InstdAmt Ccy='%s'>1</InstdAmt>", "USD", "DOLLAR"),
          new Case(
              "</IntrBkSttlmAmt>", "<XchgRate>%s</XchgRate>", "1.0123456789", "10.0123456789"));

  @Test
  void settlesEachValueAtItsLimitAndNoneBeyond(@TempDir Path directory) throws Exception {
    try (GatewayFixture fixture = GatewayFixture.createWithAgents(directory)) {
      assertThat(postFile(fixture.gateway, createCaseFile(false)))
          .extracting(
              status -> status.getTxSts() + status.getStsRsnInf().getFirst().getRsn().getCd())
          .containsOnly("RJCTFF01");
      assertThat(postFile(fixture.gateway, createCaseFile(true)))
          .extracting(status -> status.getTxSts())
          .containsOnly("ACSC");
    }
  }

  /** The character takes two UTF-16 units, and counts as one. */
  private static Case createLengthCase(String template, int maxLength) {
    String value = Character.toString(0x20000).repeat(maxLength);
    return new Case("</Cdtr>", template, value, value + "a");
  }

  private static String createCaseFile(boolean isValid) {
    return createFile(
        "run",
        IntStream.range(0, CASES.size())
            .mapToObj(
                i -> {
                  Case test = CASES.get(i);
                  String element = test.template.replace("%s", isValid ? test.valid : test.invalid);
                  return createKeyedTransaction("key" + i, "")
                      .replace(test.anchor, test.anchor + element);
                })
            .toArray(String[]::new));
  }
}
