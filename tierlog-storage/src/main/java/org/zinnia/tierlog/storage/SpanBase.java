package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The state that a span's indexes and outcomes continue from: the genesis, a snapshot's, or a
 * {@link SpanStart}, whose {@code logAccumulator} is that below its missing blocks.
 */
record SpanBase(
    long height,
    HeightEntry entry,
    MerkleAccumulator logAccumulator,
    MerkleAccumulator outcomeAccumulator,
    Map<StreamId, Long> nextSequences)
    implements Encodable {
  static final SpanBase GENESIS =
      new SpanBase(
          0, new HeightEntry(0, 0, 0), MerkleAccumulator.EMPTY, MerkleAccumulator.EMPTY, Map.of());

  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{1,18})-.+");

  static SpanBase create(long position, CertifiedSnapshot snapshot) {
    long logSize = snapshot.block().getBlock().checkpoint().logSize();
    return new SpanBase(
        snapshot.block().getHeight(),
        new HeightEntry(position, logSize, snapshot.logAccumulator().leafCount()),
        snapshot.logAccumulator(),
        snapshot.outcomeAccumulator(),
        snapshot.nextSequences());
  }

  static SpanBase create(long position, SpanStart start) {
    long logSize = start.block().getBlock().checkpoint().logSize();
    long leafCount = start.previousAccumulator().leafCount() + start.missingLeaves().size();
    return new SpanBase(
        start.block().getHeight(),
        new HeightEntry(position, logSize, leafCount),
        start.previousAccumulator(),
        MerkleAccumulator.EMPTY,
        start.nextSequences());
  }

  static SpanBase decode(Decoder in) {
    return new SpanBase(
        in.readLong(),
        HeightEntry.decode(in),
        MerkleAccumulator.decode(in),
        MerkleAccumulator.decode(in),
        LogTip.decodeSequences(in));
  }

  /** Returns the base height of the span that a file belongs to, which is 0 for any other file. */
  static long parseBaseHeight(String fileName) {
    Matcher matcher = FILE_NAME.matcher(fileName);
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
  }

  /** Returns the base height of each span that has a file of {@code kind}, in ascending order. */
  static List<Long> listBaseHeights(Disk disk, String kind) {
    return disk.listFiles().stream()
        .filter(name -> name.equals(getFileName(parseBaseHeight(name), kind)))
        .map(SpanBase::parseBaseHeight)
        .sorted()
        .toList();
  }

  /** Returns the name of this span's file of one kind, such as "heights.index". */
  String getFileName(String kind) {
    return getFileName(height, kind);
  }

  static String getFileName(long height, String kind) {
    return height == 0 ? kind : height + "-" + kind;
  }

  /** Returns false for a {@link SpanStart}, which has at least one leaf and no outcomes. */
  boolean hasState() {
    return outcomeAccumulator.leafCount() == entry.leafCount();
  }

  long getNextSequence(StreamId stream) {
    return nextSequences.getOrDefault(stream, 0L);
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(height).write(entry).write(logAccumulator).write(outcomeAccumulator);
    LogTip.encodeSequences(out, nextSequences);
  }
}
