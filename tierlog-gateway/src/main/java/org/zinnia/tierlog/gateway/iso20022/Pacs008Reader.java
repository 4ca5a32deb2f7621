package org.zinnia.tierlog.gateway.iso20022;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.google.common.io.CountingInputStream;
import com.google.common.xml.XmlEscapers;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Streams a pacs.008 as its group header and its transactions. Each is returned in <em>canonical
 * form</em>: without prefixes, comments, the message's namespace or whitespace around values. Not
 * thread-safe.
 */
final class Pacs008Reader {
  static final String MESSAGE_NAME = "pacs.008.001.08";
  static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:" + MESSAGE_NAME;

  /** Bounds the parser's memory: the input for one transaction, with its layout and comments. */
  private static final int MAX_ELEMENT_BYTES = 512 << 10;

  private final CountingInputStream input;
  private final XMLStreamReader reader;
  private final StringBuilder xml = new StringBuilder();

  /** The text since the last tag, which the parser may deliver in several parts. */
  private final StringBuilder text = new StringBuilder();

  private long elementOffset;

  Pacs008Reader(InputStream source) throws XMLStreamException {
    input = new CountingInputStream(source);
    reader =
        IsoXml.createReader(
            new FilterInputStream(input) {
              @Override
              public int read(byte[] buffer, int offset, int length) throws IOException {
                checkInputSize();
                return super.read(buffer, offset, length);
              }
            });
  }

  /** Skips any envelope, such as one with a business application header. */
  String readGroupHeader() throws XMLStreamException {
    checkStructure(skipToDocument(), "there is no element Document");
    checkStructure(
        NAMESPACE.equals(reader.getNamespaceURI()),
        "the namespace of Document is \"" + reader.getNamespaceURI() + "\", expected " + NAMESPACE);
    reader.nextTag();
    checkStartElement("FIToFICstmrCdtTrf");
    reader.nextTag();
    checkStartElement("GrpHdr");
    return readElement();
  }

  /** Returns null after the last transaction, once the rest of the input has been checked. */
  @Nullable String readTransaction() throws XMLStreamException {
    if (!reader.hasNext()) {
      return null;
    }
    if (reader.nextTag() == START_ELEMENT) {
      checkStartElement("CdtTrfTxInf");
      return readElement();
    }
    checkStructure(
        reader.nextTag() == END_ELEMENT && !skipToDocument(),
        "there is a second message, expected one in a request");
    return null;
  }

  private boolean skipToDocument() throws XMLStreamException {
    while (reader.hasNext()) {
      if (reader.next() == START_ELEMENT && reader.getLocalName().equals("Document")) {
        return true;
      }
    }
    return false;
  }

  private String readElement() throws XMLStreamException {
    elementOffset = input.getCount();
    xml.setLength(0);
    appendElement("");
    return xml.toString();
  }

  private void appendElement(String parentNamespace) throws XMLStreamException {
    String name = reader.getLocalName();
    // Supplementary data keeps its own namespace.
    String namespace = NAMESPACE.equals(reader.getNamespaceURI()) ? "" : reader.getNamespaceURI();
    xml.append('<').append(name);
    if (!namespace.equals(parentNamespace)) {
      appendAttribute("xmlns", namespace);
    }
    for (int i = 0; i < reader.getAttributeCount(); i++) {
      if (reader.getAttributeNamespace(i).isEmpty()) {
        appendAttribute(reader.getAttributeLocalName(i), reader.getAttributeValue(i));
      }
    }
    xml.append('>');
    for (int event = reader.next(); event != END_ELEMENT; event = reader.next()) {
      if (event == START_ELEMENT) {
        appendText();
        appendElement(namespace);
      } else if ((event == CHARACTERS || event == CDATA)
          && !(text.isEmpty() && reader.isWhiteSpace())) {
        text.append(reader.getTextCharacters(), reader.getTextStart(), reader.getTextLength());
      }
    }
    appendText();
    xml.append("</").append(name).append('>');
  }

  /** Moves {@code text} to {@code xml}. */
  private void appendText() {
    if (!text.isEmpty()) {
      xml.append(XmlEscapers.xmlContentEscaper().escape(text.toString().strip()));
      text.setLength(0);
    }
  }

  private void appendAttribute(String name, String value) {
    xml.append(' ')
        .append(name)
        .append("=\"")
        .append(XmlEscapers.xmlAttributeEscaper().escape(value.strip()))
        .append('"');
  }

  private void checkInputSize() {
    Checks.checkArgument(
        input.getCount() - elementOffset <= MAX_ELEMENT_BYTES,
        "the element near byte %d exceeds %d bytes",
        elementOffset,
        MAX_ELEMENT_BYTES);
    Checks.checkArgument(
        input.getCount() <= PaymentFile.MAX_FILE_BYTES,
        "the body exceeds %d bytes",
        PaymentFile.MAX_FILE_BYTES);
  }

  private void checkStartElement(String name) throws XMLStreamException {
    if (!reader.isStartElement() || !reader.getLocalName().equals(name)) {
      throw new XMLStreamException(
          "found " + reader.getLocalName() + ", expected the start of " + name,
          reader.getLocation());
    }
  }

  private static void checkStructure(boolean condition, String message) throws XMLStreamException {
    if (!condition) {
      throw new XMLStreamException(message);
    }
  }
}
