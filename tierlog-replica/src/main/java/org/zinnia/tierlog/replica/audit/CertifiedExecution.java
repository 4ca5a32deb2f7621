package org.zinnia.tierlog.replica.audit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.execution.ExecutionState;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;
import org.zinnia.tierlog.protocol.log.StateSummary;

/**
 * Executes each audited block once a later checkpoint certifies its state. Until then, a {@link
 * RetroactiveUpgrade} may replace its application, which may be one that never returns.
 */
final class CertifiedExecution {
  private record PendingBlock(
      ProposalRef ref,
      Checkpoint checkpoint,
      ExecutionState.RunSource runs,
      @Nullable Runnable summaryListener) {}

  private final ExecutionState state;
  private final List<RetroactiveUpgrade> upgrades = new ArrayList<>();

  /** At most 64 have instructions, since the log orders none while execution lags by more. */
  private final Deque<PendingBlock> pendingBlocks = new ArrayDeque<>();

  /** The digests that the last executed block, or a later one, may certify, by height. */
  private final NavigableMap<Long, Hash> stateDigests = new TreeMap<>();

  /** The first blocks above a base snapshot certify earlier states, which are pruned. */
  private long baseHeight;

  CertifiedExecution(ExecutionState state) {
    this.state = state;
  }

  /** Reports that the state has been restored from the base snapshot with {@code summary}. */
  void startFrom(StateSummary summary) {
    baseHeight = summary.block().height();
    stateDigests.put(baseHeight, summary.computeDigest());
  }

  NavigableMap<Long, Hash> getStateDigests() {
    return stateDigests;
  }

  /**
   * Adds the next block, and returns whether its checkpoint certifies the computed state.
   *
   * @param summaryListener runs right after the block's execution, if that yields a summary
   */
  boolean addBlock(
      CommittedBlock block, ExecutionState.RunSource runs, @Nullable Runnable summaryListener) {
    Checkpoint checkpoint = block.getCheckpoint();
    pendingBlocks.add(
        new PendingBlock(block.proposal().getRef(), checkpoint, runs, summaryListener));
    RetroactiveUpgrade upgrade = RetroactiveUpgrade.findIn(checkpoint);
    if (upgrade != null) {
      upgrades.add(upgrade);
      state.setUpgrades(upgrades);
    }
    long height = checkpoint.executedHeight();
    while (!pendingBlocks.isEmpty() && pendingBlocks.getFirst().ref().height() <= height) {
      executeBlock(pendingBlocks.removeFirst());
    }
    return height == 0
        || height < baseHeight
        || checkpoint.stateDigest().equals(stateDigests.get(height));
  }

  private void executeBlock(PendingBlock block) {
    state.executeBlock(block.checkpoint(), block.runs());
    stateDigests.headMap(block.checkpoint().executedHeight()).clear();
    if (state.isSummaryDue(block.ref().height())) {
      stateDigests.put(block.ref().height(), state.computeSummary(block.ref()).computeDigest());
      if (block.summaryListener() != null) {
        block.summaryListener().run();
      }
    }
  }
}
