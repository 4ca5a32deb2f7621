package org.zinnia.tierlog.gateway.payment;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * What a {@link RocksKeyTable} claims to hold. It is one value, replaced by every write, so the
 * sequences that it covers never survive without the row counts that verify them.
 *
 * @param owner the cluster and the member
 * @param nextSequences by stream; mutable
 * @param rowCounts by the end of the generation in ms; mutable
 * @param retentionMs 0 in a table of a version before 0.3.0, which has none of the later fields
 */
record TableSummary(
    String owner,
    Map<Long, Long> nextSequences,
    Map<Long, Long> rowCounts,
    long retentionMs,
    long cutoffMs,
    Optional<TableAnchor> anchor)
    implements Encodable {
  private static final int MAX_OWNER_BYTES = 256;

  static TableSummary createEmpty(String owner, long retentionMs) {
    return new TableSummary(
        owner, new TreeMap<>(), new TreeMap<>(), retentionMs, Long.MIN_VALUE, Optional.empty());
  }

  static TableSummary parse(Bytes value) {
    return Decoder.decodeAll(
        value,
        decoder -> {
          String owner = decoder.readString(MAX_OWNER_BYTES);
          Map<Long, Long> nextSequences = decodeMap(decoder);
          Map<Long, Long> rowCounts = decodeMap(decoder);
          return decoder.getOffset() == value.getLength()
              ? new TableSummary(
                  normalizeDigits(owner),
                  nextSequences,
                  rowCounts,
                  0,
                  Long.MIN_VALUE,
                  Optional.empty())
              : new TableSummary(
                  owner,
                  nextSequences,
                  rowCounts,
                  decoder.readLong(),
                  decoder.readLong(),
                  decoder.readList(1, TableAnchor::decode).stream().findAny());
        });
  }

  TableSummary withCutoff(long newCutoffMs) {
    return new TableSummary(owner, nextSequences, rowCounts, retentionMs, newCutoffMs, anchor);
  }

  TableSummary withAnchor(TableAnchor newAnchor) {
    return new TableSummary(
        owner, nextSequences, rowCounts, retentionMs, cutoffMs, Optional.of(newAnchor));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeString(owner);
    encodeMap(encoder, nextSequences);
    encodeMap(encoder, rowCounts);
    encoder
        .writeLong(retentionMs)
        .writeLong(cutoffMs)
        .writeList(anchor.stream().toList(), Encoder::write);
  }

  /** Versions before 0.3.0 wrote the member's number in the digits of the host's locale. */
  private static String normalizeDigits(String owner) {
    return Pattern.compile("\\p{Nd}")
        .matcher(owner)
        .replaceAll(digit -> Integer.toString(Integer.parseInt(digit.group())));
  }

  private static Map<Long, Long> decodeMap(Decoder decoder) {
    Map<Long, Long> map = new TreeMap<>();
    for (int count = decoder.readInt(); count > 0; count--) {
      map.put(decoder.readLong(), decoder.readLong());
    }
    return map;
  }

  private static void encodeMap(Encoder encoder, Map<Long, Long> map) {
    encoder.writeInt(map.size());
    map.forEach((key, value) -> encoder.writeLong(key).writeLong(value));
  }
}
