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
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.client.InstructionId;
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

  @Test
  @ExpectedToFail(
      value = "Bug 1118: nothing shows that a pruned later generation has signed no payment",
      withExceptions = IncompleteTableException.class)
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

  @Test
  @ExpectedToFail(
      value = "Bug 1119: a table does not store where its term began",
      withExceptions = IncompleteTableException.class)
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

  @Test
  @ExpectedToFail(
      value = "Bug 1120: a table does not store the indexes of its records without a key",
      withExceptions = IncompleteTableException.class)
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

  @Test
  @ExpectedToFail(
      value = "Bug 1106: nothing ties a table whose last record is pruned to one log",
      withExceptions = AssertionError.class)
  void replaysNoKeyOfALogFromBeforeTheClusterWasFormattedAgain() throws IOException {
    ModelLog rehearsal = new ModelLog();
    try (PrunedModelProcess earlier =
        new PrunedModelProcess(rehearsal, directory.resolve("data-a"), directory.resolve("old"))) {
      assertThat(earlier.takeOver().savePayment("unpaid")).isEqualTo(SAVED);
    }
    log.timeMs += Duration.ofDays(1).toMillis();
    log.isLostTime = _ -> true;
    assertThat(openProcess("b").takeOver().savePayment("paid")).isEqualTo(SAVED);
    pruneLog();

    assertThat(openProcess("a").takeOver().savePayment("unpaid")).isNotEqualTo(REPLAYED);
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
