package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.LaneStatus;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupBroadcast;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupReport;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Gives batches and blocks only to as many honest members as a certificate needs, leaves all other
 * requests unanswered, and tells tier 2's leader that it holds everything.
 */
final class DataWithholder extends Behavior {
  /** The phase changes with the committed height, so one that stalls the log never ends. */
  private static final int BLOCKS_PER_PHASE = 32;

  private static final ProposalRef CLAIMED_TIP = new ProposalRef(Limits.MAX_COUNTER, Hash.ZERO);

  private enum Phase {
    /** Just enough honest members get a lane's batches for the coalition's votes to order them. */
    SERVE_QUORUM,
    /** Likewise, but the coalition withholds those votes, so every honest member must pull. */
    WITHHOLD_VOTES,
    /** Nobody outside a committee gets its batches, but their certificates are announced. */
    SERVE_NOBODY
  }

  DataWithholder(LiarContext context, Network next) {
    super(context, next);
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    switch (message) {
      case OrderingMessage.Status status -> {
        List<LaneStatus> lanes =
            Collections.nCopies(status.lanes().size(), new LaneStatus(CLAIMED_TIP, CLAIMED_TIP));
        next.multicast(
            members, new OrderingMessage.Status(status.engine(), Limits.MAX_COUNTER, 0, lanes));
        context.reportDeviation(Deviation.FALSE_STATUS);
      }
      case DisseminationMessage.BatchDelivery _,
          DisseminationMessage.BatchResponseEnd _,
          OrderingMessage.BlockResponse _,
          GroupBroadcast _,
          PeerMessage.Agreement(EngineMessage.Propose _),
          PeerMessage.Agreement(EngineMessage.Heartbeat _) -> {
        Set<Integer> served = findServedMembers(((PeerMessage.Scoped) message).engine());
        if (!multicastExcept(
                members, member -> context.isHonest(member) && !served.contains(member), message)
            .isEmpty()) {
          context.reportDeviation(Deviation.WITHHELD_DATA);
        }
      }
      case PeerMessage.Agreement(EngineMessage.Vote vote)
          when vote.getEngine().isTopLayer() && getPhase() == Phase.WITHHOLD_VOTES ->
          multicastExcept(members, context::isHonest, message);
      case GroupReport report when getPhase() == Phase.WITHHOLD_VOTES ->
          next.multicast(members, new GroupReport(report.engine(), Map.of(), report.statuses()));
      case PeerMessage.Sync(SyncMessage answer)
          when !(answer instanceof SyncMessage.Request
              || answer instanceof SyncMessage.SnapshotOffer) ->
          multicastExcept(members, context::isHonest, message);
      default -> next.multicast(members, message);
    }
  }

  private Set<Integer> findServedMembers(EngineId engine) {
    Set<Integer> served = new HashSet<>();
    ValidatorSet validators = context.findValidators(engine);
    if (validators != null) {
      served.addAll(chooseSigners(validators));
      if (getPhase() != Phase.SERVE_NOBODY) {
        served.addAll(chooseSigners(context.getEpoch().getValidators()));
      }
    }
    return served;
  }

  /** Returns the fewest honest members that complete a quorum, the leader first. */
  private List<Integer> chooseSigners(ValidatorSet validators) {
    return Stream.concat(
            Stream.of(context.getLeader(validators.getEngine())), validators.getMembers().stream())
        .filter(context::isHonest)
        .distinct()
        .limit(context.countMissingSigners(validators))
        .toList();
  }

  private Phase getPhase() {
    long height = context.getStatus().checkpoint().height();
    return Phase.values()[Math.floorMod(height / BLOCKS_PER_PHASE, Phase.values().length)];
  }
}
