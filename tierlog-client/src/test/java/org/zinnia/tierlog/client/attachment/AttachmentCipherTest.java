package org.zinnia.tierlog.client.attachment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

class AttachmentCipherTest {
  private static final Bytes MESSAGE = Bytes.encodeUtf8("<Dbtr><Nm>Customer</Nm></Dbtr>");

  private static Configuration configuration;

  @BeforeAll
  static void createConfiguration() throws Exception {
    try (FakeCluster cluster = new FakeCluster()) {
      configuration =
          Epoch.createFirst(cluster.getGenesis(), Crypto.createNative()).getConfiguration();
    }
  }

  @Test
  void decryptsOnlyForThePayersAndThePayeesMembersInTheSameTransfer() {
    Bytes encrypted = encryptMessage(MESSAGE);

    assertThat(createCipher(0).decryptAttachment(createTransfer(5, encrypted))).hasValue(MESSAGE);
    assertThat(createCipher(1).decryptAttachment(createTransfer(5, encrypted))).hasValue(MESSAGE);
    assertThat(createCipher(2).decryptAttachment(createTransfer(5, encrypted))).isEmpty();
    assertThat(createCipher(1).decryptAttachment(createTransfer(6, encrypted))).isEmpty();
  }

  @Test
  void neverReturnsAnotherMessageForATruncatedOrChangedAttachment() {
    Bytes encrypted = encryptMessage(MESSAGE);
    AttachmentCipher cipher = createCipher(1);
    for (int offset = 0; offset < encrypted.getLength(); offset++) {
      byte[] changed = encrypted.toArray();
      Arrays.fill(changed, offset, Math.min(offset + 32, changed.length), (byte) 0);

      assertThat(cipher.decryptAttachment(createTransfer(5, encrypted.slice(0, offset)))).isEmpty();
      assertThat(cipher.decryptAttachment(createTransfer(5, Bytes.wrap(changed))))
          .isIn(Optional.empty(), Optional.of(MESSAGE));
    }
  }

  @Test
  void padsARepetitiveMessageAndRefusesOneThatExpandsFurther() throws Exception {
    Bytes zeros = Bytes.wrap(new byte[1000 * AttachmentCompression.MAX_EXPANSION]);
    byte[] compressed = AttachmentCompression.compressBytes(zeros);

    assertThat(compressed).hasSize(1000);
    assertThat(AttachmentCompression.decompressBytes(compressed)).isEqualTo(zeros);
    assertThatThrownBy(() -> AttachmentCompression.decompressBytes(Arrays.copyOf(compressed, 999)))
        .hasMessageContaining("expands more than");
    assertThatThrownBy(() -> AttachmentCompression.decompressBytes(Arrays.copyOf(compressed, 2)))
        .hasMessageContaining("truncated");
  }

  @Test
  void keepsTheDictionaryThatStoredAttachmentsNeed() {
    assertThat(Hashing.sha256().hashBytes(AttachmentCompression.DICTIONARY))
        .hasToString("46d5299159b28e094f0579c9612fba3fb844c9198a70d538c12f7efca632cfbf");
  }

  private static Bytes encryptMessage(Bytes message) {
    return new AttachmentCipher(List.of())
        .encryptAttachment(createTransfer(5, message), configuration);
  }

  private static AttachmentCipher createCipher(int member) {
    return new AttachmentCipher(List.of(FakeCluster.getClientSecret(member)));
  }

  private static Transfer createTransfer(long amount, Bytes attachment) {
    return new Transfer(new AccountId(0, 0), new AccountId(1, 0), amount, attachment);
  }
}
