package org.zinnia.tierlog.gateway.payment;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;

/**
 * The {@link SignedKeys} of a {@link RocksKeyTable} whose records the table does not cover yet. No
 * checkpoint has them. Not thread-safe.
 */
final class SignedKeyRows {
  private final Map<Integer, List<SignedKeys>> bundlesByStream = new HashMap<>();

  void loadBundles(RocksDB database) throws RocksDBException {
    try (RocksIterator cursor = database.newIterator()) {
      for (cursor.seek(RowCodec.FIRST_SIGNED_KEY);
          cursor.isValid() && cursor.key()[0] == RowCodec.FIRST_SIGNED_KEY[0];
          cursor.next()) {
        SignedKeys bundle = Decoder.decodeAll(Bytes.wrap(cursor.value()), SignedKeys::decode);
        getBundles(bundle.stream()).add(bundle);
      }
      cursor.status();
    }
  }

  /** Returns the bundles of {@code stream} by their first sequence. */
  List<SignedKeys> listBundles(int stream) {
    return getBundles(stream).stream()
        .sorted(Comparator.comparingLong(SignedKeys::firstSequence))
        .toList();
  }

  void addBundle(WriteBatch batch, SignedKeys bundle) throws RocksDBException {
    getBundles(bundle.stream()).add(bundle);
    batch.put(RowCodec.encodeSignedKey(bundle), bundle.toBytes().toArray());
  }

  /**
   * Removes the bundles of {@code stream} that end at or below {@code nextSequence}, and have no
   * record in {@code gap}.
   */
  void removeBundles(WriteBatch batch, int stream, long nextSequence, Optional<KeyGap> gap)
      throws RocksDBException {
    for (var bundles = getBundles(stream).iterator(); bundles.hasNext(); ) {
      SignedKeys bundle = bundles.next();
      if (bundle.getEndSequence() <= nextSequence
          && gap.stream().allMatch(skipped -> skipped.listRangesOf(bundle).isEmpty())) {
        batch.delete(RowCodec.encodeSignedKey(bundle));
        bundles.remove();
      }
    }
  }

  void removeAllBundles(WriteBatch batch) throws RocksDBException {
    for (int stream : bundlesByStream.keySet()) {
      removeBundles(batch, stream, Long.MAX_VALUE, Optional.empty());
    }
  }

  private List<SignedKeys> getBundles(int stream) {
    return bundlesByStream.computeIfAbsent(stream, _ -> new ArrayList<>());
  }
}
