package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.Checks;

/**
 * The streams that one gateway instance writes. Idempotency keys are unique within them.
 *
 * @param window a process signs sequence {@code s} of a stream only when it has verified all
 *     sequences up to {@code s - window}. {@link StreamFence} relies on every predecessor having
 *     used the same value, so it is part of the record format.
 */
public record StreamSet(int member, int firstStream, int streamCount, int window) {
  public static final int INSTANCE_COUNT = 32;

  /** The streams from here to 511 are reserved for gateways. */
  private static final int FIRST_GATEWAY_STREAM = 256;

  private static final int STREAMS_PER_INSTANCE = 8;

  /** All streams together then hold 2.2 s of traffic at 30,000 payments/s. */
  private static final int WINDOW = 8192;

  public static StreamSet forInstance(int member, int instance) {
    Checks.checkRange("instance", instance, 0, INSTANCE_COUNT - 1);
    return new StreamSet(
        member,
        FIRST_GATEWAY_STREAM + instance * STREAMS_PER_INSTANCE,
        STREAMS_PER_INSTANCE,
        WINDOW);
  }

  /** Returns whether {@code stream} belongs to some instance. */
  public static boolean isGatewayStream(int stream) {
    return stream >= FIRST_GATEWAY_STREAM
        && stream < FIRST_GATEWAY_STREAM + INSTANCE_COUNT * STREAMS_PER_INSTANCE;
  }

  List<Integer> getStreams() {
    return IntStream.range(firstStream, firstStream + streamCount).boxed().toList();
  }

  InstructionId createId(int stream, long sequence) {
    return new InstructionId(member, stream, sequence);
  }
}
