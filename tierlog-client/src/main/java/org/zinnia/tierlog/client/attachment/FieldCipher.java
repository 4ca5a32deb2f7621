package org.zinnia.tierlog.client.attachment;

import com.google.common.cache.LoadingCache;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Encrypts the field of a record that {@link RecordCipher} hides. The signer's member gets a root
 * key, from which a private and a shared key are derived, and other readers get only the shared
 * one. So both parts need one wrapped key for each member. Thread-safe.
 *
 * <pre>
 * field = version (1) | count (1) | own recipients | count (1) | other recipients | nonce (12) |
 *         length (4) | private ciphertext | shared ciphertext
 * </pre>
 */
final class FieldCipher {
  /** No idempotency key starts with this byte. */
  static final int VERSION = 2;

  /** The public keys of the signer's member, and of those who may read the shared part. */
  record Readers(List<Bytes> ownKeys, List<Bytes> otherKeys) {}

  /** {@code privatePart} is empty if there is none, or if the reader is another member. */
  record Plaintext(Bytes privatePart, Bytes sharedPart) {}

  private record OwnKeys(AesGcmKey privateKey, AesGcmKey sharedKey) {
    static OwnKeys deriveFrom(byte[] rootKey) {
      return new OwnKeys(deriveKey(rootKey, "private"), deriveKey(rootKey, "shared"));
    }
  }

  /** {@code header} is the field up to its nonce. */
  private record ContentKeys(OwnKeys keys, Bytes header, boolean hasOtherRecipient) {}

  private final LoadingCache<Readers, ContentKeys> contentKeys =
      KeyRing.createContentKeyCache(FieldCipher::createContentKeys);
  private final KeyRing<OwnKeys> ownKeys;
  private final KeyRing<AesGcmKey> sharedKeys;

  FieldCipher(List<Bytes> secrets) {
    ownKeys = new KeyRing<>(secrets, OwnKeys::deriveFrom);
    sharedKeys = new KeyRing<>(secrets, AesGcmKey::new);
  }

  /** Returns false if each of the other keys has small order, and so no secret. */
  boolean hasOtherRecipient(Readers readers) {
    return contentKeys.getUnchecked(readers).hasOtherRecipient();
  }

  Bytes encryptField(Plaintext plaintext, Readers readers, Bytes associatedData) {
    ContentKeys content = contentKeys.getUnchecked(readers);
    Bytes nonce = Bytes.wrap(AesGcmKey.generateBytes(AesGcmKey.NONCE_BYTES));
    Bytes privatePart =
        plaintext.privatePart().isEmpty()
            ? Bytes.EMPTY
            : content
                .keys()
                .privateKey()
                .encryptBytes(nonce, associatedData, plaintext.privatePart());
    Bytes sharedPart =
        content.keys().sharedKey().encryptBytes(nonce, associatedData, plaintext.sharedPart());
    return new Encoder(
            content.header().getLength()
                + AesGcmKey.NONCE_BYTES
                + Integer.BYTES
                + privatePart.getLength()
                + sharedPart.getLength())
        .writeFixedBytes(content.header())
        .writeFixedBytes(nonce)
        .writeBytes(privatePart)
        .writeFixedBytes(sharedPart)
        .toBytes();
  }

  /** Returns empty if {@code field} is invalid, or is not encrypted for one of the secrets. */
  Optional<Plaintext> decryptField(Bytes field, Bytes associatedData) {
    Decoder decoder = new Decoder(field);
    try {
      if (decoder.readByte() != VERSION) {
        return Optional.empty();
      }
      OwnKeys own = ownKeys.readContentKey(decoder).orElse(null);
      Optional<AesGcmKey> other = sharedKeys.readContentKey(decoder);
      AesGcmKey sharedKey = own != null ? own.sharedKey() : other.orElse(null);
      if (sharedKey == null) {
        return Optional.empty();
      }
      Bytes nonce = decoder.readFixedBytes(AesGcmKey.NONCE_BYTES);
      Bytes privatePart = decoder.readBytes(field.getLength());
      Bytes sharedPart = decoder.readFixedBytes(field.getLength() - decoder.getOffset());
      return Optional.of(
          new Plaintext(
              own == null || privatePart.isEmpty()
                  ? Bytes.EMPTY
                  : Bytes.wrap(own.privateKey().decryptBytes(nonce, associatedData, privatePart)),
              Bytes.wrap(sharedKey.decryptBytes(nonce, associatedData, sharedPart))));
    } catch (DecodeException | GeneralSecurityException _) {
      return Optional.empty();
    }
  }

  private static ContentKeys createContentKeys(Readers readers) {
    byte[] rootKey = AesGcmKey.generateBytes(KeyWrapping.CONTENT_KEY_BYTES);
    OwnKeys keys = OwnKeys.deriveFrom(rootKey);
    Encoder header = new Encoder().writeByte(VERSION);
    writeRecipients(header, rootKey, readers.ownKeys());
    int otherCount = writeRecipients(header, keys.sharedKey().getEncoded(), readers.otherKeys());
    return new ContentKeys(keys, header.toBytes(), otherCount > 0);
  }

  /** Returns the number of recipients. */
  private static int writeRecipients(Encoder encoder, byte[] contentKey, List<Bytes> publicKeys) {
    List<Bytes> recipients =
        publicKeys.stream()
            .flatMap(publicKey -> KeyRing.encodeRecipient(contentKey, publicKey).stream())
            .toList();
    encoder.writeByte(recipients.size());
    recipients.forEach(encoder::writeFixedBytes);
    return recipients.size();
  }

  private static AesGcmKey deriveKey(byte[] rootKey, String label) {
    byte[] digest =
        Hashing.hmacSha256(rootKey)
            .hashString("tierlog/1/record/" + label, StandardCharsets.US_ASCII)
            .asBytes();
    return new AesGcmKey(Arrays.copyOf(digest, KeyWrapping.CONTENT_KEY_BYTES));
  }
}
