package org.zinnia.tierlog.client.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.util.Optional;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Wraps a content key with HPKE (RFC 9180) for the holder of an Ed25519 key, which is used in its
 * X25519 form.
 */
final class KeyWrapping {
  static final int CONTENT_KEY_BYTES = 16;

  /** The encapsulated key, the encrypted content key and its tag. */
  static final int WRAPPED_KEY_BYTES = 64;

  private static final int X25519_BYTES = 32;
  private static final BigInteger FIELD_PRIME =
      BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final byte[] INFO = "tierlog/1/attachment".getBytes(UTF_8);
  private static final byte[] NO_ASSOCIATED_DATA = {};

  private KeyWrapping() {}

  /** Returns empty for a key of small order, which has no secret. */
  static Optional<Bytes> wrapKey(byte[] contentKey, Bytes recipientKey) {
    HPKE hpke = createHpke();
    try {
      byte[][] ciphertextAndEncapsulation =
          hpke.seal(
              hpke.deserializePublicKey(convertPublicKey(recipientKey)),
              INFO,
              NO_ASSOCIATED_DATA,
              contentKey,
              null,
              null,
              null);
      return Optional.of(
          Bytes.wrap(
              Arrays.concatenate(ciphertextAndEncapsulation[1], ciphertextAndEncapsulation[0])));
    } catch (InvalidCipherTextException | ArithmeticException | IllegalStateException _) {
      return Optional.empty();
    }
  }

  /** Returns empty unless {@code wrappedKey} is valid and for {@code secret}. */
  static Optional<byte[]> unwrapKey(Bytes wrappedKey, Bytes secret) {
    HPKE hpke = createHpke();
    // The scalar of RFC 8032, section 5.1.5. X25519 clamps it in the same way.
    byte[] scalar =
        Arrays.copyOf(Hashing.sha512().hashBytes(secret.toArray()).asBytes(), X25519_BYTES);
    try {
      return Optional.of(
          hpke.open(
              wrappedKey.slice(0, X25519_BYTES).toArray(),
              hpke.deserializePrivateKey(scalar, null),
              INFO,
              NO_ASSOCIATED_DATA,
              wrappedKey.slice(X25519_BYTES, WRAPPED_KEY_BYTES - X25519_BYTES).toArray(),
              null,
              null,
              null));
    } catch (InvalidCipherTextException | IllegalStateException _) {
      return Optional.empty();
    }
  }

  /** The map u = (1 + y) / (1 - y) of RFC 7748, section 4.1. Both encodings are little-endian. */
  private static byte[] convertPublicKey(Bytes recipientKey) {
    BigInteger y = new BigInteger(1, Arrays.reverse(recipientKey.toArray())).clearBit(255);
    BigInteger u =
        BigInteger.ONE
            .add(y)
            .multiply(BigInteger.ONE.subtract(y).modInverse(FIELD_PRIME))
            .mod(FIELD_PRIME);
    return Arrays.reverse(BigIntegers.asUnsignedByteArray(X25519_BYTES, u));
  }

  private static HPKE createHpke() {
    return new HPKE(
        HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
  }
}
