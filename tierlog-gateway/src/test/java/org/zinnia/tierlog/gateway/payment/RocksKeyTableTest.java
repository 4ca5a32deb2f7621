package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.zinnia.tierlog.protocol.crypto.Hash;

class RocksKeyTableTest {
  private static final StreamSet STREAMS = StreamSet.createWritable(3);
  private static final int STREAM = STREAMS.firstStream();

  @TempDir Path directory;

  @Test
  void keepsRowsAndSequencesAcrossARestartUntilTheCutoffPassesThem() throws IOException {
    KeyTable.Row older = createRow(1, 1999);
    KeyTable.Row younger = createRow(2, 2000);
    try (RocksKeyTable table = openTable(STREAMS)) {
      table.addRows(List.of(older, younger), Map.of(STREAM, 3L));
    }
    try (RocksKeyTable table = openTable(STREAMS)) {
      assertThat(table.getNextSequence(STREAM)).isEqualTo(3);
      assertThat(table.getNextSequence(STREAM + 1)).isZero();
      table.raiseCutoff(1999);
      assertThat(findRow(table, older)).isEqualTo(older.saved());
      table.raiseCutoff(2000);
      assertThat(findRow(table, older)).isNull();
      assertThat(findRow(table, younger)).isEqualTo(younger.saved());
    }
  }

  /** Bug 127: a rejection was forgotten with its first record. */
  @Test
  void keepsUndatedKeysRejectionsAndMessagesAtAnyCutoff() throws IOException {
    KeyTable.Row dated = createRow(1, 1000);
    List<KeyTable.Row> rows =
        List.of(
            new KeyTable.Row("invoice", dated.saved(), false),
            new KeyTable.Row(
                RejectionRecord.formatKey(RejectionRecord.DIGEST), dated.saved(), false),
            new KeyTable.Row(Payments.createDatedKey(1500, 2), dated.saved(), true));
    try (RocksKeyTable table = openTable(STREAMS)) {
      table.addRows(rows, Map.of());
      table.addRows(List.of(dated), Map.of());
      assertThat(table.findLatestKeyTimeMs(1000)).isEmpty();
      assertThat(table.findLatestKeyTimeMs(2000)).hasValue(1000);

      table.raiseCutoff(Long.MAX_VALUE);
      table.raiseCutoff(1);
      table.addRows(List.of(dated), Map.of());

      assertThat(rows).allMatch(row -> row.saved().equals(findRow(table, row)));
      assertThat(findRow(table, dated)).isNull();
    }
  }

  /** Bug 338: any failure to open the table deleted it. */
  @Test
  void keepsATableWhoseDiskIsFull() throws IOException {
    List<KeyTable.Row> rows = fillTable();
    RocksDBException failure =
        new RocksDBException(
            new Status(Status.Code.IOError, Status.SubCode.NoSpace, "No space left on device"));

    assertThatThrownBy(() -> TableDamage.deleteOrRethrow(directory, failure)).isSameAs(failure);

    try (RocksKeyTable table = openTable(STREAMS)) {
      assertThat(rows).allMatch(row -> row.saved().equals(findRow(table, row)));
    }
  }

  /** Bug 338. A symbolic link to itself fails with an I/O error, also for root. */
  @Test
  void keepsATableWhoseStartCannotReadAFile(@TempDir Path otherDirectory) throws IOException {
    List<KeyTable.Row> rows = fillTable();
    for (Path file : readFiles().keySet()) {
      Path moved = Files.move(file, otherDirectory.resolve("moved"));
      // RocksDB takes a CURRENT that it cannot resolve for a missing one.
      Files.createSymbolicLink(file, file.endsWith("CURRENT") ? otherDirectory : file);

      assertThatThrownBy(() -> openTable(STREAMS).close(), "unreadable %s", file)
          .isInstanceOf(IOException.class);

      Files.delete(file);
      Files.move(moved, file);
    }
    try (RocksKeyTable table = openTable(STREAMS)) {
      assertThat(rows).allMatch(row -> row.saved().equals(findRow(table, row)));
    }
  }

  @Test
  void refusesASecondUserAndAnotherMember() throws IOException {
    try (RocksKeyTable _ = openTable(STREAMS)) {
      assertThatThrownBy(() -> openTable(STREAMS)).hasMessageContaining("LOCK");
    }
    assertThatThrownBy(() -> openTable(StreamSet.createWritable(4)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("member 3, expected");
  }

  @Test
  void neverTakesADamagedRowForAnUnknownKeyAndThenStartsEmpty() throws IOException {
    List<KeyTable.Row> rows = fillTable();
    for (Path file : listTableFiles()) {
      byte[] content = Files.readAllBytes(file);
      if (content.length > 10_000) {
        content[content.length / 3] ^= 1;
        Files.write(file, content);
      }
    }

    try (RocksKeyTable table = openTable(STREAMS)) {
      assertThatThrownBy(() -> rows.forEach(row -> assertThat(findRow(table, row)).isNotNull()))
          .isInstanceOf(KeyTableException.class);
    }
    assertTableIsEmpty();
  }

  @Test
  void startsEmptyWhenAFileIsMissing() throws IOException {
    fillTable();
    Files.delete(listTableFiles().getFirst());

    assertTableIsEmpty();
  }

  /** A file-by-file backup of a running gateway reads each file at another time, or misses it. */
  @Test
  void coversOnlyRowsThatItHasAfterAnyMixOfOlderAndDamagedFiles() throws IOException {
    List<KeyTable.Row> rows = new ArrayList<>();
    List<Map<Path, byte[]>> snapshots = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      try (RocksKeyTable table = openTable(STREAMS)) {
        for (int write = 0; write < 3; write++) {
          rows.add(createRow(rows.size(), 500L * rows.size()));
          table.addRows(List.of(rows.getLast()), Map.of(STREAM, (long) rows.size()));
          snapshots.add(readFiles());
        }
      }
    }
    Map<Path, byte[]> latest = snapshots.getLast();
    for (Path file : latest.keySet()) {
      byte[] content = latest.get(file);
      List<byte[]> versions = new ArrayList<>();
      snapshots.stream().skip(2).forEach(snapshot -> versions.add(snapshot.get(file)));
      for (int length : List.of(content.length - 1, content.length * 9 / 10, content.length / 2)) {
        versions.add(Arrays.copyOf(content, length));
        versions.add(Arrays.copyOf(versions.getLast(), content.length));
      }
      for (byte[] version : versions) {
        Map<Path, byte[]> files = new HashMap<>(latest);
        files.compute(file, (_, _) -> version);
        replaceFiles(files);
        try (RocksKeyTable table = openTable(STREAMS)) {
          assertThat(rows.subList(0, (int) table.getNextSequence(STREAM)))
              .as("covered rows with version %d of %s", versions.indexOf(version), file)
              .allMatch(row -> row.saved().equals(findRow(table, row)));
        }
      }
    }
  }

  @Test
  void staysTrustedAfterExpiryAndRepeatedKeys() throws IOException {
    KeyTable.Row repeated = createRow(2, 2000);
    try (RocksKeyTable table = openTable(STREAMS)) {
      table.addRows(List.of(createRow(1, 0), repeated, repeated), Map.of(STREAM, 3L));
      table.addRows(List.of(repeated), Map.of(STREAM, 4L));
      table.raiseCutoff(1000);
    }
    try (RocksKeyTable table = openTable(STREAMS)) {
      assertThat(table.getNextSequence(STREAM)).isEqualTo(4);
    }
  }

  @Test
  void keepsItsAnchorAndCutoffAcrossARestartUntilItIsCleared() throws IOException {
    KeyTable.Row row = createRow(1, 2000);
    TableAnchor anchor = new TableAnchor(row.saved().id(), 10, Hash.ZERO, 2000, 7);
    try (RocksKeyTable table = openTable(STREAMS)) {
      table.raiseAnchor(anchor);
      table.raiseAnchor(new TableAnchor(row.saved().id(), 9, Hash.ZERO, 2000, 7));
      table.addRows(List.of(row), Map.of(STREAM, 2L));
      table.raiseCutoff(500);
    }
    try (RocksKeyTable table = openTable(STREAMS)) {
      assertThat(table.getAnchor()).hasValue(anchor);
      assertThat(table.getCutoffMs()).isEqualTo(500);
      table.clearTable(/* keepsSignedKeys= */ false);
      assertThat(findRow(table, row)).isNull();
      assertThat(table.getAnchor()).isEmpty();
    }
    assertTableIsEmpty();
  }

  /** Returns the files that determine the table's content. */
  private Map<Path, byte[]> readFiles() throws IOException {
    Map<Path, byte[]> contents = new TreeMap<>();
    try (var files = Files.newDirectoryStream(directory, "{CURRENT,MANIFEST-*,*.log,*.sst}")) {
      for (Path file : files) {
        contents.put(file, Files.readAllBytes(file));
      }
    }
    return contents;
  }

  private void replaceFiles(Map<Path, byte[]> contents) throws IOException {
    MoreFiles.deleteDirectoryContents(directory);
    for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
  }

  /** Opening the table a second time moves the rows from the write-ahead log to table files. */
  private List<KeyTable.Row> fillTable() throws IOException {
    List<KeyTable.Row> rows = IntStream.range(0, 2000).mapToObj(i -> createRow(i, 0)).toList();
    try (RocksKeyTable table = openTable(STREAMS)) {
      table.addRows(rows, Map.of(STREAM, (long) rows.size()));
    }
    openTable(STREAMS).close();
    return rows;
  }

  private static SavedPayment findRow(KeyTable table, KeyTable.Row row) {
    return table.findPayments(List.of("unknown", row.key())).get(row.key());
  }

  private void assertTableIsEmpty() throws IOException {
    try (RocksKeyTable table = openTable(STREAMS)) {
      assertThat(table.getNextSequence(STREAM)).isZero();
    }
  }

  private List<Path> listTableFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".sst")).toList();
    }
  }

  private RocksKeyTable openTable(StreamSet streams) throws IOException {
    return RocksKeyTable.open(directory, Hash.ZERO, streams.member());
  }

  private static KeyTable.Row createRow(int sequence, long timestampMs) {
    Payment payment =
        Payments.createPayment(Payments.createDatedKey(timestampMs, sequence), sequence + 1);
    return new KeyTable.Row(
        payment.idempotencyKey(),
        new SavedPayment(
            STREAMS.createId(STREAM, sequence), 10L * sequence, payment.computeDigest()),
        false);
  }
}
