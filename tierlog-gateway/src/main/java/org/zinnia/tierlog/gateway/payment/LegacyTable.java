package org.zinnia.tierlog.gateway.payment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;

/**
 * Reads a key table of release 0.3.0. That release forgot keys, so its table cannot be continued.
 * It stays in its column families during the rebuild, as the only copy of a lost block's keys.
 */
public final class LegacyTable {
  static final byte[] SUMMARY_KEY = "summary".getBytes(US_ASCII);

  private final RocksDB database;
  private final List<ColumnFamilyHandle> families;
  private final Map<Long, Long> nextSequences;
  private final long rowCount;
  private final long cutoffMs;
  private final Optional<TableAnchor> anchor;

  /** The summaries of 0.1.0 and 0.2.0 end before the retention, the cutoff and the anchor. */
  LegacyTable(RocksDB database, List<ColumnFamilyHandle> families, byte[] summary) {
    this.database = database;
    this.families = families;
    Decoder decoder = new Decoder(Bytes.wrap(summary));
    decoder.readString(TableSummary.MAX_OWNER_BYTES);
    nextSequences = TableSummary.decodeMap(decoder);
    rowCount = TableSummary.decodeMap(decoder).values().stream().mapToLong(Long::longValue).sum();
    if (decoder.hasRemaining()) {
      decoder.skipBytes(Long.BYTES);
      cutoffMs = decoder.readLong();
      anchor = decoder.readList(1, TableAnchor::decode).stream().findAny();
    } else {
      cutoffMs = Long.MAX_VALUE;
      anchor = Optional.empty();
    }
  }

  /** Releases before 0.3.0 wrote the member's number in the digits of the host's locale. */
  static String parseOwner(byte[] summary) {
    return Pattern.compile("\\p{Nd}")
        .matcher(new Decoder(Bytes.wrap(summary)).readString(TableSummary.MAX_OWNER_BYTES))
        .replaceAll(digit -> Integer.toString(Integer.parseInt(digit.group())));
  }

  long getNextSequence(int stream) {
    return nextSequences.getOrDefault((long) stream, 0L);
  }

  /** Returns a block time from which the table has forgotten no key. */
  long getCutoffMs() {
    return cutoffMs;
  }

  Optional<TableAnchor> getAnchor() {
    return anchor;
  }

  /** Returns the rows from {@code firstId} until {@code endSequence}, by sequence. */
  NavigableMap<Long, KeyTable.Row> scanRows(InstructionId firstId, long endSequence) {
    NavigableMap<Long, KeyTable.Row> rows = new TreeMap<>();
    long scannedCount = 0;
    for (ColumnFamilyHandle family : families) {
      try (RocksIterator iterator = database.newIterator(family)) {
        for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
          scannedCount++;
          SavedPayment saved = RowCodec.decodeValue(firstId.member(), iterator.value());
          long sequence = saved.id().sequence();
          if (saved.id().stream() == firstId.stream()
              && sequence >= firstId.sequence()
              && sequence < endSequence) {
            rows.put(sequence, convertRow(new String(iterator.key(), US_ASCII), saved));
          }
        }
        iterator.status();
      } catch (RocksDBException e) {
        throw new IllegalStateException("cannot read the previous key table: " + e.getMessage(), e);
      }
    }
    Checks.checkState(
        scannedCount == rowCount,
        "the previous key table has %d rows, and its summary states %d",
        scannedCount,
        rowCount);
    return rows;
  }

  /** A message that was not decrypted has a payment's digest, so no row is taken for dated. */
  private static KeyTable.Row convertRow(String key, SavedPayment saved) {
    Bytes digest = saved.digest();
    return new KeyTable.Row(
        key,
        digest.getLength() > Payment.DIGEST_BYTES
            ? new SavedPayment(saved.id(), saved.index(), Payment.digestBytes(digest))
            : saved,
        true);
  }
}
