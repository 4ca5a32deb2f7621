package org.zinnia.tierlog.protocol.crypto;

import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Signatures of clients on bundles, and of replicas on replies. Implementations are thread-safe.
 */
public interface Ed25519Scheme {
  int PUBLIC_KEY_BYTES = 32;
  int SIGNATURE_BYTES = 64;

  Signer createSigner(Bytes secret);

  /**
   * Returns whether {@code publicKey} is a point of the prime-order group. A simulated scheme
   * accepts any.
   */
  default boolean isValidPublicKey(Bytes publicKey) {
    return true;
  }

  /** Returns false for a malformed key or signature, too. */
  boolean verify(Bytes publicKey, Bytes message, Bytes signature);
}
