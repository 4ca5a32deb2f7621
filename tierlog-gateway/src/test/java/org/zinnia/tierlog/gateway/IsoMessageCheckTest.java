package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.gateway.IsoFiles.createAgent;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.createTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.formatFeedPath;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.gateway.iso20022.StoredMessage;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Bug 23: a message counts as a payment's only if it agrees with the transfer. */
@Timeout(120)
class IsoMessageCheckTest {
  private static final String MESSAGE = createFile("run", createKeyedTransaction("key", ""));

  private static GatewayFixture fixture;

  @BeforeAll
  static void startGateway(@TempDir Path directory) throws Exception {
    fixture = GatewayFixture.createWithAgents(directory);
  }

  @AfterAll
  static void stopGateway() {
    fixture.close();
  }

  /** The payer encrypts each message itself, for a transfer of 12.50 to member 1. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          12.50      | 12.5                                                   | agrees
          12.50      | 1000000.00                                             | disagrees
          12.50      | 9<x/>12.50                                             | disagrees
          EUR        | USD                                                    | disagrees
          BBBBFRPP   | AAAADEFF                                               | disagrees
          AAAADEFF   | BBBBFRPP                                               | disagrees
          </PmtId>   | </PmtId><IntrBkSttlmAmt Ccy="EUR">9999</IntrBkSttlmAmt> | disagrees
          <SttlmInf> | <CtrlSum>9999</CtrlSum><SttlmInf>                      | disagrees
          </Document> | <<<                                                   | disagrees
          AAAADEFF   | ZZZZDEFF                                               | amount_only
          SLEV       | XXXX                                                   | amount_only
          001.08     | 001.02                                                 | amount_only
          <Document  | text                                                   | no_message
          """)
  void reportsWhetherAFeedsMessageAgrees(String original, String replacement, String expected) {
    long index = fixture.orderMessage(7, "key", 1250, MESSAGE.replace(original, replacement));

    assertThat(new HttpCaller(fixture.gateway).sendGet(formatFeedPath(Long.toString(index))).body())
        .contains("\"message_check\":\"" + expected + "\"");
  }

  @Test
  void checksSeveralTransactionsUnlessTheyMultiplyALongHeader() {
    String[] transactions = new String[10];
    Arrays.fill(transactions, createTransaction("").replace("12.50", "1.25"));

    for (var entry : Map.of("run", "\"agrees", "x".repeat(30_000), "\"disagrees").entrySet()) {
      long index = fixture.orderMessage(7, "key", 1250, createFile(entry.getKey(), transactions));
      assertThat(
              new HttpCaller(fixture.gateway).sendGet(formatFeedPath(Long.toString(index))).body())
          .contains(entry.getValue());
    }
  }

  /** Bug 125: a reader that searches by name finds the envelope's transaction first. */
  @Test
  void rejectsAMessageWhoseEnvelopeHoldsAnotherTransaction() {
    String decoy = createTransaction("").replace("12.50", "1000000.00");

    for (var entry : Map.of("<AppHdr/>", "\"agrees", decoy, "\"disagrees").entrySet()) {
      String message = "<Envelope>" + entry.getKey() + MESSAGE + "</Envelope>";
      long index = fixture.orderMessage(7, "key", 1250, message);
      assertThat(
              new HttpCaller(fixture.gateway).sendGet(formatFeedPath(Long.toString(index))).body())
          .contains(entry.getValue());
    }
  }

  @Test
  void findsAMessageOnlyInAWholeFileWithItsAgents() {
    String file = createFile("other", createTransaction(""), createKeyedTransaction("key", ""));

    assertThat(containsMessage(file)).isTrue();
    for (String name : List.of("InstgAgt", "InstdAgt")) {
      assertThat(
              containsMessage(
                  file.replace("</GrpHdr>", createAgent(name, "ZZZZDEFF") + "</GrpHdr>")))
          .isFalse();
    }
    assertThatThrownBy(() -> containsMessage("<Files>" + file + file + "</Files>"))
        .hasMessageContaining("second message");
    assertThatThrownBy(() -> containsMessage(file.replace("</Document>", "<<<")))
        .hasMessageContaining("invalid pacs.008");
  }

  private static boolean containsMessage(String file) {
    return StoredMessage.isPartOfFile(
        Bytes.encodeUtf8(MESSAGE), new ByteArrayInputStream(file.getBytes(UTF_8)));
  }
}
