package org.zinnia.tierlog.consensus.message;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/** A message of the agreement protocol. No certificate or signature in it has been verified. */
public sealed interface EngineMessage extends Encodable {
  EngineId getEngine();

  /** A message that carries its sender's highest certificates, which the receiver follows first. */
  sealed interface WithProgress extends EngineMessage {
    Progress progress();

    @Override
    default EngineId getEngine() {
      return progress().getEngine();
    }
  }

  /** A message of a restarted validator's recovery. */
  sealed interface RestartMessage extends EngineMessage {}

  /**
   * From the leader to all.
   *
   * @param viewCertificate present while the proposal's {@code justify} is from an earlier view
   */
  record Propose(Proposal proposal, @Nullable ViewCertificate viewCertificate)
      implements EngineMessage {
    @Override
    public EngineId getEngine() {
      return proposal.getEngine();
    }
  }

  /**
 * To the leader of the statement's view.
 *
 * @param reply in a commit vote of tier 2, the voter's reply for the block; the engine ignores it
 */
  record Vote(VoteStatement statement, Bytes signature, @Nullable Bytes reply) implements EngineMessage {
    public Vote(VoteStatement statement, Bytes signature) {
      this(statement, signature, null);
    }

    public static Vote decodeFields(Decoder in) {
      return new Vote(VoteStatement.decode(in), in.readFixedBytes(BlsScheme.SIGNATURE_BYTES),
        in.readOptional(_ -> in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES)));
    }

    public void encodeFields(Encoder out) {
      out.write(statement).writeFixedBytes(signature).writeBoolean(reply != null);
      if (reply != null) {
        out.writeFixedBytes(reply);
      }
    }

@Override
    public EngineId getEngine() {
      return statement.engine();
    }
  }

  /** From the leader to all: announces its highest certificate without a proposal. */
  record Heartbeat(QuorumCertificate highest) implements EngineMessage {
    @Override
    public EngineId getEngine() {
      return highest.statement().engine();
    }
  }

  /** To candidates of the round after {@code round}. It is answered with a {@link Report}. */
  record TimeoutVote(long round, Bytes signature, Progress progress) implements WithProgress {
    public TimeoutVote {
      Checks.checkRange("round", round, 0, Limits.MAX_COUNTER - 1);
    }
  }

  /** To candidates of a round that has no leader yet. It is answered with a {@link Report}. */
  record RoundStart(Progress progress) implements WithProgress {}

  /** Tells a peer how far the sender is. It is never answered. */
  record Report(Progress progress) implements WithProgress {}

  /** From a candidate to all: claims the round that {@code timeoutVotes} authorises. */
  record NewView(int candidate, TimeoutCertificate timeoutVotes, QuorumCertificate highest)
      implements EngineMessage {
    public NewView {
      Checks.checkRange("candidate", candidate, 0, Limits.MAX_MEMBERS - 1);
    }

    public View getView() {
      return new View(timeoutVotes.getNextRound(), candidate);
    }

    @Override
    public EngineId getEngine() {
      return highest.statement().engine();
    }
  }

  /** Accepts a {@link NewView}. A validator with a higher lock sends a {@link Report} instead. */
  record ViewAnswer(ViewStatement statement, Bytes signature) implements EngineMessage {
    @Override
    public EngineId getEngine() {
      return statement.engine();
    }
  }

  /** To the leader of a lower view of the same round: the sender has entered {@code view}. */
  record ViewConflict(EngineId engine, View view) implements EngineMessage {
    @Override
    public EngineId getEngine() {
      return engine;
    }
  }

  /**
   * From a leader that has announced no certificate lately. It overtakes batches and hubs.
   *
   * @param isLate whether one of its proposals has had no certificate for a timeout
   */
  record Keepalive(EngineId engine, View view, boolean isLate) implements EngineMessage {
    @Override
    public EngineId getEngine() {
      return engine;
    }
  }

  /** To a lane's committee: signs {@link LaneEvidence.LostQuorum.Claim}. */
  record LostQuorumVote(EngineId engine, Bytes signature) implements RestartMessage {
    @Override
    public EngineId getEngine() {
      return engine;
    }
  }

  /** From the leader of {@code view} to all: asks them to send timeout votes now. */
  record Resignation(EngineId engine, View view) implements EngineMessage {
    @Override
    public EngineId getEngine() {
      return engine;
    }
  }

  /**
   * Asks the leader to propose a nonce, or another validator to forward it and watch for its
   * commit.
   *
   * @param forwarded whether the nonce is another validator's
   */
  record NonceRequest(EngineId engine, Nonce nonce, boolean forwarded) implements RestartMessage {
    @Override
    public EngineId getEngine() {
      return engine;
    }
  }

  /**
   * From an aggregator to all. It is answered with a {@link RollCallAnswer}, or with a {@link
   * Report} of a higher certificate.
   */
  record RollCall(Hash nonceRoot, Progress progress) implements RestartMessage, WithProgress {
    public RollCallStatement getStatement() {
      return new RollCallStatement(nonceRoot, progress.highest().statement());
    }
  }

  /** To the aggregator of a {@link RollCall}. */
  record RollCallAnswer(RollCallStatement statement, Bytes signature) implements RestartMessage {
    @Override
    public EngineId getEngine() {
      return statement.engine();
    }
  }

  /** From an aggregator to a validator whose nonce {@code noncePath} leads to the signed root. */
  record RollCallResult(RollCallCertificate certificate, MerkleProof noncePath, Progress progress)
      implements RestartMessage, WithProgress {
    public boolean coversNonce(Nonce nonce) {
      return noncePath
          .computeRoot(FreshnessProof.computeLeafHash(nonce))
          .equals(certificate.statement().nonceRoot());
    }
  }

  /**
   * From a starting validator: asks how far the receiver is.
   *
   * @param needsRollCall whether the receiver is also to aggregate a roll call that covers the
   *     nonce
   */
  record RecoveryQuery(EngineId engine, Nonce nonce, boolean needsRollCall)
      implements RestartMessage {
    @Override
    public EngineId getEngine() {
      return engine;
    }
  }

  /** Answers a {@link RecoveryQuery}. The nonce shows that the answer is newer than the restart. */
  record RecoveryAnswer(Nonce nonce, Progress progress, boolean isDiskTrusted)
      implements RestartMessage, WithProgress {}

  @Override
  default void encode(Encoder encoder) {
    EngineMessageCodec.encode(this, encoder);
  }

  static EngineMessage decode(Decoder decoder) {
    return EngineMessageCodec.decode(decoder);
  }
}
