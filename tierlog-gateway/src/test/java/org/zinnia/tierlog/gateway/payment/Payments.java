package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import java.util.UUID;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

public final class Payments {
  /** Has no keys, so it can neither encrypt nor decrypt. */
  static final MessageCipher CIPHER =
      new MessageCipher(
          List.of(),
          () -> {
            throw new UnsupportedOperationException();
          });

  private Payments() {}

  /** Returns a UUIDv7 that states {@code timeMs}. */
  public static String createDatedKey(long timeMs, long number) {
    return new UUID((timeMs << 16) | 0x7000, Long.MIN_VALUE | number).toString();
  }

  /** Returns a dated key for an odd {@code number}, and otherwise an undated one. */
  static String createKey(long timeMs, int number) {
    return number % 2 == 0 ? "key-" + number : createDatedKey(timeMs, number);
  }

  static Payment createPayment(String key, long amount) {
    return createPayment(key, amount, Bytes.encodeUtf8("attachment"));
  }

  static Payment createPayment(String key, long amount, Bytes attachment) {
    return new Payment(
        key, new Transfer(new AccountId(0, 0), new AccountId(1, 0), amount, attachment));
  }
}
