package org.zinnia.tierlog.gateway.iso20022;

import com.google.common.base.Strings;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.util.StreamReaderDelegate;

/** Bounds the namespace prefixes in scope, which the parser searches for each name. */
final class PrefixLimitingReader extends StreamReaderDelegate {
  private static final int MAX_PREFIXES = 256;

  private int prefixCount;

  PrefixLimitingReader(XMLStreamReader reader) {
    super(reader);
  }

  @Override
  public int next() throws XMLStreamException {
    int event = super.next();
    if (event == START_ELEMENT || event == END_ELEMENT) {
      for (int i = 0; i < getNamespaceCount(); i++) {
        if (!Strings.isNullOrEmpty(getNamespacePrefix(i))) {
          prefixCount += event == START_ELEMENT ? 1 : -1;
        }
      }
    }
    if (prefixCount > MAX_PREFIXES) {
      throw new XMLStreamException(
          prefixCount + " namespace prefixes are in scope, expected at most " + MAX_PREFIXES,
          getLocation());
    }
    return event;
  }
}
