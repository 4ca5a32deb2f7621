package org.zinnia.tierlog.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.zinnia.tierlog.lab.history.RunFixture.SECOND_US;
import static org.zinnia.tierlog.lab.history.RunFixture.createHash;
import static org.zinnia.tierlog.lab.history.RunFixture.createId;
import static org.zinnia.tierlog.lab.history.RunFixture.createSubmit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.history.HistoryEvent.Completion;
import org.zinnia.tierlog.lab.history.HistoryEvent.ReadEntry;
import org.zinnia.tierlog.lab.history.HistoryEvent.Submit;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

class HistoryCheckerTest {
  private final RunFixture run = new RunFixture();
  private Path file;

  @BeforeEach
  void createFileName(@TempDir Path directory) {
    file = directory.resolve("history.jsonl");
  }

  @Test
  void acceptsRetriesReadsAndLaggingReplicas() throws IOException {
    run.events.add(createSubmit(2, 9 * SECOND_US, 2));
    run.events.add(createSubmit(3, null));
    run.addRead(0, 1.6, 2, new ReadEntry(1, createHash(1)));
    run.addRead(1, 1.7, 0, null);
    run.addRead(0, 1.8, 2, null);
    run.logs.get(0).clear();
    run.logs.get(5).removeLast();

    CheckReport report = assertPasses();
    assertThat(report.instructionCount()).isEqualTo(6);
    assertThat(report.readCount()).isEqualTo(3);
    assertThat(report.logSize()).isEqualTo(6);
  }

  @Test
  void ignoresEarlierAndLaterRunsOnTheSameStreams() throws IOException {
    run.events.removeFirst();
    run.events.removeLast();
    assertPasses();
  }

  @Test
  void countsAndComparesWhatBackfillingReplicasHoldAboveTheirGaps() throws IOException {
    for (int member = 0; member < 8; member++) {
      run.createGap(member, member < 4 ? 0 : 3, member < 4 ? 2 : 4);
    }
    assertThat(assertPasses().logSize()).isEqualTo(6);

    run.entriesAboveGap.get(7).set(1, new LogSource.Entry(5, createId(5), createHash(99)));
    assertViolation(Promise.P2, "at index 5, member 7 holds");
  }

  /** Bug 1161: one replica's horizon hid the entries that the others still had. */
  @Test
  void comparesEntriesThatOnlySomeReplicasHavePruned() throws IOException {
    run.firstIndexes = member -> member == 0 ? 4 : 1;
    assertPasses();

    run.logs.get(7).set(2, new LogSource.Entry(2, createId(2), createHash(99)));
    assertViolation(Promise.P2, "at index 2");

    run.replaceEntry(2, createId(2), createHash(99));
    assertViolation(Promise.P1, "at index 2");
  }

  /** Bug 1161: a replica that had pruned too early hid the loss. */
  @Test
  void detectsAHorizonWithoutAValidProof() throws IOException {
    run.firstIndexes =
        member -> {
          InvalidProofException.checkProof(
              member != 3, "height 9 is younger than the retention period");
          return 0;
        };
    assertViolation(Promise.P1, "the horizon of member 3 is invalid");
  }

  /** Bug 1161: on a pruned log, every failure was retried until it went away. */
  @Test
  void repeatsAFailedReadOnlyIfThatReplicaHasPrunedMeanwhile() throws IOException {
    AtomicInteger readCount = new AtomicInteger();
    run.firstIndexes = _ -> 1;
    run.onRead =
        member -> {
          if (member == 5 && readCount.incrementAndGet() == 1) {
            throw new IllegalStateException("checksum mismatch");
          }
        };
    assertViolation(Promise.P1, "the log of member 5 is unreadable");

    readCount.set(0);
    run.firstIndexes = member -> member == 5 && readCount.get() > 0 ? 2 : 1;
    assertPasses();
  }

  @Test
  void detectsAnIndexThatLiesInTooManyGaps() throws IOException {
    for (int member = 0; member < 5; member++) {
      run.createGap(member, 2, 3);
    }
    assertViolation(Promise.P1, "index 2");
  }

  @Test
  void detectsAReceiptForAnotherIndex() throws IOException {
    run.events.set(2, createSubmit(2, 3 * SECOND_US, 4));
    assertViolation(Promise.P1, "line 3: the receipt puts 0:0:1");
  }

  @Test
  void detectsAPayloadThatAllReplicasAltered() throws IOException {
    run.replaceEntry(2, createId(2), createHash(99));
    assertViolation(Promise.P1, "line 3: the receipt puts");
  }

  @Test
  void detectsALostInstruction() throws IOException {
    run.logs.forEach(List::removeLast);
    assertViolation(Promise.P1, "at index 5, where the log holds no instruction");
  }

  @Test
  void requiresAQuorumMinusFHonestCopies() throws IOException {
    run.logs.subList(0, 4).forEach(List::removeLast);
    assertPasses();
    run.logs.get(4).removeLast();
    assertViolation(Promise.P1, "index 5 has a receipt, but is in fewer than 4 honest logs");
  }

  @Test
  void detectsAnInstructionThatWasOrderedTwice() throws IOException {
    run.appendEntry(createId(4), createHash(4));
    assertViolation(Promise.P1, "index 6 holds 0:0:2, but the stream's next sequence was 3");
  }

  @Test
  void detectsAGapInAStream() throws IOException {
    run.appendEntry(createId(8), createHash(8));
    assertViolation(Promise.P1, "0:0:4, but the stream's next sequence was 3");
  }

  @Test
  void detectsARetryWithAnotherIndex() throws IOException {
    run.events.add(createSubmit(2, 3 * SECOND_US, 4));
    assertViolation(
        Promise.P1, "line 7: the retry of member 0, key 2 has index 4, but line 3 has 2");
  }

  @Test
  void detectsARetryWithAnotherIdentifier() throws IOException {
    run.events.add(new Submit(0, 2, createId(6), createHash(2), 0, 0, null));
    assertViolation(Promise.P1, "key 2 has identifier");
  }

  @Test
  void detectsTwoKeysWithOneIdentifier() throws IOException {
    run.events.add(
        new Submit(0, 99, createId(2), createHash(2), 0, 0, new Completion(3 * SECOND_US, 2)));
    assertViolation(Promise.P1, "lines 3 and 7 have different keys and the same identifier");
  }

  @ParameterizedTest
  @CsvSource({"2", "4"})
  void detectsAnInstructionThatNobodySubmitted(int index) throws IOException {
    run.events.remove(index);
    assertViolation(Promise.P1, "which nobody submitted");
  }

  @Test
  void detectsForeignBytesUnderAnUnansweredIdentifier() throws IOException {
    run.events.set(2, createSubmit(2, null));
    run.replaceEntry(2, createId(2), createHash(99));
    assertViolation(Promise.P1, "which nobody submitted");
  }

  @Test
  void toleratesAnUnreadableLogOnlyAfterADiskFault() throws IOException {
    run.unreadableMembers.add(6);
    assertViolation(
        Promise.P1, "the log of member 6 is unreadable from index 0: checksum mismatch");
    run.addFault(FaultAction.CORRUPT_DISK, 1, 2L, 6);
    assertThat(assertPasses().notes()).hasSize(1);
  }

  @Test
  void detectsADivergentLogUnlessItsReplicaLies() throws IOException {
    run.logs.get(6).set(3, new LogSource.Entry(3, createId(3), createHash(99)));
    assertViolation(Promise.P2, "at index 3");
    run.addFault(FaultAction.EQUIVOCATE, 1, 2L, 6);
    assertThat(assertPasses().liars()).containsExactly(6);
    run.includesLiars = true;
    assertViolation(Promise.P2, "at index 3");
  }

  @Test
  void refusesToJudgeWithoutAnHonestLog() {
    run.addFault(FaultAction.CENSOR, 1, 2L, 0, 1, 2, 3, 4, 5, 6, 7);

    assertThatIllegalArgumentException()
        .isThrownBy(this::assertPasses)
        .withMessageContaining("every replica on this host is a liar");
  }

  @Test
  void detectsALogThatSkipsAnIndex() throws IOException {
    run.logs.get(6).remove(3);
    assertViolation(Promise.P2, "member 6 holds no instruction");
  }

  @Test
  void detectsAReaderWhoseLogShrinks() throws IOException {
    run.addRead(0, 7, 6, null);
    run.addRead(0, 8, 5, null);
    assertViolation(Promise.P3, "line 8: reader 0 got log_size 5 from replica 3, after log_size 6");
  }

  @Test
  void detectsAReadOfAlteredHistory() throws IOException {
    run.addRead(0, 7, 6, new ReadEntry(2, createHash(3)));
    assertViolation(Promise.P3, "line 7: the read returned");
  }

  @Test
  void detectsAReadOutsideItsCertifiedPrefix() throws IOException {
    run.addRead(0, 7, 2, new ReadEntry(2, createHash(2)));
    assertViolation(Promise.P3, "index 2 is outside the certified log_size 2");
  }

  @Test
  void detectsACertifiedSizeThatNoLogHas() throws IOException {
    run.addRead(0, 7, 7, null);
    assertViolation(Promise.P3, "log_size is 7, but the longest honest log has size 6");
  }

  @Test
  void detectsAnInstructionOrderedBeforeAnEarlierReceipt() throws IOException {
    run.replaceEntry(2, createId(3), createHash(3));
    run.replaceEntry(3, createId(2), createHash(2));
    run.events.set(3, createSubmit(3, 4 * SECOND_US, 2));
    run.events.set(2, createSubmit(2, 3 * SECOND_US, 3));
    assertPasses();
    run.events.set(2, createSubmit(2, 3 * SECOND_US - 1, 3));
    assertViolation(Promise.P3, "has index 2, which line 3 showed to be final");
  }

  @Test
  void detectsAnInstructionOrderedIntoAPrefixThatWasRead() throws IOException {
    run.addRead(0, 3.9, 6, null);
    assertViolation(Promise.P3, "has index 4, which line 7 showed to be final");
  }

  @Test
  void detectsAMissingReceiptWhateverTheFaults() throws IOException {
    run.events.set(2, createSubmit(2, null));
    run.addFault(FaultAction.CRASH, 0, null, 0, 1, 2, 3);
    assertViolation(Promise.P4, "line 3: member 0, key 2 got no receipt");
  }

  /** Instruction 2 is scheduled at 2 s by member 0. Each committee of 4 tolerates one fault. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "crash 1 20 4                    | 7",
        "crash 1 20 1 4                  | 7",
        "crash 1 20 4 5                  | 25",
        "crash 0 1 4 5                   | 7",
        "crash 6 20 4 5                  | 25",
        "crash 8 20 4 5                  | 7",
        "crash 1 20 4; pause 3 10 5      | 15",
        "crash 1 4 4; pause 4 10 5       | 7",
        "crash 1 10 4 5; pause 14 20 0 1 | 25",
        "crash 1 10 4 5; pause 16 20 0 1 | 15",
        "isolate 1 20 0                  | 25",
        "isolate 1 20 1                  | 7"
      })
  void extendsTheDeadlineOnlyWhileFaultsExceedThePromise(String faults, long deadlineS)
      throws IOException {
    for (String fault : faults.split("; ", -1)) {
      List<String> words = List.of(fault.split(" ", -1));
      run.addFault(
          FaultAction.parse(words.get(0)),
          Long.parseLong(words.get(1)),
          Long.valueOf(words.get(2)),
          words.stream().skip(3).map(Integer::valueOf).toArray(Integer[]::new));
    }
    assertDeadline(deadlineS);
  }

  @ParameterizedTest
  @CsvSource({"0, 4, 25", "5, 4, 25", "8, 4, 7", "0, 1, 7", "10, 1, 15"})
  void judgesEachMomentByTheCommitteesOfItsEpoch(long epochStartS, int otherCrashed, long deadlineS)
      throws IOException {
    run.addFault(FaultAction.CRASH, 1, 20L, 0, otherCrashed);
    run.events.add(
        new HistoryEvent.EpochStart(
            3, epochStartS * SECOND_US, List.of(List.of(0, 2, 4, 6), List.of(1, 3, 5, 7))));
    assertDeadline(deadlineS);
  }

  private void assertDeadline(long deadlineS) throws IOException {
    run.events.set(2, createSubmit(2, deadlineS * SECOND_US, 2));
    assertThat(assertPasses().extendedDeadlineCount()).isEqualTo(deadlineS > 7 ? 1 : 0);
    run.events.set(2, createSubmit(2, deadlineS * SECOND_US + 1, 2));
    assertViolation(Promise.P4, "after its deadline of " + deadlineS * SECOND_US + " us");
  }

  @Test
  void countsAllViolationsAndListsTheFirstFew() throws IOException {
    run.logs.forEach(List::clear);
    CheckReport report = checkRun();
    assertThat(report.violationCounts()).containsEntry(Promise.P1, 6L);
    assertThat(report.violations()).hasSize(Violations.MAX_EXAMPLES_PER_PROMISE);
  }

  @Test
  void acceptsAByteOrderMarkCrlfAndBlankLines() throws IOException {
    run.writeHistory(file);
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n\r\n"));
    assertThat(run.checkHistory(file).instructionCount()).isEqualTo(6);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"member\":1,     | \"member\":8,      | line 2: member is 8, expected 0 to 7",
        "\"key\":2,        | ''                 | line 3: key is missing, expected an integer",
        "\"key\":2,        | \"key\":2.5,       | line 3: key is 2.5, expected an integer",
        "\"index\":3       | \"index\":null     | line 4: index is null, expected an integer",
        "\"index\":3}      | \"index\":3        | line 4: invalid JSON",
        "\"submit\"        | \"write\"          | line 1: op is \"write\", expected submit, read, fault or epoch",
        "sha256\":\"       | sha256\":\"0       | expected 64 hexadecimal digits",
        "\"crash\"         | \"explode\"        | line 7: action is \"explode\""
      })
  void namesTheLineAndCauseOfMalformedInput(String original, String replacement, String message)
      throws IOException {
    run.addFault(FaultAction.CRASH, 1, 2L, 6);
    run.writeHistory(file);
    Files.writeString(file, Files.readString(file).replace(original, replacement));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> run.checkHistory(file))
        .withMessageContaining(message);
  }

  @Test
  void rejectsAnEmptyHistory() {
    run.events.clear();
    assertThatIllegalArgumentException()
        .isThrownBy(this::checkRun)
        .withMessageContaining("no submit or read line");
  }

  private CheckReport checkRun() throws IOException {
    run.writeHistory(file);
    return run.checkHistory(file);
  }

  private CheckReport assertPasses() throws IOException {
    CheckReport report = checkRun();
    assertThat(report.violations()).isEmpty();
    assertThat(report.passed()).isTrue();
    return report;
  }

  private void assertViolation(Promise promise, String message) throws IOException {
    CheckReport report = checkRun();
    assertThat(report.passed()).isFalse();
    assertThat(report.violations())
        .anyMatch(
            violation -> violation.promise() == promise && violation.message().contains(message));
  }
}
