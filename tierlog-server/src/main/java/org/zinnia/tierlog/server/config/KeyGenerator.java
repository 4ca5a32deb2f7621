package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.cluster.GovernanceKey;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptor;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.KeyFile.Kind;
import org.zinnia.tierlog.protocol.crypto.Passphrase;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * Creates key directories. One holds a member's private keys and the signed descriptor of their
 * public halves, and its keys never change: an update makes a new directory. Thread-safe.
 */
public final class KeyGenerator {
  /**
   * RFC 5280's value for "no expiry". A certificate is valid for as long as the genesis pins it.
   */
  private static final Instant NO_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

  private static final SecureRandom RANDOM = new SecureRandom();

  private KeyGenerator() {}

  /** Returns the public descriptor's file in a key directory. */
  public static Path resolveDescriptorFile(Path keyDirectory) {
    return keyDirectory.resolve("member.json");
  }

  /** Creates a key directory, which must be missing or empty, with new keys of every kind. */
  public static Member generateMember(MemberProfile profile, Path keyDirectory, Crypto crypto)
      throws IOException {
    return generateMember(profile, ProtocolVersion.LATEST, null, keyDirectory, crypto);
  }

  /**
   * Creates a key directory with the kinds of key that {@code protocolVersion} has.
   *
   * @param clientKeyUri a PKCS #11 key that takes the place of a generated client key, or null
   */
  public static Member generateMember(
      MemberProfile profile,
      int protocolVersion,
      @Nullable String clientKeyUri,
      Path keyDirectory,
      Crypto crypto)
      throws IOException {
    Map<Kind, Bytes> secrets = new EnumMap<>(Kind.class);
    secrets.put(Kind.VOTE, generateSecret());
    secrets.put(Kind.REPLY, generateSecret());
    Bytes certificate = generateTlsIdentity(profile, secrets);
    ClientKeySet clientKeys = new ClientKeySet(crypto.ed25519());
    if (protocolVersion >= ProtocolVersion.ENCRYPTION_KEYS) {
      clientKeys.replaceDecryptionKey();
    }
    clientKeys.addClientKey(clientKeyUri);
    return writeKeyDirectory(keyDirectory, profile, secrets, certificate, clientKeys, crypto);
  }

  /**
   * Creates the successor of {@code sourceDirectory}, which stays unchanged. Keys that are not
   * rotated are copied, except for a client key that is kept elsewhere. Earlier client and
   * decryption keys are copied too, since nothing else decrypts the messages of their time. A new
   * client host needs a new TLS key, since the certificate names the host.
   */
  public static Member updateMember(
      Path sourceDirectory,
      MemberProfile profile,
      Set<KeyChange> changes,
      Path keyDirectory,
      Crypto crypto)
      throws IOException {
    return updateMember(sourceDirectory, profile, changes, null, keyDirectory, crypto);
  }

  /** Does the same, but an added client key is the PKCS #11 key {@code clientKeyUri}, if given. */
  public static Member updateMember(
      Path sourceDirectory,
      MemberProfile profile,
      Set<KeyChange> changes,
      @Nullable String clientKeyUri,
      Path keyDirectory,
      Crypto crypto)
      throws IOException {
    Member source =
        MemberDescriptorFile.read(resolveDescriptorFile(sourceDirectory), crypto.bls()).member();
    checkPassphrase(sourceDirectory);
    boolean rotatesReplicaKeys = changes.contains(KeyChange.ROTATE_REPLICA_KEYS);
    Map<Kind, Bytes> secrets = new EnumMap<>(Kind.class);
    for (Kind kind : List.of(Kind.VOTE, Kind.REPLY)) {
      secrets.put(kind, rotatesReplicaKeys ? generateSecret() : readKey(sourceDirectory, kind));
    }
    Bytes certificate = source.tlsCertificate();
    if (rotatesReplicaKeys
        || !profile.clientAddress().host().equals(source.clientAddress().host())) {
      certificate = generateTlsIdentity(profile, secrets);
    } else {
      secrets.put(Kind.TLS, readKey(sourceDirectory, Kind.TLS));
    }
    ClientKeySet clientKeys = new ClientKeySet(crypto.ed25519());
    clientKeys.copyKeys(source, sourceDirectory);
    Kind decryptingKind = source.encryptionKey() == null ? Kind.CLIENT : Kind.DECRYPTION;
    if (changes.contains(KeyChange.ROTATE_DECRYPTION_KEY)) {
      checkKeyExists(sourceDirectory, decryptingKind, changes);
      clientKeys.replaceDecryptionKey();
    }
    if (changes.contains(KeyChange.ADD_CLIENT_KEY)) {
      checkKeyExists(sourceDirectory, Kind.CLIENT, changes);
      Checks.checkArgument(
          clientKeyUri == null || source.encryptionKey() != null,
          "the member has no decryption key, and a key in an HSM cannot decrypt. First run keygen with only --rotate decryption, restart the gateways with that key, and have that proposal ordered");
      clientKeys.addClientKey(clientKeyUri);
    }
    if (changes.contains(KeyChange.RETIRE_CLIENT_KEYS)) {
      clientKeys.retireEarlierClientKeys();
    }
    return writeKeyDirectory(keyDirectory, profile, secrets, certificate, clientKeys, crypto);
  }

  /** A rotation may read no earlier key, and would then replace encrypted keys by plain ones. */
  private static void checkPassphrase(Path sourceDirectory) throws IOException {
    if (Passphrase.readConfigured() != null) {
      return;
    }
    for (Kind kind : Kind.values()) {
      Path file = kind.resolveFile(sourceDirectory);
      Checks.checkArgument(
          !Files.isReadable(file) || !KeyFile.isEncrypted(file),
          "key file %s is encrypted: set %s to the file with its passphrase, so that the new keys are encrypted too",
          file,
          Passphrase.FILE_VARIABLE);
    }
  }

  /** Returns the public key's file in the directory of a governance key. */
  public static Path resolvePublicGovernanceKeyFile(Path directory) {
    return directory.resolve("governance.json");
  }

  /** Creates a directory, which must be missing or empty, with a new governance key. */
  public static void generateGovernanceKey(Path directory, Crypto crypto) throws IOException {
    Bytes secret = generateSecret();
    createEmptyDirectory(directory);
    KeyFile.write(Kind.GOVERNANCE.resolveFile(directory), Kind.GOVERNANCE, secret);
    GovernanceKey.FORMAT.write(
        resolvePublicGovernanceKeyFile(directory),
        GovernanceKey.deriveFromSecret(secret, crypto.bls()));
    SmallFiles.syncParentDirectory(directory);
  }

  /** The descriptor is written last, so that no published key lacks its secret after a crash. */
  private static Member writeKeyDirectory(
      Path keyDirectory,
      MemberProfile profile,
      Map<Kind, Bytes> secrets,
      Bytes certificate,
      ClientKeySet clientKeys,
      Crypto crypto)
      throws IOException {
    Bytes voteSecret = Objects.requireNonNull(secrets.get(Kind.VOTE));
    Signer voteSigner = crypto.bls().createSigner(voteSecret);
    Member member =
        new Member(
            profile.name(),
            profile.region(),
            profile.peerAddress(),
            profile.clientAddress(),
            voteSigner.getPublicKey(),
            crypto.bls().provePossession(voteSecret),
            crypto
                .ed25519()
                .createSigner(Objects.requireNonNull(secrets.get(Kind.REPLY)))
                .getPublicKey(),
            certificate,
            clientKeys.getClientKeys(),
            profile.accountCount(),
            profile.openingBalance(),
            profile.governanceKey(),
            clientKeys.getEncryptionKey());
    MemberDescriptor descriptor = MemberDescriptor.sign(member, voteSigner);
    createEmptyDirectory(keyDirectory);
    for (Map.Entry<Kind, Bytes> secret : secrets.entrySet()) {
      KeyFile.write(secret.getKey().resolveFile(keyDirectory), secret.getKey(), secret.getValue());
    }
    clientKeys.writeFiles(keyDirectory);
    // This also syncs the names of the keys.
    MemberDescriptorFile.write(resolveDescriptorFile(keyDirectory), descriptor);
    SmallFiles.syncParentDirectory(keyDirectory);
    return member;
  }

  private static void createEmptyDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    try (Stream<Path> files = Files.list(directory)) {
      Optional<Path> file = files.findAny();
      if (file.isPresent()) {
        throw new FileAlreadyExistsException(file.get().toString());
      }
    }
  }

  private static Bytes readKey(Path keyDirectory, Kind kind) throws IOException {
    return KeyFile.read(kind.resolveFile(keyDirectory), kind);
  }

  private static void checkKeyExists(Path keyDirectory, Kind kind, Set<KeyChange> changes) {
    Checks.checkArgument(
        changes.contains(KeyChange.REPLACE_LOST_KEYS)
            || Files.exists(kind.resolveFile(keyDirectory)),
        "%s is missing, and may be the only key that decrypts some of the member's messages. Copy it there before the rotation; if it is lost, add --replace-lost-keys",
        kind.resolveFile(keyDirectory));
  }

  /** Adds the private key to {@code secrets}, and returns the certificate. */
  private static Bytes generateTlsIdentity(MemberProfile profile, Map<Kind, Bytes> secrets)
      throws IOException {
    KeyPair keys = generateTlsKeys();
    secrets.put(Kind.TLS, Bytes.wrap(keys.getPrivate().getEncoded()));
    return createCertificate(profile, keys);
  }

  static Bytes generateSecret() {
    byte[] secret = new byte[Signer.SECRET_BYTES];
    RANDOM.nextBytes(secret);
    return Bytes.wrap(secret);
  }

  private static KeyPair generateTlsKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform provides P-256", e);
    }
  }

  /** The alternative name lets a stock gRPC client use the certificate as its trust root. */
  private static Bytes createCertificate(MemberProfile profile, KeyPair keys) throws IOException {
    X500Name name = new X500NameBuilder().addRDN(BCStyle.CN, "tierlog replica").build();
    String host = profile.clientAddress().host();
    int hostType = IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    try {
      return Bytes.wrap(
          new JcaX509v3CertificateBuilder(
                  name,
                  new BigInteger(127, RANDOM),
                  Date.from(Instant.EPOCH),
                  Date.from(NO_EXPIRY),
                  name,
                  keys.getPublic())
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(new GeneralName(hostType, host)))
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
              .getEncoded());
    } catch (OperatorCreationException e) {
      throw new AssertionError("every Java platform provides SHA256withECDSA", e);
    }
  }
}
