package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.payment.Payments.createDatedKey;
import static org.zinnia.tierlog.gateway.payment.Payments.createPayment;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.gateway.payment.SubmitResult.Status;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** A gateway forgets a key only if it refuses a retry of it, whatever any clock shows. */
class KeyCutoffTest {
  private static final StreamSet STREAMS = new StreamSet(ModelLog.MEMBER, 256, 2, 8);
  private static final long MINUTE_MS = Duration.ofMinutes(1).toMillis();
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long YEAR_MS = Duration.ofDays(365).toMillis();
  private static final Bytes ID = Bytes.wrap(new byte[RejectionRecord.ID_BYTES]);

  private final ModelLog log = new ModelLog();
  private final MemoryKeyTable table = new MemoryKeyTable();
  private Duration retention = Duration.ofHours(24);
  private final String datedKey;
  private final ModelProcess process;

  KeyCutoffTest() {
    log.timeMs = 1000 * HOUR_MS;
    datedKey = createDatedKey(log.timeMs, 1);
    process = startProcess(table, 0);
  }

  /** The host's error is its time less the log's. All times are in minutes. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "bug 6: a jump that the host does not confirm, 0, 1, 2880, 0, -2880",
    "bug 6: a host that starts with the same wrong time, 0, 1, 2880, 0, 0",
    "bug 6: a log that gains time gradually, 0, 60, 1, 1410, -60",
    "bug 6: a log that runs ahead, 0, 1, 120, 1380, -120",
    "bug 16: a slow host, -360, 0, 0, 1441, 0",
    "bug 16: a fast host, 360, 0, 0, 1441, 0",
    "bug 190: several jumps, 0, 3, 840, 0, -2520",
    "bug 190: many jumps, 0, 840, 3, 0, -2520",
    "bug 190: a jump below the error of the host, 0, 1, 120, 1380, -480",
    "bug 190: a short jump, 0, 1, 5, 1439, -5",
    "bug 331: slow replicas are corrected, 2400, 1, 2400, 0, 0",
    "bug 334: an outage of a month, 0, 1, 43200, 0, 0",
    "ten years without a fault, 0, 0, 0, 5256000, 0"
  })
  void paysNoRetryTwice(
      String fault, long firstError, int jumpCount, long jump, long elapsed, long lastError) {
    process.clockErrorMs = firstError * MINUTE_MS;
    submitKey(process, "undated");
    submitKey(process, datedKey);
    MemoryKeyTable backup = table.copyPrefix(table.getUpdateCount());
    for (int count = 0; count < jumpCount; count++) {
      log.skipTime(jump * MINUTE_MS);
    }
    log.timeMs += elapsed * MINUTE_MS;
    process.clockErrorMs = lastError * MINUTE_MS;

    assertRetriesAreRecognised(process);
    for (MemoryKeyTable disk : List.of(table, backup, new MemoryKeyTable())) {
      assertRetriesAreRecognised(startProcess(disk, lastError * MINUTE_MS));
    }
    assertThat(log.listPaidKeys()).as(fault).containsExactly("undated", datedKey);
  }

  @Test
  void answersADatedKeyForItsRetentionAndThenForgetsAndRefusesIt() {
    submitKey(process, datedKey);

    advanceTime(process, 24 * HOUR_MS);
    assertThat(submitKey(process, datedKey)).isEqualTo(Status.REPLAYED);

    advanceTime(process, 2 * HOUR_MS);
    assertThat(table.findPayments(List.of(datedKey))).isEmpty();
    assertThat(submitKey(process, datedKey)).isEqualTo(Status.OUTCOME_UNKNOWN);
  }

  /** Bug 16: a table lacked the keys of a raised retention. */
  @ParameterizedTest
  @ValueSource(ints = {1, 24, 10_000})
  void keepsTheCutoffWithAnyRetentionAndAnyEarlierTable(int retentionH) {
    submitKey(process, datedKey);
    advanceTime(process, 48 * HOUR_MS);
    retention = Duration.ofHours(retentionH);

    for (int updateCount = 0; updateCount <= table.getUpdateCount(); updateCount++) {
      ModelProcess restarted = startProcess(table.copyPrefix(updateCount), -48 * HOUR_MS);
      assertThat(submitKey(restarted, datedKey)).isEqualTo(Status.OUTCOME_UNKNOWN);
    }
  }

  @Test
  void forgetsNothingUntilTheCutoffIsOrdered() {
    submitKey(process, datedKey);
    log.timeMs += 48 * HOUR_MS;

    process.writer.runMaintenance();
    process.writer.sendPayments();
    process.writer.runMaintenance();

    assertThat(submitKey(process, datedKey)).isEqualTo(Status.REPLAYED);
    assertThat(log.listCutoffs()).hasSize(1);
  }

  @Test
  void refusesAKeyThatWasPaidAndForgottenAfterItsLookUp() {
    var retry = process.writer.preparePayments(List.of(createPayment(datedKey, 1)), null);
    submitKey(process, datedKey);
    advanceTime(process, 48 * HOUR_MS);
    for (int i = 0; i < KeyLookUps.MAX_RECENT_WRITES; i++) {
      submitKey(process, "key" + i);
    }

    assertThat(process.writer.trySubmit(retry).orElseThrow().getFirst())
        .isCompletedWithValueMatching(result -> result.status() == Status.OUTCOME_UNKNOWN);
  }

  @Test
  void restoresTheKeysBelowACutoffThatAPlanHasDropped() {
    submitKey(process, datedKey);
    int keptSize = log.entries.size();
    advanceTime(process, 48 * HOUR_MS);

    log.truncateLog(keptSize);

    assertThat(submitKey(startProcess(table, 0), datedKey)).isEqualTo(Status.REPLAYED);
  }

  /** Bug 460: equal cutoff records in two logs made a table of the discarded one seem valid. */
  @Test
  void rebuildsATableWhoseLastCutoffIsRepeatedAtItsIndexAfterAPlan() {
    submitKey(process, datedKey);
    int keptSize = log.entries.size();
    ModelProcess beforePlan = startProcess(table, 0);
    submitKey(beforePlan, "dropped");
    advanceTime(beforePlan, 48 * HOUR_MS);
    int discardedSize = log.entries.size();

    log.truncateLog(keptSize);
    ModelProcess afterPlan = startProcess(new MemoryKeyTable(), 0);
    submitKey(afterPlan, "new");
    advanceTime(afterPlan, 0);
    assertThat(log.entries).hasSize(discardedSize);

    ModelProcess restarted = startProcess(table, 0);
    assertThat(submitKey(restarted, "new")).isEqualTo(Status.REPLAYED);
    assertThat(restarted.writer.findPayment("dropped")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersNoCutoffIfOnlyOneClockIsAhead(boolean isLogAhead) {
    submitKey(process, datedKey);

    process.clockErrorMs = isLogAhead ? -YEAR_MS : YEAR_MS;
    advanceTime(process, isLogAhead ? YEAR_MS : 0);

    assertThat(log.listCutoffs()).isEmpty();
  }

  @Test
  void acceptsNewDatedKeysAfterBothClocksHaveJumpedFarAhead() {
    long trueTimeMs = log.timeMs;
    submitKey(process, datedKey);

    advanceTime(process, YEAR_MS);

    assertThat(submitKey(process, datedKey)).isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(submitKey(process, createDatedKey(trueTimeMs + 1, 2))).isEqualTo(Status.SAVED);
  }

  @Test
  void paysOnlyUndatedKeysAfterCallersHaveSharedAWrongTimeForARetention() {
    long trueTimeMs = log.timeMs;
    advanceTime(process, YEAR_MS);
    submitKey(process, createDatedKey(log.timeMs, 2));
    advanceTime(process, 48 * HOUR_MS);

    String key = createDatedKey(trueTimeMs + 48 * HOUR_MS, 3);
    assertThat(submitKey(process, key)).isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(submitKey(process, "prefix-" + key)).isEqualTo(Status.SAVED);
  }

  @Test
  void refusesAKeyFromTheFutureUnlessItIsPaid() {
    String key = createDatedKey(log.timeMs + DatedKeys.MAX_CLOCK_SKEW.toMillis() + 1, 1);
    assertThat(submitKey(process, key)).isEqualTo(Status.FUTURE_KEY);
    assertThat(log.listPaidKeys()).isEmpty();

    process.clockErrorMs = YEAR_MS;
    assertThat(submitKey(process, key)).isEqualTo(Status.FUTURE_KEY);
    advanceTime(process, 1);
    assertThat(submitKey(process, key)).isEqualTo(Status.SAVED);
    process.clockErrorMs = -YEAR_MS;
    assertThat(submitKey(process, key)).isEqualTo(Status.REPLAYED);
  }

  /** Bug 127: a rejection ended with its record's retention. */
  @Test
  void keepsARejectionAndAMessageWithADatedIdentifierPermanently() {
    Payment message = new Payment(datedKey, createPayment("a", 1).transfer(), null, ID, null);
    Payment rejected = new Payment("rejected", message.transfer(), null, ID, ID);
    submitRecord(process, message);
    submitRecord(process, new RejectionRecord(ID, "RC01"));
    submitKey(process, createDatedKey(log.timeMs, 2));

    advanceTime(process, YEAR_MS);

    assertThat(log.hasCutoffAbove(datedKey)).isTrue();
    for (MemoryKeyTable disk : List.of(table, new MemoryKeyTable())) {
      ModelProcess restarted = startProcess(disk, 0);
      assertThat(restarted.writer.findPayment(datedKey)).isPresent();
      assertThat(submitRecord(restarted, rejected)).isEqualTo(Status.CONFLICT);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "01234567-89ab-7000-8000-000000000000, 0x0123456789ab",
    "FFFFFFFF-FFFF-7FFF-BFFF-FFFFFFFFFFFF, 0xffffffffffff",
    "01234567-89ab-4000-8000-000000000000, -1",
    "01234567-89ab-7000-c000-000000000000, -1",
    "0123456g-89ab-7000-8000-000000000000, -1",
    "0123456789ab70008000000000000000, -1"
  })
  void takesOnlyAUuidOfVersion7ForDated(String key, long expectedTimeMs) {
    assertThat(DatedKeys.parseTimeMs(key).orElse(-1)).isEqualTo(expectedTimeMs);
  }

  private void assertRetriesAreRecognised(ModelProcess gateway) {
    advanceTime(gateway, 0);
    assertThat(submitKey(gateway, "undated")).isEqualTo(Status.REPLAYED);
    assertThat(submitKey(gateway, datedKey))
        .isEqualTo(log.hasCutoffAbove(datedKey) ? Status.OUTCOME_UNKNOWN : Status.REPLAYED);
  }

  private void advanceTime(ModelProcess gateway, long durationMs) {
    log.timeMs += durationMs;
    gateway.writer.runMaintenance();
    gateway.drainSubmissions();
  }

  private static Status submitKey(ModelProcess gateway, String key) {
    return submitRecord(gateway, createPayment(key, 1));
  }

  private static Status submitRecord(ModelProcess gateway, KeyedRecord keyed) {
    var results = gateway.writer.trySubmit(gateway.writer.preparePayments(List.of(keyed), null));
    gateway.drainSubmissions();
    return results.orElseThrow().getFirst().resultNow().status();
  }

  private ModelProcess startProcess(MemoryKeyTable disk, long clockErrorMs) {
    ModelProcess started = new ModelProcess(log, disk, new Random(1));
    started.hasExactSequences = true;
    started.clockErrorMs = clockErrorMs;
    started.start(new KeyIndex(started, STREAMS, disk, Payments.CIPHER, retention));
    return started;
  }
}
