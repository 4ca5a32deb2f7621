package org.zinnia.tierlog.core.lane;

import java.util.LinkedHashSet;
import java.util.Set;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * The receiving end of one lane's relay. The leader cannot see a relay that votes but does not
 * deliver. A replica with such a supplier subscribes to a peer that has answered a pull, until the
 * supplier keeps up again or the roster replaces it.
 */
final class Subscriber {
  private static final int NONE = -1;

  /** A miss outweighs this many timely batches. */
  private static final int MISS_SCORE = 8;

  private static final int MAX_SCORE = 4 * MISS_SCORE;

  /** A batch is timely if it is at most this far below the newest one. */
  private static final int MAX_TIMELY_DEPTH = 2;

  /** The timely batches that end a subscription. Each relapse of a supplier doubles them. */
  private static final int MIN_PROBATION_COUNT = 4;

  private static final int MAX_PROBATION_COUNT = 256;

  private final ReplicaContext context;
  private final Parameters parameters;
  private final EngineId engine;
  private final RosterHistory rosters;
  private final Set<Integer> pausedSuppliers = new LinkedHashSet<>();
  private final Deadline silence;
  private final Deadline nextMove;
  private final Deadline nextRenewal;

  /** The supplier in the latest roster. */
  private int supplier;

  private int substitute = NONE;
  private int score;
  private int probationCount = MIN_PROBATION_COUNT;
  private int timelyCount;

  Subscriber(
      ReplicaContext context, Parameters parameters, EngineId engine, RosterHistory rosters) {
    this.context = context;
    this.parameters = parameters;
    this.engine = engine;
    this.rosters = rosters;
    this.silence = context.createDeadline();
    this.nextMove = context.createDeadline();
    this.nextRenewal = context.createDeadline();
    this.supplier = rosters.getLatest().supplier();
  }

  /** Returns whether {@code member} may push batches to this replica. */
  boolean isExpected(int member) {
    return member == substitute || rosters.isSupplier(member);
  }

  /**
   * Reports an expected batch, new or not, while {@code newest} is the newest held one. A saturated
   * replica is itself the cause of a late batch, and a second copy makes it later.
   */
  void onPushed(int sender, Proposal batch, ProposalRef newest, boolean isSaturated) {
    if (!isSaturated && newest.height() - batch.getHeight() > MAX_TIMELY_DEPTH) {
      return;
    }
    restartSilence();
    score = Math.max(0, score - 1);
    if (sender == supplier && substitute != NONE && ++timelyCount >= probationCount) {
      probationCount = Math.min(2 * probationCount, MAX_PROBATION_COUNT);
      setSubstitute(NONE);
    }
  }

  /**
   * Reports a new batch that had to be pulled from {@code member}, and returns whether this replica
   * has subscribed to it. The batch of a supplier that the roster has replaced does not count.
   */
  boolean onPulled(int member, Proposal batch) {
    if (rosters.getRoute(batch).supplier() != supplier) {
      return false;
    }
    score += MISS_SCORE;
    boolean isMoving =
        (silence.hasExpired() || score >= MAX_SCORE)
            && nextMove.restartIfExpired(parameters.laneTimeoutMs());
    if (isMoving) {
      setSubstitute(member == supplier ? NONE : member);
    }
    return isMoving;
  }

  /** Reports a push that a replica which is catching up cannot use, and has no time for. */
  void pauseSupplier(int member) {
    if (pausedSuppliers.add(member)) {
      context.outbox().send(member, new PeerMessage.PauseRequest(engine));
    }
  }

  void poll(boolean isCatchingUp) {
    if (supplier != rosters.getLatest().supplier()) {
      supplier = rosters.getLatest().supplier();
      probationCount = MIN_PROBATION_COUNT;
      restartSilence();
      nextMove.expire();
      setSubstitute(NONE);
    }
    if (isCatchingUp) {
      setSubstitute(NONE);
    } else if (!pausedSuppliers.isEmpty()) {
      pausedSuppliers.forEach(member -> sendSubscription(member, false));
      pausedSuppliers.clear();
      restartSilence();
    }
    if ((substitute != NONE || !pausedSuppliers.isEmpty())
        && nextRenewal.restartIfExpired(parameters.laneTimeoutMs())) {
      context.outbox().multicast(pausedSuppliers, new PeerMessage.PauseRequest(engine));
      sendSubscription(substitute, true);
    }
  }

  private void setSubstitute(int member) {
    if (member != substitute) {
      sendSubscription(substitute, false);
    }
    substitute = member;
    score = 0;
    timelyCount = 0;
    if (member != NONE) {
      nextRenewal.expire();
      context.clock().requestPoll();
    }
  }

  private void restartSilence() {
    silence.restart(2L * parameters.roundTripMs() + parameters.laneIntervalMs());
  }

  private void sendSubscription(int member, boolean isActive) {
    if (member != NONE) {
      context.outbox().send(member, new PeerMessage.Subscription(engine, isActive));
    }
  }
}
