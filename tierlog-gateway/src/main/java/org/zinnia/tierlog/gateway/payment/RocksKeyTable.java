package org.zinnia.tierlog.gateway.payment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.lang.System.Logger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * A {@link KeyTable} in RocksDB, without syncs.
 *
 * <p>Rows are in <em>generations</em>: one column family for each quarter of the retention, named
 * by the time at which it ends. Expiry drops a whole generation, so it writes nothing. The default
 * column family holds the table's owner and each stream's next sequence.
 */
public final class RocksKeyTable implements KeyTable, AutoCloseable {
  private static final Logger LOGGER = System.getLogger(RocksKeyTable.class.getName());
  private static final int GENERATIONS_PER_RETENTION = 4;
  private static final byte[] OWNER_KEY = "owner".getBytes(US_ASCII);

  /** Created when a read or write finds corruption, so that the next start rebuilds the table. */
  private static final String DAMAGE_MARKER = "DAMAGED";

  private static final int ROW_HEADER_BYTES = Short.BYTES + 2 * Long.BYTES;

  private final Path directory;
  private final int member;
  private final long generationMs;
  private final RocksSettings settings;
  private final RocksDB database;

  /** By the first timestamp that they do not hold. */
  private final NavigableMap<Long, ColumnFamilyHandle> generations = new ConcurrentSkipListMap<>();

  /** Keeps a native handle from being freed while another thread reads through it. */
  private final ReadWriteLock handleLock = new ReentrantReadWriteLock();

  private RocksKeyTable(Path directory, int member, Duration retention, RocksSettings settings)
      throws RocksDBException {
    this.directory = directory;
    this.member = member;
    this.generationMs = Math.max(1, retention.toMillis() / GENERATIONS_PER_RETENTION);
    this.settings = settings;
    List<ColumnFamilyHandle> families = new ArrayList<>();
    this.database =
        RocksDB.open(settings.getDatabaseOptions(), directory.toString(), listFamilies(), families);
    for (ColumnFamilyHandle family : families) {
      if (!Arrays.equals(family.getName(), RocksDB.DEFAULT_COLUMN_FAMILY)) {
        generations.put(Long.parseLong(new String(family.getName(), US_ASCII)), family);
      }
    }
  }

  /**
   * Opens the table in {@code directory}, or an empty one if there is none or it is damaged.
   *
   * @throws IllegalArgumentException if the table is of another cluster, member or instance
   * @throws IOException if another process has it open, or the disk fails
   */
  public static RocksKeyTable open(
      Path directory, Hash clusterId, StreamSet streams, Duration retention) throws IOException {
    Files.createDirectories(directory);
    RocksSettings settings = new RocksSettings();
    try {
      RocksKeyTable table = openOrReset(directory, streams.member(), retention, settings);
      table.checkOwner(
          "format 1, cluster %s, member %d, first stream %d"
              .formatted(clusterId.toHex(), streams.member(), streams.firstStream()));
      return table;
    } catch (RocksDBException e) {
      settings.close();
      throw new IOException("cannot open the key table in " + directory + ": " + e.getMessage(), e);
    }
  }

  private static RocksKeyTable openOrReset(
      Path directory, int member, Duration retention, RocksSettings settings)
      throws RocksDBException, IOException {
    Path marker = directory.resolve(DAMAGE_MARKER);
    if (!Files.exists(marker)) {
      try {
        return new RocksKeyTable(directory, member, retention, settings);
      } catch (RocksDBException e) {
        if (!isCorruption(e)) {
          throw e;
        }
      }
    }
    LOGGER.log(Logger.Level.WARNING, "rebuilding the damaged key table in " + directory);
    try (Options options = new Options()) {
      RocksDB.destroyDB(directory.toString(), options);
    }
    Files.deleteIfExists(marker);
    return new RocksKeyTable(directory, member, retention, settings);
  }

  @Override
  public Map<String, SavedPayment> findPayments(List<String> keys) {
    Map<String, SavedPayment> payments = new HashMap<>();
    handleLock.readLock().lock();
    try {
      Checks.checkState(database.isOwningHandle(), "the key table is closed");
      for (String key : keys) {
        byte[] value = findRow(key.getBytes(US_ASCII));
        if (value != null) {
          payments.put(key, decodeRow(value));
        }
      }
      return payments;
    } catch (RocksDBException e) {
      throw reportFailure(e);
    } finally {
      handleLock.readLock().unlock();
    }
  }

  @Override
  public long getNextSequence(int stream) {
    try {
      byte[] value = database.get(encodeLong(stream));
      return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    } catch (RocksDBException e) {
      throw reportFailure(e);
    }
  }

  @Override
  public void addRows(List<Row> rows, Map<Integer, Long> nextSequences) {
    try (WriteBatch batch = new WriteBatch()) {
      for (Row row : rows) {
        batch.put(
            getGeneration(row.timestampMs()), row.key().getBytes(US_ASCII), encodeRow(row.saved()));
      }
      for (Map.Entry<Integer, Long> next : nextSequences.entrySet()) {
        batch.put(encodeLong(next.getKey()), encodeLong(next.getValue()));
      }
      database.write(settings.getWriteOptions(), batch);
    } catch (RocksDBException e) {
      throw reportFailure(e);
    }
  }

  @Override
  public void removeExpiredRows(long cutoffMs) {
    while (!generations.isEmpty() && generations.firstKey() <= cutoffMs) {
      handleLock.writeLock().lock();
      try (ColumnFamilyHandle generation = generations.pollFirstEntry().getValue()) {
        database.dropColumnFamily(generation);
      } catch (RocksDBException e) {
        throw reportFailure(e);
      } finally {
        handleLock.writeLock().unlock();
      }
    }
  }

  @Override
  public void close() {
    handleLock.writeLock().lock();
    try {
      database.close();
      settings.close();
    } finally {
      handleLock.writeLock().unlock();
    }
  }

  /** Does not use {@code multiGetAsList}, which reports a damaged row as an absent one. */
  private byte @Nullable [] findRow(byte[] key) throws RocksDBException {
    for (ColumnFamilyHandle generation : generations.descendingMap().values()) {
      byte[] value = database.get(generation, key);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  private List<ColumnFamilyDescriptor> listFamilies() throws RocksDBException {
    try (Options options = new Options()) {
      List<byte[]> names = RocksDB.listColumnFamilies(options, directory.toString());
      return (names.isEmpty() ? List.of(RocksDB.DEFAULT_COLUMN_FAMILY) : names)
          .stream()
              .map(name -> new ColumnFamilyDescriptor(name, settings.getFamilyOptions()))
              .toList();
    }
  }

  private void checkOwner(String expected) throws RocksDBException {
    byte[] stored = database.get(OWNER_KEY);
    if (stored == null) {
      database.put(OWNER_KEY, expected.getBytes(US_ASCII));
      return;
    }
    String owner = new String(stored, US_ASCII);
    if (!owner.equals(expected)) {
      close();
    }
    Checks.checkArgument(
        owner.equals(expected),
        "the key table in %s is of %s, expected %s",
        directory,
        owner,
        expected);
  }

  private ColumnFamilyHandle getGeneration(long timestampMs) throws RocksDBException {
    long endMs = (timestampMs / generationMs + 1) * generationMs;
    ColumnFamilyHandle generation = generations.get(endMs);
    if (generation == null) {
      byte[] name = Long.toString(endMs).getBytes(US_ASCII);
      generation =
          database.createColumnFamily(
              new ColumnFamilyDescriptor(name, settings.getFamilyOptions()));
      generations.put(endMs, generation);
    }
    return generation;
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  private static byte[] encodeRow(SavedPayment saved) {
    return ByteBuffer.allocate(ROW_HEADER_BYTES + saved.digest().getLength())
        .putShort((short) saved.id().stream())
        .putLong(saved.id().sequence())
        .putLong(saved.index())
        .put(saved.digest().asByteBuffer())
        .array();
  }

  private SavedPayment decodeRow(byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return new SavedPayment(
        new InstructionId(member, buffer.getShort(), buffer.getLong()),
        buffer.getLong(),
        Bytes.wrap(value, ROW_HEADER_BYTES, buffer.remaining()));
  }

  private static boolean isCorruption(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption;
  }

  private KeyTableException reportFailure(RocksDBException cause) {
    KeyTableException failure =
        new KeyTableException(
            "the key table in " + directory + " failed: " + cause.getMessage(), cause);
    if (isCorruption(cause)) {
      try {
        Files.write(directory.resolve(DAMAGE_MARKER), new byte[0]);
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    return failure;
  }
}
