package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.gateway.payment.Payments.createPayment;
import static org.zinnia.tierlog.gateway.payment.SubmitResult.Status.OUTCOME_UNKNOWN;
import static org.zinnia.tierlog.gateway.payment.SubmitResult.Status.REPLAYED;
import static org.zinnia.tierlog.gateway.payment.SubmitResult.Status.SAVED;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.codec.Bytes;

class KeyIndexTest {
  private static final StreamSet STREAMS = new StreamSet(ModelLog.MEMBER, 256, 2, 8);
  private static final Duration RETENTION = Duration.ofHours(1);

  private final ModelLog log = new ModelLog();
  private final MemoryKeyTable table = new MemoryKeyTable();

  /** Bug 14: the fence's fillers took the log past the table, which was then trusted. */
  @Test
  void forgetsAPaymentThatTheLogHasDropped() {
    savePaymentAndStop("kept");
    log.truncateLog((int) savePaymentAndStop("dropped"));

    PaymentWriter writer = startProcess(table).writer;

    assertThat(writer.findPayment("kept")).isPresent();
    assertThat(writer.findPayment("dropped")).isEmpty();
  }

  /** Bug 14: the identifier and the index of a dropped payment are used again. */
  @Test
  void findsAPaymentThatHasReplacedADroppedOne() {
    startProcess(table);
    int backupSize = log.entries.size();
    long index = savePaymentAndStop("dropped");
    log.truncateLog(backupSize);
    ModelProcess other = startProcess(new MemoryKeyTable());
    assertThat(savePayment(other, "new")).isEqualTo(index);
    startProcess(other.table);

    PaymentWriter writer = startProcess(table).writer;

    assertThat(writer.findPayment("new")).isPresent();
    assertThat(writer.findPayment("dropped")).isEmpty();
  }

  /** Bug 46: a start read the previous process's last records. */
  @Test
  void keepsItsTableWhenTheBlocksOfAllItsRecordsAreLost() {
    savePaymentAndStop("a");
    log.entries.forEach(entry -> log.lostIndexes.add(entry.index()));

    assertThat(startProcess(table).writer.findPayment("a")).isPresent();
  }

  /** Bug 46: a table that had seen no block after its last record could not be verified. */
  @Test
  void keepsItsTableWhenItWasKilledRightAfterALostPayment() {
    log.lostIndexes.add(savePayment(startProcess(table), "a"));
    log.timeMs += 60_000;

    assertThat(startProcess(table).writer.findPayment("a")).isPresent();
  }

  /** Bug 128: only the block 5 s after the lost record could verify the table. */
  @Test
  void keepsItsTableWhenALaterBlockIsLostToo() {
    log.lostIndexes.add(savePayment(startProcess(table), "a"));
    loseBlocks(4000, 6500);

    assertThat(startProcess(table).writer.findPayment("a")).isPresent();
  }

  /** Bug 128. */
  @Test
  void keepsATableThatHasSeenABlockAfterALongLostRange() {
    ModelProcess process = startProcess(table);
    log.lostIndexes.add(savePayment(process, "a"));
    loseBlocks(0, 30_000);
    process.writer.runMaintenance();

    assertThat(startProcess(table).writer.findPayment("a")).isPresent();
  }

  @Test
  void keepsATableThatHasSeenNoBlockAfterALongLostRange() {
    log.lostIndexes.add(savePayment(startProcess(table), "a"));
    loseBlocks(0, 30_000);

    assertThat(startProcess(table).writer.findPayment("a")).isPresent();
  }

  @Test
  void keepsATableWhoseLostLastRecordAPlanHasKept() {
    log.lostIndexes.add(savePayment(startProcess(table), "a"));
    log.truncateLog(log.entries.size());
    loseBlocks(0, 30_000);

    assertThat(startProcess(table).writer.findPayment("a")).isPresent();
  }

  @Test
  void waitsIfAPlanWithinALostRangeMayHaveDroppedItsLastRecord() {
    startProcess(table);
    int backupSize = log.entries.size();
    savePayment(startProcess(table), "dropped");
    log.truncateLog(backupSize);
    loseBlocks(-1, 30_000);
    log.lostIndexes.add(savePayment(startProcess(new MemoryKeyTable()), "new"));

    assertThatThrownBy(() -> startProcess(table)).hasMessageContaining("cannot verify");
    assertThat(table.findPayments(List.of("dropped"))).isNotEmpty();
  }

  @Test
  void distrustsATableWhoseLastRecordWasReplacedByALostOne() {
    startProcess(table);
    int backupSize = log.entries.size();
    long index = savePayment(startProcess(table), "dropped");
    log.truncateLog(backupSize);
    log.timeMs += 60_000;
    assertThat(savePayment(startProcess(new MemoryKeyTable()), "new")).isEqualTo(index);
    log.lostIndexes.add(index);

    assertThatThrownBy(() -> startProcess(table)).hasMessageContaining("cannot verify");

    log.lostIndexes.clear();
    startProcess(table);
    assertThat(table.findPayments(List.of("dropped", "new"))).containsOnlyKeys("new");
  }

  /** Bugs 46 and 1150: a record of any age may hold a permanent key, but no recent dated one. */
  @Test
  void refusesOnlyTheKeysThatBlocksFromBeforeTheRetentionMayHold() {
    savePaymentAndStop("old");
    MemoryKeyTable copy = table.copyPrefix(table.getUpdateCount());
    log.entries.forEach(entry -> log.lostIndexes.add(entry.index()));
    log.timeMs += RETENTION.toMillis() + 1;
    savePaymentAndStop("recent");

    assertThatThrownBy(() -> startProcess(new MemoryKeyTable()))
        .hasMessageContaining("cannot complete the key table");

    ModelProcess process = startWithGap(new MemoryKeyTable());
    assertThat(submitKey(process, "old")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(submitKey(process, "recent")).isEqualTo(REPLAYED);
    log.timeMs += DatedKeys.MAX_CLOCK_SKEW.toMillis() + 1;
    assertThat(submitKey(process, Payments.createDatedKey(log.timeMs, 1))).isEqualTo(SAVED);

    startProcess(copy);
    assertThat(copy.findPayments(List.of("old", "recent"))).hasSize(2);
  }

  /** Bug 46: a rebuild read the other members' blocks between its own. */
  @Test
  void rebuildsPastALostBlockOfAnotherMember() {
    savePaymentAndStop("a");
    log.lostIndexes.add((long) log.entries.size());
    log.orderForeignInstruction(STREAMS.createId(256, 0), Bytes.EMPTY);
    savePaymentAndStop("b");

    PaymentWriter writer = startProcess(new MemoryKeyTable()).writer;

    assertThat(writer.findPayment("a")).isPresent();
    assertThat(writer.findPayment("b")).isPresent();
  }

  /** Bug 177: each record before a lost block waited for the timeouts of two pages. */
  @Test
  void requestsOnlyOnePageThatEndsInALostBlock() {
    for (int i = 0; i < 10; i++) {
      savePaymentAndStop("key" + i);
    }
    log.lostIndexes.add((long) log.entries.size());
    log.orderForeignInstruction(STREAMS.createId(256, 0), Bytes.EMPTY);
    ModelProcess process = new ModelProcess(log, new MemoryKeyTable(), new Random(1));
    process.hasExactSequences = true;
    process.minPageEntries = log.entries.size();

    new KeyIndex(process, STREAMS, process.table, Payments.CIPHER, RETENTION).updateTable();

    assertThat(process.table.findPayments(List.of("key0", "key9"))).hasSize(2);
    assertThat(process.failedPageCount).isEqualTo(1);
  }

  /** Bug 46: a lost record that no table has may be a payment under any key. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10_000})
  void signsNothingWhileItLooksForALostPayment(int ageH) {
    log.lostIndexes.add(savePaymentAndStop("a"));
    log.timeMs += Duration.ofHours(ageH).toMillis();
    int logSize = log.entries.size();
    MemoryKeyTable newTable = new MemoryKeyTable();

    assertThatThrownBy(() -> startProcess(newTable))
        .hasMessageContaining("may be a payment under any key");
    assertThat(log.entries).hasSize(logSize);

    log.lostIndexes.clear();
    assertThat(startProcess(newTable).writer.findPayment("a")).isPresent();
  }

  /** Bug 1150. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10_000})
  void paysNewKeysPastALostPaymentAndReadsItOnceItIsRestored(int ageH) {
    String datedKey = Payments.createDatedKey(log.timeMs, 1);
    log.lostIndexes.add(savePaymentAndStop("a"));
    log.lostIndexes.add(savePaymentAndStop(datedKey));
    log.timeMs += Duration.ofHours(ageH).toMillis();
    ModelProcess process = startWithGap(new MemoryKeyTable());
    String prefix = process.table.getGap().orElseThrow().findPrefix().orElseThrow();

    assertThat(submitKey(process, "a")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(submitKey(process, datedKey)).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(submitKey(process, prefix + "b")).isEqualTo(SAVED);

    log.lostIndexes.clear();
    ModelProcess repaired = startProcess(process.table);
    assertThat(repaired.table.getGap()).isEmpty();
    assertThat(submitKey(repaired, "a")).isEqualTo(REPLAYED);
    assertThat(submitKey(repaired, "c")).isEqualTo(SAVED);
    assertThat(log.listPaidKeys()).containsExactly("a", datedKey, prefix + "b", "c");
  }

  /** Bug 1150. */
  @Test
  void skipsNoRecordThatIsServed() {
    ModelProcess first = startProcess(table);
    for (int i = 0; i < 300; i++) {
      long index = savePayment(first, "key" + i);
      if (i >= 20 && i < 157) {
        log.lostIndexes.add(index);
      }
    }

    ModelProcess process = startWithGap(new MemoryKeyTable());

    for (int i = 0; i < 300; i++) {
      assertThat(submitKey(process, "key" + i))
          .isEqualTo(i >= 20 && i < 157 ? OUTCOME_UNKNOWN : REPLAYED);
    }
  }

  @Test
  void losesNoKeyWithTheBlocksOfAWritersStart() {
    ModelProcess first = startProcess(table);
    log.entries.forEach(entry -> log.lostIndexes.add(entry.index()));
    savePayment(first, "a");

    ModelProcess process = startProcess(new MemoryKeyTable());

    assertThat(submitKey(process, "a")).isEqualTo(REPLAYED);
    assertThat(submitKey(process, "b")).isEqualTo(SAVED);
  }

  /** Starts a process that has already looked for another gateway, and orders its key prefix. */
  private ModelProcess startWithGap(MemoryKeyTable disk) {
    ModelProcess process = new ModelProcess(log, disk, new Random(1));
    process.hasExactSequences = true;
    KeyIndex keys = new KeyIndex(process, STREAMS, disk, Payments.CIPHER, RETENTION);
    keys.updateTable(Duration.ZERO);
    process.start(keys);
    process.writer.runMaintenance();
    process.drainSubmissions();
    return process;
  }

  private static SubmitResult.Status submitKey(ModelProcess process, String key) {
    var results = process.trySubmit(List.of(createPayment(key, 1))).orElseThrow();
    process.drainSubmissions();
    return results.getFirst().join().status();
  }

  /** The offsets are from the log's time, which then advances by a minute. */
  private void loseBlocks(long firstOffsetMs, long lastOffsetMs) {
    long startMs = log.timeMs;
    log.isLostTime =
        timeMs -> timeMs >= startMs + firstOffsetMs && timeMs <= startMs + lastOffsetMs;
    log.timeMs += 60_000;
  }

  private ModelProcess startProcess(MemoryKeyTable disk) {
    ModelProcess process = new ModelProcess(log, disk, new Random(1));
    process.hasExactSequences = true;
    process.start(new KeyIndex(process, STREAMS, disk, Payments.CIPHER, RETENTION));
    return process;
  }

  private long savePaymentAndStop(String key) {
    ModelProcess process = startProcess(table);
    long index = savePayment(process, key);
    log.timeMs++;
    process.writer.stopAfterDrain();
    process.drainSubmissions();
    return index;
  }

  private static long savePayment(ModelProcess process, String key) {
    var results = process.trySubmit(List.of(createPayment(key, 1))).orElseThrow();
    process.drainSubmissions();
    return results.getFirst().join().index();
  }
}
