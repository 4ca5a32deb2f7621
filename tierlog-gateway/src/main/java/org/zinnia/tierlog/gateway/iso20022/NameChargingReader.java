package org.zinnia.tierlog.gateway.iso20022;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.util.StreamReaderDelegate;
import org.jspecify.annotations.Nullable;

/**
 * Charges for the parser's symbol table, which keeps each distinct name until the document ends.
 */
final class NameChargingReader extends StreamReaderDelegate {
  /** A string's headers, and its entries in the symbol table and in {@code names}. */
  private static final int NAME_OVERHEAD_BYTES = 160;

  /** UTF-16, doubled because a large array occupies whole heap regions. */
  private static final int BYTES_PER_CHAR = 4;

  private final Set<String> names = new HashSet<>();
  private final IntConsumer chargeBytes;

  NameChargingReader(XMLStreamReader reader, IntConsumer chargeBytes) {
    super(reader);
    this.chargeBytes = chargeBytes;
  }

  @Override
  public int next() throws XMLStreamException {
    int event = super.next();
    if (event == START_ELEMENT) {
      chargeName(getLocalName());
      for (int i = 0; i < getAttributeCount(); i++) {
        chargeName(getAttributeLocalName(i));
      }
      for (int i = 0; i < getNamespaceCount(); i++) {
        chargeName(getNamespacePrefix(i));
      }
    } else if (event == PROCESSING_INSTRUCTION) {
      chargeName(getPITarget());
    }
    return event;
  }

  /** The parser's own method would skip processing instructions without {@link #next}. */
  @Override
  public int nextTag() throws XMLStreamException {
    while (true) {
      int event = next();
      if (event == START_ELEMENT || event == END_ELEMENT) {
        return event;
      }
      if (event != COMMENT && event != PROCESSING_INSTRUCTION && !isWhiteSpace()) {
        throw new XMLStreamException("found text, expected a start or end tag", getLocation());
      }
    }
  }

  private void chargeName(@Nullable String name) {
    if (name != null && names.add(name)) {
      chargeBytes.accept(NAME_OVERHEAD_BYTES + BYTES_PER_CHAR * name.length());
    }
  }
}
