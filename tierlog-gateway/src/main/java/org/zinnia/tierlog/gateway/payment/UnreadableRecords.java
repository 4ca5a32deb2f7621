package org.zinnia.tierlog.gateway.payment;

import com.google.common.collect.ImmutableSortedMap;
import java.lang.System.Logger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.gateway.payment.KeyGap.SkippedRange;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * Adds the records that no secret decrypts to a table's {@link KeyGap}, since each may hold any
 * key. A range also spans the records without a key between them, which keeps ranges few. One
 * thread at a time may use it.
 */
final class UnreadableRecords {
  private static final Logger LOGGER = System.getLogger(UnreadableRecords.class.getName());

  private final LogAccess log;
  private final KeyTable table;

  /** The range of each stream that no readable key has followed yet. */
  private final Map<Integer, SkippedRange> openRanges = new HashMap<>();

  UnreadableRecords(LogAccess log, KeyTable table) {
    this.log = log;
    this.table = table;
  }

  /**
   * Precedes the update that advances the table past {@code entries}. It blocks.
   *
   * @param entries in the order of the log
   * @param records one for each entry
   */
  void skipRecords(List<LogEntry> entries, List<LoggedRecord> records) {
    int lastOffset = records.lastIndexOf(LoggedRecord.UNREADABLE);
    if (lastOffset < 0 && openRanges.isEmpty()) {
      return;
    }
    long endTimeMs = lastOffset < 0 ? 0 : fetchTimeMs(entries.get(lastOffset));
    KeyGap gap = table.getGap().orElse(new KeyGap(List.of(), ImmutableSortedMap.of()));
    List<SkippedRange> ranges = new ArrayList<>(gap.ranges());
    boolean wasOpen = !openRanges.isEmpty();
    for (int offset = 0; offset < entries.size(); offset++) {
      LogEntry entry = entries.get(offset);
      if (records.get(offset).isUnreadable()) {
        addRecord(ranges, entry, endTimeMs);
      } else if (records.get(offset).findKey() != null) {
        openRanges.remove(entry.id().stream());
      }
    }
    table.setGap(new KeyGap(ranges, gap.prefixesByIndex(), gap.droppedPrefixes()));
    if (!wasOpen) {
      LOGGER.log(
          Logger.Level.WARNING,
          "no key decrypts the member's record at index "
              + entries.get(records.indexOf(LoggedRecord.UNREADABLE)).index()
              + ", so an unknown key gets outcome_unknown: copy the decryption key of that time into the directory of --key, and restart");
    }
  }

  private void addRecord(List<SkippedRange> ranges, LogEntry entry, long endTimeMs) {
    int stream = entry.id().stream();
    long sequence = entry.id().sequence();
    long firstSequence = sequence;
    SkippedRange open = openRanges.get(stream);
    // A rebuild, a checkpoint or a lost block may have changed the gap since the last call.
    if (open != null
        && open.endSequence() <= sequence
        && ranges.stream()
            .noneMatch(
                other -> other.stream() == stream && other.endSequence() > open.endSequence())
        && ranges.remove(open)) {
      firstSequence = open.firstSequence();
      endTimeMs = Math.max(endTimeMs, open.endTimeMs());
    }
    ranges.add(new SkippedRange(stream, firstSequence, sequence + 1, entry.index() + 1, endTimeMs));
    openRanges.put(stream, ranges.getLast());
  }

  /** Returns a time that is not before that of the block of {@code entry}. */
  private long fetchTimeMs(LogEntry entry) {
    return log.findBlockOf(entry.index())
        .join()
        .map(BlockBounds::timestampMs)
        .orElseGet(log::getCertifiedTimeMs);
  }
}
