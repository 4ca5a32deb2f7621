package org.zinnia.tierlog.core.service;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.SafetyStore;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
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
 * 16 bits  random
 * 32 bits  a tag of the drawer's start id, which only its data directory records
 * 56 bits  a tag of all that, the whole base height and the epoch, which needs the reply key
 * </pre>
 */
final class StartNonces {
  private static final int HEIGHT_SHIFT = 40;
  private static final long HEIGHT_MASK = (1L << (Long.SIZE - HEIGHT_SHIFT)) - 1;

  /**
   * The start's tag is the last three bytes of a nonce's high half, and the last of its low half.
   */
  private static final long HIGH_TAG_MASK = 0xFFFFFF;

  private static final long LOW_TAG_MASK = 0xFF;

  /** Release 0.4.0 had a shorter tag, of the directory's id. */
  private static final long RELEASED_HIGH_TAG_MASK = 0xFF;

  private final Keyring keys;
  private final EpochChain epochs;
  private final long directoryId;
  private final List<Long> startIds;
  private final Set<Nonce> ownNonces = new HashSet<>();
  private final Set<Nonce> recordedNonces = new HashSet<>();
  private long secretEpoch = -1;
  private Bytes secret = Bytes.EMPTY;

  /**
   * What a nonce of another process of this member says of that process.
   *
   * @param isPredecessor whether it has run on this very directory, which thus has its signatures
   */
  record Rival(long baseHeight, boolean isPredecessor) {}

  /** Takes {@code directoryId} and {@code startIds} as {@link SafetyStore} returns them. */
  StartNonces(Keyring keys, EpochChain epochs, long directoryId, List<Long> startIds) {
    this.keys = keys;
    this.epochs = epochs;
    this.directoryId = directoryId;
    // A store without a mark records no start.
    this.startIds = startIds.isEmpty() ? List.of(directoryId) : startIds;
  }

  Nonce drawNonce(long epoch, long baseHeight, RandomGenerator random) {
    selectEpoch(epoch);
    Nonce nonce;
    do {
      long prefix =
          (baseHeight << HEIGHT_SHIFT) | (Integer.toUnsignedLong(random.nextInt()) << Byte.SIZE);
      nonce =
          addMemberTag(
              addStartTag(new Nonce(prefix, 0), startIds.getLast(), HIGH_TAG_MASK), baseHeight);
    } while (!ownNonces.add(nonce));
    return nonce;
  }

  /** Draws the nonce by which a recovery plan names this process. It has only the start's tag. */
  Nonce drawProcessNonce(RandomGenerator random) {
    return addStartTag(Nonce.draw(random), startIds.getLast(), HIGH_TAG_MASK);
  }

  /** Returns whether this process or a predecessor on its directory has drawn {@code nonce}. */
  boolean isOfOwnDirectory(Nonce nonce) {
    return startIds.stream().anyMatch(id -> hasStartTag(nonce, id));
  }

  /** Returns null unless another process of this member drew {@code nonce} of {@code block}. */
  @Nullable Rival findRival(Proposal block, Nonce nonce) {
    return decodeRival(block.getEngine().epoch(), block.getHeight() - 1, nonce);
  }

  /** Does the same for the block of {@code checkpoint}. */
  @Nullable Rival findRival(Checkpoint checkpoint, Nonce nonce) {
    return decodeRival(checkpoint.epoch(), checkpoint.height() - 1, nonce);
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
        ? new Rival(baseHeight, isOfOwnDirectory(nonce))
        : null;
  }

  /** Returns true once for each rival's nonce, since a liar can have one committed again. */
  boolean recordRivalNonce(Proposal block, Nonce nonce) {
    return findRival(block, nonce) != null && recordedNonces.add(nonce);
  }

  private boolean hasStartTag(Nonce nonce, long startId) {
    return nonce.equals(addStartTag(nonce, startId, HIGH_TAG_MASK))
        || (startId == directoryId
            && nonce.equals(addStartTag(nonce, startId, RELEASED_HIGH_TAG_MASK)));
  }

  private static Nonce addStartTag(Nonce nonce, long startId, long highMask) {
    long prefix = nonce.high() & ~highMask;
    long tag =
        Domain.START_NONCE.computeHash(out -> out.writeLong(startId).writeLong(prefix)).word0();
    return new Nonce(
        prefix | (tag & highMask),
        (nonce.low() & ~LOW_TAG_MASK) | ((tag >>> Long.bitCount(highMask)) & LOW_TAG_MASK));
  }

  private Nonce addMemberTag(Nonce nonce, long baseHeight) {
    Nonce untagged = new Nonce(nonce.high(), nonce.low() & LOW_TAG_MASK);
    long tag =
        Domain.START_NONCE
            .computeHash(
                out ->
                    out.writeBytes(secret)
                        .writeInt(keys.member())
                        .write(untagged)
                        .writeLong(baseHeight))
            .word0();
    return new Nonce(untagged.high(), untagged.low() | (tag & ~LOW_TAG_MASK));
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
