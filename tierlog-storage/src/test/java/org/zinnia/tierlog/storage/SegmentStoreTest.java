package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.CLUSTER_ID;
import static org.zinnia.tierlog.storage.ModelReplica.MEMBER;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

class SegmentStoreTest {
  private final ModelReplica model = new ModelReplica(new SplittableRandom(3));
  private final StoreChecker checker = new StoreChecker(model);
  private final MemoryDisk disk = createFormattedDisk();

  @Test
  void servesAppendsWithoutTouchingTheDisk() {
    ObservedDisk observed = new ObservedDisk(disk);
    SegmentStore store = openStore(observed, StoreOptions.DEFAULT);
    disk.scheduleFailure(0);

    long readCount =
        observed.countReads(
            () -> {
              model.appendRandomRecords(store, 100);
              checker.checkLog(store);
            });

    assertThat(readCount).isZero();
  }

  @Test
  void appenderWritesTheQueueWhenItExceedsItsBound() {
    ObservedDisk observed = new ObservedDisk(disk);
    SegmentStore store = openStore(observed, new StoreOptions(1 << 20, 2048, 64, 1 << 20, 1000, 2));
    long start = store.getAppendedPosition();

    for (int i = 0; i < 100; i++) {
      model.appendRandomRecords(store, 1);
      assertThat(store.getAppendedPosition() - start - observed.getLogBytesWritten())
          .isBetween(0L, 2048L);
    }

    checker.checkLog(store);
    assertThat(store.sync()).isEqualTo(store.getAppendedPosition());
  }

  @Test
  void opensAndSearchesALongLogWithFewReads() {
    SegmentStore store = openStore(disk);
    model.appendSyncedRecords(store, 700);
    disk.killProcess();
    ObservedDisk observed = new ObservedDisk(disk);

    assertThat(observed.countReads(() -> openStore(observed)))
        .isLessThan(4L * StoreOptions.TINY.checkpointIntervalRecords());

    disk.killProcess();
    SegmentStore reopened = openStore(observed);
    checker.checkOpenedStore(reopened);
    StreamId stream = ModelReplica.STREAMS.getFirst();
    for (long sequence : LongStream.range(0, reopened.getNextSequence(stream)).toArray()) {
      assertThat(
              observed.countReads(
                  () -> reopened.findHeightBySequence(stream, sequence).orElseThrow()))
          .isLessThan(32);
    }
  }

  @Test
  void neverRetriesAFailedSync() {
    ObservedDisk observed = new ObservedDisk(disk);
    SegmentStore store = openStore(observed);
    model.appendEngineState(store);
    observed.setSyncAction(
        _ -> {
          throw new UncheckedIOException(new IOException("no space"));
        });
    assertThatThrownBy(store::sync).isInstanceOf(UncheckedIOException.class);
    observed.setSyncAction(DiskFile::sync);

    assertThatThrownBy(store::sync).hasMessageContaining("no space");
    assertThatThrownBy(() -> model.appendEngineState(store)).hasMessageContaining("no space");
    store.close();
    checker.checkPrefix(openStore(disk), 0);
  }

  @Test
  void refusesTheStoreOfAnotherMemberOrClusterWithoutChangingIt() {
    disk.scheduleFailure(0);

    assertThatThrownBy(() -> SegmentStore.open(disk, CLUSTER_ID, 5, StoreOptions.TINY))
        .hasMessageContainingAll("belongs to member 2", "expected member 5");
    assertThatThrownBy(() -> SegmentStore.open(disk, Hash.ZERO, MEMBER, StoreOptions.TINY))
        .hasMessageContaining("expected member 2 of cluster " + Hash.ZERO);
  }

  @Test
  void refusesAnotherFormatVersion() {
    Bytes header = new Encoder().writeByte(1).writeInt(2).toBytes();
    disk.openFile(Positions.getFileName(0))
        .write(0, Frame.encode(0, new RecordStamp(0, 0, 0), List.of(header)));
    disk.scheduleFailure(0);

    assertThatThrownBy(() -> openStore(disk)).hasMessage("store format version is 2, expected 1");
  }

  @Test
  void refusesToFormatAnExistingStore() {
    assertThatThrownBy(() -> SegmentStore.format(disk, CLUSTER_ID, MEMBER))
        .hasMessageContaining("it contains 00000000.log");
  }

  @Test
  void refusesACommitOutOfOrder() {
    SegmentStore store = openStore(disk);
    model.appendCommit(store);

    assertThatThrownBy(() -> store.appendCommit(model.getBlocks().getLast()))
        .hasMessage("committed height is 1, expected 2");
  }

  @Test
  void refusesOutcomesThatSkipABlockOrDifferFromTheRecordedOnes() {
    SegmentStore store = openStore(disk);
    model.appendSyncedRecords(store, 20);
    long height =
        model.getBlocks().stream()
            .filter(block -> !block.runs().isEmpty())
            .toList()
            .getLast()
            .getHeight();

    assertThatThrownBy(() -> store.writeOutcomes(height, Bytes.EMPTY, Hash.ZERO))
        .hasMessageContaining("0 are recorded");
    assertThatThrownBy(() -> store.readOutcomes(height)).hasMessageContaining("0 are recorded");
    model.executeBlocks(store);
    assertThatThrownBy(() -> store.writeOutcomes(height, Bytes.EMPTY, Hash.ZERO))
        .hasMessageContaining("differ from those recorded");
  }

  @Test
  void readOnlyViewOfARunningStoreChangesNothing() {
    model.appendSyncedRecords(openStore(disk), 60);
    disk.scheduleFailure(0);

    checker.checkLog(SegmentStore.openReadOnly(disk, CLUSTER_ID, MEMBER));
  }
}
