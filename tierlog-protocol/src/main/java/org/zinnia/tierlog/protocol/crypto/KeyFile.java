package org.zinnia.tierlog.protocol.crypto;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * A private key in a file that only its owner can access. The file has one line: {@code
 * tierlog-key/1 <kind> <secret in hexadecimal>}, the same with {@code tierlog-key/2} and a {@link
 * Passphrase}'s ciphertext, or the PKCS #11 URI of a client key. No error message quotes the
 * secret.
 */
public final class KeyFile {
  private static final String PLAIN_PREFIX = "tierlog-key/1";
  private static final String ENCRYPTED_PREFIX = "tierlog-key/2";
  private static final String URI_SCHEME = "pkcs11:";
  private static final int MAX_FILE_BYTES = 1024;
  private static final Pattern LINE =
      Pattern.compile(
          "(tierlog-key/[12]) +(vote|reply|client|decryption|tls|governance) +((?:\\p{XDigit}{2})+)");
  private static final Set<PosixFilePermission> OWNER_PERMISSIONS =
      PosixFilePermissions.fromString("rwx------");

  /** What a key is for. The file records it, so that one key cannot be loaded as another. */
  public enum Kind {
    /** The secret of a replica's BLS key. */
    VOTE,
    /** The secret of a replica's Ed25519 key. */
    REPLY,
    /** The secret of an Ed25519 key that signs a member's bundles. */
    CLIENT,
    /** A replica's P-256 key, in PKCS #8. */
    TLS,
    /** The secret of the BLS key that approves proposals. It belongs on no replica. */
    GOVERNANCE,
    /** The secret of the key that decrypts a member's messages. It signs nothing. */
    DECRYPTION;

    /** Returns this key's file in a member's key directory, such as {@code client.key}. */
    public Path resolveFile(Path keyDirectory) {
      return keyDirectory.resolve(getLabel() + ".key");
    }

    private String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** {@code data} is the secret or its ciphertext. */
  private record Content(Kind kind, boolean isEncrypted, Bytes data) {}

  private KeyFile() {}

  /** Returns the secrets of the earlier keys of {@code kind} that a key directory holds. */
  public static List<Bytes> readPreviousKeys(Path keyDirectory, Kind kind) throws IOException {
    List<Bytes> secrets = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(keyDirectory, "previous-" + kind.getLabel() + "-*.key")) {
      for (Path file : ImmutableList.sortedCopyOf(files)) {
        secrets.add(read(file, kind));
      }
    }
    return secrets;
  }

  /**
   * Adds the secret of an earlier key to a new key directory. The name has a hash of the key, so a
   * copy to another directory overwrites no other key.
   */
  public static void writePreviousKey(Path keyDirectory, Kind kind, Bytes secret)
      throws IOException {
    String keyId = Hash.compute(secret).toHex().substring(0, 16);
    write(
        keyDirectory.resolve("previous-%s-%s.key".formatted(kind.getLabel(), keyId)), kind, secret);
  }

  /**
   * Creates the file with mode 600 and syncs it. It is encrypted if a passphrase is {@link
   * Passphrase#readConfigured configured}. It never replaces an existing key.
   */
  public static void write(Path file, Kind kind, Bytes secret) throws IOException {
    createFile(file, formatLine(kind, secret, Passphrase.readConfigured()));
  }

  /** Creates the file of a client key that is in a hardware security module. */
  public static void writeUri(Path file, String uri) throws IOException {
    createFile(file, uri + "\n");
  }

  /** Returns the PKCS #11 URI that the file holds in place of a secret, if any. */
  public static Optional<String> readUri(Path file) throws IOException {
    return Optional.of(readLine(file, Kind.CLIENT))
        .filter(line -> line.regionMatches(true, 0, URI_SCHEME, 0, URI_SCHEME.length()));
  }

  /** Returns whether {@code file} holds an encrypted secret. */
  public static boolean isEncrypted(Path file) throws IOException {
    return readLine(file, Kind.CLIENT).startsWith(ENCRYPTED_PREFIX);
  }

  /**
   * Returns the secret of a key of {@code kind} or of one of {@code otherKinds}. The caller must
   * not log it.
   *
   * @throws IllegalArgumentException if other users can access the file, it holds no such key, or
   *     the configured passphrase does not decrypt it
   */
  public static Bytes read(Path file, Kind kind, Set<Kind> otherKinds) throws IOException {
    Content content = readContent(file, kind);
    Checks.checkArgument(
        content.kind() == kind || otherKinds.contains(content.kind()),
        "key file %s holds a %s key, expected a %s key",
        file,
        content.kind().getLabel(),
        kind.getLabel());
    Passphrase passphrase = content.isEncrypted() ? Passphrase.readConfigured() : null;
    return extractSecret(file, content, Stream.ofNullable(passphrase).toList());
  }

  /** Like {@link #read(Path, Kind, Set)}, for one kind. */
  public static Bytes read(Path file, Kind kind) throws IOException {
    return read(file, kind, Set.of());
  }

  /**
   * Returns the content of {@code file} under {@code passphrase}. The file may be plain, or be
   * encrypted with either passphrase, so that an interrupted change can be repeated.
   */
  public static String encryptContent(
      Path file, Passphrase passphrase, @Nullable Passphrase oldPassphrase) throws IOException {
    Content content = readContent(file, Kind.CLIENT);
    Bytes secret =
        extractSecret(
            file,
            content,
            Stream.concat(Stream.ofNullable(oldPassphrase), Stream.of(passphrase)).toList());
    return formatLine(content.kind(), secret, passphrase);
  }

  private static String formatLine(Kind kind, Bytes secret, @Nullable Passphrase passphrase) {
    return passphrase == null
        ? PLAIN_PREFIX + " " + kind.getLabel() + " " + secret.toHex() + "\n"
        : ENCRYPTED_PREFIX
            + " "
            + kind.getLabel()
            + " "
            + passphrase.encryptSecret(secret, kind.getLabel()).toHex()
            + "\n";
  }

  private static void createFile(Path file, String text) throws IOException {
    SmallFiles.createFile(
        file,
        text,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** {@code exampleKind} only completes the error messages. */
  private static String readLine(Path file, Kind exampleKind) throws IOException {
    Checks.checkArgument(
        !Files.isDirectory(file),
        "key file %s is a directory, expected a file such as %s",
        file,
        exampleKind.resolveFile(file));
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
    Checks.checkArgument(
        OWNER_PERMISSIONS.containsAll(permissions),
        "key file %s has permissions %s, expected access by its owner only (chmod 600)",
        file,
        PosixFilePermissions.toString(permissions));
    return SmallFiles.readText(file, "key file", MAX_FILE_BYTES).strip();
  }

  private static Content readContent(Path file, Kind exampleKind) throws IOException {
    Matcher line = LINE.matcher(readLine(file, exampleKind));
    Checks.checkArgument(
        line.matches(),
        "key file %s is malformed, expected \"%s %s <hexadecimal>\"",
        file,
        PLAIN_PREFIX,
        exampleKind.getLabel());
    return new Content(
        Kind.valueOf(line.group(2).toUpperCase(Locale.ROOT)),
        line.group(1).equals(ENCRYPTED_PREFIX),
        Bytes.parseHex(line.group(3)));
  }

  private static Bytes extractSecret(Path file, Content content, List<Passphrase> passphrases) {
    Bytes secret = content.data();
    if (content.isEncrypted()) {
      Checks.checkArgument(
          !passphrases.isEmpty(),
          "key file %s is encrypted: set %s to the file with its passphrase",
          file,
          Passphrase.FILE_VARIABLE);
      secret =
          passphrases.stream()
              .flatMap(
                  passphrase ->
                      passphrase.decryptSecret(content.data(), content.kind().getLabel()).stream())
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "cannot decrypt key file "
                              + file
                              + ": the passphrase is wrong, or the file is damaged"));
    }
    Checks.checkArgument(
        content.kind() == Kind.TLS || secret.getLength() == Signer.SECRET_BYTES,
        "key file %s holds %d bytes, expected %d",
        file,
        secret.getLength(),
        Signer.SECRET_BYTES);
    return secret;
  }
}
