package org.zinnia.tierlog.gateway.iso20022;

import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.io.CountingInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Streams a pacs.008 as its group header, its transactions and its supplementary data, each as
 * {@link ElementCopier} writes it. Not thread-safe.
 */
final class Pacs008Reader {
  /** Holds one element of any namespace. */
  static final String ENVELOPE_NAME = "Envlp";

  /** Bounds the group header, and the message's supplementary data: each payment repeats both. */
  static final int MAX_SHARED_CHARS = 32 << 10;

  /** Bounds the parser's memory: the input for one transaction, with its layout and comments. */
  static final int MAX_ELEMENT_BYTES = 512 << 10;

  private static final String ANY_VERSION_PREFIX = "urn:iso:std:iso:20022:tech:xsd:pacs.008.";

  private static final Set<String> PAYMENT_NAMES =
      Set.of("GrpHdr", "CdtTrfTxInf", "IntrBkSttlmAmt");

  /** Matches a start tag in a copy, whose text and attributes have no literal {@code <}. */
  private static final Pattern PAYMENT_TAG =
      Pattern.compile("<([^ >:]+:)?(Document|" + String.join("|", PAYMENT_NAMES) + ")[ >]");

  /** The parser's fixed buffers. */
  private static final int PARSER_BYTES = 32 << 10;

  /** The parser and the copier each hold a text, in UTF-16 and with room to grow. */
  private static final int BUFFER_BYTES_PER_INPUT_BYTE = 8;

  private final IntConsumer chargeBytes;
  private final Consumer<Runnable> checkRunner;
  private final CountingInputStream input;
  private final int maxElementBytes;
  private final XMLStreamReader reader;
  private final ElementCopier copier;
  private final @Nullable Charset conflictingCharset;
  private final List<String> supplementaryData = new ArrayList<>();
  private String namespace = "";
  private @Nullable BusinessHeader businessHeader;
  private long elementOffset;
  private long chargedBytes;
  private boolean hasPaymentInEnvelope;

  /** Control bytes also clear it, since UTF-16 and ISO 2022 need no byte above 127. */
  private boolean isInputAscii = true;

  /**
   * {@code charset} is the one that the transport names, if any. {@code chargeBytes} gets the
   * growth of the buffers before each wait for input, and the size of each new name. Every method
   * throws {@link UncheckedIOException} if {@code source} fails.
   */
  Pacs008Reader(
      InputStream source, @Nullable Charset charset, int maxElementBytes, IntConsumer chargeBytes)
      throws XMLStreamException {
    this(source, charset, maxElementBytes, chargeBytes, Runnable::run);
  }

  /** {@code checkRunner} runs the checks after whose failure the reading can go on. */
  Pacs008Reader(
      InputStream source,
      @Nullable Charset charset,
      int maxElementBytes,
      IntConsumer chargeBytes,
      Consumer<Runnable> checkRunner)
      throws XMLStreamException {
    this.checkRunner = checkRunner;
    this.chargeBytes = chargeBytes;
    StringBuilder copyBuffer = new StringBuilder();
    this.maxElementBytes = maxElementBytes;
    input = new CountingInputStream(source);
    reader =
        new NameChargingReader(
            IsoXml.createReader(
                new FilterInputStream(input) {
                  @Override
                  public int read(byte[] buffer, int offset, int length) {
                    checkInputSize();
                    chargeBuffers(copyBuffer.capacity());
                    int byteCount = readInput(buffer, offset, length);
                    for (int i = offset; isInputAscii && i < offset + byteCount; i++) {
                      isInputAscii = buffer[i] >= ' ' || Character.isWhitespace(buffer[i] & 0xff);
                    }
                    return byteCount;
                  }
                }),
            chargeBytes);
    copier = new ElementCopier(reader, copyBuffer, 2 * maxElementBytes, checkRunner);
    // The parser adds the byte order to UTF-16 and UTF-32.
    conflictingCharset =
        Charset.forName(reader.getEncoding()).equals(charset)
                || (charset != null
                    && reader.getEncoding().replaceFirst("[BL]E$", "").equals(charset.name()))
            ? null
            : charset;
  }

  static IllegalArgumentException describeFailure(XMLStreamException cause) {
    return new IllegalArgumentException(
        "invalid pacs.008: " + String.valueOf(cause.getMessage()).replaceAll("\\s+", " "), cause);
  }

  /** Returns whether {@code namespace} is that of any version of pacs.008. */
  static boolean isPacs008Namespace(String namespace) {
    return namespace.startsWith(ANY_VERSION_PREFIX);
  }

  /** Skips any envelope, except for its business header. */
  String readGroupHeader(boolean acceptsAnyVersion) throws XMLStreamException {
    checkStructure(skipToDocument(), "there is no element Document");
    namespace = reader.getNamespaceURI();
    checkStructure(
        acceptsAnyVersion ? isPacs008Namespace(namespace) : hasSupportedVersion(),
        "the namespace of Document is \""
            + namespace
            + "\", expected "
            + Pacs008Version.V08.namespace
            + ", or a version up to 13");
    reader.nextTag();
    checkStartElement("FIToFICstmrCdtTrf");
    copier.enterScope();
    reader.nextTag();
    checkStartElement("GrpHdr");
    return readElement();
  }

  /** Returns whether elements of a payment were skipped outside {@code Document}. */
  boolean hasPaymentInEnvelope() {
    return hasPaymentInEnvelope;
  }

  /** Returns null if no {@code AppHdr} precedes {@code Document}. */
  @Nullable BusinessHeader getBusinessHeader() {
    return businessHeader;
  }

  boolean hasSupportedVersion() {
    return Pacs008Version.findByNamespace(namespace) != null;
  }

  /** Returns the message's version, or for an unsupported one the version to read it with. */
  Pacs008Version getVersion() {
    return Objects.requireNonNullElse(
        Pacs008Version.findByNamespace(namespace), Pacs008Version.V08);
  }

  /** Returns null after the last transaction, once the rest of the input has been checked. */
  @Nullable String readTransaction() throws XMLStreamException {
    if (!reader.hasNext()) {
      return null;
    }
    if (reader.nextTag() == START_ELEMENT && !reader.getLocalName().equals("SplmtryData")) {
      checkStartElement("CdtTrfTxInf");
      return readElement();
    }
    for (int charCount = 0; reader.isStartElement(); reader.nextTag()) {
      checkStartElement("SplmtryData");
      supplementaryData.add(readElement());
      charCount += supplementaryData.getLast().length();
      Checks.checkRange("characters of the message's SplmtryData", charCount, 0, MAX_SHARED_CHARS);
    }
    checkStructure(
        reader.nextTag() == END_ELEMENT && !skipToDocument(),
        "there is a second message, expected one in a request");
    return null;
  }

  /** Returns the elements after the last transaction, once {@link #readTransaction} is done. */
  List<String> getSupplementaryData() {
    return supplementaryData;
  }

  private boolean skipToDocument() throws XMLStreamException {
    while (reader.hasNext()) {
      int event = reader.next();
      if (event == END_ELEMENT) {
        copier.leaveScope();
      } else if (event == START_ELEMENT && reader.getLocalName().equals(BusinessHeader.NAME)) {
        readBusinessHeader();
      } else if (event == START_ELEMENT) {
        copier.enterScope();
        if (reader.getLocalName().equals("Document")) {
          return true;
        }
        hasPaymentInEnvelope |= PAYMENT_NAMES.contains(reader.getLocalName());
      }
    }
    return false;
  }

  private void readBusinessHeader() throws XMLStreamException {
    elementOffset = input.getCount();
    String xml = checkCharset(copier.copyForeignElement());
    checkRunner.accept(
        () -> {
          Checks.checkArgument(
              businessHeader == null && namespace.isEmpty(),
              "expected at most one AppHdr, before Document");
          Checks.checkArgument(
              !PAYMENT_TAG.matcher(xml).find(),
              "AppHdr holds an element of a payment, expected it only in Document");
          Checks.checkRange(
              "bytes of AppHdr", Utf8.encodedLength(xml), 0, BusinessHeader.MAX_BYTES);
          businessHeader = new BusinessHeader(xml);
        });
  }

  private String readElement() throws XMLStreamException {
    elementOffset = input.getCount();
    return checkCharset(copier.copyElement(namespace));
  }

  private String checkCharset(String xml) {
    if (conflictingCharset != null && !isInputAscii) {
      checkRunner.accept(
          () ->
              Checks.checkArgument(
                  CharMatcher.ascii().matchesAllOf(xml),
                  "Content-Type has the charset %s, but the XML has the encoding %s and is not ASCII",
                  conflictingCharset,
                  reader.getEncoding()));
    }
    return xml;
  }

  /** The parser would report an {@link IOException} as malformed XML. */
  private int readInput(byte[] buffer, int offset, int length) {
    try {
      return input.read(buffer, offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void chargeBuffers(int copyBufferChars) {
    long byteCount =
        PARSER_BYTES
            + BUFFER_BYTES_PER_INPUT_BYTE * (input.getCount() - elementOffset)
            + (long) Character.BYTES * copyBufferChars;
    if (byteCount > chargedBytes) {
      chargeBytes.accept(Math.toIntExact(byteCount - chargedBytes));
      chargedBytes = byteCount;
    }
  }

  private void checkInputSize() {
    Checks.checkArgument(
        input.getCount() - elementOffset <= maxElementBytes,
        "the element near byte %d exceeds %d bytes",
        elementOffset,
        maxElementBytes);
    Checks.checkArgument(
        input.getCount() <= PaymentFile.MAX_FILE_BYTES,
        "the body exceeds %d bytes",
        PaymentFile.MAX_FILE_BYTES);
  }

  private void checkStartElement(String name) throws XMLStreamException {
    if (!reader.isStartElement()
        || !reader.getLocalName().equals(name)
        || !(reader.getNamespaceURI().isEmpty() || reader.getNamespaceURI().equals(namespace))) {
      throw new XMLStreamException(
          "found " + reader.getName() + ", expected the start of " + name, reader.getLocation());
    }
  }

  private static void checkStructure(boolean condition, String message) throws XMLStreamException {
    if (!condition) {
      throw new XMLStreamException(message);
    }
  }
}
