package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;
import org.zinnia.tierlog.storage.ModelReplica.AppendedBatch;

/** Compares every answer of a store with one computed from the model's history. */
record StoreChecker(ModelReplica model) {
  /** Checks that a store just opened holds a prefix of the history, and cuts the model to it. */
  void checkPrefix(SegmentStore store, long minimumPosition) {
    model.truncateHistory(store.getAppendedPosition());
    assertThat(store.getAppendedPosition()).isGreaterThanOrEqualTo(minimumPosition);
    checkOpenedStore(store);
  }

  void checkOpenedStore(SegmentStore store) {
    checkOpenedStore(store, 0);
  }

  /** Exactly {@code lostOutcomesCount} blocks must lack their outcomes, and none its proofs. */
  void checkOpenedStore(SegmentStore store, long lostOutcomesCount) {
    checkRecoveredState(store.getRecoveredState());
    checkLog(store);
    long snapshotHeight = ModelReplica.readSnapshotHeight(store);
    assertThat(store.readSnapshot(0)).isIn(List.of(), ModelReplica.computeSnapshot(snapshotHeight));
    checkOutcomes(store, snapshotHeight, lostOutcomesCount);
  }

  void checkLog(LogStore store) {
    List<CommittedBlock> blocks = model.getBlocks();
    assertThat(store.getCommittedHeight()).isEqualTo(blocks.size());
    assertThat(store.getBoundaries())
        .isEqualTo(
            blocks.stream()
                .filter(block -> block.getCheckpoint().isBoundary())
                .map(CommittedBlock::getOrderCertificate)
                .toList());
    Map<StoredBatch, Bundle> bundles = new HashMap<>();
    for (AppendedBatch batch : model.getAppended(AppendedBatch.class)) {
      assertThat(store.readBatch(batch.stored().position())).isEqualTo(batch.record());
      bundles.put(batch.stored(), batch.bundle());
    }
    long logSize = 0;
    for (CommittedBlock block : blocks) {
      assertThat(store.readBlock(block.getHeight())).isEqualTo(block);
      checkInstructions(store, block, bundles, logSize);
      logSize = block.getCheckpoint().logSize();
    }
    assertThat(store.findHeightByIndex(logSize)).isEmpty();
    Map<StreamId, Long> nextSequences = model.getNextSequences();
    for (StreamId stream : ModelReplica.STREAMS) {
      long nextSequence = nextSequences.getOrDefault(stream, 0L);
      assertThat(store.getNextSequence(stream)).isEqualTo(nextSequence);
      assertThat(store.findHeightBySequence(stream, nextSequence)).isEmpty();
    }
    for (long height : List.of(blocks.size() / 2, blocks.size())) {
      checkProofs(
          height,
          StoreChecker::computeLogLeaf,
          block -> store.proveBlock(block.getHeight(), height));
    }
  }

  void checkOutcomes(ExecutionStore store, long executedHeight) {
    checkOutcomes(store, executedHeight, 0);
  }

  private void checkOutcomes(ExecutionStore store, long executedHeight, long expectedLostCount) {
    long lostCount = 0;
    for (CommittedBlock block : model.getBlocks().subList(0, (int) executedHeight)) {
      try {
        assertThat(store.readOutcomes(block.getHeight()))
            .isEqualTo(block.runs().isEmpty() ? Bytes.EMPTY : ModelReplica.computeOutcomes(block));
      } catch (HistoryUnavailableException _) {
        lostCount++;
      }
    }
    assertThat(lostCount).isEqualTo(expectedLostCount);
    checkProofs(
        executedHeight,
        ModelReplica::computeOutcomeLeaf,
        block -> store.proveOutcomes(block.getHeight(), executedHeight));
  }

  private void checkRecoveredState(RecoveredState state) {
    long epoch = model.getEpoch();
    int height = model.getBlocks().size();
    Map<EngineId, EngineState> engineStates = new HashMap<>();
    model
        .getAppended(EngineState.class)
        .forEach(engineState -> engineStates.put(engineState.getEngine(), engineState));
    engineStates.keySet().removeIf(engine -> engine.epoch() != epoch);
    assertThat(state.engineStates()).containsExactlyInAnyOrderElementsOf(engineStates.values());
    assertThat(state.batches())
        .isEqualTo(model.getUnorderedBatches().stream().map(AppendedBatch::stored).toList());
    assertThat(state.blocks())
        .isEqualTo(
            model.getAppended(Proposal.class).stream()
                .filter(block -> block.getEngine().epoch() == epoch && block.getHeight() > height)
                .toList());
    assertThat(state.tip().nextSequences()).isEqualTo(model.getNextSequences());
    MerkleAccumulator accumulator = MerkleAccumulator.EMPTY;
    for (CommittedBlock block : getNonEmptyBlocks(height)) {
      accumulator = accumulator.appendLeaf(computeLogLeaf(block));
    }
    assertThat(state.tip().logAccumulator()).isEqualTo(accumulator);
  }

  private static void checkInstructions(
      LogStore store, CommittedBlock block, Map<StoredBatch, Bundle> bundles, long firstIndex) {
    List<Bytes> expected = new ArrayList<>();
    for (StoredRun run : block.runs()) {
      Bundle bundle = bundles.get(block.batches().get(run.batchIndex()));
      for (int i = run.run().skippedCount(); i < bundle.getInstructionCount(); i++) {
        expected.add(bundle.getInstruction(i));
      }
    }
    List<Bytes> visited = new ArrayList<>();
    new BlockContents(store, block)
        .forEachInstruction(
            (index, stream, sequence, instruction) -> {
              assertThat(index).isEqualTo(firstIndex + visited.size());
              assertThat(store.findHeightByIndex(index)).hasValue(block.getHeight());
              assertThat(store.findHeightBySequence(stream, sequence)).hasValue(block.getHeight());
              visited.add(instruction);
            });
    assertThat(visited).isEqualTo(expected);
  }

  private void checkProofs(
      long height,
      Function<CommittedBlock, Hash> computeLeaf,
      Function<CommittedBlock, MerkleProof> proveLeaf) {
    List<CommittedBlock> blocks = getNonEmptyBlocks(height);
    MerkleTree tree = new MerkleTree(blocks.stream().map(computeLeaf).toList());
    for (int i = 0; i < blocks.size(); i++) {
      assertThat(proveLeaf.apply(blocks.get(i))).isEqualTo(tree.proveLeaf(i));
    }
  }

  private List<CommittedBlock> getNonEmptyBlocks(long height) {
    return model.getBlocks().stream()
        .limit(height)
        .filter(block -> !block.runs().isEmpty())
        .toList();
  }

  private static Hash computeLogLeaf(CommittedBlock block) {
    return Run.computeBlockRoot(block.runs().stream().map(StoredRun::run).toList());
  }
}
