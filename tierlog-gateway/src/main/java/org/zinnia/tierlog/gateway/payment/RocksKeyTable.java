package org.zinnia.tierlog.gateway.payment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.MoreFiles;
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
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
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
 * by the time at which it ends. Expiry drops a whole generation.
 *
 * <p>RocksDB can open a damaged or inconsistently copied directory without an error, and with rows
 * missing. The table is therefore trusted only if each generation has the row count that the {@link
 * TableSummary} states. Checksums cover the content of the rows.
 */
public final class RocksKeyTable implements KeyTable, AutoCloseable {
  private static final Logger LOGGER = System.getLogger(RocksKeyTable.class.getName());
  private static final int GENERATIONS_PER_RETENTION = 4;
  private static final byte[] SUMMARY_KEY = "summary".getBytes(US_ASCII);

  /** Created when a read or write finds corruption, so that the next start rebuilds the table. */
  private static final String DAMAGE_MARKER = "DAMAGED";

  /** The subdirectory of the {@link PreviousTable}. */
  private static final String PREVIOUS_DIRECTORY = "previous";

  private static final int ROW_HEADER_BYTES = Short.BYTES + 2 * Long.BYTES;

  private final Path directory;
  private final int member;
  private final long generationMs;
  private final RocksSettings settings = new RocksSettings();
  private final RocksDB database;

  /** By the first timestamp that they do not hold. */
  private final NavigableMap<Long, ColumnFamilyHandle> generations = new ConcurrentSkipListMap<>();

  /** Keeps a native handle from being freed while another thread reads through it. */
  private final ReadWriteLock handleLock = new ReentrantReadWriteLock();

  private TableSummary summary;

  private RocksKeyTable(Path directory, int member, String owner, Duration retention)
      throws RocksDBException {
    this.directory = directory;
    this.member = member;
    this.generationMs = Math.max(1, retention.toMillis() / GENERATIONS_PER_RETENTION);
    this.summary = TableSummary.createEmpty(owner, retention.toMillis());
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try {
      database =
          RocksDB.open(
              settings.getDatabaseOptions(), directory.toString(), listFamilies(), families);
    } catch (RocksDBException e) {
      settings.close();
      throw e;
    }
    for (ColumnFamilyHandle family : families) {
      if (!Arrays.equals(family.getName(), RocksDB.DEFAULT_COLUMN_FAMILY)) {
        generations.put(Long.parseLong(new String(family.getName(), US_ASCII)), family);
      }
    }
  }

  /**
   * Opens the table in {@code directory}, or an empty one unless that table is verified complete. A
   * table of another version or retention becomes the {@link PreviousTable} of an empty one.
   *
   * @throws IllegalArgumentException if the table is of another cluster or member
   * @throws IOException if another process has it open, or the disk fails
   */
  public static RocksKeyTable open(Path directory, Hash clusterId, int member, Duration retention)
      throws IOException {
    Files.createDirectories(directory);
    String owner = "cluster %s, member %d".formatted(clusterId.toHex(), member);
    RocksKeyTable table = openUnlessDamaged(directory, member, owner, retention);
    try {
      if (table.summary.retentionMs() != retention.toMillis()) {
        LOGGER.log(
            Logger.Level.WARNING,
            "rebuilding the key table in "
                + directory
                + " from the log: it is of an earlier version, or of another --retention-h");
        table.resetTable(retention);
      }
      return table;
    } catch (KeyTableException e) {
      table.close();
      throw new IOException(e.getMessage(), e);
    }
  }

  private static RocksKeyTable openUnlessDamaged(
      Path directory, int member, String owner, Duration retention) throws IOException {
    try {
      return new RocksKeyTable(directory, member, owner, retention).verifyOrClose();
    } catch (RocksDBException damage) {
      try (Options options = new Options()) {
        // This fails, and deletes nothing, if another process holds the table's lock.
        RocksDB.destroyDB(directory.toString(), options);
        Files.deleteIfExists(directory.resolve(DAMAGE_MARKER));
        LOGGER.log(
            Logger.Level.WARNING,
            "rebuilding the key table in " + directory + " from the log: " + damage.getMessage());
        return new RocksKeyTable(directory, member, owner, retention);
      } catch (RocksDBException e) {
        throw new IOException(
            "cannot open the key table in " + directory + ": " + e.getMessage(), e);
      }
    }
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
    return summary.nextSequences().getOrDefault((long) stream, 0L);
  }

  @Override
  public long getExpiryMs(long timestampMs) {
    return (timestampMs / generationMs + 1) * generationMs;
  }

  @Override
  public long getCutoffMs() {
    return summary.cutoffMs();
  }

  @Override
  public Optional<TableAnchor> getAnchor() {
    return summary.anchor();
  }

  @Override
  public void raiseAnchor(TableAnchor anchor) {
    if (getAnchor().filter(stored -> stored.index() > anchor.index()).isEmpty()) {
      summary = summary.withAnchor(anchor);
    }
  }

  @Override
  public void addRows(List<Row> rows, Map<Integer, Long> nextSequences) {
    // A key that was reused under a shorter retention can have two payments in one generation.
    Map<Map.Entry<Long, String>, SavedPayment> latest = HashMap.newHashMap(rows.size());
    for (Row row : rows) {
      latest.merge(
          Map.entry(getExpiryMs(row.timestampMs()), row.key()),
          row.saved(),
          SavedPayment::selectLater);
    }
    try (WriteBatch batch = new WriteBatch()) {
      for (var row : latest.entrySet()) {
        putRow(
            batch,
            row.getKey().getKey(),
            row.getKey().getValue().getBytes(US_ASCII),
            row.getValue());
      }
      nextSequences.forEach((stream, next) -> summary.nextSequences().put((long) stream, next));
      batch.put(SUMMARY_KEY, summary.toBytes().toArray());
      database.write(settings.getWriteOptions(), batch);
    } catch (RocksDBException e) {
      throw reportFailure(e);
    }
  }

  /** Each new cutoff is written, so even an idle gateway notices a disk that hangs. */
  @Override
  public void removeExpiredRows(long cutoffMs) {
    if (cutoffMs > summary.cutoffMs() || generations.floorKey(cutoffMs) != null) {
      summary = summary.withCutoff(Math.max(cutoffMs, summary.cutoffMs()));
      dropGenerations(cutoffMs);
    }
  }

  @Override
  public void clearTable() {
    resetTable(getRetention());
  }

  @Override
  public Optional<PreviousTable> findPreviousTable() {
    return Files.exists(directory.resolve(PREVIOUS_DIRECTORY))
        ? Optional.of(new PreviousTable(this))
        : Optional.empty();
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

  /** Returns zero for a table of 0.2.0. */
  Duration getRetention() {
    return Duration.ofMillis(summary.retentionMs());
  }

  /** The caller only reads it. */
  RocksKeyTable openPreviousTable() {
    try {
      return new RocksKeyTable(
              directory.resolve(PREVIOUS_DIRECTORY), member, summary.owner(), getRetention())
          .verifyOrClose();
    } catch (RocksDBException e) {
      throw new IllegalStateException("cannot open the previous key table: " + e.getMessage(), e);
    }
  }

  void deletePreviousTable() {
    try {
      database.syncWal();
      MoreFiles.deleteRecursively(directory.resolve(PREVIOUS_DIRECTORY));
    } catch (RocksDBException | IOException e) {
      throw new KeyTableException("cannot delete the previous key table in " + directory, e);
    }
  }

  /** Passes every row's key and payment to {@code consumer}, in no useful order. */
  void scanRows(BiConsumer<String, SavedPayment> consumer) {
    for (ColumnFamilyHandle generation : generations.values()) {
      try (RocksIterator rows = database.newIterator(generation)) {
        for (rows.seekToFirst(); rows.isValid(); rows.next()) {
          consumer.accept(new String(rows.key(), US_ASCII), decodeRow(rows.value()));
        }
        rows.status();
      } catch (RocksDBException e) {
        throw reportFailure(e);
      }
    }
  }

  /** An existing previous table shows that this one is incomplete, and so is not replaced. */
  private void resetTable(Duration retention) {
    if (findPreviousTable().isEmpty()) {
      try (Checkpoint checkpoint = Checkpoint.create(database)) {
        checkpoint.createCheckpoint(directory.resolve(PREVIOUS_DIRECTORY).toString());
      } catch (RocksDBException e) {
        throw reportFailure(e);
      }
    }
    summary = TableSummary.createEmpty(summary.owner(), retention.toMillis());
    dropGenerations(Long.MAX_VALUE);
  }

  private void putRow(WriteBatch batch, long endMs, byte[] key, SavedPayment saved)
      throws RocksDBException {
    ColumnFamilyHandle generation = getGeneration(endMs);
    // A repeated rejection expires with the generation's first one, so it needs no overwrite.
    if (!database.keyExists(generation, key)
        || (!saved.digest().equals(RejectionRecord.DIGEST)
            && decodeRow(database.get(generation, key)).index() < saved.index())) {
      batch.put(generation, key, encodeRow(saved));
      // An overwrite counts too. Once compaction has merged it, the next start rebuilds the table.
      summary.rowCounts().merge(endMs, 1L, Long::sum);
    }
  }

  /** Writes the summary first: after a crash in between, the row counts fail verification. */
  private void dropGenerations(long maxEndMs) {
    try {
      summary.rowCounts().keySet().removeIf(endMs -> endMs <= maxEndMs);
      database.put(SUMMARY_KEY, summary.toBytes().toArray());
      while (generations.floorKey(maxEndMs) != null) {
        handleLock.writeLock().lock();
        try (ColumnFamilyHandle generation = generations.pollFirstEntry().getValue()) {
          database.dropColumnFamily(generation);
        } finally {
          handleLock.writeLock().unlock();
        }
      }
    } catch (RocksDBException e) {
      throw reportFailure(e);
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

  private RocksKeyTable verifyOrClose() throws RocksDBException {
    try {
      loadSummary();
      verifyRowCounts();
      return this;
    } catch (RocksDBException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private void loadSummary() throws RocksDBException {
    if (Files.exists(directory.resolve(DAMAGE_MARKER))) {
      throw new RocksDBException("an earlier process found it corrupted");
    }
    byte[] value = database.get(SUMMARY_KEY);
    if (value != null) {
      TableSummary stored = TableSummary.parse(Bytes.wrap(value));
      Checks.checkArgument(
          stored.owner().equals(summary.owner()),
          "the key table in %s is of %s, expected %s",
          directory,
          stored.owner(),
          summary.owner());
      summary = stored;
    } else {
      database.put(SUMMARY_KEY, summary.toBytes().toArray());
    }
  }

  /** Opening has flushed the write-ahead log, so the table files' properties count every row. */
  private void verifyRowCounts() throws RocksDBException {
    Map<Long, Long> rowCounts = new HashMap<>();
    for (Map.Entry<Long, ColumnFamilyHandle> generation : generations.entrySet()) {
      Map<String, String> properties =
          database.getMapProperty(generation.getValue(), "rocksdb.aggregated-table-properties");
      long rowCount = Long.parseLong(Objects.requireNonNull(properties.get("num_entries")));
      if (rowCount > 0) {
        rowCounts.put(generation.getKey(), rowCount);
      }
    }
    if (!rowCounts.equals(summary.rowCounts())) {
      throw new RocksDBException(
          "its row counts are " + rowCounts + ", and its summary states " + summary.rowCounts());
    }
  }

  private ColumnFamilyHandle getGeneration(long endMs) throws RocksDBException {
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
