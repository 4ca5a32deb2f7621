package org.zinnia.tierlog.gateway.payment;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

public final class Payments {
  static final Configuration CONFIGURATION = createConfiguration();

  static final MessageCipher CIPHER =
      new MessageCipher(List.of(FakeCluster.getClientSecret(ModelLog.MEMBER)), () -> CONFIGURATION);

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

  /** Returns what member 0's client key decrypts of {@code entry}. */
  public static Optional<GatewayRecord> readRecord(LogEntry entry) {
    return CIPHER.readRecord(entry.instruction()).content();
  }

  private static Configuration createConfiguration() {
    try (FakeCluster cluster = new FakeCluster()) {
      return Configuration.createFirst(cluster.getGenesis());
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
