package org.zinnia.tierlog.gateway.payment;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The pruned records that a {@link KeyTable} has skipped. They may hold any key but two sorts: one
 * that is dated too late for a writer to have accepted it then, and one that starts with a random
 * prefix that was drawn afterwards.
 *
 * @param endIndex above the index of each such record
 * @param endTimeMs not before the time of any such record's block
 * @param endSequences by stream, above the sequence of each such record
 * @param prefixesByIndex the prefixes that records from {@code endIndex} on have announced
 */
public record KeyGap(
    long endIndex,
    long endTimeMs,
    Map<Long, Long> endSequences,
    ImmutableSortedMap<Long, String> prefixesByIndex)
    implements Encodable {
  /** That of the first two groups of a UUID with their hyphens, so that a UETR can have it. */
  static final int PREFIX_LENGTH = 14;

  public KeyGap {
    endSequences = ImmutableSortedMap.copyOf(endSequences);
    prefixesByIndex = prefixesByIndex.tailMap(endIndex);
  }

  /**
   * Returns the gap of the pruned records of {@code stream}, in a log that started with {@code
   * firstProtocolVersion}.
   */
  static KeyGap fromHorizon(int stream, PrunedHistoryException horizon, int firstProtocolVersion) {
    // Gateways of earlier versions accepted a key of any date.
    long endTimeMs =
        firstProtocolVersion < ProtocolVersion.BUNDLE_REVOCATION
            ? DatedKeys.MAX_TIME_MS
            : horizon.getHorizonTimeMs();
    return new KeyGap(
        horizon.getFirstIndex(),
        endTimeMs,
        Map.of((long) stream, horizon.getFirstSequence()),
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
    table.setGap(
        new KeyGap(
            gap.endIndex, gap.endTimeMs, gap.endSequences, ImmutableSortedMap.copyOf(prefixes)));
  }

  /** Returns the gap of the union of two tables of one log. */
  static Optional<KeyGap> mergeTables(TableSummary first, TableSummary second) {
    return Stream.of(
            first.gap().filter(gap -> !gap.isFilledBy(second)),
            second.gap().filter(gap -> !gap.isFilledBy(first)))
        .flatMap(Optional::stream)
        .reduce(KeyGap::addGap);
  }

  /** Returns whether {@code table} has read every record of this gap. */
  boolean isFilledBy(TableSummary table) {
    return table.gap().isEmpty()
        && endSequences.entrySet().stream()
            .allMatch(
                end -> table.nextSequences().getOrDefault(end.getKey(), 0L) >= end.getValue());
  }

  KeyGap addGap(KeyGap other) {
    Map<Long, Long> sequences = new HashMap<>(endSequences);
    other.endSequences.forEach((stream, end) -> sequences.merge(stream, end, Math::max));
    Map<Long, String> prefixes = new HashMap<>(prefixesByIndex);
    prefixes.putAll(other.prefixesByIndex);
    return new KeyGap(
        Math.max(endIndex, other.endIndex),
        Math.max(endTimeMs, other.endTimeMs),
        sequences,
        ImmutableSortedMap.copyOf(prefixes));
  }

  /**
   * Returns whether a skipped record may be a payment under {@code key}.
   *
   * @param isMessage whether the key is that of a pacs.008, whose time no writer has checked
   */
  public boolean mayHoldKey(String key, boolean isMessage) {
    return (isMessage || !DatedKeys.isInFuture(key, endTimeMs))
        && prefixesByIndex.values().stream().noneMatch(key::startsWith);
  }

  /** Returns a prefix that makes any key new, or empty until a writer has ordered one. */
  public Optional<String> findPrefix() {
    return Optional.ofNullable(prefixesByIndex.lastEntry()).map(Map.Entry::getValue);
  }

  public static KeyGap decode(Decoder decoder) {
    return new KeyGap(
        decoder.readLong(),
        decoder.readLong(),
        TableSummary.decodeMap(decoder),
        ImmutableSortedMap.copyOf(
            decoder.readList(
                Short.MAX_VALUE, in -> Map.entry(in.readLong(), in.readString(PREFIX_LENGTH)))));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeLong(endIndex)
        .writeLong(endTimeMs)
        .writeList(
            endSequences.entrySet(),
            (out, end) -> out.writeLong(end.getKey()).writeLong(end.getValue()))
        .writeList(
            prefixesByIndex.entrySet(),
            (out, prefix) -> out.writeLong(prefix.getKey()).writeString(prefix.getValue()));
  }
}
