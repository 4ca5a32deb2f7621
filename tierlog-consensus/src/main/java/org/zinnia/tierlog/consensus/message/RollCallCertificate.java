package org.zinnia.tierlog.consensus.message;

import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/** The answers of at least a quorum to a roll call. */
public record RollCallCertificate(RollCallStatement statement, AggregateSignature signature)
    implements Certificate {
  public static RollCallCertificate decode(Decoder decoder) {
    return new RollCallCertificate(
        RollCallStatement.decode(decoder), AggregateSignature.decode(decoder));
  }
}
