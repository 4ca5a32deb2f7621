package org.zinnia.tierlog.protocol.crypto;

import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Verifies each recent signature once. A replica sees a bundle again in the batch that answers its
 * own forward, after a hedge, and after a change of leader. Thread-safe.
 */
public final class CachingEd25519Scheme implements Ed25519Scheme {
  /** At the design load, an entry has a 93% chance to last the quarter second until its batch. */
  private static final int SLOT_COUNT = 1 << 14;

  private final Ed25519Scheme scheme;

  /** The digests of valid inputs. It holds no objects, which each collection would have to copy. */
  private final byte[] slots = new byte[SLOT_COUNT * Hash.BYTES];

  public CachingEd25519Scheme(Ed25519Scheme scheme) {
    this.scheme = scheme;
  }

  @Override
  public Signer createSigner(Bytes secret) {
    return scheme.createSigner(secret);
  }

  @Override
  public boolean isValidPublicKey(Bytes publicKey) {
    return scheme.isValidPublicKey(publicKey);
  }

  @Override
  public boolean verify(Bytes publicKey, Bytes message, Bytes signature) {
    // The fixed lengths make the concatenation unambiguous.
    if (publicKey.getLength() != PUBLIC_KEY_BYTES || signature.getLength() != SIGNATURE_BYTES) {
      return false;
    }
    Hash digest =
        Hash.compute(
            new Encoder(PUBLIC_KEY_BYTES + SIGNATURE_BYTES + message.getLength())
                .writeFixedBytes(publicKey)
                .writeFixedBytes(signature)
                .writeFixedBytes(message)
                .toBytes());
    int offset = Math.floorMod(digest.word0(), SLOT_COUNT) * Hash.BYTES;
    synchronized (slots) {
      if (Hash.read(slots, offset).equals(digest)) {
        return true;
      }
    }

    boolean isValid = scheme.verify(publicKey, message, signature);
    if (isValid) {
      synchronized (slots) {
        digest.write(slots, offset);
      }
    }
    return isValid;
  }
}
