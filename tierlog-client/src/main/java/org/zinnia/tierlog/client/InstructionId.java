package org.zinnia.tierlog.client;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.log.StreamId;

/** Names an instruction. The log holds at most one instruction for each identifier, for ever. */
public record InstructionId(int member, int stream, long sequence) {
  public InstructionId {
    Checks.checkRange("member", member, 0, Limits.MAX_MEMBERS - 1);
    Checks.checkRange("stream", stream, 0, Limits.MAX_STREAMS_PER_MEMBER - 1);
    Checks.checkRange("sequence", sequence, 0, Limits.MAX_COUNTER);
  }

  InstructionId(StreamId stream, long sequence) {
    this(stream.member(), stream.stream(), sequence);
  }

  /** Parses {@code member:stream:sequence}. */
  public static InstructionId parse(String text) {
    Checks.checkArgument(
        text.matches("[0-9]{1,9}:[0-9]{1,9}:[0-9]{1,18}"),
        "identifier is \"%s\", expected member:stream:sequence",
        text);
    String[] fields = text.split(":", -1);
    return new InstructionId(
        Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), Long.parseLong(fields[2]));
  }

  StreamId getStreamId() {
    return new StreamId(member, stream);
  }

  @Override
  public String toString() {
    return member + ":" + stream + ":" + sequence;
  }
}
