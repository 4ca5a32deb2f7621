package org.zinnia.tierlog.client.attachment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;

class KeyRingTest {
  private static final int RECIPIENT_COUNT = 255;

  /** Bug 1703. Every recipient has the reader's key id, and only one is valid. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, false", "253, false", "254, true"})
  void unwrapsOnlyTheFirstAndTheLastRecipientWithItsKeyId(int validIndex, boolean isUnwrapped) {
    Bytes secret = FakeCluster.getClientSecret(1);
    Bytes publicKey = new NativeEd25519Scheme().createSigner(secret).getPublicKey();
    byte[] contentKey = AesGcmKey.generateBytes(KeyWrapping.CONTENT_KEY_BYTES);
    Bytes valid = KeyRing.encodeRecipient(contentKey, publicKey).orElseThrow();
    byte[] invalid = valid.toArray();
    invalid[invalid.length - 1] ^= 1;
    Encoder recipients = new Encoder().writeByte(RECIPIENT_COUNT);
    for (int index = 0; index < RECIPIENT_COUNT; index++) {
      recipients.writeFixedBytes(index == validIndex ? valid : Bytes.wrap(invalid));
    }

    var unwrapped =
        new KeyRing<>(List.of(secret), Bytes::wrap)
            .readContentKey(new Decoder(recipients.toBytes()));

    assertThat(unwrapped.orElse(null)).isEqualTo(isUnwrapped ? Bytes.wrap(contentKey) : null);
  }
}
