package org.zinnia.tierlog.gateway.payment;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/**
 * The native option objects of a {@link RocksKeyTable}. Write buffers and indexes share one cache
 * of fixed size. Bloom filters stay outside it, at two bytes for each retained key: nearly every
 * look-up is of a new key and probes every level of every generation, so filters must never be
 * evicted.
 */
final class RocksSettings implements AutoCloseable {
  private static final long CACHE_BYTES = 256 << 20;

  /** Random keys make an insertion into a larger skip list mostly cache misses. */
  private static final long WRITE_BUFFER_BYTES = 16 << 20;

  /** Most look-ups are of new keys, and each false positive reads a block. */
  private static final int FILTER_BITS_PER_KEY = 16;

  static {
    loadNativeLibrary();
  }

  private final LRUCache cache = new LRUCache(CACHE_BYTES);
  private final WriteBufferManager writeBuffers =
      new WriteBufferManager(8 * WRITE_BUFFER_BYTES, cache);
  private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
  private final WriteOptions writeOptions = new WriteOptions();
  private final DBOptions databaseOptions =
      new DBOptions()
          .setCreateIfMissing(true)
          // Even without the write-ahead log, next sequences are then never ahead of their rows.
          .setAtomicFlush(true)
          .setWriteBufferManager(writeBuffers)
          .setMaxTotalWalSize(4 * WRITE_BUFFER_BYTES)
          .setMaxLogFileSize(1 << 20)
          .setKeepLogFileNum(4);
  private final ColumnFamilyOptions familyOptions =
      new ColumnFamilyOptions()
          .setWriteBufferSize(WRITE_BUFFER_BYTES)
          .setMemtableWholeKeyFiltering(true)
          .setMemtablePrefixBloomSizeRatio(0.03)
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setTableFormatConfig(
              new BlockBasedTableConfig()
                  .setBlockCache(cache)
                  .setFilterPolicy(filter)
                  .setIndexType(IndexType.kTwoLevelIndexSearch));

  /** Deletes the extracted library once it is mapped, so that a killed process leaves no file. */
  private static void loadNativeLibrary() {
    try {
      Path directory = Files.createTempDirectory("tierlog-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      MoreFiles.deleteRecursively(directory);
      RocksDB.loadLibrary();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot load RocksDB's native library", e);
    }
  }

  DBOptions getDatabaseOptions() {
    return databaseOptions;
  }

  ColumnFamilyOptions getFamilyOptions() {
    return familyOptions;
  }

  WriteOptions getWriteOptions() {
    return writeOptions;
  }

  @Override
  public void close() {
    List.of(familyOptions, databaseOptions, writeOptions, filter, writeBuffers, cache)
        .forEach(AbstractNativeReference::close);
  }
}
