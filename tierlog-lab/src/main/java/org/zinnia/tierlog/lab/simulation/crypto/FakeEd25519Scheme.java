package org.zinnia.tierlog.lab.simulation.crypto;

import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Signer;

/** Verifies a signature by making it again. */
public final class FakeEd25519Scheme implements Ed25519Scheme {
  @Override
  public Signer createSigner(Bytes secret) {
    return LinearSigner.derive(secret, PUBLIC_KEY_BYTES, SIGNATURE_BYTES);
  }

  @Override
  public boolean verify(Bytes publicKey, Bytes message, Bytes signature) {
    return publicKey.getLength() == PUBLIC_KEY_BYTES
        && new LinearSigner(LinearSigner.decodeValue(publicKey), publicKey, SIGNATURE_BYTES)
            .sign(message)
            .equals(signature);
  }
}
