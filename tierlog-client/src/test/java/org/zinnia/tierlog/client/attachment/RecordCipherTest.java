package org.zinnia.tierlog.client.attachment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.attachment.RecordCipher.Plaintext;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.MessageRecipients;
import org.zinnia.tierlog.protocol.ledger.Transfer;

class RecordCipherTest {
  private static final int UNKNOWN_MEMBER = 99;
  private static final Plaintext PAYMENT =
      new Plaintext(createRecord('P', 1, Bytes.encodeUtf8("salary")), "CN=payroll");

  private static Configuration configuration;

  @BeforeAll
  static void createConfiguration() throws Exception {
    try (FakeCluster cluster = new FakeCluster()) {
      configuration = Configuration.createFirst(cluster.getGenesis());
    }
  }

  @Test
  void thePayerReadsEverythingThePayeeAllButTheCallerAndOthersNothing() {
    Bytes encrypted = encryptRecord(PAYMENT, 1);

    assertThat(new String(encrypted.toArray(), ISO_8859_1))
        .doesNotContain("invoice", "salary", "payroll");
    assertThat(createCipher(0).decryptRecord(encrypted)).hasValue(PAYMENT);
    assertThat(createCipher(1).decryptRecord(encrypted))
        .hasValue(new Plaintext(PAYMENT.instruction(), null));
    assertThat(createCipher(2).decryptRecord(encrypted)).isEmpty();
  }

  @Test
  void equalRecordsDifferAndCallersOfSimilarLengthGiveOneSize() {
    RecordCipher cipher = createCipher(0);
    Bytes first = cipher.encryptRecord(PAYMENT, 0, 1, configuration);

    assertThat(cipher.encryptRecord(PAYMENT, 0, 1, configuration)).isNotEqualTo(first);
    assertThat(encryptRecord(new Plaintext(PAYMENT.instruction(), "UID:0"), 1).getLength())
        .isEqualTo(first.getLength());
  }

  @Test
  void neverReturnsOtherContentForATruncatedOrChangedRecord() {
    Bytes encrypted = encryptRecord(PAYMENT, 1);
    RecordCipher cipher = createCipher(0);
    for (int offset = 0; offset < encrypted.getLength(); offset++) {
      byte[] changed = encrypted.toArray();
      Arrays.fill(changed, offset, offset + 1, (byte) (changed[offset] ^ 1));
      for (Bytes damaged : List.of(encrypted.slice(0, offset), Bytes.wrap(changed))) {
        assertThat(cipher.decryptRecord(damaged))
            .isIn(
                Optional.empty(), Optional.of(PAYMENT), Optional.of(new Plaintext(damaged, null)));
      }
    }
  }

  @Test
  void aCopyInAnotherTransferDoesNotDecrypt() {
    Transfer original = Transfer.parse(encryptRecord(PAYMENT, 1));
    Transfer copy = new Transfer(new AccountId(2, 0), original.payee(), 5, original.attachment());

    assertThat(createCipher(1).decryptRecord(copy.toBytes())).isEmpty();
  }

  @Test
  void theLedgerStillSeesTheRecipientsOfAMessage() {
    Bytes message =
        new AttachmentCipher(List.of())
            .encryptAttachment(createTransfer(1, Bytes.encodeUtf8("<Document/>")), configuration);
    Plaintext plain = new Plaintext(createRecord('M', 1, message), null);
    Bytes encrypted = encryptRecord(plain, 1);

    assertThat(isRefusedByLedger(encrypted, 1)).isFalse();
    assertThat(isRefusedByLedger(encrypted, 2)).isTrue();
    assertThat(createCipher(1).decryptRecord(encrypted)).hasValue(plain);
  }

  @Test
  void anAttachmentForAMemberThatJoinsLaterCannotSettle() {
    Plaintext plain = new Plaintext(createRecord('P', UNKNOWN_MEMBER, Bytes.encodeUtf8("x")), null);
    Plaintext bare = new Plaintext(createRecord('P', UNKNOWN_MEMBER, Bytes.EMPTY), null);
    Bytes encrypted = encryptRecord(plain, UNKNOWN_MEMBER);

    assertThat(isRefusedByLedger(encrypted, 1)).isTrue();
    assertThat(isRefusedByLedger(encryptRecord(bare, UNKNOWN_MEMBER), 1)).isFalse();
    assertThat(createCipher(0).decryptRecord(encrypted)).hasValue(plain);
  }

  @Test
  void encryptsTheAttachmentOfATransferWithoutAKey() {
    Transfer plain = createTransfer(1, Bytes.encodeUtf8("salary"));
    Bytes encrypted = createCipher(0).encryptAttachment(plain, configuration).toBytes();

    assertThat(createCipher(1).decryptRecord(encrypted))
        .hasValue(new Plaintext(plain.toBytes(), null));
    assertThat(createCipher(2).decryptRecord(encrypted)).isEmpty();
  }

  private static boolean isRefusedByLedger(Bytes record, int payee) {
    return MessageRecipients.excludesKeys(
        Transfer.parse(record).attachment(), configuration.getMember(payee).listRecipientKeys());
  }

  private static Bytes encryptRecord(Plaintext plaintext, int payee) {
    return new RecordCipher(List.of()).encryptRecord(plaintext, 0, payee, configuration);
  }

  private static RecordCipher createCipher(int member) {
    return new RecordCipher(List.of(FakeCluster.getClientSecret(member)));
  }

  private static Bytes createRecord(char kind, int payee, Bytes attachment) {
    return createTransfer(
            payee,
            new Encoder()
                .writeFixedBytes(Bytes.encodeUtf8("TLG1" + kind))
                .writeLong(1)
                .writeString("invoice-1")
                .writeFixedBytes(attachment)
                .toBytes())
        .toBytes();
  }

  private static Transfer createTransfer(int payee, Bytes attachment) {
    return new Transfer(new AccountId(0, 0), new AccountId(payee, 0), 5, attachment);
  }
}
