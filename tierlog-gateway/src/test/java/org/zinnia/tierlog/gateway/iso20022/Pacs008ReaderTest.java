package org.zinnia.tierlog.gateway.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.util.concurrent.atomic.AtomicLong;
import javax.xml.stream.XMLStreamException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Pacs008ReaderTest {
  private static final int NAME_COUNT = 200;
  private static final int NAME_CHARS = 10_000;

  /** Bug 129: the parser kept every distinct name of a document, outside the memory quota. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "<CdtTrfTxInf xmlns:NAME='urn:e'/>",
        "<CdtTrfTxInf NAME='1'/>",
        "<CdtTrfTxInf><NAME/></CdtTrfTxInf>",
        "<?NAME?><CdtTrfTxInf/>"
      })
  void chargesEachDistinctNameOnce(String template) throws XMLStreamException {
    long nameBytes = (long) Character.BYTES * NAME_COUNT * NAME_CHARS;

    assertThat(countChargedBytes(template, NAME_COUNT)).isGreaterThan(nameBytes);
    assertThat(countChargedBytes(template, 1)).isLessThan(nameBytes / 4);
  }

  private static long countChargedBytes(String template, int distinctNameCount)
      throws XMLStreamException {
    StringBuilder xml =
        new StringBuilder(
            "<Document xmlns='" + Pacs008Version.V08.namespace + "'><FIToFICstmrCdtTrf><GrpHdr/>");
    for (int i = 0; i < NAME_COUNT; i++) {
      xml.append(template.replace("NAME", "n".repeat(NAME_CHARS) + (i % distinctNameCount)));
    }
    xml.append("</FIToFICstmrCdtTrf></Document>");
    AtomicLong chargedBytes = new AtomicLong();
    Pacs008Reader reader =
        new Pacs008Reader(
            new ByteArrayInputStream(xml.toString().getBytes(UTF_8)),
            null,
            Pacs008Reader.MAX_ELEMENT_BYTES,
            chargedBytes::addAndGet);
    reader.readGroupHeader(false);
    for (int i = 0; i < NAME_COUNT; i++) {
      assertThat(reader.readTransaction()).isNotNull();
    }
    return chargedBytes.get();
  }
}
