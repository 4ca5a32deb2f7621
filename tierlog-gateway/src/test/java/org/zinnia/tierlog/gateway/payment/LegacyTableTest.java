package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.gateway.payment.Payments.createPayment;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** The first start with the table, and the history, of a release that forgot keys. */
class LegacyTableTest {
  private static final StreamSet STREAMS = new StreamSet(ModelLog.MEMBER, 256, 2, 8);
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  private final ModelLog log = new ModelLog();

  @TempDir Path directory;

  /** Releases before 0.3.0 wrote the member in the digits of the host's locale. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresForgottenKeysAndThenDeletesTheTable(boolean hasAnchor) throws Exception {
    Map<String, Long> indexes = saveEarlierPayments("forgotten");
    log.timeMs += 48 * HOUR_MS;
    indexes.putAll(saveEarlierPayments("a"));
    writeLegacyTable(hasAnchor ? "0" : "٠", hasAnchor);

    assertThat(savePayments("forgotten", "a")).isEqualTo(indexes);
    assertThat(countFamilies()).isEqualTo(1);
  }

  @Test
  void refusesAndKeepsTheTableOfAnotherMember() throws Exception {
    saveEarlierPayments("a");
    writeLegacyTable("1", true);

    assertThatThrownBy(() -> savePayments("a")).hasMessageContaining("member 1, expected");
    assertThat(countFamilies()).isEqualTo(2);
  }

  /** A lagging replica can make a table read the later payment first. */
  @ParameterizedTest
  @ValueSource(ints = {256, 257})
  void answersWithTheLatestPaymentOfAKeyThatWasReused(int firstReadStream) throws IOException {
    for (int stream : STREAMS.getStreams()) {
      Bytes payment = GatewayRecord.encodePayment(createPayment("a", 1), log.timeMs);
      log.orderBundle(log.signBundle(STREAMS.createId(stream, 0), List.of(payment, payment)));
    }
    try (RocksKeyTable table = RocksKeyTable.open(directory, Hash.ZERO, ModelLog.MEMBER)) {
      new KeyRecovery(
              createProcess(),
              STREAMS,
              table,
              Payments.CIPHER,
              new UnreadableRecords(createProcess(), table),
              Map.of(firstReadStream, 2L),
              0)
          .recoverKeys();
    }

    assertThat(savePayments("a")).containsEntry("a", 3L);
  }

  /** Bug 46: an upgrade discarded the only copy of a lost block's keys. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 6, 7})
  void keepsEveryKeyWhicheverRecordsAreLost(int lostSevenths) throws Exception {
    Map<String, Long> indexes = saveEarlierPayments("a", "b", "c", "d", "e");
    indexes.putAll(saveEarlierPayments("f", "g", "h"));
    writeLegacyTable("0", true);
    Random random = new Random(lostSevenths);
    log.entries.stream()
        .filter(_ -> random.nextInt(7) < lostSevenths)
        .forEach(entry -> log.lostIndexes.add(entry.index()));

    for (int start = 0; start < 2; start++) {
      assertThat(savePayments(indexes.keySet().toArray(String[]::new))).isEqualTo(indexes);
      assertThat(countFamilies()).isEqualTo(1);
    }
  }

  @Test
  void keepsALostKeyAndTheLostRecordsAfterIt() throws Exception {
    Map<String, Long> indexes = saveEarlierPayments("forgotten");
    log.timeMs += 6 * HOUR_MS;
    indexes.putAll(saveEarlierPayments("a"));
    writeLegacyTable("0", true);
    log.getStream(256).stream()
        .filter(entry -> entry.index() >= indexes.get("a"))
        .forEach(entry -> log.lostIndexes.add(entry.index()));

    assertThat(savePayments("forgotten", "a")).isEqualTo(indexes);
  }

  /** Bug 176: a lost record without a row was taken to have no key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForALostKeyThatWasForgottenAndKeepsTheTableMeanwhile(boolean hasAnchor)
      throws Exception {
    Map<String, Long> indexes = saveEarlierPayments("forgotten");
    log.timeMs += 2 * HOUR_MS;
    indexes.putAll(saveEarlierPayments("a"));
    writeLegacyTable("0", hasAnchor);
    log.lostIndexes.addAll(indexes.values());

    assertThatThrownBy(() -> savePayments("forgotten")).hasMessageContaining("cannot complete");
    assertThat(countFamilies()).isEqualTo(2);

    log.lostIndexes.removeIf(index -> !hasAnchor || index.equals(indexes.get("forgotten")));
    assertThat(savePayments("forgotten", "a")).isEqualTo(indexes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesNoKeyFromATableWhoseRecordsTheLogHasDropped(boolean hasAnchor) throws Exception {
    saveEarlierPayments("dropped", "also dropped");
    writeLegacyTable("0", hasAnchor);
    log.truncateLog(0);
    log.lostIndexes.add(saveEarlierPayments("a", "b").get("a"));

    assertThatThrownBy(() -> savePayments("a")).hasMessageContaining("cannot complete");
  }

  private Map<String, Long> saveEarlierPayments(String... keys) {
    return savePayments(new MemoryKeyTable(), keys);
  }

  private Map<String, Long> savePayments(String... keys) throws IOException {
    try (RocksKeyTable table = RocksKeyTable.open(directory, Hash.ZERO, ModelLog.MEMBER)) {
      return savePayments(table, keys);
    }
  }

  /** Runs a writer from its start to its release, and returns the index of each key. */
  private Map<String, Long> savePayments(KeyTable table, String... keys) {
    ModelProcess process = createProcess();
    process.start(new KeyIndex(process, STREAMS, table, Payments.CIPHER, Duration.ofHours(1)));
    Map<String, Long> indexes = new HashMap<>();
    for (String key : keys) {
      var results = process.trySubmit(List.of(createPayment(key, 1))).orElseThrow();
      process.drainSubmissions();
      assertThat(results.getFirst().join().status()).isNotEqualTo(SubmitResult.Status.CONFLICT);
      indexes.put(key, results.getFirst().join().index());
    }
    process.writer.stopAfterDrain();
    process.drainSubmissions();
    log.timeMs += 60_000;
    return indexes;
  }

  private ModelProcess createProcess() {
    ModelProcess process = new ModelProcess(log, new MemoryKeyTable(), new Random(1));
    process.hasExactSequences = true;
    return process;
  }

  /** Indexes the whole log with a retention of one hour, as 0.3.0 or, without an anchor, 0.2.0. */
  private void writeLegacyTable(String member, boolean hasAnchor) throws RocksDBException {
    long cutoffMs = log.timeMs - HOUR_MS;
    try (RocksSettings settings = new RocksSettings();
        RocksDB database = settings.openDatabase(directory, new ArrayList<>())) {
      ColumnFamilyHandle generation =
          database.createColumnFamily(new ColumnFamilyDescriptor(encodeText("" + log.timeMs)));
      long rowCount = 0;
      for (LogEntry entry : log.entries) {
        GatewayRecord parsed = Payments.readRecord(entry).orElse(null);
        if (parsed != null && parsed.payment() != null && parsed.timestampMs() >= cutoffMs) {
          var saved = new SavedPayment(entry.id(), entry.index(), parsed.payment().computeDigest());
          database.put(
              generation,
              encodeText(parsed.payment().idempotencyKey()),
              RowCodec.encodeValue(saved));
          rowCount++;
        }
      }
      Encoder summary =
          new Encoder().writeString("cluster " + Hash.ZERO.toHex() + ", member " + member);
      summary.writeInt(STREAMS.streamCount());
      STREAMS
          .getStreams()
          .forEach(stream -> summary.writeLong(stream).writeLong(log.getStream(stream).size()));
      summary.writeInt(1).writeLong(log.timeMs).writeLong(rowCount);
      if (hasAnchor) {
        TableAnchor anchor = TableAnchor.fromEntry(log.entries.getLast(), log.timeMs, log.term);
        summary.writeLong(HOUR_MS).writeLong(cutoffMs).writeList(List.of(anchor), Encoder::write);
      }
      database.put(encodeText("summary"), summary.toBytes().toArray());
    }
  }

  private int countFamilies() throws RocksDBException {
    try (Options options = new Options()) {
      return RocksDB.listColumnFamilies(options, directory.toString()).size();
    }
  }

  private static byte[] encodeText(String text) {
    return Bytes.encodeUtf8(text).toArray();
  }
}
