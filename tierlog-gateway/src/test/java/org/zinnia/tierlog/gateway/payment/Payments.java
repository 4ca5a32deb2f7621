package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

final class Payments {
  /** Has no keys, so it can neither encrypt nor decrypt. */
  static final MessageCipher CIPHER =
      new MessageCipher(
          List.of(),
          () -> {
            throw new UnsupportedOperationException();
          });

  private Payments() {}

  static Payment createPayment(String key, long amount) {
    return createPayment(key, amount, Bytes.encodeUtf8("attachment"));
  }

  static Payment createPayment(String key, long amount, Bytes attachment) {
    return new Payment(
        key, new Transfer(new AccountId(0, 0), new AccountId(1, 0), amount, attachment));
  }
}
