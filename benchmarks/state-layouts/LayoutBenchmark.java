import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Prototypes of authenticated layouts for 100 million rows. Each is a complete tree that is updated
 * in place and keeps no old version, so its cost is a lower bound for a real store.
 *
 * <p>Usage: java -cp rocksdbjni.jar LayoutBenchmark.java accounts|keys LAYOUT ARITY ROWS_PER_LEAF
 * [DIRECTORY]. An operation updates an account of 7 bytes, or inserts a row of 21 bytes.
 */
public class LayoutBenchmark {
  static final int ROW_COUNT = 100_000_000;
  static final byte[] BUFFER = new byte[8192];
  static MessageDigest digest;
  static long compressionCount;
  static long allocatedBytes;
  static long sink;

  interface Layout {
    void applyBlock(int[] rows) throws Exception;
  }

  static MemorySegment allocateMemory(long byteCount) {
    allocatedBytes += byteCount;
    return Arena.global().allocate(byteCount, 64);
  }

  static void hashBuffer(int length, MemorySegment target, long index) throws Exception {
    digest.update(BUFFER, 0, length + 1);
    digest.digest(BUFFER, 0, 32);
    MemorySegment.copy(BUFFER, 0, target, ValueLayout.JAVA_BYTE, 32 * index, 32);
    compressionCount += (length + 1 + 9 + 63) / 64;
  }

  static void hashRange(MemorySegment source, long offset, int length, MemorySegment target, long index)
      throws Exception {
    MemorySegment.copy(source, ValueLayout.JAVA_BYTE, offset, BUFFER, 1, length);
    hashBuffer(length, target, index);
  }

  /** Loads the ranges of the next 16 indexes with overlapping cache misses. */
  static void prefetchRanges(MemorySegment memory, int[] indexes, int start, int length) {
    for (int next = start; start % 16 == 0 && next < Math.min(start + 16, indexes.length); next++) {
      for (int offset = 0; offset < length; offset += 64) {
        sink += memory.get(ValueLayout.JAVA_BYTE, (long) indexes[next] * length + offset);
      }
    }
  }

  static int[] listParents(int[] sorted, int arity) {
    int[] parents = new int[sorted.length];
    int count = 0;
    for (int index : sorted) {
      if (count == 0 || parents[count - 1] != index / arity) {
        parents[count++] = index / arity;
      }
    }
    return Arrays.copyOf(parents, count);
  }

  /** With {@code isJellyfish}, a node stores only its children and hashes them as a binary tree. */
  record HashTree(MemorySegment[] levels, int arity, boolean isJellyfish) {
    static HashTree create(long leafCount, int arity, boolean isJellyfish) {
      var levels = new java.util.ArrayList<MemorySegment>();
      for (long count = leafCount; ; count = Math.ceilDiv(count, arity)) {
        levels.add(allocateMemory(32 * (count + arity)));
        if (count == 1) {
          return new HashTree(levels.toArray(MemorySegment[]::new), arity, isJellyfish);
        }
      }
    }

    void updatePaths(int[] dirty) throws Exception {
      for (int level = 1; level < levels.length; level++) {
        dirty = listParents(dirty, arity);
        for (int next = 0; next < dirty.length; next++) {
          prefetchRanges(levels[level - 1], dirty, next, 32 * arity);
          long offset = 32L * arity * dirty[next];
          for (int pair = 0; pair < (isJellyfish ? arity - 1 : 1); pair++) {
            hashRange(levels[level - 1], offset + pair * 32L, isJellyfish ? 64 : 32 * arity, levels[level], dirty[next]);
          }
        }
      }
    }
  }

  static Layout createBuckets(int rowBytes, int arity, int leafRows, boolean isJellyfish) {
    int leafBytes = rowBytes * leafRows;
    long leafCount = Math.ceilDiv(ROW_COUNT, leafRows);
    MemorySegment leaves = allocateMemory(leafCount * leafBytes);
    HashTree tree = HashTree.create(leafCount, arity, isJellyfish);
    return rows -> {
      Arrays.sort(rows);
      int[] dirty = listParents(rows, leafRows);
      for (int next = 0; next < dirty.length; next++) {
        prefetchRanges(leaves, dirty, next, leafBytes);
        long offset = (long) dirty[next] * leafBytes;
        if (rowBytes > 7 && leafRows > 1) {
          MemorySegment.copy(leaves, offset, leaves, offset + rowBytes, leafBytes / 2);
        }
        leaves.set(ValueLayout.JAVA_INT_UNALIGNED, offset, next);
        hashRange(leaves, offset, leafBytes, tree.levels[0], dirty[next]);
      }
      tree.updatePaths(dirty);
    };
  }

  /**
   * An append-only log in twigs of 2,048 entries with a bitmap of active entries each. An insert
   * also rewrites its predecessor, and compaction moves one entry for every two that are appended.
   * The index is a flat array, which flatters random keys.
   */
  static Layout createTwigLog(int rowBytes) {
    int entryBytes = rowBytes > 7 ? 48 : 32;
    int capacity = ROW_COUNT / 2048 * 3 / 2 * 2048;
    MemorySegment entries = allocateMemory((long) capacity * entryBytes);
    MemorySegment activeBits = allocateMemory(capacity / 8);
    MemorySegment index = allocateMemory(4L * ROW_COUNT);
    HashTree twigs = HashTree.create(capacity / 2048, 2, false);
    HashTree youngTwig = HashTree.create(2048, 2, false);
    int[] allLeaves = java.util.stream.IntStream.range(0, 2048).toArray();
    SplittableRandom random = new SplittableRandom(2);
    for (long row = 0; row < ROW_COUNT; row++) {
      index.setAtIndex(ValueLayout.JAVA_INT, row, random.nextInt(capacity));
    }
    int[] tail = {0};
    return rows -> {
      int[] positions = new int[rows.length];
      for (int next = 0; next < rows.length; next++) {
        positions[next] = index.getAtIndex(ValueLayout.JAVA_INT, rows[next]);
      }
      for (int next = 0; next < rows.length; next++) {
        prefetchRanges(entries, positions, next, entryBytes);
        activeBits.set(ValueLayout.JAVA_BYTE, positions[next] / 8, (byte) next);
        for (int copy = rowBytes > 7 ? 3 : 1 + next % 2; copy > 0; copy--) {
          int position = tail[0]++ % capacity;
          MemorySegment.copy(entries, (long) positions[next] * entryBytes, entries, (long) position * entryBytes, entryBytes);
          index.setAtIndex(ValueLayout.JAVA_INT, rows[next], position);
          hashRange(entries, (long) position * entryBytes, entryBytes, youngTwig.levels[0], position % 2048);
          if (position % 2048 == 2047) {
            youngTwig.updatePaths(allLeaves);
          }
        }
      }
      Arrays.sort(positions);
      int[] dirty = listParents(positions, 2048);
      for (int twig : dirty) {
        // The bitmap and the root of the twig's entries.
        MemorySegment.copy(activeBits, ValueLayout.JAVA_BYTE, 256L * twig, BUFFER, 1, 256);
        hashBuffer(256 + 32, twigs.levels[0], twig);
      }
      twigs.updatePaths(dirty);
    };
  }

  /** Leaves in RocksDB, without a write-ahead log or compression. The hashes stay in memory. */
  static Layout createRocksBuckets(int rowBytes, int arity, int leafRows, String directory) throws Exception {
    RocksDB.loadLibrary();
    RocksDB database =
        RocksDB.open(
            new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(
                    new BlockBasedTableConfig().setBlockCache(new LRUCache(4L << 30)).setFilterPolicy(new BloomFilter(10))),
            directory);
    WriteOptions options = new WriteOptions().setDisableWAL(true);
    int leafCount = Math.ceilDiv(ROW_COUNT, leafRows);
    for (int leaf = 0; leaf < leafCount; leaf++) {
      database.put(options, ByteBuffer.allocate(4).putInt(leaf).array(), new byte[rowBytes * leafRows]);
    }
    HashTree tree = HashTree.create(leafCount, arity, false);
    return rows -> {
      Arrays.sort(rows);
      int[] dirty = listParents(rows, leafRows);
      var keys = Arrays.stream(dirty).mapToObj(leaf -> ByteBuffer.allocate(4).putInt(leaf).array()).toList();
      var values = database.multiGetAsList(keys);
      try (WriteBatch batch = new WriteBatch()) {
        for (int next = 0; next < dirty.length; next++) {
          byte[] value = values.get(next);
          value[next % value.length]++;
          batch.put(keys.get(next), value);
          System.arraycopy(value, 0, BUFFER, 1, value.length);
          hashBuffer(value.length, tree.levels[0], dirty[next]);
        }
        database.write(options, batch);
      }
      tree.updatePaths(dirty);
    };
  }

  public static void main(String[] arguments) throws Exception {
    digest = MessageDigest.getInstance("SHA-256");
    boolean isAccounts = arguments[0].equals("accounts");
    int rowBytes = isAccounts ? 7 : 21;
    int arity = Integer.parseInt(arguments[2]);
    int leafRows = Integer.parseInt(arguments[3]);
    Layout layout =
        switch (arguments[1]) {
          case "buckets" -> createBuckets(rowBytes, arity, leafRows, false);
          case "jellyfish" -> createBuckets(rowBytes, arity, leafRows, true);
          case "twigs" -> createTwigLog(rowBytes);
          default -> createRocksBuckets(rowBytes, arity, leafRows, arguments[4]);
        };
    // 25 digests a second, at 120,000 transfers or 60,000 inserts.
    int blockOperations = isAccounts ? 9600 : 2400;
    int blockCount = 600_000 / blockOperations;
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder result = new StringBuilder(String.join(" ", Arrays.copyOf(arguments, 4)) + ": ns of CPU");
    for (int round = 0; round < 4; round++) {
      compressionCount = 0;
      long startNs = ProcessHandle.current().info().totalCpuDuration().get().toNanos();
      for (int block = 0; block < blockCount; block++) {
        layout.applyBlock(random.ints(blockOperations, 0, ROW_COUNT).toArray());
      }
      long cpuNs = ProcessHandle.current().info().totalCpuDuration().get().toNanos() - startNs;
      result.append(round == 0 ? "" : " " + cpuNs / blockCount / blockOperations);
    }
    System.out.printf("%s, %.1f compressions, %d MB%n", result, (double) compressionCount / blockCount / blockOperations, allocatedBytes / 1_000_000);
  }
}
