package org.zinnia.tierlog.gateway.payment;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * What a {@link RocksKeyTable} claims to hold. It is one value, replaced by every write.
 *
 * @param owner the cluster and the member
 * @param nextSequences by stream
 * @param writeCount how many writes the table has had, including that of this summary
 */
record TableSummary(
    String owner,
    Map<Long, Long> nextSequences,
    long writeCount,
    long cutoffMs,
    Optional<TableAnchor> anchor,
    Optional<KeyGap> gap)
    implements Encodable {
  static final int MAX_OWNER_BYTES = 256;

  static TableSummary decode(Decoder decoder) {
    return new TableSummary(
        decoder.readString(MAX_OWNER_BYTES),
        decodeMap(decoder),
        decoder.readLong(),
        decoder.readLong(),
        decoder.readList(1, TableAnchor::decode).stream().findAny(),
        decoder.hasRemaining() ? Optional.of(KeyGap.decode(decoder)) : Optional.empty());
  }

  boolean coversRecord(InstructionId id) {
    return id.sequence() < getNextSequence(id.stream());
  }

  /** Like {@link #coversRecord}, but false for a skipped record. */
  boolean hasReadRecord(InstructionId id) {
    return coversRecord(id) && gap.stream().noneMatch(skipped -> skipped.containsRecord(id));
  }

  long getNextSequence(int stream) {
    return nextSequences.getOrDefault((long) stream, 0L);
  }

  static Map<Long, Long> decodeMap(Decoder decoder) {
    Map<Long, Long> map = new TreeMap<>();
    for (int count = decoder.readInt(); count > 0; count--) {
      map.put(decoder.readLong(), decoder.readLong());
    }
    return map;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeString(owner).writeInt(nextSequences.size());
    nextSequences.forEach((stream, sequence) -> encoder.writeLong(stream).writeLong(sequence));
    encoder
        .writeLong(writeCount)
        .writeLong(cutoffMs)
        .writeList(anchor.stream().toList(), Encoder::write);
    gap.ifPresent(encoder::write);
  }
}
