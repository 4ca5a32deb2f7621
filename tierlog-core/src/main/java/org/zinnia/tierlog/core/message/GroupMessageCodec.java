package org.zinnia.tierlog.core.message;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupBroadcast;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupReport;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;

/**
 * Encodes the fields of the messages that pass through a hub. A map is a list in ascending order of
 * members. A report omits each lane status that equals the previous member's.
 */
final class GroupMessageCodec {
  private GroupMessageCodec() {}

  static void writeBroadcast(GroupBroadcast m, Encoder out) {
    out.writeInt(m.leader())
        .writeInt(m.hub())
        .writeList(m.members(), Encoder::writeInt)
        .write(m.message())
        .writeFixedBytes(m.signature());
  }

  static GroupBroadcast readBroadcast(Decoder in) {
    return new GroupBroadcast(
        in.readInt(),
        in.readInt(),
        in.readList(Limits.MAX_MEMBERS, Decoder::readInt),
        EngineMessage.decode(in),
        in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
  }

  static void writeReport(GroupReport m, Encoder out) {
    out.write(m.engine());
    writeByMember(out, m.votes(), EngineMessage.Vote::encodeFields);
    writeByMember(out, m.statuses(), new StatusSequence()::writeStatus);
  }

  static GroupReport readReport(Decoder in) {
    return new GroupReport(
        EngineId.decode(in),
        readByMember(in, EngineMessage.Vote::decodeFields),
        readByMember(in, new StatusSequence()::readStatus));
  }

  private static <T> void writeByMember(
      Encoder out, Map<Integer, T> values, BiConsumer<T, Encoder> writer) {
    out.writeList(
        new TreeMap<>(values).entrySet(),
        (_, entry) -> writer.accept(entry.getValue(), out.writeInt(entry.getKey())));
  }

  private static <T> Map<Integer, T> readByMember(Decoder in, Function<Decoder, T> reader) {
    NavigableMap<Integer, T> values = new TreeMap<>();
    for (Map.Entry<Integer, T> entry :
        in.readList(Limits.MAX_MEMBERS, _ -> Map.entry(in.readInt(), reader.apply(in)))) {
      if (values.ceilingKey(entry.getKey()) != null) {
        throw new DecodeException(
            "member " + entry.getKey() + " is out of order in a group report");
      }
      values.put(entry.getKey(), entry.getValue());
    }
    return values;
  }

  /** Encodes each status as its difference from the previous one. */
  private static final class StatusSequence {
    private List<LaneStatus> previous = List.of();

    void writeStatus(OrderingMessage.Status status, Encoder out) {
      List<LaneStatus> lanes = status.lanes();
      out.write(status.engine()).writeLong(status.executedHeight()).writeInt(status.digestTag());
      out.writeList(
          IntStream.range(0, lanes.size()).boxed().toList(),
          (_, lane) ->
              out.writeOptional(isRepeated(lane, lanes.get(lane)) ? null : lanes.get(lane)));
      previous = lanes;
    }

    OrderingMessage.Status readStatus(Decoder in) {
      EngineId engine = EngineId.decode(in);
      long executedHeight = in.readLong();
      int digestTag = in.readInt();
      Iterator<Integer> laneIndexes = IntStream.range(0, Limits.MAX_COMMITTEES).iterator();
      previous = in.readList(Limits.MAX_COMMITTEES, _ -> readLane(in, laneIndexes.next()));
      return new OrderingMessage.Status(engine, executedHeight, digestTag, previous);
    }

    private LaneStatus readLane(Decoder in, int lane) {
      LaneStatus status = in.readOptional(LaneStatus::decode);
      if (status == null ? lane >= previous.size() : isRepeated(lane, status)) {
        throw new DecodeException(
            "the status of lane "
                + lane
                + " is not omitted exactly if it repeats the previous one");
      }
      return status == null ? previous.get(lane) : status;
    }

    private boolean isRepeated(int lane, LaneStatus status) {
      return lane < previous.size() && status.equals(previous.get(lane));
    }
  }
}
