package org.zinnia.tierlog.storage;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Checkpoint;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * Drives a store on the real file system as a replica would; docs/storage.md has the command. Each
 * second has 240 batches, 10 blocks of 600 runs and 30 syncs, and every batch is read back after a
 * second. The first {@link #WARMUP_SECONDS} are not measured.
 */
final class StoreBenchmark {
  private static final int WARMUP_SECONDS = 3;
  private static final int SYNCS_PER_SECOND = 30;
  private static final int SYNCS_PER_BLOCK = 3;
  private static final int BATCHES_PER_SYNC = 8;
  private static final int RUNS_PER_BLOCK = 600;

  private final SegmentStore store;
  private final Bytes body;
  private final Queue<Long> unreadPositions = new ArrayDeque<>();
  private long batchHeight;

  private StoreBenchmark(SegmentStore store, int megabytesPerSecond) {
    this.store = store;
    byte[] array = new byte[megabytesPerSecond * 1_000_000 / (SYNCS_PER_SECOND * BATCHES_PER_SYNC)];
    new SplittableRandom(1).nextBytes(array);
    body = Bytes.wrap(array);
  }

  /** Takes an empty directory, a rate in MB/s and a duration in seconds. */
  public static void main(String[] arguments) {
    Disk disk = new FileDisk(Path.of(arguments[0]));
    SegmentStore.format(disk, ModelReplica.CLUSTER_ID, ModelReplica.MEMBER);
    try (SegmentStore store = ModelReplica.openStore(disk, StoreOptions.DEFAULT)) {
      StoreBenchmark benchmark = new StoreBenchmark(store, Integer.parseInt(arguments[1]));
      benchmark.runLoad(WARMUP_SECONDS);
      System.out.println(benchmark.runLoad(Integer.parseInt(arguments[2])));
      long startNs = System.nanoTime();
      LogStore view = SegmentStore.openReadOnly(disk, ModelReplica.CLUSTER_ID, ModelReplica.MEMBER);
      System.out.printf(
          "replay to height %d: %.0f ms%n",
          view.getCommittedHeight(), (System.nanoTime() - startNs) / 1e6);
    }
  }

  private String runLoad(int seconds) {
    long[] syncTimesNs = new long[seconds * SYNCS_PER_SECOND];
    long appendTimeNs = 0;
    long startNs = System.nanoTime();
    long startCpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < syncTimesNs.length; i++) {
      LockSupport.parkNanos(
          startNs + Duration.ofSeconds(i).toNanos() / SYNCS_PER_SECOND - System.nanoTime());
      appendTimeNs += appendGroup(i % SYNCS_PER_BLOCK == 0);
      long syncStartNs = System.nanoTime();
      store.sync();
      syncTimesNs[i] = System.nanoTime() - syncStartNs;
      while (unreadPositions.size() > SYNCS_PER_SECOND * BATCHES_PER_SYNC) {
        Checks.checkState(
            store.readBatch(unreadPositions.remove()).body().equals(body),
            "a batch read back differs");
      }
    }
    double elapsedNs = (double) (System.nanoTime() - startNs);
    Arrays.sort(syncTimesNs);
    return String.format(
        Locale.ROOT,
        "%.0f MB/s, %.3f cores (appends %.3f), sync p50 %.1f ms, p99 %.1f ms",
        1e3 * syncTimesNs.length * BATCHES_PER_SYNC * body.getLength() / elapsedNs,
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNs) / elapsedNs,
        appendTimeNs / elapsedNs,
        syncTimesNs[syncTimesNs.length / 2] / 1e6,
        syncTimesNs[syncTimesNs.length * 99 / 100] / 1e6);
  }

  /** Returns the time spent in nanoseconds. */
  private long appendGroup(boolean hasCommit) {
    long startNs = System.nanoTime();
    for (int i = 0; i < BATCHES_PER_SYNC; i++) {
      Proposal proposal =
          ModelReplica.createProposal(
              new EngineId(0, 0), ++batchHeight, new Batch(Hash.ZERO, body.getLength()));
      unreadPositions.add(store.appendBatch(proposal, body));
    }
    if (hasCommit) {
      store.appendCommit(createBlock(store.getCommittedHeight() + 1));
    }
    return System.nanoTime() - startNs;
  }

  /** Every run is of another stream, which is the worst case for the index of sequences. */
  private CommittedBlock createBlock(long height) {
    List<StoredRun> runs = new ArrayList<>();
    for (int i = 0; i < RUNS_PER_BLOCK; i++) {
      BundleHeader header = new BundleHeader(new StreamId(i, 0), height - 1, 0, 1, Hash.ZERO);
      runs.add(new StoredRun(new Run(header, 0, (height - 1) * RUNS_PER_BLOCK + i), 0, 0, 0));
    }
    Checkpoint checkpoint =
        new Checkpoint(0, height, 0, height * RUNS_PER_BLOCK, Hash.ZERO, 0, Hash.ZERO, null);
    Block block =
        new Block(
            List.of(new LaneTip(new ProposalRef(batchHeight, Hash.ZERO), null)), checkpoint, null);
    Proposal proposal =
        ModelReplica.createProposal(new EngineId(0, EngineId.TOP_LAYER), height, block);
    return new CommittedBlock(proposal, null, List.of(), List.of(), runs);
  }
}
