package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import org.zinnia.tierlog.protocol.crypto.Crypto;

/** Checks the files that a config names. It changes nothing, so the replica may be running. */
public final class ConfigValidator {
  private ConfigValidator() {}

  /**
   * Verifies the public keys of the genesis and the replica's private keys. Governance may have
   * replaced the member's entry in the genesis, so those are compared with the descriptor beside
   * them.
   *
   * @return whether the genesis lists the keys
   * @throws IllegalArgumentException if a key is invalid, or is not the member's
   */
  public static boolean validateKeys(ReplicaConfig config, Genesis genesis) throws IOException {
    Crypto crypto = Crypto.createNative();
    genesis.verifyKeys(crypto.bls());
    Path keyDirectory = config.keyDirectory();
    Member member =
        MemberDescriptorFile.read(KeyGenerator.resolveDescriptorFile(keyDirectory), crypto.bls())
            .member();
    int founderId =
        genesis.members().stream().map(Member::voteKey).toList().indexOf(member.voteKey());
    Checks.checkArgument(
        founderId < 0 || founderId == config.member(),
        "key directory %s holds the keys of member %d, which does not match member %d",
        keyDirectory,
        founderId,
        config.member());
    ReplicaCredentials.load(keyDirectory, config.member(), member, crypto);
    return founderId >= 0;
  }
}
