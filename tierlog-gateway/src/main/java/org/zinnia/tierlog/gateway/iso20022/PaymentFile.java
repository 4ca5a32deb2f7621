package org.zinnia.tierlog.gateway.iso20022;

import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.iso20022.ParsedElement.Node;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;

/**
 * A whole pacs.008, with each valid transaction compressed and encrypted.
 *
 * @param defect why the file is invalid, although all of it could be read. Nothing of such a file
 *     may be submitted
 */
public record PaymentFile(
    String messageId,
    Pacs008Version version,
    @Nullable BusinessHeader businessHeader,
    List<FileTransaction> transactions,
    @Nullable String defect) {
  public static final long MAX_FILE_BYTES = 1 << 30;
  public static final int MAX_MEMORY_BYTES = 384 << 20;

  /** Charged for each transaction besides its message: identifiers, result and status. */
  private static final int TRANSACTION_OVERHEAD_BYTES = 1024;

  /** Transactions are mapped in parallel, in chunks of about this size. */
  private static final int CHUNK_CHARS = 256 << 10;

  /**
   * Bounds the work for an invalid file, whose header has no limit but counts for each transaction.
   */
  private static final long MAX_INVALID_HEADER_CHARS = 1 << 28;

  private static final int MAX_CHUNKS_IN_PROGRESS = 16;

  /** The common pool would clear each thread's unmarshaller and deflater whenever it is idle. */
  private static final Executor MAPPING_THREADS =
      Executors.newFixedThreadPool(
          Math.min(MAX_CHUNKS_IN_PROGRESS, Runtime.getRuntime().availableProcessors()),
          Thread.ofPlatform().name("gateway-mapping-", 0).daemon().factory());

  /**
   * What decides a file's payments, besides the file.
   *
   * @param directory null while a jar has replaced the ledger
   * @param namesAgents whether the protocol version has replicas check the agents
   * @param member the one that pays
   * @param logTimeMs a timestamp that the log has reached, so no payment can settle before it
   * @param expiresAtMs the request's expiry
   */
  public record Context(
      @Nullable AgentDirectory directory,
      boolean namesAgents,
      int member,
      MessageCipher cipher,
      long logTimeMs,
      long expiresAtMs) {}

  /**
   * Reads all of {@code input}, and calls {@code chargeBytes} for the memory that it needs.
   *
   * @param charset the one that the request names, if any
   * @throws IllegalArgumentException if the file cannot be read to its end
   * @throws java.io.UncheckedIOException if {@code input} fails
   */
  public static PaymentFile read(
      InputStream input, @Nullable Charset charset, Context context, IntConsumer chargeBytes) {
    IntConsumer chargeMemory = limitCharges(chargeBytes);
    FileDefect defect = new FileDefect();
    try {
      Pacs008Reader reader =
          new Pacs008Reader(
              input, charset, Pacs008Reader.MAX_ELEMENT_BYTES, chargeMemory, defect::runCheck);
      String headerXml = reader.readGroupHeader(false);
      TransactionMapper mapper =
          new TransactionMapper(
              context, reader.getVersion(), reader.getBusinessHeader(), headerXml, defect);
      List<FileTransaction> transactions =
          new ChunkedMapping(mapper, chargeMemory, defect).mapAll(reader);
      return new PaymentFile(
          mapper.getMessageId(),
          reader.getVersion(),
          reader.getBusinessHeader(),
          transactions,
          defect.getMessage());
    } catch (XMLStreamException e) {
      throw Pacs008Reader.describeFailure(e);
    } catch (IllegalArgumentException e) {
      throw defect.getMessage() == null ? e : new IllegalArgumentException(defect.getMessage(), e);
    } catch (CompletionException e) {
      throw e.getCause() instanceof IllegalArgumentException invalid ? invalid : e;
    }
  }

  public PaymentFile removeTransactions(Set<Integer> positions) {
    return new PaymentFile(
        messageId,
        version,
        businessHeader,
        transactions.stream()
            .filter(transaction -> !positions.contains(transaction.position()))
            .toList(),
        defect);
  }

  public List<Payment> listPayments() {
    return transactions.stream().map(FileTransaction::payment).filter(Objects::nonNull).toList();
  }

  /**
   * Returns the file with the payments under {@code keys} rejected, because a jar has replaced the
   * ledger.
   */
  public PaymentFile rejectForApplication(Set<String> keys) {
    Rejection rejection = Rejection.createForJar();
    return new PaymentFile(
        messageId,
        version,
        businessHeader,
        transactions.stream()
            .map(
                transaction ->
                    transaction.payment() != null && keys.contains(transaction.key())
                        ? transaction.withRejection(rejection)
                        : transaction)
            .toList(),
        defect);
  }

  /** Maps transactions on other threads while the caller's thread reads further ones. */
  private static final class ChunkedMapping {
    private record MappedTransaction(FileTransaction transaction, Node amount) {}

    private record Chunk(int charCount, CompletableFuture<List<MappedTransaction>> results) {}

    private final TransactionMapper mapper;
    private final FileDefect defect;
    private final GroupTotals totals;
    private final IntConsumer chargeBytes;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private final List<FileTransaction> transactions = new ArrayList<>();
    private final Map<String, Integer> positionsByKey = new HashMap<>();
    private int readCount;
    private int chargedChunkChars;

    ChunkedMapping(TransactionMapper mapper, IntConsumer chargeBytes, FileDefect defect) {
      this.mapper = mapper;
      this.defect = defect;
      this.totals = new GroupTotals(mapper.getHeader());
      this.chargeBytes = chargeBytes;
    }

    List<FileTransaction> mapAll(Pacs008Reader reader) throws XMLStreamException {
      while (startChunk(reader)) {
        if (chunks.size() == MAX_CHUNKS_IN_PROGRESS) {
          chunks.remove().results().join().forEach(this::addTransaction);
        }
      }
      chunks.forEach(chunk -> chunk.results().join().forEach(this::addTransaction));
      totals.checkCount();
      defect.runCheck(totals::checkSums);
      for (String element : reader.getSupplementaryData()) {
        defect.runCheck(ParsedElement.parseXml(element, reader.getVersion())::checkValid);
      }
      if (!reader.getSupplementaryData().isEmpty() && defect.getMessage() == null) {
        addSupplementaryData(reader.getSupplementaryData());
      }
      return transactions;
    }

    /** Returns false if no transaction is left. */
    private boolean startChunk(Pacs008Reader reader) throws XMLStreamException {
      List<String> elements = new ArrayList<>();
      int charCount = 0;
      int queuedChars = chunks.stream().mapToInt(Chunk::charCount).sum();
      while (charCount < CHUNK_CHARS) {
        String xml = reader.readTransaction();
        if (xml == null) {
          break;
        }
        elements.add(xml);
        charCount += xml.length() + mapper.countSharedChars();
        if (queuedChars + charCount > chargedChunkChars) {
          chargeBytes.accept(Character.BYTES * (queuedChars + charCount - chargedChunkChars));
          chargedChunkChars = queuedChars + charCount;
        }
      }
      if (elements.isEmpty()) {
        return false;
      }
      int firstPosition = readCount + 1;
      readCount += elements.size();
      Checks.checkArgument(
          defect.getMessage() == null
              || (long) readCount * mapper.countSharedChars() <= MAX_INVALID_HEADER_CHARS,
          "the message is too large to be compared with the log");
      chunks.add(
          new Chunk(
              charCount,
              CompletableFuture.supplyAsync(
                  () ->
                      IntStream.range(0, elements.size())
                          .mapToObj(i -> mapTransaction(firstPosition + i, elements.get(i)))
                          .toList(),
                  MAPPING_THREADS)));
      return true;
    }

    private MappedTransaction mapTransaction(int position, String xml) {
      ParsedTransaction parsed =
          new ParsedTransaction(
              mapper.getHeader(), ParsedElement.parseXml(xml, mapper.getVersion()));
      return new MappedTransaction(
          mapper.mapTransaction(position, xml, parsed), parsed.getAmount().copyValue());
    }

    private void addTransaction(MappedTransaction mapped) {
      FileTransaction transaction = mapped.transaction();
      totals.addAmount(mapped.amount());
      chargeBytes.accept(TRANSACTION_OVERHEAD_BYTES + transaction.countBytes());
      Payment payment = transaction.payment();
      Integer firstPosition =
          payment == null
              ? null
              : positionsByKey.putIfAbsent(payment.idempotencyKey(), transaction.position());
      transactions.add(
          firstPosition == null
              ? transaction
              : transaction.withRejection(
                  new Rejection(
                      Rejection.Reason.DUPLICATE,
                      "it repeats the key of transaction " + firstPosition)));
    }

    private void addSupplementaryData(List<String> elements) {
      String xml = String.join("", elements);
      transactions.replaceAll(
          transaction -> {
            FileTransaction extended = mapper.addSupplementaryData(transaction, xml);
            chargeBytes.accept(Math.max(0, extended.countBytes() - transaction.countBytes()));
            return extended;
          });
    }
  }

  /** Refuses a file for good that would not fit even if no other were in progress. */
  private static IntConsumer limitCharges(IntConsumer chargeBytes) {
    AtomicLong totalBytes = new AtomicLong();
    return byteCount -> {
      Checks.checkArgument(
          totalBytes.addAndGet(byteCount) <= MAX_MEMORY_BYTES,
          "the message needs over %d bytes of memory; split it",
          MAX_MEMORY_BYTES);
      chargeBytes.accept(byteCount);
    };
  }
}
