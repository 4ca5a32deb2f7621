package org.zinnia.tierlog.gateway.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.lang.ref.WeakReference;
import java.util.List;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.junit.jupiter.api.Test;

class IsoXmlTest {
  /** Bug 122: the parser's factory kept every element name that a payer had sent. */
  @Test
  void retainsNoLongNameOfAFinishedDocument() throws XMLStreamException {
    String xml = "<" + "n".repeat(100_000) + "/>";
    List<WeakReference<String>> names =
        List.of(
            readRootName(IsoXml.createReader(xml)),
            readRootName(IsoXml.createReader(new ByteArrayInputStream(xml.getBytes(UTF_8)))));

    System.gc();

    assertThat(names).allMatch(name -> name.refersTo(null));
  }

  private static WeakReference<String> readRootName(XMLStreamReader reader)
      throws XMLStreamException {
    reader.nextTag();
    WeakReference<String> name = new WeakReference<>(reader.getLocalName());
    reader.close();
    return name;
  }
}
