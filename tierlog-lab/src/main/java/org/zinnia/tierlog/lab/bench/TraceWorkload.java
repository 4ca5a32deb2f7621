package org.zinnia.tierlog.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.table.MappedIndex;
import org.zinnia.tierlog.protocol.Checks;

/**
 * A trace file, read twice. The first pass validates every row before any load is sent, and indexes
 * the rows that may be retries: those whose key is not above all earlier keys of their member.
 */
public final class TraceWorkload implements Workload {
  /** By member and key, the number of the last row that may be a retry. */
  private final MappedIndex lastRetries = new MappedIndex();

  private final TraceReader reader;
  private long firstOffsetUs;
  private long lastOffsetUs;
  private long rowNumber = -1;
  private @Nullable TraceRow currentRow;

  public TraceWorkload(Path file, int memberCount) throws IOException {
    Checks.checkArgument(
        Files.isRegularFile(file), "trace %s does not exist or is not a regular file", file);
    try {
      scanRows(file, memberCount);
      reader = new TraceReader(file, memberCount);
    } catch (IOException | RuntimeException e) {
      lastRetries.close();
      throw e;
    }
  }

  private void scanRows(Path file, int memberCount) throws IOException {
    long rowCount = 0;
    long[] highestKeys = new long[memberCount];
    Arrays.fill(highestKeys, Long.MIN_VALUE);
    try (TraceReader scanner = new TraceReader(file, memberCount)) {
      for (TraceRow row = scanner.readRow(); row != null; row = scanner.readRow()) {
        if (rowCount == 0) {
          firstOffsetUs = row.offsetUs();
        }
        lastOffsetUs = row.offsetUs();
        if (row.key() > highestKeys[row.member()]) {
          highestKeys[row.member()] = row.key();
        } else {
          lastRetries.putRow(row.member(), row.key(), rowCount);
        }
        rowCount++;
      }
    }
    Checks.checkArgument(rowCount > 0, "trace %s has no rows", file);
  }

  @Override
  public @Nullable TraceRow readRow() {
    rowNumber++;
    currentRow = reader.readRow();
    return currentRow;
  }

  @Override
  public boolean isRowRepeatedLater() {
    return currentRow != null
        && lastRetries.getRow(currentRow.member(), currentRow.key()) > rowNumber;
  }

  @Override
  public long getFirstOffsetUs() {
    return firstOffsetUs;
  }

  @Override
  public long getLastOffsetUs() {
    return lastOffsetUs;
  }

  @Override
  public void close() {
    reader.close();
    lastRetries.close();
  }
}
