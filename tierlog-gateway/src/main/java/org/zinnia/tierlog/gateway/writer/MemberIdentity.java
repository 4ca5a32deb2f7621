package org.zinnia.tierlog.gateway.writer;

import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * A gateway's client key, with which it also proves to the writer that it is of the same member.
 */
public record MemberIdentity(EpochChain epochs, int member, Signer clientKey) {
  /** Returns the latest configuration that this process has verified. */
  public Configuration getConfiguration() {
    return epochs.getLatestEpoch().getConfiguration();
  }

  public boolean isRevoked() {
    return !isClientKey(clientKey.getPublicKey());
  }

  /** The token is sent only to the holder of the certificate, and is valid nowhere else. */
  Bytes signToken(Hash certificateHash) {
    return new Encoder()
        .writeFixedBytes(clientKey.getPublicKey())
        .writeFixedBytes(clientKey.sign(createMessage(certificateHash)))
        .toBytes();
  }

  boolean verifyToken(Bytes token, Hash certificateHash) {
    if (token.getLength() != Ed25519Scheme.PUBLIC_KEY_BYTES + Ed25519Scheme.SIGNATURE_BYTES) {
      return false;
    }
    Bytes key = token.slice(0, Ed25519Scheme.PUBLIC_KEY_BYTES);
    Bytes signature = token.slice(key.getLength(), Ed25519Scheme.SIGNATURE_BYTES);
    return isClientKey(key)
        && epochs
            .getLatestEpoch()
            .getCrypto()
            .ed25519()
            .verify(key, createMessage(certificateHash), signature);
  }

  private boolean isClientKey(Bytes key) {
    return getConfiguration().findClientKeyIndex(member, key) >= 0;
  }

  private Bytes createMessage(Hash certificateHash) {
    return Domain.GATEWAY_TOKEN.createMessage(
        epochs.getLatestEpoch().getClusterId(), certificateHash);
  }
}
