package org.zinnia.tierlog.gateway.payment;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * A {@link KeyTable} in one column family of RocksDB.
 *
 * <p>RocksDB can open an inconsistently copied directory without an error, and with the writes of a
 * whole file missing. So each write increments a counter by a merge, and states the expected total
 * in its {@link TableSummary}. The table is trusted only if they agree. Checksums cover the rows.
 */
public final class RocksKeyTable implements KeyTable, AutoCloseable {
  /** Holds the table as it was before {@link #clearTable}. */
  private static final String PREVIOUS_DIRECTORY = "previous";

  private static final int ROWS_PER_MERGED_WRITE = 8192;

  /** Reads one consistent state of the table. */
  @FunctionalInterface
  interface SnapshotReader<T> {
    T readSnapshot(TableSummary summary, Iterator<CheckpointFile.Row> rows) throws IOException;
  }

  /** Supplies the rows of another table. */
  @FunctionalInterface
  interface RowSource {
    /** Returns false if the rows have turned out to be damaged. */
    boolean tryReadRows(Consumer<CheckpointFile.Row> consumer) throws IOException;
  }

  /** Reads another table, as often as it needs. */
  @FunctionalInterface
  interface TableReader {
    boolean tryReadTable(TableSummary summary, RowSource rows) throws IOException;
  }

  private final Path directory;
  private final int member;
  private final String owner;
  private final RocksSettings settings = new RocksSettings();
  private final RocksDB database;
  private final List<ColumnFamilyHandle> legacyFamilies = new ArrayList<>();

  /** Keeps the native handle from being freed while another thread reads through it. */
  private final ReadWriteLock handleLock = new ReentrantReadWriteLock();

  private final Map<Long, Long> nextSequences = new TreeMap<>();
  private final SignedKeyRows signedKeys = new SignedKeyRows();
  private Optional<TableAnchor> anchor = Optional.empty();
  private Optional<LegacyTable> legacyTable = Optional.empty();
  private volatile Optional<KeyGap> gap = Optional.empty();
  private long writeCount;
  private volatile boolean isClosing;
  private long cutoffMs;

  private RocksKeyTable(Path directory, int member, String owner) throws RocksDBException {
    this.directory = directory;
    this.member = member;
    this.owner = owner;
    try {
      TableDamage.checkNoMarker(directory);
      database = settings.openDatabase(directory, legacyFamilies);
    } catch (RocksDBException e) {
      settings.close();
      throw e;
    }
    try {
      loadSummaries();
      signedKeys.loadBundles(database);
    } catch (RocksDBException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /**
   * Opens the table in {@code directory}, or replaces it by an empty one if it is proven damaged.
   *
   * @throws IllegalArgumentException if the table is of another cluster or member
   * @throws IOException if another process has it open, or the disk fails. Nothing is deleted then
   */
  public static RocksKeyTable open(Path directory, Hash clusterId, int member) throws IOException {
    Files.createDirectories(directory);
    return open(directory, "cluster " + clusterId.toHex() + ", member " + member, member);
  }

  private static RocksKeyTable open(Path directory, String owner, int member) throws IOException {
    try {
      try {
        return new RocksKeyTable(directory, member, owner);
      } catch (RocksDBException failure) {
        TableDamage.deleteOrRethrow(directory, failure);
        return new RocksKeyTable(directory, member, owner);
      }
    } catch (RocksDBException e) {
      throw new IOException("cannot open the key table in " + directory + ": " + e.getMessage(), e);
    }
  }

  @Override
  public Map<String, SavedPayment> findPayments(List<String> keys) {
    Map<String, SavedPayment> payments = new HashMap<>();
    handleLock.readLock().lock();
    try {
      Checks.checkState(database.isOwningHandle(), "the key table is closed");
      for (String key : keys) {
        byte[] value = findRow(key);
        if (value != null) {
          payments.put(key, RowCodec.decodeValue(member, value));
        }
      }
      return payments;
    } catch (RocksDBException e) {
      throw TableDamage.reportFailure(directory, e);
    } finally {
      handleLock.readLock().unlock();
    }
  }

  @Override
  public long getNextSequence(int stream) {
    return nextSequences.getOrDefault((long) stream, 0L);
  }

  @Override
  public long getCutoffMs() {
    return cutoffMs;
  }

  @Override
  public OptionalLong findLatestKeyTimeMs(long endMs) {
    if (endMs <= cutoffMs) {
      return OptionalLong.empty();
    }
    try (RocksIterator rows = database.newIterator()) {
      rows.seekForPrev(RowCodec.encodeTimeBound(endMs));
      rows.status();
      return rows.isValid() ? RowCodec.decodeTimeMs(rows.key()) : OptionalLong.empty();
    } catch (RocksDBException e) {
      throw TableDamage.reportFailure(directory, e);
    }
  }

  @Override
  public Optional<TableAnchor> getAnchor() {
    return anchor;
  }

  @Override
  public void raiseAnchor(TableAnchor newAnchor) {
    if (anchor.filter(stored -> stored.index() > newAnchor.index()).isEmpty()) {
      anchor = Optional.of(newAnchor);
    }
  }

  @Override
  public Optional<KeyGap> getGap() {
    return gap;
  }

  @Override
  public void setGap(KeyGap newGap) {
    gap = Optional.of(newGap).filter(skipped -> !skipped.ranges().isEmpty());
  }

  @Override
  public void addRows(List<Row> rows, Map<Integer, Long> sequences) {
    try (WriteBatch batch = new WriteBatch()) {
      for (Row row : rows) {
        OptionalLong timeMs = DatedKeys.parseTimeMs(row.key());
        byte[] value = RowCodec.encodeValue(row.saved());
        if (timeMs.isEmpty()) {
          batch.put(RowCodec.encodeUndatedKey(row.key()), value);
        } else if (row.isMessage()) {
          batch.put(RowCodec.encodeMessageKey(row.key()), value);
        } else if (timeMs.getAsLong() >= cutoffMs) {
          batch.put(RowCodec.encodeDatedKey(row.key(), timeMs.getAsLong()), value);
        }
      }
      for (var next : sequences.entrySet()) {
        nextSequences.put((long) next.getKey(), next.getValue());
        signedKeys.removeBundles(batch, next.getKey(), next.getValue(), gap);
      }
      writeWithSummary(batch);
    } catch (RocksDBException e) {
      throw TableDamage.reportFailure(directory, e);
    }
  }

  @Override
  public void addSignedKeys(List<SignedKeys> bundles) {
    try (WriteBatch batch = new WriteBatch()) {
      for (SignedKeys bundle : bundles) {
        signedKeys.addBundle(batch, bundle);
      }
      writeWithSummary(batch);
      database.syncWal();
    } catch (RocksDBException e) {
      throw TableDamage.reportFailure(directory, e);
    }
  }

  /** Returns the signed bundles of {@code stream} that the table does not cover, by sequence. */
  List<SignedKeys> listSignedKeys(int stream) {
    return signedKeys.listBundles(stream);
  }

  /** Returns the result of {@code reader} for the table before {@link #clearTable}, or false. */
  boolean readPreviousTable(TableReader reader) throws IOException {
    if (!Files.exists(directory.resolve(PREVIOUS_DIRECTORY))) {
      return false;
    }
    try (RocksKeyTable previous = open(directory.resolve(PREVIOUS_DIRECTORY), owner, member)) {
      return reader.tryReadTable(
          previous.createSummary(),
          consumer ->
              previous.readSnapshot(
                  (_, rows) -> {
                    rows.forEachRemaining(consumer);
                    return true;
                  }));
    }
  }

  @Override
  public void raiseCutoff(long newCutoffMs) {
    if (newCutoffMs > cutoffMs) {
      byte[] firstKey = RowCodec.encodeTimeBound(cutoffMs);
      cutoffMs = Math.min(newCutoffMs, DatedKeys.MAX_TIME_MS);
      deleteRows(firstKey, RowCodec.encodeTimeBound(cutoffMs));
    }
  }

  /** An existing previous table shows that this one is incomplete, and so is not replaced. */
  @Override
  public void clearTable(boolean keepsSignedKeys) {
    if (!Files.exists(directory.resolve(PREVIOUS_DIRECTORY))) {
      try (Checkpoint checkpoint = Checkpoint.create(database)) {
        checkpoint.createCheckpoint(directory.resolve(PREVIOUS_DIRECTORY).toString());
      } catch (RocksDBException e) {
        throw TableDamage.reportFailure(directory, e);
      }
    }
    nextSequences.clear();
    anchor = Optional.empty();
    gap = Optional.empty();
    cutoffMs = 0;
    try (WriteBatch batch = new WriteBatch()) {
      batch.deleteRange(RowCodec.FIRST_ROW_KEY, RowCodec.SUMMARY_KEY);
      if (!keepsSignedKeys) {
        signedKeys.removeAllBundles(batch);
      }
      writeWithSummary(batch);
    } catch (RocksDBException e) {
      throw TableDamage.reportFailure(directory, e);
    }
  }

  @Override
  public Optional<LegacyTable> findLegacyTable() {
    return legacyTable.filter(table -> table.getAnchor().isPresent());
  }

  @Override
  public void deletePreviousTables() {
    Path previous = directory.resolve(PREVIOUS_DIRECTORY);
    if (legacyTable.isEmpty() && legacyFamilies.isEmpty() && !Files.exists(previous)) {
      return;
    }
    try {
      legacyTable = Optional.empty();
      database.delete(LegacyTable.SUMMARY_KEY);
      database.syncWal();
      while (!legacyFamilies.isEmpty()) {
        try (ColumnFamilyHandle family = legacyFamilies.removeLast()) {
          database.dropColumnFamily(family);
        }
      }
      if (Files.exists(previous)) {
        MoreFiles.deleteRecursively(previous);
      }
    } catch (RocksDBException | IOException e) {
      throw new KeyTableException("cannot delete the previous key table in " + directory, e);
    }
  }

  @Override
  public void close() {
    isClosing = true;
    handleLock.writeLock().lock();
    try {
      database.close();
      settings.close();
    } finally {
      handleLock.writeLock().unlock();
    }
  }

  /** Any thread may call it, during any update. */
  <T> T readSnapshot(SnapshotReader<T> reader) throws IOException {
    handleLock.readLock().lock();
    try {
      Checks.checkState(!isClosing, "the key table is closed");
      try (ReadOptions options = new ReadOptions().setFillCache(false);
          RocksIterator cursor = database.newIterator(options)) {
        cursor.seek(RowCodec.SUMMARY_KEY);
        cursor.status();
        TableSummary summary = Decoder.decodeAll(Bytes.wrap(cursor.value()), TableSummary::decode);
        cursor.seek(RowCodec.FIRST_ROW_KEY);
        T result =
            reader.readSnapshot(
                summary,
                Stream.generate(() -> takeRow(cursor))
                    .takeWhile(Optional::isPresent)
                    .map(Optional::get)
                    .iterator());
        cursor.status();
        return result;
      }
    } catch (RocksDBException e) {
      throw TableDamage.reportFailure(directory, e);
    } finally {
      handleLock.readLock().unlock();
    }
  }

  private Optional<CheckpointFile.Row> takeRow(RocksIterator cursor) {
    Checks.checkState(!isClosing, "the key table is closed");
    if (!cursor.isValid() || Arrays.equals(cursor.key(), RowCodec.SUMMARY_KEY)) {
      return Optional.empty();
    }
    CheckpointFile.Row row =
        new CheckpointFile.Row(Bytes.wrap(cursor.key()), Bytes.wrap(cursor.value()));
    cursor.next();
    return Optional.of(row);
  }

  /**
   * Adds another table of the same log. The sequences advance last, so a crash leaves only rows
   * that the log holds too.
   */
  void mergeRows(TableSummary other, RowSource source) throws IOException {
    checkOwner(other.owner());
    other.anchor().ifPresent(this::raiseAnchor);
    raiseCutoff(other.cutoffMs());
    List<CheckpointFile.Row> rows = new ArrayList<>();
    boolean isIntact =
        source.tryReadRows(
            row -> {
              rows.add(row);
              if (rows.size() == ROWS_PER_MERGED_WRITE) {
                writeLaterRows(rows);
                rows.clear();
              }
            });
    if (!isIntact) {
      clearTable(/* keepsSignedKeys= */ true);
      throw new IOException("a checkpoint has changed while it was read");
    }
    gap = KeyGap.mergeTables(createSummary(), other);
    other.nextSequences().forEach((stream, next) -> nextSequences.merge(stream, next, Math::max));
    writeLaterRows(rows);
  }

  /** Releases before 0.4.0 paid a key again after its retention. Its latest payment counts. */
  private void writeLaterRows(List<CheckpointFile.Row> rows) {
    try (WriteBatch batch = new WriteBatch()) {
      for (CheckpointFile.Row row : rows) {
        byte[] key = row.key().toArray();
        byte[] value = row.value().toArray();
        byte[] stored = database.get(key);
        if (RowCodec.decodeTimeMs(key).orElse(cutoffMs) >= cutoffMs
            && (stored == null
                || RowCodec.decodeValue(member, stored).index()
                    < RowCodec.decodeValue(member, value).index())) {
          batch.put(key, value);
        }
      }
      writeWithSummary(batch);
    } catch (RocksDBException e) {
      throw TableDamage.reportFailure(directory, e);
    }
  }

  /** Does not use {@code multiGetAsList}, which reports a damaged row as an absent one. */
  private byte @Nullable [] findRow(String key) throws RocksDBException {
    OptionalLong timeMs = DatedKeys.parseTimeMs(key);
    if (timeMs.isEmpty()) {
      return database.get(RowCodec.encodeUndatedKey(key));
    }
    byte[] value = database.get(RowCodec.encodeMessageKey(key));
    return value != null ? value : database.get(RowCodec.encodeDatedKey(key, timeMs.getAsLong()));
  }

  private void deleteRows(byte[] firstKey, byte[] endKey) {
    try (WriteBatch batch = new WriteBatch()) {
      batch.deleteRange(firstKey, endKey);
      writeWithSummary(batch);
    } catch (RocksDBException e) {
      throw TableDamage.reportFailure(directory, e);
    }
  }

  private void writeWithSummary(WriteBatch batch) throws RocksDBException {
    writeCount++;
    batch.put(RowCodec.SUMMARY_KEY, createSummary().toBytes().toArray());
    batch.merge(RowCodec.WRITE_COUNT_KEY, encodeCount(1));
    database.write(settings.getWriteOptions(), batch);
  }

  private TableSummary createSummary() {
    return new TableSummary(owner, nextSequences, writeCount, cutoffMs, anchor, gap);
  }

  private void loadSummaries() throws RocksDBException {
    byte[] legacySummary = database.get(LegacyTable.SUMMARY_KEY);
    if (legacySummary != null) {
      checkOwner(LegacyTable.parseOwner(legacySummary));
      legacyTable = Optional.of(new LegacyTable(database, legacyFamilies, legacySummary));
    }
    byte[] value = database.get(RowCodec.SUMMARY_KEY);
    if (value == null) {
      try (WriteBatch batch = new WriteBatch()) {
        writeWithSummary(batch);
      }
    } else {
      TableSummary summary = Decoder.decodeAll(Bytes.wrap(value), TableSummary::decode);
      checkOwner(summary.owner());
      nextSequences.putAll(summary.nextSequences());
      anchor = summary.anchor();
      gap = summary.gap();
      writeCount = summary.writeCount();
      cutoffMs = summary.cutoffMs();
    }
    if (!Arrays.equals(database.get(RowCodec.WRITE_COUNT_KEY), encodeCount(writeCount))) {
      throw TableDamage.createCorruption("it lacks some of its " + writeCount + " writes");
    }
  }

  private void checkOwner(String storedOwner) {
    Checks.checkArgument(
        storedOwner.equals(owner),
        "the key table in %s is of %s, expected %s",
        directory,
        storedOwner,
        owner);
  }

  /** The format of RocksDB's {@code uint64add} operator. */
  private static byte[] encodeCount(long count) {
    return ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(count).array();
  }
}
