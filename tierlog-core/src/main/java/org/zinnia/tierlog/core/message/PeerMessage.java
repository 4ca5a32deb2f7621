package org.zinnia.tierlog.core.message;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleSummary;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/**
 * A message from one replica to another. The transport authenticates the sender, and may drop
 * messages.
 */
public sealed interface PeerMessage extends Encodable {
  default TrafficClass getTrafficClass() {
    return TrafficClass.CONTROL;
  }

  /** A message that belongs to one lane, or to tier 2, of one epoch. */
  sealed interface Scoped extends PeerMessage {
    EngineId engine();
  }

  /**
   * A message of either tier's engine. A lane's proposal is a {@link BatchDelivery} unless it goes
   * without its body.
   */
  record Agreement(EngineMessage message) implements Scoped {
    @Override
    public EngineId engine() {
      return message.getEngine();
    }

    /** A lane's proposals share one connection, so that they stay in order. */
    @Override
    public TrafficClass getTrafficClass() {
      return message instanceof EngineMessage.Propose && !engine().isTopLayer()
          ? TrafficClass.BULK
          : TrafficClass.CONTROL;
    }
  }

  /**
   * A batch: proposed by the lane leader, pushed by a relay parent, or pulled.
   *
   * @param viewCertificate what {@link EngineMessage.Propose} carries, from the leader only
   * @param pulled whether it answers a {@link BatchRequest}
   * @param chunkedBytes the size of the batch's first bundle if that has preceded this message in
   *     {@link Chunk}s, or else 0
   * @param body the bundles that have not been sent in chunks
   */
  record BatchDelivery(
      Proposal proposal,
      @Nullable ViewCertificate viewCertificate,
      boolean pulled,
      int chunkedBytes,
      Bytes body)
      implements Scoped {
    public BatchDelivery {
      Checks.checkRange("chunkedBytes", chunkedBytes, 0, Limits.MAX_BUNDLE_BYTES);
    }

    /** Creates a delivery of the whole {@code body}. */
    public BatchDelivery(
        Proposal proposal, @Nullable ViewCertificate viewCertificate, boolean pulled, Bytes body) {
      this(proposal, viewCertificate, pulled, 0, body);
    }

    @Override
    public EngineId engine() {
      return proposal.getEngine();
    }

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /** A range of a large bundle, which a later {@link BatchDelivery} omits. */
  sealed interface Chunk extends Scoped {
    /** Returns the offset of {@link #bytes} in the bundle's encoding. */
    int offset();

    Bytes bytes();

    @Override
    default TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /**
   * A chunk on its way down the relay tree.
   *
   * @param height of the batch that the bundle's first chunk follows
   * @param signature of {@link #createMessage}, with the reply key of the leader of {@code view}
   */
  record PushedChunk(
      EngineId engine, View view, long height, int offset, Bytes bytes, Bytes signature)
      implements Chunk {
    public PushedChunk {
      Checks.checkRange("height", height, 0, Limits.MAX_COUNTER);
    }

    static PushedChunk decodeFields(Decoder in) {
      return new PushedChunk(
          EngineId.decode(in),
          View.decode(in),
          in.readLong(),
          in.readInt(),
          in.readBytes(Limits.CHUNK_BYTES),
          in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
    }

    void encodeFields(Encoder out) {
      out.write(engine).write(view).writeLong(height).writeInt(offset);
      out.writeBytes(bytes).writeFixedBytes(signature);
    }

    public PushedChunk withSignature(Bytes leaderSignature) {
      return new PushedChunk(engine, view, height, offset, bytes, leaderSignature);
    }

    /** Returns what identifies the bundle among those that the lane's leaders send in chunks. */
    public Rank getRank() {
      return new Rank(view, height);
    }

    /** Returns the bytes that the leader signs. */
    public Bytes createMessage(Epoch epoch) {
      return Domain.CHUNK.createMessage(
          epoch.getClusterId(),
          out ->
              out.write(engine)
                  .write(view)
                  .writeLong(height)
                  .writeInt(offset)
                  .write(Hash.compute(bytes)));
    }
  }

  /** A chunk in an answer to a {@link BatchRequest}. */
  record PulledChunk(EngineId engine, int offset, Bytes bytes) implements Chunk {}

  /**
   * A lane leader's choice of the committee members that forward its batches, from {@code
   * firstHeight} on. It travels ahead of those batches, on the same connections.
   *
   * @param viewCertificate proves who leads; absent in the first view
   * @param signature of {@link #createMessage}, with the leader's reply key
   */
  record RelayTopology(
      EngineId engine,
      @Nullable ViewCertificate viewCertificate,
      long firstHeight,
      RelayRoles roles,
      Bytes signature)
      implements Scoped {
    public RelayTopology {
      Checks.checkRange("firstHeight", firstHeight, 0, Limits.MAX_COUNTER);
    }

    static RelayTopology decodeFields(Decoder in) {
      return new RelayTopology(
          EngineId.decode(in),
          in.readOptional(ViewCertificate::decode),
          in.readLong(),
          RelayRoles.decode(in),
          in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
    }

    void encodeFields(Encoder out) {
      out.write(engine).writeOptional(viewCertificate).writeLong(firstHeight);
      out.write(roles).writeFixedBytes(signature);
    }

    public RelayTopology withSignature(Bytes leaderSignature) {
      return new RelayTopology(engine, viewCertificate, firstHeight, roles, leaderSignature);
    }

    /** Returns the rank of the first batch that the relay topology applies to. */
    public Rank getRank(Epoch epoch) {
      return new Rank(
          viewCertificate == null
              ? epoch.getTerm().getFirstView()
              : viewCertificate.statement().view(),
          firstHeight);
    }

    /** Returns the bytes that the leader signs. */
    public Bytes createMessage(Epoch epoch) {
      return Domain.RELAY_TOPOLOGY.createMessage(
          epoch.getClusterId(),
          out ->
              out.write(engine).write(getRank(epoch).view()).writeLong(firstHeight).write(roles));
    }

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /** A lane's commit certificate, to tier 2's leader, down the relay, or to a replica that lags. */
  record LaneCommit(QuorumCertificate certificate) implements Scoped {
    public LaneCommit {
      Checks.checkArgument(certificate.isCommit(), "lane certificate commits nothing");
    }

    @Override
    public EngineId engine() {
      return certificate.statement().engine();
    }
  }

  /**
   * What {@link MessageReader} makes of a {@link BatchDelivery} that matches its digest but has an
   * unauthorised bundle. It is never sent. If its committee commits it, it becomes evidence.
   */
  record InvalidBatchDelivery(Proposal proposal, List<BundleSummary> bundles) implements Scoped {
    @Override
    public EngineId engine() {
      return proposal.getEngine();
    }

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /** Proof against a lane, to tier 2's leader. */
  record EvidenceReport(LaneEvidence evidence) implements Scoped {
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
  record GovernanceReport(EngineId engine, GovernanceRecord record) implements Scoped {
    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /** From a learner to all voters, and from them to tier 2's leader. */
  record PromotionRequest(EngineId engine, Promotion promotion) implements Scoped {}

  /** From a standby to all voters, and from any voter to tier 2's leader. */
  record MemberRecordReport(EngineId engine, MemberRecord record) implements Scoped {}

  /** To a neighbour: the commit certificates, unverified, of batches that the sender holds. */
  record LaneTips(EngineId engine, List<QuorumCertificate> commits) implements Scoped {
    public LaneTips {
      for (QuorumCertificate commit : commits) {
        EngineId lane = commit.statement().engine();
        Checks.checkArgument(
            commit.isCommit() && !lane.isTopLayer() && lane.epoch() == engine.epoch(),
            "certificate of %s commits no batch of epoch %s",
            lane,
            engine.epoch());
      }
    }
  }

  /** Asks a relay parent to push nothing for a lease, or to resume. */
  record RelayPause(EngineId engine, boolean isPaused) implements Scoped {}

  /** Asks a neighbour to push a lane's batches for a lease, or to stop. */
  record RelaySubscription(EngineId engine, boolean isActive) implements Scoped {}

  /** Precedes a pushed batch. Its receiver answers with a {@link RelayEcho}. */
  record RelayProbe(EngineId engine, long sentMs) implements Scoped {
    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  record RelayEcho(EngineId engine, long sentMs) implements Scoped {}

  /**
   * Tells a lane's leader how much a member can relay.
   *
   * @param queueDelayMs how long its pushes wait behind earlier ones
   * @param isExempt whether it asks to be left off the {@link RelayTopology} for a lease
   */
  record RelayReport(EngineId engine, int queueDelayMs, boolean isExempt) implements Scoped {
    public RelayReport {
      Checks.checkRange("queueDelayMs", queueDelayMs, 0, Integer.MAX_VALUE);
    }
  }

  /**
   * Asks for a lane's chain up to {@code target}.
   *
   * @param blockHeight the requester's committed height; it has every batch ordered up to there
   * @param held a batch that the requester holds; if it is an ancestor of the target, the answer
   *     starts after it
   * @param maxAnswerBytes the size from which the answer gets no further batch or chunk
   * @param heldPrefix the chunks of an interrupted transfer, which the answer omits
   * @param skippedBytes the answer omits the batches that one of this size would have, since those
   *     are on their way
   */
  record BatchRequest(
      EngineId engine,
      long blockHeight,
      ProposalRef held,
      ProposalRef target,
      int maxAnswerBytes,
      @Nullable PrefixDigest heldPrefix,
      int skippedBytes)
      implements Scoped {
    /** Creates a request that skips nothing. */
    public BatchRequest(
        EngineId engine,
        long blockHeight,
        ProposalRef held,
        ProposalRef target,
        int maxAnswerBytes,
        @Nullable PrefixDigest heldPrefix) {
      this(engine, blockHeight, held, target, maxAnswerBytes, heldPrefix, 0);
    }

    public BatchRequest {
      Checks.checkRange("maxAnswerBytes", maxAnswerBytes, 1, Integer.MAX_VALUE);
      Checks.checkRange("skippedBytes", skippedBytes, 0, 2L * Limits.MAX_BATCH_BYTES);
      Checks.checkRange("blockHeight", blockHeight, 0, Limits.MAX_COUNTER);
    }
  }

  /** Follows the last batch, if any, that answers a {@link BatchRequest}. */
  record BatchResponseEnd(EngineId engine) implements Scoped {
    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /**
   * Asks for the blocks above the requester's committed {@code blockHeight}, up to {@code target}.
   */
  record BlockRequest(EngineId engine, long blockHeight, ProposalRef target) implements Scoped {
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
      implements Scoped {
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
      implements Scoped {}

  /**
   * A proposal or commit announcement of tier 2, which {@code leader} sends to {@code hub} and the
   * hub passes unchanged to {@code members}.
   *
   * @param signature by the leader's reply key; it only authenticates, and promises no state
   */
  record GroupBroadcast(
      int leader, int hub, List<Integer> members, EngineMessage message, Bytes signature)
      implements Scoped {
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
      implements Scoped {}

  /**
   * Asks the receiver to bypass the hub between it and the sender. A member asks tier 2's leader
   * for proposals, and the leader asks a member for its status.
   */
  record DirectRouteRequest(EngineId engine) implements Scoped {}

  /** The seed that a boundary of tier 2's leader would have. It only selects peers to dial. */
  record NextSeed(EngineId engine, Hash seed) implements Scoped {
    public NextSeed {
      // Rejects a seed that states an invalid term.
      NextEpoch _ = new NextEpoch(seed);
    }
  }

  /** A client's bundle on its way to a lane leader. */
  record BundleForward(EngineId engine, Route route, Bundle bundle) implements Scoped {
    /** What the sender expects of a committee member that is not the leader. */
    public enum Route {
      /** From the entry replica: pass it to the leader. */
      ENTRY,
      /** Like {@link #ENTRY}, when over half of the member's credit is in use. */
      CREDIT_REQUEST,
      /** From the entry replica: pass it to the leader, and send timeout votes if it stays out. */
      ESCALATED,
      /** From a committee member: do not pass it on again. */
      MEMBER,
      /** From a committee member: the leader must commit it by the inclusion deadline. */
      DEMANDED,
      /**
       * Like {@link #MEMBER}, and the sender checks the rate at which the leader includes these.
       */
      WATCHED
    }

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /**
   * From a lane's leader to an entry replica: for the lifetime of a grant, bundles of {@code
   * member} that cost up to {@code cost} may be on their way into the lane's batches.
   *
   * @param isThrottled whether the lane is full, so that the member gets only its fair share
   */
  record CreditGrant(EngineId engine, int member, long cost, boolean isThrottled)
      implements Scoped {
    /** The {@code member} of a notice to the committee that the lane has a lasting backlog. */
    public static final int ANY_MEMBER = Integer.MAX_VALUE;

    public CreditGrant {
      Checks.checkRange("member", member, 0, Integer.MAX_VALUE);
      Checks.checkRange("cost", cost, 0, Limits.MAX_COUNTER);
    }
  }

  /**
   * Asks for a reply for the checkpoint at {@code height}, and for each later one for a few
   * seconds.
   */
  record ReplyRequest(long height) implements PeerMessage {}

  /** The signature of the sender's {@link Reply} for the checkpoint at {@code height}. */
  record ReplyDelivery(long height, Bytes signature) implements PeerMessage {}

  /**
   * Asks a replica to confirm that it votes in {@code epoch}, and has the jar and the keys of the
   * next configuration. One that does not stays silent.
   *
   * @param keyRotation the record, if it replaces the receiver's keys or certificate
   */
  record ReadinessQuery(
      long epoch, @Nullable Hash jarSha256, @Nullable GovernanceRecord keyRotation)
      implements PeerMessage {}

  /**
   * Answers a {@link ReadinessQuery}. Nothing proves it.
   *
   * @param maxProtocolVersion the highest version of the sender's running and staged builds
   */
  record ReadinessReply(long epoch, int maxProtocolVersion) implements PeerMessage {}

  /** Asks for a peer's Unix time. A peer that does not trust its own clock stays silent. */
  record ClockQuery(long sentAtMs) implements PeerMessage {}

  /** Answers a {@link ClockQuery}. Nothing proves it. */
  record ClockReply(long querySentAtMs, long wallClockMs) implements PeerMessage {}

  /** A message that decides whether a disk may take part. */
  sealed interface DiskCheck extends PeerMessage {}

  /** Asks a replica to keep the sender's proof in place of its earlier one. */
  record StartNotice(StartProof proof) implements DiskCheck {}

  /** From a replica that has skipped blocks: asks for its own member's latest proof. */
  record StartQuery(Nonce nonce) implements DiskCheck {}

  /** Answers the {@link StartQuery} with {@code nonce}. */
  record StartAnswer(Nonce nonce, @Nullable StartProof proof) implements DiskCheck {}

  /**
   * Announces the sender's term, after a recovery plan. Only boundaries can prove it.
   *
   * @param firstResumedEpoch the first epoch that a plan has ended in the sender's log
   * @param boundaries consecutive ones that lead towards the term's first epoch, or none
   */
  record TermNotice(long term, long firstResumedEpoch, List<OrderCertificate> boundaries)
      implements DiskCheck {
    public static final int MAX_BOUNDARIES = 64;

    public TermNotice {
      Checks.checkRange("firstResumedEpoch", firstResumedEpoch, 0, Limits.MAX_COUNTER);
    }
  }

  /**
   * Answers a {@link TermQuery} from an untrusted disk, whose process the recovery plan for {@code
   * term} names. That term has not begun.
   */
  record PlanNotice(long term) implements DiskCheck {}

  /** Asks whether the receiver may still need history from a replica that {@code term} stops. */
  record ReleaseQuery(long term) implements DiskCheck {}

  /** The sender has the log of {@code term}, and all of it that the receiver can supply. */
  record ReleaseNotice(long term) implements DiskCheck {}

  /** From a validator without a lease: asks for the proof that a block is newer than its nonce. */
  record FreshnessQuery(Nonce nonce) implements DiskCheck {}

  record FreshnessAnswer(OrderCertificate order, FreshnessProof proof) implements DiskCheck {}

  /** Asks for a {@link TermNotice} whose boundaries start at {@code epoch}. */
  record TermQuery(long epoch) implements DiskCheck {
    public TermQuery {
      Checks.checkRange("epoch", epoch, 0, Limits.MAX_COUNTER);
    }
  }

  /** A message of snapshot transfer or of backfill. */
  record Sync(SyncMessage message) implements PeerMessage {
    /** A follower's regular request shows it whether the connection that feeds it has broken. */
    @Override
    public TrafficClass getTrafficClass() {
      return message instanceof SyncMessage.Request
              && !(message instanceof SyncMessage.FollowRequest)
          ? TrafficClass.CONTROL
          : TrafficClass.BULK;
    }
  }

  @Override
  default void encode(Encoder encoder) {
    PeerMessageCodec.encode(this, encoder);
  }
}
