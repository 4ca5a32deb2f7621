package org.zinnia.tierlog.lab.history;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.tierlog.lab.history.HistoryEvent.Read;
import org.zinnia.tierlog.lab.table.MappedTable;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Checks P3 for readers. Monotonicity is checked as lines arrive; the rest needs the logs, so the
 * reads wait in a table until the fault lines have identified the honest replicas.
 */
final class ReadChecker implements AutoCloseable {
  private static final int LINE = 0;
  private static final int COMPLETED_US = 1;
  private static final int LOG_SIZE = 2;
  private static final int INDEX_PLUS_ONE = 3;
  private static final int PAYLOAD_HASH = 4;

  private record NumberedRead(long line, Read read) {}

  private final MappedTable rows = new MappedTable(PAYLOAD_HASH + MappedTable.HASH_COLUMNS);
  private final Map<Integer, NumberedRead> previousByReader = new HashMap<>();
  private final Violations violations;
  private long readCount;

  ReadChecker(Violations violations) {
    this.violations = violations;
  }

  void addRead(Read read, long line) {
    NumberedRead current = new NumberedRead(line, read);
    NumberedRead previous = previousByReader.put(read.reader(), current);
    if (previous != null && previous.read().completedUs() <= read.completedUs()) {
      checkMonotonic(previous, current);
    } else if (previous != null) {
      checkMonotonic(current, previous);
    }
    long row = readCount++;
    rows.setLong(row, LINE, line);
    rows.setLong(row, COMPLETED_US, read.completedUs());
    rows.setLong(row, LOG_SIZE, read.logSize());
    if (read.entry() != null) {
      rows.setLong(row, INDEX_PLUS_ONE, read.entry().index() + 1);
      rows.setHash(row, PAYLOAD_HASH, read.entry().payloadHash());
    }
  }

  long getReadCount() {
    return readCount;
  }

  /**
   * Compares each read with {@code log}, and passes the prefix that it certified to {@code order}.
   */
  void checkReads(MergedLog log, OrderChecker order) {
    for (long row = 0; row < readCount; row++) {
      long line = rows.getLong(row, LINE);
      long logSize = rows.getLong(row, LOG_SIZE);
      if (logSize > log.getSize()) {
        violations.addViolation(
            Promise.P3,
            "line %d: log_size is %d, but the longest honest log has size %d",
            line,
            logSize,
            log.getSize());
      } else if (logSize > 0) {
        order.addObservation(logSize - 1, rows.getLong(row, COMPLETED_US), line);
      }
      long index = rows.getLong(row, INDEX_PLUS_ONE) - 1;
      if (index >= logSize) {
        violations.addViolation(
            Promise.P3,
            "line %d: index %d is outside the certified log_size %d",
            line,
            index,
            logSize);
      } else if (index >= 0) {
        checkEntry(log, line, index, rows.getHash(row, PAYLOAD_HASH));
      }
    }
  }

  private void checkEntry(MergedLog log, long line, long index, Hash payloadHash) {
    LogSource.Entry entry = log.getEntry(index);
    if (entry == null ? index >= log.getFirstIndex() : !entry.payloadHash().equals(payloadHash)) {
      violations.addViolation(
          Promise.P3,
          "line %d: the read returned payload_sha256 %s at index %d, where the log holds %s",
          line,
          payloadHash,
          index,
          MergedLog.describeEntry(entry));
    }
  }

  private void checkMonotonic(NumberedRead earlier, NumberedRead later) {
    if (later.read().logSize() < earlier.read().logSize()) {
      violations.addViolation(
          Promise.P3,
          "line %d: reader %d got log_size %d from replica %d, after log_size %d on line %d",
          later.line(),
          later.read().reader(),
          later.read().logSize(),
          later.read().replica(),
          earlier.read().logSize(),
          earlier.line());
    }
  }

  @Override
  public void close() {
    rows.close();
  }
}
