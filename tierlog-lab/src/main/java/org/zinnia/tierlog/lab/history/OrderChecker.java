package org.zinnia.tierlog.lab.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.lab.table.MappedTable;

/**
 * Checks the log's content and order: each stream's sequences appear once and in order, whatever
 * entered one of the run's streams was submitted, and no instruction entered a prefix that a client
 * had observed before the instruction was sent.
 */
final class OrderChecker implements AutoCloseable {
  private static final int OBSERVED_US = 0;
  private static final int LINE = 1;

  /** By log index: the earliest receipt or read that proved a prefix ending at that index. */
  private final MappedTable observations = new MappedTable(2);

  private final Map<Integer, LongSummaryStatistics> submittedSequences = new HashMap<>();
  private final Violations violations;
  private long observedSize;

  OrderChecker(Violations violations) {
    this.violations = violations;
  }

  void addSubmittedId(InstructionId id) {
    submittedSequences
        .computeIfAbsent(StreamCodes.encodeStream(id), _ -> new LongSummaryStatistics())
        .accept(id.sequence());
  }

  /** Records that at {@code observedUs} a client knew the log to be final through {@code index}. */
  void addObservation(long index, long observedUs, long line) {
    observedSize = Math.max(observedSize, index + 1);
    if (observations.getLong(index, LINE) == 0
        || observedUs < observations.getLong(index, OBSERVED_US)) {
      observations.setLong(index, OBSERVED_US, observedUs);
      observations.setLong(index, LINE, line);
    }
  }

  /** Runs after every identifier and observation has been added. */
  void checkLog(MergedLog log, SubmitTable submits) {
    extendObservationsToPrefixes();
    Map<Integer, Long> nextSequences = new HashMap<>();
    Set<Integer> retainedStreams = new HashSet<>();
    for (long index = 0; index < log.getSize(); index++) {
      LogSource.Entry entry = log.getEntry(index);
      if (entry == null) {
        continue;
      }
      Long nextSequence =
          nextSequences.put(StreamCodes.encodeStream(entry.id()), entry.id().sequence() + 1);
      long expectedSequence = nextSequence == null ? 0 : nextSequence;
      // Up to a stream's first retained entry, only those with a receipt are known.
      boolean maySkip =
          log.getFirstIndex() > 0
              && (index < log.getFirstIndex()
                  || retainedStreams.add(StreamCodes.encodeStream(entry.id())));
      if (entry.id().sequence() < expectedSequence
          || (entry.id().sequence() > expectedSequence && !maySkip)) {
        violations.addViolation(
            Promise.P1,
            "index %d holds %s, but the stream's next sequence was %d",
            index,
            entry.id(),
            expectedSequence);
      }
      if (belongsToRun(entry)) {
        checkSubmitted(entry, submits);
      }
    }
  }

  private void extendObservationsToPrefixes() {
    for (long index = observedSize - 1; index > 0; index--) {
      addObservation(
          index - 1, observations.getLong(index, OBSERVED_US), observations.getLong(index, LINE));
    }
  }

  /** Excludes what earlier and later runs on the same lab put into the same streams. */
  private boolean belongsToRun(LogSource.Entry entry) {
    LongSummaryStatistics sequences = submittedSequences.get(StreamCodes.encodeStream(entry.id()));
    long sequence = entry.id().sequence();
    return sequences != null
        && sequence >= sequences.getMin()
        && (sequence <= sequences.getMax() || entry.index() < observedSize);
  }

  private void checkSubmitted(LogSource.Entry entry, SubmitTable submits) {
    long index = entry.index();
    SubmitTable.Row row = submits.findRow(entry.id());
    // The check of a receipt has compared its payload already.
    if (row == null
        || (row.submit().completion() == null
            && !row.submit().payloadHash().equals(entry.payloadHash()))) {
      violations.addViolation(
          Promise.P1,
          "index %d holds %s, which nobody submitted",
          index,
          MergedLog.describeEntry(entry));
    } else if (index < observedSize
        && row.submit().sentUs() > observations.getLong(index, OBSERVED_US)) {
      violations.addViolation(
          Promise.P3,
          "line %d: %s was sent at %d us and has index %d, which line %d showed to be final at %d us",
          row.line(),
          entry.id(),
          row.submit().sentUs(),
          index,
          observations.getLong(index, LINE),
          observations.getLong(index, OBSERVED_US));
    }
  }

  @Override
  public void close() {
    observations.close();
  }
}
