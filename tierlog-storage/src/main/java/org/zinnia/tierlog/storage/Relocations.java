package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The new positions of the commit records of indexed blocks that were appended again after damage.
 * The heap holds one element for each run of consecutive heights. One thread at a time adds
 * positions; any thread reads.
 */
final class Relocations implements Encodable {
  private static final String FILE_NAME = "relocations.index";

  /** The positions of the blocks above {@code baseHeight} start at entry {@code firstIndex}. */
  private record Extent(long baseHeight, long endHeight, long firstIndex) implements Encodable {
    static Extent decode(Decoder in) {
      return new Extent(in.readLong(), in.readLong(), in.readLong());
    }

    @Override
    public void encode(Encoder out) {
      out.writeLong(baseHeight).writeLong(endHeight).writeLong(firstIndex);
    }
  }

  private final EntryFile file;

  /** Immutable. A later extent overrides an earlier one. */
  private volatile List<Extent> extents;

  Relocations(DamageReporter reporter) {
    file = new EntryFile(reporter, FILE_NAME, Long.BYTES, 0);
    extents = List.of();
  }

  /** Restores what {@link #encode} wrote. */
  Relocations(DamageReporter reporter, Decoder in) {
    file = new EntryFile(reporter, FILE_NAME, Long.BYTES, in.readLong());
    extents = in.readList(Integer.MAX_VALUE, Extent::decode);
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(file.getEntryCount()).writeList(extents);
  }

  /** Returns the file once it has an entry. */
  Stream<EntryFile> streamFiles() {
    return extents.isEmpty() ? Stream.empty() : Stream.of(file);
  }

  void addPosition(long height, long position) {
    Extent added = new Extent(height - 1, height, file.appendEntry(out -> out.writeLong(position)));
    List<Extent> next = new ArrayList<>(extents);
    if (!next.isEmpty() && next.getLast().endHeight() == height - 1) {
      Extent last = next.removeLast();
      added = new Extent(last.baseHeight(), height, last.firstIndex());
    }
    next.add(added);
    extents = List.copyOf(next);
  }

  OptionalLong findPosition(long height) {
    for (Extent extent : extents.reversed()) {
      if (extent.baseHeight() < height && height <= extent.endHeight()) {
        return OptionalLong.of(
            file.readEntry(extent.firstIndex() + height - extent.baseHeight() - 1).readLong());
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the heights after which the positions of commit records may decrease. */
  Stream<Long> streamEdgeHeights() {
    return extents.stream().flatMap(extent -> Stream.of(extent.baseHeight(), extent.endHeight()));
  }
}
