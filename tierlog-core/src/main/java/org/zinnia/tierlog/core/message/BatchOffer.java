package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Proof that a lane's leader has proposed a batch. It only authenticates: it promises no state, and
 * is never stored.
 *
 * @param signature of {@link #createMessage}, with the reply key of the leader of {@code view}
 */
public record BatchOffer(
    EngineId engine, View view, ProposalRef batch, int byteCount, Bytes signature)
    implements Encodable {
  /** Stands for a signature that is not known. */
  public static final Bytes NO_SIGNATURE = Bytes.wrap(new byte[Ed25519Scheme.SIGNATURE_BYTES]);

  public BatchOffer {
    Checks.checkRange("byteCount", byteCount, 0, Limits.MAX_BATCH_BYTES);
  }

  public static BatchOffer create(Proposal batch, Bytes signature) {
    return new BatchOffer(
        batch.getEngine(),
        batch.getView(),
        batch.getRef(),
        batch.getBatch().byteCount(),
        signature);
  }

  static BatchOffer decode(Decoder in) {
    return new BatchOffer(
        EngineId.decode(in),
        View.decode(in),
        ProposalRef.decode(in),
        in.readInt(),
        in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
  }

  @Override
  public void encode(Encoder out) {
    encodeStatement(out);
    out.writeFixedBytes(signature);
  }

  public Rank getRank() {
    return new Rank(view, batch.height());
  }

  /** Returns the bytes that the leader signs. */
  public Bytes createMessage(Epoch epoch) {
    return Domain.BATCH_OFFER.createMessage(epoch.getClusterId(), this::encodeStatement);
  }

  /** Returns whether the leader of {@code view} has signed it. That does not prove the view. */
  public boolean verifySignature(Epoch epoch) {
    int leader = epoch.getCommittees().get(engine.lane()).getLeader(view);
    return leader >= 0
        && epoch
            .getCrypto()
            .ed25519()
            .verify(epoch.getMember(leader).replyKey(), createMessage(epoch), signature);
  }

  private void encodeStatement(Encoder out) {
    out.write(engine).write(view).write(batch).writeInt(byteCount);
  }
}
