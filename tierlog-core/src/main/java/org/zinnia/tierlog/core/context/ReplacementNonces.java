package org.zinnia.tierlog.core.context;

import java.util.HashSet;
import java.util.Set;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Draws and recognises the nonces by which this member's untrusted disks recover. Each has 32 bits
 * that name the member, 64 random ones, and a tag of 32 that only its reply key can compute.
 */
final class ReplacementNonces {
  /** The first 32 bits are this number plus the member id. */
  private static final long PREFIX = 0x7265_0000;

  private final Keyring keys;
  private final EpochChain epochs;

  /** The authentic nonces that this process has drawn or seen. A liar can repeat them. */
  private final Set<Nonce> knownNonces = new HashSet<>();

  private long secretEpoch = -1;
  private Bytes secret = Bytes.EMPTY;

  ReplacementNonces(Keyring keys, EpochChain epochs) {
    this.keys = keys;
    this.epochs = epochs;
  }

  /** Returns this process's nonce for {@code epoch}, with 64 bits of {@code random}. */
  Nonce createNonce(long epoch, Nonce random) {
    long high = ((PREFIX + keys.member()) << Integer.SIZE) | (random.high() >>> Integer.SIZE);
    Nonce nonce = addTag(epoch, new Nonce(high, random.low()));
    knownNonces.add(nonce);
    return nonce;
  }

  boolean namesMember(Nonce nonce) {
    return nonce.high() >>> Integer.SIZE == PREFIX + keys.member();
  }

  /** Returns true once for each nonce that another process of this member has drawn. */
  boolean addForeignNonce(long epoch, Nonce nonce) {
    return nonce.equals(addTag(epoch, nonce)) && knownNonces.add(nonce);
  }

  private Nonce addTag(long epochNumber, Nonce nonce) {
    if (secretEpoch != epochNumber) {
      Epoch epoch = epochs.getEpoch(epochNumber);
      // Ed25519 signatures are deterministic, and this one is never sent.
      secret =
          keys.selectKeys(epoch.getConfiguration())
              .replySigner()
              .sign(
                  Domain.DISK_CLAIM.createMessage(
                      epoch.getClusterId(), out -> out.writeLong(epochNumber)));
      secretEpoch = epochNumber;
    }
    Nonce untagged = new Nonce(nonce.high(), (nonce.low() >>> Integer.SIZE) << Integer.SIZE);
    long tag =
        Domain.DISK_CLAIM.computeHash(out -> out.writeBytes(secret).write(untagged)).word0()
            >>> Integer.SIZE;
    return new Nonce(untagged.high(), untagged.low() | tag);
  }
}
