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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * Drives stores on the real file system as replicas would; docs/internals/storage.md has the
 * command. Each sync has 8 batches, every third also a block of one run for each 8 KB, and every
 * batch is read back after half a second. The first {@link #WARMUP_SECONDS} are not measured.
 */
final class StoreBenchmark {
  private static final int WARMUP_SECONDS = 2;
  private static final int SYNCS_PER_BLOCK = 3;
  private static final int BATCHES_PER_SYNC = 8;
  private static final int BYTES_PER_RUN = 8000;

  private final SegmentStore store;
  private final Bytes body;
  private final int syncsPerSecond;
  private final int runsPerBlock;
  private final Queue<Long> unreadPositions = new ArrayDeque<>();
  private long batchHeight;

  private record Result(List<Long> syncTimesNs, long byteCount, long cpuNs, long elapsedNs) {}

  private StoreBenchmark(SegmentStore store, double megabytesPerSecond, int syncsPerSecond) {
    this.store = store;
    this.syncsPerSecond = syncsPerSecond;
    byte[] array = new byte[(int) (megabytesPerSecond * 1e6 / (syncsPerSecond * BATCHES_PER_SYNC))];
    new SplittableRandom(1).nextBytes(array);
    body = Bytes.wrap(array);
    runsPerBlock = 1 + array.length * BATCHES_PER_SYNC * SYNCS_PER_BLOCK / BYTES_PER_RUN;
  }

  /**
   * Takes an empty directory, the number of stores, each one's MB/s and syncs a second, and the
   * seconds.
   */
  public static void main(String[] arguments) throws InterruptedException, ExecutionException {
    int storeCount = Integer.parseInt(arguments[1]);
    double megabytesPerSecond = Double.parseDouble(arguments[2]);
    int syncsPerSecond = Integer.parseInt(arguments[3]);
    List<Future<Result>> futures = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(storeCount)) {
      for (int index = 0; index < storeCount; index++) {
        Disk disk =
            new FileDisk(
                Path.of(arguments[0], "store-" + index),
                (long) Math.min(256 << 20, 2e6 * megabytesPerSecond));
        SegmentStore.format(disk, ModelReplica.CLUSTER_ID, ModelReplica.MEMBER);
        futures.add(
            threads.submit(
                () -> {
                  try (SegmentStore store = ModelReplica.openStore(disk, StoreOptions.DEFAULT)) {
                    StoreBenchmark benchmark =
                        new StoreBenchmark(store, megabytesPerSecond, syncsPerSecond);
                    benchmark.runLoad(WARMUP_SECONDS);
                    return benchmark.runLoad(Integer.parseInt(arguments[4]));
                  }
                }));
      }
    }
    List<Result> results = new ArrayList<>();
    for (Future<Result> future : futures) {
      results.add(future.get());
    }
    long[] syncTimesNs =
        results.stream()
            .flatMap(result -> result.syncTimesNs().stream())
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    System.out.printf(
        Locale.ROOT,
        "%.0f MB/s, %.2f CPU s/GB, sync p50 %.1f ms, p99 %.1f ms%n",
        results.stream().mapToDouble(result -> 1e3 * result.byteCount() / result.elapsedNs()).sum(),
        (double) results.stream().mapToLong(Result::cpuNs).sum()
            / results.stream().mapToLong(Result::byteCount).sum(),
        syncTimesNs[syncTimesNs.length / 2] / 1e6,
        syncTimesNs[syncTimesNs.length * 99 / 100] / 1e6);
  }

  private Result runLoad(int seconds) {
    long[] syncTimesNs = new long[seconds * syncsPerSecond];
    long startNs = System.nanoTime();
    long startCpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < syncTimesNs.length; i++) {
      LockSupport.parkNanos(
          startNs + Duration.ofSeconds(i + 1).toNanos() / syncsPerSecond - System.nanoTime());
      appendGroup(i % SYNCS_PER_BLOCK == 0);
      long syncStartNs = System.nanoTime();
      store.sync();
      syncTimesNs[i] = System.nanoTime() - syncStartNs;
      while (unreadPositions.size() > syncsPerSecond * BATCHES_PER_SYNC / 2) {
        Checks.checkState(
            store.readBatch(unreadPositions.remove()).body().equals(body),
            "a batch read back differs");
      }
    }
    return new Result(
        Arrays.stream(syncTimesNs).boxed().toList(),
        (long) syncTimesNs.length * BATCHES_PER_SYNC * body.getLength(),
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNs,
        System.nanoTime() - startNs);
  }

  private void appendGroup(boolean hasCommit) {
    for (int i = 0; i < BATCHES_PER_SYNC; i++) {
      Proposal proposal =
          ModelReplica.createProposal(
              new EngineId(0, 0), ++batchHeight, new Batch(Hash.ZERO, body.getLength()));
      unreadPositions.add(store.appendBatch(proposal, body));
    }
    if (hasCommit) {
      store.appendCommit(createBlock(store.getCommittedHeight() + 1));
    }
  }

  /** Every run is of another stream, which is the worst case for the index of sequences. */
  private CommittedBlock createBlock(long height) {
    List<StoredRun> runs = new ArrayList<>();
    for (int i = 0; i < runsPerBlock; i++) {
      BundleHeader header =
          new BundleHeader(new StreamId(i % 600, i / 600), 0, height - 1, 0, 1, Hash.ZERO);
      runs.add(new StoredRun(new Run(header, 0, (height - 1) * runsPerBlock + i), 0, 0, 0));
    }
    Checkpoint checkpoint =
        new Checkpoint(0, height, 0, height * runsPerBlock, Hash.ZERO, 0, Hash.ZERO, null);
    Block block =
        new Block(
            List.of(new LaneTip(new ProposalRef(batchHeight, Hash.ZERO), null)), checkpoint, null);
    Proposal proposal =
        ModelReplica.createProposal(new EngineId(0, EngineId.TOP_LAYER), height, block);
    return new CommittedBlock(proposal, null, List.of(), List.of(), runs);
  }
}
