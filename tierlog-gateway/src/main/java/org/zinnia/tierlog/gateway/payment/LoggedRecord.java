package org.zinnia.tierlog.gateway.payment;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * An instruction of the log, as far as a member's secrets decrypt it.
 *
 * @param instruction before its encryption. Null if no secret decrypts it, and it may then be a
 *     record under any key
 * @param content empty if it is unreadable, or if no gateway wrote it
 * @param caller who sent it to the gateway, if the record is of the secrets' member and names one
 */
public record LoggedRecord(
    @Nullable Bytes instruction, Optional<GatewayRecord> content, @Nullable String caller) {
  static final LoggedRecord UNREADABLE = new LoggedRecord(null, Optional.empty(), null);

  public boolean isUnreadable() {
    return instruction == null;
  }

  /** See {@link GatewayRecord#findKey}. */
  public @Nullable String findKey() {
    return content.map(GatewayRecord::findKey).orElse(null);
  }

  public @Nullable Payment findPayment() {
    return content.map(GatewayRecord::payment).orElse(null);
  }
}
