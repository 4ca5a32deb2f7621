package org.zinnia.tierlog.protocol.governance;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * A member's signed statement of the data directory that it votes from. Peers keep the highest, and
 * hand it back. Only the member verifies it.
 *
 * @param keyEpoch the epoch whose reply key of the member made {@code signature}, or that of {@code
 *     identity} if the log has not reached it
 */
public record DiskClaim(DiskIdentity identity, long keyEpoch, Bytes signature)
    implements Encodable {
  public DiskClaim {
    Checks.checkRange("epoch of the disk", identity.epoch(), 0, keyEpoch);
  }

  public static DiskClaim sign(DiskIdentity identity, Epoch epoch, int member, Signer replySigner) {
    return new DiskClaim(
        identity,
        Math.max(epoch.getNumber(), identity.epoch()),
        replySigner.sign(createMessage(identity, epoch, member)));
  }

  public static DiskClaim decode(Decoder in) {
    return new DiskClaim(
        DiskIdentity.decode(in), in.readLong(), in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
  }

  /** Returns whether {@code member} signed this claim with its key of {@code epoch}. */
  public boolean verify(Epoch epoch, int member) {
    return epoch.getConfiguration().isActive(member)
        && epoch
            .getCrypto()
            .ed25519()
            .verify(
                epoch.getMember(member).replyKey(),
                createMessage(identity, epoch, member),
                signature);
  }

  @Override
  public void encode(Encoder out) {
    out.write(identity).writeLong(keyEpoch).writeFixedBytes(signature);
  }

  private static Bytes createMessage(DiskIdentity identity, Epoch epoch, int member) {
    return Domain.DISK_CLAIM.createMessage(
        epoch.getClusterId(), out -> out.writeInt(member).write(identity));
  }
}
