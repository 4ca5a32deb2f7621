package org.zinnia.tierlog.gateway.iso20022;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLStreamReader;
import javax.xml.validation.ValidatorHandler;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.AttributesImpl;

/**
 * Validates one element against {@link Pacs008Schema} and {@link ValueLimits}, up to its first
 * error. Not thread-safe.
 */
final class SchemaValidation {
  private static final ThreadLocal<Map<Pacs008Version, ValidatorHandler>> VALIDATORS =
      ThreadLocal.withInitial(() -> new EnumMap<>(Pacs008Version.class));

  /** Stands for the content of {@code Envlp}: a validator retains each name that it has seen. */
  private static final String ANY_NAME = "any";

  private final Pacs008Version version;
  private final ValidatorHandler validator;
  private final AttributesImpl attributes = new AttributesImpl();
  private final List<String> path = new ArrayList<>();
  private @Nullable String currency;
  private int depth;

  /** The depth of the open {@code Envlp}, or 0. */
  private int envelopeDepth;

  private String previousSibling = "";
  private @Nullable String error;

  SchemaValidation(Pacs008Version version) {
    this.version = version;
    validator = VALIDATORS.get().computeIfAbsent(version, Pacs008Schema::createValidator);
  }

  @Nullable String getError() {
    return error;
  }

  /** {@code text} precedes the start tag at which {@code reader} stands. */
  void startElement(String text, XMLStreamReader reader) {
    depth++;
    if (isSkipped()) {
      return;
    }
    String name = reader.getLocalName();
    try {
      if (depth == 1) {
        validator.startDocument();
      }
      addText(text);
      attributes.clear();
      if (envelopeDepth > 0) {
        validator.startElement("", ANY_NAME, ANY_NAME, attributes);
        return;
      }
      for (int i = 0; i < reader.getAttributeCount(); i++) {
        String attribute = reader.getAttributeLocalName(i);
        attributes.addAttribute(
            reader.getAttributeNamespace(i),
            attribute,
            attribute,
            "CDATA",
            reader.getAttributeValue(i));
      }
      String namespace = reader.getNamespaceURI();
      validator.startElement(
          namespace.equals(version.namespace) ? "" : namespace, name, name, attributes);
      envelopeDepth = name.equals(Pacs008Reader.ENVELOPE_NAME) ? depth : 0;
      previousSibling = "";
      path.add(name);
      currency = attributes.getValue("", "Ccy");
    } catch (SAXException e) {
      recordError(name + (name.equals(previousSibling) ? " is repeated" : ""), e);
    }
  }

  /** {@code text} precedes the end tag at which {@code reader} stands. */
  void endElement(String text, XMLStreamReader reader) {
    if (!isSkipped()) {
      String name = reader.getLocalName();
      try {
        if (envelopeDepth > 0 && depth > envelopeDepth) {
          validator.endElement("", ANY_NAME, ANY_NAME);
        } else {
          addText(text);
          validator.endElement("", name, name);
          if (previousSibling.isEmpty()) {
            String valueError = ValueLimits.findError(version, path, text, currency);
            if (valueError != null) {
              throw new SAXException(valueError);
            }
          }
          path.removeLast();
          envelopeDepth = 0;
          previousSibling = name;
        }
      } catch (SAXException e) {
        recordError(name, e);
      }
    }
    depth--;
  }

  private boolean isSkipped() {
    return error != null || (envelopeDepth > 0 && depth > envelopeDepth + 1);
  }

  private void addText(String text) throws SAXException {
    if (!text.isEmpty()) {
      validator.characters(text.toCharArray(), 0, text.length());
    }
  }

  private void recordError(String subject, SAXException cause) {
    String message = String.valueOf(cause.getMessage()).replaceFirst("^cvc-\\S+ ", "");
    error = Rejection.truncateText("element " + subject + ": " + message);
    VALIDATORS.get().remove(version);
  }
}
