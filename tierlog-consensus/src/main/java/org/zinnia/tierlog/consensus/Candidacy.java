package org.zinnia.tierlog.consensus;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Decides when this validator starts a {@link ViewClaim}.
 *
 * <p>Candidate 0 claims a round until the round has a certified proposal. Another claims only a
 * round that nobody has claimed, and first waits for the earlier candidates that have sent a
 * timeout vote and so are alive. A claim is a broadcast, so only the first candidates and the
 * timeout votes' assembler may make one.
 */
final class Candidacy {
  private final EngineConfig config;
  private final Pacemaker pacemaker;
  private final Recovery recovery;
  private final StepClock clock;

  /** The round whose timeout certificate this validator assembled itself. */
  private long assembledRound;

  Candidacy(EngineConfig config, Pacemaker pacemaker, Recovery recovery, StepClock clock) {
    this.config = config;
    this.pacemaker = pacemaker;
    this.recovery = recovery;
    this.clock = clock;
  }

  /** Reports a certificate that this validator has assembled from timeout votes. */
  void onAssembled(TimeoutCertificate timeoutVotes) {
    if (recovery.isRecovered()) {
      assembledRound = timeoutVotes.getNextRound();
    }
  }

  /**
   * Returns the view above {@code currentView} to claim now with {@code timeoutVotes}, or null.
   *
   * @param certifiedView the view of the highest quorum certificate
   */
  @Nullable View findDueView(
      TimeoutCertificate timeoutVotes, View currentView, View certifiedView) {
    long round = pacemaker.getRound();
    if (certifiedView.round() >= round || timeoutVotes.getNextRound() != round) {
      return null;
    }
    int candidate = config.validators().getCandidates(round).indexOf(config.self());
    if (candidate < 0) {
      return null;
    }
    View view = new View(round, candidate);
    boolean isDue =
        candidate == 0
            || (currentView.round() < round
                && (assembledRound == round || candidate < CandidateSweep.WIDTH)
                && clock.isDue(computeClaimTimeMs(view, timeoutVotes)));
    return isDue && view.isAbove(currentView) ? view : null;
  }

  private long computeClaimTimeMs(View view, TimeoutCertificate timeoutVotes) {
    ValidatorSet validators = config.validators();
    long rivalCount =
        validators.getCandidates(view.round()).stream()
            .limit(view.candidate())
            .filter(member -> validators.hasSigned(member, timeoutVotes))
            .count();
    long waitMs = rivalCount * config.roundTripMs() + (rivalCount > 0 ? config.getFanOutMs() : 0);
    return Math.max(pacemaker.getRoundStartMs(), recovery.getResumedMs()) + waitMs;
  }
}
