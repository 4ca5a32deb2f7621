package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.KeyFile.Kind;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.server.transport.TlsIdentity;

/**
 * A replica's private keys, checked against its description. A replica never reads the client key.
 */
public record ReplicaCredentials(ReplicaKeys keys, TlsIdentity tls) {
  /**
   * Reads the keys of the member with the id {@code id} from {@code keyDirectory}.
   *
   * @throws IllegalArgumentException if a key is not the one that {@code member} lists
   */
  public static ReplicaCredentials load(Path keyDirectory, int id, Member member, Crypto crypto)
      throws IOException {
    return new ReplicaCredentials(
        new ReplicaKeys(
            id,
            loadKey(
                keyDirectory,
                Kind.VOTE,
                key -> checkSigner(crypto.bls().createSigner(key), member.voteKey())),
            loadKey(
                keyDirectory,
                Kind.REPLY,
                key -> checkSigner(crypto.ed25519().createSigner(key), member.replyKey()))),
        loadKey(keyDirectory, Kind.TLS, key -> new TlsIdentity(key, member.tlsCertificate())));
  }

  private static <T> T loadKey(Path keyDirectory, Kind kind, Function<Bytes, T> parser)
      throws IOException {
    Path file = kind.resolveFile(keyDirectory);
    Bytes secret = KeyFile.read(file, kind);
    try {
      return parser.apply(secret);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("key file " + file + ": " + e.getMessage(), e);
    }
  }

  private static Signer checkSigner(Signer signer, Bytes publicKey) {
    Checks.checkArgument(
        signer.getPublicKey().equals(publicKey), "the key does not match the member's public key");
    return signer;
  }
}
