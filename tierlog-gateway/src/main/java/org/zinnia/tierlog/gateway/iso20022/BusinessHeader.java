package org.zinnia.tierlog.gateway.iso20022;

import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.google.common.xml.XmlEscapers;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * A message's business application header (head.001).
 *
 * @param xml the element {@code AppHdr} with its layout, its prefixes and the namespaces in its
 *     scope, so that its canonical form is the sender's
 */
public record BusinessHeader(String xml) {
  /** The element that holds a header and its {@code Document}. ISO 20022 leaves its name open. */
  public static final String ENVELOPE_END = "</Envelope>";

  static final String ENVELOPE_START = "<Envelope>";
  static final String NAME = "AppHdr";

  /** Each payment repeats the header. This leaves room for a signature with its certificates. */
  static final int MAX_BYTES = 16 << 10;

  private static final String DEFAULT_NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:head.001.001.02";

  /** The children that {@code Rltd} repeats, in the order of every version of head.001. */
  private static final List<String> RELATED_NAMES =
      List.of("Fr", "To", "BizMsgIdr", "MsgDefIdr", "BizSvc", "CreDt");

  /**
   * Returns the header of an answer, in this one's version. It goes from this one's receiver to its
   * sender, and omits what this one lacks.
   *
   * @param createdAt in UTC
   */
  String createAnswer(String messageId, String messageName, OffsetDateTime createdAt) {
    Map<String, String> contents = new HashMap<>();
    String namespace = readChildren(contents);
    String related =
        RELATED_NAMES.stream()
            .map(name -> formatElement(name, contents.getOrDefault(name, "")))
            .collect(Collectors.joining());
    return "<AppHdr xmlns=\""
        + XmlEscapers.xmlAttributeEscaper()
            .escape(namespace.isEmpty() ? DEFAULT_NAMESPACE : namespace)
        + "\">"
        + formatElement("Fr", contents.getOrDefault("To", ""))
        + formatElement("To", contents.getOrDefault("Fr", ""))
        + formatElement("BizMsgIdr", messageId)
        + formatElement("MsgDefIdr", messageName)
        + formatElement("BizSvc", contents.getOrDefault("BizSvc", ""))
        + formatElement("CreDt", DateTimeFormatter.ISO_INSTANT.format(createdAt))
        + formatElement("Rltd", related)
        + "</AppHdr>";
  }

  /** Adds the content of each child by its name, and returns the header's namespace. */
  private String readChildren(Map<String, String> contents) {
    try {
      XMLStreamReader reader = IsoXml.createReader(xml);
      reader.nextTag();
      String namespace = reader.getNamespaceURI();
      for (int event = reader.next(); event != END_ELEMENT; event = reader.next()) {
        if (event == START_ELEMENT) {
          String name = reader.getLocalName();
          contents.putIfAbsent(name, readContent(reader));
        }
      }
      return namespace;
    } catch (XMLStreamException e) {
      throw new IllegalStateException("the copy of AppHdr is not well-formed", e);
    }
  }

  /** Consumes the current element, and returns its content without prefixes and attributes. */
  private static String readContent(XMLStreamReader reader) throws XMLStreamException {
    StringBuilder children = new StringBuilder();
    StringBuilder text = new StringBuilder();
    for (int event = reader.next(); event != END_ELEMENT; event = reader.next()) {
      if (event == START_ELEMENT) {
        String name = reader.getLocalName();
        children.append(formatElement(name, readContent(reader)));
      } else {
        text.append(reader.getText());
      }
    }
    return children.isEmpty()
        ? XmlEscapers.xmlContentEscaper().escape(text.toString().strip())
        : children.toString();
  }

  private static String formatElement(String name, String content) {
    return content.isEmpty() ? "" : "<" + name + ">" + content + "</" + name + ">";
  }
}
