package org.zinnia.tierlog.execution;

import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/** An executed state whose rows other threads may still be hashing. */
record PendingSnapshot(
    ProposalRef block,
    long logSize,
    MerkleAccumulator outcomes,
    ExecutedCounters.Snapshot streams,
    StateMachine.Snapshot application) {
  /** Waits for the digest. The result takes over the reference to the rows. */
  ExecutionSnapshot finishSnapshot() {
    StateSummary summary =
        new StateSummary(
            block,
            logSize,
            outcomes.leafCount(),
            outcomes.computeRoot(),
            streams.computeDigest(),
            application.getDigest());
    return new ExecutionSnapshot(summary, outcomes, streams, application);
  }
}
