package org.zinnia.tierlog.lab.simulation.crypto;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Signer;

/** Adds up the CPU time that the operations of one cluster would take with real BLS12-381. */
public final class MeteredBlsScheme implements BlsScheme {
  private static final int SIGNATURE_US = 220;

  /** A verification has one pairing for each claim, and one more. */
  private static final int PAIRING_US = 700;

  private final BlsScheme scheme = new FakeBlsScheme();
  private long elapsedUs;

  public long getElapsedUs() {
    return elapsedUs;
  }

  /** Returns a signer whose signatures count towards {@link #getElapsedUs}. */
  private Signer meterSigner(Signer signer) {
    return new Signer() {
      @Override
      public Bytes getPublicKey() {
        return signer.getPublicKey();
      }

      @Override
      public Bytes sign(Bytes message) {
        elapsedUs += SIGNATURE_US;
        return signer.sign(message);
      }
    };
  }

  @Override
  public Signer createSigner(Bytes secret) {
    return meterSigner(scheme.createSigner(secret));
  }

  @Override
  public Bytes provePossession(Bytes secret) {
    return scheme.provePossession(secret);
  }

  @Override
  public boolean verifyPossession(Bytes publicKey, Bytes proof) {
    return scheme.verifyPossession(publicKey, proof);
  }

  @Override
  public KeySet createKeySet(List<Bytes> publicKeys) {
    return scheme.createKeySet(publicKeys);
  }

  @Override
  public @Nullable Bytes aggregate(List<Bytes> signatures) {
    return scheme.aggregate(signatures);
  }

  @Override
  public boolean verify(List<Claim> claims) {
    elapsedUs += (claims.size() + 1L) * PAIRING_US;
    return scheme.verify(claims);
  }
}
