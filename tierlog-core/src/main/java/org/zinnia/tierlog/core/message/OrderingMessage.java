package org.zinnia.tierlog.core.message;
import org.zinnia.tierlog.protocol.log.Reply;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.Proposal;

/** A message of tier 2, other than those of its engine. */
public sealed interface OrderingMessage extends PeerMessage.Scoped {
  /** Proof against a lane, to tier 2's leader. */
  record EvidenceReport(LaneEvidence evidence) implements OrderingMessage {
    @Override
    public EngineId engine() {
      return new EngineId(evidence.getEngine().epoch(), EngineId.TOP_LAYER);
    }

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /** A governance record, to tier 2's leader. */
  record GovernanceReport(EngineId engine, GovernanceRecord record) implements OrderingMessage {
    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /** From a learner to all voters, and from them to tier 2's leader. */
  record PromotionRequest(EngineId engine, Promotion promotion) implements OrderingMessage {}

  /** From a standby to all voters, and from any voter to tier 2's leader. */
  record MemberRecordReport(EngineId engine, MemberRecord record) implements OrderingMessage {}

  /**
   * Asks for the blocks above the requester's committed {@code blockHeight}, up to {@code target}.
   */
  record BlockRequest(EngineId engine, long blockHeight, ProposalRef target)
      implements OrderingMessage {
    public BlockRequest {
      Checks.checkRange("blockHeight", blockHeight, 0, Limits.MAX_COUNTER);
    }
  }

  /**
   * Consecutive blocks in ascending order. With none, it tells a peer in an old epoch how that
   * ended.
   *
   * @param certificate commits the last block; absent if the blocks lead to the requested target
   */
  record BlockResponse(
      EngineId engine, List<Proposal> blocks, @Nullable QuorumCertificate certificate)
      implements OrderingMessage {
    public static final int MAX_BLOCKS = 1024;

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /**
   * To tier 2's leader, which chooses cuts that a quorum can vote for at once. Unsigned, and only a
   * hint.
   *
   * @param digestTag 32 bits of the state digest at {@code executedHeight}, or 0 for no claim
   */
  record Status(EngineId engine, long executedHeight, int digestTag, List<LaneStatus> lanes)
      implements OrderingMessage {}

  /**
   * A proposal or commit announcement of tier 2, which {@code leader} sends to {@code hub} and the
   * hub passes unchanged to {@code members}.
   *
   * @param signature by the leader's reply key; it only authenticates, and promises no state
   */
  record GroupBroadcast(
      int leader, int hub, List<Integer> members, EngineMessage message, Bytes signature)
      implements OrderingMessage {
    public GroupBroadcast {
      Checks.checkArgument(
          message instanceof EngineMessage.Propose || message instanceof EngineMessage.Heartbeat,
          "a hub does not forward %s",
          message.getClass().getSimpleName());
    }

    @Override
    public EngineId engine() {
      return message.getEngine();
    }
  }

  /**
   * From a hub to tier 2's leader: the latest vote and status of members of its group, by member.
   * Only the hub vouches for who sent them.
   */
  record GroupReport(
      EngineId engine, Map<Integer, EngineMessage.Vote> votes, Map<Integer, Status> statuses)
      implements OrderingMessage {}

  /**
 * One committee's replies for the block at {@code height}, taken from its commit votes. It precedes
 * the order certificate on the same route.
 */
record ReplySet(EngineId engine, long height, List<Reply> replies) implements OrderingMessage {}

/**
 * Asks the receiver to bypass the hub between it and the sender. A member asks tier 2's leader
   * for proposals, and the leader asks a member for its status.
   */
  record DirectRouteRequest(EngineId engine) implements OrderingMessage {}

  /** The seed that a boundary of tier 2's leader would have. It only selects peers to dial. */
  record NextSeed(EngineId engine, Hash seed) implements OrderingMessage {
    public NextSeed {
      // Rejects a seed that states an invalid term.
      NextEpoch _ = new NextEpoch(seed);
    }
  }
}
