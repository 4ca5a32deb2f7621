package org.zinnia.tierlog.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.protocol.codec.CodecAssertions.flipBit;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

class CachingEd25519SchemeTest implements Ed25519Scheme {
  private static final Ed25519Scheme NATIVE = new NativeEd25519Scheme();
  private static final Signer SIGNER = NATIVE.createSigner(Hash.ZERO.toBytes());
  private static final Bytes KEY = SIGNER.getPublicKey();
  private static final Bytes MESSAGE = Bytes.encodeUtf8("message");
  private static final Bytes SIGNATURE = SIGNER.sign(MESSAGE);

  private final Ed25519Scheme cache = new CachingEd25519Scheme(this);
  private int verificationCount;

  @Test
  void repeatedSignatureIsVerifiedOnce() {
    assertThat(cache.verify(KEY, MESSAGE, SIGNATURE)).isTrue();
    assertThat(cache.verify(KEY, MESSAGE, SIGNATURE)).isTrue();

    assertThat(verificationCount).isOne();
  }

  @Test
  void cachedSignatureMakesNoOtherInputValid() {
    assertThat(cache.verify(KEY, MESSAGE, SIGNATURE)).isTrue();
    Bytes longSignature =
        new Encoder().writeFixedBytes(SIGNATURE).writeFixedBytes(MESSAGE.slice(0, 1)).toBytes();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(cache.verify(flipBit(KEY, 9), MESSAGE, SIGNATURE)).isFalse();
      assertThat(cache.verify(KEY, flipBit(MESSAGE, 9), SIGNATURE)).isFalse();
      assertThat(cache.verify(KEY, MESSAGE, flipBit(SIGNATURE, 9))).isFalse();
      assertThat(cache.verify(KEY, MESSAGE.slice(1, 6), longSignature)).isFalse();
    }
  }

  @Override
  public Signer createSigner(Bytes secret) {
    return NATIVE.createSigner(secret);
  }

  @Override
  public boolean verify(Bytes publicKey, Bytes message, Bytes signature) {
    verificationCount++;
    return NATIVE.verify(publicKey, message, signature);
  }
}
