package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.key.Pkcs11Signer;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.KeyFile.Kind;

/** The keys of a key directory that clients use, while {@link KeyGenerator} changes them. */
final class ClientKeySet {
  private record PreviousKey(Kind kind, Bytes secret) {}

  private final Ed25519Scheme scheme;
  private final List<Bytes> clientKeys = new ArrayList<>();
  private final Map<Kind, Bytes> secrets = new EnumMap<>(Kind.class);
  private final Set<PreviousKey> previousKeys = new HashSet<>();
  private @Nullable String clientKeyUri;
  private @Nullable Bytes encryptionKey;

  ClientKeySet(Ed25519Scheme scheme) {
    this.scheme = scheme;
  }

  /** Takes over the keys of {@code source}. A secret that is kept elsewhere stays absent. */
  void copyKeys(Member source, Path directory) throws IOException {
    clientKeys.addAll(source.clientKeys());
    encryptionKey = source.encryptionKey();
    for (Kind kind : List.of(Kind.CLIENT, Kind.DECRYPTION)) {
      KeyFile.readPreviousKeys(directory, kind)
          .forEach(secret -> previousKeys.add(new PreviousKey(kind, secret)));
      Path file = kind.resolveFile(directory);
      if (Files.exists(file)) {
        Optional<String> uri = kind == Kind.CLIENT ? KeyFile.readUri(file) : Optional.empty();
        if (uri.isPresent()) {
          clientKeyUri = uri.get();
        } else {
          secrets.put(kind, KeyFile.read(file, kind));
        }
      }
    }
  }

  /** Lists a new client key: the one that {@code uri} names, or else a generated one. */
  void addClientKey(@Nullable String uri) throws IOException {
    retireSecret(Kind.CLIENT);
    clientKeyUri = uri;
    Bytes key = uri == null ? generateKey(Kind.CLIENT) : Pkcs11Signer.open(uri).getPublicKey();
    clientKeys.remove(key);
    clientKeys.add(key);
  }

  void replaceDecryptionKey() {
    retireSecret(Kind.DECRYPTION);
    encryptionKey = generateKey(Kind.DECRYPTION);
  }

  void retireEarlierClientKeys() {
    clientKeys.subList(0, clientKeys.size() - 1).clear();
  }

  List<Bytes> getClientKeys() {
    return clientKeys;
  }

  @Nullable Bytes getEncryptionKey() {
    return encryptionKey;
  }

  void writeFiles(Path directory) throws IOException {
    for (Map.Entry<Kind, Bytes> secret : secrets.entrySet()) {
      KeyFile.write(secret.getKey().resolveFile(directory), secret.getKey(), secret.getValue());
    }
    if (clientKeyUri != null) {
      KeyFile.writeUri(Kind.CLIENT.resolveFile(directory), clientKeyUri);
    }
    for (PreviousKey key : previousKeys) {
      KeyFile.writePreviousKey(directory, key.kind(), key.secret());
    }
  }

  private void retireSecret(Kind kind) {
    Bytes secret = secrets.remove(kind);
    if (secret != null) {
      previousKeys.add(new PreviousKey(kind, secret));
    }
  }

  private Bytes generateKey(Kind kind) {
    Bytes secret = KeyGenerator.generateSecret();
    secrets.put(kind, secret);
    return scheme.createSigner(secret).getPublicKey();
  }
}
