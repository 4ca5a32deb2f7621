package org.zinnia.tierlog.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.zinnia.tierlog.protocol.codec.CodecAssertions.flipBit;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

class NativeEd25519SchemeTest {
  private static final BigInteger FIELD_ORDER =
      BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final Ed25519Scheme SCHEME = new NativeEd25519Scheme();
  private static final Bytes MESSAGE = Bytes.encodeUtf8("message");
  private static final Signer SIGNER = createSigner(0);
  private static final Bytes KEY = SIGNER.getPublicKey();
  private static final Bytes SIGNATURE = SIGNER.sign(MESSAGE);

  private static Signer createSigner(int index) {
    return SCHEME.createSigner(new Hash(0, 0, 0, index).toBytes());
  }

  @Test
  void theFirstVectorOfRfc8032Matches() {
    Signer signer =
        SCHEME.createSigner(
            Bytes.parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"));
    Bytes expected =
        Bytes.parseHex(
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
                + "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
    assertThat(signer.getPublicKey().toHex())
        .isEqualTo("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
    assertThat(signer.sign(Bytes.EMPTY)).isEqualTo(expected);
    assertThat(SCHEME.verify(signer.getPublicKey(), Bytes.EMPTY, expected)).isTrue();
  }

  @Test
  void anyFlippedBitFailsAndLeavesTheVerifierUsable() {
    for (int bit = 0; bit < Ed25519Scheme.SIGNATURE_BYTES * Byte.SIZE; bit++) {
      assertThat(SCHEME.verify(KEY, MESSAGE, flipBit(SIGNATURE, bit))).isFalse();
      assertThat(SCHEME.verify(flipBit(KEY, bit / 2), MESSAGE, SIGNATURE)).isFalse();
      assertThat(SCHEME.verify(KEY, flipBit(MESSAGE, bit / 10), SIGNATURE)).isFalse();
      assertThat(SCHEME.verify(KEY, MESSAGE, SIGNATURE)).isTrue();
    }
  }

  @Test
  void inputOfTheWrongLengthIsRejected() {
    assertThat(SCHEME.verify(KEY.slice(0, 31), MESSAGE, SIGNATURE)).isFalse();
    assertThat(SCHEME.verify(KEY, MESSAGE, Bytes.EMPTY)).isFalse();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SCHEME.createSigner(MESSAGE))
        .withMessageContaining("secret length is 7");
  }

  @Test
  void aSliceIsSignedWithoutItsSurroundings() {
    Bytes slice = Bytes.encodeUtf8("[message]").slice(1, 7);
    assertThat(SIGNER.sign(slice)).isEqualTo(SIGNATURE);
    assertThat(SCHEME.verify(KEY, slice, SIGNATURE)).isTrue();
  }

  /** For a key of order k, (R = identity, S = 0) satisfies the equation for one message in k. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0100000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "0000000000000000000000000000000000000000000000000000000000000080",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"
      })
  void aKeyOfSmallOrderVerifiesNothing(String key) {
    Bytes signature = Bytes.parseHex("01" + "00".repeat(63));
    assertThat(IntStream.range(0, 100))
        .noneMatch(
            index ->
                SCHEME.verify(
                    Bytes.parseHex(key), Bytes.encodeUtf8("message " + index), signature));
  }

  @Test
  void aSignatureWithAnUnreducedScalarIsRejected() {
    BigInteger unreduced = decodeInteger(SIGNATURE.slice(32, 32).toArray()).add(GROUP_ORDER);

    assertThat(SCHEME.verify(KEY, MESSAGE, join(SIGNATURE.slice(0, 32), encodeInteger(unreduced))))
        .isFalse();
  }

  /**
   * RFC 8032 allows two equations, which differ for a key with a component of small order. Replicas
   * that used different ones would disagree on such a member's bundles.
   */
  @Test
  void verificationIsCofactorless() throws GeneralSecurityException {
    // Adding the point of order 2 negates both coordinates.
    BigInteger point = decodeInteger(KEY.toArray());
    BigInteger negatedY = FIELD_ORDER.subtract(point.clearBit(255));
    Bytes mixedKey = encodeInteger(point.testBit(255) ? negatedY : negatedY.setBit(255));
    for (int index = 1; index <= 32; index++) {
      Bytes commitment = createSigner(index).getPublicKey();
      BigInteger challenge =
          decodeInteger(computeSha512(join(commitment, mixedKey, MESSAGE))).mod(GROUP_ORDER);
      BigInteger response =
          deriveScalar(index).add(challenge.multiply(deriveScalar(0))).mod(GROUP_ORDER);

      assertThat(SCHEME.verify(mixedKey, MESSAGE, join(commitment, encodeInteger(response))))
          .isEqualTo(!challenge.testBit(0));
    }
  }

  @Test
  void threadsCanShareSignersAndTheScheme() {
    List<Signer> signers = List.of(SIGNER, createSigner(1));
    assertThat(
            IntStream.range(0, 5000)
                .parallel()
                .allMatch(
                    index -> {
                      Signer signer = signers.get(index % 2);
                      Bytes message = Bytes.encodeUtf8("message " + index);
                      return SCHEME.verify(signer.getPublicKey(), message, signer.sign(message));
                    }))
        .isTrue();
  }

  /** Returns the private scalar of {@code createSigner(index)}. */
  private static BigInteger deriveScalar(int index) throws GeneralSecurityException {
    byte[] digest = computeSha512(new Hash(0, 0, 0, index).toBytes());
    BigInteger scalar = decodeInteger(Arrays.copyOf(digest, 32));
    return scalar.shiftRight(3).shiftLeft(3).clearBit(255).setBit(254);
  }

  private static byte[] computeSha512(Bytes input) throws GeneralSecurityException {
    return MessageDigest.getInstance("SHA-512").digest(input.toArray());
  }

  private static BigInteger decodeInteger(byte[] littleEndian) {
    BigInteger value = BigInteger.ZERO;
    for (int index = littleEndian.length - 1; index >= 0; index--) {
      value = value.shiftLeft(Byte.SIZE).or(BigInteger.valueOf(littleEndian[index] & 0xff));
    }
    return value;
  }

  private static Bytes encodeInteger(BigInteger value) {
    byte[] littleEndian = new byte[32];
    for (int index = 0; index < littleEndian.length; index++) {
      littleEndian[index] = value.shiftRight(Byte.SIZE * index).byteValue();
    }
    return Bytes.wrap(littleEndian);
  }

  private static Bytes join(Bytes... parts) {
    Encoder encoder = new Encoder();
    Arrays.stream(parts).forEach(encoder::writeFixedBytes);
    return encoder.toBytes();
  }
}
