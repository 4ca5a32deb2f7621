package org.zinnia.tierlog.consensus.message;

import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/** A quorum of timeout votes. It authorises the views of the next round, and no others. */
public record TimeoutCertificate(TimeoutStatement statement, AggregateSignature signature)
    implements Certificate {
  public static TimeoutCertificate decode(Decoder decoder) {
    return new TimeoutCertificate(
        TimeoutStatement.decode(decoder), AggregateSignature.decode(decoder));
  }

  public long getNextRound() {
    return statement.round() + 1;
  }
}
