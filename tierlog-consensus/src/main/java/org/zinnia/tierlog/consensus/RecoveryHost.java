package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.Proposal;

/** What the {@link Recovery} of one engine shares with the rest of its process. */
public interface RecoveryHost {
  /** Returns false while the disk is marked as empty, damaged or old for this tier. */
  boolean isDiskTrusted();

  /** Returns whether this is tier 2, and its disk has been formatted and has yet to recover. */
  boolean isDiskUnconfirmed();

  /** Returns whether a later process has taken the member over. */
  boolean isFenced();

  /** Returns whether blocks that a snapshot has skipped may hide a later start of this member. */
  boolean hasUncheckedBlocks();

  /** Returns whether tier 2's stage {@linkplain RecoveryStage#isRecovered is recovered}. */
  boolean isTopLayerRecovered();

  /** Returns the nonce by which a recovery plan names this process and its present loss of data. */
  Nonce getProcessNonce();

  /**
   * Returns whether the recovery plan of {@code term}, if one is needed, lets this process sign.
   */
  default boolean maySignInTerm(long term) {
    return true;
  }

  /** Returns whether {@code proposal} gives the vote to another process, whatever nonces it has. */
  default boolean namesOtherProcess(Proposal proposal) {
    return false;
  }

  /** Returns an unpredictable nonce that is newer than every proposal reported as committed. */
  Nonce drawNonce();

  /**
   * Records a nonce of a committed proposal, and returns whether another process of this member
   * drew it, and it has not been recorded before.
   */
  boolean recordRivalNonce(Proposal proposal, Nonce nonce);

  /**
   * Reports a signature of this member that the disk does not show. The host durably marks the disk
   * as old for the lane, and for tier 2 too if the signature is of that tier.
   */
  void onUnknownSignature();

  /** Returns whether this is a lane whose epoch {@link #onQuorumLost} can end. */
  default boolean canReportLostQuorum() {
    return false;
  }

  /** Reports verified evidence that the lane cannot resume. */
  default void onQuorumLost(LaneEvidence.LostQuorum evidence) {}

  /** Reports the first stage and each later one. A committed nonce clears the tier's marker. */
  void onStageChange(RecoveryStage stage);
}
