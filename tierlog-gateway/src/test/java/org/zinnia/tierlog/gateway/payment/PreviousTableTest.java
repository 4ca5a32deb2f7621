package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** Bug 46: an upgrade or a changed retention discarded the only copy of a lost block's keys. */
class PreviousTableTest {
  private static final StreamSet STREAMS = new StreamSet(ModelLog.MEMBER, 256, 2, 8);
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  private final ModelLog log = new ModelLog();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 6, 7})
  void keepsEveryKeyWhicheverRecordsAreLost(int retentionH) throws IOException {
    Map<String, Long> indexes = savePayments(4, "a", "b", "c", "d", "e");
    indexes.putAll(savePayments(4, "f", "g", "h"));
    Random random = new Random(retentionH);
    log.entries.stream()
        .filter(_ -> random.nextInt(7) < retentionH)
        .forEach(entry -> log.lostIndexes.add(entry.index()));

    assertThat(savePayments(retentionH, indexes.keySet().toArray(String[]::new)))
        .isEqualTo(indexes);
    assertThat(directory.resolve("previous")).doesNotExist();
    assertThat(savePayments(4, indexes.keySet().toArray(String[]::new))).isEqualTo(indexes);
  }

  @Test
  void keepsALostKeyAndTheLostRecordsAfterItUnderARaisedRetention() throws IOException {
    Map<String, Long> indexes = savePayments(4, "expired");
    log.timeMs += 6 * HOUR_MS;
    indexes.putAll(savePayments(4, "a"));
    log.getStream(256).stream()
        .filter(entry -> entry.index() >= indexes.get("a"))
        .forEach(entry -> log.lostIndexes.add(entry.index()));

    assertThat(savePayments(8, "expired", "a")).isEqualTo(indexes);
  }

  @Test
  void keepsALostKeyThatFollowsOnlyExpiredRecords() throws IOException {
    savePayments(4, "expired");
    log.timeMs += 10 * HOUR_MS;
    int firstIndex = log.entries.size();
    Map<String, Long> indexes = savePayments(4, "a");
    log.getStream(256).stream()
        .filter(entry -> entry.index() >= firstIndex)
        .forEach(entry -> log.lostIndexes.add(entry.index()));

    assertThat(savePayments(1, "a")).isEqualTo(indexes);
  }

  @Test
  void keepsALostKeyAcrossAnUpgrade() throws Exception {
    Map<String, Long> indexes = savePayments(4, "a");
    log.lostIndexes.addAll(indexes.values());
    indexes.putAll(savePayments(4, "b"));
    convertToPreviousVersion();

    assertThat(savePayments(4, "a", "b")).isEqualTo(indexes);
  }

  /** Bug 176: a table of 0.2.0 states no cutoff, and was taken to have removed no row. */
  @Test
  void waitsForALostKeyThatThePreviousVersionHadExpired() throws Exception {
    Map<String, Long> indexes = savePayments(1, "expired");
    log.timeMs += 2 * HOUR_MS;
    savePayments(1, "a");
    convertToPreviousVersion();
    log.lostIndexes.addAll(indexes.values());

    assertThatThrownBy(() -> savePayments(4, "expired")).hasMessageContaining("table lacks it");
    log.lostIndexes.clear();
    assertThat(savePayments(4, "expired")).isEqualTo(indexes);
  }

  @Test
  void waitsForALostKeyThatHadExpiredAndKeepsTheOthersMeanwhile() throws IOException {
    log.lostIndexes.addAll(savePayments(1, "expired").values());
    log.timeMs += 2 * HOUR_MS;
    Map<String, Long> indexes = savePayments(1, "a");
    log.lostIndexes.addAll(indexes.values());

    assertThatThrownBy(() -> savePayments(4, "expired")).hasMessageContaining("table lacks it");
    assertThat(savePayments(1, "a")).isEqualTo(indexes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesNoKeyFromATableWhoseRecordsTheLogHasDropped(
      boolean isUpgrade, @TempDir Path otherDirectory) throws Exception {
    savePayments(4, "dropped", "also dropped");
    if (isUpgrade) {
      convertToPreviousVersion();
    }
    log.truncateLog(0);
    log.lostIndexes.add(savePayments(otherDirectory, 4, "a", "b").get("a"));

    assertThatThrownBy(() -> savePayments(2, "a")).hasMessageContaining("previous key table");
  }

  private Map<String, Long> savePayments(int retentionH, String... keys) throws IOException {
    return savePayments(directory, retentionH, keys);
  }

  /** Runs a writer from its start to its release, and returns the index of each key. */
  private Map<String, Long> savePayments(Path tableDirectory, int retentionH, String... keys)
      throws IOException {
    Duration retention = Duration.ofHours(retentionH);
    try (RocksKeyTable table =
        RocksKeyTable.open(tableDirectory, Hash.ZERO, ModelLog.MEMBER, retention)) {
      ModelProcess process = new ModelProcess(log, new MemoryKeyTable(), new Random(1));
      process.hasExactSequences = true;
      process.writer =
          new KeyIndex(process, STREAMS, table, Payments.CIPHER, retention)
              .startWriter(CompletableFuture.allOf(), Runnable::run);
      Map<String, Long> indexes = new HashMap<>();
      for (String key : keys) {
        var results = process.trySubmit(List.of(Payments.createPayment(key, 1))).orElseThrow();
        process.drainSubmissions();
        indexes.put(key, results.getFirst().join().index());
      }
      process.writer.releaseStreams();
      process.drainSubmissions();
      log.timeMs += 60_000;
      return indexes;
    }
  }

  /** The summary of 0.2.0 ends after its owner and two maps. */
  private void convertToPreviousVersion() throws RocksDBException {
    byte[] key = Bytes.encodeUtf8("summary").toArray();
    try (Options options = new Options();
        RocksDB database =
            RocksDB.open(
                directory.toString(),
                RocksDB.listColumnFamilies(options, directory.toString()).stream()
                    .map(ColumnFamilyDescriptor::new)
                    .toList(),
                new ArrayList<>())) {
      Decoder decoder = new Decoder(Bytes.wrap(database.get(key)));
      decoder.readString(256);
      decoder.skipBytes(2 * Long.BYTES * decoder.readInt());
      decoder.skipBytes(2 * Long.BYTES * decoder.readInt());
      database.put(key, decoder.sliceFrom(0).toArray());
    }
  }
}
