package org.zinnia.tierlog.protocol.crypto;

/** The signature schemes in use. The simulator substitutes fast ones. */
public record Crypto(BlsScheme bls, Ed25519Scheme ed25519) {
  /** Returns the schemes of a real cluster. */
  public static Crypto createNative() {
    return new Crypto(new BlstScheme(), new NativeEd25519Scheme());
  }

  /** Adds a cache of verified Ed25519 signatures, which takes 512 KiB. */
  public Crypto withSignatureCache() {
    return new Crypto(bls, new CachingEd25519Scheme(ed25519));
  }
}
