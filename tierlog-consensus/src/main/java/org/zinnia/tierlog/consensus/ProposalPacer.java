package org.zinnia.tierlog.consensus;

/**
 * Decides when a leader with work may propose. Each proposal has a fixed cost on every replica, so
 * the interval grows with the pace, and is shorter while the leader has spare CPU. See
 * docs/internals/consensus.md.
 */
final class ProposalPacer {
  /** Leaves room in the pipeline for the proposals that follow a late certificate. */
  private static final int MAX_WINDOW = EngineConfig.PIPELINE_DEPTH - 2;

  private static final double ROUND_TIME_GAIN = 1.0 / 8;

  /** A round that exceeds the shortest by more is queueing, which more proposals would worsen. */
  private static final double MAX_ROUND_TIME_RATIO = 1.5;

  /** The share of its even spacing by which a block may follow the previous one. */
  private static final double MIN_SPACING_RATIO = 0.7;

  private static final int MAX_PACE_ROUNDS = 2;

  private final EngineConfig config;
  private final StepClock clock;
  private long lastProposalMs = Long.MIN_VALUE / 2;
  private boolean hasEmptyProposalFollowed;
  private long minRoundMs = Long.MAX_VALUE;
  private double smoothedRoundMs;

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
    int window = computeWindow(intervalMs);
    if (uncertifiedCount >= window) {
      // Further proposals would only delay the late certificate of a leader that needs hubs.
      return !config.usesHubs() && clock.isDue(lastProposalMs + slowIntervalMs);
    }
    long spacingMs = intervalMs;
    if (hasEmptyProposalFollowed) {
      spacingMs = Math.min(2L * intervalMs, slowIntervalMs);
    } else if (!config.usesCommitVotes() && window > 1) {
      spacingMs = Math.round(MIN_SPACING_RATIO * getRoundMs() / window);
    }
    return clock.isDue(lastProposalMs + spacingMs);
  }

  /**
   * Returns whether the last proposal's certificate is so early that an empty proposal should
   * commit it, instead of the next regular one.
   */
  boolean isEmptyProposalDue() {
    return clock.getNowMs() < lastProposalMs + config.computeEarlyCommitMs(computeIntervalMs());
  }

  void onProposal() {
    lastProposalMs = clock.getNowMs();
    hasEmptyProposalFollowed = false;
  }

  void onEmptyProposal() {
    hasEmptyProposalFollowed = true;
  }

  void onCertificate(long proposedAtMs) {
    long roundMs =
        Math.min(clock.getNowMs() - proposedAtMs, config.roundTripMs() + clock.getPaceMs());
    double gain = minRoundMs == Long.MAX_VALUE ? 1 : ROUND_TIME_GAIN;
    smoothedRoundMs += gain * (roundMs - smoothedRoundMs);
    minRoundMs = Math.min(minRoundMs, roundMs);
  }

  private int computeIntervalMs() {
    // Liars may have inflated this replica's pace, but a quorum certifies without them.
    return Math.min(clock.getPaceMs(), (int) (MAX_PACE_ROUNDS * smoothedRoundMs))
        + Math.clamp(
            (long) config.proposalIntervalMs()
                * clock.getQueueDelayUs()
                / StepClock.BUSY_QUEUE_DELAY_US,
            config.getMinProposalIntervalMs(),
            config.proposalIntervalMs());
  }

  /**
   * Returns how many proposals may await their certificates. Tier 2 keeps its window full, so each
   * certificate releases the block that carries it, and no commit waits for a timer.
   */
  private int computeWindow(int intervalMs) {
    return config.usesCommitVotes()
        ? MAX_WINDOW
        : Math.clamp(Math.round(getRoundMs() / intervalMs), 1, MAX_WINDOW);
  }

  private double getRoundMs() {
    return Math.min(smoothedRoundMs, MAX_ROUND_TIME_RATIO * minRoundMs);
  }
}
