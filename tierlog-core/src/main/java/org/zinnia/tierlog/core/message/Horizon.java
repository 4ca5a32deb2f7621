package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.HorizonProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Where a pruned log starts. The blocks up to and including that of {@code base} are deleted.
 *
 * @param expiry see {@link HorizonProof}
 */
public record Horizon(SnapshotManifest base, OrderCertificate expiry) implements Encodable {
  public static Horizon decode(Decoder in) {
    return new Horizon(SnapshotManifest.decode(in), OrderCertificate.decode(in));
  }

  public long getHeight() {
    return base.getHeight();
  }

  public HorizonProof toProof() {
    return new HorizonProof(base.certificate(), base.summary(), expiry);
  }

  /**
   * Checks that this is an expired state of the log that {@code epochs} belongs to.
   *
   * @throws InvalidProofException if it is not
   */
  public void verify(EpochChain epochs) {
    String fault = base.findFault(epochs.getEpoch(base.certificate().checkpoint().epoch()));
    InvalidProofException.checkProof(
        fault == null, "the base snapshot is invalid: %s", String.valueOf(fault));
    InvalidProofException.checkProof(
        expiry.verify(epochs.getEpoch(expiry.checkpoint().epoch()))
            && epochs.isOfSameLog(expiry)
            && epochs.isOfSameLog(base.certificate()),
        "the certificates of the horizon are invalid, or of another log");
    toProof().verifyExpiryMs(epochs);
  }

  @Override
  public void encode(Encoder out) {
    out.write(base).write(expiry);
  }
}
