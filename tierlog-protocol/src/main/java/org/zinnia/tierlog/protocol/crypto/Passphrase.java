package org.zinnia.tierlog.protocol.crypto;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Encrypts the secrets of key files with AES-256-GCM, under a key from PBKDF2-HMAC-SHA256. A
 * ciphertext is the salt, the nonce, the encrypted secret and the tag. Thread-safe.
 */
public final class Passphrase {
  /** The environment variable that names the passphrase's file. */
  public static final String FILE_VARIABLE = "TIERLOG_PASSPHRASE_FILE";

  /** Takes the place of {@link #FILE_VARIABLE}, which a test cannot set in its own process. */
  public static final ScopedValue<String> FILE = ScopedValue.newInstance();

  private static final int MIN_LENGTH = 12;
  private static final int MAX_FILE_BYTES = 1024;
  private static final int ITERATION_COUNT = 600_000;
  private static final int KEY_BITS = 256;
  private static final int SALT_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final int HEADER_BYTES = SALT_BYTES + NONCE_BYTES;

  /**
   * The files that one process writes share it, so reading a key directory takes one derivation.
   */
  private static final Bytes SALT = generateBytes(SALT_BYTES);

  private static final LoadingCache<Derivation, SecretKey> KEYS =
      CacheBuilder.newBuilder().maximumSize(16).build(CacheLoader.from(Passphrase::deriveKey));

  private record Derivation(String text, Bytes salt) {}

  private final String text;

  private Passphrase(String text) {
    this.text = text;
  }

  /** Reads a file with one line of text. White space around it is not part of the passphrase. */
  public static Passphrase read(Path file) throws IOException {
    String text = SmallFiles.readText(file, "passphrase file", MAX_FILE_BYTES).strip();
    Checks.checkArgument(
        text.length() >= MIN_LENGTH && text.lines().count() == 1 && text.indexOf('\uFFFD') < 0,
        "passphrase file %s is invalid, expected one line of at least %d characters in UTF-8",
        file,
        MIN_LENGTH);
    return new Passphrase(text);
  }

  /** Returns the passphrase that {@link #FILE_VARIABLE} names, or null if that is not set. */
  public static @Nullable Passphrase readConfigured() throws IOException {
    String file = FILE.isBound() ? FILE.get() : System.getenv(FILE_VARIABLE);
    return file == null ? null : read(Path.of(file));
  }

  /** {@code label} is authenticated, and must be the same for the decryption. */
  Bytes encryptSecret(Bytes secret, String label) {
    Bytes header =
        new Encoder().writeFixedBytes(SALT).writeFixedBytes(generateBytes(NONCE_BYTES)).toBytes();
    try {
      byte[] body = createCipher(Cipher.ENCRYPT_MODE, header, label).doFinal(secret.toArray());
      return new Encoder().writeFixedBytes(header).writeFixedBytes(Bytes.wrap(body)).toBytes();
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform provides AES-GCM", e);
    }
  }

  /** Returns empty if {@code ciphertext} is damaged, or is for another passphrase or label. */
  Optional<Bytes> decryptSecret(Bytes ciphertext, String label) {
    if (ciphertext.getLength() < HEADER_BYTES + TAG_BYTES) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          Bytes.wrap(
              createCipher(Cipher.DECRYPT_MODE, ciphertext, label)
                  .doFinal(
                      ciphertext.toArray(), HEADER_BYTES, ciphertext.getLength() - HEADER_BYTES)));
    } catch (AEADBadTagException _) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform provides AES-GCM", e);
    }
  }

  private Cipher createCipher(int mode, Bytes header, String label)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        KEYS.getUnchecked(new Derivation(text, header.slice(0, SALT_BYTES))),
        new GCMParameterSpec(TAG_BYTES * Byte.SIZE, header.toArray(), SALT_BYTES, NONCE_BYTES));
    cipher.updateAAD(Bytes.encodeUtf8(label).toArray());
    return cipher;
  }

  private static SecretKey deriveKey(Derivation input) {
    PBEKeySpec spec =
        new PBEKeySpec(
            input.text().toCharArray(), input.salt().toArray(), ITERATION_COUNT, KEY_BITS);
    try {
      return new SecretKeySpec(
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(spec).getEncoded(),
          "AES");
    } catch (GeneralSecurityException e) {
      throw new AssertionError("the JDK provides PBKDF2WithHmacSHA256", e);
    }
  }

  private static Bytes generateBytes(int count) {
    byte[] bytes = new byte[count];
    new SecureRandom().nextBytes(bytes);
    return Bytes.wrap(bytes);
  }
}
