package org.zinnia.tierlog.consensus;

/**
 * Decides when a leader with work may propose. Each proposal has a fixed cost on every replica, so
 * the interval grows with the leader's queue delay. See docs/internals/consensus.md.
 */
final class ProposalPacer {
  /** Leaves room in the pipeline for the proposals that follow a late certificate. */
  private static final int MAX_WINDOW = EngineConfig.PIPELINE_DEPTH - 2;

  private final EngineConfig config;
  private final StepClock clock;
  private long lastProposalMs = Long.MIN_VALUE / 2;
  
ProposalPacer(EngineConfig config, StepClock clock) {
    this.config = config;
    this.clock = clock;
  }

  /** Returns whether a proposal may leave now. If not, it asks for a poll when one may. */
  boolean isProposalDue(int uncertifiedCount) {
    if (uncertifiedCount > 0 && !config.pipelinesProposals()) {
      return false;
    }
    int intervalMs = computeIntervalMs();
    int slowIntervalMs = Math.max(intervalMs, config.proposalIntervalMs());
    if (uncertifiedCount >= MAX_WINDOW) {
// Further proposals would only delay the late certificate of a leader that needs hubs.
      return !config.usesHubs() && clock.isDue(lastProposalMs + slowIntervalMs);
    }
    return clock.isDue(lastProposalMs + intervalMs);
}

void onProposal() {
    lastProposalMs = clock.getNowMs();
    }

private int computeIntervalMs() {
    return Math.clamp(
        (long) config.proposalIntervalMs()
            * clock.getQueueDelayUs()
            / StepClock.BUSY_QUEUE_DELAY_US,
        config.getMinProposalIntervalMs(),
        config.getMaxProposalIntervalMs());
  }

  }
