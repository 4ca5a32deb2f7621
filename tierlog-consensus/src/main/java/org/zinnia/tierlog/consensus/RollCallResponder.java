package org.zinnia.tierlog.consensus;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.RollCallStatement;

/**
 * Answers aggregators' roll calls, but only while this validator sees no commits. A quorum of
 * answers therefore shows that a starting validator's nonce could not commit.
 */
final class RollCallResponder {
  private final EngineConfig config;
  private final Peers peers;
  private final SafetyRules safety;
  private final Deadline commitDeadline;

  /** Limits the signatures that faulty aggregators can cause. */
  private final Deadline nextAnswers;

  private final Map<Integer, RollCallStatement> callsByAggregator = new TreeMap<>();
  private final BitSet aggregators = new BitSet();
  private long aggregatorRound = -1;

  RollCallResponder(EngineConfig config, Peers peers, SafetyRules safety, StepClock clock) {
    this.config = config;
    this.peers = peers;
    this.safety = safety;
    this.commitDeadline = new Deadline(clock);
    this.nextAnswers = new Deadline(clock);
  }

  /** Returns whether {@code member} is among the first candidates of {@code round} or the next. */
  boolean isAggregator(int member, long round) {
    if (aggregatorRound != round) {
      aggregatorRound = round;
      aggregators.clear();
      for (long number = round; number <= round + 1; number++) {
        config.validators().getCandidates(number).stream()
            .limit(CandidateSweep.WIDTH)
            .forEach(aggregators::set);
      }
    }
    return aggregators.get(member);
  }

  /** Reports a commit that is known to be newer than this process. */
  void onFreshCommit() {
    commitDeadline.restart(config.baseTimeoutMs());
    callsByAggregator.clear();
  }

  boolean isStalled() {
    return commitDeadline.hasExpired();
  }

  void onRollCall(int aggregator, RollCallStatement statement) {
    callsByAggregator.put(aggregator, statement);
  }

  void poll(Supplier<Progress> progress) {
    if (callsByAggregator.isEmpty()
        || !isStalled()
        || !nextAnswers.restartIfExpired(config.roundTripMs() / 4)) {
      return;
    }
    Progress own = progress.get();
    callsByAggregator.forEach(
        (aggregator, statement) ->
            peers.send(
                aggregator,
                own.highest().getRank().isAbove(statement.highest().getRank())
                    ? new EngineMessage.Report(own)
                    : new EngineMessage.RollCallAnswer(statement, safety.signRollCall(statement))));
    callsByAggregator.clear();
  }
}
