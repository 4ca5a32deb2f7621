package org.zinnia.tierlog.replica.sync;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.execution.ExecutionState;
import org.zinnia.tierlog.ordering.block.LogState;
import org.zinnia.tierlog.ordering.block.Sequencer;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Sequences and executes verified blocks in memory. One thread at a time calls it. */
final class BaseReplay {
  /** A block with all its batches. */
  record Input(EpochStart parent, BlockDownload download, Map<ProposalRef, Bytes> bodies) {}

  private final ExecutionState state;
  private final StreamCounters counters;
  private final @Nullable Proposal baseBlock;
  private MerkleAccumulator accumulator;

  /** Starts from {@code chunks}, the state of {@code base}, or from the genesis if that is null. */
  BaseReplay(
      ExecutionState state,
      EpochChain epochs,
      @Nullable SnapshotManifest base,
      List<Bytes> chunks) {
    this.state = state;
    state.setUpgrades(
        RetroactiveUpgrade.listUpgrades(epochs.getBoundaries(epochs.getLatestEpoch().getNumber())));
    baseBlock = base == null ? null : base.block();
    accumulator = base == null ? MerkleAccumulator.EMPTY : base.logAccumulator();
    counters =
        new StreamCounters(
            base == null
                ? Map.of()
                : state.restoreChunks(
                    chunks, epochs.getEpochAfter(base.getHeight()).getConfiguration()));
  }

  @Nullable Proposal getBaseBlock() {
    return baseBlock;
  }

  void executeBlock(Input input) {
    CommittedBlock block = input.download().getBlock();
    LogState log =
        Sequencer.sequenceBatches(
            block.getHeight(),
            new LogState(
                input.parent().getCut(),
                input.parent().getCheckpoint().logSize(),
                accumulator,
                Map.of(),
                List.of(),
                List.of()),
            counters::getNextSequence,
            input.download().getCut(),
            input.download()::listBatches);
    accumulator = log.accumulator();
    counters.advance(log.nextSequences());
    state.executeBlock(
        block.getCheckpoint(),
        visitor -> {
          for (StoredRun run : log.runs()) {
            Bytes body =
                Objects.requireNonNull(
                    input.bodies().get(log.batches().get(run.batchIndex()).ref()));
            visitor.accept(
                run.run(),
                Decoder.decodeAll(body.slice(run.offset(), run.length()), Bundle::decode));
          }
        });
  }

  /** Returns the current state, which is the one after {@code block}. */
  List<Bytes> captureChunks(ProposalRef block) {
    return state.captureChunks(block).get();
  }
}
