package org.zinnia.tierlog.gateway.payment;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.UInt64AddOperator;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/**
 * The native option objects of a {@link RocksKeyTable}. Write buffers, indexes and Bloom filters
 * share one cache of fixed size. Indexes and filters are partitioned, so that a look-up in a table
 * that has outgrown the cache reads single blocks.
 */
final class RocksSettings implements AutoCloseable {
  private static final long CACHE_BYTES = 256 << 20;

  /** Random keys make an insertion into a larger skip list mostly cache misses. */
  private static final long WRITE_BUFFER_BYTES = 16 << 20;

  /** Most look-ups are of new keys, and each false positive reads a block. */
  private static final int FILTER_BITS_PER_KEY = 10;

  private static final int MAX_OPEN_FILES = 4096;

  static {
    loadNativeLibrary();
  }

  private final LRUCache cache = new LRUCache(CACHE_BYTES);
  private final WriteBufferManager writeBuffers =
      new WriteBufferManager(8 * WRITE_BUFFER_BYTES, cache);
  private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
  private final UInt64AddOperator addOperator = new UInt64AddOperator();
  private final WriteOptions writeOptions = new WriteOptions();
  private final DBOptions databaseOptions =
      new DBOptions()
          .setCreateIfMissing(true)
          .setMaxOpenFiles(MAX_OPEN_FILES)
          .setWriteBufferManager(writeBuffers)
          .setMaxTotalWalSize(4 * WRITE_BUFFER_BYTES)
          .setMaxLogFileSize(1 << 20)
          .setKeepLogFileNum(4);
  private final ColumnFamilyOptions familyOptions =
      new ColumnFamilyOptions()
          .setWriteBufferSize(WRITE_BUFFER_BYTES)
          .setMemtableWholeKeyFiltering(true)
          .setMemtablePrefixBloomSizeRatio(0.03)
          .setMergeOperator(addOperator)
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
          .setTableFormatConfig(
              new BlockBasedTableConfig()
                  .setBlockCache(cache)
                  .setFilterPolicy(filter)
                  .setPartitionFilters(true)
                  .setCacheIndexAndFilterBlocks(true)
                  .setPinL0FilterAndIndexBlocksInCache(true)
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

  /** Adds to {@code otherFamilies} each column family except the default one. */
  RocksDB openDatabase(Path directory, List<ColumnFamilyHandle> otherFamilies)
      throws RocksDBException {
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    descriptors.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions));
    try (Options options = new Options()) {
      for (byte[] name : RocksDB.listColumnFamilies(options, directory.toString())) {
        if (!Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY)) {
          descriptors.add(new ColumnFamilyDescriptor(name, familyOptions));
        }
      }
    }
    List<ColumnFamilyHandle> families = new ArrayList<>();
    RocksDB database = RocksDB.open(databaseOptions, directory.toString(), descriptors, families);
    otherFamilies.addAll(families.subList(1, families.size()));
    return database;
  }

  WriteOptions getWriteOptions() {
    return writeOptions;
  }

  @Override
  public void close() {
    List.of(familyOptions, databaseOptions, writeOptions, addOperator, filter, writeBuffers, cache)
        .forEach(AbstractNativeReference::close);
  }
}
