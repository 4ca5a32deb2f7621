package org.zinnia.tierlog.protocol.governance;

import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/** A recovery plan with the sum of members' signatures, made with their vote keys. */
public record RecoveryCertificate(RecoveryPlan statement, AggregateSignature signature)
    implements Certificate {
  public static RecoveryCertificate decode(Decoder decoder) {
    return new RecoveryCertificate(
        RecoveryPlan.decode(decoder), AggregateSignature.decode(decoder));
  }

  /**
   * Returns whether the plan names all {@code validators}, and quorums of them signed it and the
   * certificate in it.
   */
  public boolean verify(ValidatorSet validators) {
    return statement.namesEveryValidator(validators)
        && validators.verifyCertificate(this)
        && validators.verifyCertificate(statement.certificate());
  }
}
