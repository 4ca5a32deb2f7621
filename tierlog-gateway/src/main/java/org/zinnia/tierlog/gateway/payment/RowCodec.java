package org.zinnia.tierlog.gateway.payment;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * The keys and values of a {@link RocksKeyTable}. A row's size is independent of its key's length.
 *
 * <pre>
 * key   = section (1) | time in ms (6, only in the dated section) | digest of the key (16)
 * value = stream (2) | sequence (8) | index (8) | digest of the payment (16)
 * </pre>
 */
final class RowCodec {
  private static final byte UNDATED_SECTION = 0;

  /** Message identifiers that look dated. A dated key's look-up thus skips the undated section. */
  private static final byte MESSAGE_SECTION = 1;

  private static final byte DATED_SECTION = 2;
  private static final byte METADATA_SECTION = 3;
  private static final byte SIGNED_SECTION = 4;
  private static final int DATED_PREFIX_BYTES = 1 + Short.BYTES + Integer.BYTES;
  private static final int VALUE_HEADER_BYTES = Short.BYTES + 2 * Long.BYTES;

  static final byte[] FIRST_ROW_KEY = {UNDATED_SECTION};

  /** Follows all rows. */
  static final byte[] SUMMARY_KEY = {METADATA_SECTION, 0};

  static final byte[] WRITE_COUNT_KEY = {METADATA_SECTION, 1};

  static final byte[] FIRST_SIGNED_KEY = {SIGNED_SECTION};

  private RowCodec() {}

  static byte[] encodeSignedKey(SignedKeys bundle) {
    return ByteBuffer.allocate(1 + Short.BYTES + 3 * Long.BYTES)
        .put(SIGNED_SECTION)
        .putShort((short) bundle.stream())
        .putLong(bundle.firstSequence())
        .putLong(bundle.start().logTerm())
        .putLong(bundle.start().sequence())
        .array();
  }

  static byte[] encodeUndatedKey(String key) {
    return appendDigest(new byte[] {UNDATED_SECTION}, key);
  }

  static byte[] encodeMessageKey(String key) {
    return appendDigest(new byte[] {MESSAGE_SECTION}, key);
  }

  static byte[] encodeDatedKey(String key, long timeMs) {
    return appendDigest(encodeTimeBound(timeMs), key);
  }

  /** Returns a key that follows exactly the dated keys below {@code timeMs}. */
  static byte[] encodeTimeBound(long timeMs) {
    return ByteBuffer.allocate(DATED_PREFIX_BYTES)
        .put(DATED_SECTION)
        .putShort((short) (timeMs >>> Integer.SIZE))
        .putInt((int) timeMs)
        .array();
  }

  /** Returns empty unless {@code rowKey} is in the dated section. */
  static OptionalLong decodeTimeMs(byte[] rowKey) {
    ByteBuffer buffer = ByteBuffer.wrap(rowKey);
    return buffer.get() == DATED_SECTION
        ? OptionalLong.of(buffer.getLong() >>> Short.SIZE)
        : OptionalLong.empty();
  }

  static byte[] encodeValue(SavedPayment saved) {
    return ByteBuffer.allocate(VALUE_HEADER_BYTES + saved.digest().getLength())
        .putShort((short) saved.id().stream())
        .putLong(saved.id().sequence())
        .putLong(saved.index())
        .put(saved.digest().asByteBuffer())
        .array();
  }

  static SavedPayment decodeValue(int member, byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return new SavedPayment(
        new InstructionId(member, buffer.getShort(), buffer.getLong()),
        buffer.getLong(),
        Bytes.wrap(value, VALUE_HEADER_BYTES, buffer.remaining()));
  }

  private static byte[] appendDigest(byte[] prefix, String key) {
    return ByteBuffer.allocate(prefix.length + Payment.DIGEST_BYTES)
        .put(prefix)
        .put(Payment.digestBytes(Bytes.encodeUtf8(key)).asByteBuffer())
        .array();
  }
}
