package org.zinnia.tierlog.gateway.payment;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The pruned, lost or {@link UnreadableRecords unreadable} records that a {@link KeyTable} has
 * skipped. They may hold any key but two sorts: one that is dated too late for a writer to have
 * accepted it then, and one that starts with a random prefix that was drawn afterwards.
 *
 * @param ranges disjoint
 * @param prefixesByIndex the prefixes that records have announced
 * @param droppedPrefixes those whose record a recovery plan may have dropped, each with an index
 *     below which no record has it. They are not announced, since a successor may lack them
 */
public record KeyGap(
    List<SkippedRange> ranges,
    ImmutableSortedMap<Long, String> prefixesByIndex,
    Map<String, Long> droppedPrefixes)
    implements Encodable {
  /** That of the first two groups of a UUID with their hyphens, so that a UETR can have it. */
  static final int PREFIX_LENGTH = 14;

  /**
   * Consecutive records of one stream.
   *
   * @param endIndex above the index of each record
   * @param endTimeMs not before the time of any record's block
   */
  public record SkippedRange(
      long stream, long firstSequence, long endSequence, long endIndex, long endTimeMs)
      implements Encodable {
    private static SkippedRange decode(Decoder decoder) {
      return new SkippedRange(
          decoder.readLong(),
          decoder.readLong(),
          decoder.readLong(),
          decoder.readLong(),
          decoder.readLong());
    }

    private Range<Long> getSequences() {
      return Range.closedOpen(firstSequence, endSequence);
    }

    private Stream<SkippedRange> intersectWith(RangeSet<Long> sequences) {
      return sequences.subRangeSet(getSequences()).asRanges().stream()
          .map(
              part ->
                  new SkippedRange(
                      stream, part.lowerEndpoint(), part.upperEndpoint(), endIndex, endTimeMs));
    }

    @Override
    public void encode(Encoder encoder) {
      encoder.writeLong(stream).writeLong(firstSequence).writeLong(endSequence);
      encoder.writeLong(endIndex).writeLong(endTimeMs);
    }
  }

  public KeyGap {
    ranges = List.copyOf(ranges);
    droppedPrefixes = ImmutableSortedMap.copyOf(droppedPrefixes);
  }

  /** Creates a gap without dropped prefixes. */
  public KeyGap(List<SkippedRange> ranges, ImmutableSortedMap<Long, String> prefixesByIndex) {
    this(ranges, prefixesByIndex, Map.of());
  }

  /** Creates a gap of each stream's records below its value in {@code endSequences}. */
  public KeyGap(
      long endIndex,
      long endTimeMs,
      Map<Long, Long> endSequences,
      ImmutableSortedMap<Long, String> prefixesByIndex) {
    this(
        endSequences.entrySet().stream()
            .map(end -> new SkippedRange(end.getKey(), 0, end.getValue(), endIndex, endTimeMs))
            .toList(),
        prefixesByIndex);
  }

  /** Returns the gap of the pruned records of {@code firstId}'s stream, from that one on. */
  static KeyGap fromHorizon(InstructionId firstId, PrunedHistoryException horizon) {
    return new KeyGap(
        List.of(
            new SkippedRange(
                firstId.stream(),
                firstId.sequence(),
                horizon.getFirstSequence(),
                horizon.getFirstIndex(),
                horizon.getHorizonTimeMs())),
        ImmutableSortedMap.of());
  }

  /** Returns a prefix with 48 random bits. */
  static String drawPrefix() {
    return UUID.randomUUID().toString().substring(0, PREFIX_LENGTH);
  }

  /** Adds the prefixes that {@code records} announce to the gap of {@code table}, if it has one. */
  static void recordPrefixes(KeyTable table, List<LogEntry> records) {
    KeyGap gap = table.getGap().orElse(null);
    if (gap == null) {
      return;
    }
    Map<Long, String> prefixes = new HashMap<>(gap.prefixesByIndex);
    for (LogEntry entry : records) {
      GatewayRecord.parseKeyPrefix(entry.instruction())
          .ifPresent(prefix -> prefixes.put(entry.index(), prefix));
    }
    table.setGap(new KeyGap(gap.ranges, ImmutableSortedMap.copyOf(prefixes), gap.droppedPrefixes));
  }

  /** Returns the gap of the union of two tables of one log: the records that both lack. */
  static Optional<KeyGap> mergeTables(TableSummary first, TableSummary second) {
    return Stream.of(
            first.gap().flatMap(gap -> second.gap().map(gap::intersectWith)),
            first.gap().map(gap -> gap.retainSequences(stream -> listUnreached(second, stream))),
            second.gap().map(gap -> gap.retainSequences(stream -> listUnreached(first, stream))))
        .flatMap(Optional::stream)
        .reduce(KeyGap::addGap)
        .filter(gap -> !gap.ranges.isEmpty());
  }

  /** Returns whether {@code table} has read a record of this gap. */
  boolean isReducedBy(TableSummary table) {
    return retainSequences(stream -> listUnread(table, stream)).countRecords() < countRecords();
  }

  boolean containsRecord(InstructionId id) {
    return ranges.stream()
        .anyMatch(
            range -> range.stream == id.stream() && range.getSequences().contains(id.sequence()));
  }

  /** Returns whether {@code other} has every record of this gap, and more. */
  public boolean isProperSubsetOf(KeyGap other) {
    return intersectWith(other).countRecords() == countRecords()
        && countRecords() < other.countRecords();
  }

  /** Returns this gap without some consecutive records of {@code stream}. */
  KeyGap removeRecords(long stream, long firstSequence, long endSequence) {
    RangeSet<Long> removed =
        TreeRangeSet.create(List.of(Range.closedOpen(firstSequence, endSequence)));
    return retainSequences(
        other -> (other == stream ? removed : TreeRangeSet.<Long>create()).complement());
  }

  /** Returns the skipped records that have an identifier of {@code bundle}. */
  List<SkippedRange> listRangesOf(SignedKeys bundle) {
    RangeSet<Long> sequences =
        TreeRangeSet.create(
            List.of(Range.closedOpen(bundle.firstSequence(), bundle.getEndSequence())));
    return retainSequences(stream -> stream == bundle.stream() ? sequences : TreeRangeSet.create())
        .ranges;
  }

  /** {@code other} has no record of this gap. */
  KeyGap addGap(KeyGap other) {
    List<SkippedRange> allRanges = new ArrayList<>(ranges);
    allRanges.addAll(other.ranges);
    Map<Long, String> prefixes = new HashMap<>(prefixesByIndex);
    prefixes.putAll(other.prefixesByIndex);
    Map<String, Long> dropped = new HashMap<>(droppedPrefixes);
    other.droppedPrefixes.forEach((prefix, index) -> dropped.merge(prefix, index, Math::max));
    return new KeyGap(allRanges, ImmutableSortedMap.copyOf(prefixes), dropped);
  }

  /**
   * Returns the part below {@code endSequences}, all of whose records are below {@code endIndex}.
   *
   * @param termEndIndex below it, the resumed log has the same records as this gap's
   */
  KeyGap truncateTo(Map<Long, Long> endSequences, long endIndex, long termEndIndex) {
    // A second plan leaves the table in use if it keeps endIndex, so no bound may exceed that.
    long maxIndex = Math.min(endIndex, termEndIndex);
    Map<String, Long> dropped = new HashMap<>();
    droppedPrefixes.forEach((prefix, index) -> dropped.put(prefix, Math.min(index, maxIndex)));
    prefixesByIndex.tailMap(endIndex).values().forEach(prefix -> dropped.put(prefix, maxIndex));
    return new KeyGap(
        retainSequences(
                stream ->
                    TreeRangeSet.create(
                        List.of(Range.lessThan(endSequences.getOrDefault(stream, 0L)))))
            .ranges
            .stream()
            .map(
                range ->
                    new SkippedRange(
                        range.stream,
                        range.firstSequence,
                        range.endSequence,
                        Math.min(range.endIndex, endIndex),
                        range.endTimeMs))
            .toList(),
        prefixesByIndex.headMap(endIndex),
        dropped);
  }

  /**
   * Returns this gap as it holds in a log that started with {@code firstProtocolVersion}. Gateways
   * of earlier versions accepted a key of any date, if only in a pacs.008.
   */
  KeyGap applyFirstVersion(int firstProtocolVersion) {
    if (firstProtocolVersion >= ProtocolVersion.MESSAGE_KEY_DATES) {
      return this;
    }
    return new KeyGap(
        ranges.stream()
            .map(
                range ->
                    new SkippedRange(
                        range.stream,
                        range.firstSequence,
                        range.endSequence,
                        range.endIndex,
                        DatedKeys.MAX_TIME_MS))
            .toList(),
        prefixesByIndex,
        droppedPrefixes);
  }

  /** Returns an index above that of each skipped record. */
  public long endIndex() {
    return ranges.stream().mapToLong(SkippedRange::endIndex).max().orElse(0);
  }

  /** Returns a time that is not before that of any skipped record's block. */
  public long endTimeMs() {
    return ranges.stream().mapToLong(SkippedRange::endTimeMs).max().orElse(0);
  }

  /**
   * Returns whether a skipped record may be a payment under {@code key}.
   *
   * @param isMessage whether the key is that of a pacs.008, which only a prefix makes new
   */
  public boolean mayHoldKey(String key, boolean isMessage) {
    return (isMessage || !DatedKeys.isInFuture(key, endTimeMs()))
        && getValidPrefixes().values().stream().noneMatch(key::startsWith)
        && droppedPrefixes.entrySet().stream()
            .noneMatch(
                prefix -> key.startsWith(prefix.getKey()) && prefix.getValue() >= endIndex());
  }

  /** Returns a prefix that makes any key new, or empty until a writer has ordered one. */
  public Optional<String> findPrefix() {
    return Optional.ofNullable(getValidPrefixes().lastEntry()).map(Map.Entry::getValue);
  }

  /** The gap must end the input. Release 0.4.0 wrote no ranges, and only each stream's end. */
  public static KeyGap decode(Decoder decoder) {
    KeyGap hull =
        new KeyGap(
            decoder.readLong(),
            decoder.readLong(),
            TableSummary.decodeMap(decoder),
            ImmutableSortedMap.copyOf(
                decoder.readList(
                    Short.MAX_VALUE,
                    in -> Map.entry(in.readLong(), in.readString(PREFIX_LENGTH)))));
    if (!decoder.hasRemaining()) {
      return hull;
    }
    return new KeyGap(
        decoder.readList(Short.MAX_VALUE, SkippedRange::decode),
        hull.prefixesByIndex,
        decoder.hasRemaining()
            ? ImmutableSortedMap.copyOf(
                decoder.readList(
                    Short.MAX_VALUE, in -> Map.entry(in.readString(PREFIX_LENGTH), in.readLong())))
            : Map.of());
  }

  @Override
  public void encode(Encoder encoder) {
    // The ranges replace the fields before the prefixes.
    encoder
        .writeLong(0)
        .writeLong(0)
        .writeInt(0)
        .writeList(
            prefixesByIndex.entrySet(),
            (out, prefix) -> out.writeLong(prefix.getKey()).writeString(prefix.getValue()))
        .writeList(ranges, Encoder::write);
    if (!droppedPrefixes.isEmpty()) {
      encoder.writeList(
          droppedPrefixes.entrySet(),
          (out, prefix) -> out.writeString(prefix.getKey()).writeLong(prefix.getValue()));
    }
  }

  private ImmutableSortedMap<Long, String> getValidPrefixes() {
    return prefixesByIndex.tailMap(endIndex());
  }

  private long countRecords() {
    return ranges.stream().mapToLong(range -> range.endSequence - range.firstSequence).sum();
  }

  /** The bounds of both gaps hold for a record that they share. */
  private KeyGap intersectWith(KeyGap other) {
    List<SkippedRange> shared = new ArrayList<>();
    for (SkippedRange own : ranges) {
      for (SkippedRange range : other.ranges) {
        long firstSequence = Math.max(own.firstSequence, range.firstSequence);
        long endSequence = Math.min(own.endSequence, range.endSequence);
        if (own.stream == range.stream && firstSequence < endSequence) {
          shared.add(
              new SkippedRange(
                  own.stream,
                  firstSequence,
                  endSequence,
                  Math.min(own.endIndex, range.endIndex),
                  Math.min(own.endTimeMs, range.endTimeMs)));
        }
      }
    }
    return new KeyGap(shared, prefixesByIndex, droppedPrefixes);
  }

  private KeyGap retainSequences(LongFunction<RangeSet<Long>> sequencesByStream) {
    return new KeyGap(
        ranges.stream()
            .flatMap(range -> range.intersectWith(sequencesByStream.apply(range.stream)))
            .toList(),
        prefixesByIndex,
        droppedPrefixes);
  }

  private RangeSet<Long> listSkipped(long stream) {
    return TreeRangeSet.create(
        ranges.stream()
            .filter(range -> range.stream == stream)
            .map(SkippedRange::getSequences)
            .toList());
  }

  private static RangeSet<Long> listUnreached(TableSummary table, long stream) {
    return TreeRangeSet.create(
        List.of(Range.atLeast(table.nextSequences().getOrDefault(stream, 0L))));
  }

  private static RangeSet<Long> listUnread(TableSummary table, long stream) {
    RangeSet<Long> sequences = listUnreached(table, stream);
    table.gap().ifPresent(gap -> sequences.addAll(gap.listSkipped(stream)));
    return sequences;
  }
}
