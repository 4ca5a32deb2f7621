package org.zinnia.tierlog.protocol.log;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/** One of a member's FIFO streams. A stream and a sequence number identify an instruction. */
public record StreamId(int member, int stream) implements Encodable, Comparable<StreamId> {
  public static final int FIRST_GATEWAY_STREAM = 256;
  public static final int LAST_GATEWAY_STREAM = 511;

  /**
   * Each record of this stream starts a writer generation on the member's other gateway streams, so
   * its next sequence is their current generation.
   */
  public static final int GENERATION_STREAM = LAST_GATEWAY_STREAM;

  public StreamId {
    Checks.checkRange("member", member, 0, Limits.MAX_MEMBERS - 1);
    Checks.checkRange("stream", stream, 0, Limits.MAX_STREAMS_PER_MEMBER - 1);
  }

  public static boolean isGatewayStream(int stream) {
    return stream >= FIRST_GATEWAY_STREAM && stream <= LAST_GATEWAY_STREAM;
  }

  /** Returns the {@link #GENERATION_STREAM} of this stream's member. */
  public StreamId getGenerationStream() {
    return new StreamId(member, GENERATION_STREAM);
  }

  public static StreamId decode(Decoder decoder) {
    return new StreamId(decoder.readInt(), decoder.readInt());
  }

  @Override
  public int compareTo(StreamId other) {
    return member != other.member ? member - other.member : stream - other.stream;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StreamId that && member == that.member && stream == that.stream;
  }

  @Override
  public int hashCode() {
    return stream * Limits.MAX_MEMBERS + member;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(member).writeInt(stream);
  }
}
