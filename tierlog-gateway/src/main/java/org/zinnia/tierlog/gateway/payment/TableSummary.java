package org.zinnia.tierlog.gateway.payment;

import java.util.Map;
import java.util.TreeMap;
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
 */
record TableSummary(String owner, Map<Long, Long> nextSequences, Map<Long, Long> rowCounts)
    implements Encodable {
  private static final int MAX_OWNER_BYTES = 256;

  static TableSummary createEmpty(String owner) {
    return new TableSummary(owner, new TreeMap<>(), new TreeMap<>());
  }

  static TableSummary decode(Decoder decoder) {
    return new TableSummary(
        decoder.readString(MAX_OWNER_BYTES), decodeMap(decoder), decodeMap(decoder));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeString(owner);
    encodeMap(encoder, nextSequences);
    encodeMap(encoder, rowCounts);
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
