package org.zinnia.tierlog.protocol.log;

import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Proves that a quorum of the whole membership committed a checkpoint.
 *
 * @param headerDigest with the checkpoint's digest, it gives the hash of the committed block
 */
public record OrderCertificate(
    Checkpoint checkpoint, Hash headerDigest, QuorumCertificate certificate) implements Encodable {
  public static OrderCertificate decode(Decoder decoder) {
    return new OrderCertificate(
        Checkpoint.decode(decoder), Hash.decode(decoder), QuorumCertificate.decode(decoder));
  }

  /** Returns whether the validators of {@code epoch} committed the checkpoint. */
  public boolean verify(Epoch epoch) {
    return checkpoint.epoch() == epoch.getNumber()
        && certificate.isCommit()
        && certificate
            .getCommitted()
            .hash()
            .equals(Proposal.computeHash(headerDigest, checkpoint.computeDigest()))
        && epoch.getValidators().verifyCertificate(certificate);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(checkpoint).write(headerDigest).write(certificate);
  }
}
