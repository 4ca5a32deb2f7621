package org.zinnia.tierlog.core.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/**
 * A message from one replica to another. The transport authenticates the sender, and may drop
 * messages.
 */
public sealed interface PeerMessage extends Encodable
    permits PeerMessage.Scoped,
        ReplyMessage,
        PeerMessage.ReadinessQuery,
        PeerMessage.ReadinessReply,
        PeerMessage.ClockQuery,
        PeerMessage.ClockReply,
        PeerMessage.DiskCheck,
        PeerMessage.Sync {
  default TrafficClass getTrafficClass() {
    return TrafficClass.CONTROL;
  }

  /** A message that belongs to one lane, or to tier 2, of one epoch. */
  sealed interface Scoped extends PeerMessage
      permits Agreement, DisseminationMessage, OrderingMessage, MempoolMessage {
    EngineId engine();
  }

  /**
   * A message of either tier's engine. A lane's proposal is a {@link
   * DisseminationMessage.BatchDelivery} unless it goes without its body.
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
