package org.zinnia.tierlog.protocol.governance;

import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * What one replica says of its state in tier 2, from which a {@link RecoveryPlan} is drafted.
 *
 * @param nonce identifies the running process
 * @param highest the highest quorum certificate that it knows, which is at least its lock
 * @param holdsProposal whether it holds that certificate's block, with all data, and can extend it
 */
public record RecoveryReport(
    Nonce nonce, boolean isDiskTrusted, QuorumCertificate highest, boolean holdsProposal)
    implements Encodable {
  public static RecoveryReport decode(Decoder decoder) {
    return new RecoveryReport(
        Nonce.decode(decoder),
        decoder.readBoolean(),
        QuorumCertificate.decode(decoder),
        decoder.readBoolean());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(nonce).writeBoolean(isDiskTrusted).write(highest).writeBoolean(holdsProposal);
  }
}
