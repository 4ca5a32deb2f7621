package org.zinnia.tierlog.client.attachment;

import com.google.common.cache.LoadingCache;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.MessageRecipients;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * Compresses a transfer's attachment, and encrypts it for the {@link
 * org.zinnia.tierlog.protocol.cluster.Member#listRecipientKeys recipient keys} of the payer's and
 * the payee's members. Each attachment carries its wrapped content key, which is reused for an hour
 * between the same keys, so that few attachments need public-key operations. Thread-safe.
 */
public final class AttachmentCipher {
  private static final int VERSION = MessageRecipients.ENCRYPTION_VERSION;

  /** {@code recipients} holds {@code key}, wrapped once for each of {@code recipientKeys}. */
  private record ContentKey(AesGcmKey key, Bytes recipients, List<Bytes> recipientKeys) {}

  private final LoadingCache<List<Bytes>, ContentKey> contentKeysByRecipientKeys =
      KeyRing.createContentKeyCache(AttachmentCipher::createContentKey);
  private final KeyRing<AesGcmKey> keyRing;

  /** {@code secrets}, current or retired, are needed only to decrypt. */
  public AttachmentCipher(List<Bytes> secrets) {
    keyRing = new KeyRing<>(secrets, AesGcmKey::new);
  }

  /**
   * Returns the attachment of {@code transfer}, encrypted for the keys in {@code configuration}.
   *
   * @throws IllegalArgumentException unless {@link #canEncryptFor} its payee
   */
  public Bytes encryptAttachment(Transfer transfer, Configuration configuration) {
    Checks.checkArgument(
        canEncryptFor(transfer, configuration),
        "the payee's member %d has no usable client key in configuration %d",
        transfer.payee().member(),
        configuration.number());
    ContentKey content = getContentKey(transfer, configuration);
    Bytes nonce = Bytes.wrap(AesGcmKey.generateBytes(AesGcmKey.NONCE_BYTES));
    Bytes compressed = Bytes.wrap(AttachmentCompression.compressBytes(transfer.attachment()));
    return new Encoder()
        .writeByte(VERSION)
        .writeByte(content.recipientKeys().size())
        .writeFixedBytes(content.recipients())
        .writeFixedBytes(nonce)
        .writeFixedBytes(
            content.key().encryptBytes(nonce, encodeAssociatedData(transfer), compressed))
        .toBytes();
  }

  /**
   * Returns false if {@code transfer} could settle although its payee cannot decrypt it, as when
   * that member joins later. A removed member receives nothing.
   */
  public boolean canEncryptFor(Transfer transfer, Configuration configuration) {
    int payee = transfer.payee().member();
    return configuration.isRemoved(payee)
        || (configuration.isActive(payee)
            && !Collections.disjoint(
                getContentKey(transfer, configuration).recipientKeys(),
                configuration.getMember(payee).listRecipientKeys()));
  }

  /** Returns empty if the attachment is invalid, or is not encrypted for one of the secrets. */
  public Optional<Bytes> decryptAttachment(Transfer transfer) {
    Decoder decoder = new Decoder(transfer.attachment());
    try {
      Optional<AesGcmKey> key =
          decoder.readByte() == VERSION ? keyRing.readContentKey(decoder) : Optional.empty();
      if (key.isEmpty()) {
        return Optional.empty();
      }
      Bytes nonce = decoder.readFixedBytes(AesGcmKey.NONCE_BYTES);
      Bytes ciphertext =
          decoder.readFixedBytes(transfer.attachment().getLength() - decoder.getOffset());
      return Optional.of(
          AttachmentCompression.decompressBytes(
              key.get().decryptBytes(nonce, encodeAssociatedData(transfer), ciphertext)));
    } catch (DecodeException | GeneralSecurityException | DataFormatException _) {
      return Optional.empty();
    }
  }

  private ContentKey getContentKey(Transfer transfer, Configuration configuration) {
    return contentKeysByRecipientKeys.getUnchecked(
        Stream.of(transfer.payer().member(), transfer.payee().member())
            .distinct()
            .filter(configuration::isActive)
            .flatMap(member -> configuration.getMember(member).listRecipientKeys().stream())
            .toList());
  }

  private static ContentKey createContentKey(List<Bytes> recipientKeys) {
    byte[] key = AesGcmKey.generateBytes(KeyWrapping.CONTENT_KEY_BYTES);
    Encoder recipients = new Encoder();
    List<Bytes> usableKeys = new ArrayList<>();
    for (Bytes recipientKey : recipientKeys) {
      KeyRing.encodeRecipient(key, recipientKey)
          .ifPresent(
              recipient -> {
                recipients.writeFixedBytes(recipient);
                usableKeys.add(recipientKey);
              });
    }
    return new ContentKey(new AesGcmKey(key), recipients.toBytes(), usableKeys);
  }

  /** Binds the accounts and the amount, so that a copy in another transfer does not decrypt. */
  private static Bytes encodeAssociatedData(Transfer transfer) {
    return new Encoder()
        .write(transfer.payer())
        .write(transfer.payee())
        .writeLong(transfer.amount())
        .toBytes();
  }
}
