package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import java.util.Optional;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The record that a writer orders once its key table is complete and durable, and before it signs a
 * payment. Each identifier up to those of the next such record is that writer's, and the stream's
 * counter shows whether there is a next one, even after pruning.
 *
 * @param sequence on {@link StreamSet#START_STREAM}
 * @param firstSequences the writer's first sequence on each writable stream
 */
public record WriterStart(long sequence, long index, long logTerm, List<Long> firstSequences)
    implements Encodable {
  static final int PAYLOAD_BYTES =
      Long.BYTES + Integer.BYTES + StreamSet.WRITABLE_STREAM_COUNT * Long.BYTES;

  /** Returns the payload of the record that starts a writer after all that {@code table} covers. */
  static Bytes encodePayload(int member, long logTerm, KeyTable table) {
    return new Encoder()
        .writeLong(logTerm)
        .writeList(
            StreamSet.createWritable(member).getStreams(),
            (out, stream) -> out.writeLong(table.getNextSequence(stream)))
        .toBytes();
  }

  /** Returns empty unless {@code entry} is such a record. The row's digest is its payload. */
  static Optional<KeyTable.Row> createRow(LogEntry entry) {
    return Optional.of(entry)
        .filter(_ -> entry.id().stream() == StreamSet.START_STREAM)
        .flatMap(_ -> GatewayRecord.parseStartPayload(entry.instruction()))
        .map(
            payload ->
                new KeyTable.Row(
                    formatKey(entry.id().sequence()),
                    new SavedPayment(entry.id(), entry.index(), payload),
                    false));
  }

  /** Returns empty unless {@code row} is from {@link #createRow}. */
  static Optional<WriterStart> parseRow(SavedPayment row) {
    if (row.id().stream() != StreamSet.START_STREAM || row.digest().getLength() != PAYLOAD_BYTES) {
      return Optional.empty();
    }
    return Optional.of(decodePayload(row.id().sequence(), row.index(), new Decoder(row.digest())));
  }

  static WriterStart decode(Decoder decoder) {
    return decodePayload(decoder.readLong(), decoder.readLong(), decoder);
  }

  private static WriterStart decodePayload(long sequence, long index, Decoder decoder) {
    return new WriterStart(
        sequence,
        index,
        decoder.readLong(),
        decoder.readList(StreamSet.WRITABLE_STREAM_COUNT, Decoder::readLong));
  }

  /** No caller's key has an outer space. */
  private static String formatKey(long sequence) {
    return " start " + sequence;
  }

  long getFirstSequence(int stream) {
    return firstSequences.get(stream - StreamSet.FIRST_GATEWAY_STREAM);
  }

  /** Returns whether no recovery plan has given up this record. */
  boolean isKeptIn(LogAccess log) {
    return index < log.getTermEndIndex(logTerm);
  }

  /**
   * Returns, for each writable stream, a sequence below which no record that was ordered before
   * this call is a later writer's. It blocks.
   *
   * @param table one of the present log
   */
  StreamEnds findOwnedEnds(LogAccess log, int member, KeyTable table) {
    log.refreshFloor().join();
    long startCount = log.getNextSequences(List.of(StreamSet.START_STREAM)).join().getFirst();
    if (!isKeptIn(log) || startCount <= sequence) {
      return _ -> 0;
    }
    if (startCount == sequence + 1) {
      return _ -> Long.MAX_VALUE;
    }
    String key = formatKey(sequence + 1);
    return Optional.ofNullable(table.findPayments(List.of(key)).get(key))
            .or(
                () ->
                    log.findEntry(new InstructionId(member, StreamSet.START_STREAM, sequence + 1))
                        .join()
                        .flatMap(WriterStart::createRow)
                        .map(KeyTable.Row::saved))
            .flatMap(WriterStart::parseRow)
            .orElse(this)
        ::getFirstSequence;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeLong(sequence).writeLong(index).writeLong(logTerm);
    encoder.writeList(firstSequences, Encoder::writeLong);
  }

  /** An exclusive sequence for each writable stream. */
  @FunctionalInterface
  interface StreamEnds {
    long getEndSequence(int stream);
  }
}
