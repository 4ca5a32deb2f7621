package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.gateway.payment.SubmitResult.Status.OUTCOME_UNKNOWN;
import static org.zinnia.tierlog.gateway.payment.SubmitResult.Status.REPLAYED;
import static org.zinnia.tierlog.gateway.payment.SubmitResult.Status.SAVED;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** On a log that is pruned, a gateway uses every copy of its member's keys. */
@Timeout(120)
class PrunedKeysTest {
  @TempDir Path directory;
  private final ModelLog log = new ModelLog();
  private final List<PrunedModelProcess> processes = new ArrayList<>();

  @AfterEach
  void closeProcesses() {
    processes.forEach(PrunedModelProcess::close);
  }

  /** Bug 1005. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void aKilledWriterLosesNoKey(boolean isOrdered, boolean hasLaterWriter) throws IOException {
    PrunedModelProcess killed = openProcess("a").takeOver();
    assertThat(killed.savePayment("saved")).isEqualTo(SAVED);
    var _ = killed.submitPayment("pending");
    if (isOrdered) {
      killed.resendBundles();
    }
    killed.close();
    pruneLog();
    if (hasLaterWriter) {
      takeOverWithGap("b");
    }

    PrunedModelProcess restarted = openProcess("a").takeOver();

    assertThat(restarted.keys.getGap()).isEmpty();
    assertThat(restarted.savePayment("saved")).isEqualTo(REPLAYED);
    assertThat(restarted.savePayment("pending")).isEqualTo(isOrdered ? OUTCOME_UNKNOWN : SAVED);
    assertThat(restarted.savePayment("new")).isEqualTo(SAVED);
    assertThat(log.listPaidKeys()).containsExactly("saved", "pending", "new");
  }

  /** Bug 1005. */
  @Test
  void signedKeysDoNotStandForTheRecordsOfALaterWriter() throws IOException {
    PrunedModelProcess killed = openProcess("a").takeOver();
    var _ = killed.submitPayment("unordered");
    killed.close();
    assertThat(openProcess("b").takeOver().savePayment("other")).isEqualTo(SAVED);
    pruneLog();

    assertThatThrownBy(openProcess("a")::takeOver).isInstanceOf(IncompleteTableException.class);
  }

  /** Bug 1346. The table lacks the update, as after a power cut. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void signedKeysRestoreACutoffOnlyIfItIsOrdered(boolean isOrdered) throws IOException {
    log.timeMs = Duration.ofDays(1).toMillis();
    String unusedKey = Payments.createDatedKey(log.timeMs, 2);
    PrunedModelProcess killed = openProcess("a").takeOver();
    assertThat(killed.savePayment(Payments.createDatedKey(log.timeMs, 1))).isEqualTo(SAVED);
    log.timeMs *= 2;
    killed.writer.runMaintenance();
    killed.writer.sendPayments();
    if (isOrdered) {
      killed.resendBundles();
    }
    killed.close();
    pruneLog();

    PrunedModelProcess restarted = openProcess("a").takeOver();

    assertThat(log.hasCutoffAbove(unusedKey)).isEqualTo(isOrdered);
    assertThat(restarted.keys.getGap()).isEmpty();
    assertThat(restarted.savePayment(unusedKey)).isEqualTo(isOrdered ? OUTCOME_UNKNOWN : SAVED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CURRENT",
        "MANIFEST*",
        "*.sst",
        "OPTIONS*",
        "*.log",
        "{CURRENT,MANIFEST*}",
        "{CURRENT,*.sst}",
        "{CURRENT,*.log}",
        "{*.sst,*.log}",
        "*"
      })
  void aPartlyDeletedPreviousTableDoesNotBlockATableWithAGap(String deletedGlob)
      throws IOException {
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment("lost")).isEqualTo(SAVED);
    first.rocksTable.clearTable(/* keepsSignedKeys= */ false);
    first.rocksTable.readPreviousTable((_, _) -> false);
    first.close();
    pruneLog();
    Path previous = directory.resolve("data-a/previous");
    try (var files = Files.newDirectoryStream(previous, deletedGlob)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }

    PrunedModelProcess restarted = takeOverWithGap("a");

    assertThat(restarted.savePayment("lost")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(previous).doesNotExist();
  }

  /** Bug 1391. The later writer's start record is retained, or is pruned too. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aCheckpointSuppliesTheIndexOfASignedKey(boolean isStartPruned, boolean isCopied)
      throws IOException {
    PrunedModelProcess killed = openProcess("a").takeOver();
    var _ = killed.submitPayment("pending");
    killed.resendBundles();
    killed.close();
    long index = log.entries.getLast().index();
    PrunedModelProcess later = openProcess("b").takeOver();
    later.writeCheckpoint();
    LongStream.rangeClosed(0, isStartPruned ? log.entries.size() - 1 : index)
        .forEach(log.lostIndexes::add);

    PrunedModelProcess restarted = openProcess("a", isCopied ? "a" : "b");
    if (isCopied) {
      if (!isStartPruned) {
        restarted.keys.updateTable();
      }
      restarted.keys.updateTable(later.checkpoints.getSource());
    }
    restarted.takeOver();

    assertThat(restarted.savePayment("pending")).isEqualTo(REPLAYED);
    assertThat(restarted.writer.findPayment("pending").orElseThrow().join().index())
        .isEqualTo(index);
    assertThat(restarted.savePayment("new")).isEqualTo(SAVED);
    assertThat(log.listPaidKeys()).containsExactly("pending", "new");
  }

  /** Bug 1393. */
  @ParameterizedTest
  @CsvSource({"table, false", "checkpoints, false", "table, true", "checkpoints, true"})
  void aKeyUnderAPrefixThatAPlanHasDroppedIsPaidOnce(String survivor, boolean isPrunedAfterPlan)
      throws IOException {
    String prefix = dropKeyPrefix();
    if (isPrunedAfterPlan) {
      pruneLog();
    }

    PrunedModelProcess resumed =
        (survivor.equals("table") ? openProcess("b", "c") : openProcess("c", "b")).takeOver();
    resumed.writer.runMaintenance();
    resumed.drainSubmissions();
    resumed.close();
    resumed = openProcess(survivor.equals("table") ? "b" : "c").takeOver();

    assertThat(resumed.savePayment(prefix + "dropped")).isEqualTo(SAVED);
    assertThat(resumed.savePayment(prefix + "dropped")).isEqualTo(REPLAYED);
    assertThat(resumed.savePayment("lost")).isEqualTo(OUTCOME_UNKNOWN);
    // Only an ordered prefix holds at every successor.
    assertThat(resumed.keys.getGap().orElseThrow().findPrefix().orElseThrow()).isNotEqualTo(prefix);
    assertThat(log.listPaidKeys()).containsExactly("lost", prefix + "dropped");
  }

  /** Bug 1393. Gateway "a" has no gap, so it accepts any key. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aDroppedPrefixDoesNotHoldForSkippedRecordsOfTheResumedLog(
      boolean isRestoredFirst, boolean hasSecondPlan) throws IOException {
    String prefix = dropKeyPrefix();
    int backupSize = log.entries.size();
    if (isRestoredFirst) {
      PrunedModelProcess standby = openProcess("b");
      standby.keys.updateTable();
      standby.close();
    }
    if (hasSecondPlan) {
      log.truncateLog(backupSize);
    }
    assertThat(openProcess("a").takeOver().savePayment(prefix + "dropped")).isEqualTo(SAVED);
    pruneLog();
    PrunedModelProcess resumed = openProcess("b");

    resumed.keys.updateTable(Duration.ZERO);

    assertThat(resumed.takeOver().savePayment(prefix + "dropped")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(log.listPaidKeys()).containsExactly("lost", prefix + "dropped");
  }

  /** Returns the prefix of gateway "b", whose record and payment a plan has dropped. */
  private String dropKeyPrefix() throws IOException {
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment("lost")).isEqualTo(SAVED);
    first.close();
    pruneLog();
    int backupSize = log.entries.size();
    PrunedModelProcess second = takeOverWithGap("b");
    String prefix = second.keys.getGap().orElseThrow().findPrefix().orElseThrow();
    assertThat(second.savePayment(prefix + "dropped")).isEqualTo(SAVED);
    second.writeCheckpoint();
    second.close();
    log.truncateLog(backupSize);
    return prefix;
  }

  /** Bug 1262. */
  @Test
  void aSignedKeyOfALostBlockGetsItsIndexOnceTheBlockIsRestored() throws IOException {
    PrunedModelProcess killed = openProcess("a").takeOver();
    var _ = killed.submitPayment("pending");
    killed.resendBundles();
    killed.close();
    long index = log.entries.getLast().index();
    log.lostIndexes.add(index);
    PrunedModelProcess restarted = openProcess("a");
    restarted.isPruning = false;
    restarted.keys.updateTable(Duration.ZERO);
    restarted.takeOver();
    assertThat(restarted.savePayment("pending")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(restarted.savePayment("new")).isEqualTo(SAVED);

    log.lostIndexes.clear();
    restarted.close();
    PrunedModelProcess repaired = openProcess("a").takeOver();

    assertThat(repaired.savePayment("pending")).isEqualTo(REPLAYED);
    assertThat(repaired.writer.findPayment("pending").orElseThrow().join().index())
        .isEqualTo(index);
    assertThat(log.listPaidKeys()).containsExactly("pending", "new");
  }

  /** Bug 1118. */
  @Test
  void losesNoKeyIfAStandbyIsKilledDuringItsTakeover() throws IOException {
    PrunedModelProcess killed = openProcess("a").takeOver();
    var _ = killed.submitPayment("pending");
    killed.resendBundles();
    killed.close();
    log.orderBundle(
        log.signBundle(
            new InstructionId(ModelLog.MEMBER, StreamSet.GENERATION_STREAM, log.getGeneration()),
            List.of(Bytes.EMPTY)));
    pruneLog();

    assertThat(openProcess("a").takeOver().savePayment("new")).isEqualTo(SAVED);
  }

  /** Bug 1005. */
  @Test
  void aSecondLossIsRepairedByACheckpointFromAfterTheFirst() throws IOException {
    assertThat(openProcess("a").takeOver().savePayment("lost")).isEqualTo(SAVED);
    pruneLog();
    PrunedModelProcess second = takeOverWithGap("b");
    String prefix = second.keys.getGap().orElseThrow().findPrefix().orElseThrow();
    assertThat(second.savePayment(prefix + "1")).isEqualTo(SAVED);
    second.writeCheckpoint();
    pruneLog();
    PrunedModelProcess third = takeOverWithGap("c");
    assertThat(third.savePayment(prefix + "1")).isEqualTo(OUTCOME_UNKNOWN);
    KeyGap firstGap = second.keys.getGap().orElseThrow();
    assertThat(firstGap.isProperSubsetOf(third.keys.getGap().orElseThrow())).isTrue();
    third.close();

    PrunedModelProcess repaired = openProcess("c", "b").takeOver();

    assertThat(repaired.savePayment(prefix + "1")).isEqualTo(REPLAYED);
    assertThat(repaired.savePayment(prefix + "2")).isEqualTo(SAVED);
    assertThat(repaired.savePayment("lost")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(firstGap.isProperSubsetOf(repaired.keys.getGap().orElseThrow())).isFalse();
  }

  /** Bug 1025. */
  @ParameterizedTest
  @ValueSource(strings = {"table", "checkpoints"})
  void keepsThePrunedKeysOfALogThatAPlanHasTruncated(String survivor) throws IOException {
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment("kept")).isEqualTo(SAVED);
    pruneLog();
    int backupSize = log.entries.size();
    assertThat(first.savePayment("dropped")).isEqualTo(SAVED);
    first.writeCheckpoint();
    first.writeCheckpoint();
    first.close();
    log.truncateLog(backupSize);

    PrunedModelProcess resumed =
        (survivor.equals("table") ? openProcess("a", "b") : openProcess("b", "a")).takeOver();

    assertThat(resumed.keys.getGap()).isEmpty();
    assertThat(resumed.savePayment("kept")).isEqualTo(REPLAYED);
    assertThat(resumed.savePayment("dropped")).isEqualTo(SAVED);
    assertThat(log.listPaidKeys()).containsExactly("kept", "dropped");
  }

  /** Bug 1702. The other gateway's payment takes the identifier of the dropped one. */
  @ParameterizedTest
  @CsvSource({"table, false", "checkpoints, false", "table, true", "checkpoints, true"})
  void keepsTheUndecryptableKeysOfALogThatAPlanHasTruncated(String survivor, boolean hasLaterWriter)
      throws IOException {
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment("kept")).isEqualTo(SAVED);
    int backupSize = log.entries.size();
    assertThat(first.savePayment("dropped")).isEqualTo(SAVED);
    first.writeCheckpoint();
    first.close();
    log.truncateLog(backupSize);
    if (hasLaterWriter) {
      assertThat(openProcess("other").takeOver().savePayment("later")).isEqualTo(SAVED);
    }

    PrunedModelProcess resumed =
        survivor.equals("table") ? openProcess("a", "b") : openProcess("b", "a");
    MessageCipher cipher = new MessageCipher(List.of(), () -> Payments.CONFIGURATION);
    resumed.start(
        new KeyIndex(
            resumed,
            ModelLog.MEMBER,
            resumed.rocksTable,
            cipher,
            Duration.ofHours(1),
            resumed.checkpoints));

    assertThat(resumed.savePayment("kept")).isEqualTo(REPLAYED);
    assertThat(resumed.savePayment("dropped")).isEqualTo(hasLaterWriter ? OUTCOME_UNKNOWN : SAVED);
    assertThat(resumed.savePayment("later")).isEqualTo(hasLaterWriter ? OUTCOME_UNKNOWN : SAVED);
  }

  /** Bug 1700. */
  @Test
  void aMixedCaseUuidIsOneKeyWhilePendingAndAfterARebuild() throws IOException {
    String lowerCase = "8a562c67-ca16-48ba-b074-65581be6f011";
    PrunedModelProcess first = openProcess("a").takeOver();
    var _ = first.submitPayment(lowerCase.replace('a', 'A'));
    assertThat(first.savePayment(lowerCase.replace('b', 'B'))).isEqualTo(REPLAYED);

    assertThat(openProcess("b").takeOver().savePayment(lowerCase)).isEqualTo(REPLAYED);
    assertThat(log.listPaidKeys()).containsExactly(lowerCase.replace('a', 'A'));
  }

  /** Bug 1345. */
  @ParameterizedTest
  @ValueSource(strings = {"table", "checkpoints"})
  void aCutoffThatAPlanHasDroppedBindsASuccessorOnceItIsReported(String survivor)
      throws IOException {
    log.timeMs = Duration.ofDays(1).toMillis();
    String unusedKey = Payments.createDatedKey(log.timeMs, 2);
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment(Payments.createDatedKey(log.timeMs, 1))).isEqualTo(SAVED);
    openProcess("standby").keys.updateTable();
    processes.getLast().close();
    pruneLog();
    int backupSize = log.entries.size();
    log.timeMs *= 2;
    first.writer.runMaintenance();
    first.drainSubmissions();
    first.writeCheckpoint();
    first.close();
    log.truncateLog(backupSize);
    PrunedModelProcess resumed =
        (survivor.equals("table") ? openProcess("a", "b") : openProcess("b", "a")).takeOver();

    CompletableFuture<Long> cutoffMs = resumed.writer.confirmCutoff(List.of(unusedKey));
    assertThat(cutoffMs).isNotDone();
    resumed.drainSubmissions();

    assertThat(DatedKeys.isDatedBefore(unusedKey, cutoffMs.resultNow())).isTrue();
    assertThat(openProcess("standby").takeOver().savePayment(unusedKey)).isEqualTo(OUTCOME_UNKNOWN);
  }

  /** Bug 1266. */
  @Test
  void aCheckpointFromBeforeAPlanRepairsAGap() throws IOException {
    dropLaterWriter();
    takeOverWithGap("b").close();

    PrunedModelProcess repaired = openProcess("b", "a").takeOver();

    assertThat(repaired.keys.getGap()).isEmpty();
    assertThat(repaired.savePayment("kept")).isEqualTo(REPLAYED);
    assertThat(repaired.savePayment("dropped")).isEqualTo(SAVED);
  }

  /** Bug 1266. The other gateway's records are on one stream, or on each. */
  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void aTableFromBeforeAPlanRepairsTheGapOfALaterCheckpoint(int paymentCount) throws IOException {
    dropLaterWriter();
    PrunedModelProcess later = takeOverWithGap("b");
    String prefix = later.keys.getGap().orElseThrow().findPrefix().orElseThrow();
    for (int number = 0; number < paymentCount; number++) {
      var _ = later.submitPayment(prefix + number);
      later.writer.sendPayments();
    }
    later.drainSubmissions();
    later.writeCheckpoint();
    pruneLog();

    PrunedModelProcess repaired = openProcess("a", "b").takeOver();

    assertThat(repaired.savePayment("kept")).isEqualTo(REPLAYED);
    assertThat(repaired.savePayment(prefix + 0)).isEqualTo(REPLAYED);
    assertThat(repaired.savePayment("dropped")).isEqualTo(SAVED);
    assertThat(directory.resolve("data-a/previous")).doesNotExist();
  }

  /** Leaves gateway "a" with a table and checkpoints whose last writer a plan has dropped. */
  private void dropLaterWriter() throws IOException {
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment("kept")).isEqualTo(SAVED);
    first.writeCheckpoint();
    first.close();
    pruneLog();
    int backupSize = log.entries.size();
    PrunedModelProcess second = openProcess("a").takeOver();
    assertThat(second.savePayment("dropped")).isEqualTo(SAVED);
    second.writeCheckpoint();
    second.writeCheckpoint();
    second.close();
    log.truncateLog(backupSize);
  }

  /** Bug 1267. */
  @Test
  void aCheckpointOfAnEarlierLogDoesNotHideTheWritersFromAStandby() throws IOException {
    try (PrunedModelProcess earlier =
        new PrunedModelProcess(
            createEarlierLog(), directory.resolve("data-c"), directory.resolve("checkpoints-a"))) {
      earlier.takeOver();
      for (int number = 0; number < 100; number++) {
        assertThat(earlier.savePayment("earlier" + number)).isEqualTo(SAVED);
      }
      earlier.writeCheckpoint();
    }
    PrunedModelProcess writer = openProcess("a").takeOver();
    assertThat(writer.savePayment("paid")).isEqualTo(SAVED);
    writer.writeCheckpoint();
    pruneLog();

    PrunedModelProcess standby = openProcess("b");
    standby.keys.updateTable(writer.checkpoints.getSource());

    assertThat(standby.takeOver().savePayment("paid")).isEqualTo(REPLAYED);
  }

  /** Bug 1119. */
  @Test
  void keepsThePrunedKeysAfterASecondPlanFromTheSameBackup() throws IOException {
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment("kept")).isEqualTo(SAVED);
    first.close();
    pruneLog();
    int backupSize = log.entries.size();
    log.truncateLog(backupSize);
    PrunedModelProcess second = openProcess("a").takeOver();
    assertThat(second.savePayment("dropped")).isEqualTo(SAVED);
    second.close();
    log.truncateLog(backupSize);
    PrunedModelProcess third = openProcess("a");
    third.discardedTerm = 1;

    assertThat(third.takeOver().savePayment("kept")).isEqualTo(REPLAYED);
  }

  /** Bug 1120. */
  @Test
  void keepsThePrunedKeysIfItStartsAPeriodAfterAPlan() throws IOException {
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment("kept")).isEqualTo(SAVED);
    first.writeCheckpoint();
    int backupSize = log.entries.size();
    assertThat(first.savePayment("dropped")).isEqualTo(SAVED);
    first.close();
    log.truncateLog(backupSize);
    pruneLog();

    assertThat(openProcess("a", "b").takeOver().savePayment("dropped")).isEqualTo(SAVED);
  }

  /** Bug 1025. */
  @Test
  void aTruncatedTableDoesNotStandForPrunedRecordsOfTheResumedLog() throws IOException {
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment("kept")).isEqualTo(SAVED);
    int backupSize = log.entries.size();
    assertThat(first.savePayment("dropped")).isEqualTo(SAVED);
    first.close();
    log.truncateLog(backupSize);
    assertThat(openProcess("b").takeOver().savePayment("later")).isEqualTo(SAVED);
    pruneLog();

    PrunedModelProcess resumed = openProcess("a");
    assertThatThrownBy(resumed::takeOver).isInstanceOf(IncompleteTableException.class);
    resumed.skipPrunedRecords();
    resumed.takeOver();

    assertThat(resumed.savePayment("kept")).isEqualTo(REPLAYED);
    assertThat(resumed.savePayment("later")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(resumed.savePayment("dropped")).isEqualTo(OUTCOME_UNKNOWN);
  }

  /** Bug 1106. The gateway keeps the table, or only the checkpoints, of the earlier log. */
  @ParameterizedTest
  @CsvSource({"a, c, false", "c, a, false", "a, c, true", "c, a, true"})
  void replaysNoKeyOfALogFromBeforeTheClusterWasFormattedAgain(
      String dataName, String checkpointName, boolean hasPlan) throws IOException {
    try (PrunedModelProcess earlier =
        new PrunedModelProcess(
            createEarlierLog(), directory.resolve("data-a"), directory.resolve("checkpoints-a"))) {
      assertThat(earlier.takeOver().savePayment("unpaid")).isEqualTo(SAVED);
      earlier.writeCheckpoint();
    }
    log.timeMs += Duration.ofDays(1).toMillis();
    log.isLostTime = _ -> true;
    PrunedModelProcess writer = openProcess("b").takeOver();
    assertThat(writer.savePayment("paid")).isEqualTo(SAVED);
    if (hasPlan) {
      log.truncateLog(log.entries.size());
      writer = openProcess("d").takeOver();
    }
    assertThat(writer.savePayment("also paid")).isEqualTo(SAVED);
    pruneLog();
    PrunedModelProcess process = openProcess(dataName, checkpointName);

    process.keys.updateTable(Duration.ZERO);

    assertThat(process.takeOver().savePayment("unpaid")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(process.savePayment("paid")).isEqualTo(OUTCOME_UNKNOWN);
  }

  /** Bug 1118. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKilledWriterSuppliesItsPendingKeysAfterALaterWriterIsPrunedToo(boolean isOrdered)
      throws IOException {
    PrunedModelProcess killed = openProcess("a").takeOver();
    assertThat(killed.savePayment("saved")).isEqualTo(SAVED);
    var _ = killed.submitPayment("pending");
    if (isOrdered) {
      killed.resendBundles();
    }
    killed.close();
    pruneLog();
    PrunedModelProcess later = takeOverWithGap("b");
    String laterKey = later.keys.getGap().orElseThrow().findPrefix().orElseThrow() + "1";
    assertThat(later.savePayment(laterKey)).isEqualTo(SAVED);
    later.writeCheckpoint();
    pruneLog();

    PrunedModelProcess restarted = openProcess("a", "b").takeOver();

    assertThat(restarted.keys.getGap()).isEmpty();
    assertThat(restarted.savePayment(laterKey)).isEqualTo(REPLAYED);
    assertThat(restarted.savePayment("pending")).isEqualTo(isOrdered ? OUTCOME_UNKNOWN : SAVED);
    assertThat(restarted.savePayment("new")).isEqualTo(SAVED);
    assertThat(log.listPaidKeys()).doesNotHaveDuplicates();
  }

  /** Bug 1120. */
  @Test
  void aPlanDoesNotVoidTheSignedKeysOfAWriterThatItKeeps() throws IOException {
    PrunedModelProcess killed = openProcess("a").takeOver();
    var _ = killed.submitPayment("pending");
    killed.resendBundles();
    killed.close();
    log.truncateLog(log.entries.size());
    pruneLog();

    PrunedModelProcess restarted = openProcess("a").takeOver();

    assertThat(restarted.savePayment("pending")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(restarted.savePayment("new")).isEqualTo(SAVED);
  }

  /** Bug 1118. The two payments are on different streams. */
  @Test
  void aRebuildAfterAPlanKeepsTheSignedKeys() throws IOException {
    PrunedModelProcess killed = openProcess("a").takeOver();
    var _ = killed.submitPayment("pending");
    killed.resendBundles();
    var _ = killed.delayResults();
    int backupSize = log.entries.size();
    assertThat(killed.savePayment("dropped")).isEqualTo(SAVED);
    killed.close();
    log.truncateLog(backupSize);
    pruneLog();

    PrunedModelProcess restarted = openProcess("a").takeOver();

    assertThat(restarted.savePayment("pending")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(restarted.savePayment("dropped")).isEqualTo(SAVED);
  }

  /** Bug 1106. */
  @Test
  void signedKeysDoNotStandForTheRecordsOfAnotherLog() throws IOException {
    try (PrunedModelProcess earlier =
        new PrunedModelProcess(
            createEarlierLog(), directory.resolve("data-a"), directory.resolve("checkpoints-a"))) {
      var _ = earlier.takeOver().submitPayment("pending");
    }
    assertThat(openProcess("b").takeOver().savePayment("paid")).isEqualTo(SAVED);
    pruneLog();
    PrunedModelProcess process = openProcess("a");

    process.keys.updateTable(Duration.ZERO);

    assertThat(process.takeOver().savePayment("paid")).isEqualTo(OUTCOME_UNKNOWN);
  }

  /** Bug 1119. The second backup has a payment under the identifier of a discarded one. */
  @Test
  void aDiscardedTermDoesNotStandForTheRecordsOfALaterBackup() throws IOException {
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment("kept")).isEqualTo(SAVED);
    int firstBackupSize = log.entries.size();
    assertThat(first.savePayment("revived")).isEqualTo(SAVED);
    LogEntry revived = log.entries.getLast();
    first.close();
    log.truncateLog(firstBackupSize);
    PrunedModelProcess second = openProcess("a").takeOver();
    assertThat(second.savePayment("dropped")).isEqualTo(SAVED);
    second.close();
    log.truncateLog(firstBackupSize);
    log.orderBundle(log.signBundle(revived.id(), List.of(revived.instruction())));
    log.termEndIndexes.replaceAll((_, _) -> (long) log.entries.size());
    pruneLog();
    PrunedModelProcess third = openProcess("a");
    third.discardedTerm = 1;

    third.keys.updateTable(Duration.ZERO);

    assertThat(third.takeOver().savePayment("kept")).isEqualTo(REPLAYED);
    assertThat(third.savePayment("revived")).isEqualTo(OUTCOME_UNKNOWN);
    assertThat(third.savePayment("dropped")).isEqualTo(OUTCOME_UNKNOWN);
  }

  /** Bug 1056. */
  @Test
  void skipsAnUnreadableCheckpointButNotTheRecordsThatItMayHave() throws IOException {
    PrunedModelProcess first = openProcess("a").takeOver();
    assertThat(first.savePayment("key")).isEqualTo(SAVED);
    first.writeCheckpoint();
    pruneLog();
    Path intact = listCheckpoints("a").getFirst().path();
    // Reading a directory fails as a bad sector does.
    Files.createDirectory(Path.of(intact.toString().replace(".checkpoint", "0.checkpoint")));

    assertThat(openProcess("b", "a").takeOver().savePayment("key")).isEqualTo(REPLAYED);

    Files.delete(intact);
    assertThatThrownBy(openProcess("c", "a")::takeOver).isInstanceOf(UncheckedIOException.class);
  }

  /** Bug 1056. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableWithAGapNeedsNoCheckpointDisk(boolean isHung) throws Exception {
    assertThat(openProcess("a").takeOver().savePayment("lost")).isEqualTo(SAVED);
    pruneLog();
    PrunedModelProcess second = takeOverWithGap("b");
    String prefix = second.keys.getGap().orElseThrow().findPrefix().orElseThrow();
    second.close();
    PrunedModelProcess restarted = openProcess("b");
    CompletableFuture<Void> repair = new CompletableFuture<>();
    if (isHung) {
      restarted.keys.updateTable(
          offset -> {
            repair.join();
            return CheckpointSource.NONE.readPage(offset);
          });
    } else {
      MoreFiles.deleteRecursively(directory.resolve("checkpoints-b"));
    }

    assertThat(restarted.takeOver().savePayment(prefix + "1")).isEqualTo(SAVED);
    repair.complete(null);
  }

  /** Bug 1006. */
  @Test
  void checkpointsAfterThePeriodHasEndedAndReportsAnAttemptThatHangs() throws Exception {
    PrunedModelProcess process = openProcess("a").takeOver();
    assertThat(process.savePayment("key")).isEqualTo(SAVED);
    process.retention = Optional.empty();
    process.lastRetention = Optional.of(Duration.ZERO);
    CompletableFuture<Bytes> digestRecord = new CompletableFuture<>();

    process.keys.checkpointIfDue(
        instruction -> {
          digestRecord.complete(instruction);
          return new CompletableFuture<>();
        });

    assertThat(GatewayRecord.parseCheckpointDigest(digestRecord.get())).isPresent();
    assertThat(process.checkpoints.hasFailed()).isFalse();
    process.keys.checkpointIfDue(_ -> new CompletableFuture<>());
    assertThat(process.checkpoints.hasFailed()).isTrue();
  }

  /** Bug 1029. An earlier release may have accepted the key in a pacs.008. */
  @ParameterizedTest
  @CsvSource({"3, OUTCOME_UNKNOWN", "4, OUTCOME_UNKNOWN", "5, SAVED"})
  void aDateMakesAKeyNewOnlyInALogWhoseGatewaysHaveAlwaysCheckedIt(
      int firstProtocolVersion, SubmitResult.Status expectedStatus) throws IOException {
    assertThat(openProcess("a").takeOver().savePayment("lost")).isEqualTo(SAVED);
    pruneLog();
    PrunedModelProcess process = openProcess("b");
    process.firstProtocolVersion = firstProtocolVersion;
    process.skipPrunedRecords();
    process.takeOver();
    log.timeMs += Duration.ofMinutes(10).toMillis();

    assertThat(process.savePayment(Payments.createDatedKey(log.timeMs, 1)))
        .isEqualTo(expectedStatus);
  }

  private static ModelLog createEarlierLog() {
    ModelLog earlier = new ModelLog();
    earlier.fingerprintRandom.setSeed(2);
    return earlier;
  }

  private PrunedModelProcess takeOverWithGap(String name) throws IOException {
    PrunedModelProcess process = openProcess(name);
    process.skipPrunedRecords();
    process.takeOver().writer.runMaintenance();
    process.drainSubmissions();
    return process;
  }

  private PrunedModelProcess openProcess(String name) throws IOException {
    return openProcess(name, name);
  }

  private PrunedModelProcess openProcess(String dataName, String checkpointName)
      throws IOException {
    processes.add(
        new PrunedModelProcess(
            log,
            directory.resolve("data-" + dataName),
            directory.resolve("checkpoints-" + checkpointName)));
    return processes.getLast();
  }

  private List<CheckpointFile> listCheckpoints(String name) throws IOException {
    return new CheckpointDirectory(
            directory.resolve("checkpoints-" + name), Hash.ZERO, ModelLog.MEMBER)
        .listFiles();
  }

  /** Prunes every entry, including a new one of another member. */
  private void pruneLog() {
    log.orderForeignInstruction(new InstructionId(ModelLog.MEMBER, 0, 0), Bytes.EMPTY);
    LongStream.range(0, log.entries.size()).forEach(log.lostIndexes::add);
  }
}
