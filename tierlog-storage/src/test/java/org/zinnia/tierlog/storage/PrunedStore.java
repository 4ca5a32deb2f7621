package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.port.BelowHorizonException;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.RetentionStore;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/**
 * A store with an archive that grows, executes and prunes, and the history from which its expected
 * answers follow.
 */
final class PrunedStore {
  final MemoryDisk local = ModelReplica.createFormattedDisk();
  final MemoryDisk archive = new MemoryDisk();
  final ObservedDisk observedArchive = new ObservedDisk(archive);
  final ModelReplica model;
  TieredDisk disk;
  SegmentStore store;

  PrunedStore(RandomGenerator random) {
    model = new ModelReplica(random);
    disk = new TieredDisk(local, _ -> new DiskArchive(observedArchive));
    store = ModelReplica.openStore(disk);
  }

  /** Opens the store as after a crash. */
  void reopenStore() {
    local.killProcess();
    disk = new TieredDisk(local, _ -> new DiskArchive(observedArchive));
    store = ModelReplica.openStore(disk);
  }

  void commitBlocks(int count) {
    long height = store.getCommittedHeight();
    for (int index = 0; index < count; index++) {
      model.appendBatch(store);
      model.appendCommit(store);
      store.sync();
    }
    executeBlocksAbove(height);
  }

  void executeBlocksAbove(long height) {
    listNonEmptyBlocks(store.getCommittedHeight()).stream()
        .filter(block -> block.getHeight() > height)
        .forEach(
            block ->
                store.writeOutcomes(
                    block.getHeight(),
                    ModelReplica.computeOutcomes(block),
                    ModelReplica.computeOutcomeLeaf(block)));
    store.syncOutcomes();
  }

  /** Stores a base snapshot a few blocks below the end of the log, as certification does. */
  Horizon addBase() {
    long height = store.getCommittedHeight() - 3;
    List<CommittedBlock> blocks = listNonEmptyBlocks(height);
    Map<StreamId, Long> nextSequences = new TreeMap<>();
    blocks.stream()
        .flatMap(block -> block.runs().stream())
        .map(run -> run.run().bundle())
        .forEach(bundle -> nextSequences.put(bundle.stream(), bundle.getEndSequence()));
    CommittedBlock block = store.readBlock(height);
    OrderCertificate certificate =
        new OrderCertificate(block.getCheckpoint(), Hash.ZERO, block.proposal().getJustify());
    StateSummary summary =
        new StateSummary(
            block.proposal().getRef(),
            block.getCheckpoint().logSize(),
            blocks.size(),
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO);
    SnapshotManifest manifest =
        new SnapshotManifest(
            certificate, summary, block.proposal(), store.readAccumulator(height), 1);
    assertThat(
            store
                .getRetention()
                .tryAddBase(
                    new RetentionStore.Base(manifest, 0),
                    new CertifiedSnapshot(
                        block.proposal(),
                        List.of(),
                        manifest.logAccumulator(),
                        computeOutcomeAccumulator(blocks),
                        nextSequences,
                        ModelReplica.computeSnapshot(height))))
        .isTrue();
    return new Horizon(manifest, certificate);
  }

  void pruneTo(Horizon horizon) {
    assertThat(store.getRetention().tryAdvanceHorizon(horizon, store.getBoundaries())).isTrue();
    store.getRetention().deletePrunedFiles();
  }

  void runArchiver() {
    Archiver archiver = new Archiver(disk, 2, 1 << 16);
    while (archiver.runStep()) {}
  }

  /** Checks that every block above the horizon is served with its proofs, and that no other is. */
  void checkReads() {
    long height = store.getCommittedHeight();
    assertThat(height).isEqualTo(model.getBlocks().size());
    assertThat(store.getBoundaries()).hasSize((int) model.getEpoch());
    assertThat(store.getMissingBlockCount()).isZero();
    assertThat(store.lacksOutcomes(0, Long.MAX_VALUE)).isFalse();
    assertThat(store.readTip(height).nextSequences()).isEqualTo(model.getNextSequences());
    List<CommittedBlock> blocks = listNonEmptyBlocks(height);
    MerkleAccumulator log = MerkleAccumulator.EMPTY;
    for (CommittedBlock block : blocks) {
      log = block.extendAccumulator(log);
    }
    Hash outcomeRoot = computeOutcomeAccumulator(blocks).computeRoot();
    for (CommittedBlock block : blocks) {
      if (block.getHeight() <= store.getHorizonHeight()) {
        checkPruned(block);
      } else {
        checkRetained(block, log.computeRoot(), outcomeRoot);
      }
    }
  }

  private void checkPruned(CommittedBlock block) {
    Run run = block.runs().getLast().run();
    assertThatThrownBy(() -> store.readBlock(block.getHeight()))
        .isInstanceOf(BelowHorizonException.class);
    assertThatThrownBy(() -> store.readOutcomes(block.getHeight()))
        .isInstanceOf(BelowHorizonException.class);
    assertThatThrownBy(() -> store.findHeightByIndex(run.getEndIndex() - 1))
        .isInstanceOf(BelowHorizonException.class);
    assertThatThrownBy(
            () ->
                store.findHeightBySequence(
                    run.bundle().stream(), run.bundle().getEndSequence() - 1))
        .isInstanceOf(BelowHorizonException.class);
  }

  private void checkRetained(CommittedBlock block, Hash logRoot, Hash outcomeRoot) {
    long height = block.getHeight();
    List<Run> runs = block.runs().stream().map(StoredRun::run).toList();
    assertThat(store.readBlock(height)).isEqualTo(block);
    block
        .batches()
        .forEach(
            batch ->
                assertThat(store.readBatch(batch.position()).proposal().getRef())
                    .isEqualTo(batch.ref()));
    for (Run run : runs) {
      assertThat(store.findHeightByIndex(run.firstIndex())).hasValue(height);
      assertThat(store.findHeightBySequence(run.bundle().stream(), run.getFirstSequence()))
          .hasValue(height);
    }
    assertThat(store.readOutcomes(height)).isEqualTo(ModelReplica.computeOutcomes(block));
    assertThat(
            store
                .proveBlock(height, store.getCommittedHeight())
                .computeRoot(Run.computeBlockRoot(runs)))
        .isEqualTo(logRoot);
    assertThat(
            store
                .proveOutcomes(height, store.getCommittedHeight())
                .computeRoot(ModelReplica.computeOutcomeLeaf(block)))
        .isEqualTo(outcomeRoot);
  }

  void runScrub() {
    Scrub scrub = store.startScrub();
    while (scrub.checkNextBytes(1 << 20)) {
      assertThat(scrub.isStalled()).isFalse();
    }
    store.checkFiles(disk.getFirstLocalPosition());
  }

  private List<CommittedBlock> listNonEmptyBlocks(long lastHeight) {
    return model.getBlocks().stream()
        .limit(lastHeight)
        .filter(block -> !block.runs().isEmpty())
        .toList();
  }

  private static MerkleAccumulator computeOutcomeAccumulator(List<CommittedBlock> blocks) {
    MerkleAccumulator accumulator = MerkleAccumulator.EMPTY;
    for (CommittedBlock block : blocks) {
      accumulator = accumulator.appendLeaf(ModelReplica.computeOutcomeLeaf(block));
    }
    return accumulator;
  }
}
