package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * Consecutive streams of a member's gateways.
 *
 * @param window how many payments the writer keeps in flight on each stream at most
 */
public record StreamSet(int member, int firstStream, int streamCount, int window) {
  /** The last stream that is reserved for gateways. Its last record names the writer. */
  public static final int GENERATION_STREAM = StreamId.GENERATION_STREAM;

  /** Holds each {@link WriterStart}. */
  static final int START_STREAM = GENERATION_STREAM - 2;

  static final int FIRST_GATEWAY_STREAM = StreamId.FIRST_GATEWAY_STREAM;
  static final int WRITABLE_STREAM_COUNT = 8;

  /** All streams together then hold 2.2 s of traffic at 30,000 payments/s. */
  private static final int WINDOW = 8192;

  public static boolean isGatewayStream(int stream) {
    return StreamId.isGatewayStream(stream);
  }

  /** Returns the streams to which the member's writer submits payments. */
  static StreamSet createWritable(int member) {
    return new StreamSet(member, FIRST_GATEWAY_STREAM, WRITABLE_STREAM_COUNT, WINDOW);
  }

  /** Returns all streams that can hold the member's idempotency keys. */
  static StreamSet createReserved(int member) {
    return new StreamSet(
        member, FIRST_GATEWAY_STREAM, GENERATION_STREAM + 1 - FIRST_GATEWAY_STREAM, WINDOW);
  }

  /**
   * Returns whether a record of {@code stream} can hold a key. Release 0.1.0 also paid on other
   * groups of eight streams than the writable one, but only after it had claimed all eight.
   */
  static boolean mayHoldKeys(int stream, IntToLongFunction nextSequences) {
    int group = stream - stream % WRITABLE_STREAM_COUNT;
    return isWritable(stream) || countUsedInGroup(group, nextSequences) == WRITABLE_STREAM_COUNT;
  }

  static boolean isWritable(int stream) {
    return stream < FIRST_GATEWAY_STREAM + WRITABLE_STREAM_COUNT;
  }

  static long countUsedInGroup(int firstStream, IntToLongFunction nextSequences) {
    return IntStream.range(firstStream, firstStream + WRITABLE_STREAM_COUNT)
        .filter(stream -> nextSequences.applyAsLong(stream) > 0)
        .count();
  }

  List<Integer> getStreams() {
    return IntStream.range(firstStream, firstStream + streamCount).boxed().toList();
  }

  /** Returns {@link LogAccess#getNextSequences} by stream. It blocks. */
  Map<Integer, Long> fetchNextSequences(LogAccess log) {
    List<Long> sequences = log.getNextSequences(getStreams()).join();
    Map<Integer, Long> nextSequences = new TreeMap<>();
    for (int i = 0; i < sequences.size(); i++) {
      nextSequences.put(firstStream + i, sequences.get(i));
    }
    return nextSequences;
  }

  InstructionId createId(int stream, long sequence) {
    return new InstructionId(member, stream, sequence);
  }
}
