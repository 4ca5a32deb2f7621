package org.zinnia.tierlog.protocol.proof;

import java.util.stream.LongStream;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StateSummary;

/**
 * Proves that replicas may have deleted the history up to a state, because the log has outlived it
 * by the retention period.
 *
 * @param base certifies the digest of {@code summary}
 * @param expiry a later checkpoint, whose epoch sets the retention period
 */
public record HorizonProof(OrderCertificate base, StateSummary summary, OrderCertificate expiry)
    implements Encodable {
  public static HorizonProof decode(Decoder in) {
    return new HorizonProof(
        OrderCertificate.decode(in), StateSummary.decode(in), OrderCertificate.decode(in));
  }

  /**
   * Returns the log time at which the retention of the state ended. The caller verifies both
   * certificates.
   *
   * @throws InvalidProofException if it has not ended
   */
  public long verifyExpiryMs(EpochChain epochs) {
    OutcomeProof.checkSummary(summary, base.checkpoint());
    long epoch = expiry.checkpoint().epoch();
    Long retentionS = epochs.getEpoch(epoch).getParameters().retentionS();
    if (retentionS == null) {
      throw new InvalidProofException(
          "history is reported as pruned, but epoch " + epoch + " has no retention period");
    }
    InvalidProofException.checkProof(
        hasContinuousRetention(epochs),
        "height %d is reported as pruned, but an epoch since then had no retention period",
        summary.block().height());
    long expiryMs = base.checkpoint().timestampMs() + retentionS * 1000;
    InvalidProofException.checkProof(
        expiryMs <= expiry.checkpoint().timestampMs(),
        "height %d is reported as pruned, but is younger than the retention period of %d s",
        summary.block().height(),
        retentionS);
    return expiryMs;
  }

  /**
   * Returns whether every epoch from that of {@code base} to that of {@code expiry} has a retention
   * period.
   */
  public boolean hasContinuousRetention(EpochChain epochs) {
    return LongStream.rangeClosed(base.checkpoint().epoch(), expiry.checkpoint().epoch())
        .allMatch(epoch -> epochs.getEpoch(epoch).getParameters().retentionS() != null);
  }

  @Override
  public void encode(Encoder out) {
    out.write(base).write(summary).write(expiry);
  }
}
