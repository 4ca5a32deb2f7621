package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/** A set of block heights, kept as ranges. */
final class HeightRanges implements Encodable {
  /** The end height of each range by its base height, which it excludes. No two are adjacent. */
  private final NavigableMap<Long, Long> ranges = new TreeMap<>();

  void decodeRanges(Decoder in) {
    for (int remaining = in.readInt(); remaining > 0; remaining--) {
      ranges.put(in.readLong(), in.readLong());
    }
  }

  @Override
  public void encode(Encoder out) {
    out.writeList(
        listRanges(),
        (encoder, range) -> encoder.writeLong(range.baseHeight()).writeLong(range.endHeight()));
  }

  List<Span> listRanges() {
    return ranges.entrySet().stream()
        .map(range -> new Span(range.getKey(), range.getValue()))
        .toList();
  }

  boolean containsHeight(long height) {
    Map.Entry<Long, Long> range = ranges.lowerEntry(height);
    return range != null && height <= range.getValue();
  }

  /** Adds a range that is not empty. */
  void addRange(Span range) {
    Map.Entry<Long, Long> first = ranges.floorEntry(range.baseHeight());
    Map.Entry<Long, Long> last = ranges.floorEntry(range.endHeight());
    long baseHeight =
        first != null && first.getValue() >= range.baseHeight()
            ? first.getKey()
            : range.baseHeight();
    long endHeight = Math.max(range.endHeight(), last == null ? 0 : last.getValue());
    ranges.subMap(baseHeight, endHeight).clear();
    ranges.put(baseHeight, endHeight);
  }

  void removeHeight(long height) {
    removeRange(new Span(height - 1, height));
  }

  void removeRange(Span removed) {
    for (Map.Entry<Long, Long> range = ranges.lowerEntry(removed.endHeight());
        range != null && Math.min(range.getValue(), removed.endHeight()) > removed.baseHeight();
        range = ranges.lowerEntry(range.getKey())) {
      ranges.remove(range.getKey());
      if (range.getKey() < removed.baseHeight()) {
        ranges.put(range.getKey(), removed.baseHeight());
      }
      if (removed.endHeight() < range.getValue()) {
        ranges.put(removed.endHeight(), range.getValue());
      }
    }
  }
}
