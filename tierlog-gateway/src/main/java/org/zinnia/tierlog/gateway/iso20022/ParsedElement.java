package org.zinnia.tierlog.gateway.iso20022;

import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/**
 * An element that {@link Pacs008Reader} has returned. Its values are readable even if it is
 * invalid, because an earlier version may have settled it.
 *
 * @param error the first violation of {@link Pacs008Schema}, or null
 */
record ParsedElement(Node root, ContentDigest digest, @Nullable String error) {
  /** An element, by its local name. */
  static final class Node {
    private static final Node ABSENT = new Node("", "");

    /** Bounds the cost of parsing, which is quadratic. */
    private static final Pattern DECIMAL =
        Pattern.compile("[+-]?([0-9]{1,40}(\\.[0-9]{0,40})?|\\.[0-9]{1,40})");

    private final String name;
    private final String currency;
    private final List<Node> children = new ArrayList<>();
    private String text = "";

    private Node(String name, String currency) {
      this.name = name;
      this.currency = currency;
    }

    /** Returns the last child of that name, or an empty node that is not {@link #isPresent}. */
    Node getChild(String childName) {
      for (int i = children.size() - 1; i >= 0; i--) {
        if (children.get(i).name.equals(childName)) {
          return children.get(i);
        }
      }
      return ABSENT;
    }

    boolean isPresent() {
      return !name.isEmpty();
    }

    /** Returns the value without outer whitespace, or "" if the element has children. */
    String getText() {
      return children.isEmpty() ? text : "";
    }

    /** Returns the attribute {@code Ccy}, or "". */
    String getCurrency() {
      return currency;
    }

    /** Returns a node that retains no children. */
    Node copyValue() {
      Node copy = new Node(name, currency);
      copy.text = getText();
      return copy;
    }

    @Nullable BigDecimal parseDecimal() {
      return DECIMAL.matcher(getText()).matches() ? new BigDecimal(text) : null;
    }

    /** Returns whether a path that consists of {@code names} leads to several elements. */
    boolean hasRepeatedPath(List<String> names) {
      return names.stream()
          .anyMatch(
              childName ->
                  children.stream().filter(child -> child.name.equals(childName)).count() > 1
                      || (getChild(childName).isPresent()
                          && getChild(childName).hasRepeatedPath(names)));
    }
  }

  static ParsedElement parseXml(String xml, Pacs008Version version) {
    SchemaValidation validation = new SchemaValidation(version);
    ContentDigest.Builder digest = new ContentDigest.Builder(xml.contains(" xmlns:"));
    ArrayDeque<Node> openNodes = new ArrayDeque<>(List.of(new Node("", "")));
    StringBuilder buffer = new StringBuilder();
    try {
      XMLStreamReader reader = IsoXml.createReader(xml);
      while (reader.hasNext()) {
        int event = reader.next();
        if (event == CHARACTERS) {
          buffer.append(reader.getTextCharacters(), reader.getTextStart(), reader.getTextLength());
          continue;
        }
        String text = buffer.toString().strip();
        buffer.setLength(0);
        if (event == START_ELEMENT) {
          validation.startElement(text, reader);
          digest.startElement(text, reader);
          String currency = reader.getAttributeValue("", "Ccy");
          Node node = new Node(reader.getLocalName(), currency == null ? "" : currency.strip());
          openNodes.element().children.add(node);
          openNodes.push(node);
        } else if (event == END_ELEMENT) {
          validation.endElement(text, reader);
          digest.endElement(text, reader);
          openNodes.pop().text = text;
        }
      }
    } catch (XMLStreamException e) {
      throw Pacs008Reader.describeFailure(e);
    }
    return new ParsedElement(
        openNodes.element().children.getFirst(), digest.buildDigest(), validation.getError());
  }

  /** Throws {@link IllegalArgumentException} if the element violates the schema. */
  void checkValid() {
    if (error != null) {
      throw new IllegalArgumentException(root.name + ": " + error);
    }
  }
}
