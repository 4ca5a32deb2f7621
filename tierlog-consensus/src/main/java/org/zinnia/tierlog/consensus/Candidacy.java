package org.zinnia.tierlog.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 *
 * <p>A candidate is <em>slow</em> if its lag is much higher than the median of those that the
 * timeout votes state. It then comes after the other first candidates, even as candidate 0.
 */
final class Candidacy {
  private final LeaderLimits limits;
  private final EngineConfig config;
  private final Pacemaker pacemaker;
  private final Recovery recovery;
  private final Map<Integer, Integer> lagsMsByMember = new HashMap<>();

  /** The round whose timeout certificate this validator assembled itself. */
  private long assembledRound;

  Candidacy(LeaderLimits limits, Pacemaker pacemaker, Recovery recovery) {
    this.limits = limits;
    this.config = limits.config();
    this.pacemaker = pacemaker;
    this.recovery = recovery;
  }

  void onTimeoutVote(int member, int lagMs) {
    lagsMsByMember.put(member, lagMs);
  }

  /** Forgets the lags once a leader has been found. */
  void onNewView() {
    lagsMsByMember.clear();
  }

  /** Reports a certificate that this validator has assembled from timeout votes. */
  void onAssembled(TimeoutCertificate timeoutVotes) {
    if (recovery.isRecovered()) {
      assembledRound = timeoutVotes.getNextRound();
    }
  }

  boolean isSlow(int lagMs) {
    int[] lagsMs = lagsMsByMember.values().stream().mapToInt(Integer::intValue).sorted().toArray();
    return SchedulingMonitor.isLagHigh(lagMs, lagsMs.length == 0 ? 0 : lagsMs[lagsMs.length / 2]);
  }

  /**
   * Returns the view above {@code currentView} to claim now with {@code timeoutVotes}, or null.
   *
   * @param certifiedView the view of the highest quorum certificate
   */
  @Nullable View findDueView(
      TimeoutCertificate timeoutVotes, View currentView, View certifiedView, int ownLagMs) {
    long round = pacemaker.getRound();
    if (certifiedView.round() >= round || timeoutVotes.getNextRound() != round) {
      return null;
    }
    int candidate = config.validators().getCandidates(round).indexOf(config.self());
    if (candidate < 0 || !new View(round, candidate).isAbove(currentView)) {
      return null;
    }
    View view = new View(round, candidate);
    boolean isSlow = isSlow(ownLagMs);
    boolean isDue =
        (candidate == 0 && !isSlow)
            || (currentView.round() < round
                && (assembledRound == round || candidate < CandidateSweep.WIDTH)
                && limits.clock().isDue(computeClaimTimeMs(view, timeoutVotes, isSlow)));
    return isDue ? view : null;
  }

  private long computeClaimTimeMs(View view, TimeoutCertificate timeoutVotes, boolean isSlow) {
    ValidatorSet validators = config.validators();
    List<Integer> candidates = validators.getCandidates(view.round());
    int rivalCount = 0;
    int end = Math.max(view.candidate(), Math.min(CandidateSweep.FIRST_WIDTH, candidates.size()));
    for (int index = 0; index < end; index++) {
      int member = candidates.get(index);
      boolean isRivalSlow = isSlow(lagsMsByMember.getOrDefault(member, 0));
      if (index != view.candidate()
          && validators.hasSigned(member, timeoutVotes)
          && (isRivalSlow == isSlow ? index < view.candidate() : isSlow)) {
        rivalCount++;
      }
    }
    long waitMs =
        (long) rivalCount * limits.getRoundTripMs() + (rivalCount > 0 ? config.getFanOutMs() : 0);
    return Math.max(pacemaker.getRoundStartMs(), recovery.getResumedMs()) + waitMs;
  }
}
