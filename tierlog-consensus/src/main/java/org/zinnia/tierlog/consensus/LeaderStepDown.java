package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.agreement.View;

/**
 * Ends one view without waiting for a timeout. Its leader resigns, and so asks all validators to
 * send timeout votes, in these cases:
 *
 * <ul>
 *   <li>It has restarted, and so cannot propose in the view again.
 *   <li>Its disk hangs.
 *   <li>A validator is stranded in a higher view of the round, whose candidate failed. That
 *       validator can never vote in this view. A false report costs one round, and none is possible
 *       against candidate 0.
 * </ul>
 */
final class LeaderStepDown {
  private final EngineConfig config;
  private final Peers peers;
  private final View view;
  private final int leader;

  /** The time that this view's candidate has to bring in the validators of lower views. */
  private final Deadline claimPeriod;

  private final Deadline nextResignation;
  private boolean isConflictReported;
  private long resignedRound = -1;

  LeaderStepDown(EngineConfig config, Peers peers, StepClock clock, View view) {
    this.config = config;
    this.peers = peers;
    this.view = view;
    this.leader = config.validators().getLeader(view);
    this.claimPeriod = new Deadline(clock);
    this.nextResignation = new Deadline(clock);
    claimPeriod.restart(config.baseTimeoutMs());
  }

  /** Reports that {@code sender} still acts as the leader of a view below this one. */
  void onLowerLeader(int sender, View lowerView) {
    if (lowerView.round() == view.round() && claimPeriod.hasExpired()) {
      peers.send(sender, new EngineMessage.ViewConflict(config.validators().getEngine(), view));
    }
  }

  /**
   * A higher view that is alive replaces this one within the claim period, and needs no new round.
   */
  void onConflict(EngineMessage.ViewConflict conflict) {
    isConflictReported |=
        claimPeriod.hasExpired()
            && conflict.view().round() == view.round()
            && conflict.view().isAbove(view);
  }

  /**
   * The candidate of a higher view of the current round counts too, since it never votes in a lower
   * one.
   */
  void onResignation(int sender, EngineMessage.Resignation resignation, long round) {
    View resigned = resignation.view();
    if (resigned.round() == round
        && !view.isAbove(resigned)
        && sender == config.validators().getLeader(resigned)) {
      resignedRound = round;
    }
  }

  boolean hasLeaderResigned(long round) {
    return resignedRound == round;
  }

  /**
   * Resigns if this validator must. {@code canLead} is false if an earlier incarnation claimed the
   * view, or if the disk has failed.
   */
  void poll(long round, boolean canLead) {
    if (leader == config.self()
        && view.round() == round
        && (isConflictReported || !canLead)
        && nextResignation.restartIfExpired(config.baseTimeoutMs() / 2)) {
      peers.broadcast(new EngineMessage.Resignation(config.validators().getEngine(), view));
    }
  }
}
