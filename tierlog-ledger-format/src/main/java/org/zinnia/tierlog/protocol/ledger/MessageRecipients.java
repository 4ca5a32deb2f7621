package org.zinnia.tierlog.protocol.ledger;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Reads the recipients of a gateway's encrypted message, which docs/reference/formats.md specifies:
 *
 * <pre>
 * "TLG1M" | timestamp (8) | key length (4) | idempotency key | version (1) | recipient count (1) |
 * recipients, each with a key id first | nonce and ciphertext
 * </pre>
 */
public final class MessageRecipients {
  public static final int ENCRYPTION_VERSION = 1;

  /** A key id is a prefix of a client key. */
  public static final int KEY_ID_BYTES = 4;

  public static final int RECIPIENT_BYTES = KEY_ID_BYTES + 64;

  private static final Bytes PREFIX = Bytes.encodeUtf8("TLG1M");
  private static final int PREFIX_SHIFT = Long.SIZE - Byte.SIZE * PREFIX.getLength();
  private static final long PACKED_PREFIX = new BigInteger(PREFIX.toArray()).longValue();
  private static final int KEY_LENGTH_OFFSET = 13;
  private static final int KEY_OFFSET = KEY_LENGTH_OFFSET + Integer.BYTES;

  private MessageRecipients() {}

  /** Returns whether {@code source} has a message at {@code offset}. It allocates nothing. */
  public static boolean hasMessagePrefix(ByteBuffer source, int offset) {
    for (int i = 0; i < PREFIX.getLength(); i++) {
      if (offset + i == source.limit() || source.get(offset + i) != PREFIX.getByte(i)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@link #excludesKeys} can be true of {@code source} from {@code offset} on. */
  public static boolean mayHaveRecipients(Bytes source, int offset) {
    return source.getLength() - offset >= KEY_OFFSET
        && source.getLong(offset) >>> PREFIX_SHIFT == PACKED_PREFIX;
  }

  /**
   * Returns whether {@code attachment} is a message with a whole list of recipients, none of which
   * has the id of one of {@code clientKeys}.
   */
  public static boolean excludesKeys(Bytes attachment, List<Bytes> clientKeys) {
    int length = attachment.getLength();
    if (!mayHaveRecipients(attachment, 0)) {
      return false;
    }
    int keyLength = attachment.slice(KEY_LENGTH_OFFSET, Integer.BYTES).asByteBuffer().getInt();
    if (keyLength < 0 || keyLength > length - KEY_OFFSET - 2) {
      return false;
    }
    int versionOffset = KEY_OFFSET + keyLength;
    int recipientCount = Byte.toUnsignedInt(attachment.getByte(versionOffset + 1));
    int firstOffset = versionOffset + 2;
    int endOffset = firstOffset + recipientCount * RECIPIENT_BYTES;
    if (attachment.getByte(versionOffset) != ENCRYPTION_VERSION || endOffset > length) {
      return false;
    }
    for (int offset = firstOffset; offset < endOffset; offset += RECIPIENT_BYTES) {
      Bytes keyId = attachment.slice(offset, KEY_ID_BYTES);
      for (Bytes clientKey : clientKeys) {
        if (keyId.equals(clientKey.slice(0, KEY_ID_BYTES))) {
          return false;
        }
      }
    }
    return true;
  }
}
