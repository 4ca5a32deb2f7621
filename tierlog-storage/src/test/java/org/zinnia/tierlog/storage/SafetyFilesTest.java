package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;
import static org.zinnia.tierlog.storage.ModelReplica.openStore;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.service.SyncQueue;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Votes that are made durable ahead of the batches that precede them in the log. */
class SafetyFilesTest {
  private final SplittableRandom random = new SplittableRandom(5);
  private final ModelReplica model = new ModelReplica(random);
  private final MemoryMarkStorage mark = new MemoryMarkStorage();
  private final MemoryDisk disk = createFormattedDisk();
  private final ObservedDisk observed = new ObservedDisk(disk);
  private final SegmentStore store = openStore(observed, StoreOptions.DEFAULT);

  SafetyFilesTest() {
    assertThat(store.migrateMark(mark)).isEmpty();
  }

  @Test
  void aVoteAndItsBlockSurviveAPowerCutWithoutAWriteOfTheLog() {
    long writtenBytes = observed.getLogBytesWritten();
    appendVoteBehindBatch();

    assertThat(store.syncSafetyState().safetyPosition()).isEqualTo(store.getAppendedPosition());

    assertThat(observed.getLogBytesWritten()).isEqualTo(writtenBytes);
    long syncedVersion = store.getSafetyVersion();
    for (int restart = 0; restart < 2; restart++) {
      disk.cutPower(random);
      SegmentStore reopened = openStore(disk, StoreOptions.DEFAULT);
      assertThat(reopened.getSafetyVersion()).isEqualTo(syncedVersion);
      reopened.attachMark(mark);
      syncedVersion = reopened.getSafetyVersion();
      RecoveredState recovered = reopened.getRecoveredState();
      assertThat(recovered.marker()).isEqualTo(RecoveryMarker.NONE);
      assertThat(recovered.engineStates()).isEqualTo(model.getAppended(EngineState.class));
      assertThat(recovered.blocks()).isEqualTo(model.getAppended(Proposal.class));
      assertThat(recovered.batches()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aTornCopyLeavesThePreviousVoteAndATrustedDisk(int voteCount) {
    for (int count = 0; count < voteCount; count++) {
      appendVoteBehindBatch();
      store.syncSafetyState();
    }
    long syncedVersion = store.getSafetyVersion();
    appendVoteBehindBatch();
    disk.scheduleFailure(1);
    assertThatThrownBy(store::syncSafetyState).isInstanceOf(UncheckedIOException.class);
    disk.cutPower(random);

    SegmentStore reopened = openWithMark(disk);

    assertThat(reopened.getSafetyVersion()).isGreaterThanOrEqualTo(syncedVersion);
    assertThat(reopened.getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
  }

  @Test
  void distrustsABackupFromBeforeTheLastVote() {
    appendVoteBehindBatch();
    store.syncSafetyState();
    MemoryDisk backup = disk.copy();
    appendVoteBehindBatch();
    store.syncSafetyState();

    assertThat(openWithMark(backup).getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void distrustsABackupThatHasTheLastVoteButNotItsBatch() {
    appendVoteBehindBatch();
    store.syncSafetyState();
    MemoryDisk backup = disk.copy();
    store.sync();

    assertThat(openWithMark(backup).getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
  }

  /** Bug 623: the blocks that the opening restores made up for the length of the missing batch. */
  @ParameterizedTest(name = "isOpenedByCommand={0}")
  @ValueSource(booleans = {false, true})
  void distrustsABackupWhoseCopiedBlocksAreLongerThanItsMissingBatch(boolean isOpenedByCommand) {
    model.appendBatch(store);
    model.appendEngineState(store);
    long votedPosition = store.getAppendedPosition();
    for (int count = 0; count < 16; count++) {
      model.appendBlock(store);
    }
    model.appendEngineState(store);
    store.syncSafetyState();
    MemoryDisk backup = disk.copy();

    // A sync of the log that began before the blocks were appended now ends, and releases the vote.
    mark.writeMark(
        new MarkStorage.Mark(store.getDirectoryId(), store.getSafetyVersion(), votedPosition));
    if (isOpenedByCommand) {
      // Bug 1009: an import restored those blocks, and compared no mark.
      try (SegmentStore opened = openStore(backup, StoreOptions.DEFAULT)) {
        opened.compareMark(mark);
      }
    }

    assertThat(openWithMark(backup).getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void distrustsADiskWhoseOnlyCopyOfAVoteIsDamaged() {
    appendVoteBehindBatch();
    store.syncSafetyState();
    disk.killProcess();
    disk.flipByte("safety-0", 40);

    assertThat(openWithMark(disk).getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void aChangeOfTheNonceHeightOvertakesNoRecord() {
    model.appendCommit(store);
    store.appendNonceHeight(1);
    appendVoteBehindBatch();

    assertThat(store.syncSafetyState().logPosition()).isEqualTo(store.getAppendedPosition());
  }

  @Test
  void aVoteWaitsForTheBatchThatItNamesAndForNoLaterOne() {
    SyncQueue queue = new SyncQueue(store, new IdleListener());
    model.appendBatch(store);
    long syncedBatchPosition = store.getLastBatchPosition();
    queue.onSynced(store.sync());
    List<String> released = new ArrayList<>();
    appendVoteBehindBatch();
    queue.runAfterSafetySync(store.getLastBatchPosition(), () -> released.add("unsynced batch"));
    model.appendEngineState(store);
    queue.runAfterSafetySync(syncedBatchPosition, () -> released.add("synced batch"));

    queue.onSafetySynced(store.syncSafetyState());
    assertThat(released).containsExactly("synced batch");

    queue.onSynced(store.sync());
    assertThat(released).containsExactly("synced batch", "unsynced batch");
  }

  private void appendVoteBehindBatch() {
    model.appendBatch(store);
    model.appendBlock(store);
    model.appendEngineState(store);
  }

  private SegmentStore openWithMark(MemoryDisk source) {
    SegmentStore opened = openStore(source, StoreOptions.DEFAULT);
    opened.attachMark(mark);
    return opened;
  }

  /** Leaves the syncs to the test. */
  private static final class IdleListener implements ReplicaListener {
    @Override
    public void requestSync() {}

    @Override
    public boolean submitRead(Runnable task) {
      return false;
    }

    @Override
    public void onCommitted(CommittedBlock block) {}

    @Override
    public void requestExecution() {}

    @Override
    public void onSaved(SavedCheckpoint checkpoint) {}

    @Override
    public void onMisbehavior(int member, String cause) {}
  }
}
