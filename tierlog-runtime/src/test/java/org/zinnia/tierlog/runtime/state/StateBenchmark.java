package org.zinnia.tierlog.runtime.state;

import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.state.RowPage;

/**
 * Compares Merkle structures, by choosing keys under which the trie becomes each of them. A summary
 * follows every 96,000 uniform updates of a million rows. journal/merkle-state.md has the results.
 */
public final class StateBenchmark {
  private static final Table TABLE = new Table(0, "rows", Long.BYTES);
  private static final int ROW_COUNT = 1_000_000;
  private static final int UPDATES_PER_SUMMARY = 96_000;
  private static final int WARM_UP_SUMMARIES = 6;
  private static final int MEASURED_SUMMARIES = 10;

  private StateBenchmark() {}

  /** Takes the rows in a leaf, from 1 to 256, or {@code hashed} for one under a hashed key. */
  public static void main(String[] args) {
    int rowsPerLeaf = args[0].equals("hashed") ? 0 : Integer.parseInt(args[0]);
    LongUnaryOperator createKey =
        rowsPerLeaf == 0
            ? row -> new SplittableRandom(row).nextLong()
            : row -> row / rowsPerLeaf * RowPage.SLOT_COUNT + row % rowsPerLeaf;
    MerkleState state = new MerkleState(StateSnapshot.EMPTY);
    for (int row = 0; row < ROW_COUNT; row++) {
      putValue(state, createKey.applyAsLong(row), 0);
    }
    SplittableRandom random = new SplittableRandom(1);
    long startNs = 0;
    for (int summary = -WARM_UP_SUMMARIES; summary < MEASURED_SUMMARIES; summary++) {
      if (summary == 0) {
        startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      }
      for (int update = 0; update < UPDATES_PER_SUMMARY; update++) {
        putValue(state, createKey.applyAsLong(random.nextInt(ROW_COUNT)), update);
      }
      state.createSnapshot();
    }
    long cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    System.gc();
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    Query query = Query.selectKey(TABLE, LongCodec.encodeKey(createKey.applyAsLong(0)));
    System.out.printf(
        "%d ns for an update, %d heap bytes for a row, %d bytes for a proof%n",
        cpuNs / MEASURED_SUMMARIES / UPDATES_PER_SUMMARY,
        heapBytes / ROW_COUNT,
        state.createSnapshot().proveQuery(query).getLength());
  }

  private static void putValue(MerkleState state, long key, long value) {
    if (state.tryReplaceLong(TABLE, key, value) == MerkleState.NOT_REPLACED) {
      state.replaceValue(TABLE, LongCodec.encodeKey(key), LongCodec.encodeValue(value));
    }
  }
}
