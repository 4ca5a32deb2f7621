package org.zinnia.tierlog.protocol.cluster;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * A change of a member's own observers or voting site, which needs no other member's approval. It
 * is valid in one epoch, and the block that holds it ends that epoch, so it cannot be replayed.
 *
 * @param logTimeMs the timestamp of a recent block, from which its lifetime counts
 * @param signature by the member's client key with the index {@code keyIndex}
 */
public record MemberRecord(int member, long logTimeMs, Action action, int keyIndex, Bytes signature)
    implements Encodable {
  /** Covers the interval between two batches and the replacement of a leader that omits it. */
  private static final int LIFETIME_IN_BLOCK_TIMEOUTS = 16;

  /** What a record changes. */
  public sealed interface Action extends Encodable permits ObserverChange, SiteSwitch {}

  public MemberRecord {
    Checks.checkRange("member", member, 0, Limits.MAX_MEMBERS - 1);
    Checks.checkRange("logTimeMs", logTimeMs, 0, Limits.MAX_COUNTER);
  }

  /**
   * Signs a record for {@code epoch}.
   *
   * @throws IllegalArgumentException if {@code clientKey} is not one of {@code member} there
   */
  public static MemberRecord sign(
      Epoch epoch, int member, long logTimeMs, Action action, Signer clientKey) {
    int keyIndex = epoch.getConfiguration().findClientKeyIndex(member, clientKey.getPublicKey());
    Checks.checkArgument(keyIndex >= 0, "the key is no client key of member %d", member);
    Bytes message =
        new MemberRecord(member, logTimeMs, action, keyIndex, Bytes.EMPTY).createMessage(epoch);
    return new MemberRecord(member, logTimeMs, action, keyIndex, clientKey.sign(message));
  }

  public static MemberRecord decode(Decoder decoder) {
    return new MemberRecord(
        decoder.readInt(),
        decoder.readLong(),
        decoder.readBoolean()
            ? new SiteSwitch(Nonce.decode(decoder))
            : ObserverChange.decode(decoder),
        decoder.readByte(),
        decoder.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
  }

  public static long getLifetimeMs(Epoch epoch) {
    return (long) LIFETIME_IN_BLOCK_TIMEOUTS * epoch.getParameters().blockTimeoutMs();
  }

  /** Returns the observer that this record authorises, if any. */
  @Nullable Member findDescription() {
    return action instanceof ObserverChange change ? change.description() : null;
  }

  /** Returns why no block of {@code epoch} may hold this record at any time, or null. */
  public @Nullable String findFault(Epoch epoch) {
    Configuration configuration = epoch.getConfiguration();
    Bytes key = configuration.findClientKey(member, keyIndex);
    if (key == null || !epoch.getCrypto().ed25519().verify(key, createMessage(epoch), signature)) {
      return "member %d has not signed the record for epoch %d"
          .formatted(member, epoch.getNumber());
    }

    try {
      var _ = configuration.applyMemberRecord(this, logTimeMs);
      Member description = findDescription();
      if (description != null && configuration.version() >= ProtocolVersion.MEMBER_CHECKS) {
        MemberChecks.checkDescription(description, epoch.getCrypto().ed25519());
      }
      return null;
    } catch (IllegalArgumentException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /**
   * Returns why a block with the timestamp {@code timestampMs} is too early or too late, or null.
   */
  public @Nullable String findTimeFault(Epoch epoch, long timestampMs) {
    if (Math.abs(timestampMs - logTimeMs) > getLifetimeMs(epoch)) {
      return "the record's time is %d ms from the log's, expected at most %d"
          .formatted(Math.abs(timestampMs - logTimeMs), getLifetimeMs(epoch));
    }

    Configuration configuration = epoch.getConfiguration();
    long allowedAtMs = configuration.observers().getAllowedAtMs(this, configuration.parameters());
    return timestampMs >= allowedAtMs
        ? null
        : "member %d has reached its limit of %s until %s"
            .formatted(
                member,
                action instanceof SiteSwitch ? "site switches" : "observer changes",
                Instant.ofEpochMilli(allowedAtMs));
  }

  /** A recovery plan can reuse an epoch's number, but not its first checkpoint. */
  private Bytes createMessage(Epoch epoch) {
    return Domain.MEMBER_RECORD.createMessage(
        epoch.getClusterId(),
        out -> encodeStatement(out.write(epoch.getStartCheckpoint().computeDigest())));
  }

  private void encodeStatement(Encoder encoder) {
    encoder.writeInt(member).writeLong(logTimeMs);
    encoder.writeBoolean(action instanceof SiteSwitch).write(action).writeByte(keyIndex);
  }

  @Override
  public void encode(Encoder encoder) {
    encodeStatement(encoder);
    encoder.writeFixedBytes(signature);
  }
}
