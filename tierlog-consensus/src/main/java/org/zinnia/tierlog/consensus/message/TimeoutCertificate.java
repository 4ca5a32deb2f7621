package org.zinnia.tierlog.consensus.message;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/**
 * Timeout votes that authorise the views of the next round, and no others.
 *
 * @param commit null if a quorum has signed. If only a majority has, a commit certificate of the
 *     round that they end, so that one side of a split cannot run through rounds
 */
public record TimeoutCertificate(
    TimeoutStatement statement, AggregateSignature signature, @Nullable QuorumCertificate commit)
    implements Certificate {
  public static TimeoutCertificate decode(Decoder decoder) {
    QuorumCertificate commit = decoder.readExtension(QuorumCertificate::decode);
    return new TimeoutCertificate(
        TimeoutStatement.decode(decoder), AggregateSignature.decode(decoder), commit);
  }

  public long getNextRound() {
    return statement.round() + 1;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeExtension(commit, Encoder::write).write(statement).write(signature);
  }
}
