package org.zinnia.tierlog.storage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * Maps a stream and a sequence to a height.
 *
 * <p>One file holds an entry for each block in which a stream advanced. An entry points to the
 * stream's previous entry, and jumps to an earlier one at a distance of 2^k - 1 entries: a
 * skew-binary list, in which a search reads O(log n) entries. The chain of jumps from the newest
 * entry stays in memory, so appending reads nothing.
 *
 * <p>The owner serialises all calls but {@link #findHeight}.
 */
final class StreamIndex implements Encodable {

  private static final long NO_ENTRY = -1;

  /** The end of a stream. It is immutable, so a search can start from it without a lock. */
  record Head(long nextSequence, Link newest) {}

  /** An entry on the chain of jumps, and how many of the stream's entries its own jump spans. */
  record Link(long entryIndex, long span, @Nullable Link jump) implements Encodable {
    static Link decode(Decoder in) {
      return new Link(in.readLong(), in.readLong(), in.readOptional(Link::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.writeLong(entryIndex).writeLong(span).writeOptional(jump);
    }
  }

  private record Entry(long height, long firstSequence, long previousIndex, long jumpIndex)
      implements Encodable {
    static final int BYTES = 4 * Long.BYTES;

    @Override
    public void encode(Encoder out) {
      out.writeLong(height).writeLong(firstSequence).writeLong(previousIndex).writeLong(jumpIndex);
    }
  }

  private final EntryFile file;
  private final Map<StreamId, Head> heads = new HashMap<>();

  StreamIndex(DamageReporter reporter, String fileName, long entryCount) {
    file = new EntryFile(reporter, fileName, Entry.BYTES, entryCount);
  }

  static StreamIndex decode(Decoder in, DamageReporter reporter, String fileName) {
    StreamIndex index = new StreamIndex(reporter, fileName, in.readLong());
    for (int remaining = in.readInt(); remaining > 0; remaining--) {
      index.heads.put(StreamId.decode(in), new Head(in.readLong(), Link.decode(in)));
    }
    return index;
  }

  EntryFile getFile() {
    return file;
  }

  @Nullable Head getHead(StreamId stream) {
    return heads.get(stream);
  }

  Map<StreamId, Long> getNextSequences() {
    Map<StreamId, Long> nextSequences = new TreeMap<>();
    heads.forEach((stream, head) -> nextSequences.put(stream, head.nextSequence()));
    return nextSequences;
  }

  void addBlock(long height, List<IndexedBlock.SequenceRange> ranges) {
    long firstEntryIndex = file.getEntryCount();
    for (IndexedBlock.SequenceRange range : ranges) {
      Head head = heads.get(range.stream());
      Link newest = head == null ? null : head.newest();
      if (newest == null || newest.entryIndex() < firstEntryIndex) {
        newest = appendEntry(height, range.firstSequence(), newest);
      }
      heads.put(range.stream(), new Head(range.endSequence(), newest));
    }
  }

  /** Finds the newest entry that starts at or below {@code sequence}, if there is one. */
  OptionalLong findHeight(Head head, long sequence) {
    Entry entry = readEntry(head.newest().entryIndex());
    while (entry.firstSequence() > sequence) {
      if (entry.previousIndex() < file.getFirstIndex()) {
        return OptionalLong.empty();
      }
      Entry target = findJumpTarget(entry);
      entry =
          target != null && target.firstSequence() > sequence
              ? target
              : readEntry(entry.previousIndex());
    }
    return OptionalLong.of(entry.height());
  }

  /** Returns the stream's next sequence after the block at {@code height}. */
  long findNextSequence(Head head, long height) {
    long nextSequence = head.nextSequence();
    for (long entryIndex = head.newest().entryIndex(); entryIndex >= file.getFirstIndex(); ) {
      Entry entry = readEntry(entryIndex);
      if (entry.height() <= height) {
        break;
      }
      nextSequence = entry.firstSequence();
      Entry target = findJumpTarget(entry);
      entryIndex =
          target != null && target.height() > height ? entry.jumpIndex() : entry.previousIndex();
    }
    return nextSequence;
  }

  /**
   * Returns null if there is none to read. A jump only shortens a search, so it must not need the
   * archive.
   */
  private @Nullable Entry findJumpTarget(Entry entry) {
    try {
      return entry.jumpIndex() < file.getFirstIndex() ? null : readEntry(entry.jumpIndex());
    } catch (HistoryUnavailableException _) {
      return null;
    }
  }

  /**
   * Returns the index of the first entry of a block above {@code height}. Any thread may call it.
   */
  long findFirstEntryAbove(long height) {
    return new Span(file.getFirstIndex() - 1, file.getEntryCount() - 1)
        .findFirstHeight(entryIndex -> readEntry(entryIndex).height() > height);
  }

  /** Gives up the entries below {@code entryIndex}, and the streams that have no later one. */
  void pruneBelow(long entryIndex) {
    heads.values().removeIf(head -> head.newest().entryIndex() < entryIndex);
    file.pruneBelow(entryIndex);
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(file.getEntryCount()).writeInt(heads.size());
    heads.forEach(
        (stream, head) -> out.write(stream).writeLong(head.nextSequence()).write(head.newest()));
  }

  private Link appendEntry(long height, long firstSequence, @Nullable Link previous) {
    long entryIndex = file.getEntryCount();
    Link link =
        previous != null && previous.jump() != null && previous.span() == previous.jump().span()
            ? new Link(entryIndex, 2 * previous.span() + 1, previous.jump().jump())
            : new Link(entryIndex, 1, previous);
    file.appendEntry(
        new Entry(height, firstSequence, getEntryIndex(previous), getEntryIndex(link.jump())));
    return link;
  }

  private Entry readEntry(long entryIndex) {
    Decoder in = file.readEntry(entryIndex);
    return new Entry(in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }

  private static long getEntryIndex(@Nullable Link link) {
    return link == null ? NO_ENTRY : link.entryIndex();
  }
}
