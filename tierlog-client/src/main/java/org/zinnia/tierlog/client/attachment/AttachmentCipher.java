package org.zinnia.tierlog.client.attachment;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;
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
  private static final int KEY_ID_BYTES = MessageRecipients.KEY_ID_BYTES;
  private static final int RECIPIENT_BYTES = MessageRecipients.RECIPIENT_BYTES;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final int MAX_CACHED_KEYS = 4096;
  private static final Duration CONTENT_KEY_LIFETIME = Duration.ofHours(1);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final ThreadLocal<Cipher> AES_GCM =
      ThreadLocal.withInitial(AttachmentCipher::createCipher);

  /** {@code recipients} holds {@code key}, wrapped once for each of {@code recipientKeys}. */
  private record ContentKey(SecretKey key, Bytes recipients, List<Bytes> recipientKeys) {}

  /** Different keys may have the same id. */
  private final ListMultimap<Bytes, Bytes> secretsByKeyId = ArrayListMultimap.create();

  private final LoadingCache<List<Bytes>, ContentKey> contentKeysByRecipientKeys =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_KEYS)
          .expireAfterWrite(CONTENT_KEY_LIFETIME)
          .build(CacheLoader.from(AttachmentCipher::createContentKey));
  private final LoadingCache<Bytes, Optional<SecretKey>> keysByRecipient =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_KEYS)
          .build(CacheLoader.from(this::unwrapKey));

  /** {@code secrets}, current or retired, are needed only to decrypt. */
  public AttachmentCipher(List<Bytes> secrets) {
    for (Bytes secret : secrets) {
      secretsByKeyId.put(
          new NativeEd25519Scheme().createSigner(secret).getPublicKey().slice(0, KEY_ID_BYTES),
          secret);
    }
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
    Bytes nonce = Bytes.wrap(generateBytes(NONCE_BYTES));
    byte[] compressed = AttachmentCompression.compressBytes(transfer.attachment());
    try {
      byte[] ciphertext =
          initializeCipher(Cipher.ENCRYPT_MODE, content.key(), nonce, transfer).doFinal(compressed);
      return new Encoder()
          .writeByte(VERSION)
          .writeByte(content.recipients().getLength() / RECIPIENT_BYTES)
          .writeFixedBytes(content.recipients())
          .writeFixedBytes(nonce)
          .writeFixedBytes(Bytes.wrap(ciphertext))
          .toBytes();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt " + compressed.length + " bytes", e);
    }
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
      Optional<SecretKey> key =
          decoder.readByte() == VERSION ? readContentKey(decoder) : Optional.empty();
      if (key.isEmpty()) {
        return Optional.empty();
      }
      Cipher cipher =
          initializeCipher(
              Cipher.DECRYPT_MODE, key.get(), decoder.readFixedBytes(NONCE_BYTES), transfer);
      Bytes ciphertext =
          decoder.readFixedBytes(transfer.attachment().getLength() - decoder.getOffset());
      return Optional.of(
          AttachmentCompression.decompressBytes(cipher.doFinal(ciphertext.toArray())));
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

  private Optional<SecretKey> readContentKey(Decoder decoder) {
    Optional<SecretKey> key = Optional.empty();
    for (int count = decoder.readByte(); count > 0; count--) {
      Bytes recipient = decoder.readFixedBytes(RECIPIENT_BYTES);
      if (key.isEmpty() && secretsByKeyId.containsKey(recipient.slice(0, KEY_ID_BYTES))) {
        key = keysByRecipient.getUnchecked(recipient.copy());
      }
    }
    return key;
  }

  private Optional<SecretKey> unwrapKey(Bytes recipient) {
    Bytes wrapped = recipient.slice(KEY_ID_BYTES, KeyWrapping.WRAPPED_KEY_BYTES);
    return secretsByKeyId.get(recipient.slice(0, KEY_ID_BYTES)).stream()
        .flatMap(secret -> KeyWrapping.unwrapKey(wrapped, secret).stream())
        .findFirst()
        .map(key -> new SecretKeySpec(key, "AES"));
  }

  private static ContentKey createContentKey(List<Bytes> recipientKeys) {
    byte[] key = generateBytes(KeyWrapping.CONTENT_KEY_BYTES);
    Encoder recipients = new Encoder();
    List<Bytes> usableKeys = new ArrayList<>();
    for (Bytes recipientKey : recipientKeys) {
      KeyWrapping.wrapKey(key, recipientKey)
          .ifPresent(
              wrapped -> {
                recipients
                    .writeFixedBytes(recipientKey.slice(0, KEY_ID_BYTES))
                    .writeFixedBytes(wrapped);
                usableKeys.add(recipientKey);
              });
    }
    return new ContentKey(new SecretKeySpec(key, "AES"), recipients.toBytes(), usableKeys);
  }

  /** Binds the accounts and the amount, so that a copy in another transfer does not decrypt. */
  private static Cipher initializeCipher(int mode, SecretKey key, Bytes nonce, Transfer transfer)
      throws GeneralSecurityException {
    Cipher cipher = AES_GCM.get();
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.toArray()));
    cipher.updateAAD(
        new Encoder()
            .write(transfer.payer())
            .write(transfer.payee())
            .writeLong(transfer.amount())
            .toBytes()
            .toArray());
    return cipher;
  }

  private static byte[] generateBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  private static Cipher createCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform provides AES-GCM", e);
    }
  }
}
