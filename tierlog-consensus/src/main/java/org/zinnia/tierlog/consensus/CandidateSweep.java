package org.zinnia.tierlog.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Delivers a message to a round's candidates without addressing them all. A pass starts with the
 * first {@link #FIRST_WIDTH} and doubles its reach each round trip, until that many have answered
 * or it has covered more than a quorum can exclude. Dead candidates therefore cost nothing or round
 * trips, and never timeouts.
 *
 * <p>Passes repeat, so that both sides of a healed partition meet at the same candidates. Each
 * repeat adds one further candidate in rotation, in case all those that answer are faulty.
 */
final class CandidateSweep {
  /** The most candidates that one step addresses. */
  static final int WIDTH = 16;

  /** With a third of the validators dead, this many candidates all are in one round of 81. */
  static final int FIRST_WIDTH = 4;

  private final EngineConfig config;
  private final Peers peers;
  private final List<Integer> candidates;
  private final Deadline nextStep;
  private final Deadline nextPass;
  private final Set<Integer> unanswered = new HashSet<>();
  private int passCount;
  private int nextIndex;

  CandidateSweep(EngineConfig config, Peers peers, StepClock clock, long round) {
    ValidatorSet validators = config.validators();
    int reach = Math.max(WIDTH, validators.getSize() - validators.getQuorum() + 1);
    this.config = config;
    this.peers = peers;
    this.candidates = validators.getCandidates(round).stream().limit(reach).toList();
    this.nextStep = new Deadline(clock);
    this.nextPass = new Deadline(clock);
    nextPass.restart(config.baseTimeoutMs());
  }

  void onAnswer(int member) {
    unanswered.remove(member);
  }

  boolean isPassComplete() {
    return nextIndex == candidates.size() || nextIndex - unanswered.size() >= FIRST_WIDTH;
  }

  void poll(Supplier<EngineMessage> messageFactory) {
    boolean isPassComplete = isPassComplete();
    if (!nextStep.hasExpired()
        || (isPassComplete && !nextPass.restartIfExpired(config.baseTimeoutMs()))) {
      return;
    }
    EngineMessage message = messageFactory.get();
    if (isPassComplete) {
      if (candidates.size() > WIDTH) {
        peers.send(candidates.get(WIDTH + passCount % (candidates.size() - WIDTH)), message);
      }
      passCount++;
      nextIndex = 0;
      unanswered.clear();
    }
    int width = passCount > 0 ? WIDTH : Math.clamp(nextIndex, FIRST_WIDTH, WIDTH);
    for (int end = Math.min(nextIndex + width, candidates.size()); nextIndex < end; nextIndex++) {
      unanswered.add(candidates.get(nextIndex));
      peers.send(candidates.get(nextIndex), message);
    }
    // The first candidates are given the time to answer everyone.
    nextStep.restart(
        config.roundTripMs() + (nextIndex == FIRST_WIDTH ? (long) config.getFanOutMs() : 0));
  }
}
