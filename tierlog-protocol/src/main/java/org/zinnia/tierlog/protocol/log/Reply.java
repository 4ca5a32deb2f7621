package org.zinnia.tierlog.protocol.log;

import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;

/**
 * A replica's signed statement that its disk has all data of a checkpoint, and a lock on its block
 * or its commit. A lock can be abandoned, so a reply counts only beside the {@link
 * OrderCertificate}. Before {@link ProtocolVersion#LOCK_REPLIES}, a reply attests the commit.
 */
public record Reply(int member, Bytes signature) implements Encodable {
  public static Reply decode(Decoder decoder) {
    return new Reply(decoder.readInt(), decoder.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
  }

  /**
   * Returns the bytes that a replica signs with its reply key. The checkpoint includes the epoch.
   */
  public static Bytes createMessage(Epoch epoch, Checkpoint checkpoint) {
    Domain domain = attestsLock(epoch) ? Domain.LOCK_REPLY : Domain.REPLY;
    return domain.createMessage(epoch.getClusterId(), checkpoint.computeDigest());
  }

  public static boolean attestsLock(Epoch epoch) {
    return epoch.getConfiguration().version() >= ProtocolVersion.LOCK_REPLIES;
  }

  /**
   * Returns whether a member of {@code epoch} signed {@code message}, from {@link #createMessage}.
   */
  public boolean verify(Epoch epoch, Bytes message) {
    return epoch.getValidators().contains(member)
        && epoch
            .getCrypto()
            .ed25519()
            .verify(epoch.getMember(member).replyKey(), message, signature);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(member).writeFixedBytes(signature);
  }
}
