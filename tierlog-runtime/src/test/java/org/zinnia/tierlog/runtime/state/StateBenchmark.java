package org.zinnia.tierlog.runtime.state;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;

/** Times the state alone, with a digest after each block. journal/row-trees.md has the results. */
public final class StateBenchmark {
  private static final Table ACCOUNTS = new Table(0, "accounts", Long.BYTES);
  private static final Table ALIASES = new Table(1, "aliases", 16);
  private static final int MEMBER_COUNT = 300;
  private static final int RUN_LENGTH = 32;
  private static final int RETAINED_SNAPSHOTS = 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Deque<StateSnapshot> snapshots = new ArrayDeque<>();
  private final int rowCount;
  private MerkleState state;

  private StateBenchmark(int protocolVersion, int rowCount) {
    this.state = StateSnapshot.EMPTY.openState(protocolVersion);
    this.rowCount = rowCount;
  }

  /** Takes {@code transfers} or {@code inserts}, a protocol version, rows, and a block's size. */
  public static void main(String[] args) {
    StateBenchmark benchmark =
        new StateBenchmark(Integer.parseInt(args[1]), Integer.parseInt(args[2]));
    int blockSize = Integer.parseInt(args[3]);
    if (args[0].equals("transfers")) {
      measureTask("creating a row", benchmark.rowCount, benchmark::createAccounts);
      for (int round = 0; round < 4; round++) {
        benchmark.measureBlocks("a transfer", 1_000_000, blockSize, benchmark::executeTransfers);
      }
    } else {
      for (int round = 0; round < 10; round++) {
        benchmark.measureBlocks(
            "an insert", benchmark.rowCount / 10, blockSize, benchmark::insertRows);
      }
    }
    StateSnapshot last = benchmark.snapshots.getLast();
    System.out.printf("the chunks have %d MB%n", last.getEncodedBytes() / 1_000_000);
    measureTask("encoding a row", benchmark.rowCount, () -> last.listChunks().forEach(_ -> {}));
    measureTask(
        "encoding and loading a row",
        benchmark.rowCount,
        () -> StateSnapshot.loadChunks(last.listChunks().iterator(), last.getDigest()));
    measureTask(
        "migrating or copying a row",
        benchmark.rowCount,
        () -> last.openState(ProtocolVersion.LATEST).createSnapshot().getDigest());
  }

  private void measureBlocks(String name, int operationCount, int blockSize, Runnable run) {
    int blockCount = operationCount / blockSize;
    measureTask(
        name,
        (long) blockCount * (blockSize / RUN_LENGTH) * RUN_LENGTH,
        () -> {
          for (int block = 0; block < blockCount; block++) {
            for (int count = blockSize / RUN_LENGTH; count > 0; count--) {
              run.run();
            }
            endBlock();
          }
          var _ = snapshots.getLast().getDigest();
        });
  }

  /** Waits for the previous block's digest, as an executor with a backlog does. */
  private void endBlock() {
    if (!snapshots.isEmpty()) {
      var _ = snapshots.getLast().getDigest();
    }
    snapshots.add(state.createSnapshot());
    if (snapshots.size() > RETAINED_SNAPSHOTS) {
      snapshots.removeFirst().release();
    }
  }

  private long createKey(int row) {
    return ((long) (row / (rowCount / MEMBER_COUNT)) << Integer.SIZE)
        | (row % (rowCount / MEMBER_COUNT));
  }

  private void createAccounts() {
    for (long member = 0; member <= MEMBER_COUNT; member++) {
      state.fillLongs(ACCOUNTS, member << Integer.SIZE, rowCount / MEMBER_COUNT, 1 << 30);
    }
    endBlock();
  }

  private void executeTransfers() {
    long[] keys = new long[2 * RUN_LENGTH];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = createKey(random.nextInt(rowCount));
      state.addPrefetch(ACCOUNTS, keys[index]);
    }
    state.loadPrefetches();
    for (int index = 0; index < keys.length; index += 2) {
      state.tryMoveAmount(ACCOUNTS, keys[index], keys[index + 1], 1);
    }
  }

  private void insertRows() {
    byte[] key = new byte[ALIASES.keyBytes()];
    for (int index = 0; index < RUN_LENGTH; index++) {
      random.nextBytes(key);
      state.replaceValue(ALIASES, key, new byte[Long.BYTES]);
    }
  }

  private static void measureTask(String name, long operationCount, Runnable task) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startNs = System.nanoTime();
    long threadStartNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long processStartNs = system.getProcessCpuTime();
    task.run();
    System.out.printf(
        "%s: %d ns elapsed, %d on this thread, %d on all; %d MB outside the heap%n",
        name,
        (System.nanoTime() - startNs) / operationCount,
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadStartNs)
            / operationCount,
        (system.getProcessCpuTime() - processStartNs) / operationCount,
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum()
            / 1_000_000);
  }
}
