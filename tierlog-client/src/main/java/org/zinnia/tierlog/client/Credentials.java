package org.zinnia.tierlog.client;

import java.util.List;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.proof.ClientToken;

/** A member's client key, and the two things that it signs. */
record Credentials(Hash clusterId, int member, int keyIndex, Signer key) {
  /** Long enough that no plausible clock skew expires a fresh token. */
  private static final long TOKEN_LIFETIME_MS = 3_600_000;

  /** A key that governance has removed and listed again may have another index. */
  Credentials applyConfiguration(Configuration configuration) {
    int index = configuration.findClientKeyIndex(member, key.getPublicKey());
    return index < 0 || index == keyIndex ? this : new Credentials(clusterId, member, index, key);
  }

  Bundle signBundle(BundleHeader header, List<Bytes> instructions) {
    return Bundle.assemble(
        header, keyIndex, key.sign(header.createMessage(clusterId)), instructions);
  }

  ClientToken signToken(int replica, long wallClockMs) {
    return ClientToken.create(
        clusterId, member, keyIndex, replica, wallClockMs + TOKEN_LIFETIME_MS, key);
  }

  static boolean needsRenewal(ClientToken token, long wallClockMs) {
    return token.expiresAtMs() - wallClockMs < TOKEN_LIFETIME_MS / 2;
  }
}
