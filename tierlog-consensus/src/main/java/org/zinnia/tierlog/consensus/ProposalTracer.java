package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Tells the shell when a proposal passes each step, for metrics. It affects no decision. */
public interface ProposalTracer {
  ProposalTracer NONE = (_, _, _) -> {};

  /** The steps of a proposal at its leader, and then at each voter. */
  enum Step {
    BUILD_STARTED,
    PROPOSED,
    CERTIFIED,
    COMMIT_CERTIFIED,
    ACCEPTED,
    /** Only for a block. */
    HEADER_VALIDATED,
    /** Only for a block: its batches have arrived, and its state has been executed. */
    DATA_AVAILABLE,
    VOTE_SIGNED,
    VOTE_SENT
  }

  void traceStep(Step step, EngineId engine, long height);

  default void traceStep(Step step, Proposal proposal) {
    traceStep(step, proposal.getEngine(), proposal.getHeight());
  }
}
