package org.zinnia.tierlog.consensus.message;

import org.zinnia.tierlog.consensus.message.EngineMessage.Heartbeat;
import org.zinnia.tierlog.consensus.message.EngineMessage.Keepalive;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.NonceRequest;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryQuery;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.EngineMessage.Resignation;
import org.zinnia.tierlog.consensus.message.EngineMessage.RollCall;
import org.zinnia.tierlog.consensus.message.EngineMessage.RollCallAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.RollCallResult;
import org.zinnia.tierlog.consensus.message.EngineMessage.RoundStart;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewConflict;
import org.zinnia.tierlog.consensus.message.EngineMessage.Vote;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/** Encodes a message as a type byte and then its fields in declaration order. */
final class EngineMessageCodec {
  private static final int PROPOSE = 1;
  private static final int VOTE = 2;
  private static final int HEARTBEAT = 3;
  private static final int TIMEOUT_VOTE = 4;
  private static final int ROUND_START = 5;
  private static final int REPORT = 6;
  private static final int NEW_VIEW = 7;
  private static final int VIEW_ANSWER = 8;
  private static final int NONCE_REQUEST = 9;
  private static final int RECOVERY_QUERY = 10;
  private static final int RECOVERY_ANSWER = 11;
  private static final int VIEW_CONFLICT = 12;
  private static final int RESIGNATION = 13;
  private static final int KEEPALIVE = 21;
  private static final int ROLL_CALL = 22;
  private static final int ROLL_CALL_ANSWER = 23;
  private static final int ROLL_CALL_RESULT = 24;
  private static final int LOST_QUORUM_VOTE = 25;

  private EngineMessageCodec() {}

  static void encode(EngineMessage message, Encoder out) {
    switch (message) {
      case Propose m ->
          out.writeByte(PROPOSE).write(m.proposal()).writeOptional(m.viewCertificate());
      case Vote m -> m.encodeFields(out.writeByte(VOTE));
      case Heartbeat m -> out.writeByte(HEARTBEAT).write(m.highest());
      case Keepalive m ->
          out.writeByte(KEEPALIVE)
              .write(m.engine())
              .write(m.view())
              .writeLong(m.sentMs())
              .writeInt(m.lagMs())
              .writeBoolean(m.isLate());
      case TimeoutVote m ->
          out.writeByte(TIMEOUT_VOTE)
              .writeLong(m.round())
              .writeFixedBytes(m.signature())
              .writeInt(m.lagMs())
              .write(m.progress());
      case RoundStart m -> out.writeByte(ROUND_START).write(m.progress());
      case Report m -> out.writeByte(REPORT).write(m.progress());
      case NewView m ->
          out.writeByte(NEW_VIEW)
              .writeInt(m.candidate())
              .write(m.timeoutVotes())
              .write(m.highest());
      case ViewAnswer m ->
          out.writeByte(VIEW_ANSWER).write(m.statement()).writeFixedBytes(m.signature());
      case ViewConflict m -> out.writeByte(VIEW_CONFLICT).write(m.engine()).write(m.view());
      case EngineMessage.LostQuorumVote m ->
          out.writeByte(LOST_QUORUM_VOTE).write(m.engine()).writeFixedBytes(m.signature());
      case Resignation m -> out.writeByte(RESIGNATION).write(m.engine()).write(m.view());
      case NonceRequest m ->
          out.writeByte(NONCE_REQUEST)
              .write(m.engine())
              .write(m.nonce())
              .writeBoolean(m.forwarded());
      case RecoveryQuery m ->
          out.writeByte(RECOVERY_QUERY)
              .write(m.engine())
              .write(m.nonce())
              .writeBoolean(m.needsRollCall());
      case RecoveryAnswer m ->
          out.writeByte(RECOVERY_ANSWER)
              .write(m.nonce())
              .write(m.progress())
              .writeBoolean(m.isDiskTrusted());
      case RollCall m -> out.writeByte(ROLL_CALL).write(m.nonceRoot()).write(m.progress());
      case RollCallAnswer m ->
          out.writeByte(ROLL_CALL_ANSWER).write(m.statement()).writeFixedBytes(m.signature());
      case RollCallResult m ->
          out.writeByte(ROLL_CALL_RESULT)
              .write(m.certificate())
              .write(m.noncePath())
              .write(m.progress());
    }
  }

  static EngineMessage decode(Decoder in) {
    int type = in.readByte();
    return switch (type) {
      case PROPOSE -> new Propose(Proposal.decode(in), in.readOptional(ViewCertificate::decode));
      case VOTE -> Vote.decodeFields(in);
      case HEARTBEAT -> new Heartbeat(QuorumCertificate.decode(in));
      case KEEPALIVE ->
          new Keepalive(
              EngineId.decode(in), View.decode(in), in.readLong(), in.readInt(), in.readBoolean());
      case TIMEOUT_VOTE ->
          new TimeoutVote(in.readLong(), readSignature(in), in.readInt(), Progress.decode(in));
      case ROUND_START -> new RoundStart(Progress.decode(in));
      case REPORT -> new Report(Progress.decode(in));
      case NEW_VIEW ->
          new NewView(in.readInt(), TimeoutCertificate.decode(in), QuorumCertificate.decode(in));
      case VIEW_ANSWER -> new ViewAnswer(ViewStatement.decode(in), readSignature(in));
      case VIEW_CONFLICT -> new ViewConflict(EngineId.decode(in), View.decode(in));
      case LOST_QUORUM_VOTE ->
          new EngineMessage.LostQuorumVote(
              EngineId.decode(in), in.readFixedBytes(BlsScheme.SIGNATURE_BYTES));
      case RESIGNATION -> new Resignation(EngineId.decode(in), View.decode(in));
      case NONCE_REQUEST ->
          new NonceRequest(EngineId.decode(in), Nonce.decode(in), in.readBoolean());
      case RECOVERY_QUERY ->
          new RecoveryQuery(EngineId.decode(in), Nonce.decode(in), in.readBoolean());
      case RECOVERY_ANSWER ->
          new RecoveryAnswer(Nonce.decode(in), Progress.decode(in), in.readBoolean());
      case ROLL_CALL -> new RollCall(Hash.decode(in), Progress.decode(in));
      case ROLL_CALL_ANSWER -> new RollCallAnswer(RollCallStatement.decode(in), readSignature(in));
      case ROLL_CALL_RESULT ->
          new RollCallResult(
              RollCallCertificate.decode(in), MerkleProof.decode(in), Progress.decode(in));
      default -> throw new DecodeException("unknown agreement message type " + type);
    };
  }

  private static Bytes readSignature(Decoder in) {
    return in.readFixedBytes(BlsScheme.SIGNATURE_BYTES);
  }
}
