package org.zinnia.tierlog.gateway.iso20022;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Identifies an element regardless of its prefixes, the order of its attributes, its line ends and
 * the whitespace around its values. It is never stored.
 *
 * @param content covers everything but the attributes that have a namespace
 * @param qualifiedAttributes covers those, or is {@link Hash#ZERO} if there are none
 * @param resolved the digest with each declared prefix in a value replaced by its namespace, or
 *     null if the element declares no prefix. Only a foreign schema tells such a name from text
 */
record ContentDigest(Hash content, Hash qualifiedAttributes, @Nullable ContentDigest resolved) {
  private static final Pattern PREFIX =
      Pattern.compile("(?<![\\p{L}\\p{N}_.-])([\\p{L}_][\\p{L}\\p{N}_.-]*+):(?=[\\p{L}_])");

  /** 96 bits, so that replacing prefixes enlarges a value at most eightfold. */
  private static final int PREFIX_DIGEST_CHARS = 24;

  boolean matchesStored(ContentDigest stored) {
    return matchesLiterally(stored)
        || Objects.requireNonNullElse(resolved, this)
            .matchesLiterally(Objects.requireNonNullElse(stored.resolved, stored));
  }

  /** Version 0.2.0 stored messages without their qualified attributes. */
  private boolean matchesLiterally(ContentDigest stored) {
    return content.equals(stored.content)
        && (stored.qualifiedAttributes.equals(qualifiedAttributes)
            || stored.qualifiedAttributes.equals(Hash.ZERO));
  }

  /** Takes each tag with the text before it. Fields end with U+0000, which XML cannot contain. */
  static final class Builder {
    private final StringBuilder content = new StringBuilder();
    private final StringBuilder qualifiedAttributes = new StringBuilder();

    /** A long namespace that many elements share is hashed only once. */
    private final Map<String, String> namespaceDigests = new HashMap<>(Map.of("", ""));

    private final Map<String, String> elementNamespaceDigests = new HashMap<>();

    private final boolean resolvesValues;
    private final @Nullable Builder resolvedBuilder;

    Builder(boolean hasPrefixes) {
      this(false, hasPrefixes ? new Builder(true, null) : null);
    }

    private Builder(boolean resolvesValues, @Nullable Builder resolvedBuilder) {
      this.resolvesValues = resolvesValues;
      this.resolvedBuilder = resolvedBuilder;
    }

    void startElement(String text, XMLStreamReader reader) {
      if (resolvedBuilder != null) {
        resolvedBuilder.startElement(text, reader);
      }
      appendText(text)
          .append('<')
          .append(
              elementNamespaceDigests.computeIfAbsent(
                  reader.getNamespaceURI(), this::digestElementNamespace));
      content.append(' ').append(reader.getLocalName()).append('\0');
      List<String> attributes = new ArrayList<>();
      for (int i = 0; i < reader.getAttributeCount(); i++) {
        attributes.add(
            String.join(
                " ",
                digestNamespace(reader.getAttributeNamespace(i)),
                reader.getAttributeLocalName(i),
                normalizeAttributeValue(reader, i)));
      }
      attributes.sort(null);
      for (String attribute : attributes) {
        if (attribute.startsWith(" ")) {
          content.append(attribute).append('\0');
        } else {
          qualifiedAttributes.append(content.length()).append(' ').append(attribute).append('\0');
        }
      }
      content.append('>');
    }

    void endElement(String text, XMLStreamReader reader) {
      if (resolvedBuilder != null) {
        resolvedBuilder.endElement(text, reader);
      }
      appendText(resolvePrefixes(text, reader)).append('/');
    }

    ContentDigest buildDigest() {
      return new ContentDigest(
          hashText(content),
          qualifiedAttributes.isEmpty() ? Hash.ZERO : hashText(qualifiedAttributes),
          resolvedBuilder == null ? null : resolvedBuilder.buildDigest());
    }

    /** Replaces the prefix in the value of an {@code xsi:type}, if it is declared. */
    private String normalizeAttributeValue(XMLStreamReader reader, int index) {
      String value = reader.getAttributeValue(index).strip();
      if (!reader.getAttributeNamespace(index).equals(XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI)
          || !reader.getAttributeLocalName(index).equals("type")) {
        return resolvePrefixes(value, reader);
      }
      int colonIndex = value.indexOf(':');
      String namespace =
          colonIndex < 0
              ? Strings.nullToEmpty(reader.getNamespaceURI(""))
              : reader.getNamespaceURI(value.substring(0, colonIndex));
      return namespace == null
          ? value
          : elementNamespaceDigests.computeIfAbsent(namespace, this::digestElementNamespace)
              + ' '
              + value.substring(colonIndex + 1);
    }

    /** A name in the element's own namespace may also be written without a prefix. */
    private String resolvePrefixes(String value, XMLStreamReader reader) {
      if (!resolvesValues) {
        return value;
      }
      String ownDigest = digestNamespace(reader.getNamespaceURI());
      return PREFIX
          .matcher(value)
          .replaceAll(
              match -> {
                String namespace = reader.getNamespaceURI(match.group(1));
                if (Strings.isNullOrEmpty(namespace)) {
                  return match.group();
                }
                String digest = digestNamespace(namespace);
                return digest.equals(ownDigest)
                    ? ""
                    : '\1' + digest.substring(0, PREFIX_DIGEST_CHARS);
              });
    }

    private StringBuilder appendText(String text) {
      return content.append(text.replace("\r\n", "\n").replace('\r', '\n')).append('\0');
    }

    /** Version 0.2.0 stored an element's namespace without its outer whitespace. */
    private String digestElementNamespace(String namespace) {
      String stripped = namespace.strip();
      return Pacs008Version.findByNamespace(stripped) != null ? "" : digestNamespace(stripped);
    }

    private String digestNamespace(String namespace) {
      return namespaceDigests.computeIfAbsent(
          namespace, _ -> HexFormat.of().formatHex(hashText(namespace).toBytes().toArray()));
    }

    private static Hash hashText(CharSequence text) {
      return Hash.compute(Bytes.encodeUtf8(text.toString()));
    }
  }
}
