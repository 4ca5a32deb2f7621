package org.zinnia.tierlog.gateway.iso20022;

import static javax.xml.XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI;
import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.xml.XmlEscapers;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Copies elements of a pacs.008 for a document whose default namespace is the message's. Values are
 * unchanged. The message's own elements lose their prefixes, indentation and {@code xsi}
 * attributes; supplementary data keeps them, and the namespaces in its scope. Not thread-safe.
 */
final class ElementCopier {
  /** Bounds the declarations that each copy of supplementary data repeats. */
  private static final int MAX_INHERITED_CHARS = 8 << 10;

  /** XML 1.1 allows these, but a payment's message and a pacs.002 are XML 1.0. */
  private static final CharMatcher CONTROL_CHARACTERS =
      CharMatcher.inRange('\0', '\u001f').and(CharMatcher.noneOf("\t\n\r"));

  private final XMLStreamReader reader;
  private final int maxChars;
  private final Consumer<Runnable> checkRunner;
  private final StringBuilder xml;

  /** The text since the last tag, which the parser may deliver in several parts. */
  private final StringBuilder text = new StringBuilder();

  /** The namespaces that each open element declares, by prefix, outermost first. */
  private final ArrayDeque<Map<String, String>> scopes = new ArrayDeque<>();

  ElementCopier(
      XMLStreamReader reader,
      StringBuilder copyBuffer,
      int maxChars,
      Consumer<Runnable> checkRunner) {
    this.checkRunner = checkRunner;
    this.xml = copyBuffer;
    this.reader = reader;
    this.maxChars = maxChars;
  }

  /** Records the declarations of the start tag of an ancestor of the copied elements. */
  void enterScope() {
    scopes.addLast(readDeclarations());
  }

  void leaveScope() {
    scopes.removeLast();
  }

  /** Consumes the element at whose start tag the reader stands. */
  String copyElement(String messageNamespace) throws XMLStreamException {
    xml.setLength(0);
    appendMessageElement(messageNamespace);
    return xml.toString();
  }

  /**
   * Like {@link #copyElement}, but keeps its layout and prefixes, for a parent without namespaces.
   */
  String copyForeignElement() throws XMLStreamException {
    xml.setLength(0);
    appendForeignElement(collectDeclarations(""));
    return xml.toString();
  }

  private void appendMessageElement(String messageNamespace) throws XMLStreamException {
    if (!isMessageElement(messageNamespace)) {
      appendForeignElement(collectDeclarations(messageNamespace));
      return;
    }
    String name = reader.getLocalName();
    enterScope();
    xml.append('<').append(name);
    for (int i = 0; i < reader.getAttributeCount(); i++) {
      if (reader.getAttributeNamespace(i).isEmpty()) {
        appendAttribute(reader.getAttributeLocalName(i), reader.getAttributeValue(i));
      }
    }
    xml.append('>');
    boolean hasChildren = false;
    while (readUntilTag() == START_ELEMENT) {
      hasChildren = true;
      appendText(true);
      if (name.equals(Pacs008Reader.ENVELOPE_NAME)) {
        appendForeignElement(collectDeclarations(messageNamespace));
      } else {
        appendMessageElement(messageNamespace);
      }
    }
    appendText(hasChildren);
    appendEndTag(name);
    leaveScope();
  }

  private boolean isMessageElement(String messageNamespace) {
    for (int i = 0; i < reader.getAttributeCount(); i++) {
      String namespace = reader.getAttributeNamespace(i);
      if (!namespace.isEmpty() && !namespace.equals(W3C_XML_SCHEMA_INSTANCE_NS_URI)) {
        return false;
      }
    }
    return reader.getNamespaceURI().isEmpty() || reader.getNamespaceURI().equals(messageNamespace);
  }

  private void appendForeignElement(Map<String, String> declarations) throws XMLStreamException {
    String name = qualifyName(reader.getPrefix(), reader.getLocalName());
    xml.append('<').append(name);
    declarations.forEach(
        (prefix, namespace) ->
            appendAttribute(prefix.isEmpty() ? "xmlns" : "xmlns:" + prefix, namespace));
    for (int i = 0; i < reader.getAttributeCount(); i++) {
      appendAttribute(
          qualifyName(reader.getAttributePrefix(i), reader.getAttributeLocalName(i)),
          reader.getAttributeValue(i));
    }
    xml.append('>');
    while (readUntilTag() == START_ELEMENT) {
      appendText(false);
      appendForeignElement(readDeclarations());
    }
    appendText(false);
    appendEndTag(name);
  }

  /** Returns every declaration in scope, because a value such as an xsi:type may use any prefix. */
  private Map<String, String> collectDeclarations(String messageNamespace) {
    Map<String, String> declarations = new LinkedHashMap<>(Map.of("", ""));
    int charCount = 0;
    for (Map<String, String> scope : scopes) {
      for (Map.Entry<String, String> declaration : scope.entrySet()) {
        charCount += declaration.getKey().length() + declaration.getValue().length();
      }
      declarations.putAll(scope);
    }
    Checks.checkArgument(
        charCount <= MAX_INHERITED_CHARS,
        "the element on line %d inherits %d characters of namespaces, expected at most %d",
        reader.getLocation().getLineNumber(),
        charCount,
        MAX_INHERITED_CHARS);
    declarations.putAll(readDeclarations());
    declarations.remove("", messageNamespace);
    return declarations;
  }

  private Map<String, String> readDeclarations() {
    if (reader.getNamespaceCount() == 0) {
      return Map.of();
    }
    Map<String, String> declarations = new LinkedHashMap<>();
    for (int i = 0; i < reader.getNamespaceCount(); i++) {
      declarations.put(
          Strings.nullToEmpty(reader.getNamespacePrefix(i)),
          Strings.nullToEmpty(reader.getNamespaceURI(i)));
    }
    return declarations;
  }

  private int readUntilTag() throws XMLStreamException {
    while (true) {
      int event = reader.next();
      if (event == START_ELEMENT || event == END_ELEMENT) {
        return event;
      }
      if (event == CHARACTERS || event == CDATA) {
        text.append(reader.getTextCharacters(), reader.getTextStart(), reader.getTextLength());
      }
    }
  }

  /** Moves {@code text} to {@code xml}. */
  private void appendText(boolean omitsBlank) {
    if (!text.isEmpty()) {
      String value = text.toString();
      if (!omitsBlank || !value.isBlank()) {
        // A parser turns a literal carriage return into a line feed.
        xml.append(
            XmlEscapers.xmlContentEscaper().escape(toXml10Text(value)).replace("\r", "&#xD;"));
      }
      text.setLength(0);
    }
  }

  private void appendAttribute(String name, String value) {
    xml.append(' ').append(name).append("=\"");
    xml.append(XmlEscapers.xmlAttributeEscaper().escape(toXml10Text(value))).append('"');
  }

  /** Drops the control characters among the whitespace around a value, and refuses any other. */
  private String toXml10Text(String value) {
    if (CONTROL_CHARACTERS.matchesNoneOf(value)) {
      return value;
    }
    boolean isOnlyAround = CONTROL_CHARACTERS.matchesNoneOf(value.strip());
    checkRunner.accept(
        () ->
            Checks.checkArgument(
                isOnlyAround,
                "a value on line %d has a control character, which XML 1.0 does not allow",
                reader.getLocation().getLineNumber()));
    // Version 0.2.0 stored the replacement character.
    return isOnlyAround
        ? CONTROL_CHARACTERS.removeFrom(value)
        : CONTROL_CHARACTERS.replaceFrom(value, '\uFFFD');
  }

  private void appendEndTag(String name) {
    xml.append("</").append(name).append('>');
    if (xml.length() > maxChars) {
      throw new IllegalArgumentException(
          "the element on line %d exceeds %d characters with its namespaces and escapes"
              .formatted(reader.getLocation().getLineNumber(), maxChars));
    }
  }

  private static String qualifyName(@Nullable String prefix, String name) {
    return Strings.isNullOrEmpty(prefix) ? name : prefix + ":" + name;
  }
}
