package org.zinnia.tierlog.lab.stage;

import java.util.List;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/** Says when a sampled instruction passed a point, in Unix milliseconds. */
record TraceEvent(InstructionId id, TracePoint point, long timeMs) implements Encodable {
  static final int BYTES = 26;
  private static final int VERSION = 1;
  private static final List<TracePoint> POINTS = List.of(TracePoint.values());

  static TraceEvent decode(Decoder decoder) {
    Checks.checkRange("trace version", decoder.readByte(), VERSION, VERSION);
    InstructionId id = new InstructionId(decoder.readInt(), decoder.readInt(), decoder.readLong());
    int pointIndex = decoder.readByte();
    Checks.checkRange("trace point", pointIndex, 0, POINTS.size() - 1);
    return new TraceEvent(id, POINTS.get(pointIndex), decoder.readLong());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeByte(VERSION).writeInt(id.member()).writeInt(id.stream()).writeLong(id.sequence());
    encoder.writeByte(POINTS.indexOf(point)).writeLong(timeMs);
  }
}
