package org.zinnia.tierlog.core.service;

import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Draws and recognises the nonces by which this member's processes start. To any other member they
 * are opaque.
 *
 * <pre>
 * 24 bits  the low bits of the base height: the drawer's committed height
 * 32 bits  random
 * 16 bits  a tag of the drawer's data directory
 * 56 bits  a tag of all that, the whole base height and the epoch, which needs the reply key
 * </pre>
 */
final class StartNonces {
  private static final int HEIGHT_SHIFT = 40;
  private static final long HEIGHT_MASK = (1L << (Long.SIZE - HEIGHT_SHIFT)) - 1;

  /** The directory's tag is the last byte of each half of a nonce. */
  private static final long DIRECTORY_MASK = 0xFF;

  private final Keyring keys;
  private final EpochChain epochs;
  private final long directoryId;
  private final Set<Nonce> ownNonces = new HashSet<>();
  private final Set<Nonce> recordedNonces = new HashSet<>();
  private long secretEpoch = -1;
  private Bytes secret = Bytes.EMPTY;

  /** What a nonce of another process of this member says of that process. */
  record Rival(long baseHeight, boolean hasOtherDirectory) {}

  StartNonces(Keyring keys, EpochChain epochs, long directoryId) {
    this.keys = keys;
    this.epochs = epochs;
    this.directoryId = directoryId;
  }

  Nonce drawNonce(long epoch, long baseHeight, RandomGenerator random) {
    selectEpoch(epoch);
    long prefix =
        (baseHeight << HEIGHT_SHIFT) | (Integer.toUnsignedLong(random.nextInt()) << Byte.SIZE);
    Nonce nonce = addMemberTag(addDirectoryTag(new Nonce(prefix, 0)), baseHeight);
    ownNonces.add(nonce);
    return nonce;
  }

  /** Returns null unless another process of this member drew {@code nonce} of {@code block}. */
  @Nullable Rival findRival(Proposal block, Nonce nonce) {
    return decodeRival(block.getEngine().epoch(), block.getHeight() - 1, nonce);
  }

  /**
   * Does the same for a batch, whose nonces may be drawn below or above {@code committedHeight}.
   */
  @Nullable Rival findRivalInLane(Proposal batch, long committedHeight, Nonce nonce) {
    return decodeRival(batch.getEngine().epoch(), committedHeight + HEIGHT_MASK / 2, nonce);
  }

  private @Nullable Rival decodeRival(long epoch, long maxBaseHeight, Nonce nonce) {
    selectEpoch(epoch);
    long baseHeight =
        maxBaseHeight - ((maxBaseHeight - (nonce.high() >>> HEIGHT_SHIFT)) & HEIGHT_MASK);
    return !ownNonces.contains(nonce) && nonce.equals(addMemberTag(nonce, baseHeight))
        ? new Rival(baseHeight, !nonce.equals(addDirectoryTag(nonce)))
        : null;
  }

  /** Returns true once for each rival's nonce, since a liar can have one committed again. */
  boolean recordRivalNonce(Proposal block, Nonce nonce) {
    return findRival(block, nonce) != null && recordedNonces.add(nonce);
  }

  private Nonce addDirectoryTag(Nonce nonce) {
    long prefix = nonce.high() & ~DIRECTORY_MASK;
    long tag =
        Domain.START_NONCE.computeHash(out -> out.writeLong(directoryId).writeLong(prefix)).word0();
    return new Nonce(
        prefix | (tag & DIRECTORY_MASK),
        (nonce.low() & ~DIRECTORY_MASK) | ((tag >>> Byte.SIZE) & DIRECTORY_MASK));
  }

  private Nonce addMemberTag(Nonce nonce, long baseHeight) {
    Nonce untagged = new Nonce(nonce.high(), nonce.low() & DIRECTORY_MASK);
    long tag =
        Domain.START_NONCE
            .computeHash(
                out ->
                    out.writeBytes(secret)
                        .writeInt(keys.member())
                        .write(untagged)
                        .writeLong(baseHeight))
            .word0();
    return new Nonce(untagged.high(), untagged.low() | (tag & ~DIRECTORY_MASK));
  }

  private void selectEpoch(long number) {
    if (secretEpoch != number) {
      Epoch epoch = epochs.getEpoch(number);
      // Ed25519 signatures are deterministic, and this one is never sent.
      secret =
          keys.selectKeys(epoch.getConfiguration())
              .replySigner()
              .sign(
                  Domain.START_NONCE.createMessage(
                      epoch.getClusterId(), epoch.getStartCheckpoint()));
      secretEpoch = number;
      ownNonces.clear();
      recordedNonces.clear();
    }
  }
}
