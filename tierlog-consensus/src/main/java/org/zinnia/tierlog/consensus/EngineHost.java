package org.zinnia.tierlog.consensus;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The tier that an {@link Engine} runs in. No method may call back into the engine, except to read.
 */
public interface EngineHost extends RecoveryHost {
  /** Sends to other validators. Delivery is not guaranteed. */
  void multicast(Collection<Integer> members, EngineMessage message);

  /**
   * Appends {@code state}, and runs {@code onDurable} once it and everything held before it are
   * synced.
   */
  void persist(EngineState state, Runnable onDurable);

  /**
   * Returns the payload of the leader's next proposal, or null if there is nothing to propose.
   *
   * @param parent a held proposal
   * @param isRequired whether the engine needs a proposal even if its payload is empty
   */
  @Nullable Payload createPayload(ProposalRef parent, boolean isRequired);

  /** Adds the proposal that carries the last created payload to the chain, before it is sent. */
  void addOwnProposal(Proposal proposal);

  /** Returns whether a held proposal passes the checks that apply only at the time of voting. */
  default boolean isTimely(Proposal proposal) {
    return true;
  }

  /**
 * Runs {@code vote} once the signatures in a held proposal and its ancestors have been verified,
 * and never if one is invalid. A host may verify them while the vote is being synced.
 */
default void runOnceVerified(ProposalRef proposal, Runnable vote) {
  vote.run();
}

/** Reports that a vote or a commit vote is being sent to the leader. */
  default void onVoteSent(EngineMessage.Vote vote) {}

  /** Reports that this validator has begun to send a timeout vote about {@code round}. */
  default void onTimeoutVoteSent(long round, TimeoutCause cause) {}

  /** Reports that a vote given to {@link Engine#onForwardedVote} is invalid. */
  default void onInvalidForwardedVote(int member) {}

  /** Reports a verified commit certificate for a greater height than any before. */
  void onCommit(QuorumCertificate certificate);

  /**
   * Returns whether this leader's proposals queue because of a burst, and not of a failing link.
   */
  default boolean isSustainingLoad() {
    return false;
  }

  /** Returns whether the leader has left out something that it should have included by now. */
  boolean isLeaderCensoring();

  /** Returns whether the disk has stopped responding, so that this validator must not lead. */
  default boolean isDiskHung() {
    return false;
  }

  /** Returns the median duration of the latest syncs. */
  default long getMedianSyncMs() {
    return 0;
  }

  void onMisbehavior(int member, String cause);

  /** Returns whether {@code member} has recently misbehaved, in this engine or outside it. */
  default boolean hasMisbehaved(int member) {
    return false;
  }

  /** Returns whether this leader is sending a part of a later proposal ahead of it. */
  default boolean isSendingChunks() {
    return false;
  }

  /** Returns whether the leader's next proposal is arriving at the minimum speed or better. */
  default boolean isBodyArriving() {
    return false;
  }
}
