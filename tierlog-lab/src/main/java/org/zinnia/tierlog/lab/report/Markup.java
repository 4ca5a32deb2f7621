package org.zinnia.tierlog.lab.report;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** An element of SVG or XHTML. The XML writer escapes all text and attribute values. */
final class Markup {
  private final String name;
  private final Map<String, String> attributes = new LinkedHashMap<>();
  private final List<Markup> children = new ArrayList<>();
  private String text = "";

  Markup(String name) {
    this.name = name;
  }

  Markup setAttribute(String key, String value) {
    attributes.put(key, value);
    return this;
  }

  Markup setAttribute(String key, double value) {
    return setAttribute(key, String.format(Locale.ROOT, "%.1f", value));
  }

  Markup setText(String value) {
    text = value;
    return this;
  }

  /** Appends an element, and returns that element. */
  Markup addChild(String childName) {
    Markup child = new Markup(childName);
    children.add(child);
    return child;
  }

  void writeFile(Path file) throws IOException {
    try (Writer output = Files.newBufferedWriter(file)) {
      XMLStreamWriter writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(output);
      writeElement(writer);
      writer.close();
    } catch (XMLStreamException e) {
      throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  private void writeElement(XMLStreamWriter writer) throws XMLStreamException {
    writer.writeStartElement(name);
    for (Map.Entry<String, String> attribute : attributes.entrySet()) {
      writer.writeAttribute(attribute.getKey(), attribute.getValue());
    }
    writer.writeCharacters(text);
    for (Markup child : children) {
      child.writeElement(writer);
    }
    writer.writeEndElement();
    writer.writeCharacters("\n");
  }
}
