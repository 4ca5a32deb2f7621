package org.zinnia.tierlog.server.config;

import java.io.IOException;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.crypto.Crypto;

/** Checks the files that a config names. It changes nothing, so the replica may be running. */
public final class ConfigValidator {
  private ConfigValidator() {}

  /**
   * Verifies the public keys of the genesis and the replica's private keys.
   *
   * @throws IllegalArgumentException if a key is invalid, or is not the member's
   */
  public static void validateKeys(ReplicaConfig config, Genesis genesis) throws IOException {
    Crypto crypto = Crypto.createNative();
    genesis.verifyKeys(crypto.bls());
    ReplicaCredentials.load(config, Epoch.createFirst(genesis, crypto));
  }
}
