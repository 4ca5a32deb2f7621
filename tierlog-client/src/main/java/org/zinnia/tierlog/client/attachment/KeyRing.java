package org.zinnia.tierlog.client.attachment;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;
import org.zinnia.tierlog.protocol.ledger.MessageRecipients;

/**
 * Unwraps content keys with a member's current and retired secrets. Thread-safe.
 *
 * @param <K> what is derived from a content key, and cached
 */
final class KeyRing<K> {
  private static final int KEY_ID_BYTES = MessageRecipients.KEY_ID_BYTES;
  private static final int MAX_CACHED_KEYS = 4096;
  private static final Duration CONTENT_KEY_LIFETIME = Duration.ofHours(1);

  /** Different keys may have the same id. */
  private final ListMultimap<Bytes, Bytes> secretsByKeyId = ArrayListMultimap.create();

  private final LoadingCache<Bytes, Optional<K>> keysByRecipient;

  KeyRing(List<Bytes> secrets, Function<byte[], K> deriveKey) {
    for (Bytes secret : secrets) {
      secretsByKeyId.put(
          new NativeEd25519Scheme().createSigner(secret).getPublicKey().slice(0, KEY_ID_BYTES),
          secret);
    }
    keysByRecipient =
        CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_KEYS)
            .build(CacheLoader.from(recipient -> unwrapKey(recipient).map(deriveKey)));
  }

  /**
   * Returns a cache that reuses a content key for an hour between the same recipients, so that few
   * ciphertexts need public-key operations.
   */
  static <R, V> LoadingCache<R, V> createContentKeyCache(Function<R, V> createKey) {
    return CacheBuilder.newBuilder()
        .maximumSize(MAX_CACHED_KEYS)
        .expireAfterWrite(CONTENT_KEY_LIFETIME)
        .build(CacheLoader.from(createKey::apply));
  }

  /** Returns {@code contentKey} as a recipient's entry, or empty for a key of small order. */
  static Optional<Bytes> encodeRecipient(byte[] contentKey, Bytes recipientKey) {
    return KeyWrapping.wrapKey(contentKey, recipientKey)
        .map(
            wrapped ->
                new Encoder()
                    .writeFixedBytes(recipientKey.slice(0, KEY_ID_BYTES))
                    .writeFixedBytes(wrapped)
                    .toBytes());
  }

  /**
   * Reads a counted list of recipients, and returns the key that a secret unwraps. It tries only
   * the first and the last one with the id of a secret, since each costs a public-key operation and
   * a payer can repeat an id. The other member may have chosen a key with an equal id, but its
   * recipients all precede or all follow the reader's.
   */
  Optional<K> readContentKey(Decoder decoder) {
    List<Bytes> candidates = new ArrayList<>(1);
    for (int count = decoder.readByte(); count > 0; count--) {
      Bytes recipient = decoder.readFixedBytes(MessageRecipients.RECIPIENT_BYTES);
      if (secretsByKeyId.containsKey(recipient.slice(0, KEY_ID_BYTES))) {
        candidates.add(recipient);
      }
    }
    return candidates.isEmpty()
        ? Optional.empty()
        : keysByRecipient
            .getUnchecked(candidates.getFirst().copy())
            .or(() -> keysByRecipient.getUnchecked(candidates.getLast().copy()));
  }

  private Optional<byte[]> unwrapKey(Bytes recipient) {
    Bytes wrapped = recipient.slice(KEY_ID_BYTES, KeyWrapping.WRAPPED_KEY_BYTES);
    return secretsByKeyId.get(recipient.slice(0, KEY_ID_BYTES)).stream()
        .flatMap(secret -> KeyWrapping.unwrapKey(wrapped, secret).stream())
        .findFirst();
  }
}
