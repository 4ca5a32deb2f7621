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
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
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

  /** Bug 17. The public keys of these two secrets start with the same four bytes. */
  @Test
  void decryptsWithEitherOfTwoKeysThatShareAnId() {
    List<Bytes> secrets =
        List.of(FakeCluster.getClientSecret(29165), FakeCluster.getClientSecret(76020));
    List<Bytes> keys =
        secrets.stream()
            .map(secret -> Crypto.createNative().ed25519().createSigner(secret).getPublicKey())
            .toList();
    assertThat(keys.get(0).slice(0, 4)).isEqualTo(keys.get(1).slice(0, 4));
    Configuration first = replaceKey(configuration, 0, keys.get(0));
    Transfer forFirst =
        createTransfer(5, createCipher(0).encryptAttachment(createTransfer(5, MESSAGE), first));
    Transfer forBoth =
        createTransfer(
            5,
            createCipher(0)
                .encryptAttachment(createTransfer(5, MESSAGE), replaceKey(first, 1, keys.get(1))));

    for (Bytes secret : secrets) {
      assertThat(new AttachmentCipher(List.of(secret)).decryptAttachment(forBoth))
          .hasValue(MESSAGE);
    }
    assertThat(new AttachmentCipher(secrets).decryptAttachment(forFirst)).hasValue(MESSAGE);
  }

  /** Bug 17: the member could join before the transfer is ordered. */
  @Test
  void refusesAPayeeThatTheConfigurationLacks() {
    Transfer transfer = new Transfer(new AccountId(0, 0), new AccountId(8, 0), 5, MESSAGE);

    assertThatThrownBy(() -> createCipher(0).encryptAttachment(transfer, configuration))
        .hasMessageContaining("member 8 has no usable client key");
  }

  private static Configuration replaceKey(Configuration current, int member, Bytes key) {
    MemberChange change =
        new MemberChange(member, current.getMember(member).withClientKeys(List.of(key)));
    return current.applyProposal(
        new GovernanceProposal(
            current.number() + 1,
            0,
            List.of(change),
            List.of(),
            current.committeeCount(),
            current.parameters()));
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
