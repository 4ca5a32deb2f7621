package org.zinnia.tierlog.protocol.cluster;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * A learner's signed statement that it has caught up. The boundary that holds it makes the member a
 * voter. Governance has approved that when it added the member.
 *
 * @param logTimeMs the timestamp of the learner's last committed block
 * @param nonce identifies the process that has signed, which may therefore vote from the boundary
 *     on
 * @param signature by the member's reply key
 */
public record Promotion(int member, long logTimeMs, Nonce nonce, Bytes signature)
    implements ConfigurationChange {
  /** Leaves time to replace a leader that omits it, but not to catch up from far behind. */
  private static final int LIFETIME_IN_BLOCK_TIMEOUTS = 8;

  public Promotion {
    Checks.checkRange("member", member, 0, Limits.MAX_MEMBERS - 1);
    Checks.checkRange("logTimeMs", logTimeMs, 0, Limits.MAX_COUNTER);
  }

  public static Promotion sign(
      Epoch epoch, int member, long logTimeMs, Nonce nonce, Signer replySigner) {
    Bytes message = new Promotion(member, logTimeMs, nonce, Bytes.EMPTY).createMessage(epoch);
    return new Promotion(member, logTimeMs, nonce, replySigner.sign(message));
  }

  public static Promotion decode(Decoder decoder) {
    return new Promotion(
        decoder.readInt(),
        decoder.readLong(),
        Nonce.decode(decoder),
        decoder.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
  }

  /**
   * Returns for how much of the log's time after {@link #logTimeMs} a block may hold a promotion.
   */
  public static long getLifetimeMs(Epoch epoch) {
    return (long) LIFETIME_IN_BLOCK_TIMEOUTS * epoch.getParameters().blockTimeoutMs();
  }

  public boolean hasExpired(Epoch epoch, long timestampMs) {
    return timestampMs - logTimeMs > getLifetimeMs(epoch);
  }

  /** A time in the future would extend the lifetime, which bounds how far behind a learner is. */
  public boolean isPremature(Epoch epoch, long timestampMs) {
    return logTimeMs > timestampMs
        && epoch.getConfiguration().version() >= ProtocolVersion.PROMOTION_TIMES;
  }

  @Override
  public Map<Integer, Nonce> getNoncesByPromotedMember() {
    return Map.of(member, nonce);
  }

  @Override
  public @Nullable String findFault(Epoch epoch, long timestampMs) {
    if (!epoch.getConfiguration().isLearner(member)) {
      return "member " + member + " is not a learner";
    }
    if (hasExpired(epoch, timestampMs)) {
      return "learner %d is %d ms behind the log, expected at most %d"
          .formatted(member, timestampMs - logTimeMs, getLifetimeMs(epoch));
    }
    Bytes key = epoch.getMember(member).replyKey();
    if (!epoch.getCrypto().ed25519().verify(key, createMessage(epoch), signature)) {
      return "learner " + member + " has not signed its promotion in epoch " + epoch.getNumber();
    }
    return isPremature(epoch, timestampMs)
        ? "learner %d is %d ms ahead of the log".formatted(member, logTimeMs - timestampMs)
        : null;
  }

  private Bytes createMessage(Epoch epoch) {
    return Domain.PROMOTION.createMessage(
        epoch.getClusterId(),
        out -> out.writeLong(epoch.getNumber()).writeInt(member).writeLong(logTimeMs).write(nonce));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(member).writeLong(logTimeMs).write(nonce).writeFixedBytes(signature);
  }
}
