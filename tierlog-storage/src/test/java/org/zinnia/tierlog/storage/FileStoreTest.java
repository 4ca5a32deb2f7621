package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.CLUSTER_ID;
import static org.zinnia.tierlog.storage.ModelReplica.MEMBER;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Proposal;

/** The store on the real file system. */
class FileStoreTest {
  private final ModelReplica model = new ModelReplica(new SplittableRandom(5));
  private final StoreChecker checker = new StoreChecker(model);
  @TempDir private Path directory;

  @Test
  void reopensAfterATornTail() throws IOException {
    Disk disk = createFormattedFileDisk();
    long endPosition;
    try (SegmentStore store = openStore(disk)) {
      model.appendSyncedRecords(store, 60);
      model.writeSnapshot(store);
      endPosition = store.getAppendedPosition();
    }
    Files.write(
        directory.resolve(Positions.getFileName(endPosition)),
        new byte[100],
        StandardOpenOption.APPEND);

    try (SegmentStore store = openStore(disk)) {
      assertThat(store.getRepairReport().orElseThrow()).startsWith("cut a torn tail of 100 bytes");
      assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
      assertThat(ModelReplica.readSnapshotHeight(store)).isEqualTo(store.getCommittedHeight());
      checker.checkOpenedStore(store);
    }
  }

  @Test
  void storesABatchOfTheMaximumSize() {
    byte[] array = new byte[Limits.MAX_BATCH_BYTES];
    new SplittableRandom(1).nextBytes(array);
    Proposal proposal =
        ModelReplica.createProposal(new EngineId(0, 0), 1, new Batch(Hash.ZERO, array.length));
    try (SegmentStore store = openStore(createFormattedFileDisk())) {
      long position = store.appendBatch(proposal, Bytes.wrap(array));
      store.sync();

      assertThat(store.readBatch(position)).isEqualTo(new BatchRecord(proposal, Bytes.wrap(array)));
    }
  }

  @Test
  void marksAMissingDirectoryWhichAReadOnlyOpenDoesNotCreate() {
    Path missing = directory.resolve("replica/data");
    Disk disk = new FileDisk(missing);

    assertThatThrownBy(() -> SegmentStore.openReadOnly(disk, CLUSTER_ID, MEMBER))
        .hasMessageEndingWith("holds no log");
    assertThat(missing).doesNotExist();
    try (SegmentStore store = openStore(disk)) {
      assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
    }
  }

  @Test
  void locksTheDirectoryAgainstThisAndOtherProcesses() throws Exception {
    Disk disk = createFormattedFileDisk();
    try (SegmentStore _ = openStore(disk)) {
      assertThatThrownBy(() -> openStore(new FileDisk(directory)))
          .hasMessageContaining("already locked");
      assertThat(runLockProcess()).contains("already locked by another process");
    }
    assertThat(runLockProcess()).contains("acquired the lock");
  }

  @Test
  void readsAndSyncsConcurrentlyWithAppends() throws Exception {
    Disk disk = createFormattedFileDisk();
    AtomicBoolean isAppending = new AtomicBoolean(true);
    try (SegmentStore store = openStore(disk);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Runnable> tasks =
          List.of(
              () -> {
                long appendedPosition = store.getAppendedPosition();
                assertThat(store.sync()).isGreaterThanOrEqualTo(appendedPosition);
              },
              () -> checkLatestBlock(store),
              () -> checkLatestBlock(SegmentStore.openReadOnly(disk, CLUSTER_ID, MEMBER)));
      List<Future<?>> futures = new ArrayList<>();
      for (Runnable task : tasks) {
        futures.add(
            executor.submit(
                () -> {
                  while (isAppending.get()) {
                    task.run();
                  }
                }));
      }
      try {
        model.appendRandomRecords(store, 1500);
      } finally {
        isAppending.set(false);
      }
      for (Future<?> future : futures) {
        future.get();
      }
    }
    try (SegmentStore store = openStore(disk)) {
      checker.checkOpenedStore(store);
    }
  }

  private static void checkLatestBlock(LogStore store) {
    long height = store.getCommittedHeight();
    if (height > 0) {
      new BlockContents(store, store.readBlock(height))
          .forEachInstruction(
              (index, stream, sequence, _) -> {
                assertThat(store.findHeightByIndex(index)).hasValue(height);
                assertThat(store.findHeightBySequence(stream, sequence)).hasValue(height);
              });
    }
  }

  private Disk createFormattedFileDisk() {
    Disk disk = new FileDisk(directory);
    SegmentStore.format(disk, CLUSTER_ID, MEMBER);
    return disk;
  }

  private String runLockProcess() throws IOException, InterruptedException {
    String java = ProcessHandle.current().info().command().orElseThrow();
    Process process =
        new ProcessBuilder(
                java,
                "-cp",
                System.getProperty("java.class.path"),
                LockProcess.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().lines().collect(Collectors.joining("\n"));
    process.waitFor();
    return output;
  }

  static final class LockProcess {
    private LockProcess() {}

    public static void main(String[] arguments) {
      new FileDisk(Path.of(arguments[0])).acquireLock().close();
      System.out.println("acquired the lock");
    }
  }
}
