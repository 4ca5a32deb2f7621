package org.zinnia.tierlog.gateway.payment;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Makes the rejection of a pacs.008 transaction final: after it, no writer accepts a payment whose
 * {@link Payment#rejectionId} is {@code id}. The transaction's own key stays free for a correction.
 *
 * @param reasonCode as in a pacs.002
 */
public record RejectionRecord(Bytes id, String reasonCode) implements KeyedRecord, Encodable {
  public static final int ID_BYTES = 16;

  /** Equals the digest of no payment. */
  static final Bytes DIGEST = Payment.digestBytes(Bytes.EMPTY);

  /** No caller's key has a backslash. */
  private static final String KEY_PREFIX = "\\";

  private static final int MAX_CODE_BYTES = 4;

  public RejectionRecord {
    Checks.checkRange("size of id in bytes", id.getLength(), ID_BYTES, ID_BYTES);
  }

  public static RejectionRecord decode(Decoder decoder) {
    return new RejectionRecord(
        decoder.readFixedBytes(ID_BYTES), decoder.readString(MAX_CODE_BYTES));
  }

  public static boolean isRejectionKey(String key) {
    return key.startsWith(KEY_PREFIX);
  }

  static String formatKey(Bytes id) {
    return KEY_PREFIX + HexFormat.of().formatHex(id.toArray());
  }

  @Override
  public String idempotencyKey() {
    return formatKey(id);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeFixedBytes(id).writeString(reasonCode);
  }

  @Override
  public boolean matchesApplication(@Nullable Hash jarSha256) {
    return true;
  }
}
