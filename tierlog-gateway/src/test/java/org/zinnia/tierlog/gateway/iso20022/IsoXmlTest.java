package org.zinnia.tierlog.gateway.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

  /** Bug 171: the parser compared each of these names with all earlier ones, for many minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void parsesManyNamesWithOneHashCode() throws XMLStreamException {
    int nameCount = 1 << 18;
    StringBuilder xml = new StringBuilder("<root>");
    for (int i = nameCount; i < 2 * nameCount; i++) {
      xml.append(
          "<nNAME/>"
              .replace("NAME", Integer.toBinaryString(i).replace("0", "Aa").replace("1", "BB")));
    }

    assertThat(countElements(xml + "</root>")).isEqualTo(nameCount + 1);
  }

  /** Bug 171: the parser searches all prefixes in scope for each element. */
  @Test
  void limitsThePrefixesInScope() throws XMLStreamException {
    String start =
        IntStream.range(0, 128)
            .mapToObj(i -> " xmlns:p" + i + "='urn:e'")
            .collect(Collectors.joining("", "<n xml:lang='en' xmlns='urn:e'", ">"));

    assertThat(countElements(start + (start + "<p0:n/></n>").repeat(3) + "</n>")).isEqualTo(7);
    assertThatThrownBy(() -> countElements(start + start + "<n xmlns:q='urn:e'/></n></n>"))
        .hasMessageContaining("257 namespace prefixes");
  }

  private static int countElements(String xml) throws XMLStreamException {
    XMLStreamReader reader = IsoXml.createReader(new ByteArrayInputStream(xml.getBytes(UTF_8)));
    int elementCount = 0;
    while (reader.hasNext()) {
      elementCount += reader.next() == XMLStreamReader.START_ELEMENT ? 1 : 0;
    }
    return elementCount;
  }

  private static WeakReference<String> readRootName(XMLStreamReader reader)
      throws XMLStreamException {
    reader.nextTag();
    WeakReference<String> name = new WeakReference<>(reader.getLocalName());
    reader.close();
    return name;
  }
}
