package org.zinnia.tierlog.gateway.iso20022;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import javax.xml.stream.XMLStreamException;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** A whole pacs.008, with each valid transaction compressed and encrypted. */
public record PaymentFile(String messageId, List<FileTransaction> transactions) {
  public static final long MAX_FILE_BYTES = 1 << 30;
  public static final int MAX_MEMORY_BYTES = 384 << 20;

  private static final int MAX_TRANSACTIONS = 200_000;

  /** Charged for each transaction besides its message: identifiers, result and status. */
  private static final int TRANSACTION_OVERHEAD_BYTES = 1024;

  /** Transactions are mapped in parallel, in chunks of about this size. */
  private static final int CHUNK_CHARS = 256 << 10;

  private static final int MAX_CHUNKS_IN_PROGRESS = 16;

  /** The common pool would clear each thread's unmarshaller and deflater whenever it is idle. */
  private static final Executor MAPPING_THREADS =
      Executors.newFixedThreadPool(
          Math.min(MAX_CHUNKS_IN_PROGRESS, Runtime.getRuntime().availableProcessors()),
          Thread.ofPlatform().name("gateway-mapping-", 0).daemon().factory());

  /**
   * Reads all of {@code input}, and calls {@code chargeBytes} for the memory that the result holds.
   *
   * @throws IllegalArgumentException unless only single transactions are invalid
   */
  public static PaymentFile read(
      InputStream input,
      Participants participants,
      int member,
      MessageCipher cipher,
      long expiresAtMs,
      IntConsumer chargeBytes) {
    try {
      Pacs008Reader reader = new Pacs008Reader(input);
      TransactionMapper mapper =
          new TransactionMapper(
              participants, member, cipher, expiresAtMs, reader.readGroupHeader());
      Long declaredCount = Longs.tryParse(Strings.nullToEmpty(mapper.getHeader().getNbOfTxs()));
      if (declaredCount == null) {
        throw new IllegalArgumentException("GrpHdr: element NbOfTxs is missing or not a number");
      }
      Checks.checkRange("NbOfTxs", declaredCount, 1, MAX_TRANSACTIONS);
      List<FileTransaction> transactions = new ChunkedMapping(mapper, chargeBytes).mapAll(reader);
      Checks.checkArgument(
          transactions.size() == declaredCount,
          "NbOfTxs is %d, but the message has %d transactions",
          declaredCount,
          transactions.size());
      return new PaymentFile(mapper.getHeader().getMsgId(), transactions);
    } catch (XMLStreamException e) {
      throw describeFailure(e);
    }
  }

  /** Returns whether the pacs.008 in {@code input} has the transaction of a payment's message. */
  public static boolean containsTransaction(InputStream input, Bytes message) {
    try {
      Pacs008Reader messageReader = new Pacs008Reader(new ByteArrayInputStream(message.toArray()));
      messageReader.readGroupHeader();
      String expected = messageReader.readTransaction();
      Pacs008Reader reader = new Pacs008Reader(input);
      reader.readGroupHeader();
      for (String xml = reader.readTransaction(); xml != null; xml = reader.readTransaction()) {
        if (xml.equals(expected)) {
          return true;
        }
      }
      return false;
    } catch (XMLStreamException e) {
      throw describeFailure(e);
    }
  }

  private static IllegalArgumentException describeFailure(XMLStreamException cause) {
    return new IllegalArgumentException(
        "invalid pacs.008: " + String.valueOf(cause.getMessage()).replaceAll("\\s+", " "), cause);
  }

  public List<Payment> listPayments() {
    return transactions.stream().map(FileTransaction::payment).filter(Objects::nonNull).toList();
  }

  /** Returns the keys of the invalid transactions, under which an earlier file may have paid. */
  public List<String> listRejectedKeys() {
    return transactions.stream()
        .filter(transaction -> transaction.payment() == null)
        .map(FileTransaction::key)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Maps transactions on other threads while the caller's thread reads further ones. */
  private static final class ChunkedMapping {
    private final TransactionMapper mapper;
    private final IntConsumer chargeBytes;
    private final List<FileTransaction> transactions = new ArrayList<>();
    private final Map<String, Integer> positionsByKey = new HashMap<>();
    private long memoryBytes;

    ChunkedMapping(TransactionMapper mapper, IntConsumer chargeBytes) {
      this.mapper = mapper;
      this.chargeBytes = chargeBytes;
    }

    List<FileTransaction> mapAll(Pacs008Reader reader) throws XMLStreamException {
      ArrayDeque<CompletableFuture<List<FileTransaction>>> chunks = new ArrayDeque<>();
      int readCount = 0;
      for (List<String> chunk = readChunk(reader); !chunk.isEmpty(); chunk = readChunk(reader)) {
        chunks.add(startChunk(readCount + 1, chunk));
        readCount += chunk.size();
        Checks.checkRange("number of transactions", readCount, 1, MAX_TRANSACTIONS);
        if (chunks.size() == MAX_CHUNKS_IN_PROGRESS) {
          chunks.remove().join().forEach(this::addTransaction);
        }
      }
      chunks.forEach(chunk -> chunk.join().forEach(this::addTransaction));
      return transactions;
    }

    private static List<String> readChunk(Pacs008Reader reader) throws XMLStreamException {
      List<String> chunk = new ArrayList<>();
      for (int charCount = 0; charCount < CHUNK_CHARS; charCount += chunk.getLast().length()) {
        String xml = reader.readTransaction();
        if (xml == null) {
          break;
        }
        chunk.add(xml);
      }
      return chunk;
    }

    private CompletableFuture<List<FileTransaction>> startChunk(
        int firstPosition, List<String> chunk) {
      return CompletableFuture.supplyAsync(
          () ->
              IntStream.range(0, chunk.size())
                  .mapToObj(i -> mapper.mapTransaction(firstPosition + i, chunk.get(i)))
                  .toList(),
          MAPPING_THREADS);
    }

    private void addTransaction(FileTransaction transaction) {
      int byteCount = TRANSACTION_OVERHEAD_BYTES + transaction.countBytes();
      memoryBytes += byteCount;
      Checks.checkArgument(
          memoryBytes <= MAX_MEMORY_BYTES,
          "the message needs over %d bytes of memory at transaction %d; split it",
          MAX_MEMORY_BYTES,
          transaction.position());
      chargeBytes.accept(byteCount);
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
  }
}
