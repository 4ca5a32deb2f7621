package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BelowHorizonException;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The indexes of one {@link Span}. Thread-safe: a block becomes visible in all of them at once, and
 * no lock is held during a read from the disk.
 */
final class SpanIndex implements Encodable {
  private static final String HEIGHTS_FILE = "heights.index";
  static final String NODES_FILE = "log-nodes.index";
  private static final String STREAMS_FILE = "streams.index";

  /** The base at the creation, which names the files and their first entries. */
  private final SpanBase origin;

  private final EntryFile heights;
  private final AccumulatorFile nodes;
  private final StreamIndex streams;
  private HeightEntry lastEntry;
  private volatile SpanBase base;

  /** Creates the indexes of an empty span. */
  SpanIndex(DamageReporter reporter, SpanBase base) {
    this.origin = base;
    this.base = base;
    heights = new EntryFile(reporter, base.getFileName(HEIGHTS_FILE), HeightEntry.BYTES, 0);
    lastEntry = base.entry();
    nodes = createNodes(reporter, base, base.logAccumulator());
    streams = new StreamIndex(reporter, base.getFileName(STREAMS_FILE), 0);
  }

  /** Restores what {@link #encode} wrote. */
  SpanIndex(DamageReporter reporter, Decoder in) {
    origin = SpanBase.decode(in);
    base = origin;
    heights =
        new EntryFile(reporter, base.getFileName(HEIGHTS_FILE), HeightEntry.BYTES, in.readLong());
    lastEntry = HeightEntry.decode(in);
    nodes = createNodes(reporter, base, MerkleAccumulator.decode(in));
    streams = StreamIndex.decode(in, reporter, base.getFileName(STREAMS_FILE));
  }

  @Override
  public synchronized void encode(Encoder out) {
    out.write(origin).writeLong(heights.getEntryCount()).write(lastEntry);
    out.write(nodes.getLatestAccumulator()).write(streams);
  }

  SpanBase getBase() {
    return base;
  }

  SpanBase getOrigin() {
    return origin;
  }

  long findFirstStreamEntryAbove(long height) {
    return streams.findFirstEntryAbove(height);
  }

  /** Gives up the blocks up to {@code newBase}. A span that ends below it continues from there. */
  synchronized void pruneTo(SpanBase newBase, long firstStreamEntry) {
    if (newBase.height() >= getEndHeight()) {
      lastEntry = newBase.entry();
    }
    base = newBase;
    heights.pruneBelow(newBase.height() - origin.height());
    nodes.pruneTo(newBase.logAccumulator());
    streams.pruneBelow(firstStreamEntry);
  }

  AccumulatorFile getNodes() {
    return nodes;
  }

  List<EntryFile> getFiles() {
    return List.of(heights, nodes.getFile(), streams.getFile());
  }

  synchronized void addBlock(IndexedBlock block) {
    if (block.leaf() != null) {
      nodes.appendLeaf(block.leaf());
    }
    streams.addBlock(getEndHeight() + 1, block.ranges());
    lastEntry = new HeightEntry(block.position(), block.logSize(), nodes.getLeafCount());
    heights.appendEntry(lastEntry);
  }

  synchronized long getEndHeight() {
    return origin.height() + heights.getEntryCount();
  }

  synchronized HeightEntry getLastEntry() {
    return lastEntry;
  }

  synchronized Map<StreamId, Long> getNextSequences() {
    Map<StreamId, Long> nextSequences = new TreeMap<>(base.nextSequences());
    nextSequences.putAll(streams.getNextSequences());
    return nextSequences;
  }

  /** Returns the next sequence of each stream after the block at {@code height}. */
  Map<StreamId, Long> readNextSequences(long height) {
    Map<StreamId, Long> nextSequences = getNextSequences();
    nextSequences.replaceAll(
        (stream, latest) -> {
          StreamIndex.Head head = getHead(stream);
          return head == null ? latest : streams.findNextSequence(head, height);
        });
    nextSequences.values().removeIf(sequence -> sequence == 0);
    return nextSequences;
  }

  long getNextSequence(StreamId stream) {
    StreamIndex.Head head = getHead(stream);
    return head == null ? base.getNextSequence(stream) : head.nextSequence();
  }

  /** Reads the entry of a height that is at least the base's. */
  HeightEntry readEntry(long height) {
    if (height > getEndHeight()) {
      throw new HistoryUnavailableException("block " + height);
    }
    SpanBase current = base;
    if (height < current.height()) {
      throw new BelowHorizonException("block " + height);
    }
    return height == current.height()
        ? current.entry()
        : HeightEntry.decode(heights.readEntry(height - origin.height() - 1));
  }

  /** Returns the index of a block's leaf in both accumulators, or none for an empty block. */
  OptionalLong findLeafIndex(long height) {
    long leafCount = readEntry(height).leafCount();
    return height > base.height() && leafCount > readEntry(height - 1).leafCount()
        ? OptionalLong.of(leafCount - 1)
        : OptionalLong.empty();
  }

  long getLeafIndex(long height) {
    return findLeafIndex(height)
        .orElseThrow(
            () -> new IllegalArgumentException("the block at height " + height + " is empty"));
  }

  /** Returns none unless a block of this span ordered the log index {@code index}. */
  OptionalLong findHeightByIndex(long index) {
    if (index < base.entry().logSize() || index >= getLastEntry().logSize()) {
      return OptionalLong.empty();
    }
    // The range doubles from the end, so that a recent index needs no archived entry.
    long endHeight = getEndHeight();
    long length = 1;
    while (endHeight - length > base.height() && readEntry(endHeight - length).logSize() > index) {
      endHeight -= length;
      length *= 2;
    }
    return OptionalLong.of(
        new Span(Math.max(base.height(), endHeight - length), endHeight)
            .findFirstHeight(height -> readEntry(height).logSize() > index));
  }

  /** Returns none unless a block of this span ordered the instruction. */
  OptionalLong findHeightBySequence(StreamId stream, long sequence) {
    StreamIndex.Head head = getHead(stream);
    return head == null
            || sequence < base.getNextSequence(stream)
            || sequence >= head.nextSequence()
        ? OptionalLong.empty()
        : streams.findHeight(head, sequence);
  }

  private synchronized StreamIndex.@Nullable Head getHead(StreamId stream) {
    return streams.getHead(stream);
  }

  private static AccumulatorFile createNodes(
      DamageReporter reporter, SpanBase base, MerkleAccumulator accumulator) {
    return new AccumulatorFile(
        reporter, base.getFileName(NODES_FILE), base.logAccumulator(), accumulator);
  }
}
