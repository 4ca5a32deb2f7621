package org.zinnia.tierlog.lab.liar;

import java.util.function.BiFunction;
import org.zinnia.tierlog.core.port.Network;

/** A way in which a {@link Liar} deviates from the protocol. A liar may combine several. */
public enum Lie {
  // A sent message passes through the behaviours in this order.
  TWIN(Twin::new),
  CENSOR(Censor::new),
  DEMAND_LEADER_CHANGE(LeaderChallenger::new),
  EQUIVOCATE(Equivocator::new),
  CERTIFY_INVALID(InvalidBatchCertifier::new),
  /** Only the simulator draws it: no fault schedule names it. */
  BREAK_RULES(RuleBreaker::new),
  FALSIFY_REPLIES(ReplyFalsifier::new),
  WITHHOLD_DATA(DataWithholder::new),
  DELAY_PROPOSALS(Delayer::new),
  DELAY_WORK(WorkDelayer::new),
  /** Tuned to the thresholds by which leaders are judged. Only the simulator runs it. */
  DELAY_TO_DEADLINES(DeadlineDelayer::new),
  /** Tuned to the rule by which tier 2's hubs are chosen. Only the simulator runs it. */
  CLAIM_HUBS(HubClaimer::new),
  /** Tuned to the time that an overload notice grants. Only the simulator runs it. */
  FALSIFY_OVERLOAD(OverloadFalsifier::new),
  OVERFILL_LANE((context, next) -> new LaneOverfiller(context, next, /* clearsSigners= */ false)),
  CLEAR_SIGNERS((context, next) -> new LaneOverfiller(context, next, /* clearsSigners= */ true)),
  FORGE_BATCHES((context, next) -> new BatchForger(context, next, BatchForger.Mode.BUNDLES)),
  FORGE_BACKLOG((context, next) -> new BatchForger(context, next, BatchForger.Mode.BACKLOG)),
  /** Tuned to the decay of the recent peak. Only the simulator runs it. */
  THROTTLE_LANE((context, next) -> new LaneThrottler(context, next, /* claimsOverload= */ false)),
  /** The same, excused by overload notices. Only the simulator runs it. */
  CLAIM_OVERLOAD((context, next) -> new LaneThrottler(context, next, /* claimsOverload= */ true)),
  FLOOD(Flooder::new);

  @SuppressWarnings("ImmutableEnumChecker") // A constructor reference has no state.
  private final BiFunction<LiarContext, Network, Behavior> factory;

  Lie(BiFunction<LiarContext, Network, Behavior> factory) {
    this.factory = factory;
  }

  Behavior createBehavior(LiarContext context, Network next) {
    return factory.apply(context, next);
  }
}
