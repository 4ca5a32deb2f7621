package org.zinnia.tierlog.client.key;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.KeyFile.Kind;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Signer;

/** Loads a member's keys for signing and for decrypting. */
public final class ClientKeys {
  private ClientKeys() {}

  /** Returns the signer of a client key file, which holds a secret or a PKCS #11 URI. */
  public static Signer openSigner(Path file) throws IOException {
    return openSigner(file, null);
  }

  /**
   * For a program that a timer starts. If an HSM rejects the PIN, {@code rejectionFile} records
   * that, so that later processes do not lock the token with it.
   */
  public static Signer openSigner(Path file, @Nullable Path rejectionFile) throws IOException {
    Optional<String> uri = KeyFile.readUri(file);
    return uri.isPresent()
        ? Pkcs11Signer.open(uri.get(), rejectionFile)
        : new NativeEd25519Scheme().createSigner(KeyFile.read(file, Kind.CLIENT));
  }

  /**
   * Returns the secrets that may decrypt the member's messages: that of {@code file}, and the
   * decryption key and earlier keys in its directory. A client key counts, since it decrypts the
   * messages from before its member published an encryption key.
   */
  public static List<Bytes> readDecryptionSecrets(Path file) throws IOException {
    List<Bytes> secrets = new ArrayList<>();
    if (KeyFile.readUri(file).isEmpty()) {
      secrets.add(KeyFile.read(file, Kind.CLIENT, Set.of(Kind.DECRYPTION)));
    }
    Path directory = file.resolveSibling("");
    if (Files.exists(Kind.DECRYPTION.resolveFile(directory))) {
      secrets.add(KeyFile.read(Kind.DECRYPTION.resolveFile(directory), Kind.DECRYPTION));
    }
    secrets.addAll(KeyFile.readPreviousKeys(directory, Kind.CLIENT));
    secrets.addAll(KeyFile.readPreviousKeys(directory, Kind.DECRYPTION));
    return secrets.stream().distinct().toList();
  }
}
