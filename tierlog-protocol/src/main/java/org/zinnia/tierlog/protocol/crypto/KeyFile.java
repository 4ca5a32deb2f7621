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
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * A private key in a file that only its owner can access. The file has one line: {@code
 * tierlog-key/1 <kind> <secret in hexadecimal>}. No error message quotes the secret.
 */
public final class KeyFile {
  private static final String PREFIX = "tierlog-key/1";
  private static final String PREVIOUS_CLIENT_KEY_PREFIX = "previous-client-";
  private static final int MAX_FILE_BYTES = 1024;
  private static final Pattern LINE =
      Pattern.compile(
          "\\s*" + PREFIX + " +(vote|reply|client|tls|governance) +((?:\\p{XDigit}{2})+)\\s*");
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
    GOVERNANCE;

    /** Returns this key's file in a member's key directory, such as {@code client.key}. */
    public Path resolveFile(Path keyDirectory) {
      return keyDirectory.resolve(getLabel() + ".key");
    }

    private String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private KeyFile() {}

  /** Returns the secrets of the earlier client keys that a key directory holds. */
  public static List<Bytes> readPreviousClientKeys(Path keyDirectory) throws IOException {
    List<Bytes> secrets = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(keyDirectory, PREVIOUS_CLIENT_KEY_PREFIX + "*.key")) {
      for (Path file : ImmutableList.sortedCopyOf(files)) {
        secrets.add(read(file, Kind.CLIENT));
      }
    }
    return secrets;
  }

  /**
   * Adds the secrets of earlier client keys to a new key directory. Each name has a hash of its
   * key, so a copy to another directory overwrites no other key.
   */
  public static void writePreviousClientKeys(Path keyDirectory, List<Bytes> secrets)
      throws IOException {
    for (Bytes secret : Set.copyOf(secrets)) {
      String keyId = Hash.compute(secret).toHex().substring(0, 16);
      write(keyDirectory.resolve(PREVIOUS_CLIENT_KEY_PREFIX + keyId + ".key"), Kind.CLIENT, secret);
    }
  }

  /** Creates the file with mode 600 and syncs it. It never replaces an existing key. */
  public static void write(Path file, Kind kind, Bytes secret) throws IOException {
    SmallFiles.createFile(
        file,
        PREFIX + " " + kind.getLabel() + " " + secret.toHex() + "\n",
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /**
   * Returns the secret. The caller must not log it.
   *
   * @throws IllegalArgumentException if other users can access the file, or it holds no such key
   */
  public static Bytes read(Path file, Kind kind) throws IOException {
    Checks.checkArgument(
        !Files.isDirectory(file),
        "key file %s is a directory, expected a file such as %s",
        file,
        kind.resolveFile(file));
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
    Checks.checkArgument(
        OWNER_PERMISSIONS.containsAll(permissions),
        "key file %s has permissions %s, expected access by its owner only (chmod 600)",
        file,
        PosixFilePermissions.toString(permissions));
    Matcher line = LINE.matcher(SmallFiles.readText(file, "key file", MAX_FILE_BYTES));
    Checks.checkArgument(
        line.matches(),
        "key file %s is malformed, expected \"%s %s <hexadecimal>\"",
        file,
        PREFIX,
        kind.getLabel());
    Checks.checkArgument(
        line.group(1).equals(kind.getLabel()),
        "key file %s holds a %s key, expected a %s key",
        file,
        line.group(1),
        kind.getLabel());
    Bytes secret = Bytes.parseHex(line.group(2));
    Checks.checkArgument(
        kind == Kind.TLS || secret.getLength() == Signer.SECRET_BYTES,
        "key file %s holds %d bytes, expected %d",
        file,
        secret.getLength(),
        Signer.SECRET_BYTES);
    return secret;
  }
}
