package org.zinnia.tierlog.gateway.iso20022;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.List;
import javax.xml.stream.XMLStreamException;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Reads a payment's message, which need not pass this version's validation. */
public final class StoredMessage {
  /** The longest copy of a transaction, at three bytes for each character, and the read-ahead. */
  private static final int MAX_ELEMENT_BYTES = 7 * Pacs008Reader.MAX_ELEMENT_BYTES;

  private StoredMessage() {}

  /**
   * Returns whether the pacs.008 in {@code input} has the transaction of a payment's {@code
   * message}, with the same agents, settlement date and supplementary data.
   *
   * @throws IllegalArgumentException unless all of {@code input} is one pacs.008
   */
  public static boolean isPartOfFile(Bytes message, InputStream input) {
    try {
      Pacs008Reader storedReader = createReader(message);
      ParsedTransaction stored = readFirstTransaction(storedReader);
      Pacs008Reader reader = new Pacs008Reader(input, null, MAX_ELEMENT_BYTES, _ -> {});
      ParsedElement header =
          ParsedElement.parseXml(reader.readGroupHeader(false), reader.getVersion());
      GroupTotals totals = new GroupTotals(header);
      boolean isFound = false;
      for (String xml = reader.readTransaction(); xml != null; xml = reader.readTransaction()) {
        ParsedTransaction candidate =
            new ParsedTransaction(header, ParsedElement.parseXml(xml, reader.getVersion()));
        totals.addAmount(candidate.getAmount());
        isFound |=
            candidate.transaction().digest().matchesStored(stored.transaction().digest())
                && candidate.digestAgents().equals(stored.digestAgents())
                && candidate.getTimes().equals(stored.getTimes())
                && !candidate.isAmbiguous();
      }
      totals.checkCount();
      totals.checkSums();
      return isFound
          && storedReader.readTransaction() == null
          && digestSupplementaryData(reader).equals(digestSupplementaryData(storedReader));
    } catch (XMLStreamException e) {
      throw Pacs008Reader.describeFailure(e);
    }
  }

  static Pacs008Reader createReader(Bytes message) throws XMLStreamException {
    return new Pacs008Reader(
        new ByteArrayInputStream(message.toArray()), null, MAX_ELEMENT_BYTES, _ -> {});
  }

  static ParsedTransaction parseFirstTransaction(Bytes message) {
    try {
      return readFirstTransaction(createReader(message));
    } catch (XMLStreamException e) {
      throw Pacs008Reader.describeFailure(e);
    }
  }

  private static ParsedTransaction readFirstTransaction(Pacs008Reader reader)
      throws XMLStreamException {
    ParsedElement header =
        ParsedElement.parseXml(reader.readGroupHeader(false), reader.getVersion());
    String xml = reader.readTransaction();
    if (xml == null) {
      throw new XMLStreamException("the payment's message has no transaction");
    }
    return new ParsedTransaction(header, ParsedElement.parseXml(xml, reader.getVersion()));
  }

  private static List<ContentDigest> digestSupplementaryData(Pacs008Reader reader) {
    return reader.getSupplementaryData().stream()
        .map(xml -> ParsedElement.parseXml(xml, reader.getVersion()).digest())
        .map(digest -> new ContentDigest(digest.content(), digest.qualifiedAttributes(), null))
        .toList();
  }
}
