package org.zinnia.tierlog.core.port;

import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.crypto.Signer;

/** A replica's identity and its two signing keys. */
public record ReplicaKeys(int member, Signer voteSigner, Signer replySigner) implements Keyring {
  /** One pair of keys is the keyring of a replica that never rotates them. */
  @Override
  public ReplicaKeys selectKeys(Configuration configuration) {
    return this;
  }
}
