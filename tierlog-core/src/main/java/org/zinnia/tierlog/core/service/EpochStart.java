package org.zinnia.tierlog.core.service;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The state from which a replica joins an epoch: after a restart, or at the previous epoch's
 * boundary.
 *
 * @param lastBlock the epoch's last committed block, or null if it has none
 * @param recoveryStage what this incarnation reached in tier 2 of the previous epoch
 */
public record EpochStart(
    Epoch epoch,
    @Nullable CommittedBlock lastBlock,
    MerkleAccumulator logAccumulator,
    List<EngineState> engineStates,
    RecoveryStage recoveryStage) {
  /**
   * Returns the state of a replica that has committed up to {@code tip}, which is in or just before
   * {@code epoch}.
   */
  public static EpochStart createAtTip(Epoch epoch, LogTip tip, List<EngineState> engineStates) {
    CommittedBlock last = tip.lastBlock();
    boolean isInEpoch = last != null && last.getHeight() > epoch.getStartCheckpoint().height();
    return new EpochStart(
        epoch, isInEpoch ? last : null, tip.logAccumulator(), engineStates, RecoveryStage.WAITING);
  }

  /** Returns the block that the next one of the epoch extends. */
  public ProposalRef getRoot() {
    return lastBlock == null
        ? epoch.getValidators().getGenesisCertificate().getProposal()
        : lastBlock.proposal().getRef();
  }

  public View getRootView() {
    return lastBlock == null ? epoch.getTerm().getFirstView() : lastBlock.proposal().getView();
  }

  public Checkpoint getCheckpoint() {
    return lastBlock == null ? epoch.getStartCheckpoint() : lastBlock.getCheckpoint();
  }

  public List<LaneTip> getCut() {
    return IntStream.range(0, epoch.getLaneCount()).mapToObj(this::getOrderedTip).toList();
  }

  /** Returns the tip of {@code lane} in the committed log. */
  public LaneTip getOrderedTip(int lane) {
    return lastBlock == null
        ? new LaneTip(epoch.getCommittees().get(lane).getGenesisCertificate().getProposal(), null)
        : lastBlock.proposal().getBlock().cut().get(lane);
  }
}
